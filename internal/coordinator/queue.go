package coordinator

import (
	"github.com/gridline/gridline/internal/model/control"
)

const (
	maxWaitingCalls = 16_384
	maxWaitingBytes = 256 << 20
	batchBytes      = 4 << 20 // a commit takes no further request once it holds this much
	deletionBytes   = 1 << 10 // what deleting a query counts for
	batchCalls      = 2048
)

// A writeQueue holds clients' requests until a commit has made their results durable.
// Reads wait in it too, because the commit proves that this coordinator still leads.
type writeQueue struct {
	waiting      []call // for the next commit
	waitingBytes int
	committing   []call // in the commit that is in flight
	postponed    []call // until the next tick
}

// A call is a request and the function that replies to it.
type call struct {
	request *control.Request
	bytes   int
	reply   func(*control.Reply)
	result  *control.Reply
}

// add queues a request, or refuses it if the queue is full.
func (q *writeQueue) add(request *control.Request, reply func(*control.Reply)) {
	if len(q.waiting)+len(q.postponed) >= maxWaitingCalls || q.waitingBytes >= maxWaitingBytes {
		reply(&control.Reply{Failure: control.ErrUnavailable.WithDetail("too many requests are waiting for the leader")})
		return
	}
	c := call{request: request, reply: reply, bytes: deletionBytes * len(request.DeleteQueries)}
	for i := range request.PutQueries {
		c.bytes += control.Size(&request.PutQueries[i])
	}
	if w := request.WriteRecord; w != nil {
		c.bytes += len(w.Key) + len(w.Value) + len(w.Old)
	}
	if w := request.DutyWrite; w != nil {
		for _, record := range w.Records {
			c.bytes += len(record.Key) + len(record.Value)
		}
	}
	q.waiting = append(q.waiting, c)
	q.waitingBytes += c.bytes
}

// takeBatch serves as many waiting requests as fit in one commit, and holds back their results. A request without a result is postponed.
func (q *writeQueue) takeBatch(serve func(*control.Request) *control.Reply) {
	for size := 0; len(q.waiting) > 0 && size < batchBytes && len(q.committing) < batchCalls; {
		c := q.waiting[0]
		q.waiting[0] = call{}
		q.waiting = q.waiting[1:]
		q.waitingBytes -= c.bytes
		size += c.bytes
		c.result = serve(c.request)
		if c.result == nil {
			q.postponed = append(q.postponed, call{request: c.request, reply: c.reply})
		} else {
			q.committing = append(q.committing, c)
		}
	}
}

// resume has the postponed requests served again.
func (q *writeQueue) resume() { q.waiting, q.postponed = append(q.waiting, q.postponed...), nil }

// acknowledge replies to the calls of a commit that has succeeded.
func (q *writeQueue) acknowledge(revision int64) {
	calls := q.committing
	q.committing = nil
	for _, c := range calls {
		c.result.Revision = revision
		c.reply(c.result)
	}
}

// abort replies nil to every request, which makes its client try the next leader.
func (q *writeQueue) abort() {
	q.resume()
	for _, c := range append(q.committing, q.waiting...) {
		c.reply(nil)
	}
	*q = writeQueue{}
}

package kafka

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

// A vehicle's readings may be in any partition, and its heading comes from the reading before. So passes go through their partitions in step,
// by the messages' timestamps, as the live reader would have met them. Since timestamps may be wrong and brokers down, no pass waits for long.
const (
	// mostInTurn is how many messages the passes take in one turn.
	mostInTurn = maxReplaying / 4
	// A pass's next messages are awaited once for stepPatience, and only while the others' take under mostQueuedBytes.
	stepPatience, mostQueuedBytes = 5 * time.Second, 64 << 20
	// A pass that has been ahead of the others for mostIdleTurns goes on even so.
	mostIdleTurns = 8
)

// A queue is the fetches that a pass has yet to take.
type queue struct {
	fetches   []kgo.FetchPartition
	bytes     int
	idleTurns int
	overdue   bool // the others go on without it, until it has messages again
}

func sizeOf(records []*kgo.Record) (bytes int) {
	const perRecord = 200
	for _, r := range records {
		bytes += perRecord + len(r.Value)
	}
	return bytes
}

// fetchForTurn polls until every pass with a range to read has some messages, or its patience is over.
func (s *Source) fetchForTurn(ctx context.Context, r *reader, passes map[topicPartition]*pass, fail func(error)) {
	for began := time.Now(); ctx.Err() == nil; {
		queued, lacking := 0, false
		for _, p := range passes {
			queued, lacking = queued+p.queue.bytes, lacking || p.queue.bytes == 0 && !p.hasReadAll() && !p.queue.overdue
		}
		waited := time.Since(began)
		if queued > 0 && !lacking || queued == 0 && !lacking && waited >= replayPoll {
			return
		} else if queued > mostQueuedBytes || waited > stepPatience {
			for _, p := range passes {
				p.queue.overdue = p.queue.bytes == 0 && waited > stepPatience || p.queue.overdue
			}
			return
		}
		polling, cancel := context.WithTimeout(ctx, replayPoll)
		fetches := r.consumer.PollRecords(polling, mostInTurn)
		if polling.Err() == nil {
			s.handleErrors(r, fetches, fail)
		}
		cancel()
		enqueue(passes, fetches)
	}
}

func enqueue(passes map[topicPartition]*pass, fetches kgo.Fetches) {
	fetches.EachPartition(func(fetch kgo.FetchTopicPartition) {
		if p := passes[topicPartition{fetch.Topic, fetch.Partition}]; p != nil && len(fetch.Records) > 0 {
			p.queue.fetches, p.queue.bytes = append(p.queue.fetches, fetch.FetchPartition), p.queue.bytes+sizeOf(fetch.Records)
			p.queue.overdue = false
		}
	})
}

// takeTurn removes from the passes' queues, and returns, the messages up to a time that all of them have reached.
func takeTurn(passes map[topicPartition]*pass) kgo.Fetches {
	share, queued := max(1, mostInTurn/max(1, len(passes))), 0
	next := func(p *pass) []*kgo.Record {
		records := p.queue.fetches[0].Records
		return records[:min(share, len(records))]
	}
	var reached *time.Time
	for _, p := range passes {
		queued += p.queue.bytes
		if p.queue.bytes > 0 {
			records := next(p)
			if last := records[len(records)-1]; last.Offset+1 < p.until() && (reached == nil || last.Timestamp.Before(*reached)) {
				reached = &last.Timestamp
			}
		}
	}
	var turn kgo.Fetch
	for of, p := range passes {
		if p.queue.bytes == 0 {
			continue
		}
		records := next(p)
		if reached != nil && queued <= mostQueuedBytes && p.queue.idleTurns < mostIdleTurns {
			for len(records) > 0 && records[len(records)-1].Timestamp.After(*reached) {
				records = records[:len(records)-1]
			}
		}
		if len(records) == 0 {
			p.queue.idleTurns++
			continue
		}
		turn.Topics = append(turn.Topics, kgo.FetchTopic{Topic: of.topic, Partitions: []kgo.FetchPartition{p.queue.take(len(records))}})
	}
	return kgo.Fetches{turn}
}

// take removes some messages of the first fetch.
func (q *queue) take(messages int) kgo.FetchPartition {
	taken := q.fetches[0]
	taken.Records, q.fetches[0].Records = taken.Records[:messages], taken.Records[messages:]
	if len(q.fetches[0].Records) == 0 {
		q.fetches[0], q.fetches = kgo.FetchPartition{}, q.fetches[1:]
	}
	q.bytes, q.idleTurns = q.bytes-sizeOf(taken.Records), 0
	return taken
}

package kafka

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/reading"
)

const (
	// maxReplaying is how many readings of the backlog may be unsettled before no more of it is read.
	maxReplaying = 1 << 18
	// replayPoll is the longest that the backlog's reader takes to notice new work.
	replayPoll = 250 * time.Millisecond
)

// A span is a partition's messages from a hold to before an offset.
type span struct {
	from  *hold
	until int64
}

// A backlog is the spans that have to be read again, or for the first time. They stay at the broker meanwhile. It is safe for concurrent use.
type backlog struct {
	mu    sync.Mutex
	spans map[*ledger][]span // in order, and apart
}

// add takes over the holds of some spans.
func (b *backlog) add(spans ...span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spans == nil {
		b.spans = map[*ledger][]span{}
	}
	for _, s := range spans {
		b.spans[s.from.ledger] = joined(append(b.spans[s.from.ledger], s))
	}
}

// joined sorts spans, and joins those that touch.
func joined(spans []span) []span {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from.Offset, b.from.Offset) })
	out := spans[:1]
	for _, s := range spans[1:] {
		if last := &out[len(out)-1]; s.from.Offset <= last.until {
			last.until = max(last.until, s.until)
			s.from.release()
		} else {
			out = append(out, s)
		}
	}
	return out
}

// take removes and returns the spans of the partitions that are not busy.
func (b *backlog) take(busy func(topicPartition) bool) (byPartition [][]span) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for l, spans := range b.spans {
		if revoked := l.isRevoked(); revoked || !busy(l.topicPartition) {
			if delete(b.spans, l); !revoked {
				byPartition = append(byPartition, spans)
			}
		}
	}
	return byPartition
}

// A pass reads once through some spans of one partition, and then on until the transactions that began in them have ended.
type pass struct {
	cursor
	spans []span
}

func newPass(spans []span) *pass {
	for _, s := range spans[1:] {
		s.from.release() // the cursor's own hold does not pass them until they are read
	}
	first := spans[0].from
	return &pass{cursor{ledger: first.ledger, next: first.Offset, at: first}, spans}
}

// wants reports whether a message is in one of the spans. Offsets must come in order.
func (p *pass) wants(offset int64) bool {
	for len(p.spans) > 1 && offset >= p.spans[0].until {
		p.spans = p.spans[1:]
	}
	return p.spans[0].from.Offset <= offset && offset < p.spans[0].until
}

func (p *pass) isDone() bool {
	return p.next >= p.spans[len(p.spans)-1].until && len(p.open) == 0 || p.ledger.isRevoked()
}

// A replayer reads the backlog, with a consumer that is in no group.
type replayer struct {
	*Source
	reader
	passes map[topicPartition]*pass
}

// run sends the backlog until ctx ends, as fast as the stations take it.
func (r *replayer) run(ctx context.Context, sending context.Context, fail func(error)) {
	for ctx.Err() == nil {
		if r.assign(); len(r.passes) == 0 || r.unsettled.Load() >= maxReplaying {
			load.SleepUntil(ctx, time.Now().Add(linger))
			continue
		}
		polling, cancel := context.WithTimeout(ctx, replayPoll)
		fetches := r.consumer.PollRecords(polling, maxReplaying/4)
		if polling.Err() == nil {
			r.handleErrors(&r.reader, fetches, fail)
		}
		cancel()
		b := r.decode(fetches, func(p kgo.FetchTopicPartition) func() ([]reading.Reading, span) {
			pass := r.passes[topicPartition{p.Topic, p.Partition}]
			if pass == nil {
				return nil
			}
			return func() ([]reading.Reading, span) {
				readings, read := pass.take(p.Records, pass.wants, r.Decode, r.Tally)
				return r.withoutTooOld(readings), read
			}
		})
		r.settle(sending, &r.reader, b, r.Stations.Schedule().Longest(), fail)
	}
}

// assign ends the passes that are done, and begins those that can.
func (r *replayer) assign() {
	ended, begun := map[string][]int32{}, map[string]map[int32]kgo.Offset{}
	for of, p := range r.passes {
		if p.isDone() {
			p.at.release()
			delete(r.passes, of)
			ended[of.topic] = append(ended[of.topic], of.number)
		}
	}
	r.consumer.RemoveConsumePartitions(ended)
	for _, spans := range r.backlog.take(func(of topicPartition) bool { return r.passes[of] != nil }) {
		p := newPass(spans)
		of := p.ledger.topicPartition
		if r.passes[of] = p; begun[of.topic] == nil {
			begun[of.topic] = map[int32]kgo.Offset{}
		}
		begun[of.topic][of.number] = kgo.NewOffset().At(p.next)
	}
	r.consumer.AddConsumePartitions(begun)
}

// restart returns what is left of a topic's passes to the backlog. Either they are of a topic that is gone, and the live reader
// revokes them, or they are of its successor, which this consumer had not yet heard of.
func (r *replayer) restart(topic string) {
	for of, p := range r.passes {
		if of.topic == topic {
			r.backlog.add(span{p.at, p.spans[len(p.spans)-1].until})
			delete(r.passes, of)
		}
	}
}

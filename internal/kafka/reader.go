package kafka

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A reader is one of a source's two consumers: that of the live messages, or that of the backlog.
type reader struct {
	consumer  *kgo.Client
	unsettled atomic.Int64       // readings
	forget    func(topic string) // is called when the consumer has forgotten a topic that was deleted

	// Only the goroutine that polls uses these.
	streaks  map[topicPartition]streak
	headings track.Headings
}

// A batch is what one poll returned.
type batch struct {
	readings []reading.Reading
	spans    []span
}

// connect gives a reader its consumer.
func (s *Source) connect(r *reader, options ...kgo.Opt) (err error) {
	r.streaks = map[topicPartition]streak{}
	r.consumer, err = kgo.NewClient(slices.Concat(s.Connection, options, []kgo.Opt{
		kgo.SeedBrokers(s.Brokers...), kgo.MetadataMinAge(lookEvery),
		// A new group takes the past like any backlog. To start at a time would miss what is produced during that look-up.
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchIsolationLevel(kgo.ReadUncommitted()), kgo.KeepControlRecords(),
		kgo.KeepRetryableFetchErrors(), // or a deleted topic would be noticed only after many seconds
		kgo.FetchMinBytes(1 << 20), kgo.FetchMaxWait(linger), kgo.WithLogger(&s.warnings),
	})...)
	return err
}

// decode decodes the partitions of a poll in parallel. It asks prepare how to do so for each in turn, and skips those for which that is nil.
func (r *reader) decode(fetches kgo.Fetches, prepare func(kgo.FetchTopicPartition) func() ([]reading.Reading, span)) (b batch) {
	var mu sync.Mutex
	var decoding sync.WaitGroup
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) == 0 {
			return
		}
		delete(r.streaks, topicPartition{p.Topic, p.Partition})
		if decode := prepare(p); decode != nil {
			decoding.Go(func() {
				readings, read := decode()
				mu.Lock()
				defer mu.Unlock()
				b.readings, b.spans = append(b.readings, readings...), append(b.spans, read)
			})
		}
	})
	decoding.Wait()
	r.headings.Expire(time.Now().UnixMilli())
	for i := range b.readings {
		r.headings.Complete(&b.readings[i])
	}
	return b
}

// settle sends a batch in the background, for a grace and settleWithin more. If some of it could then still be saved, it joins the backlog.
func (s *Source) settle(ctx context.Context, r *reader, b batch, grace time.Duration, fail func(error)) {
	if len(b.spans) == 0 {
		return
	}
	r.unsettled.Add(int64(len(b.readings)))
	s.settling.Go(func() {
		readings := b.readings
		b.readings = nil // or a group that is down would keep the others' readings in memory too
		ctx, cancel := context.WithTimeout(ctx, grace+settleWithin)
		defer cancel()
		switch settled, err := s.Stations.send(ctx, readings, s.Tally, func(n int) { r.unsettled.Add(-int64(n)) }); {
		case err != nil:
			fail(err)
		case !settled:
			s.backlog.add(b.spans...)
		default:
			for _, read := range b.spans {
				read.from.release()
			}
		}
	})
}

// withoutTooOld leaves out the readings that can no longer be saved.
func (s *Source) withoutTooOld(readings []reading.Reading) []reading.Reading {
	useful := since(readings, s.Stations.oldestUseful())
	s.Tally.add(TooOld, int64(len(readings)-len(useful)))
	return useful
}

func since(readings []reading.Reading, millis int64) []reading.Reading {
	return slices.DeleteFunc(readings, func(r reading.Reading) bool { return r.Time < millis })
}

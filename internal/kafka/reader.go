package kafka

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

// A reader is one of a source's Kafka consumers, either for the live messages or for a backlog.
type reader struct {
	consumer  *kgo.Client
	unsettled atomic.Int64       // readings
	waiting   waiting            // the same readings, counted by home
	forget    func(topic string) // is called when the consumer has forgotten a topic that was deleted
	headings  *track.Filler

	streaks map[topicPartition]streak // Only the goroutine that polls uses this field.
}

// A batch is what one poll returned.
type batch struct {
	readings []reading.Reading
	unsent   []reading.Reading // too old to be sent now, and kept only to learn the vehicles' headings
	ranges   []offsetRange
}

// A part is what one poll returned of one partition.
type part struct {
	readings, unsent []reading.Reading
	read             offsetRange
}

// setAside leaves the readings before a time unsent.
func (p *part) setAside(millis int64) {
	p.readings = slices.DeleteFunc(p.readings, func(r reading.Reading) bool {
		if r.Time < millis {
			p.unsent = append(p.unsent, r)
		}
		return r.Time < millis
	})
}

// connect gives a reader its consumer.
func (s *Source) connect(r *reader, options ...kgo.Opt) (err error) {
	r.streaks, r.headings = map[topicPartition]streak{}, new(track.Filler)
	r.consumer, err = s.seeds.newConsumer(s.Brokers, slices.Concat(s.Connection, options, []kgo.Opt{
		kgo.MetadataMinAge(lookEvery),
		// A new group takes the past like any backlog. To start at a time would miss what is produced during that look-up.
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchIsolationLevel(kgo.ReadUncommitted()), kgo.KeepControlRecords(),
		kgo.KeepRetryableFetchErrors(), // or a deleted topic would be noticed only after many seconds
		kgo.FetchMinBytes(1 << 20), kgo.FetchMaxWait(linger), kgo.WithLogger(&s.warnings),
	}))
	return err
}

// decode decodes the partitions of a poll in parallel. It calls prepare for each partition
// in turn to get its decoder, and skips a partition whose decoder is nil.
func (r *reader) decode(fetches kgo.Fetches, prepare func(kgo.FetchTopicPartition) func() part) (b batch) {
	var mu sync.Mutex
	var decoding sync.WaitGroup
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if len(p.Records) == 0 {
			return
		}
		delete(r.streaks, topicPartition{p.Topic, p.Partition})
		if decode := prepare(p); decode != nil {
			decoding.Go(func() {
				p := decode()
				mu.Lock()
				defer mu.Unlock()
				b.readings, b.unsent, b.ranges = append(b.readings, p.readings...), append(b.unsent, p.unsent...), append(b.ranges, p.read)
			})
		}
	})
	decoding.Wait()
	return b
}

// settle sends a batch in the background, and keeps trying for grace plus settleWithin. It then releases the batch's ranges, which lets
// their offsets be committed. But if some reading is unsettled and could still be saved, the ranges join the backlog, to be read again.
func (s *Source) settle(ctx context.Context, r *reader, b batch, grace time.Duration, fail func(error)) {
	if len(b.ranges) == 0 {
		return
	}
	b.readings = s.Stations.withoutOutside(b.readings, s.Tally)
	if s.Thinner.Every > 0 {
		all := len(b.readings)
		slices.SortStableFunc(b.readings, byTime) // A vehicle's may be in any partition.
		b.readings = s.Thinner.Keep(b.readings, time.Now().UnixMilli(), s.Stations.Schedule().Longest())
		s.Tally.add(Thinned, int64(all-len(b.readings)))
	}
	if r == &s.live {
		s.Tally.intervals.Note(b.readings)
	}
	r.unsettled.Add(int64(len(b.readings)))
	s.settling.Go(func() {
		readings := b.readings
		b.readings, b.unsent = nil, nil // or a group that is down would keep the others' readings in memory too
		ctx, cancel := context.WithTimeout(ctx, grace+settleWithin)
		defer cancel()
		pending := func(home city.StationID, n int) {
			r.unsettled.Add(int64(min(n, 0)))
			r.waiting.add(home, n, time.Now())
		}
		switch settled, err := s.Stations.send(ctx, readings, s.Tally, pending); {
		case err != nil:
			fail(err)
		case !settled:
			s.backlog.add(b.ranges...)
		default:
			release(b.ranges)
		}
	})
}

// heldAgain returns the same ranges with holds of their own.
func heldAgain(ranges []offsetRange) (again []offsetRange) {
	for _, s := range ranges {
		again = append(again, offsetRange{s.from.ledger.hold(s.from.EpochOffset), s.until})
	}
	return again
}

func release(ranges []offsetRange) {
	for _, s := range ranges {
		s.from.release()
	}
}

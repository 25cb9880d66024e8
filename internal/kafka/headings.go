package kafka

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const (
	// A source that is given a partition looks back for a tenth of late_s, and at most for longestLookBack.
	longestLookBack = time.Second
	// It reads firstLookBack messages, then lookBackFactor times as many, and so on up to lastLookBack.
	firstLookBack, lookBackFactor, lastLookBack = 1 << 8, 16, 1 << 20
)

// fillHeadings fills in the headings of a batch's readings from their vehicles' earlier ones. It learns also from the readings that are not
// sent. Each reader follows the vehicles by itself, since each is at another time. The replayers share what they find with the live reader.
func (s *Source) fillHeadings(r *reader, b batch) {
	now := time.Now().UnixMilli()
	for _, readings := range [][]reading.Reading{b.unsent, b.readings} {
		if len(b.ranges) > 1 && mayBeOutOfOrder(readings) {
			slices.SortStableFunc(readings, byTime)
		}
		r.headings.Fill(readings, now)
		if r != &s.live {
			s.live.headings.Share(readings, now)
		}
	}
}

// mayBeOutOfOrder reports whether the readings of several partitions need sorting, since one vehicle's readings may be in
// any partition. While a source keeps up, a poll's readings span too short a time for their order to matter.
func mayBeOutOfOrder(readings []reading.Reading) bool {
	return slices.ContainsFunc(readings, func(r reading.Reading) bool { return track.MayChange(&r) }) &&
		slices.MaxFunc(readings, byTime).Time-slices.MinFunc(readings, byTime).Time >= 1000
}

func byTime(a, b reading.Reading) int { return cmp.Compare(a.Time, b.Time) }

// lookBack learns the headings of standing vehicles from the messages before the offsets at which the live reader is about to begin.
// It sends nothing, and gives up when its time is over.
func (s *Source) lookBack(ctx context.Context, begins map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	ctx, cancel := context.WithTimeout(ctx, min(longestLookBack, s.Stations.Schedule().Longest()/10))
	defer cancel()
	r, unreported := &reader{forget: func(string) { cancel() }}, NewTally()
	if s.connect(r) != nil {
		return begins, nil
	}
	defer r.consumer.Close()
	for n := int64(firstLookBack); n <= lastLookBack && ctx.Err() == nil; n *= lookBackFactor {
		passes, from := map[topicPartition]*pass{}, map[string]map[int32]kgo.Offset{}
		for topic, partitions := range begins {
			for number, begin := range partitions {
				if of, until := (topicPartition{topic, number}), begin.EpochOffset().Offset; until > 0 && (n == firstLookBack || until > n/lookBackFactor) {
					// Its ledger is never committed.
					passes[of] = newPass([]offsetRange{{newLedger(of).hold(kgo.EpochOffset{Offset: max(0, until-n)}), until}})
					seek(from, of, passes[of].next)
				}
			}
		}
		r.consumer.AddConsumePartitions(from)
		r.headings = new(track.Filler)
		for len(passes) > 0 && ctx.Err() == nil {
			s.fillHeadings(r, s.readPasses(ctx, r, passes, unreported, func(error) { cancel() }))
			for of, p := range passes {
				if p.hasReadAll() {
					delete(passes, of)
					r.consumer.RemoveConsumePartitions(map[string][]int32{of.topic: {of.number}})
				}
			}
		}
	}
	return begins, nil
}

package kafka

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const (
	// A reader that begins in the middle of a partition looks back for a tenth of late_s at most. It goes no further after longestLookBack,
	// and where live readings would wait only for a few headings, it stops then even if it has read nothing. A source that thins has
	// longestLookBack in any city, since it would count a whole fleet twice.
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

// takeOver is called with the offsets at which the live reader is about to begin. The messages before them were another source's, or this
// one's before a restart, and show the vehicles' headings and which intervals have had their reading.
func (s *Source) takeOver(ctx context.Context, begins map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	ends := map[topicPartition]int64{}
	for topic, partitions := range begins {
		for number, begin := range partitions {
			ends[topicPartition{topic, number}] = begin.EpochOffset().Offset
		}
	}
	s.lookBack(ctx, ends, s.takeOverPatience(), s.Thinner.Inherit)
	return begins, nil
}

func (s *Source) takeOverPatience() time.Duration {
	if s.Thinner.Every > 0 {
		return max(s.lookBackPatience(), longestLookBack)
	}
	return min(s.lookBackPatience(), longestLookBack)
}

func (s *Source) lookBackPatience() time.Duration {
	return min(s.Stations.Schedule().Longest()/10, settleWithin)
}

// dropUnreadable removes the partitions from which a look back would wait for messages in vain: retention has taken all
// before the offset, or their broker is down. If no broker replies in time, it removes none.
func dropUnreadable(ctx context.Context, brokers kmsg.Requestor, ends map[topicPartition]int64, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	asked := map[string][]kmsg.ListOffsetsRequestTopicPartition{}
	for of := range ends {
		start := kmsg.NewListOffsetsRequestTopicPartition()
		start.Partition, start.Timestamp = of.number, earliest
		asked[of.topic] = append(asked[of.topic], start)
	}
	request := kmsg.NewPtrListOffsetsRequest()
	for topic, partitions := range asked {
		request.Topics = append(request.Topics, kmsg.ListOffsetsRequestTopic{Topic: topic, Partitions: partitions})
	}
	reply, _ := request.RequestWith(ctx, brokers) // After an error it still has what the other brokers said.
	if reply == nil || len(reply.Topics) == 0 {
		return
	}
	readable := map[topicPartition]bool{}
	for _, t := range reply.Topics {
		for _, p := range t.Partitions {
			of := topicPartition{t.Topic, p.Partition}
			readable[of] = p.ErrorCode == 0 && p.Offset < ends[of]
		}
	}
	maps.DeleteFunc(ends, func(of topicPartition, _ int64) bool { return !readable[of] })
}

// lookBack reads the messages before some offsets, ever further back until its time is over. It sends nothing, and shows their readings to see.
// It returns a Filler that has followed the vehicles up to those offsets.
func (s *Source) lookBack(ctx context.Context, ends map[topicPartition]int64, patience time.Duration, see func([]reading.Reading)) *track.Filler {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if patience >= longestLookBack { // With less, the question would take the time that it is to save.
		dropUnreadable(ctx, s.live.consumer, ends, min(patience/2, lookTimeout))
	}
	enough := time.Now().Add(longestLookBack)
	r, unreported, followed := &reader{forget: func(string) { cancel() }}, NewTally(), new(track.Filler)
	if s.connect(r) != nil {
		return followed
	}
	defer r.consumer.Close()
	for n := int64(firstLookBack); n <= lastLookBack && ctx.Err() == nil; n *= lookBackFactor {
		passes, from := map[topicPartition]*pass{}, map[string]map[int32]kgo.Offset{}
		further := false
		for of, until := range ends {
			if until > 0 {
				// Its ledger is never committed.
				passes[of] = newPass([]offsetRange{{newLedger(of).hold(kgo.EpochOffset{Offset: max(0, until-n)}), until}})
				seek(from, of, passes[of].next)
				further = further || n == firstLookBack || until > n/lookBackFactor
			}
		}
		if !further {
			break
		}
		r.consumer.AddConsumePartitions(from)
		r.headings = new(track.Filler)
		for len(passes) > 0 && ctx.Err() == nil {
			b := s.readPasses(ctx, r, passes, unreported, func(error) { cancel() })
			s.fillHeadings(r, b)
			see(b.readings)
			for of, p := range passes {
				if p.hasReadAll() {
					delete(passes, of)
					r.consumer.RemoveConsumePartitions(map[string][]int32{of.topic: {of.number}})
				}
			}
		}
		if len(passes) == 0 {
			followed = r.headings
		}
		if n == firstLookBack {
			defer time.AfterFunc(time.Until(enough), cancel).Stop()
		}
	}
	return followed
}

// follow gives a replayer a Filler that knows the vehicles as they were where its passes stand. It is called when a pass does not go on from
// what the replayer read last. A vehicle's earlier readings may be in any partition, so it looks back from that time in the others too.
func (r *replayer) follow(ctx context.Context, fail func(error)) {
	r.fetchForTurn(ctx, &r.reader, r.passes, fail)
	clear(r.readTo)
	ends, since := map[topicPartition]int64{}, time.Now()
	for of, p := range r.passes {
		ends[of] = min(p.next, p.until())
		r.readTo[p.ledger] = ends[of]
		if p.queue.bytes > 0 {
			since = earlier(since, p.queue.fetches[0].Records[0].Timestamp)
		}
	}
	for _, l := range r.ledgers.list() {
		if settled, known := l.settledUpTo(); known && r.passes[l.topicPartition] == nil {
			ends[l.topicPartition] = min(settled.Offset, r.firstSince(ctx, l.topicPartition, max(since.UnixMilli(), 0), settled.Offset))
			r.readTo[l] = ends[l.topicPartition]
		}
	}
	r.headings = r.lookBack(ctx, ends, r.lookBackPatience(), func([]reading.Reading) {})
}

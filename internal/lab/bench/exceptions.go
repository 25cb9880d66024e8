package bench

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// exceptionBytes is how much the lists of unsaved readings may take in the records of all parts together.
const exceptionBytes = 32 << 20

// An Exception lists the readings of one station and second that were not saved, or not in the grace in which they were sent, by their places in sendingOrder.
type Exception struct {
	_                 struct{} `cbor:",toarray"`
	Station, Second   int      // the second is counted from the run's start
	Unsaved, Doubtful placeList
	Moved             []placeList // by the grace in which they were saved
	Asked             bool        // after the last grace, about each reading of which a copy may have been saved sooner
	Unanswered        placeList   // of those
	Unlisted          bool        // there are no lists, so all the readings are in doubt
}

func exceptionOf(station, second int, order []int32, statuses []acks.Set) Exception {
	return Exception{
		Station: station, Second: second,
		Unsaved:  placesOf(order, func(i int32) bool { return !statuses[i].Saved() }),
		Doubtful: placesOf(order, func(i int32) bool { return statuses[i].Doubtful() }),
	}
}

func (e Exception) size() int {
	return len(e.Unsaved) + len(e.Doubtful) + len(e.Unanswered) + len(slices.Concat(e.Moved...))
}

// plannedGrace returns the index of the grace in which a reading is first sent.
func plannedGrace(graces audit.Graces, batch *load.StationSecond, i int32) uint8 {
	return earliestGrace(graces, batch, i, 0)
}

// earliestGrace returns that of the first in which it may have been saved, if seals can be so late.
func earliestGrace(graces audit.Graces, batch *load.StationSecond, i int32, slackMS int64) uint8 {
	return uint8(graces.OpenAfter(int64(batch.ReceivedMS[i]) - 1000 - slackMS))
}

// sendingOrder sorts the indexes of a station's readings of one second by their home, and then by when they were sent. A group
// that fails for a moment loses all that is sent to it then, so in this order the unsaved readings form a few long runs.
func sendingOrder(c *city.City, batch *load.StationSecond) []int32 {
	const indexBits, timeBits = 28, 12
	keys := make([]uint64, len(batch.Readings))
	for i, r := range batch.Readings {
		home := city.StationID(0)
		if c.Grid.Box.Contains(r.Position) {
			cell, _, _ := c.Grid.Locate(r.Position)
			home = c.Shard(cell)
		}
		sent := min(uint64(batch.ReceivedMS[i]), 1<<timeBits-1)
		keys[i] = (uint64(home)<<timeBits|sent)<<indexBits | uint64(i)
	}
	slices.Sort(keys)
	order := make([]int32, len(keys))
	for place, key := range keys {
		order[place] = int32(key & (1<<indexBits - 1))
	}
	return order
}

// A placeList is ascending places, each as its distance from the one before. A 0 is followed by the length of a run of further places.
type placeList []byte

func placesOf(order []int32, wanted func(index int32) bool) (p placeList) {
	last := -1
	for place := 0; place < len(order); place++ {
		if !wanted(order[place]) {
			continue
		}
		p = binary.AppendUvarint(p, uint64(place-last))
		last = place
		for last+1 < len(order) && wanted(order[last+1]) {
			last++
		}
		if last > place {
			p = binary.AppendUvarint(append(p, 0), uint64(last-place))
		}
		place = last
	}
	return p
}

// below yields the places that are less than a limit.
func (p placeList) below(limit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for at := -1; len(p) > 0; {
			step, size := binary.Uvarint(p)
			count := uint64(1)
			if size > 0 && step == 0 {
				p = p[size:]
				step = 1
				count, size = binary.Uvarint(p)
			}
			if size <= 0 {
				return
			}
			for p = p[size:]; count > 0; count-- {
				if step >= uint64(limit-at) || !yield(at+int(step)) {
					return
				}
				at += int(step)
			}
		}
	}
}

// note records what became of one station's second. The sort takes long, so it holds the lock only afterwards.
func (s *Sent) note(lock *sync.Mutex, c *city.City, batch *load.StationSecond, start reading.Second) {
	second := int(batch.Second - start)
	graces := gracesOf(c)
	moved := func(i int32) bool {
		return len(graces) > 1 && batch.Statuses[i].Saved() && batch.Graces[i] != plannedGrace(graces, batch, i)
	}
	// A reading that is sent in a later grace counts for the second of the run in which it is sent, as its cost does.
	var counts []struct{ offered, saved uint64 }
	asPlanned := len(batch.Unanswered) == 0
	for i, replies := range batch.Statuses {
		after := 0
		if plannedGrace(graces, batch, int32(i)) > 0 {
			after = min(int(batch.ReceivedMS[i]/1000), len(s.Offered)-1-second)
		}
		for len(counts) <= after {
			counts = append(counts, struct{ offered, saved uint64 }{})
		}
		if counts[after].offered++; replies.Saved() {
			counts[after].saved++
		}
		asPlanned = asPlanned && replies.Saved() && !moved(int32(i))
	}
	var exceptions []Exception
	if !asPlanned {
		order := sendingOrder(c, batch)
		e := exceptionOf(batch.Station, second, order, batch.Statuses)
		for grace := 0; len(graces) > 1 && grace < len(graces); grace++ {
			e.Moved = append(e.Moved, placesOf(order, func(i int32) bool { return int(batch.Graces[i]) == grace && moved(i) }))
		}
		if e.Asked = len(batch.Unanswered) > 0; e.Asked {
			e.Unanswered = placesOf(order, func(i int32) bool { return batch.Unanswered[i] })
		}
		exceptions = append(exceptions, e)
	}
	lock.Lock()
	defer lock.Unlock()
	for after, n := range counts {
		s.Offered[second+after] += n.offered
		s.Saved[second+after] += n.saved
		s.ByStation[batch.Station] = s.ByStation[batch.Station].plus(Heard{n.offered, n.saved})
	}
	s.Exceptions = append(s.Exceptions, exceptions...)
}

// shrink drops the longest lists until the rest fit in a number of bytes, and returns how many it dropped.
func (s *Sent) shrink(bytes int) (dropped int) {
	bySize := make([]*Exception, len(s.Exceptions))
	for i := range s.Exceptions {
		bySize[i] = &s.Exceptions[i]
	}
	slices.SortStableFunc(bySize, func(a, b *Exception) int { return cmp.Compare(a.size(), b.size()) })
	for _, e := range bySize {
		if bytes -= e.size(); bytes < 0 {
			*e = Exception{Station: e.Station, Second: e.Second, Unlisted: true}
			dropped++
		}
	}
	return dropped
}

// A readingSorter sorts the readings of one second by their due times.
type readingSorter struct {
	batch   load.StationSecond
	slackMS int64 // see Profile.sealSlackMS
	held    int

	// The readings, by the first grace in which they may have been saved, and the last, which is unacknowledged if they are in doubt.
	sorted [unacknowledged][unacknowledged + 1][]client.Reading
}

// These stand in for the index of a grace.
const (
	unacknowledged = 1 + schedule.MaxLater + iota
	notSaved
)

// sortBatch sorts the readings in s.batch.
func (s *readingSorter) sortBatch(c *city.City, e Exception) {
	readings, graces := s.batch.Readings, gracesOf(c)
	if s.held += len(readings); len(graces) == 1 && e.size() == 0 && !e.Unlisted {
		s.sorted[0][0] = append(s.sorted[0][0], readings...)
		return
	}
	savedIn := slices.Repeat([]uint8{unacknowledged}, len(readings))
	for i := 0; i < len(readings) && !e.Unlisted; i++ {
		savedIn[i] = plannedGrace(graces, &s.batch, int32(i))
	}
	maybeSooner := slices.Repeat([]bool{!e.Asked}, len(readings))
	if e.size() > 0 {
		order := sendingOrder(c, &s.batch)
		mark := func(places placeList, grace uint8) {
			for place := range places.below(len(order)) {
				savedIn[order[place]] = grace
			}
		}
		mark(e.Unsaved, notSaved)
		mark(e.Doubtful, unacknowledged)
		for grace, places := range e.Moved {
			mark(places, uint8(grace))
		}
		for place := range e.Unanswered.below(len(order)) {
			maybeSooner[order[place]] = true
		}
	}
	for i, r := range readings {
		if last := savedIn[i]; last != notSaved {
			first := last
			if maybeSooner[i] {
				first = min(last, earliestGrace(graces, &s.batch, int32(i), s.slackMS))
			}
			s.sorted[first][last] = append(s.sorted[first][last], r)
		}
	}
}

func (s *readingSorter) empty(c *city.City, take func([]client.Reading, audit.Due)) {
	graces, endMS := gracesOf(c), (s.batch.Second + 1).Millis()
	for first := range graces {
		for last, readings := range s.sorted[first] {
			graceMS := int64(audit.Never)
			if last < len(graces) {
				graceMS = graces[last].MS
			}
			if len(readings) > 0 {
				take(readings, graces.DueOf(endMS, endMS+graces[first].MS, graceMS))
			}
			s.sorted[first][last] = readings[:0]
		}
	}
	s.held = 0
}

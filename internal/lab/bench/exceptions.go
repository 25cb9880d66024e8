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
)

// exceptionBytes is how much the lists of unsaved readings may take in the records of all parts together.
const exceptionBytes = 32 << 20

// An Exception lists the readings of one station and second that were not saved, by their places in sendingOrder, and the ages of the others.
type Exception struct {
	_                     struct{} `cbor:",toarray"`
	Station, Second, Part int      // the second is counted from the run's start
	Unsaved, Doubtful     placeList
	Ages                  ageList
	Unlisted              bool // there are no lists, so all the readings are in doubt
}

func exceptionOf(station, second int, order []int32, statuses []acks.Set) Exception {
	return Exception{
		Station: station, Second: second,
		Unsaved:  placesOf(order, func(i int32) bool { return !statuses[i].Saved() }),
		Doubtful: placesOf(order, func(i int32) bool { return statuses[i].Doubtful() }),
	}
}

func (e Exception) size() int {
	return len(e.Unsaved) + len(e.Doubtful) + len(e.Ages)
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
	// A delayed reading counts for the second of the run in which it is sent, as its cost does.
	var counts []struct{ offered, saved uint64 }
	allSaved := true
	for i, replies := range batch.Statuses {
		after := 0
		if plannedAge(c, batch, i) > 0 {
			after = min(int(batch.ReceivedMS[i]/1000), len(s.Offered)-1-second)
		}
		for len(counts) <= after {
			counts = append(counts, struct{ offered, saved uint64 }{})
		}
		counts[after].offered++
		if replies.Saved() {
			counts[after].saved++
		}
		allSaved = allSaved && replies.Saved()
	}
	e := Exception{Station: batch.Station, Second: second}
	if !allSaved {
		e = exceptionOf(batch.Station, second, sendingOrder(c, batch), batch.Statuses)
	}
	e.Part, e.Ages = batch.Part, agesOf(c, batch)
	lock.Lock()
	defer lock.Unlock()
	for after, n := range counts {
		s.Offered[second+after] += n.offered
		s.Saved[second+after] += n.saved
		s.ByStation[batch.Station] = s.ByStation[batch.Station].plus(Heard{n.offered, n.saved})
	}
	if e.size() > 0 {
		s.Exceptions = append(s.Exceptions, e)
	}
}

// shrink drops the longest lists until the rest fit in a number of bytes, and returns how many it dropped.
func (s *Sent) shrink(bytes int) (dropped int) {
	bySize := make([]*Exception, len(s.Exceptions))
	for i := range s.Exceptions {
		bySize[i] = &s.Exceptions[i]
	}
	slices.SortStableFunc(bySize, func(a, b *Exception) int { return cmp.Compare(a.size(), b.size()) })
	for _, e := range bySize {
		bytes -= e.size()
		if bytes < 0 {
			*e = Exception{Station: e.Station, Second: e.Second, Part: e.Part, Unlisted: true}
			dropped++
		}
	}
	return dropped
}

// handOver gives the checker the readings of a batch that has been made again, as far as they may have been saved.
// A copy that got no reply may have been saved in a second whose seal was up to slackMS late.
func (e Exception) handOver(c *city.City, batch *load.StationSecond, slackMS int64, take func([]client.Reading, audit.CountedFrom)) {
	if c.LateS == 0 && e.size() == 0 && !e.Unlisted {
		take(batch.Readings, audit.CountedFrom{})
		return
	}
	const saved, unsaved, doubtful = 0, 1, 2
	fates := make([]uint8, len(batch.Readings))
	if len(e.Unsaved) > 0 {
		order := sendingOrder(c, batch)
		for place := range e.Unsaved.below(len(order)) {
			fates[order[place]] = unsaved
		}
		for place := range e.Doubtful.below(len(order)) {
			fates[order[place]] = doubtful
		}
	}
	unlisted := e.Unlisted || e.Ages.fill(c, batch) != nil
	times, endMS := timesOf(c), (batch.Second + 1).Millis()
	for i, fate := range fates {
		if unlisted || fate == doubtful {
			sentMS := endMS + int64(c.GraceMS) + 1000*plannedAge(c, batch, i)
			take(batch.Readings[i:i+1], times.Between(endMS, sentMS-slackMS, audit.Never))
		} else if fate == saved {
			take(batch.Readings[i:i+1], times.After(endMS, int64(batch.Ages[i])))
		}
	}
}

func timesOf(c *city.City) audit.Times { return audit.TimesOf(c.GraceMS, c.LateS) }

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

// An Exception lists the readings of one station and second that were not saved, by their places in sendingOrder.
type Exception struct {
	_                 struct{} `cbor:",toarray"`
	Station, Second   int      // the second is counted from the run's start
	Unsaved, Doubtful placeList
	Unlisted          bool // there are no lists, so all the readings are in doubt
}

func exceptionOf(station, second int, order []int32, statuses []acks.Set) Exception {
	return Exception{
		Station: station, Second: second,
		Unsaved:  placesOf(order, statuses, func(f acks.Set) bool { return !f.Saved() }),
		Doubtful: placesOf(order, statuses, acks.Set.Doubtful),
	}
}

func (e Exception) size() int { return len(e.Unsaved) + len(e.Doubtful) }

// sendingOrder sorts the indexes of a station's readings of one second by their home, and then by when they were sent. A group
// that fails for a moment loses all that is sent to it then, so in this order the unsaved readings form a few long runs.
func sendingOrder(c *city.City, batch *load.StationSecond) []int32 {
	const indexBits, timeBits = 28, 12
	keys := make([]uint64, len(batch.Readings))
	for i, r := range batch.Readings {
		home := city.StationID(0)
		if c.Grid.Box.Contains(r.Position) {
			cell, _, _ := c.Grid.Locate(r.Position)
			home = c.Home(cell)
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

func placesOf(order []int32, statuses []acks.Set, wanted func(acks.Set) bool) (p placeList) {
	last := -1
	for place := 0; place < len(order); place++ {
		if !wanted(statuses[order[place]]) {
			continue
		}
		p = binary.AppendUvarint(p, uint64(place-last))
		last = place
		for last+1 < len(order) && wanted(statuses[order[last+1]]) {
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
	saved := 0
	for _, replies := range batch.Statuses {
		if replies.Saved() {
			saved++
		}
	}
	var exceptions []Exception
	if saved < len(batch.Statuses) {
		exceptions = append(exceptions, exceptionOf(batch.Station, second, sendingOrder(c, batch), batch.Statuses))
	}
	lock.Lock()
	defer lock.Unlock()
	s.Offered[second] += uint64(len(batch.Statuses))
	s.Saved[second] += uint64(saved)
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

// A readingSorter sorts stations' readings into the saved and the doubtful.
type readingSorter struct {
	batch           load.StationSecond
	saved, doubtful []client.Reading
}

// sortBatch sorts the readings in s.batch.
func (s *readingSorter) sortBatch(c *city.City, e Exception) {
	readings := s.batch.Readings
	switch {
	case e.Unlisted:
		s.doubtful = append(s.doubtful, readings...)
		return
	case e.size() == 0:
		s.saved = append(s.saved, readings...)
		return
	}
	order := sendingOrder(c, &s.batch)
	unsaved := make([]bool, len(order))
	doubtful := make([]bool, len(order))
	for place := range e.Unsaved.below(len(order)) {
		unsaved[order[place]] = true
	}
	for place := range e.Doubtful.below(len(order)) {
		doubtful[order[place]] = true
	}
	for i, r := range readings {
		if doubtful[i] {
			s.doubtful = append(s.doubtful, r)
		} else if !unsaved[i] {
			s.saved = append(s.saved, r)
		}
	}
}

func (s *readingSorter) empty(take func([]client.Reading, audit.Due)) {
	if take(s.saved, audit.Due{}); len(s.doubtful) > 0 {
		take(s.doubtful, audit.Due{LatestMS: audit.Never})
	}
	s.saved = s.saved[:0]
	s.doubtful = s.doubtful[:0]
}

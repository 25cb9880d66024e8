package load

import (
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/acks"
	"github.com/gridline/gridline/internal/model/reading"
)

// A StationSecond is one second of one station's traffic.
type StationSecond struct {
	Station int
	Second  reading.Second
	Part    int // see Load.Parts

	Readings   []client.Reading
	ReceivedMS []uint32    // when the station receives each, from the second's start less the load's Ahead
	Duplicates []int32     // indexes of the readings that its nearest neighbour receives too
	Repeats    [2][]Repeat // the repeats that the station receives, and that its nearest neighbour receives
	Statuses   []acks.Set
	Ages       []uint16 // for each that was saved, as its acks stated it

	sender     *Sender
	own        timetable
	duplicates timetable
	repeats    [2]timetable
	first      time.Time // of tick 0

	mu   sync.Mutex // guards Statuses too
	refs int        // a reference count: one for each request under way, and one until the last has been queued
}

// A Repeat is a further copy of a reading.
type Repeat struct {
	Index      int32
	ReceivedMS uint32
}

// Reset empties ss, for a Source to fill with another second.
func (ss *StationSecond) Reset(station int, second reading.Second) {
	ss.Station = station
	ss.Second = second
	ss.Readings, ss.ReceivedMS, ss.Duplicates = ss.Readings[:0], ss.ReceivedMS[:0], ss.Duplicates[:0]
	ss.Repeats[0], ss.Repeats[1] = ss.Repeats[0][:0], ss.Repeats[1][:0]
}

// secondPools reuse memory, since allocating millions of readings a second would keep the garbage collector busy.
// Further parts have their own, or they would hold on to the large buffers of first ones.
var secondPools = [...]sync.Pool{{New: newStationSecond}, {New: newStationSecond}}

func newStationSecond() any { return new(StationSecond) }

func (s *Sender) newSecond(load Load, station, part int, second reading.Second, phase time.Duration) *StationSecond {
	ss := secondPools[min(part, 1)].Get().(*StationSecond)
	ss.Reset(station, second)
	ss.Part, ss.sender = part, s
	ss.refs = 1
	load.Source(ss)
	ss.Statuses = slices.Grow(ss.Statuses[:0], len(ss.Readings))[:len(ss.Readings)]
	clear(ss.Statuses)
	ss.Ages = append(ss.Ages[:0], make([]uint16, len(ss.Readings))...)

	ss.first = time.UnixMilli((second - load.Ahead).Millis()).Add(phase)
	const tickMS = int(tick / time.Millisecond)
	late := tickMS - 1 - int(phase/time.Millisecond)
	tickOf := func(ms uint32) int { return (int(ms) + late) / tickMS }
	ss.own.fill(len(ss.Readings), func(i int) (int32, int) { return int32(i), tickOf(ss.ReceivedMS[i]) })
	ss.duplicates.fill(len(ss.Duplicates), func(i int) (int32, int) { return ss.Duplicates[i], tickOf(ss.ReceivedMS[ss.Duplicates[i]]) })
	for to, repeats := range ss.Repeats {
		ss.repeats[to].fill(len(repeats), func(i int) (int32, int) { return repeats[i].Index, tickOf(repeats[i].ReceivedMS) })
	}
	s.pending.Add(1)
	return ss
}

// enqueueDue queues the readings that are due at a tick, and reports whether any are left.
func (ss *StationSecond) enqueueDue(to *feed, due time.Time) bool {
	if due.Before(ss.first) {
		return true
	}
	n := int(due.Sub(ss.first) / tick)
	ss.enqueue(to, request{indexes: ss.own.at(n), due: due})
	neighbour := ss.sender.feeds[ss.sender.target.routes[ss.Station][1]]
	ss.enqueue(neighbour, request{indexes: ss.duplicates.at(n), due: due, duplicate: true})
	ss.enqueue(to, request{indexes: ss.repeats[0].at(n), due: due, duplicate: true})
	ss.enqueue(neighbour, request{indexes: ss.repeats[1].at(n), due: due, duplicate: true})
	if !neighbour.paced.Load() {
		neighbour.flush()
	}
	if !ss.own.ended() || !ss.repeats[0].ended() || !ss.repeats[1].ended() {
		return true
	}
	ss.unref()
	return false
}

func (ss *StationSecond) enqueue(to *feed, r request) {
	if len(r.indexes) > 0 {
		ss.mu.Lock()
		ss.refs++
		ss.mu.Unlock()
		r.second = ss
		to.enqueue(r)
	}
}

// note records a reading's status, and reports whether it is the first to call it saved. The caller holds the lock.
func (ss *StationSecond) note(index int32, status client.ReadingStatus) (firstSaved bool) {
	if age := uint16(status.Age()); status.Plain() == client.Saved {
		firstSaved = !ss.Statuses[index].Saved()
		if firstSaved {
			ss.Ages[index] = age
		} else if age != ss.Ages[index] {
			ss.Statuses[index] |= acks.TwoAges
		}
	}
	ss.Statuses[index] = ss.Statuses[index].With(status)
	return firstSaved
}

// unref drops one reference. The last one adds the second to the totals and returns it to the pool.
func (ss *StationSecond) unref() {
	ss.mu.Lock()
	ss.refs--
	last := ss.refs == 0
	ss.mu.Unlock()
	if last { // otherwise another may already have reused ss
		s := ss.sender
		go func() { // the caller has other readings to send or acks to read
			s.addToTotals(ss)
			secondPools[min(ss.Part, 1)].Put(ss)
			s.pending.Done()
		}()
	}
}

// A timetable is indexes of readings, sorted by the tick at which they are due. It lists only the ticks
// that have any, since one reading can be an hour behind the others.
type timetable struct {
	indexes []int32
	ticks   []scheduled
	next    int // in ticks
}

type scheduled struct{ tick, start, end int32 }

var tickCounts = sync.Pool{New: func() any { return new([]int32) }}

func (s *timetable) fill(n int, item func(int) (index int32, tick int)) {
	*s = timetable{indexes: slices.Grow(s.indexes[:0], n)[:n], ticks: s.ticks[:0]}
	scratch := tickCounts.Get().(*[]int32)
	defer tickCounts.Put(scratch)
	byTick := (*scratch)[:0] // first how many each has, and then where its next one goes
	for i := range n {
		_, at := item(i)
		for len(byTick) <= at {
			byTick = append(byTick, 0)
		}
		byTick[at]++
	}
	start := int32(0)
	for at, count := range byTick {
		if count > 0 {
			s.ticks = append(s.ticks, scheduled{int32(at), start, start + count})
		}
		byTick[at], start = start, start+count
	}
	for i := range n {
		index, at := item(i)
		s.indexes[byTick[at]] = index
		byTick[at]++
	}
	*scratch = byTick
}

func (s *timetable) ended() bool { return s.next == len(s.ticks) }

// at returns the indexes of the readings that are due at a tick. It must be called for every tick, in order.
func (s *timetable) at(tick int) []int32 {
	if s.ended() || int(s.ticks[s.next].tick) > tick {
		return nil
	}
	due := s.ticks[s.next]
	s.next++
	return s.indexes[due.start:due.end]
}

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

	Readings   []client.Reading
	ReceivedMS []uint16 // when the station hears each, from the second's start
	Duplicates []int32  // those that its nearest neighbour hears too
	Statuses   []acks.Set

	sender *Sender
	own    timetable
	echoes timetable
	first  time.Time // of tick 0

	mu    sync.Mutex // guards Fates too
	holds int        // one for each parcel on its way, and one until the last is released
}

// lots are reused, since making millions of readings a second afresh would keep the collector busy.
var lots = sync.Pool{New: func() any { return new(StationSecond) }}

func (s *Sender) newLot(source Source, station int, second reading.Second, phase time.Duration) *StationSecond {
	l := lots.Get().(*StationSecond)
	l.Station, l.Second, l.sender, l.holds = station, second, s, 1
	l.Readings, l.ReceivedMS, l.Duplicates = l.Readings[:0], l.ReceivedMS[:0], l.Duplicates[:0]
	source(l)
	l.Statuses = slices.Grow(l.Statuses[:0], len(l.Readings))[:len(l.Readings)]
	clear(l.Statuses)

	l.first = time.UnixMilli(second.Millis()).Add(phase)
	const tickMS = int(tick / time.Millisecond)
	late := tickMS - 1 - int(phase/time.Millisecond)
	tickOf := func(i int32) int { return (int(l.ReceivedMS[i]) + late) / tickMS }
	l.own.fill(len(l.Readings), func(i int) int32 { return int32(i) }, tickOf)
	l.echoes.fill(len(l.Duplicates), func(i int) int32 { return l.Duplicates[i] }, tickOf)
	s.unsolved.Add(1)
	return l
}

// release posts the readings that are due at a tick, and reports whether any are left.
func (l *StationSecond) release(to *link, due time.Time) bool {
	if due.Before(l.first) {
		return true
	}
	n := int(due.Sub(l.first) / tick)
	l.post(to, parcel{indexes: l.own.at(n), due: due})
	neighbour := l.sender.links[l.sender.target.route(l.Station)[1]]
	l.post(neighbour, parcel{indexes: l.echoes.at(n), due: due, echo: true, tries: 1})
	if !neighbour.paced.Load() {
		neighbour.flush()
	}
	if n+1 < l.own.ticks() {
		return true
	}
	l.letGo()
	return false
}

func (l *StationSecond) post(to *link, p parcel) {
	for p.indexes = range slices.Chunk(p.indexes, client.MaxBatch) {
		l.mu.Lock()
		l.holds++
		l.mu.Unlock()
		p.lot = l
		to.post(p)
	}
}

// letGo ends one hold. The last hands the lot over.
func (l *StationSecond) letGo() {
	l.mu.Lock()
	l.holds--
	last := l.holds == 0
	l.mu.Unlock()
	if last {
		s := l.sender
		s.account(l)
		lots.Put(l)
		s.unsolved.Done()
	}
}

// A timetable is some of a lot's readings, by the tick at which they are due.
type timetable struct {
	indexes []int32
	ends    []int32 // by tick
}

func (t *timetable) fill(n int, index func(int) int32, tickOf func(int32) int) {
	t.indexes, t.ends = slices.Grow(t.indexes[:0], n)[:n], t.ends[:0]
	for i := range n {
		at := tickOf(index(i))
		for len(t.ends) <= at {
			t.ends = append(t.ends, 0)
		}
		t.ends[at]++
	}
	start := int32(0)
	for at, count := range t.ends {
		t.ends[at], start = start, start+count
	}
	for i := range n {
		next := &t.ends[tickOf(index(i))]
		t.indexes[*next] = index(i)
		*next++
	}
}

func (t *timetable) ticks() int { return len(t.ends) }

func (t *timetable) at(tick int) []int32 {
	switch {
	case tick >= len(t.ends):
		return nil
	case tick == 0:
		return t.indexes[:t.ends[0]]
	}
	return t.indexes[t.ends[tick-1]:t.ends[tick]]
}

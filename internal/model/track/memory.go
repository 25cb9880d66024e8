package track

import (
	"cmp"
	"hash/maphash"

	"github.com/gridline/gridline/internal/model/reading"
)

// maxVehicles is the most that one generation of a memory holds, also for a feed whose every reading has a new id.
const maxVehicles = 1 << 21

// A memory keeps something about each vehicle that was seen lately, in two generations. The zero value is empty.
type memory[T any] struct {
	recent, older generation[T]
	sinceMS       int64  // when recent was begun
	loaded        uint64 // keeps the compiler from dropping the loads of prefetch
}

// A generation is a hash table with linear probing. Go's map cannot prefetch, and with a large fleet the time goes in waiting for memory.
type generation[T any] struct {
	slots   []slot // at most half are used
	entries []entry[T]
}

type entry[T any] struct {
	vehicle uint64
	value   T
}

// A slot is 0, or has one more than an index of entries in its low bits. The others are from the vehicle's hash, so that a probe seldom loads another's entry.
type slot uint32

const indexMask slot = 2*maxVehicles - 1

var seed = maphash.MakeSeed()

func hashOf(vehicle uint64) uint64 { return maphash.Comparable(seed, vehicle) }

func tagOf(hash uint64) slot { return slot(hash>>32) &^ indexMask }

// probe returns the first slot from some position on that is empty or has a hash's tag.
func (g *generation[T]) probe(from int, hash uint64) int {
	for i := from; ; i++ {
		i &= len(g.slots) - 1
		if g.slots[i] == 0 || g.slots[i]&^indexMask == tagOf(hash) {
			return i
		}
	}
}

// slotOf returns a vehicle's slot, or the empty slot that it would take.
func (g *generation[T]) slotOf(vehicle, hash uint64) *slot {
	i := g.probe(int(hash), hash)
	for g.slots[i] != 0 && g.entries[g.slots[i]&indexMask-1].vehicle != vehicle {
		i = g.probe(i+1, hash)
	}
	return &g.slots[i]
}

func (g *generation[T]) find(vehicle uint64) *T {
	if len(g.entries) == 0 {
		return nil
	}
	if s := *g.slotOf(vehicle, hashOf(vehicle)); s != 0 {
		return &g.entries[s&indexMask-1].value
	}
	return nil
}

func (g *generation[T]) add(vehicle uint64, value T) *T {
	if 2*len(g.entries) >= len(g.slots) {
		g.slots = make([]slot, max(2*len(g.slots), 64))
		g.entries = append(make([]entry[T], 0, len(g.slots)/2), g.entries...)
		for i := range g.entries {
			g.index(i)
		}
	}
	g.entries = append(g.entries, entry[T]{vehicle, value})
	g.index(len(g.entries) - 1)
	return &g.entries[len(g.entries)-1].value
}

func (g *generation[T]) index(i int) {
	hash := hashOf(g.entries[i].vehicle)
	*g.slotOf(g.entries[i].vehicle, hash) = tagOf(hash) | slot(i+1)
}

// expire forgets the vehicles that have been silent for between once and twice keepMS.
func (m *memory[T]) expire(nowMS, keepMS int64) {
	if elapsed := nowMS - m.sinceMS; elapsed > keepMS || elapsed < -keepMS {
		m.sinceMS = nowMS
		m.rotate()
	}
}

func (m *memory[T]) rotate() {
	clear(m.older.slots)
	m.older, m.recent = m.recent, generation[T]{m.older.slots, m.older.entries[:0]}
}

// of returns what is kept of a vehicle, which is the zero value for a new one. The pointer holds until
// the next call. A generation takes up to most vehicles, which must not exceed maxVehicles.
func (m *memory[T]) of(vehicle uint64, most int) *T {
	if recent := m.recent.find(vehicle); recent != nil {
		return recent
	}
	var value T
	if older := m.older.find(vehicle); older != nil {
		value = *older
	}
	if len(m.recent.entries) >= most {
		m.rotate()
	}
	return m.recent.add(vehicle, value)
}

// peek is like of, but changes nothing.
func (m *memory[T]) peek(vehicle uint64) T {
	return *cmp.Or(m.recent.find(vehicle), m.older.find(vehicle), new(T))
}

// prefetchSize is how many readings' entries are fetched from memory at once.
const prefetchSize = 64

// prefetch brings the entries of the first of some readings into the cache. Its loads do not depend on each other, so they overlap.
func (m *memory[T]) prefetch(readings []reading.Reading) {
	const cached = 1 << 12 // So few entries are there anyway.
	g := &m.recent
	if len(g.entries) < cached {
		return
	}
	var hashes [prefetchSize]uint64
	var found [prefetchSize]int
	var sum uint64
	n := min(len(readings), prefetchSize)
	for i := range n {
		hashes[i] = hashOf(readings[i].Vehicle)
	}
	for _, hash := range hashes[:n] {
		sum += uint64(g.slots[int(hash)&(len(g.slots)-1)])
	}
	for i, hash := range hashes[:n] {
		found[i] = int(g.slots[g.probe(int(hash), hash)] & indexMask)
	}
	for _, next := range found[:n] { // An entry may reach into the cache line where the next begins.
		sum += g.entries[max(next-1, 0)].vehicle + g.entries[min(next, len(g.entries)-1)].vehicle
	}
	m.loaded = sum
}

// Package repeats is a writer's exact index of the readings that its group has saved, by their own seconds.
//
// It tells a repeat from a new reading, and knows the age at which the first copy was saved. Each second is a small
// log-structured merge tree. New readings go into a hash table of whole identities (table.go). When the tables take too much
// memory, the old and large ones are spilled: frozen, and written to a file as an immutable run (spill.go). Runs are searched in
// the background (search.go), and a Bloom filter for each run spares most new readings that search.
//
// An index holds only copies of what the group's arrivals have. Nothing is synced, and its files are removed when the station
// starts.
package repeats

import (
	"iter"
	"maps"
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Age is a reading's second of arrival less its own second.
type Age uint16

// Absent stands for the age of a reading that the index lacks. It is above every other.
const Absent Age = math.MaxUint16

// A Key is the identity of a reading. place has its position and millisecond, and hash is a one-to-one function of its vehicle,
// given the place. So two keys are equal only for the same reading.
type Key struct {
	Second      reading.Second
	hash, place uint64
}

// An Index is part of a station's node.Logic.
type Index struct {
	folder *Folder
	grid   *grid.Grid

	seconds map[reading.Second]*second
	cached  [256]*second   // by the low byte of the second
	oldest  reading.Second // earlier seconds have been forgotten
	bytes   int            // of the tables and filters
	warmth  uint32         // takes the results of prefetching loads, so that the compiler does not remove them

	usual usualAge
	spilling
}

// A second is the index of one second's readings. A reading may be in any of its tables and runs, and the lowest age holds.
type second struct {
	at reading.Second
	table
	frozen  table // a table that is being written to the disk
	runs    []*run
	version Version // the index's version when the runs last changed
}

func (s *second) allBytes() int {
	bytes := s.bytes() + s.frozen.bytes()
	for _, r := range s.runs {
		bytes += r.filter.bytes()
	}
	return bytes
}

func (x *Index) find(at reading.Second) *second {
	cached := &x.cached[uint8(at)]
	if *cached == nil || (*cached).at != at {
		*cached = x.seconds[at]
	}
	return *cached
}

// Keys yields the keys of a checked batch, with their positions. The index may be used and changed meanwhile.
func (x *Index) Keys(b packed.Batch) iter.Seq2[int, Key] {
	return func(yield func(int, Key) bool) {
		var keys [warmedAtOnce]Key
		for first := 0; first < b.Len(); first += len(keys) {
			some := x.fillKeys(keys[:min(len(keys), b.Len()-first)], b, first)
			x.warm(some)
			for i, k := range some {
				if !yield(first+i, k) {
					return
				}
			}
		}
	}
}

func (x *Index) fillKeys(keys []Key, b packed.Batch, first int) []Key {
	const odd, fieldBits = 0x9e3779b97f4a7c15, packed.PlaceShift - packed.SpeedBits
	const _ uint64 = (grid.MaxCells - 1) << fieldBits
	block, salt := b.Block(), x.folder.salt
	for i := range keys {
		r := b.At(first + i)
		place := uint64(r.Cell(x.grid, block))<<fieldBits | r.Fields>>packed.SpeedBits%(1<<fieldBits)
		high, low := bits.Mul64(place^salt, odd)
		hash := (r.Vehicle ^ high ^ low) * odd // Each step is one-to-one in the vehicle, so no two vehicles collide.
		keys[i] = Key{b.SecondOf(first + i), (hash ^ hash>>32) * odd, place}
	}
	return keys
}

const warmedAtOnce = 128

// warm prefetches the slots of some keys into the processor's cache. Each load is a miss, and in a loop of their own many are
// under way at once.
func (x *Index) warm(keys []Key) {
	var slots [2 * warmedAtOnce]*uint32
	n := 0
	for _, k := range keys {
		if s := x.find(k.Second); s != nil && len(s.slots) > 0 {
			at := spread(k.hash, len(s.slots)) // The probe may go on into the next cache line, so that is loaded too.
			slots[n], slots[n+1], n = &s.slots[at], &s.slots[min(at+8, len(s.slots)-1)], n+2
		}
	}
	var sum uint32
	for _, slot := range slots[:n] {
		sum += *slot
	}
	x.warmth = sum
}

// Get returns the age at which a reading was saved, or Absent. It looks only in memory, so a second that has been Spilled needs a
// Search too.
func (x *Index) Get(k Key) Age {
	s := x.find(k.Second)
	if s == nil {
		return Absent
	}
	return min(s.get(k), s.frozen.get(k))
}

// Put notes that a reading was saved at an age. Of several copies the earliest stands.
func (x *Index) Put(k Key, age Age) {
	if s := x.make(k.Second); s != nil {
		x.bytes += s.put(k, age)
		x.usual.note(age)
	}
}

// make returns nil for a second that has been forgotten.
func (x *Index) make(at reading.Second) *second {
	s := x.find(at)
	if s == nil && at >= x.oldest {
		s = &second{at: at}
		x.seconds[at] = s
		// The table starts with room for as many readings as earlier seconds have by now. To grow it by steps would cost as much
		// as to fill it.
		x.bytes += s.reserve(max(x.Len(at-8), x.Len(at-32), x.Len(at-64)))
	}
	return s
}

// Reserve makes room for more readings of a second.
func (x *Index) Reserve(at reading.Second, readings int) {
	if s := x.make(at); s != nil {
		x.bytes += s.reserve(readings)
	}
}

// Add puts the readings of a logged batch.
func (x *Index) Add(b packed.Batch) {
	for _, k := range x.Keys(b) {
		x.Put(k, Age(b.Second()-k.Second))
	}
}

// Len returns about how many readings a second has.
func (x *Index) Len(at reading.Second) (n int) {
	if s := x.find(at); s != nil {
		n = s.count + s.frozen.count
		for _, r := range s.runs {
			n += r.len()
		}
	}
	return n
}

// DropPunctual frees the memory of a second's punctual readings, and reports whether they are gone. It leaves a second alone that is on disk.
func (x *Index) DropPunctual(at reading.Second) bool {
	s := x.find(at)
	if s == nil || len(s.runs) > 0 || s.frozen.count > 0 {
		return s == nil
	}
	x.bytes -= s.bytes()
	s.table = s.delayed()
	x.bytes += s.bytes()
	return true
}

// Bytes returns the memory that the tables and filters take.
func (x *Index) Bytes() int { return x.bytes }

// Oldest returns the first second that has not been forgotten.
func (x *Index) Oldest() reading.Second { return x.oldest }

// Forget drops the seconds before a given second, and takes no more readings of them.
func (x *Index) Forget(before reading.Second) {
	if before <= x.oldest {
		return
	}
	maps.DeleteFunc(x.seconds, func(at reading.Second, s *second) bool {
		if at < before {
			x.bytes -= s.allBytes()
		}
		return at < before
	})
	x.oldest = before
	clear(x.cached[:])
	x.removeFiles(before - searchedWithin)
}

// Close ends the use of the index, and removes its files.
func (x *Index) Close() { x.Forget(math.MaxInt64) }

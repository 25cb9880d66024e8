package repeats

import (
	"encoding/binary"
	"math/bits"
)

var le = binary.LittleEndian

// A row is a key's hash and place, and the reading's age.
type row [rowSize]byte

const rowSize = 18

func (r *row) hash() uint64   { return le.Uint64(r[:]) }
func (r *row) age() Age       { return Age(le.Uint16(r[16:])) }
func (r *row) is(k Key) bool  { return r.hash() == k.hash && le.Uint64(r[8:]) == k.place }
func (r *row) setAge(age Age) { le.PutUint16(r[16:], uint16(age)) }

// spread maps hashes evenly to the numbers below n.
func spread(hash uint64, n int) int {
	high, _ := bits.Mul64(hash, uint64(n))
	return int(high)
}

// A table keeps its rows in the order of their arrival, and finds them by a hash table of 4-byte slots, with linear probing. So a
// new reading costs one miss of the processor's cache, and that within the slots, which are about a quarter of the memory. The
// zero value is empty.
type table struct {
	chunks [][]row // of chunkRows each, but for the last
	count  int

	// A slot is 0 if it is free. Its bits in numberMask are one more than the number of a row, and its other bits come from the row's hash.
	slots      []uint32
	numberMask uint32
}

const chunkRows, slotSize, minSlots = 1024, 4, 8

func (t *table) bytes() int {
	if n := len(t.chunks); n > 0 {
		return len(t.slots)*slotSize + ((n-1)*chunkRows+cap(t.chunks[n-1]))*rowSize
	}
	return len(t.slots) * slotSize
}

// find returns a key's row, or else the free slot for it. The table must have slots.
func (t *table) find(k Key) (*row, *uint32) {
	tag := uint32(k.hash) &^ t.numberMask
	for at := spread(k.hash, len(t.slots)); ; at++ {
		if at == len(t.slots) {
			at = 0
		}
		slot := &t.slots[at]
		if *slot == 0 {
			return nil, slot
		}
		if number := *slot ^ tag - 1; number < t.numberMask {
			if r := &t.chunks[number/chunkRows][number%chunkRows]; r.is(k) {
				return r, nil
			}
		}
	}
}

func (t *table) get(k Key) Age {
	if t.count > 0 {
		if r, _ := t.find(k); r != nil {
			return r.age()
		}
	}
	return Absent
}

// put gives a key an age, unless it has a lower one. It returns by how many bytes the table has grown.
func (t *table) put(k Key, age Age) (grown int) {
	grown = t.reserve(1)
	r, slot := t.find(k)
	if r != nil {
		r.setAge(min(age, r.age()))
		return grown
	}
	last := len(t.chunks) - 1
	if last < 0 || len(t.chunks[last]) == cap(t.chunks[last]) {
		grown, last = grown+t.addRoom(), t.count/chunkRows
	}
	chunk := &t.chunks[last]
	*chunk = (*chunk)[:len(*chunk)+1]
	r = &(*chunk)[len(*chunk)-1]
	le.PutUint64(r[:], k.hash)
	le.PutUint64(r[8:], k.place)
	r.setAge(age)
	t.count++
	*slot = uint32(k.hash)&^t.numberMask | uint32(t.count)
	return grown
}

// addRoom doubles the first chunk, since most old seconds get only a few readings, or else adds a chunk. It returns the bytes that it has added.
func (t *table) addRoom() int {
	before := t.bytes()
	switch {
	case t.count == 0:
		t.chunks = [][]row{make([]row, 0, 4)}
	case t.count < chunkRows:
		t.chunks[0] = append(make([]row, 0, 2*t.count), t.chunks[0]...)
	default:
		t.chunks = append(t.chunks, make([]row, 0, chunkRows))
	}
	return t.bytes() - before
}

// reserve grows the table, if need be, so that a quarter of the slots stay free once the given number of rows are added. It
// returns by how many bytes the table has grown.
func (t *table) reserve(more int) int {
	if 4*(t.count+more) <= 3*len(t.slots) {
		return 0
	}
	return t.resize(max(minSlots, 2*len(t.slots), (t.count+more)*3/2))
}

func (t *table) resize(size int) (grown int) {
	grown = (size - len(t.slots)) * slotSize
	slots, number := make([]uint32, size), uint32(0)
	t.slots, t.numberMask = slots, 1<<bits.Len(uint(size))-1
	for _, chunk := range t.chunks {
		for i := range chunk {
			at := spread(chunk[i].hash(), size)
			for slots[at] != 0 {
				at++
				if at == size {
					at = 0
				}
			}
			number++
			slots[at] = uint32(chunk[i].hash())&^t.numberMask | number
		}
	}
	return grown
}

// delayed returns a table without the rows of age 0.
func (t *table) delayed() (rest table) {
	for _, chunk := range t.chunks {
		for i := range chunk {
			if r := &chunk[i]; r.age() > 0 {
				rest.put(Key{hash: r.hash(), place: le.Uint64(r[8:])}, r.age())
			}
		}
	}
	return rest
}

// A filter is a Bloom filter whose bits for a hash are all in one word. Of the hashes that it lacks, about one in fifty passes it.
type filter []uint64

const rowsPerFilterWord = 6

func filterBits(hash uint64) uint64 {
	return 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

func (f filter) add(hash uint64) { f[spread(hash, len(f))] |= filterBits(hash) }

// passes reports whether the filter may have a hash. A filter that has been dropped passes every hash.
func (f filter) passes(hash uint64) bool {
	return len(f) == 0 || filterBits(hash)&^f[spread(hash, len(f))] == 0
}

func (f filter) bytes() int { return 8 * len(f) }

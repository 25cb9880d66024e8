package repeats

import (
	"encoding/binary"
	"math/bits"
)

var le = binary.LittleEndian

// A row is a key's hash and place, and one more than the reading's age. A free row is all zeros.
type row [rowSize]byte

const rowSize = 18

func (r *row) hash() uint64  { return le.Uint64(r[:]) }
func (r *row) place() uint64 { return le.Uint64(r[8:]) }
func (r *row) age() Age      { return Age(le.Uint16(r[16:]) - 1) }
func (r *row) isFree() bool  { return r.age() == Absent }

func (r *row) set(k Key, age Age) {
	le.PutUint64(r[:], k.hash)
	le.PutUint64(r[8:], k.place)
	le.PutUint16(r[16:], uint16(age+1))
}

// spread maps hashes evenly to the numbers below n, the greatest first.
func spread(hash uint64, n int) int {
	high, _ := bits.Mul64(^hash, uint64(n))
	return int(high)
}

// seek returns the position of a key among rows of falling hashes, from some position on, or else where it belongs.
func seek(rows []row, at int, k Key) (_ int, found bool) {
	for at < len(rows) && rows[at].hash() > k.hash {
		at++
	}
	for ; at < len(rows) && rows[at].hash() == k.hash && !rows[at].isFree(); at++ {
		if rows[at].place() == k.place {
			return at, true
		}
	}
	return at, false
}

// A table is a hash table with linear probing, whose rows are kept in order of falling hash. So a search for a key that it lacks ends early,
// and to grow it, or to write it to a file, takes one pass. The zero value is empty.
type table struct {
	rows  []row // The last is free.
	homes int   // the rows at which a search can begin
	count int
}

// A table grows by half when it is five sixths full. A few rows follow the homes, since a search does not wrap around.
const minHomes, overflowRows = 6, 4

func (t *table) bytes() int { return cap(t.rows) * rowSize }

func (t *table) get(k Key) Age {
	if at, found := seek(t.rows, spread(k.hash, t.homes), k); found {
		return t.rows[at].age()
	}
	return Absent
}

// put gives a key an age, unless it has a lower one. It returns the age that the key had.
func (t *table) put(k Key, age Age) Age {
	t.reserve(1)
	at, found := seek(t.rows, spread(k.hash, t.homes), k)
	if found {
		before := t.rows[at].age()
		t.rows[at].set(k, min(age, before))
		return before
	}
	free := at
	for !t.rows[free].isFree() {
		free++
	}
	copy(t.rows[at+1:free+1], t.rows[at:free])
	t.rows[at].set(k, age)
	if t.count++; free == len(t.rows)-1 {
		t.addRow()
	}
	return Absent
}

// addRow does not leave the room for many more that append would.
func (t *table) addRow() {
	if len(t.rows) == cap(t.rows) {
		t.rows = append(make([]row, 0, len(t.rows)+len(t.rows)/64+overflowRows), t.rows...)
	}
	t.rows = t.rows[:len(t.rows)+1]
}

// reserve makes room for so many more rows.
func (t *table) reserve(more int) {
	if 6*(t.count+more) > 5*t.homes {
		t.rebuild(max(minHomes, t.homes*3/2, (t.count+more)*5/4), 0)
	}
}

// rebuild keeps the rows that have at least some age.
func (t *table) rebuild(homes int, least Age) {
	old, next := t.rows, 0
	*t = table{rows: make([]row, homes+1, homes+overflowRows+min(homes/16, 64)), homes: homes}
	for i := range old {
		if r := &old[i]; !r.isFree() && r.age() >= least {
			next = max(next, spread(r.hash(), homes))
			t.rows[next] = *r
			if next, t.count = next+1, t.count+1; next == len(t.rows) {
				t.addRow()
			}
		}
	}
}

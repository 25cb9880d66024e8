package ledger

import (
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
)

// A recordSet is distinct readings of one second and block. The hash only says
// where to look: two readings are the same only if their vehicle, time and position are equal.
type recordSet struct {
	salt    uint64
	records []packed.Record // the first copy of each, in the order of the log
	table   []uint32        // open addressing: a position in records plus one, or 0
}

// setOf returns the set of a block's saved readings.
func setOf(s *savedBlock, salt uint64) *recordSet {
	set := &recordSet{salt: salt}
	set.empty(s.count)
	for _, b := range s.batches {
		for i := range b.batch.Len() {
			if b.isSaved(i) {
				set.add(b.batch.At(i))
			}
		}
	}
	return set
}

// empty makes room for so many records, in the same memory if it can.
func (set *recordSet) empty(room int) {
	size := 2 << bits.Len(uint(room))
	set.records = slices.Grow(set.records[:0], room)
	set.table = slices.Grow(set.table[:0], size)[:size]
	clear(set.table)
}

// add reports false if the set already has the same reading.
func (set *recordSet) add(r packed.Record) bool {
	at := set.find(r)
	if *at != 0 {
		return false
	}
	set.records = append(set.records, r)
	*at = uint32(len(set.records))
	return true
}

func (set *recordSet) has(r packed.Record) bool { return len(set.table) > 0 && *set.find(r) != 0 }

// find returns the table's entry for r, or the free one where it belongs. At least half are free.
func (set *recordSet) find(r packed.Record) *uint32 {
	mask := uint64(len(set.table) - 1)
	for i := hash(r, set.salt) >> 32; ; i++ {
		if at := &set.table[i&mask]; *at == 0 || set.records[*at-1].Same(r) {
			return at
		}
	}
}

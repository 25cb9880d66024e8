package saved

import (
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A recordSet is the distinct readings of a block. The hash only says
// where to look: two readings are the same only if their vehicle, time and position are equal.
type recordSet struct {
	salt     uint64
	records  []packed.Record // the first copy of each, in the order of the log
	table    []uint32        // open addressing: a position in records plus one, or 0
	vehicles []uint64        // for dropAll
}

// A table up to this size is kept nearly empty, so that looking for a reading which it lacks takes no unpredictable branch.
const sparseTable = 4096

// fill replaces the set's contents by a block's unsorted batches, and uses the same memory where it can.
func (set *recordSet) fill(s *block, salt uint64) {
	count := s.count
	for _, b := range s.sorted {
		count -= b.Len()
	}
	size := 2 << bits.Len(uint(count))
	size = max(size, min(sparseTable, 16*size))
	set.salt = salt
	set.records = slices.Grow(set.records[:0], count)
	set.table = slices.Grow(set.table[:0], size)[:size]
	clear(set.table)
	for _, b := range s.batches {
		for i := range b.batch.Len() {
			if b.statuses != nil && b.statuses[i] != reading.Saved {
				continue
			}
			r := b.batch.At(i)
			if at := set.find(r); *at == 0 {
				set.records = append(set.records, r)
				*at = uint32(len(set.records))
			}
		}
	}
}

const dropped = ^reading.Attributes(0) // marks a record as dropped, since no valid reading has these attributes

func (set *recordSet) drop(r packed.Record) {
	if at := *set.find(r); at != 0 {
		set.records[at-1].Attributes = dropped
	}
}

// dropAll drops the readings of some batches from the set. The batches usually have far
// more readings than the set, so a bit for each vehicle rules most out.
func (set *recordSet) dropAll(batches []packed.Batch) {
	if len(batches) == 0 {
		return
	}
	shift, odd := uint(64-6-bits.Len(uint(len(set.records))))&63, set.salt^0x9e3779b97f4a7c15|1
	set.vehicles = append(set.vehicles[:0], make([]uint64, 1<<(64-6-shift))...)
	vehicles := set.vehicles
	for _, r := range set.records {
		bit := r.Vehicle * odd >> shift
		vehicles[bit/64] |= 1 << (bit % 64)
	}
	for _, b := range batches {
		packed.Warm(b)
		for r := range b.All() {
			if bit := r.Vehicle * odd >> shift; vehicles[bit/64]&(1<<(bit%64)) != 0 {
				set.drop(r)
			}
		}
	}
}

// appendTo appends the records that have not been dropped.
func (set *recordSet) appendTo(b packed.Batch) packed.Batch {
	for _, r := range set.records {
		if r.Attributes != dropped {
			b = b.Append(r)
		}
	}
	return b
}

func (set *recordSet) has(r packed.Record) bool { return len(set.table) > 0 && *set.find(r) != 0 }

// find returns the table's entry for r, or the free one where it belongs. At least half are free.
func (set *recordSet) find(r packed.Record) *uint32 {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(r.Vehicle^set.salt^odd, (r.Fields>>packed.SpeedBits^set.salt)*odd|1)
	mask := uint64(len(set.table) - 1)
	for i := (high ^ low) * odd >> 32; ; i++ {
		if at := &set.table[i&mask]; *at == 0 || set.records[*at-1].Same(r) {
			return at
		}
	}
}

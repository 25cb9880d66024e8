// Package saved holds the readings that a group has saved in one second. It drops repeats, sorts the rest into a frame's
// columns, and says whether a reading is among them.
package saved

import (
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Readings are batches of one second, repeats included. The zero value has none.
type Readings struct {
	blocks []*block
	// Earlier, if set, passes on those of a block that an earlier frame has. A Builder leaves them out.
	Earlier func(block packed.Block, drop func(packed.Record))
}

// A block is the readings of one packed.Block.
type block struct {
	block         packed.Block
	count         int
	hasAttributes bool
	batches       []batch
	index         *recordSet // made at the first lookup
}

type batch struct {
	batch    packed.Batch
	statuses []reading.Status // nil if all were saved
}

// Add holds on to a batch, and returns how many of its readings count: those whose status is saved, or all if statuses is nil.
func (r *Readings) Add(b packed.Batch, statuses []reading.Status) int {
	count := b.Len()
	for _, status := range statuses {
		if status != reading.Saved {
			count--
		}
	}
	if count == 0 {
		return 0
	}
	to := r.find(b.Block())
	if to == nil {
		to = &block{block: b.Block()}
		r.blocks = append(r.blocks, to)
	}
	to.batches = append(to.batches, batch{b, statuses})
	to.count += count
	to.hasAttributes = to.hasAttributes || b.HasAttributes()
	return count
}

// Len returns the number of readings, repeats included.
func (r Readings) Len() (count int) {
	for _, b := range r.blocks {
		count += b.count
	}
	return count
}

// In returns the test of whether a record of a block is among the readings.
// The first call for a block replaces its batches by an index, so the second must be sealed, and its frame made.
func (r Readings) In(id packed.Block, salt uint64) func(packed.Record) bool {
	b := r.find(id)
	if b == nil {
		return func(packed.Record) bool { return false }
	}
	if b.index == nil {
		b.index = &recordSet{}
		b.index.fill(b, salt)
		b.batches = nil
	}
	return b.index.has
}

func (r Readings) find(id packed.Block) *block {
	for _, b := range r.blocks {
		if b.block == id {
			return b
		}
	}
	return nil
}

// Package saved holds the readings that a group has saved in one second. It drops repeats, sorts the rest into a frame's
// columns, and says whether a reading is among them.
package saved

import (
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// Readings are batches of one second, repeats included. The zero value has none.
type Readings struct {
	blocks []*block
}

// A block is the readings of one packed.Block.
type block struct {
	block         packed.Block
	second        reading.Second
	count         int
	hasAttributes bool
	hasTags       bool
	sorted        []packed.Batch // the first batches, which have no repeats
	batches       []batch        // the others
	index         *recordSet     // of batches, made at the first lookup
	searches      int            // how many sorted batches lookups have searched
}

type batch struct {
	batch    packed.Batch
	statuses []reading.Status // nil if all were saved
}

// Add holds on to a batch, and returns how many of its readings count: the readings whose status is saved, or all if statuses is nil.
func (r *Readings) Add(b packed.Batch, statuses []reading.Status) int {
	count := b.Len()
	for _, status := range statuses {
		if status != reading.Saved {
			count--
		}
	}
	if count > 0 {
		to := r.count(b, count)
		to.batches = append(to.batches, batch{b, statuses})
	}
	return count
}

// AddSorted is a quicker Add, for a batch that has no repeats: no reading twice, and none for which HasSorted is true. The batch
// must be in order of vehicle, unless it is a delayed batch. While a block has only such batches, it needs no hash table.
func (r *Readings) AddSorted(b packed.Batch) {
	if b.Len() == 0 {
		return
	}
	if to := r.count(b, b.Len()); len(to.batches) > 0 {
		to.batches = append(to.batches, batch{batch: b})
	} else {
		to.sorted = append(to.sorted, b)
	}
}

func (r *Readings) count(b packed.Batch, readings int) *block {
	to := r.find(b.Block())
	if to == nil {
		to = &block{block: b.Block(), second: b.Second()}
		r.blocks = append(r.blocks, to)
	}
	to.count += readings
	to.hasAttributes = to.hasAttributes || b.HasAttributes()
	to.hasTags = to.hasTags || b.HasTags()
	return to
}

// HasSorted reports whether a record is in one of the sorted batches, which need no hash table.
func (r Readings) HasSorted(id packed.Block, record packed.Record) bool {
	b := r.find(id)
	return b != nil && b.hasSorted(record)
}

func (b *block) hasSorted(r packed.Record) bool {
	return slices.ContainsFunc(b.sorted, func(sorted packed.Batch) bool { return sorted.HasSorted(r) })
}

// All yields batches that together have every reading. It ignores statuses, so it must not be used if Add was given any.
func (r Readings) All(yield func(packed.Batch) bool) {
	for _, b := range r.blocks {
		all := slices.Clone(b.sorted)
		for _, other := range b.batches {
			all = append(all, other.batch)
		}
		if b.index != nil {
			all = append(all, b.index.appendTo(packed.NewBatch(nil, b.second, b.block)))
		}
		for _, each := range all {
			if !yield(each) {
				return
			}
		}
	}
}

// Len returns the number of readings, repeats included.
func (r Readings) Len() (count int) {
	for _, b := range r.blocks {
		count += b.count
	}
	return count
}

// In returns a test of whether a record of a block is among the readings. The first call for a block replaces its unsorted
// batches by a hash table, after which no frame can be made. So the second must be sealed.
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
	return func(r packed.Record) bool {
		b.searches += len(b.sorted)
		if b.searches > b.count/indexedPerSearch && len(b.sorted) > 0 {
			b.indexAll(salt)
		}
		return b.index.has(r) || b.hasSorted(r)
	}
}

// A search of one sorted batch takes as long as putting indexedPerSearch readings in an index.
const indexedPerSearch = 16

// indexAll moves the sorted batches into the hash table too, once searching them has cost as much as that will.
func (b *block) indexAll(salt uint64) {
	b.batches = []batch{{batch: b.index.appendTo(packed.NewBatch(nil, 0, b.block))}}
	for _, sorted := range b.sorted {
		b.batches = append(b.batches, batch{batch: sorted})
	}
	b.sorted = nil
	b.index.fill(b, salt)
	b.batches = nil
}

func (r Readings) find(id packed.Block) *block {
	for _, b := range r.blocks {
		if b.block == id {
			return b
		}
	}
	return nil
}

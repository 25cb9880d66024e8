package packed

import (
	"iter"

	"github.com/gridline/gridline/internal/model/reading"
)

// Readings that have missed their first grace are of many seconds, with few of each. So they travel in delayed batches, in which each
// record has an age: by how many seconds its own is before the batch's. In a log, the batch's second is that of their arrival.

const (
	ageSize = 2
	// DelayedRecordSize is what a reading takes up in a delayed batch without tags.
	DelayedRecordSize = RecordSize + attributesSize + ageSize
)

// NewDelayedBatch returns an empty delayed batch, in buf if that has room.
func NewDelayedBatch(buf []byte, second reading.Second, block Block) Batch {
	b := NewBatch(buf, second, block)
	b[attributesSizeAt] = attributesSize + ageSize
	return b
}

// Delayed reports whether the records have ages.
func (b Batch) Delayed() bool { return hasAge(b.RowSize()) }

// SecondOf returns the second of one record.
func (b Batch) SecondOf(i int) reading.Second {
	if !b.Delayed() {
		return b.Second()
	}
	return b.Second() - reading.Second(le.Uint16(b.row(i)[RecordSize+attributesSize:]))
}

// Aged yields the records with their ages, which are 0 unless the batch is delayed.
func (b Batch) Aged() iter.Seq2[Record, uint16] {
	return func(yield func(Record, uint16) bool) {
		ageAt, delayed := HeaderSize+RecordSize+attributesSize, b.Delayed()
		for r := range b.All() {
			var age uint16
			if delayed {
				age = le.Uint16(b[ageAt:])
			}
			if !yield(r, age) {
				return
			}
			ageAt += b.RowSize()
		}
	}
}

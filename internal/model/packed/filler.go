package packed

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Filler adds records to a batch without touching its header, which for one of many batches is another miss of the cache.
type Filler struct {
	batch   Batch
	rowSize int
}

// Fill returns a filler that goes on with a batch, and may overwrite all of its capacity.
func (b Batch) Fill() Filler { return Filler{b, b.RowSize()} }

// Add adds a record that is so much older than the batch's second. That is 0 unless the batch is delayed.
func (f *Filler) Add(r Record, age reading.Second) {
	const longestRow = RecordSize + attributesSize + ageSize
	if r.Attributes != 0 && f.rowSize == RecordSize {
		*f = f.Batch().widen().Fill()
	}
	n := len(f.batch)
	if cap(f.batch)-n < longestRow {
		f.batch = slices.Grow(f.batch, max(n/2, 4*longestRow))
	}
	row := f.batch[n : n+longestRow]
	le.PutUint64(row, r.Vehicle)
	le.PutUint64(row[8:], r.Fields)
	le.PutUint32(row[RecordSize:], uint32(r.Attributes)|uint32(age)<<16)
	f.batch = f.batch[:n+f.rowSize]
}

// Batch returns the batch so far.
func (f *Filler) Batch() Batch {
	le.PutUint32(f.batch[12:], uint32((len(f.batch)-HeaderSize)/f.rowSize)|uint32(f.rowSize-RecordSize)<<24)
	return f.batch
}

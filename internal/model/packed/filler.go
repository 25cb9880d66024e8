package packed

import (
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A Filler adds records to a batch, and updates the header only at the end. When many batches are filled in turn, that saves a cache miss
// for each record.
type Filler struct {
	batch   Batch
	rowSize int
}

// Fill returns a filler that goes on with a batch, and may overwrite all of its capacity.
func (b Batch) Fill() Filler { return Filler{b, b.RowSize()} }

// Add adds a record, which is age seconds older than the batch's second. The age is 0 unless the batch is delayed.
func (f *Filler) Add(r Record, age reading.Second) {
	if size := rowSizeFor(r, f.rowSize); size > f.rowSize {
		*f = f.Batch().widen(size).Fill()
	}
	n := len(f.batch)
	room := max(f.rowSize, len(agedRow{}))
	if cap(f.batch)-n < room {
		f.batch = slices.Grow(f.batch, max(n/2, 4*room))
	}
	row := f.batch[n : n+room]
	le.PutUint64(row, r.Vehicle)
	le.PutUint64(row[8:], r.Fields)
	le.PutUint32(row[RecordSize:], uint32(r.Attributes)|uint32(age)<<16)
	if isTagged(f.rowSize) {
		le.PutUint64(row[f.rowSize-tagSize:], uint64(r.Tag))
	}
	f.batch = f.batch[:n+f.rowSize]
}

// Batch returns the batch so far.
func (f *Filler) Batch() Batch {
	le.PutUint32(f.batch[12:], uint32((len(f.batch)-HeaderSize)/f.rowSize)|uint32(f.rowSize-RecordSize)<<24)
	return f.batch
}

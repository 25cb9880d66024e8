package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/highwater"
)

// Rows are readings of one second that came in later ones. Those that came in the same second are in the order of the log.
type Rows []byte

// A row is a record with its attributes, by how many seconds its arrival followed its own u16, and its block u32.
const rowSize = 24

func (r Rows) set(record packed.Record, block packed.Block, lag reading.Second) {
	le.PutUint64(r, record.Vehicle)
	le.PutUint64(r[8:], record.Fields)
	le.PutUint64(r[16:], uint64(record.Attributes)|uint64(uint16(lag))<<16|uint64(block)<<32)
}

// These are of the first row.

func (r Rows) lag() reading.Second { return reading.Second(le.Uint16(r[18:])) }
func (r Rows) block() packed.Block { return packed.Block(le.Uint32(r[20:])) }

func (r Rows) record() packed.Record {
	return packed.Record{Vehicle: le.Uint64(r), Fields: le.Uint64(r[8:]), Attributes: reading.Attributes(le.Uint16(r[16:]))}
}

// Delayed yields the readings of earlier seconds, as Rows that are valid until the next. A second of the last few minutes has all of its own in one.
func (a *Arrivals) Delayed(yield func(reading.Second, Rows) bool) {
	const longLag = 255 // and all above
	var ends [longLag + 1]int
	for b := range a.delayedBatches {
		for i := range b.Len() {
			ends[min(uint16(a.Second-b.SecondOf(i)), longLag)] += rowSize
		}
	}
	total := 0
	for lag, size := range &ends {
		ends[lag], total = total, total+size
	}
	buffer := rowBuffers.Get()
	rows := slices.Grow(buffer.Memory[:0], total)[:total]
	buffer.Memory = rows
	defer rowBuffers.Put(buffer, total, cap(rows))
	for b := range a.delayedBatches {
		for i := range b.Len() {
			lag := a.Second - b.SecondOf(i)
			end := &ends[min(uint16(lag), longLag)]
			rows[*end:].set(b.At(i), b.Block(), lag)
			*end += rowSize
		}
	}
	for start, end := 0, 0; start < total; start = end {
		lag := rows[start:].lag()
		if end = start + rowSize; lag < longLag {
			end = ends[lag]
		}
		if !yield(a.Second-lag, rows[start:end]) {
			return
		}
	}
}

func (a *Arrivals) delayedBatches(yield func(packed.Batch) bool) {
	for _, entry := range a.Entries {
		if entry[0] != plainEntry {
			continue
		}
		for b, rest, err := packed.CutBatch(entry[1:]); err == nil; b, rest, err = packed.CutBatch(rest) {
			if b.Delayed() && !yield(b) {
				return
			}
		}
	}
}

var rowBuffers highwater.Pool[Rows]

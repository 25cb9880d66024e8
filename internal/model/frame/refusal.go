package frame

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Refusal counts the readings of one cell and class that were turned away as late, early or expired during a
// frame's second. Their own stamps are of other seconds, whose frames can no longer say so.
type Refusal struct {
	_        struct{} `cbor:",toarray"`
	Cell     grid.Cell
	Class    reading.Class
	Readings uint32
	Saved    uint32 // how many readings of that cell and class the frame has
}

// Compare orders refusals by cell and class.
func (r Refusal) Compare(other Refusal) int {
	return cmp.Or(cmp.Compare(r.Cell, other.Cell), cmp.Compare(r.Class, other.Class))
}

// RefusedIn returns the refusals of one cell.
func (o *Observation) RefusedIn(cell grid.Cell) []Refusal {
	first, _ := slices.BinarySearchFunc(o.Refused, Refusal{Cell: cell}, Refusal.Compare)
	end := first
	for end < len(o.Refused) && o.Refused[end].Cell == cell {
		end++
	}
	return o.Refused[first:end]
}

func (r Refusal) appendRow(b []byte) []byte {
	return appendRow(b, r.Cell, uint32(r.Class), reading.Slots(r.Saved)<<32|reading.Slots(r.Readings))
}

func readRefusal(row []byte) Refusal {
	cell, class, counts := readRow(row)
	return Refusal{Cell: cell, Class: reading.Class(class), Readings: uint32(counts), Saved: uint32(counts >> 32)}
}

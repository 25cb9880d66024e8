package frame

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Refusal counts the readings of one cell and class that were turned away as late, early or expired during a
// frame's second. Their own stamps are of other seconds, whose frames can no longer say so.
//
// With ShedMark in its class, it counts readings that were shed, and are no fair sample of their group's: as when one sender
// exceeds its token's rate, or one receiver is short of room. Those may all lie in one street, so no share of the group can stand for them.
type Refusal struct {
	_        struct{} `cbor:",toarray"`
	Cell     grid.Cell
	Class    reading.Class
	Readings uint32
	Saved    uint32 // how many readings of that cell and class the frame has
}

// ShedMark is a bit that no class has.
const ShedMark reading.Class = 1 << reading.ClassBits

// IsShed reports whether the readings were turned away for lack of room, and not for their time.
func (r Refusal) IsShed() bool { return r.Class&ShedMark != 0 }

// Valid reports whether the class is in range.
func (r Refusal) Valid() bool { return r.Class&^ShedMark <= reading.Bicycle }

// AddUp sorts refusals in place, and leaves one for each cell and class.
func AddUp(all []Refusal) []Refusal {
	slices.SortFunc(all, Refusal.Compare)
	sums := all[:0]
	for _, r := range all {
		if n := len(sums); n > 0 && sums[n-1].Compare(r) == 0 {
			sums[n-1].Readings += min(r.Readings, math.MaxUint32-sums[n-1].Readings)
		} else {
			sums = append(sums, r)
		}
	}
	return sums
}

// Compare orders refusals by cell and class.
func (r Refusal) Compare(other Refusal) int {
	return cmp.Or(cmp.Compare(r.Cell, other.Cell), cmp.Compare(r.Class, other.Class))
}

// RefusedIn returns the refusals of one cell.
func (o *Observation) RefusedIn(cell grid.Cell) []Refusal { return refusedIn(o.Refused, cell) }

func refusedIn(all []Refusal, cell grid.Cell) []Refusal {
	first, _ := slices.BinarySearchFunc(all, Refusal{Cell: cell}, Refusal.Compare)
	end := first
	for end < len(all) && all[end].Cell == cell {
		end++
	}
	return all[first:end]
}

func (r Refusal) appendRow(b []byte) []byte {
	return appendRow(b, r.Cell, uint32(r.Class), reading.Slots(r.Saved)<<32|reading.Slots(r.Readings))
}

func readRefusals(rows []byte) (all []Refusal, _ error) {
	for row := range slices.Chunk(rows, rowSize) {
		cell, class, counts := readRow(row)
		r := Refusal{Cell: cell, Class: reading.Class(class), Readings: uint32(counts), Saved: uint32(counts >> 32)}
		if class > math.MaxUint8 || !r.Valid() {
			return nil, errors.New("frame has a refusal of an unknown class")
		}
		all = append(all, r)
	}
	return all, nil
}

// ShedCells counts shed readings by cell and class. The zero value has none.
type ShedCells map[Refusal]uint32

// Add counts more shed readings in a cell.
func (s *ShedCells) Add(cell grid.Cell, a reading.Attributes, readings uint32) {
	if *s == nil {
		*s = ShedCells{}
	}
	(*s)[Refusal{Cell: cell, Class: a.Class() | ShedMark}] += readings
}

// Rows returns the counts, in order of cell and class.
func (s ShedCells) Rows() []Refusal {
	rows := slices.SortedFunc(maps.Keys(s), Refusal.Compare)
	for i, key := range rows {
		rows[i].Readings = s[key]
	}
	return rows
}

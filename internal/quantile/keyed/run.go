// Package keyed sketches the speeds of up to millions of segments at once, and allocates nothing for any one of them.
//
// Readings are first staged in a Run, at four bytes each. A Summer adds up runs and blocks, one piece of table.PieceSegments segments at a time,
// and its sums either become rows or are rounded into a Block. Runs and blocks are immutable, so any goroutine may sum any piece.
// The sketches are those of package sketch in another encoding, and docs/error.md proves their bound.
//
// A segment is a piece of road. A run here is not sorted by speed, and a block is not a past.Block. A record is one segment's sketch
// in a block.
package keyed

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
)

// A Mark says how a staged reading counts.
type Mark uint32

const (
	Counted   Mark = iota
	CloseCall      // it is counted, and fits another segment nearly as well
	Classless      // it is left out only because it states no class
	TooLate        // it is not counted, and only shows that the segment's readings lag
)

// MarkOf returns the mark of a reading which is counted.
func MarkOf(closeCall bool) Mark {
	if closeCall {
		return CloseCall
	}
	return Counted
}

// A staged reading is its segment's offset in its piece, its speed, its mark and its cohort, from the high bits to the low.
type staged uint32

const (
	speedBits   = 14
	speeds      = 1 << speedBits
	markShift   = 4
	speedShift  = markShift + 2
	offsetShift = speedShift + speedBits
)

// The following declarations fail to compile if a field does not fit.
var (
	_ [speeds - 1 - reading.MaxSpeed]struct{}
	_ [1<<markShift - 1 - reading.NumCohorts]struct{}
	_ [32 - offsetShift - table.PieceBits]struct{}
)

func (s staged) offset() uint32 { return uint32(s >> offsetShift) }
func (s staged) speed() uint32  { return uint32(s>>speedShift) % speeds }
func (s staged) mark() Mark     { return Mark(s>>markShift) % 4 }

func (s staged) cohort() reading.Cohort { return reading.Cohort(s % (1 << markShift)) }

// A Run is readings in order of piece.
type Run struct {
	starts   []uint32 // where each piece begins, and then the end
	readings []staged
}

// Len is the number of its readings.
func (r *Run) Len() int { return len(r.readings) }

// Size is about the memory that it takes.
func (r *Run) Size() int { return 4 * (len(r.starts) + len(r.readings)) }

func (r *Run) piece(i int) []staged {
	if i+1 >= len(r.starts) {
		return nil
	}
	return r.readings[r.starts[i]:r.starts[i+1]]
}

// Join returns one run with the readings of some sources, which are all runs.
func Join(runs []Source) *Run {
	pieces, readings := 0, 0
	for _, r := range runs {
		pieces, readings = max(pieces, len(r.Run.starts)-1), readings+r.Run.Len()
	}
	all := &Run{starts: make([]uint32, pieces+1), readings: make([]staged, 0, readings)}
	for piece := range pieces {
		for _, r := range runs {
			all.readings = append(all.readings, r.Run.piece(piece)...)
		}
		all.starts[piece+1] = uint32(len(all.readings))
	}
	return all
}

// A Stager collects the readings of a run. The zero Stager is empty.
type Stager struct {
	pieces   []uint16
	readings []staged
}

var stagers = sync.Pool{New: func() any { return new(Stager) }}

// NewStager takes an empty stager from the pool. Release puts it back, once it is empty again.
func NewStager() *Stager { return stagers.Get().(*Stager) }

// Release keeps the stager's memory for another caller.
func (s *Stager) Release() { stagers.Put(s) }

// Add stages one reading of a segment.
func (s *Stager) Add(segment uint32, speed reading.Speed, cohort reading.Cohort, mark Mark) {
	s.pieces = append(s.pieces, uint16(segment>>table.PieceBits))
	s.readings = append(s.readings, staged(segment<<offsetShift|uint32(speed)<<speedShift|uint32(mark)<<markShift|uint32(cohort)))
}

// Run returns the readings as a run, by a counting sort on their pieces, and empties the stager.
func (s *Stager) Run() *Run {
	if len(s.readings) == 0 {
		return new(Run)
	}
	// Each start first counts its piece's readings, is then moved to the piece's end, and comes back as the piece is filled.
	r := &Run{starts: make([]uint32, int(slices.Max(s.pieces))+2), readings: make([]staged, len(s.readings))}
	for _, piece := range s.pieces {
		r.starts[piece]++
	}
	for i := 1; i < len(r.starts); i++ {
		r.starts[i] += r.starts[i-1]
	}
	for i, piece := range s.pieces {
		r.starts[piece]--
		r.readings[r.starts[piece]] = s.readings[i]
	}
	s.pieces, s.readings = s.pieces[:0], s.readings[:0]
	return r
}

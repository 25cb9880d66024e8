// Package table is a network query's answer for one window: a row for each segment, in columns.
//
// A table travels and is kept in pieces of consecutive segments. A piece lists only the segments whose rows differ from a common one,
// so a mostly empty network costs little. Each territory answers for some of a piece's segments, and a Table puts their pieces together.
package table

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
)

// PieceSegments is how many segments a piece spans. The last one of a table may have fewer.
const (
	PieceBits     = 12
	PieceSegments = 1 << PieceBits
)

// Pieces returns how many pieces the table of a network has.
func Pieces(segments int) int { return max(1, (segments+PieceSegments-1)/PieceSegments) }

// A Window names a table.
type Window struct {
	Query    uint64 // the query's key
	End      reading.Second
	Version  string // of the network
	Segments int    // in that version
}

// A Header says what a piece is part of.
type Header struct {
	Window
	Index   int     // its first segment is Index*PieceSegments
	Epsilon float64 // the query's
	MayGrow bool    `cbor:",omitempty"` // as in each complete row
}

// First is the number of the piece's first segment.
func (h *Header) First() int { return h.Index * PieceSegments }

// Span is how many segments the piece spans.
func (h *Header) Span() int { return min(PieceSegments, h.Segments-h.First()) }

// A Row is the answer for one segment.
type Row struct {
	answer.Answer
	CloseCalls uint64 // when OK or Empty: how many of its readings fit another segment nearly as well
}

// A Piece is some rows of a table. Each column has an entry for each of Listed, and then one for all other segments that it covers.
// An entry is 0 where the row's status has no such field. Package answer says what the fields mean.
type Piece struct {
	Header
	Covers Bitmap   // the segments that it answers for
	Listed []uint16 // ascending, and counted from the piece's first segment

	Status                       []answer.Status
	Count, Standing, CloseCalls  []uint64
	Mean                         []answer.Mean
	Error                        []uint32          // in millionths, rounded up; see ErrorAt
	Speed, Below, Over           [][]reading.Speed // by quantile: the value, and how far its band reaches below and over it
	Above                        [][]float64       // by threshold
	Unobserved                   []uint32          // see answer.Observed
	Refused                      []uint64
	SilentStations               []int
	WithoutHeading, WithoutClass []uint64
	Flow                         []answer.Flow
	Covered                      []float64
	Missing                      []uint32 // 0, or an index into MissingSets plus 1
	Shortage                     []answer.Shortage

	MissingSets [][]city.StationID
}

// Reset empties the piece for a query with the given numbers of quantiles and thresholds, and keeps its memory.
func (p *Piece) Reset(h Header, covers Bitmap, quantiles, thresholds int) {
	p.Header, p.Covers, p.Listed, p.MissingSets = h, covers, p.Listed[:0], nil
	p.Speed, p.Below, p.Over = resized(p.Speed, quantiles), resized(p.Below, quantiles), resized(p.Over, quantiles)
	p.Above = resized(p.Above, thresholds)
	p.code(&coder{mode: emptying})
}

func resized[T any](column []T, length int) []T { return slices.Grow(column[:0], length)[:length] }

// Append adds a segment's row. The offset counts from the piece's first segment, and must be above the offsets that are listed already.
func (p *Piece) Append(offset int, r *Row) {
	p.Listed = append(p.Listed, uint16(offset))
	p.append(r)
}

// Finish gives the row of all the segments that are covered and not listed.
func (p *Piece) Finish(rest *Row) { p.append(rest) }

func (p *Piece) append(r *Row) {
	p.Status, p.Mean = append(p.Status, r.Status), append(p.Mean, r.Mean)
	p.Count, p.Standing, p.CloseCalls = append(p.Count, r.Count), append(p.Standing, r.Standing), append(p.CloseCalls, r.CloseCalls)
	p.Error = append(p.Error, millionthsOf(r.Error))
	for q := range p.Speed {
		var v answer.Value
		if q < len(r.Values) {
			v = r.Values[q]
		}
		p.Speed[q], p.Below[q], p.Over[q] = append(p.Speed[q], v.Speed), append(p.Below[q], v.Speed-v.Low), append(p.Over[q], v.High-v.Speed)
	}
	for t := range p.Above {
		var share float64
		if t < len(r.Above) {
			share = r.Above[t]
		}
		p.Above[t] = append(p.Above[t], share)
	}
	var unobserved uint32
	if r.Complete() {
		unobserved = answer.Unobserved(r.Observed)
	}
	p.Unobserved, p.Refused, p.SilentStations = append(p.Unobserved, unobserved), append(p.Refused, r.Refused), append(p.SilentStations, r.SilentStations)
	p.WithoutHeading, p.WithoutClass = append(p.WithoutHeading, r.Unjudged.Heading), append(p.WithoutClass, r.Unjudged.Class)
	p.Flow, p.Shortage = append(p.Flow, r.Flow), append(p.Shortage, r.Shortage)
	p.Covered, p.Missing = append(p.Covered, r.Covered), append(p.Missing, p.indexOf(r.Missing))
}

const million = 1e6

// millionthsOf returns the least number of millionths that is not below an error, as ErrorAt divides them.
func millionthsOf(rankError float64) uint32 {
	n := math.Floor(rankError * million)
	if n/million < rankError {
		n++
	}
	return uint32(n)
}

func (p *Piece) indexOf(missing []city.StationID) uint32 {
	if len(missing) == 0 {
		return 0
	}
	i := slices.IndexFunc(p.MissingSets, func(set []city.StationID) bool { return slices.Equal(set, missing) })
	if i < 0 {
		i, p.MissingSets = len(p.MissingSets), append(p.MissingSets, slices.Clone(missing))
	}
	return uint32(i + 1)
}

// Find returns where in the columns a segment's row is, or false if the piece does not cover it. The segment is counted from the piece's first.
func (p *Piece) Find(offset int) (i int, covered bool) {
	if i, listed := slices.BinarySearch(p.Listed, uint16(offset)); listed {
		return i, true
	}
	return len(p.Listed), p.Covers.Has(offset)
}

// All yields each segment that the piece covers, counted from its first, and where in the columns its row is.
func (p *Piece) All(yield func(offset, i int) bool) {
	next := 0
	for offset := range p.Span() {
		i := len(p.Listed)
		if next < len(p.Listed) && int(p.Listed[next]) == offset {
			i, next = next, next+1
		}
		if p.Covers.Has(offset) && !yield(offset, i) {
			return
		}
	}
}

// ErrorAt returns the rank error that is proved for a row. Rounding it up leaves half of the margin that a sketch keeps below the query's epsilon,
// or else floating point could make the band of a share wider than twice that.
func (p *Piece) ErrorAt(i int) float64 {
	const halfMargin = 0x1p-47
	return min(float64(p.Error[i])/million, max(p.Epsilon-halfMargin, 0))
}

// Row sets r to the row at a place in the columns, and reuses r's slices.
func (p *Piece) Row(i int, r *Row) {
	r.Reset(p.Query, p.End)
	r.Status, r.Count, r.Standing, r.CloseCalls, r.Mean, r.Error = p.Status[i], p.Count[i], p.Standing[i], p.CloseCalls[i], p.Mean[i], p.ErrorAt(i)
	r.Refused, r.SilentStations, r.Unjudged = p.Refused[i], p.SilentStations[i], reading.Unjudged{Heading: p.WithoutHeading[i], Class: p.WithoutClass[i]}
	r.Flow, r.Covered, r.Shortage = p.Flow[i], p.Covered[i], p.Shortage[i]
	if r.Complete() {
		r.Observed, r.MayGrow = answer.Observed(p.Unobserved[i]), p.MayGrow
	}
	if p.Missing[i] > 0 {
		r.Missing = append(r.Missing, p.MissingSets[p.Missing[i]-1]...)
	}
	if r.Status != answer.OK {
		return
	}
	for q, speeds := range p.Speed {
		r.Values = append(r.Values, answer.Value{Speed: speeds[i], Low: speeds[i] - p.Below[q][i], High: speeds[i] + p.Over[q][i]})
	}
	for _, shares := range p.Above {
		r.Above = append(r.Above, shares[i])
	}
}

// A Bitmap is some of a piece's segments, with a bit for each. The empty Bitmap has them all.
type Bitmap []byte

// NoSegments returns a Bitmap to which segments can be added.
func NoSegments() Bitmap { return make(Bitmap, PieceSegments/8) }

// Has reports whether a segment is among them.
func (b Bitmap) Has(offset int) bool { return len(b) == 0 || b[offset/8]&(1<<(offset%8)) != 0 }

// Add adds a segment.
func (b Bitmap) Add(offset int) { b[offset/8] |= 1 << (offset % 8) }

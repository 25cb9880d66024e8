package tally

import (
	"math"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
)

// A Window is all that is known of a query's readings in a span of time. Its pieces may be made in parallel.
type Window struct {
	table.Header // Index is ignored: Piece sets it for each piece
	*Region
	Spec       *view.Spec
	Start      reading.Second
	Step       reading.Second // the length of the sources' steps
	Seconds    float64        // the length of the time that Conditions describe
	Settling   int            // as in answer.Flow
	Sources    []keyed.Source
	Conditions *Conditions
}

// A rowMaker is the memory in which one piece is made.
type rowMaker struct {
	*Window
	piece     table.Piece
	row, rest table.Row
	hasRest   bool
	next      int // the first segment that has no row yet
	spec      view.Spec
	limits    []reading.Speed // nil if the query has thresholds of its own
}

var rowMakers = sync.Pool{New: func() any { return new(rowMaker) }}

// Piece returns the rows of the region's segments in one piece.
func (w *Window) Piece(summer *keyed.Summer, index int) *table.Packed {
	m := rowMakers.Get().(*rowMaker)
	defer rowMakers.Put(m)
	m.Window, m.spec, m.limits, m.next, m.hasRest = w, *w.Spec, nil, 0, false
	if len(m.spec.Thresholds) == 0 {
		m.spec.Thresholds, m.limits = make([]reading.Speed, 1), w.limitsOf(w.Spec.Classes)
	}
	header := w.Header
	header.Index = index
	m.piece.Reset(header, w.Covers(index), len(m.spec.Quantiles), len(m.spec.Thresholds))
	summer.Each(w.Sources, index, w.Spec.Weight, func(offset int, sum *keyed.Sum) {
		m.passOver(offset)
		m.describe(&m.row, offset, sum)
		m.piece.Append(offset, &m.row)
		m.next++
	})
	m.passOver(header.Span())
	if !m.hasRest {
		m.rest = table.Row{}
	}
	m.piece.Finish(&m.rest)
	m.Window = nil
	return m.piece.Pack()
}

// passOver deals with the segments from next up to until, which have no readings. The first one's row becomes the rest. A later one gets a
// row of its own only if its facts make it differ from the rest, which cannot happen under normal conditions.
func (m *rowMaker) passOver(until int) {
	var none keyed.Sum
	for ; m.next < until; m.next++ {
		switch {
		case m.hasRest && m.Conditions.Normal():
			m.next = until
			return
		case !m.piece.Covers.Has(m.next):
		case !m.hasRest:
			m.describe(&m.rest, m.next, &none)
			m.hasRest = true
		default:
			m.describe(&m.row, m.next, &none)
			if !alike(&m.row.Answer, &m.rest.Answer) {
				m.piece.Append(m.next, &m.row)
			}
		}
	}
}

// alike reports whether two rows without readings say the same, so that one can stand for both.
func alike(a, b *answer.Answer) bool {
	return a.Status == b.Status && answer.Unobserved(a.Observed) == answer.Unobserved(b.Observed) && a.Refused == b.Refused &&
		a.SilentStations == b.SilentStations && a.Flow == b.Flow && a.Covered == b.Covered && slices.Equal(a.Missing, b.Missing)
}

// describe fills r with the answer for the segment at an offset in the piece. If any station's readings are missing within the segment's
// reach, the row is incomplete and has no figures. A query without thresholds of its own is given the segment's speed limit as one, if that
// is known.
func (m *rowMaker) describe(r *table.Row, offset int, sum *keyed.Sum) {
	segment := roads.Segment(m.piece.First() + offset)
	r.Reset(m.Query, m.End)
	r.CloseCalls = 0
	facts := m.FactsOf(m.Conditions, segment)
	if len(facts.Stations) > 0 {
		r.Status, r.Missing = answer.Incomplete, append(r.Missing, facts.Stations...)
		r.Covered = max(0, min(1-facts.Missing/m.Seconds, math.Nextafter(1, 0)))
		return
	}
	if m.limits != nil {
		m.spec.Thresholds[0] = m.limits[segment]
	}
	window := sum.Window()
	window.Answer(&m.spec, &r.Answer)
	facts.Describe(&r.Answer, m.Seconds, sum.Count)
	if m.limits != nil && m.limits[segment] == 0 {
		r.Above = r.Above[:0]
	}
	if r.Count > 0 {
		r.CloseCalls = sum.CloseCalls
		last := sum.Steps[len(sum.Steps)-1]
		r.Flow.Before, r.Flow.After = int(sum.Steps[0].Start-m.Start), int(m.End-last.Start-m.Step)
		r.Flow.Newest = answer.Mean((last.Sum + last.Count/2) / last.Count)
		if r.NeedsStop(m.Spec.Window) && !sum.OnlyEnds {
			r.Flow.Stop = answer.FindStop(sum.Steps, m.Step, r.Flow.Fleet.Excess)
		}
	} else if m.Settling > 0 {
		r.Flow.Settling, r.Flow.Lagging = m.Settling, sum.Lagging
	}
}

package query

import (
	"slices"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const (
	// paneShare is the part of its bound that a query with history spends on its panes. The rest is left for rounding each bin,
	// which would otherwise have an entry for nearly every speed.
	paneShare = 7.0 / 8
	// sumEvery is how many seconds apart a bin's panes are added up. Each time costs about as much as the sum has entries.
	sumEvery = 64
	// BinPatience is for how many seconds after its end a bin waits for missing data, at least. It also waits
	// while the query's own windows do. After that it has to be remade.
	BinPatience = 5
)

// A Bin is all of one query's readings that arrived in one bin of history.
type Bin struct {
	Start reading.Second
	Query *view.Query
	Key   uint64    // the query's first
	Bound float64   // to which the sum of a part's panes may be rounded
	Parts []BinPart // in any order; one without readings or facts may be left out
}

// A BinPart is those of the readings whose own seconds lie in one bin, which is the bin of arrival or an earlier one.
type BinPart struct {
	Start reading.Second
	Panes []sketch.Pane
	Facts observation.Facts // in seconds of the whole area
}

// Sum returns one pane for the part, as small as a bound allows.
func (p *BinPart) Sum(bound float64) sketch.Pane {
	if len(p.Panes) == 1 && p.Panes[0].Slack() == sketch.Budget(p.Panes[0].Totals().Weight, bound) {
		return p.Panes[0]
	}
	return sketch.Merge(bound, p.Panes...)
}

// Size is about the memory that the bin takes.
func (b *Bin) Size() int {
	const fixed, perPart, perPane = 60, 80, 16
	size := fixed
	for i := range b.Parts {
		size += perPart
		for _, p := range b.Parts[i].Panes {
			size += perPane + p.Size()
		}
	}
	return size
}

// binning sums a standing query's panes into bins, before they leave its window.
type binning struct {
	length   reading.Second // of a bin; 0 if the query's own panes make none
	next     reading.Second // the first second of arrival that has not been taken
	parts    []BinPart      // of the bin's seconds before next
	sumBytes int            // of the first pane of each part, if that is a sum; the few after it are mostly in the window too
	finished []Bin
	turn     reading.Second // the last in which panes were added up
}

// beginBins starts with the first bin of which no due second has been skipped.
func (q *State) beginBins(length reading.Second) {
	if !q.Owned || !q.KeepsHistory() {
		return
	}
	next := q.firstBin
	for i := range q.Parts {
		if g := q.Parts[i].Grace; q.Oldest(g) > g.Due(max(q.firstBin, g.From)) {
			next = max(next, (q.Oldest(g)+length-1)/length*length)
		}
	}
	q.bins = binning{length: length, next: next}
}

// takePanes adds the panes that were due before end to their rows. It stops at an incomplete second, whose data may yet come.
// But if the bin in which that was due had ended by giveUp, it skips the whole row, which the recorder remakes later.
func (q *State) takePanes(end, giveUp reading.Second) {
	if b := &q.bins; b.length > 0 && b.next < end {
		q.takePanesFor(b, end, giveUp)
		q.takePanesFor(b, q.end-q.step, 0) // as many as there are, so that a short window need not do this each time that it moves
	}
}

func (q *State) takePanesFor(b *binning, end, giveUp reading.Second) {
	for b.next < end {
		start := b.next / b.length * b.length
		to := min(end, start+b.length)
		var spans []rowSpan
		for own := max(q.firstBin, q.times.OldestBinTaken(start, b.length)); own <= start; own += b.length {
			spans = append(spans, rowSpan{own, b.length, b.next, to})
		}
		switch {
		case !slices.ContainsFunc(spans, func(r rowSpan) bool { return !q.hasAll(r) }):
			if q.loose < to {
				q.tidy()
			}
			for i, span := range spans {
				if i == len(b.parts) {
					b.parts = append(b.parts, BinPart{Start: span.start})
				}
				b.parts[i].Panes = q.appendPanes(b.parts[i].Panes, span)
				b.parts[i].Facts.Add(q.observation(span.in))
			}
			b.next = to
			if to < start+b.length {
				return
			}
			b.finished = append(b.finished, q.bin(start, b.parts))
		case start+b.length > giveUp:
			return
		}
		b.next, b.parts, b.sumBytes = start+b.length, nil, 0
	}
}

// A rowSpan is the readings of one bin that arrived in a range of seconds.
type rowSpan struct{ start, length, from, to reading.Second }

// in returns the span's due seconds in one grace. The range may be empty.
func (r rowSpan) in(g schedule.Grace) (from, to reading.Second) {
	return max(r.from, g.Due(max(r.start, g.From))), min(r.to, g.Due(r.start+r.length))
}

func (q *State) hasAll(r rowSpan) bool {
	for i := range q.Parts {
		if from, to := r.in(q.graceOf(i)); !q.has(i, from, to) {
			return false
		}
	}
	return true
}

func (q *State) appendPanes(panes []sketch.Pane, r rowSpan) []sketch.Pane {
	for part := range q.busyParts {
		for _, p := range part.panes.Between(r.in(part.Grace)) {
			panes = append(panes, p)
		}
	}
	return panes
}

func (q *State) bin(start reading.Second, parts []BinPart) Bin {
	return Bin{Start: start, Query: q.Query, Key: q.HistoryKey(), Bound: q.Epsilon, Parts: parts}
}

// TakeBins returns the bins that have become complete. It must be called several times for each bin, with the newest sealed second.
func (q *State) TakeBins(newest reading.Second) []Bin {
	if q.done || q.bins.length == 0 {
		return nil
	}
	last, end := q.bins.turn, floorTo(newest+1, q.step)
	q.bins.turn = (reading.Second(q.Key%sumEvery) + newest) / sumEvery
	turn := q.bins.turn != last
	b := &q.bins
	if turn || end/b.length > b.next/b.length {
		q.takePanesFor(b, end, min(newest+1-BinPatience, q.end+q.Delay-reading.Second(q.Refresh)))
	}
	if turn {
		b.sumBytes = 0
		for i := range b.parts {
			if part := &b.parts[i]; len(part.Panes) > sumEvery/2 {
				part.Panes = []sketch.Pane{sketch.Join(0, part.Panes...)}
				b.sumBytes += part.Panes[0].Size()
			}
		}
	}
	finished := q.bins.finished
	q.bins.finished = nil
	return finished
}

package query

import (
	"slices"

	"github.com/gridline/gridline/internal/history"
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

// A Bin is the panes of one query for one Row, all complete.
type Bin struct {
	history.Row
	NextDue reading.Second // of the bin's next row, or 0 if this is its last
	Query   *view.Query
	Key     uint64 // the query's first
	Panes   []sketch.Pane
	Facts   observation.Facts // in seconds of the whole area
	Bound   float64           // to which the sum of the panes may be rounded
}

// Sum returns one pane for the bin, as small as its bound allows.
func (b *Bin) Sum() sketch.Pane {
	if len(b.Panes) == 1 && b.Panes[0].Slack() == sketch.Budget(b.Panes[0].Totals().Weight, b.Bound) {
		return b.Panes[0]
	}
	return sketch.Merge(b.Bound, b.Panes...)
}

// Size is about the memory that the bin takes.
func (b *Bin) Size() int {
	const fixed, perPane = 100, 16
	size := fixed
	for _, p := range b.Panes {
		size += perPane + p.Size()
	}
	return size
}

// binning sums a standing query's panes into bins, before they leave its window.
type binning struct {
	length    reading.Second // of a bin; 0 if the query's own panes make none
	own       binSum
	additions []binSum
	finished  []Bin
	turn      reading.Second // the last in which panes were added up
}

// A binSum makes, one after another, the rows that are due a fixed time after their bins. Each waits only for the graces that it has.
type binSum struct {
	offset   reading.Second
	next     reading.Second // the first due second that has not been taken
	panes    []sketch.Pane  // of the row's due seconds before next
	sumBytes int            // of the first of those, if it is a sum; the few after it are mostly in the window too
	facts    observation.Facts
}

func (b *binning) all(yield func(*binSum) bool) {
	more := b.length > 0 && yield(&b.own)
	for i := 0; more && i < len(b.additions); i++ {
		more = yield(&b.additions[i])
	}
}

// hasRow reports whether the query's history has a row, in a city whose bins have a given length.
func (q *State) hasRow(r history.Row, length reading.Second) bool {
	return r.Start >= q.firstBin && q.times.AnyDueIn(r.Start, r.Due, length)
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
	q.bins = binning{length: length, own: binSum{next: next}}
	for _, offset := range q.times.BinOffsets(length)[1:] {
		q.bins.additions = append(q.bins.additions, binSum{offset: offset, next: max(next, q.firstBin+offset)})
	}
}

// takePanes adds the panes that were due before end to their rows. It stops at an incomplete second, whose data may yet come.
// But if the bin in which that was due had ended by giveUp, it skips the whole row, which the recorder remakes later.
func (q *State) takePanes(end, giveUp reading.Second) {
	for b := range q.bins.all {
		if b.next < end {
			q.takePanesFor(b, end, giveUp)
			q.takePanesFor(b, q.end-q.step, 0) // as many as there are, so that a short window need not do this each time that it moves
		}
	}
}

func (q *State) takePanesFor(b *binSum, end, giveUp reading.Second) {
	for length := q.bins.length; b.next < end; {
		due := b.next / length * length
		span := rowSpan{history.Row{Start: due - b.offset, Due: due}, length, b.next, min(end, due+length)}
		switch {
		case q.hasAll(span):
			if q.loose < span.to {
				q.tidy()
			}
			b.panes = q.appendPanes(b.panes, span)
			b.facts.Add(q.observation(span.in))
			if b.next = span.to; span.to < due+length {
				return
			}
			if q.hasRow(span.Row, length) {
				q.bins.finished = append(q.bins.finished, q.bin(span, b.panes, b.facts))
			}
		case due+length > giveUp:
			return
		}
		*b = binSum{offset: b.offset, next: due + length}
	}
}

// A rowSpan is the part of a row that was due in a range of seconds.
type rowSpan struct {
	history.Row
	length, from, to reading.Second
}

// in returns the span's due seconds in one grace. The range may be empty.
func (r rowSpan) in(g schedule.Grace) (from, to reading.Second) {
	from, to = g.DueIn(r.Start, r.Due, r.length)
	return max(from, r.from), min(to, r.to)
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
	panes = slices.Grow(panes, min(int((r.to-r.from)/q.step), q.Parts[0].panes.Len()))
	for part := range q.busyParts {
		for _, p := range part.panes.Between(r.in(part.Grace)) {
			panes = append(panes, p)
		}
	}
	return panes
}

func (q *State) bin(r rowSpan, panes []sketch.Pane, facts observation.Facts) Bin {
	return Bin{Row: r.Row, NextDue: q.times.NextDueBin(r.Start, r.Due, r.length), Query: q.Query, Key: q.HistoryKey(), Panes: panes, Facts: facts, Bound: q.Epsilon}
}

// TakeBins returns the bins that have become complete. It must be called several times for each bin, with the newest sealed second.
func (q *State) TakeBins(newest reading.Second) []Bin {
	if q.done {
		return nil
	}
	last, end := q.bins.turn, floorTo(newest+1, q.step)
	q.bins.turn = (reading.Second(q.Key%sumEvery) + newest) / sumEvery
	turn := q.bins.turn != last
	for b := range q.bins.all {
		if turn || end/q.bins.length > b.next/q.bins.length {
			q.takePanesFor(b, end, min(newest+1-BinPatience, q.end+q.Delay-reading.Second(q.Refresh)))
		}
		if turn && len(b.panes) > sumEvery/2 {
			b.panes = []sketch.Pane{sketch.Join(0, b.panes...)}
			b.sumBytes = b.panes[0].Size()
		}
	}
	finished := q.bins.finished
	q.bins.finished = nil
	return finished
}

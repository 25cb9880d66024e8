package query

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// The delayed readings of an open range are added to the bins in the background, a few seconds of arrival at a time.

// binnedAtOnce is that number of seconds. With more, each query is visited less often, but the piles outgrow the CPU cache.
const binnedAtOnce = arrivals.BlockSeconds

// firstUnfinished returns the start of the oldest bin that is yet to be handed over, or LastSecond.
func (b *binning) firstUnfinished() reading.Second {
	switch {
	case b.length == 0:
		return LastSecond
	case len(b.finished) > 0:
		return b.finished[0].Start
	}
	return floorTo(b.next, b.length)
}

// skipUnbinned passes the seconds that no bin needs, and gives up the bins whose readings the store has dropped.
func (q *State) skipUnbinned() {
	o := q.open
	o.binned = max(o.binned, q.bins.firstUnfinished())
	for o.binned < o.end && (o.binned < o.store.First() || o.store.Has(o.binned, q.Footprint) && !o.store.HasOld(o.binned)) {
		q.GiveUpBinning(o.binned)
	}
}

// NextToBin returns the seconds of arrival that can be added to an open query's bins now. The range may be empty.
func (q *State) NextToBin() (from, to reading.Second) {
	if q.done {
		return 0, 0
	}
	o := q.open
	q.skipUnbinned()
	from = o.binned
	to = min(floorTo(from, binnedAtOnce)+binnedAtOnce, floorTo(from, q.binLength)+q.binLength, o.end)
	for s := to - 1; s >= from; s-- {
		if !o.store.Has(s, q.Footprint) || !o.store.HasOld(s) {
			return 0, 0
		}
	}
	return from, to
}

// AddToBins takes the panes of the seconds that NextToBin returned. Their ages count from the last of those to the starts of their bins.
func (q *State) AddToBins(from, to reading.Second, panes sketch.Aged) {
	if q.done || q.open.binned != from {
		return
	}
	for age, p := range panes.All {
		if start := to - 1 - age; start >= q.firstBin {
			q.bins.delayedPart(floorTo(from, q.binLength), start).add(p, q.PaneEpsilon)
		}
	}
	q.open.binned = to
}

// GiveUpBinning gives up the bin in which a second of arrival lies, and all earlier ones that have not been handed over.
func (q *State) GiveUpBinning(arrival reading.Second) {
	if q.done {
		return
	}
	end := floorTo(arrival, q.binLength) + q.binLength
	q.bins.finished = slices.DeleteFunc(q.bins.finished, func(b Bin) bool { return b.Start < end })
	q.bins.skipTo(end)
	q.open.binned = max(q.open.binned, end)
}

// isBinned reports whether a bin has all that arrived in it while the query was open.
func (q *State) isBinned(b *Bin) bool {
	o := q.open
	return o == nil || o.binned >= min(o.end, b.Start+q.binLength)
}

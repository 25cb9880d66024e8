package query

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/arrivals"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// The delayed readings of an open range are added to the bins in the background, a few seconds of arrival at a time.

// binnedAtOnce is that number of seconds. With more, each query is visited less often, but the piles outgrow the CPU cache.
const binnedAtOnce = arrivals.BlockSeconds

// oldBinnedAtOnce is the same for the old readings, which are few, and of many bins.
const oldBinnedAtOnce = 6 * binnedAtOnce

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
	o.skipBinning(q.bins.firstUnfinished())
	// The store drops the oldest seconds first, and so too their old readings.
	for o.oldBinned < o.end && (o.oldBinned < o.store.First() || o.store.Has(o.oldBinned, q.Footprint) && !o.store.HasOld(o.oldBinned)) {
		q.GiveUpBinning(o.oldBinned)
	}
}

func (o *open) skipBinning(to reading.Second) {
	o.binned, o.oldBinned = max(o.binned, to), max(o.oldBinned, to)
}

// ToBin names seconds of arrival in one bin whose readings are to be binned: the young readings of the
// seconds from From up to To, and the old readings of the seconds from OldFrom up to OldTo.
type ToBin struct{ From, To, OldFrom, OldTo reading.Second }

// NextToBin returns what can be added to an open query's bins now. It reports false if there is nothing.
func (q *State) NextToBin() (ToBin, bool) {
	if q.done {
		return ToBin{}, false
	}
	o := q.open
	q.skipUnbinned()
	end := min(floorTo(o.oldBinned, q.binLength)+q.binLength, o.end)
	next := ToBin{From: o.binned, To: min(floorTo(o.binned, binnedAtOnce)+binnedAtOnce, end)}
	first := next.From
	if next.To == end || next.To%oldBinnedAtOnce == 0 || q.times.Late() <= pane.SettleAge { // The store need not wait where none are expected.
		next.OldFrom, next.OldTo, first = o.oldBinned, next.To, o.oldBinned
	}
	for s := next.To - 1; s >= first; s-- {
		if !o.store.Has(s, q.Footprint) || !o.store.HasOld(s) {
			return ToBin{}, false
		}
	}
	return next, first < next.To
}

// AddToBins takes the panes of what NextToBin returned. Their ages count from the last of those seconds to the starts of their bins.
func (q *State) AddToBins(b ToBin, panes sketch.Aged) {
	if q.done || q.open.binned != b.From || b.OldTo > 0 && q.open.oldBinned != b.OldFrom {
		return
	}
	for age, p := range panes.All {
		if start := b.To - 1 - age; start >= q.firstBin {
			q.bins.delayedPart(floorTo(b.To-1, q.binLength), start).add(p, q.PaneEpsilon)
		}
	}
	q.open.binned, q.open.oldBinned = b.To, max(q.open.oldBinned, b.OldTo)
}

// GiveUpBinning gives up the bin in which a second of arrival lies, and all earlier ones that have not been handed over.
func (q *State) GiveUpBinning(arrival reading.Second) {
	if q.done {
		return
	}
	end := floorTo(arrival, q.binLength) + q.binLength
	q.bins.finished = slices.DeleteFunc(q.bins.finished, func(b Bin) bool { return b.Start < end })
	q.bins.skipTo(end)
	q.open.skipBinning(end)
}

// isBinned reports whether a bin has all that arrived in it while the query was open.
func (q *State) isBinned(b *Bin) bool {
	o := q.open
	return o == nil || o.oldBinned >= min(o.end, b.Start+q.binLength)
}

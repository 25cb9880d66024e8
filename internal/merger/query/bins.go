package query

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

const (
	// paneShare is the part of its bound that a query with history spends on its panes. The rest is left for rounding each bin,
	// which would otherwise have an entry for nearly every speed.
	paneShare = 7.0 / 8
	// sumEvery is how many seconds apart a bin's panes are added up. Each time costs about as much as the sum has entries.
	sumEvery = 64
	// binEvery is the same for its delayed readings, which take more memory meanwhile.
	binEvery = 4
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

// A BinPart is the readings, of one bin of arrival, whose own seconds lie in one bin: either the bin of arrival or an earlier bin.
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
	next     reading.Second // the first second whose punctual readings have not been taken
	own      BinPart        // the bin's seconds before next
	sumBytes int            // the size of own's first pane, if that is a sum; the few later panes are mostly in the window too, and counted there
	delayed  []delayedPart  // in order of arrival, and then from the newest bin to the oldest
	arrived  []Arrived      // complete seconds of arrival, yet to be added to delayed
	finished []Bin          // without their delayed readings
	turn     reading.Second // the last second in which panes were added up
}

// A delayedPart is the delayed readings of one bin that have arrived in one bin.
type delayedPart struct {
	arrival, start reading.Second
	panes          sketch.Aged // whose ages mean nothing
	joinedBytes    int         // their size when they were last made into one
	shed           observation.Facts
}

func (b *binning) size() int {
	size := b.sumBytes + cap(b.delayed)*int(unsafe.Sizeof(delayedPart{}))
	for i := range b.delayed {
		size += cap(b.delayed[i].panes)
	}
	for i := range b.arrived {
		size += sizeOf(&b.arrived[i])
	}
	return size
}

// beginBins starts with the first bin of which no second has been skipped.
func (q *State) beginBins() {
	if q.Owned && q.KeepsHistory() {
		q.bins = binning{length: q.binLength, next: q.firstBin}
		q.bins.skipTo(q.Oldest())
	}
}

// skipTo gives up the unfinished bins that begin before a second. The recorder remakes them.
func (b *binning) skipTo(s reading.Second) {
	if b.length == 0 || s <= floorTo(b.next, b.length) {
		return
	}
	first, end := floorTo(b.next, b.length), floorTo(s+b.length-1, b.length)
	b.delayed = slices.DeleteFunc(b.delayed, func(d delayedPart) bool { return first <= d.arrival && d.arrival < end })
	b.next, b.own, b.sumBytes = end, BinPart{}, 0
}

// keepForBins keeps for the bins the delayed readings of some seconds of arrival that have just become complete. Answers may be
// waiting, so it puts off adding them (binArrived) until several seconds have collected.
func (q *State) keepForBins(p *Part, from, to reading.Second) {
	b := &q.bins
	for _, a := range p.ArrivedIn(from, to) {
		if p == q.Local() && q.IsOpen(a.Second) { // They are added in bulk.
			a.Panes = nil
		}
		if b.length > 0 && a.Second >= floorTo(b.next, b.length) && len(a.Panes)+len(a.Shed) > 0 {
			b.arrived = append(b.arrived, a)
		}
	}
	if len(b.arrived) > 2*binEvery || q.step > 1 {
		q.binArrived()
	}
}

// binArrived adds what keepForBins has noted to its bins.
func (q *State) binArrived() {
	b := &q.bins
	for _, a := range b.arrived {
		var part *delayedPart
		partOf := func(own reading.Second) bool {
			if own >= q.firstBin && (part == nil || own < part.start || own >= part.start+b.length) {
				part = b.delayedPart(floorTo(a.Second, b.length), floorTo(own, b.length))
			}
			return own >= q.firstBin
		}
		for age, more := range sketch.Aged(a.Panes).All {
			if partOf(a.Second - age) {
				part.add(more, q.PaneEpsilon)
			}
		}
		for _, shed := range a.Shed {
			for start := floorTo(shed.Second, b.length); start < shed.End(); start += b.length {
				if partOf(start) {
					part.shed.Add(shed.FactsIn(start, start+b.length))
				}
			}
		}
	}
	clear(b.arrived)
	b.arrived = b.arrived[:0]
}

// delayedPart finds or adds the part for a bin of arrival and a bin. The result stays valid until the next call.
func (b *binning) delayedPart(arrival, start reading.Second) *delayedPart {
	i := sort.Search(len(b.delayed), func(i int) bool {
		return b.delayed[i].arrival > arrival || b.delayed[i].arrival == arrival && b.delayed[i].start <= start
	})
	if i == len(b.delayed) || b.delayed[i].arrival != arrival || b.delayed[i].start != start {
		b.delayed = slices.Insert(b.delayed, i, delayedPart{arrival: arrival, start: start})
	}
	return &b.delayed[i]
}

// add joins the part's panes whenever they have grown by enough to be worth the time.
func (d *delayedPart) add(p sketch.Pane, epsilon float64) {
	const leastGrowth = 2 << 10
	d.panes = d.panes.Append(0, p)
	if len(d.panes) > 2*d.joinedBytes+leastGrowth {
		joined := sketch.Join(epsilon, d.appendTo(make([]sketch.Pane, 0, 256))...)
		d.panes = make(sketch.Aged, 0, cap(d.panes)).Append(0, joined)
		d.joinedBytes = len(d.panes)
	}
}

func (d *delayedPart) appendTo(panes []sketch.Pane) []sketch.Pane {
	for _, p := range d.panes.All {
		panes = append(panes, p)
	}
	return panes
}

// takePanes adds the panes of the seconds before end to their bins. It stops at an incomplete second, whose data may yet come. But if
// that second's bin ends at or before giveUp, it gives the whole bin up and goes on.
func (q *State) takePanes(end, giveUp reading.Second) {
	if b := &q.bins; b.length > 0 && b.next < end {
		q.takePanesUpTo(end, giveUp)
		q.takePanesUpTo(q.end-q.step, 0) // as many as there are, so that a short window need not do this each time that it moves
	}
}

func (q *State) takePanesUpTo(end, giveUp reading.Second) {
	for b := &q.bins; b.next < end; {
		start := floorTo(b.next, b.length)
		to := min(end, start+b.length)
		if !q.has(b.next, to) {
			if start+b.length > giveUp {
				return
			}
			b.skipTo(to)
			continue
		}
		if q.loose < to {
			q.tidy()
		}
		for i := range q.Parts {
			for _, p := range q.Parts[i].panes.Between(b.next, to) {
				b.own.Panes = append(b.own.Panes, p)
			}
		}
		b.own.Facts.Add(q.ofWholeArea(q.observation(b.next, to)))
		b.own.Start, b.next = start, to
		if to == start+b.length {
			b.finished = append(b.finished, Bin{Start: start, Query: q.Query, Key: q.HistoryKey(), Bound: q.Epsilon, Parts: []BinPart{b.own}})
			b.own, b.sumBytes = BinPart{}, 0
		}
	}
}

// TakeBins returns the bins that have become complete. It must be called several times for each bin, with the newest sealed second.
func (q *State) TakeBins(newest reading.Second) []Bin {
	b := &q.bins
	if q.done || b.length == 0 {
		return nil
	}
	last, end := b.turn, floorTo(newest+1, q.step)
	b.turn = (reading.Second(q.Key%sumEvery) + newest) / sumEvery
	turn := b.turn != last
	if turn || end/b.length > b.next/b.length {
		q.takePanesUpTo(end, min(newest+1-BinPatience, q.cutoff()-reading.Second(q.Refresh)))
	}
	if turn && len(b.own.Panes) > sumEvery/2 {
		b.own.Panes = []sketch.Pane{sketch.Join(0, b.own.Panes...)}
		b.sumBytes = b.own.Panes[0].Size()
	}
	if len(b.finished) > 0 || len(b.arrived) > 0 && (newest+reading.Second(q.Key))%binEvery == 0 {
		q.binArrived()
	}
	var finished []Bin
	for ; len(b.finished) > 0 && q.isBinned(&b.finished[0]); b.finished = slices.Delete(b.finished, 0, 1) {
		q.addDelayed(&b.finished[0])
		finished = append(finished, b.finished[0])
	}
	if len(b.finished) == 0 {
		b.finished = nil
	}
	return finished
}

// addDelayed moves into a finished bin the delayed readings that arrived during it.
// Readings that arrived during earlier bins, which were given up, are dropped.
func (q *State) addDelayed(bin *Bin) {
	b, n := &q.bins, 0
	for ; n < len(b.delayed) && b.delayed[n].arrival <= bin.Start; n++ {
		d, part := &b.delayed[n], &bin.Parts[0]
		if d.arrival < bin.Start {
			continue
		}
		if d.start != bin.Start {
			bin.Parts = append(bin.Parts, BinPart{Start: d.start})
			part = &bin.Parts[len(bin.Parts)-1]
		}
		part.Panes = d.appendTo(part.Panes)
		part.Facts.Add(q.ofWholeArea(d.shed))
	}
	b.delayed = slices.Delete(b.delayed, 0, n)
}

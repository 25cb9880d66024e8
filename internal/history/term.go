package history

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// maxWeight keeps sums from overflowing. Only made-up counts come near it, and a bin that would exceed it is taken as missing.
const maxWeight = 1 << 62

// A term is something that an answer adds up: one row of a bin, or the stored sum of an hour, a day or a month.
type term struct {
	origin
	speeds   []int32
	weights  []int64
	slack    uint64
	totals   sketch.Totals
	unjudged reading.Unjudged
	cohorts  []byte // encoded
	wholeBins
}

// An origin says what a term is of.
type origin struct {
	generation uint64
	query      string
	start      reading.Second
	binLength  reading.Second
}

// wholeBins describes the bins of which all rows up to the cut-off have been added.
type wholeBins struct {
	bins, imported, silent                    int
	mayGrow, standingUnknown, unjudgedUnknown bool
	facts                                     observation.Facts
	fullest                                   uint64  // the most readings in any one
	unjudgedBins                              float64 // how much of facts.Unobserved is for imported rows that are counted as unjudged

	closeCalls uint64 // only of segments

	additionsEnd reading.Second // of the last bin of arrival that was added, or 0. Stored sums do not have it.

	unfinished  int            // further bins, which lack an addition
	lackingFrom reading.Second // the first bin of arrival that the unfinished bins lack, or 0
}

func (w *wholeBins) add(other *wholeBins) {
	w.bins, w.imported = w.bins+other.bins, w.imported+other.imported
	w.mayGrow, w.standingUnknown = w.mayGrow || other.mayGrow, w.standingUnknown || other.standingUnknown
	w.silent, w.unjudgedUnknown = w.silent+other.silent, w.unjudgedUnknown || other.unjudgedUnknown
	w.facts.Add(other.facts)
	w.closeCalls, w.additionsEnd = w.closeCalls+other.closeCalls, max(w.additionsEnd, other.additionsEnd)
	w.fullest, w.unjudgedBins = max(w.fullest, other.fullest), w.unjudgedBins+other.unjudgedBins
	w.unfinished, w.lackingFrom = w.unfinished+other.unfinished, earlierOf(w.lackingFrom, other.lackingFrom)
}

// earlierOf takes 0 for never.
func earlierOf(a, b reading.Second) reading.Second { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// A chain follows each bin through its additions, given rows in order of key. It holds a bin's rows back until the last one has come,
// so that a bin with a missing addition adds no readings to an answer.
type chain struct {
	awaited key               // the addition that the current bin needs next; once the bin is whole, its last addition
	facts   observation.Facts // of the current bin
	held    []term            // copies of its rows so far
	term    term
}

// next takes a row, and counts the additions that arrived before a time. If that makes a bin whole, it visits the terms of all its rows.
// A term is valid only during its visit.
func (c *chain) next(b *Bin, arrivedBeforeMS int64, visit func(*term)) {
	if b.ArrivalMS == 0 {
		c.endBin(visit)
		c.facts = observation.Facts{}
	} else if !c.awaits(b) {
		return
	}
	c.facts.Add(b.facts())
	standing, known := b.standing()
	t := &c.term
	t.origin, t.speeds, t.weights, t.slack = origin{b.Generation, b.Query, b.Start(), reading.Second(b.Seconds)}, b.Speeds, b.Weights, b.Slack
	t.totals, t.wholeBins = sketch.Totals{Count: b.Count, Standing: standing, Weight: b.Weight, Sum: b.Sum}, wholeBins{standingUnknown: !known, closeCalls: b.closeCalls}
	t.unjudged, known = b.unjudged()
	t.unjudgedUnknown, t.cohorts = !known, b.Cohorts
	if b.NextArrivalMS != 0 && b.NextArrivalMS < arrivedBeforeMS {
		c.awaited = key{b.Generation, b.StartMS, b.NextArrivalMS}
		// With a long late_s most additions are empty, and only lead on to the next.
		if b.ArrivalMS == 0 || b.Count > 0 || t.unjudged != (reading.Unjudged{}) || t.unjudgedUnknown {
			c.hold(*t)
		}
		return
	}
	t.fullest = b.Count
	if b.ArrivalMS != 0 {
		t.additionsEnd = b.Arrival() + t.binLength
	}
	for i := range c.held {
		t.fullest += c.held[i].totals.Count
		visit(&c.held[i])
	}
	c.held = c.held[:0]
	t.bins, t.mayGrow, t.facts = 1, b.NextArrivalMS != 0, c.facts
	if b.ImportedMS != 0 {
		t.imported = 1
	}
	t.silent, t.unjudgedBins = min(len(c.facts.Silent), 1), b.loweredForUnjudged()
	visit(t)
}

// awaits reports whether an addition is the next row of the open bin. It may come before the one that the last row names,
// if a cluster wrote that row with 0.9.0 and the addition after its upgrade.
func (c *chain) awaits(b *Bin) bool {
	return len(c.held) > 0 && b.Generation == c.awaited.generation && b.StartMS == c.awaited.startMS && b.ArrivalMS <= c.awaited.arrivalMS
}

// endBin ends the current bin. If that still awaits an addition, it visits one term without readings, which records what the bin
// lacks. It must also be called after the last row.
func (c *chain) endBin(visit func(*term)) {
	if len(c.held) > 0 {
		visit(&term{origin: c.held[0].origin, wholeBins: wholeBins{unfinished: 1, lackingFrom: reading.SecondOf(c.awaited.arrivalMS)}})
	}
	c.held, c.awaited = c.held[:0], key{}
}

// hold keeps a copy of a term, in the memory of an earlier one.
func (c *chain) hold(t term) {
	c.held = slices.Grow(c.held, 1)[:len(c.held)+1]
	earlier := &c.held[len(c.held)-1]
	t.speeds, t.weights = append(earlier.speeds[:0], t.speeds...), append(earlier.weights[:0], t.weights...)
	t.cohorts = append(earlier.cohorts[:0], t.cohorts...)
	*earlier = t
}

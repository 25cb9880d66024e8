package form

import (
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/rangecode"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// paneModels are the range coder's adaptive models for the fields of a pane.
type paneModels struct {
	entries, slack, median  rangecode.Number
	count, standing, sumOff rangecode.Number
	weighed, sumBelow       rangecode.Bit
	hasUnjudged             rangecode.Bit
	hasCohorts              rangecode.Bit
	moments                 [3]rangecode.Number
	headless, classless     rangecode.Number
	units                   [4]rangecode.Number // by whether the pane is exact, and whether the entry is its first
	uneven                  [2]rangecode.Bit    // by whether the entry is at an end
}

// panes returns the pane of each of the order's queries, and then that of all the readings, if any query needs it.
func (b *batch) panes(errorBudget float64) (panes []sketch.Pane) {
	c := pane.GetCollector()
	defer c.Release()
	c.Within(b.box)
	readings := b.readings()
	// A collector would spend half of the budget on saving time. Rounding its exact pane spends it all on saving bytes.
	finish := func(epsilon float64, weight reading.Weight) {
		panes = append(panes, sketch.Merge(min(errorBudget, 1)*epsilon, c.Pane(0, weight, 1)))
	}
	for _, q := range b.order.queries {
		for i, cell := range b.cells {
			c.AddCovered(&b.shares[i], cell, q.cover, q.course, q.filter)
		}
		finish(q.epsilon, q.filter.Weight)
		const stepsPerReading, stepsPerByte = 8, 128 // to count it, and later to encode the pane
		if !b.box.Spend(stepsPerReading*readings + stepsPerByte*panes[len(panes)-1].Size()) {
			return nil
		}
	}
	if b.order.strictest < NoBound {
		for i := range b.shares {
			c.Add(&b.shares[i], reading.Filter{})
		}
		finish(b.order.strictest, reading.ByTime)
	}
	return panes
}

// guessPanesBits is a low estimate of the size of the panes, from the cells' counts alone.
func (b *batch) guessPanesBits(errorBudget float64) int {
	const bitsPerEntry, readingsPerEntry = 3, 6
	entries := 0.0
	for _, q := range b.order.queries {
		readings := 0
		for i, cell := range b.cells {
			if q.cover.Touches(cell) {
				readings += len(b.shares[i].Speeds)
			}
		}
		entries += min(float64(readings)/readingsPerEntry, 1/(2*errorBudget*q.epsilon))
	}
	return int(bitsPerEntry * entries)
}

func (e *encoder) sketched(b *batch, panes []sketch.Pane, withSummaries bool) {
	for _, p := range panes {
		e.pane(p)
	}
	if !e.Bit(&e.flag, withSummaries) {
		return
	}
	for _, s := range b.shares {
		e.Number(&e.count, uint64(len(s.Speeds)))
		if len(s.Speeds) > 0 {
			e.Number(&e.panes.median, uint64(s.Speeds[(len(s.Speeds)-1)/2]))
		}
	}
}

func (d *decoder) sketched(p *Part) {
	for i := 0; i < len(p.Keys) && d.ok(); i++ {
		p.Panes = append(p.Panes, d.pane())
	}
	if p.Strictest < NoBound {
		p.Whole = d.pane()
	}
	if !d.Bit(&d.flag) {
		return
	}
	p.Summaries = make([]Summary, p.End-p.First)
	for i := range p.Summaries {
		s := &p.Summaries[i]
		s.Count = uint32(d.upTo(&d.count, maxReadings))
		if s.Count > 0 {
			s.Median = reading.Speed(d.upTo(&d.panes.median, uint64(reading.MaxSpeed)))
		}
	}
}

// maxWeight is the greatest weight of a packed frame's readings, if they are weighed by distance.
const maxWeight = maxReadings * uint64(reading.MaxSpeed)

// totalsOf returns the count, weight and sum of a pane that has these entries, if it is exact and weighs by time.
func totalsOf(entries []sketch.Entry) (t sketch.Totals) {
	for _, e := range entries {
		t.Add(sketch.Totals{Count: e.Weight, Weight: e.Weight, Sum: e.Weight * uint64(e.Speed)})
	}
	return t
}

// pane encodes the entries, and then how the totals differ from theirs.
func (e *encoder) pane(p sketch.Pane) {
	m := &e.panes
	entries, slack, totals := p.Entries(), p.Slack(), p.Totals()
	e.entries(entries, slack)
	if e.Bit(&m.weighed, totals.Count != totals.Weight) {
		e.Number(&m.count, totals.Count)
	}
	e.Number(&m.standing, totals.Standing)
	if u := p.Unjudged(); e.Bit(&m.hasUnjudged, u != reading.Unjudged{}) {
		e.Number(&m.headless, u.Heading)
		e.Number(&m.classless, u.Class)
	}
	if encoded := p.Cohorts(); e.Bit(&m.hasCohorts, len(encoded) > 0) {
		var cohorts reading.Cohorts
		cohorts.AddEncoded(encoded)
		e.cohorts(&cohorts)
	}
	if slack > 0 {
		guess := totalsOf(entries).Sum
		e.Bit(&m.sumBelow, totals.Sum < guess)
		e.Number(&m.sumOff, max(totals.Sum, guess)-min(totals.Sum, guess))
	}
}

func (d *decoder) pane() sketch.Pane {
	m := &d.panes
	entries, slack := d.entries()
	totals := totalsOf(entries)
	if d.Bit(&m.weighed) {
		totals.Count = d.Number(&m.count)
	}
	totals.Standing = d.Number(&m.standing)
	var unjudged reading.Unjudged
	if d.Bit(&m.hasUnjudged) {
		unjudged.Heading = d.upTo(&m.headless, maxReadings)
		unjudged.Class = d.upTo(&m.classless, maxReadings)
	}
	var cohorts reading.Cohorts
	if d.Bit(&m.hasCohorts) {
		d.cohorts(&cohorts)
	}
	if slack > 0 && d.Bit(&m.sumBelow) {
		totals.Sum -= d.Number(&m.sumOff)
	} else if slack > 0 {
		totals.Sum += d.Number(&m.sumOff)
	}
	p, err := sketch.PaneOf(entries, slack, totals)
	d.failed = d.failed || err != nil || totals.Count > maxReadings || totals.Weight > maxWeight
	return p.With(unjudged, &cohorts)
}

func (e *encoder) cohorts(all *reading.Cohorts) {
	models := &e.panes.moments
	for _, m := range all {
		e.Number(&models[0], m.Count)
		if m.Count > 0 {
			e.Number(&models[1], m.Sum)
			e.Number(&models[2], m.Squares-m.LeastSquares())
		}
	}
}

func (d *decoder) cohorts(all *reading.Cohorts) {
	models := &d.panes.moments
	for i := range all {
		m := &all[i]
		m.Count = d.upTo(&models[0], maxReadings)
		if m.Count > 0 {
			m.Sum = d.upTo(&models[1], m.Count*uint64(reading.MaxSpeed))
			m.Squares = m.LeastSquares() + d.upTo(&models[2], m.Sum*uint64(reading.MaxSpeed))
		}
	}
}

// entries encodes each entry's gap and weight. Rounding has left all weights but the first and the last a whole number of units.
func (e *encoder) entries(entries []sketch.Entry, slack uint64) {
	m := &e.panes
	e.Number(&m.entries, uint64(len(entries)))
	if len(entries) == 0 {
		return
	}
	e.Number(&m.slack, slack)
	unit := 2*slack + 1
	var next reading.Speed
	trend := newTrend(len(entries))
	for i, entry := range entries {
		gap := uint64(entry.Speed - next)
		e.Number(&e.speedGap[trend.context()], gap)
		trend.add(gap)
		next = entry.Speed + 1
		short := (unit - entry.Weight%unit) % unit
		e.Number(&m.units[2*index(slack == 0)+index(i == 0)], (entry.Weight+short)/unit-1)
		if slack > 0 && e.Bit(&m.uneven[index(i == 0 || i == len(entries)-1)], short > 0) {
			e.below(short, unit)
		}
	}
}

func (d *decoder) entries() (entries []sketch.Entry, slack uint64) {
	m := &d.panes
	entries = make([]sketch.Entry, d.upTo(&m.entries, uint64(reading.MaxSpeed)+1))
	if len(entries) == 0 {
		return nil, 0
	}
	slack = d.upTo(&m.slack, maxWeight)
	unit := 2*slack + 1
	var next reading.Speed
	trend := newTrend(len(entries))
	for i := range entries {
		if next > reading.MaxSpeed || !d.ok() {
			d.failed = true
			return nil, 0
		}
		gap := d.upTo(&d.speedGap[trend.context()], uint64(reading.MaxSpeed-next))
		trend.add(gap)
		entry := sketch.Entry{Speed: next + reading.Speed(gap)}
		next = entry.Speed + 1
		entry.Weight = unit * (1 + d.upTo(&m.units[2*index(slack == 0)+index(i == 0)], maxWeight/unit))
		if slack > 0 && d.Bit(&m.uneven[index(i == 0 || i == len(entries)-1)]) {
			entry.Weight -= d.below(unit)
		}
		entries[i] = entry
	}
	return entries, slack
}

// below encodes a number that is equally likely to be any below a limit.
func (e *encoder) below(v, limit uint64) {
	if limit <= math.MaxUint32 {
		e.Uniform(uint32(v), uint32(limit))
	} else {
		e.Raw(v, bits.Len64(limit))
	}
}

func (d *decoder) below(limit uint64) uint64 {
	if limit <= math.MaxUint32 {
		return uint64(d.Uniform(uint32(limit)))
	}
	return d.Raw(bits.Len64(limit)) % limit
}

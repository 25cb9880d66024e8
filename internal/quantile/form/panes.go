package form

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/rangecode"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

type paneModels struct {
	entries, slack, median rangecode.Number
	units                  [4]rangecode.Number // by whether the pane is exact, and whether the entry is its first
	uneven                 [2]rangecode.Bit    // by whether the entry is at an end
}

// panes returns the pane of each of the order's queries, and then that of all the readings, if any query needs it.
func (b *batch) panes(errorBudget float64) (panes []sketch.Pane) {
	c := pane.GetCollector()
	defer c.Release()
	// A collector would spend half of the budget on saving time. Rounding its exact pane spends it all on saving bytes.
	finish := func(epsilon float64) { panes = append(panes, sketch.Merge(min(errorBudget, 1)*epsilon, c.Pane(0))) }
	for _, q := range b.order.queries {
		for i, cell := range b.cells {
			if clip, clipped := q.cover.ClipOf(cell); clipped {
				c.AddClipped(&b.shares[i], clip, q.filter)
			} else if q.cover.Touches(cell) {
				c.Add(&b.shares[i], q.filter)
			}
		}
		finish(q.epsilon)
	}
	if b.order.strictest < NoBound {
		for i := range b.shares {
			c.Add(&b.shares[i], reading.Filter{})
		}
		finish(b.order.strictest)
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
		if e.Number(&e.count, uint64(len(s.Speeds))); len(s.Speeds) > 0 {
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
		if s.Count = uint32(d.upTo(&d.count, maxReadings)); s.Count > 0 {
			s.Median = reading.Speed(d.upTo(&d.panes.median, uint64(reading.MaxSpeed)))
		}
	}
}

// pane encodes each entry's gap and weight. Rounding has left all weights but the first and the last a whole number of units.
func (e *encoder) pane(p sketch.Pane) {
	m := &e.panes
	entries := p.Entries()
	if e.Number(&m.entries, uint64(len(entries))); len(entries) == 0 {
		return
	}
	slack := p.Slack()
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
			e.Uniform(uint32(short), uint32(unit))
		}
	}
}

func (d *decoder) pane() sketch.Pane {
	m := &d.panes
	entries := make([]sketch.Entry, d.upTo(&m.entries, uint64(reading.MaxSpeed)+1))
	if len(entries) == 0 {
		return sketch.Pane{}
	}
	slack := d.upTo(&m.slack, maxReadings)
	unit := 2*slack + 1
	var next reading.Speed
	trend := newTrend(len(entries))
	for i := range entries {
		if next > reading.MaxSpeed || !d.ok() {
			d.failed = true
			return sketch.Pane{}
		}
		gap := d.upTo(&d.speedGap[trend.context()], uint64(reading.MaxSpeed-next))
		trend.add(gap)
		entry := sketch.Entry{Speed: next + reading.Speed(gap)}
		next = entry.Speed + 1
		entry.Weight = unit * (1 + d.upTo(&m.units[2*index(slack == 0)+index(i == 0)], maxReadings/unit))
		if slack > 0 && d.Bit(&m.uneven[index(i == 0 || i == len(entries)-1)]) {
			entry.Weight -= uint64(d.Uniform(uint32(unit)))
		}
		entries[i] = entry
	}
	p, err := sketch.PaneOf(entries, slack)
	d.failed = d.failed || err != nil || p.Count() > maxReadings
	return p
}

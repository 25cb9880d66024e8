package tally

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads"
)

// A Key says which readings may be summed together: those of one step, which arrived before one cut-off and not before the last.
type Key struct{ Step, Cutoff reading.Second }

// A Lot is some readings of one Key, and what else is known of their cells and seconds. It is immutable.
type Lot struct {
	keyed.Source
	Cutoff    reading.Second
	Facts     []CellFacts // in order of cell
	Unmatched uint64
}

// Size is about the memory that it takes.
func (l *Lot) Size() int { return 128 + l.Source.Size() + cellFactsSize*len(l.Facts) }

// A Counter stages the readings of one query. It is not safe for concurrent use.
type Counter struct {
	Filter reading.Filter
	// KeyOf gives the key of the readings of one second that arrived in another, or false if they are not wanted.
	KeyOf func(second, arrival reading.Second) (Key, bool)
	// LagKeyOf, if set, gives the key under which a delayed reading is noted for coming too late, or false if it has not.
	LagKeyOf func(second, arrival reading.Second) (Key, bool)

	lots     []*openLot
	byKey    map[Key]*openLot
	punctual []*openLot // of the block that is being counted, by its seconds
}

type openLot struct {
	Key
	keyed.Stager
	facts     map[grid.Cell]*CellFacts
	unmatched uint64
}

// lotOf returns nil for readings that are not wanted.
func (c *Counter) lotOf(key Key, wanted bool) *openLot {
	if !wanted {
		return nil
	}
	if c.byKey[key] == nil {
		if c.byKey == nil {
			c.byKey = map[Key]*openLot{}
		}
		c.byKey[key] = &openLot{Key: key}
		c.lots = append(c.lots, c.byKey[key])
	}
	return c.byKey[key]
}

// Lots returns what has been counted, and empties the counter.
func (c *Counter) Lots() (lots []*Lot) {
	for _, open := range c.lots {
		l := &Lot{Source: keyed.Source{Step: open.Step, Run: open.Run()}, Cutoff: open.Cutoff, Unmatched: open.unmatched}
		for _, cell := range slices.Sorted(maps.Keys(open.facts)) {
			l.Facts = append(l.Facts, *open.facts[cell])
		}
		if l.Run.Len()+len(l.Facts) > 0 || l.Unmatched > 0 {
			lots = append(lots, l)
		}
	}
	c.lots, c.byKey = nil, nil
	return lots
}

// Takes reports whether a count is to include the punctual readings of a cell that arrived in a second, or the delayed ones. Nil takes all.
type Takes func(cell grid.Cell, arrival reading.Second, delayed bool) bool

// Count matches each of a block's readings once, and gives it to all the counters. They also get the notes, but not those of what is missing.
func (r *Region) Count(b *past.Block, takes Takes, counters []*Counter) {
	for _, c := range counters {
		c.punctual = c.punctual[:0]
		for s := b.From; s < b.To; s++ {
			c.punctual = append(c.punctual, c.lotOf(c.KeyOf(s, s)))
		}
		for i := range b.Notes {
			if b.Notes[i].Kind != past.Missing {
				r.note(c, b, &b.Notes[i], takes)
			}
		}
	}
	own := r.owns(b.Home)
	var matches []roads.Match
	count := func(columns *past.Columns) {
		matches = r.matcher.MatchShare(matches[:0], &r.city.Grid, &columns.Share)
		for _, c := range counters {
			r.stage(c, b.Extent, columns, matches, takes, own)
		}
	}
	var columns past.Columns
	for _, cell := range b.Cells {
		if own || r.needs[cell.Cell] {
			columns.SetRows(&r.city.Grid, cell)
			count(&columns)
		}
	}
	if b.Columns != nil {
		b.Columns(count)
	}
}

func (r *Region) stage(c *Counter, e past.Extent, columns *past.Columns, matches []roads.Match, takes Takes, own bool) {
	hour, needsClass := past.HourOf(e.From), c.Filter.NeedsClass()
	for i, match := range matches {
		arrival, age := hour+reading.Second(columns.Arrival[i]), reading.Second(columns.Age[i])
		if arrival < e.From || arrival >= e.To || columns.Speeds[i] < c.Filter.MinSpeed || takes != nil && !takes(columns.Cell, arrival, age > 0) {
			continue
		}
		attributes, mark := columns.AttributesAt(i), keyed.Counted
		if match.CloseCall() {
			mark = keyed.CloseCall
		}
		segment, matched := match.Segment()
		passes, lot := c.Filter.Classes.Has(attributes.Class()), c.punctual[arrival-e.From]
		if matched && !r.has(segment) {
			continue
		}
		if age > 0 {
			lot = c.lotOf(c.KeyOf(arrival-age, arrival))
		}
		if age > 0 && matched && passes && c.LagKeyOf != nil {
			if lag := c.lotOf(c.LagKeyOf(arrival-age, arrival)); lag != nil {
				lag.Add(uint32(segment), 0, keyed.TooLate)
			}
		}
		switch {
		case lot == nil:
		case matched && passes:
			lot.Add(uint32(segment), columns.Speeds[i], mark)
		case matched && needsClass && attributes.Class() == reading.Other:
			lot.Add(uint32(segment), 0, keyed.Classless)
		case passes && own:
			lot.unmatched++
		}
	}
}

func (r *Region) note(c *Counter, b *past.Block, n *past.Note, takes Takes) {
	facts, relevant := factsOf(&n.Fact, b.Home, &c.Filter)
	if !relevant {
		return
	}
	cells := []grid.Cell{n.Cell}
	if n.Cell == past.AllCells {
		cells = r.city.CellsOf(b.Home)
	}
	for arrival := max(n.From, b.From); arrival < min(n.To, b.To); arrival++ {
		lot := c.lotOf(c.KeyOf(arrival-n.Age, arrival))
		for i := 0; lot != nil && i < len(cells); i++ {
			if takes == nil || takes(cells[i], arrival, n.Age > 0) {
				lot.note(cells[i], &facts)
			}
		}
	}
}

func (l *openLot) note(cell grid.Cell, facts *CellFacts) {
	if l.facts == nil {
		l.facts = map[grid.Cell]*CellFacts{}
	}
	if l.facts[cell] == nil {
		l.facts[cell] = &CellFacts{Cell: cell}
	}
	l.facts[cell].add(facts)
}

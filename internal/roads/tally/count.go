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

// A Key says which readings may be summed together.
type Key struct {
	Step   reading.Second // that they were taken in
	Timing Timing
	Cutoff reading.Second // of delayed ones: the caller's mark of when they arrived
}

// A Timing says how a lot's readings arrived, and what they are for.
type Timing uint8

const (
	Punctual Timing = iota // they count in windows and bins alike
	Delayed                // for windows
	Addition               // delayed, for history
)

// A Lot is some readings of one Key, and what else is known of their cells and seconds. It is immutable.
type Lot struct {
	keyed.Source
	Timing    Timing
	Cutoff    reading.Second
	Facts     []CellFacts // in order of cell
	Unmatched uint64
}

// SourcesOf returns the readings of some lots.
func SourcesOf(lots []*Lot) []keyed.Source {
	sources := make([]keyed.Source, len(lots))
	for i, l := range lots {
		sources[i] = l.Source
	}
	return sources
}

// Size is about the memory that it takes.
func (l *Lot) Size() int { return 128 + l.Source.Size() + cellFactsSize*len(l.Facts) }

// A Filing says where the readings of one second and one second of arrival go. They count under each of Keys.
type Filing struct {
	Keys    []Key
	Lag     *Key // if set, their segments are marked under it as having readings that come too late
	Silence *Key // if set, it also gets the stations that were silent in the second of arrival
}

// A Counter stages the readings of one query. It is not safe for concurrent use.
type Counter struct {
	Filter reading.Filter
	File   func(second, arrival reading.Second) Filing

	lots     []*openLot
	byKey    map[Key]*openLot
	filings  map[[2]reading.Second]*openFiling
	punctual []*openFiling // of the block that is being counted, by its seconds
}

type openFiling struct {
	lots         []*openLot
	lag, silence *openLot
}

type openLot struct {
	Key
	keyed.Stager
	facts     map[grid.Cell]*CellFacts
	unmatched uint64
}

func (c *Counter) filingOf(second, arrival reading.Second) *openFiling {
	open := c.filings[[2]reading.Second{second, arrival}]
	if open != nil {
		return open
	}
	if c.filings == nil {
		c.filings, c.byKey = map[[2]reading.Second]*openFiling{}, map[Key]*openLot{}
	}
	f, open := c.File(second, arrival), new(openFiling)
	for _, key := range f.Keys {
		open.lots = append(open.lots, c.lotOf(key))
	}
	if f.Lag != nil {
		open.lag = c.lotOf(*f.Lag)
	}
	if f.Silence != nil {
		open.silence = c.lotOf(*f.Silence)
	}
	c.filings[[2]reading.Second{second, arrival}] = open
	return open
}

func (c *Counter) lotOf(key Key) *openLot {
	if c.byKey[key] == nil {
		c.byKey[key] = &openLot{Key: key}
		c.lots = append(c.lots, c.byKey[key])
	}
	return c.byKey[key]
}

// Lots returns what has been counted, and empties the counter.
func (c *Counter) Lots() (lots []*Lot) {
	for _, open := range c.lots {
		l := &Lot{Source: keyed.Source{Step: open.Step, Run: open.Run()}, Timing: open.Timing, Cutoff: open.Cutoff, Unmatched: open.unmatched}
		for _, cell := range slices.Sorted(maps.Keys(open.facts)) {
			l.Facts = append(l.Facts, *open.facts[cell])
		}
		if l.Run.Len()+len(l.Facts) > 0 || l.Unmatched > 0 {
			lots = append(lots, l)
		}
	}
	c.lots, c.byKey, c.filings = nil, nil, nil
	return lots
}

// Takes reports whether a count is to include the punctual readings of a cell that arrived in a second, or the delayed ones. Nil takes all.
type Takes func(cell grid.Cell, arrival reading.Second, delayed bool) bool

// Count matches each of a block's readings once, and gives it to all the counters. They also get the notes, but not those of what is missing.
func (r *Region) Count(b *past.Block, takes Takes, counters []*Counter) {
	for _, c := range counters {
		c.punctual = c.punctual[:0]
		for s := b.From; s < b.To; s++ {
			c.punctual = append(c.punctual, c.filingOf(s, s))
		}
		for i := range b.Notes {
			r.note(c, b, &b.Notes[i], takes)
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
		attributes, mark := columns.AttributesAt(i), keyed.MarkOf(match.CloseCall())
		segment, matched := match.Segment()
		if matched && !r.has(segment) {
			continue
		}
		passes, filing := c.Filter.Classes.Has(attributes.Class()), c.punctual[arrival-e.From]
		if age > 0 {
			filing = c.filingOf(arrival-age, arrival)
		}
		if filing.lag != nil && matched && passes {
			filing.lag.Add(uint32(segment), 0, reading.NoCohort, keyed.TooLate)
		}
		for _, lot := range filing.lots {
			switch {
			case matched && passes:
				lot.Add(uint32(segment), columns.Speeds[i], attributes.Cohort(), mark)
			case matched && needsClass && attributes.Class() == reading.Other:
				lot.Add(uint32(segment), 0, reading.NoCohort, keyed.Classless)
			case passes && own:
				lot.unmatched++
			}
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
		filing := c.filingOf(arrival-n.Age, arrival)
		for _, cell := range cells {
			for i := 0; i < len(filing.lots) && (takes == nil || takes(cell, arrival, n.Age > 0)); i++ {
				filing.lots[i].note(cell, &facts)
			}
			if filing.silence != nil && len(facts.Silent) > 0 && (takes == nil || takes(cell, arrival, true)) {
				filing.silence.note(cell, &facts)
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

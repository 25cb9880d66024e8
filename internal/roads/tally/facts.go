package tally

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// CellFacts are what the readings do not tell of one cell in some time. Their unit is one second of the cell.
type CellFacts struct {
	Cell grid.Cell
	observation.Facts
	Missing  float64
	Stations []city.StationID // from which that is missing, in order
}

const cellFactsSize = int(unsafe.Sizeof(CellFacts{}))

func (f *CellFacts) add(other *CellFacts) {
	f.Facts.Add(other.Facts)
	f.Missing += other.Missing
	f.Stations = city.Union(f.Stations, other.Stations)
}

// factsOf returns what one second of a note means for a query, if anything.
func factsOf(f *past.Fact, shard city.ShardID, filter *reading.Filter) (facts CellFacts, relevant bool) {
	facts.Facts = f.Observation(shard, filter.Classes, false, filter.NeedsClass())
	return facts, facts.Unobserved > 0 || facts.Refusals != observation.Refusals{} || len(facts.Silent) > 0
}

// SumFacts returns the facts and the unmatched readings of some lots together.
func SumFacts(lots []*Lot) (facts []CellFacts, unmatched uint64) {
	for _, l := range lots {
		facts, unmatched = append(facts, l.Facts...), unmatched+l.Unmatched
	}
	slices.SortStableFunc(facts, func(a, b CellFacts) int { return cmp.Compare(a.Cell, b.Cell) })
	sums := facts[:0]
	for i := range facts {
		if n := len(sums); n > 0 && sums[n-1].Cell == facts[i].Cell {
			sums[n-1].add(&facts[i])
		} else {
			sums = append(sums, facts[i])
		}
	}
	return slices.Clone(sums), unmatched
}

// Conditions are the facts of a window, by cell. The zero value is normal running.
type Conditions struct {
	Everywhere CellFacts // they hold for each cell, besides its own

	places []int32 // by cell: its place in cells, plus 1
	cells  []CellFacts
}

// Add notes some facts of a cell of a grid.
func (c *Conditions) Add(g *grid.Grid, facts *CellFacts) {
	if c.places == nil {
		c.places = make([]int32, g.Cells())
	}
	if c.places[facts.Cell] == 0 {
		c.cells = append(c.cells, CellFacts{Cell: facts.Cell})
		c.places[facts.Cell] = int32(len(c.cells))
	}
	c.cells[c.places[facts.Cell]-1].add(facts)
}

// AddLots notes the facts of some lots, and returns their unmatched readings.
func (c *Conditions) AddLots(g *grid.Grid, lots []*Lot) (unmatched uint64) {
	for _, l := range lots {
		for i := range l.Facts {
			c.Add(g, &l.Facts[i])
		}
		unmatched += l.Unmatched
	}
	return unmatched
}

// FactsOf returns those of a segment. Each cell within its reach counts alike, and the unit is one second of them all.
func (a *Atlas) FactsOf(c *Conditions, s roads.Segment) (sum CellFacts) {
	if c.Normal() {
		return sum
	}
	if a.reach == nil {
		return c.Everywhere
	}
	cells := a.reach.Cells(s)
	if len(cells) == 0 {
		return sum
	}
	for i := 0; c.places != nil && i < len(cells); i++ {
		if place := c.places[cells[i]]; place > 0 {
			sum.add(&c.cells[place-1])
		}
	}
	sum.Unobserved, sum.Missing = sum.Unobserved/float64(len(cells)), sum.Missing/float64(len(cells))
	sum.add(&c.Everywhere)
	return sum
}

// Normal reports whether there are no facts.
func (c *Conditions) Normal() bool {
	return c.places == nil && c.Everywhere.Unobserved == 0 && len(c.Everywhere.Stations) == 0
}

// Lacks reports whether anything is missing from the region's own cells.
func (r *Region) Lacks(c *Conditions) bool {
	return len(c.Everywhere.Stations) > 0 || slices.ContainsFunc(c.cells, func(f CellFacts) bool { return len(f.Stations) > 0 && r.owns(r.city.Shard(f.Cell)) })
}

// Observes reports whether anything was observed of so many seconds in the region's cells.
func (r *Region) Observes(c *Conditions, seconds float64) bool {
	unobserved := 0
	for _, f := range c.cells {
		if f.Unobserved+c.Everywhere.Unobserved >= seconds && r.owns(r.city.Shard(f.Cell)) {
			unobserved++
		}
	}
	for _, shard := range r.own {
		unobserved -= len(r.city.CellsOf(shard))
	}
	return (unobserved < 0 || r.reach == nil) && c.Everywhere.Unobserved < seconds
}

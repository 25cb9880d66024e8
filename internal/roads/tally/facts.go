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

// A Place is one cell, or with past.AllCells each cell of a shard.
type Place struct {
	Cell  grid.Cell
	Shard city.ShardID // 0 for one cell
}

func (p Place) compare(other Place) int {
	return cmp.Or(cmp.Compare(p.Cell, other.Cell), cmp.Compare(p.Shard, other.Shard))
}

// CellFacts say what the readings of some span of time cannot show about each cell of a place: how much went unobserved or was refused, and
// how much is missing because stations have not delivered it. Unobserved and Missing are in seconds of the cell's traffic.
type CellFacts struct {
	Place
	observation.Facts
	Missing  float64
	Stations []city.StationID // the stations whose readings are missing, in order
}

const cellFactsSize = int(unsafe.Sizeof(CellFacts{}))

func (f *CellFacts) add(other *CellFacts) {
	f.Facts.Add(other.Facts)
	f.Missing += other.Missing
	f.Stations = city.Union(f.Stations, other.Stations)
}

// factsOf returns what one second of a note means for a query, if anything.
func factsOf(f *past.Fact, shard city.ShardID, filter *reading.Filter) (facts CellFacts, relevant bool) {
	facts.Facts = f.Observation(shard, filter.Classes, false, filter.NeedsClass(), 1)
	return facts, facts.Unobserved > 0 || facts.Refusals != observation.Refusals{} || len(facts.Silent) > 0
}

// SumFacts returns the facts and the unmatched readings of some lots together.
func SumFacts(lots []*Lot) (facts []CellFacts, unmatched uint64) {
	for _, l := range lots {
		facts, unmatched = append(facts, l.Facts...), unmatched+l.Unmatched
	}
	slices.SortStableFunc(facts, func(a, b CellFacts) int { return a.compare(b.Place) })
	sums := facts[:0]
	for i := range facts {
		if n := len(sums); n > 0 && sums[n-1].Place == facts[i].Place {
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

// Add notes some facts of a place in a city.
func (c *Conditions) Add(in *city.City, facts *CellFacts) {
	if c.places == nil {
		c.places = make([]int32, in.Grid.Cells())
	}
	cells := []grid.Cell{facts.Cell}
	if facts.Cell == past.AllCells {
		cells = in.CellsOf(facts.Shard)
	}
	for _, cell := range cells {
		if c.places[cell] == 0 {
			c.cells = append(c.cells, CellFacts{Place: Place{Cell: cell}})
			c.places[cell] = int32(len(c.cells))
		}
		c.cells[c.places[cell]-1].add(facts)
	}
}

// AddLots notes the facts of some lots, and returns their unmatched readings.
func (c *Conditions) AddLots(in *city.City, lots []*Lot) (unmatched uint64) {
	facts, unmatched := SumFacts(lots)
	for i := range facts {
		c.Add(in, &facts[i])
	}
	return unmatched
}

// FactsOf returns a segment's facts, from those of the cells within its reach and from c.Everywhere. All of its traffic may be in any one
// of those cells, so it has the unobserved and missing seconds of the worst. Their other facts are summed.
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
	var unobserved, missing float64
	normal := true
	for i := 0; c.places != nil && i < len(cells); i++ {
		if place := c.places[cells[i]]; place > 0 {
			facts := &c.cells[place-1]
			sum.add(facts)
			unobserved, missing = max(unobserved, facts.Unobserved), max(missing, facts.Missing)
			normal = false
		}
	}
	if normal {
		return c.Everywhere
	}
	sum.Unobserved, sum.Missing = unobserved, missing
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

// Observes reports whether anything was observed in the region's own cells, in a period of the given seconds. It is false only if each of
// those cells went unobserved for the whole period.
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

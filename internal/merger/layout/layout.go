// Package layout maps the cells of the city, and the queries, to territories.
package layout

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A Layout is a view.Layout with the cells of each territory worked out. It is immutable, so it
// leaves out which mergers serve a territory: that can change, and is looked up in the view.
type Layout struct {
	ID          int64
	City        *city.City
	Territories []*coverage.Territory
	territoryOf map[city.StationID]int
}

// New refuses a layout that leaves out a station or names one twice, because its answers would miscount.
func New(c *city.City, id int64, row view.Layout, workers int) (*Layout, error) {
	l := &Layout{ID: id, City: c, Territories: make([]*coverage.Territory, len(row.Territories)), territoryOf: map[city.StationID]int{}}
	for territory, t := range row.Territories {
		for _, home := range t.Homes {
			if other, twice := l.territoryOf[home]; twice && other != territory {
				return nil, fmt.Errorf("station %d is in two territories", home)
			}
			l.territoryOf[home] = territory
		}
	}
	for _, s := range c.Stations {
		if _, ok := l.territoryOf[s.ID]; !ok {
			return nil, fmt.Errorf("station %d is in no territory", s.ID)
		}
	}
	parallel.For(workers, c.Grid.Rows, func(y int) { // fills the city's cache of each cell's home
		for x := range c.Grid.Cols {
			c.Shard(c.Grid.At(x, y))
		}
	})
	parallel.For(workers, len(row.Territories), func(i int) { l.Territories[i] = coverage.NewTerritory(c, row.Territories[i].Homes) })
	return l, nil
}

// Matches reports whether a row of the view divides the city exactly as this layout does.
func (l *Layout) Matches(row view.Layout) bool {
	return slices.EqualFunc(l.Territories, row.Territories, func(a *coverage.Territory, t view.Territory) bool {
		return slices.Equal(a.Homes(), slices.Compact(slices.Sorted(slices.Values(t.Homes))))
	})
}

// Assign returns the territories that a query touches, and its owner, the one that answers it.
//
// Every merger must choose the same owner, so only integer arithmetic is used. The owner holds much of the area,
// so that few panes cross the network. A hash of the key chooses among such territories, to spread the largest queries.
func (l *Layout) Assign(q *view.Query, cover *area.Cover) (touched []int, owner int) {
	cells := make([]int, len(l.Territories))
	for _, span := range cover.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			cells[l.territoryOf[l.City.Shard(cell)]]++
		}
	}
	var candidates []int
	most := slices.Max(cells)
	for territory, n := range cells {
		if n > 0 {
			touched = append(touched, territory)
		}
		if 2*n > most {
			candidates = append(candidates, territory)
		}
	}
	if most == 0 { // A query outside the city is always empty, but still needs an owner to say so.
		cell, _, _ := l.City.Grid.Locate(l.Bounds(q).Min)
		return nil, l.territoryOf[l.City.Shard(cell)]
	}
	const fibonacciHash = 0x9e3779b97f4a7c15
	return touched, candidates[q.Key*fibonacciHash>>32%uint64(len(candidates))]
}

// Bounds returns the bounding box of a query's area, clamped to the city.
func (l *Layout) Bounds(q *view.Query) grid.Box {
	box := area.Bounds(q.Area)
	all := l.City.Grid.Box
	return grid.Box{Min: all.Clamp(box.Min), Max: all.Clamp(box.Max)}
}

package merger

import (
	"fmt"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A layout is a view.Layout laid over the city. It is immutable; who serves a territory is looked up in the view.
type layout struct {
	id          int64
	city        *city.City
	atlases     []*coverage.Territory // by territory
	territoryOf map[city.StationID]int
}

// newLayout refuses a layout that leaves out a station or names one twice: its answers would miscount.
func newLayout(c *city.City, id int64, l view.Layout, workers int) (*layout, error) {
	laid := &layout{id: id, city: c, territoryOf: map[city.StationID]int{}, atlases: make([]*coverage.Territory, len(l.Territories))}
	for place, t := range l.Territories {
		for _, home := range t.Homes {
			if other, twice := laid.territoryOf[home]; twice && other != place {
				return nil, fmt.Errorf("station %d is in two territories", home)
			}
			laid.territoryOf[home] = place
		}
	}
	for _, s := range c.Stations {
		if _, ok := laid.territoryOf[s.ID]; !ok {
			return nil, fmt.Errorf("station %d is in no territory", s.ID)
		}
	}
	spread(workers, c.Grid.Rows, func(row int) { // the city remembers each cell's home
		for col := range c.Grid.Cols {
			c.Home(c.Grid.At(col, row))
		}
	})
	spread(workers, len(l.Territories), func(place int) { laid.atlases[place] = coverage.NewTerritory(c, l.Territories[place].Homes) })
	return laid, nil
}

// divides reports whether a row of the view divides the city just as this layout does.
func (l *layout) divides(row view.Layout) bool {
	return slices.EqualFunc(l.atlases, row.Territories, func(a *coverage.Territory, t view.Territory) bool {
		return slices.Equal(a.Homes(), slices.Compact(slices.Sorted(slices.Values(t.Homes))))
	})
}

// place returns the territories that a query touches, and the one that is its home. Every merger
// must agree on the home, so it depends only on whole numbers. It is a territory with much of the
// area, which keeps most panes at home; among such, the key chooses, which spreads the largest queries.
func (l *layout) place(q *view.Query, cover *area.Cover) (touched []int, home int) {
	cells := make([]int, len(l.atlases))
	for _, span := range cover.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			cells[l.territoryOf[l.city.Home(cell)]]++
		}
	}
	var candidates []int
	most := slices.Max(cells)
	for place, n := range cells {
		if n > 0 {
			touched = append(touched, place)
		}
		if 2*n > most {
			candidates = append(candidates, place)
		}
	}
	if most == 0 { // outside the city, and always empty; but somebody has to say so
		cell, _, _ := l.city.Grid.Locate(l.bounds(q).Min)
		return nil, l.territoryOf[l.city.Home(cell)]
	}
	const golden = 0x9e3779b97f4a7c15
	return touched, candidates[q.Key*golden>>32%uint64(len(candidates))]
}

// bounds is the box around a query's area, pushed into the city's.
func (l *layout) bounds(q *view.Query) grid.Box {
	box, all := area.Bounds(q.Area), l.city.Grid.Box
	clamp := func(p grid.Point) grid.Point {
		return grid.Point{X: min(max(p.X, all.Min.X), all.Max.X), Y: min(max(p.Y, all.Min.Y), all.Max.Y)}
	}
	return grid.Box{Min: clamp(box.Min), Max: clamp(box.Max)}
}

// seeLayouts runs an engine for each territory that names this merger, and no others.
func (m *Merger) seeLayouts() {
	var engines []*engine
	for _, id := range slices.Sorted(maps.Keys(m.view.Layouts)) {
		row := m.view.Layouts[id]
		for place, t := range row.Territories {
			if !slices.Contains(t.Mergers, m.config.Name) {
				continue
			}
			e := m.engine(id, place)
			if e == nil || !e.layout.divides(row) {
				l, err := newLayout(m.view.City, id, row, m.config.Workers)
				if err != nil {
					m.config.Log.Error("refused a layout", "layout", id, "error", err)
					break
				}
				e = newEngine(m, l, place)
			}
			engines = append(engines, e)
		}
	}
	for _, e := range m.engines {
		if !slices.Contains(engines, e) {
			e.stop()
		}
	}
	m.engines = engines
	m.orders = orders{stale: true}
}

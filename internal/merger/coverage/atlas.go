package coverage

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/area"
)

// An Territory is a territory's cells, arranged by their home stations. It is immutable.
type Territory struct {
	homes  []city.StationID // in order
	index  map[city.StationID]int
	cells  [][]grid.Cell // of each home, in order
	places []int32       // by cell: its home's place among the homes, or -1
}

// NewTerritory returns the atlas of the cells whose homes are the given stations.
func NewTerritory(c *city.City, homes []city.StationID) *Territory {
	a := &Territory{homes: slices.Compact(slices.Sorted(slices.Values(homes))), index: map[city.StationID]int{}}
	for i, id := range a.homes {
		a.index[id] = i
	}
	a.cells = make([][]grid.Cell, len(a.homes))
	a.places = slices.Repeat([]int32{-1}, c.Grid.Cells())
	for cell := range grid.Cell(c.Grid.Cells()) {
		if i, ok := a.index[c.Home(cell)]; ok {
			a.cells[i], a.places[cell] = append(a.cells[i], cell), int32(i)
		}
	}
	return a
}

// Homes returns the territory's stations, in order. The caller must not change them.
func (a *Territory) Homes() []city.StationID { return a.homes }

// IsHome reports whether a station is one of the Homes.
func (a *Territory) IsHome(id city.StationID) bool {
	_, ok := a.index[id]
	return ok
}

// Size is the number of cells.
func (a *Territory) Size() (cells int) {
	for _, own := range a.cells {
		cells += len(own)
	}
	return cells
}

// Cells returns the territory's cells, in order.
func (a *Territory) Cells() []grid.Cell {
	cells := slices.Concat(a.cells...)
	slices.Sort(cells)
	return cells
}

// Has reports whether a cell, which may not even be in the grid, is in the territory.
func (a *Territory) Has(cell grid.Cell) bool {
	_, ok := a.place(cell)
	return ok
}

func (a *Territory) place(cell grid.Cell) (int, bool) {
	if int(cell) >= len(a.places) || a.places[cell] < 0 {
		return 0, false
	}
	return int(a.places[cell]), true
}

// A Footprint is the cells of a territory that something needs. It is immutable.
type Footprint struct {
	cover *area.Cover
	lots  []lot // in order of home
}

// A lot is the part of a Reach that has one home.
type lot struct {
	place  int // of the home, in the atlas
	cells  []grid.Cell
	weight float64
}

// Footprint returns the cells of the territory that an area touches.
func (a *Territory) Footprint(cover *area.Cover) Footprint {
	lots := map[int]*lot{}
	for _, span := range cover.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			place, ok := a.place(cell)
			if !ok {
				continue
			}
			l := lots[place]
			if l == nil {
				l = &lot{place: place}
				lots[place] = l
			}
			l.cells = append(l.cells, cell)
			l.weight += cover.Weight(cell)
		}
	}
	r := Footprint{cover: cover, lots: make([]lot, 0, len(lots))}
	for _, l := range lots {
		if all := a.cells[l.place]; len(l.cells) == len(all) {
			l.cells = all // large areas share one copy
		}
		r.lots = append(r.lots, *l)
	}
	slices.SortFunc(r.lots, func(l, m lot) int { return l.place - m.place })
	return r
}

// Everything returns all the cells of the territory.
func (a *Territory) Everything() Footprint { return a.homesWhere(func(int) bool { return true }) }

// Around returns all the cells of every home that any of the reaches touches.
func (a *Territory) Around(reaches []Footprint) Footprint {
	touched := make([]bool, len(a.homes))
	for _, r := range reaches {
		for _, l := range r.lots {
			touched[l.place] = true
		}
	}
	return a.homesWhere(func(place int) bool { return touched[place] })
}

func (a *Territory) homesWhere(wanted func(place int) bool) (r Footprint) {
	for place, cells := range a.cells {
		if len(cells) > 0 && wanted(place) {
			r.lots = append(r.lots, lot{place: place, cells: cells})
		}
	}
	return r
}

// Empty reports whether the reach has no cells.
func (r Footprint) Empty() bool { return len(r.lots) == 0 }

// AllMissing returns what a reach lacks of a second of which nothing has come.
func (a *Territory) AllMissing(r Footprint) (lack timeline.Missing) {
	for _, l := range r.lots {
		lack.Weight += l.weight
		lack.Stations = append(lack.Stations, a.homes[l.place])
	}
	return lack
}

// Bytes estimates the size of one second of a reach, given that of each home's frames.
func (a *Territory) Bytes(r Footprint, frameBytes func(city.StationID) int) (bytes int) {
	for _, l := range r.lots {
		bytes += frameBytes(a.homes[l.place]) * len(l.cells) / len(a.cells[l.place])
	}
	return bytes
}

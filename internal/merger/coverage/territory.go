package coverage

import (
	"iter"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/quantile/area"
)

// A Territory is the cells that a pair of mergers answers for, arranged by their home stations. It is immutable.
type Territory struct {
	homes     []city.StationID // in order
	index     map[city.StationID]int
	cells     [][]grid.Cell // of each home, in order
	homeIndex []int32       // by cell: its home's index in homes, or -1
}

// NewTerritory returns the territory of the cells whose homes are the given stations.
func NewTerritory(c *city.City, homes []city.StationID) *Territory {
	a := &Territory{homes: slices.Compact(slices.Sorted(slices.Values(homes))), index: map[city.StationID]int{}}
	for i, id := range a.homes {
		a.index[id] = i
	}
	a.cells = make([][]grid.Cell, len(a.homes))
	a.homeIndex = slices.Repeat([]int32{-1}, c.Grid.Cells())
	for cell := range grid.Cell(c.Grid.Cells()) {
		if i, ok := a.index[c.Shard(cell)]; ok {
			a.cells[i] = append(a.cells[i], cell)
			a.homeIndex[cell] = int32(i)
		}
	}
	return a
}

// Homes returns the territory's stations, in order. The caller must not change them.
func (t *Territory) Homes() []city.StationID { return t.homes }

// IsHome reports whether a station is one of the Homes.
func (t *Territory) IsHome(id city.StationID) bool {
	_, ok := t.index[id]
	return ok
}

// Size is the number of cells.
func (t *Territory) Size() (cells int) {
	for _, own := range t.cells {
		cells += len(own)
	}
	return cells
}

// Cells returns the territory's cells, in order.
func (t *Territory) Cells() []grid.Cell {
	cells := slices.Concat(t.cells...)
	slices.Sort(cells)
	return cells
}

// CellsOf returns, in order, the cells of one of the Homes. The caller must not change them.
func (t *Territory) CellsOf(home city.StationID) []grid.Cell { return t.cells[t.index[home]] }

// Has reports whether a cell, which may not even be in the grid, is in the territory.
func (t *Territory) Has(cell grid.Cell) bool {
	_, ok := t.homeOf(cell)
	return ok
}

// IsIn reports whether a cell is in the territory, and in a shard.
func (t *Territory) IsIn(shard city.ShardID, cell grid.Cell) bool {
	home, ok := t.homeOf(cell)
	return ok && t.homes[home] == shard
}

func (t *Territory) homeOf(cell grid.Cell) (int, bool) {
	if int(cell) >= len(t.homeIndex) || t.homeIndex[cell] < 0 {
		return 0, false
	}
	return int(t.homeIndex[cell]), true
}

// A Footprint is the cells of a territory that one or more queries need. It is immutable.
type Footprint struct {
	cover *area.Cover
	parts []homePart // in order of home
}

// A homePart is the part of a Footprint that has one home.
type homePart struct {
	home   int // its index in the territory
	cells  []grid.Cell
	weight float64 // the size of the area's part in these cells, where one full cell counts as 1
	whole  bool    // all the home's cells lie wholly in the area
}

// Footprint returns the cells of the territory that an area touches, given the area's cover of the whole city.
func (t *Territory) Footprint(cover *area.Cover) Footprint {
	parts := map[int]*homePart{}
	for _, span := range cover.Spans() {
		for cell := span.First; cell <= span.Last; cell++ {
			home, ok := t.homeOf(cell)
			if !ok {
				continue
			}
			part := parts[home]
			if part == nil {
				part = &homePart{home: home}
				parts[home] = part
			}
			part.cells = append(part.cells, cell)
			part.weight += cover.Weight(cell)
		}
	}
	f := Footprint{cover: cover, parts: make([]homePart, 0, len(parts))}
	for _, part := range parts {
		if all := t.cells[part.home]; len(part.cells) == len(all) {
			part.cells = all // large areas share one copy
			part.whole = !slices.ContainsFunc(all, func(cell grid.Cell) bool { _, clipped := cover.ClipOf(cell); return clipped })
		}
		f.parts = append(f.parts, *part)
	}
	slices.SortFunc(f.parts, func(p, q homePart) int { return p.home - q.home })
	return f
}

// Everything returns all the cells of the territory.
func (t *Territory) Everything() Footprint { return t.homesWhere(func(int) bool { return true }) }

// Some returns the footprint of the given cells, which must be in order, that belong
// to one of the territory's homes. Nil stands for all the home's cells.
func (t *Territory) Some(home city.StationID, cells []grid.Cell) (f Footprint) {
	own := t.CellsOf(home)
	if cells != nil {
		own = slices.DeleteFunc(slices.Clone(cells), func(cell grid.Cell) bool { return !t.IsIn(home, cell) })
	}
	if len(own) > 0 {
		f.parts = []homePart{{home: t.index[home], cells: own}}
	}
	return f
}

// Around returns all the cells of every home that any of the footprints touches.
func (t *Territory) Around(footprints []Footprint) Footprint {
	touched := make([]bool, len(t.homes))
	for _, f := range footprints {
		for _, part := range f.parts {
			touched[part.home] = true
		}
	}
	return t.homesWhere(func(home int) bool { return touched[home] })
}

func (t *Territory) homesWhere(wanted func(home int) bool) (f Footprint) {
	for home, cells := range t.cells {
		if len(cells) > 0 && wanted(home) {
			f.parts = append(f.parts, homePart{home: home, cells: cells})
		}
	}
	return f
}

// HomesOf yields the homes of an area's footprint, and whether all of each one's cells lie wholly in the area.
func (t *Territory) HomesOf(f Footprint) iter.Seq2[city.StationID, bool] {
	return func(yield func(city.StationID, bool) bool) {
		for i := range f.parts {
			if !yield(t.homes[f.parts[i].home], f.parts[i].whole) {
				return
			}
		}
	}
}

// Size is about the memory that the footprint takes.
func (f Footprint) Size() int {
	size := cap(f.parts) * int(unsafe.Sizeof(homePart{}))
	for _, part := range f.parts {
		if !part.whole {
			size += cap(part.cells) * int(unsafe.Sizeof(grid.Cell(0)))
		}
	}
	return size
}

// Homes is how many homes its cells have.
func (f Footprint) Homes() int { return len(f.parts) }

// Empty reports whether the footprint has no cells.
func (f Footprint) Empty() bool { return len(f.parts) == 0 }

// AllMissing returns what is missing of a footprint in a second for which nothing has arrived.
func (t *Territory) AllMissing(f Footprint) (m timeline.Missing) {
	for _, part := range f.parts {
		m.Weight += part.weight
		m.Stations = append(m.Stations, t.homes[part.home])
	}
	return m
}

// Bytes estimates the size of one second's readings in a footprint. It takes each home's frame to be spread evenly over its cells.
func (t *Territory) Bytes(f Footprint, frameBytes func(city.StationID) int) (bytes int) {
	for _, part := range f.parts {
		bytes += frameBytes(t.homes[part.home]) * len(part.cells) / len(t.cells[part.home])
	}
	return bytes
}

package publish

import (
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/platform/node"
)

// A merger is sent only the queries whose bounding boxes overlap that of its territories. It gets a full view whenever the
// layouts change, so it never keeps a query of whose removal it was not told.

var nowhere = grid.Box{Min: state.Everywhere.Max, Max: state.Everywhere.Min}

// mergerAreas knows the bounding box of each merger's territories.
type mergerAreas struct {
	env   node.Env
	state *state.State

	homes    map[city.StationID]grid.Box // the box of each shard's cells; nil until they have been worked out
	started  bool
	byMerger map[string]grid.Box
	layouts  int64 // the revision of the layouts in byMerger
}

// reachOf returns the box of the queries that a merger is sent. That is the box of its territories, extended without end wherever
// it touches the city's edge, because a query outside the city still needs a merger to answer it.
func (a *mergerAreas) reachOf(merger string) grid.Box {
	box, edge, all := a.of(merger), a.state.View.City.Grid.Box, state.Everywhere
	least, most := edge.Clamp(all.Min), edge.Clamp(all.Max)
	if box.Min.X <= least.X {
		box.Min.X = all.Min.X
	}
	if box.Min.Y <= least.Y {
		box.Min.Y = all.Min.Y
	}
	if box.Max.X >= most.X {
		box.Max.X = all.Max.X
	}
	if box.Max.Y >= most.Y {
		box.Max.Y = all.Max.Y
	}
	return box
}

func (a *mergerAreas) preparing() bool { return a.started && a.homes == nil }

// of returns the bounding box of a merger's territories. Until the shards' boxes are known, it is everywhere.
func (a *mergerAreas) of(merger string) grid.Box {
	if a.homes == nil {
		return state.Everywhere
	}
	if last := a.state.LastChange(state.LayoutTopic); a.byMerger == nil || a.layouts != last {
		a.layouts = last
		a.index()
	}
	if box, has := a.byMerger[merger]; has {
		return box
	}
	return nowhere
}

// prepare starts to work out the homes' boxes once there are several territories. That takes seconds in a large city.
func (a *mergerAreas) prepare() {
	for _, layout := range a.state.View.Layouts {
		if len(layout.Territories) > 1 && !a.started {
			a.started = true
			c := a.state.View.City
			var homes map[city.StationID]grid.Box
			a.env.Background(func() { homes = homeBoxes(c) }, func(node.Now) { a.homes = homes })
		}
	}
}

func (a *mergerAreas) index() {
	a.byMerger = map[string]grid.Box{}
	for _, layout := range a.state.View.Layouts {
		for _, t := range layout.Territories {
			box := nowhere
			for _, home := range t.Homes {
				if cells, has := a.homes[home]; has {
					box = box.Union(cells)
				}
			}
			for _, name := range t.Mergers {
				if other, has := a.byMerger[name]; has {
					a.byMerger[name] = box.Union(other)
				} else {
					a.byMerger[name] = box
				}
			}
		}
	}
}

func homeBoxes(c *city.City) map[city.StationID]grid.Box {
	homes := make(map[city.StationID]grid.Box, len(c.Stations))
	for cell := range grid.Cell(c.Grid.Cells()) {
		home, box := c.Shard(cell), c.Grid.Bounds(cell)
		if others, has := homes[home]; has {
			box = box.Union(others)
		}
		homes[home] = box
	}
	return homes
}

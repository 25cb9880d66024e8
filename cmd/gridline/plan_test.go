package main

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// crowdIn is a source of readings in one cell, all of them heard by the first station.
func crowdIn(cell grid.Box, rate *atomic.Int32) load.Source {
	return func(lot *load.StationSecond) {
		for i, n := int32(0), rate.Load(); i < n && lot.Station == 0; i++ {
			ms := i * 1000 / n
			at := grid.Point{X: cell.Min.X + i*31%(cell.Max.X-cell.Min.X), Y: cell.Min.Y + i*57%(cell.Max.Y-cell.Min.Y)}
			lot.Readings = append(lot.Readings, client.Reading{Vehicle: uint64(i), Time: lot.Second.Millis() + int64(ms), Position: at, Speed: reading.Speed(i * 7 % 4000)})
			lot.ReceivedMS = append(lot.ReceivedMS, uint16(ms))
		}
	}
}

// A station sends 45 bytes for a reading that it owns, and 16 for one that it has lent. So 2 Mbit/s is
// slow for 2,500 readings a second, too little for 6,000, and enough for those if most are lent.
func TestOneHotCellIsThinnedThenSplitAndComesHomeWithEveryBoundKept(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes half a minute")
	}
	t.Parallel()
	town := harness.Start(t, harness.City(6), func(n cluster.Node) []string {
		return map[view.Role][]string{view.Station: {"--uplink-mbit", "2"}}[n.Role]
	})
	place := town.Target.City
	home, _ := grid.PointAt(place.Stations[0].Lon, place.Stations[0].Lat)
	cell, _, _ := place.Grid.Locate(home)
	box := place.Grid.Bounds(cell).Degrees()
	whole := api.Query{Area: api.Box(place.BBox[0], place.BBox[1], place.BBox[2], place.BBox[3]), Quantiles: []float64{0.1, 0.5, 0.9}, WindowS: 2, Epsilon: 0.1}
	half := whole
	half.Area = api.Box(box[0], box[1], (box[0]+box[2])/2, box[3])
	town.AddQuery("whole", whole)
	town.AddQuery("half", half)
	var rate atomic.Int32
	town.SubscribeToAll()
	town.Send(crowdIn(place.Grid.Bounds(cell), &rate))
	at := func(readings int32, what string, planned func([]api.CellPlan) bool) {
		rate.Store(readings)
		town.Await(what, func() bool { p, err := town.Gateways.Plan(t.Context()); return err == nil && planned(p.Cells) })
		town.AwaitAnswers()
	}

	at(2500, "an allowance", func(cells []api.CellPlan) bool { return len(cells) == 1 && cells[0].ErrorBudget > 0 })
	half.Epsilon, whole.Epsilon = 0, 0.001
	town.AddQuery("exact", half)
	town.AddQuery("strict", whole)
	town.AwaitAnswers()
	at(6000, "a split", func(cells []api.CellPlan) bool {
		return len(cells) == 1 && slices.ContainsFunc(cells[0].Fractions[1:], func(f api.Fraction) bool { return f.Readings > 0 && f.Held < 1 })
	})
	at(100, "the cell to come home", func(cells []api.CellPlan) bool { return len(cells) == 0 })
	town.CheckAnswers()
}

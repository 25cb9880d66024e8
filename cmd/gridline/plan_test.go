package main

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestThePlanPrintsHowLongEachFormWouldTakeToCrossTheLink(t *testing.T) {
	var out strings.Builder
	printLink(&out, api.Link{WidthMbit: 12, Mbit: 5.3, Readings: 6_000_000, Options: []api.LinkOption{
		{Form: "compact", Mbit: 48}, {Form: "panes", ErrorBudget: 0.5, Mbit: 5.4, Chosen: true},
	}})
	for _, want := range []string{"has 12 Mbit/s, of which frames take 5.3", "For 6000000 readings", "compact\t0%\t48.0\t4000 ms\t\n", "panes\t50%\t5.4\t450 ms\tchosen\n"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in:\n%s", want, &out)
		}
	}
}

// hotCell is a source of readings in one cell, all of them received by the first station.
func hotCell(cell grid.Box, rate *atomic.Int32) load.Source {
	return func(batch *load.StationSecond) {
		for i, n := int32(0), rate.Load(); i < n && batch.Station == 0; i++ {
			ms := i * 1000 / n
			at := grid.Point{X: cell.Min.X + i*31%(cell.Max.X-cell.Min.X), Y: cell.Min.Y + i*57%(cell.Max.Y-cell.Min.Y)}
			batch.Readings = append(batch.Readings, client.Reading{Vehicle: uint64(i), Time: batch.Second.Millis() + int64(ms), Position: at, Speed: reading.Speed(i * 7 % 4000)})
			batch.ReceivedMS = append(batch.ReceivedMS, uint32(ms))
		}
	}
}

// A station sends 45 bytes for a reading that it owns, and 16 for one whose slot it has transferred. So 2 Mbit/s is
// slow for 2,500 readings a second, too little for 6,000, and enough for those if most are transferred.
func TestOneHotCellIsSentAsPanesThenSplitAndComesHomeWithEveryBoundKept(t *testing.T) {
	long.Only(t, "it takes half a minute")
	t.Parallel()
	tc := harness.Start(t, harness.City(6), func(n cluster.Node) []string {
		return map[view.Role][]string{view.Station: {"--uplink-mbit", "2"}}[n.Role]
	})
	place := tc.Target.City
	home, _ := grid.PointAt(place.Stations[0].Lon, place.Stations[0].Lat)
	cell, _, _ := place.Grid.Locate(home)
	box := place.Grid.Bounds(cell).Degrees()
	whole := api.Query{Area: api.Box(place.BBox[0], place.BBox[1], place.BBox[2], place.BBox[3]), Quantiles: []float64{0.1, 0.5, 0.9}, WindowS: 2, Epsilon: 0.1}
	half := whole
	half.Area = api.Box(box[0], box[1], (box[0]+box[2])/2, box[3])
	tc.AddQuery("whole", whole)
	tc.AddQuery("half", half)
	var rate atomic.Int32
	tc.SubscribeToAll()
	tc.Send(hotCell(place.Grid.Bounds(cell), &rate))
	at := func(readings int32, what string, planned func(api.Plan) bool) {
		rate.Store(readings)
		tc.Await(what, func() bool { p, err := tc.Gateways.Plan(t.Context()); return err == nil && planned(p) })
		tc.AwaitAnswers()
	}

	at(2500, "an error budget", func(p api.Plan) bool { return len(p.Deliveries) == 1 && p.Deliveries[0].ErrorBudget > 0 })
	half.Epsilon = 0
	whole.Epsilon = 0.001
	tc.AddQuery("exact", half)
	tc.AddQuery("strict", whole)
	tc.AwaitAnswers()
	at(6000, "a split", func(p api.Plan) bool {
		return len(p.Cells) == 1 && slices.ContainsFunc(p.Cells[0].Fractions[1:], func(f api.Fraction) bool { return f.Readings > 0 && f.Held < 1 })
	})
	at(100, "the cell to come home", func(p api.Plan) bool { return len(p.Cells)+len(p.Deliveries) == 0 })
	tc.CheckAnswers()
}

package form

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A town is synthetic traffic and the queries over it.
type town struct {
	*traffic.Model
	queries  []view.Query
	compiled []*pane.Query
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTown(stations, rate, queries int, mix traffic.Mix) *town {
	t := &town{Model: traffic.New(must(city.New(traffic.NewCity(stations, 1))), rate, 1)}
	for n := range queries {
		q := t.Query(n, mix)
		t.add(view.Query{Spec: view.Spec{Area: q.Area, Epsilon: q.Epsilon}})
	}
	return t
}

func (t *town) add(q view.Query) {
	q.Key = uint64(len(t.queries) + 1)
	t.queries = append(t.queries, q)
	t.compiled = append(t.compiled, pane.Compile(&t.City.Grid, &q, nil))
}

// needs reports whether a query needs some, and whether all, of the readings of some cells.
func needs(q *pane.Query, cells []grid.Cell) (some, all bool) {
	onlyPart := func(cell grid.Cell) bool { return !q.Cover.Holds(cell) }
	return slices.ContainsFunc(cells, q.Cover.Touches), q.Filter.KeepsAll() && !slices.ContainsFunc(cells, onlyPart)
}

func (t *town) order(home city.StationID) []byte {
	g := &t.City.Grid
	cells := t.City.CellsOf(home)
	o := Order{Home: home, Corners: CornersOf(g, cells), Demand: Demand{Strictest: NoBound}}
	for i, q := range t.compiled {
		switch some, all := needs(q, cells); {
		case all:
			o.Strictest = min(o.Strictest, q.Epsilon)
		case some:
			o.Keys = append(o.Keys, q.Key)
			o.Define(g, &t.queries[i])
		}
	}
	return EncodeOrders(o)
}

func (t *town) packer(home city.StationID) *Packer {
	p := NewPacker(t.City)
	if err := p.Apply(t.order(home)); err != nil {
		panic(err)
	}
	return p
}

func asSaved(readings []reading.Reading) []reading.Reading {
	for i, r := range readings {
		readings[i].Attributes = r.Attributes.With(reading.CohortOf(r.Vehicle))
	}
	return readings
}

// frames returns each home's plain frame of some readings.
func (t *town) frames(readings []reading.Reading) (encoded [][]byte) {
	slices.SortStableFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Speed, b.Speed) })
	shares := make([]frame.Share, t.City.Grid.Cells())
	for _, r := range readings {
		cell, x, y := t.City.Grid.Locate(r.Position)
		s := &shares[cell]
		s.Speeds, s.X, s.Y = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y)
		if r.Attributes != 0 {
			s.Attributes = append(s.Attributes, r.Attributes)
		}
		if r.Tag != reading.NoTag || len(s.Tags) > 0 {
			s.Tags = append(append(s.Tags, make([]reading.Tag, len(s.Speeds)-1-len(s.Tags))...), r.Tag)
		}
	}
	frames := make([]frame.Frame, len(t.City.Stations))
	for cell, s := range shares {
		s.Cell = grid.Cell(cell)
		s.Slots = reading.AllSlots
		f := &frames[t.City.Shard(s.Cell)]
		f.Shares = append(f.Shares, s)
	}
	for home, f := range frames {
		f.Group = city.StationID(home)
		f.Second = 1_800_000_000
		encoded = append(encoded, f.Encode())
	}
	return encoded
}

// BenchmarkCity packs and unpacks one second of all 400 stations, on one core. Run it with -benchtime 3x.
func BenchmarkCity(b *testing.B) {
	for _, load := range []struct {
		name          string
		rate, queries int
		crowd         float64
		mix           traffic.Mix
	}{
		{name: "city", rate: 2e6, queries: 5000},
		{name: "stadium", rate: 2e6, queries: 5000, crowd: 1},
		{name: "few-queries", rate: 2e6, queries: 500},
		{name: "dense", rate: 6e6, queries: 500},
		{name: "dense-loose", rate: 6e6, queries: 500, mix: traffic.Mix{Epsilon: new(0.05)}},
	} {
		b.Run(load.name, func(b *testing.B) {
			t := newTown(400, load.rate, load.queries, load.mix)
			for n := range int(200 * load.crowd) {
				q := t.StadiumQuery(n, load.mix)
				t.add(view.Query{Spec: view.Spec{Area: q.Area, Epsilon: q.Epsilon}})
			}
			frames := t.frames(asSaved(t.Readings(nil, 1_800_000_000, load.crowd)))
			var packers []*Packer
			orders := 0
			for home := range city.StationID(len(frames)) {
				packers = append(packers, t.packer(home))
				orders += len(t.order(home))
			}
			for form := range view.Panes + 1 {
				b.Run(fmt.Sprint(form), func(b *testing.B) {
					t.measure(b, packers, frames, form)
					b.ReportMetric(float64(orders)/1e6, "orders-MB")
				})
			}
		})
	}
}

func (t *town) measure(b *testing.B, packers []*Packer, frames [][]byte, form view.Form) {
	var bytes int
	var packing, slowest, unpacking time.Duration
	for b.Loop() {
		slowest = 0
		for home, plain := range frames {
			began := time.Now()
			packed := packers[home].Pack(plain, form, 0.5)
			took := time.Since(began)
			must(Unpack(t.City, packed))
			unpacking += time.Since(began) - took
			packing += took
			slowest = max(slowest, took)
			bytes += len(packed)
		}
	}
	b.ReportMetric(8e-6*float64(bytes)/float64(b.N), "Mbit/s")
	b.ReportMetric(1000*packing.Seconds()/float64(b.N), "pack-ms")
	b.ReportMetric(1000*slowest.Seconds(), "slowest-pack-ms")
	b.ReportMetric(1000*unpacking.Seconds()/float64(b.N), "unpack-ms")
}

package form

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// measuredQuery returns the nth of some queries with filters and weights, as it is asked and as it is saved. Every fourth is
// a corridor with a direction: a stretch of street, or a wide zigzag across the streets.
func measuredQuery(t *testing.T, m *traffic.Model, n int) (api.Query, *view.Query) {
	q := m.Query(n, traffic.Mix{Window: 1})
	row := &view.Query{Key: uint64(n), Spec: view.Spec{Area: q.Area, Epsilon: []float64{0, 0.01, 0.1}[n%3], Quantiles: []float64{0, 0.5, 0.85, 1}, Thresholds: []reading.Speed{0, 894}}}
	switch n % 8 {
	case 0, 4:
		q = m.StreetQuery(n/4, traffic.Mix{Window: 1})
		if n%8 == 4 {
			q.Line = slices.Concat(q.Line, m.StreetQuery(n+1, traffic.Mix{}).Line, q.Line[:1])
			q.WidthM = 400
		}
		row.Course, row.Against = area.Lines{q.Line}, q.Measures.Direction == api.Against
		q.Measures.Classes = nil
		var err error
		if row.Area, err = area.Around(row.Course, q.WidthM); err != nil {
			t.Fatal(err)
		}
	case 1, 2, 3: // so many that they share tiles
		q.Measures.HeadingDeg, row.Headings = []int{300, 120}, reading.HeadingsOf(300, 120)
	case 5:
		q.Measures.HeadingDeg, row.Headings = []int{n, 359 - n}, reading.HeadingsOf(n, 359-n)
		fallthrough
	case 6:
		q.Measures.Classes, row.Classes = []string{"other", "car"}, row.Classes.With(reading.Other).With(reading.Car)
	}
	if n >= 64 && n%8 != 1 { // These cannot judge the class other.
		q.Measures.Classes, row.Classes = []string{"car", "bus"}, reading.Classes(0).With(reading.Car).With(reading.Bus)
	}
	if n%11 < 3 {
		q.Measures.Tags = []string{"1", "acme"}
		row.Tags, _ = reading.TagsOf(q.Measures.Tags...)
	}
	if n%5 < 2 {
		q.Measures.Weight, row.Weight = api.ByDistance, reading.ByDistance
	}
	if n%7 == 0 {
		row.MinSpeed = 500
	}
	asked := q.Request()
	asked.Quantiles, asked.Epsilon, asked.MinSpeedMPS, asked.ThresholdsMPS = row.Quantiles, row.Epsilon, row.MinSpeed.MPS(), []float64{0, 8.94}
	return asked, row
}

// answerFrom returns the public answer for second 0 that some panes give.
func answerFrom(q *view.Query, panes ...sketch.Pane) api.Answer {
	var w sketch.Window
	w.Add(sketch.Merge(q.Epsilon, panes...))
	var from answer.Answer
	w.Answer(&q.Spec, &from)
	a := api.Answer{Status: []string{api.OK, api.Empty}[from.Status], EndMS: 1000, Count: from.Count, Error: from.Error, MeanMPS: from.Mean.MPS()}
	a.WithoutHeading, a.WithoutClass = int64(from.Unjudged.Heading), int64(from.Unjudged.Class)
	if q.NeedsTag() {
		a.WithoutClass, a.WithoutTag = 0, a.WithoutClass
	}
	for i, v := range from.Values {
		a.Values = append(a.Values, api.Value{Quantile: q.Quantiles[i], SpeedMPS: v.Speed.MPS(), LowMPS: v.Low.MPS(), HighMPS: v.High.MPS()})
	}
	for i, share := range from.Above {
		low, high := from.Band(share)
		a.Above = append(a.Above, api.Share{SpeedMPS: q.Thresholds[i].MPS(), Share: share, Low: low, High: high})
	}
	return a
}

func TestFiltersAndWeightsAreExactInEveryForm(t *testing.T) {
	c, err := city.New(traffic.NewCity(6, 1))
	if err != nil {
		t.Fatal(err)
	}
	m := traffic.New(c, 30_000, 1)
	m.Attributes = true
	readings := m.Readings(nil, 0, 0)
	slices.SortFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Speed, b.Speed) })
	shares := make([]frame.Share, c.Grid.Cells())
	for i, r := range readings {
		cell, x, y := c.Grid.Locate(r.Position)
		s := &shares[cell]
		s.Speeds, s.X, s.Y = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y)
		if i%9 == 0 && cell%5 != 1 {
			r.Attributes = reading.AttributesOf(reading.NoHeading, r.Attributes.Class())
		}
		if i%4 == 0 && cell%5 != 2 {
			r.Attributes = reading.AttributesOf(r.Attributes.Heading(), reading.Other)
		}
		if cell%3 > 0 {
			r.Tag = reading.Tag(i % 3)
			s.Tags = append(s.Tags, r.Tag)
		}
		readings[i] = r
		if cell%5 == 0 {
			readings[i].Attributes = 0
		} else {
			s.Attributes = append(s.Attributes, r.Attributes)
		}
	}
	for cell := range shares {
		shares[cell].Cell = grid.Cell(cell)
	}

	const queries = 128
	var checked [queries]*audit.Query
	var rows [queries]*view.Query
	var compiled [queries]*pane.Query
	for n := range queries {
		var asked api.Query
		asked, rows[n] = measuredQuery(t, m, n)
		checked[n], _ = audit.NewQuery(asked, api.Registered{ID: fmt.Sprint(n)})
		compiled[n] = pane.Compile(&c.Grid, rows[n], nil)
	}
	check := func(way string, panesOf func(n int) []sketch.Pane) {
		var claims []audit.Claim
		for n := range queries {
			claims = append(claims, audit.Claim{Query: checked[n], Answer: answerFrom(rows[n], panesOf(n)...)})
		}
		if result := audit.Verify(t.Context(), claims, audit.TruthOf(readings, nil)); result.Wrong > 0 || result.Checked != queries {
			t.Errorf("%s: %v", way, result.Err())
		}
	}
	together := pane.NewBuilder(&c.Grid, 2).Panes(compiled[:], shares)
	check("together", func(n int) []sketch.Pane { return together[n : n+1] })
	untiled := pane.NewBuilder(&c.Grid, 2)
	untiled.Untiled = true
	for way, b := range map[string]*pane.Builder{"few at a time": pane.NewBuilder(&c.Grid, 2), "untiled": untiled} {
		check(way, func(n int) []sketch.Pane { return b.Panes(compiled[n:n+1], shares) })
	}
	for _, together := range []int{1, queries} { // A tally of few queries does not sort its readings.
		var tally *pane.Tally[int]
		check(fmt.Sprint("in tallies of ", together), func(n int) []sketch.Pane {
			if n%together == 0 {
				tally = pane.NewTally(pane.NewSurvey(c, compiled[n:n+together]), pane.Binning[int]{Of: func(_, _ reading.Second) (int, bool) { return 0, true }})
				for _, b := range past.Blocks(c, 0, 1, slices.Clone(readings)) {
					tally.Add(b)
				}
			}
			return tally.Sum(n%together, 0).Panes
		})
	}
	check("alone", func(n int) []sketch.Pane { return []sketch.Pane{compiled[n].Pane(nil, shares)} })

	for kind, form := range map[Kind]view.Form{Compact: view.Compact, Sketched: view.Panes} {
		var panes [queries][]sketch.Pane
		for _, s := range c.Stations {
			order := Order{Home: s.ID, Corners: CornersOf(&c.Grid, c.CellsOf(s.ID)), Demand: Demand{Strictest: NoBound}}
			for _, row := range rows {
				order.Keys = append(order.Keys, row.Key)
				order.Define(&c.Grid, row)
			}
			packer, err := NewFetchPacker(c, EncodeOrders(order))
			if err != nil {
				t.Fatal(err)
			}
			own := frame.Frame{Shares: slices.DeleteFunc(slices.Clone(shares), func(share frame.Share) bool { return c.Shard(share.Cell) != s.ID })}
			f, err := Unpack(c, packer.Pack(own.Encode(), form, 0.5))
			if err != nil || f.Parts[0].Kind != kind {
				t.Fatalf("%v: station %d packs in another form, or %v", form, s.ID, err)
			}
			for n, q := range compiled {
				sketched, ok := f.Parts[0].Use(q.Key, q.Epsilon, false)
				panes[n] = append(panes[n], sketched, q.Pane(nil, f.Shares))
				if !ok {
					t.Fatalf("%v: query %d cannot use its part", form, n)
				}
			}
		}
		check(form.String(), func(n int) []sketch.Pane { return panes[n] })
	}
}

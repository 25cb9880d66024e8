package thinning

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A stadium is the cells that a crowd drives through, and the queries over the city.
type stadium struct {
	*traffic.Model
	grid    *grid.Grid
	queries []view.Query
	set     *pane.Set
}

func newStadium(tb testing.TB, stations, ordinary, nearby int) *stadium {
	c, err := city.New(traffic.NewCity(stations, 1))
	if err != nil {
		tb.Fatal(err)
	}
	s := &stadium{Model: traffic.New(c, 5000*stations, 1), grid: &c.Grid, set: pane.NewSet(&c.Grid, 1)}
	for n := range ordinary + nearby {
		q := s.Query(n, traffic.Mix{})
		if n >= ordinary {
			q = s.StadiumQuery(n, traffic.Mix{})
		}
		s.add(view.Query{Area: q.Area, Epsilon: q.Epsilon})
	}
	return s
}

func (s *stadium) add(q view.Query) *pane.Query {
	q.Key = uint64(len(s.queries))
	s.queries = append(s.queries, q)
	compiled := pane.Compile(s.grid, &q, nil)
	s.set.Add(compiled)
	return compiled
}

func (s *stadium) orders(errorBudget float64) (b []byte) {
	for _, cell := range s.SurgeCells() {
		b = AppendOrder(b, cell, errorBudget, s.set.Touching(cell))
	}
	return b
}

func (s *stadium) frame(crowd float64) *frame.Frame {
	readings := s.Readings(nil, 1000, crowd)
	slices.SortFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Speed, b.Speed) })
	cells := s.SurgeCells()
	f := &frame.Frame{Second: 1000, Shares: make([]frame.Share, len(cells))}
	for i, cell := range cells {
		f.Shares[i] = frame.Share{Cell: cell, Slots: reading.AllSlots}
	}
	for _, r := range readings {
		cell, x, y := s.grid.Locate(r.Position)
		if i, found := slices.BinarySearch(cells, cell); found {
			share := &f.Shares[i]
			share.Speeds, share.X, share.Y = append(share.Speeds, r.Speed), append(share.X, x), append(share.Y, y)
		}
	}
	return f
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// checkResult checks a result, with its unusable thinned shares read exactly, against the same query with no error allowed.
func (s *stadium) checkResult(t *testing.T, r pane.Result, exact *frame.Frame, thinned []pane.Thinned) {
	var got, want sketch.Window
	got.Add(r.Pane)
	for _, i := range r.Unmet {
		j := slices.IndexFunc(exact.Shares, func(s frame.Share) bool { return s.Cell == thinned[i].Cell })
		got.Add(r.Query.Pane(exact.Shares[j : j+1]))
	}
	strict := s.queries[r.Query.Key]
	strict.Epsilon = 0
	want.Add(pane.Compile(s.grid, &strict, nil).Pane(exact.Shares))
	if got.Count() != want.Count() || got.Error() > r.Query.Epsilon {
		t.Fatalf("query %d: count %d of %d, error %v of %v", strict.Key, got.Count(), want.Count(), got.Error(), r.Query.Epsilon)
	}
	for q := 0.0; q <= 1 && got.Count() > 0; q += 1.0 / 64 {
		v, least, greatest := got.Quantile(q).Speed, want.Quantile(max(q-got.Error(), 0)).Low, want.Quantile(min(q+got.Error()+1e-9, 1)).High
		if v < least || v > greatest {
			t.Fatalf("query %d: quantile %v is %d, outside %d to %d", strict.Key, q, v, least, greatest)
		}
	}
}

func TestThinnedDeliveryIsSmallerAndKeepsEveryBound(t *testing.T) {
	s := newStadium(t, 16, 40, 20)
	s.add(view.Query{Area: s.queries[45].Area, Epsilon: 0.01, Filter: reading.Filter{MinSpeed: 300}})
	foreseen := uint64(len(s.queries))
	exact := s.frame(0.3)
	everywhere := [][][]grid.Point{{{{X: -1e9, Y: -9e8}, {X: 18e8, Y: -9e8}, {X: 18e8, Y: 9e8}, {X: -18e8, Y: 9e8}, {X: -18e8, Y: -9e8}}}}
	allOrders := [][]byte{s.orders(0.2), s.orders(1)}
	loose := s.add(view.Query{Area: everywhere, Epsilon: 0.5})
	strict := s.add(view.Query{Area: everywhere})
	moving := s.add(view.Query{Area: everywhere, Epsilon: 0.5, Filter: reading.Filter{MinSpeed: 1}})

	for _, orders := range allOrders {
		rest, encoded := must(ReadOrders(orders)).Apply(exact.Encode())
		if len(rest)+len(encoded) > len(exact.Encode())/2 {
			t.Fatalf("%d bytes became %d and %d", len(exact.Encode()), len(rest), len(encoded))
		}
		thinned, unmet := must(Read(encoded)), map[uint64]bool{}
		for _, r := range s.set.Panes(must(frame.Decode(rest)).Shares, thinned) {
			s.checkResult(t, r, exact, thinned)
			if unmet[r.Query.Key] = r.Unmet != nil; r.Query.Key < foreseen && r.Unmet != nil {
				t.Errorf("query %d cannot use what was thinned for it", r.Query.Key)
			}
		}
		if unmet[loose.Key] || !unmet[strict.Key] || !unmet[moving.Key] {
			t.Errorf("of the later queries, only the loose one can do without the exact frame: %v", unmet)
		}
	}
}

func TestASmallShareIsLeftExact(t *testing.T) {
	f := frame.Frame{Shares: []frame.Share{{Cell: 7, Speeds: []reading.Speed{1, 20, 300}, X: make([]uint16, 3), Y: make([]uint16, 3)}}}
	for _, orders := range []*Orders{nil, must(ReadOrders(nil)), must(ReadOrders(AppendOrder(nil, 7, 1, nil)))} {
		if rest, thinned := orders.Apply(f.Encode()); !bytes.Equal(rest, f.Encode()) || thinned != nil {
			t.Errorf("got %v and %v", rest, thinned)
		}
	}
}

func FuzzOrdersPushdownsAndTheirResults(f *testing.F) {
	s := newStadium(f, 4, 0, 3)
	cell := s.set.Panes(s.frame(1).Shares, nil)[0].Query.Cover.Border()[0]
	share := frame.Share{Cell: cell, Speeds: make([]reading.Speed, 40), X: make([]uint16, 40), Y: make([]uint16, 40)}
	for i := range share.Speeds {
		share.Speeds[i], share.X[i], share.Y[i] = reading.Speed(i/9), uint16(200*i), uint16(i*i)
	}
	exact := (&frame.Frame{Shares: []frame.Share{share}}).Encode()
	order := AppendOrder(nil, cell, 1, s.set.Touching(cell))
	_, thinned := must(ReadOrders(order)).Apply(exact)
	f.Add(order)
	f.Add(thinned)
	pushdown := AppendPushdown(nil, s.set.Touching(cell)[0], []grid.Span{{First: cell, Last: cell}})
	f.Add(pushdown)
	extract, _ := must(ReadPushdown(pushdown)).AppendExtract(nil, exact)
	f.Add(extract)
	f.Fuzz(func(t *testing.T, b []byte) {
		if orders, err := ReadOrders(b); err == nil {
			orders.Apply(exact)
		}
		if pushdown, err := ReadPushdown(b); err == nil {
			if extract, _ := pushdown.AppendExtract(nil, exact); len(extract) > 0 {
				must(ReadExtract(extract))
			}
		}
		if x, err := ReadExtract(b); err == nil {
			sketch.Merge(0.01, x.Pane)
		}
		if thinned, err := Read(b); err == nil {
			s.set.Panes(nil, thinned)
		}
	})
}

// BenchmarkStadium gives the costs of one second of the stadium's cells, at the stations and at a merger.
func BenchmarkStadium(b *testing.B) {
	s := newStadium(b, 400, 5000, 200)
	for _, crowd := range []float64{0, 0.03, 0.1, 0.3, 1} {
		exact := s.frame(crowd).Encode()
		for _, errorBudget := range []float64{0, 0.25, 0.5, 1} {
			encodedOrders := s.orders(errorBudget)
			orders := must(ReadOrders(encodedOrders))
			rest, thinned := orders.Apply(exact)
			name := fmt.Sprintf("readings-a-cell=%d/errorBudget=%v", len(exact)/frame.ReadingSize/len(s.SurgeCells()), errorBudget)
			b.Run(name+"/stations", func(b *testing.B) {
				for b.Loop() {
					orders.Apply(exact)
				}
				b.ReportMetric(float64(len(rest)+len(thinned)), "B/delivery")
				b.ReportMetric(float64(len(encodedOrders)), "B/orders")
			})
			b.Run(name+"/merger", func(b *testing.B) {
				for b.Loop() {
					s.set.Panes(must(frame.Decode(rest)).Shares, must(Read(thinned)))
				}
			})
		}
	}
}

package pane

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func newModel(tb testing.TB, stations, rate int) (*traffic.Model, *grid.Grid) {
	c, err := city.New(traffic.NewCity(stations, 1))
	if err != nil {
		tb.Fatal(err)
	}
	return traffic.New(c, rate, 1), &c.Grid
}

// sharesOf cuts each cell's readings into up to the given number of shares.
func sharesOf(g *grid.Grid, readings []reading.Reading, perCell uint64) []frame.Share {
	slices.SortFunc(readings, func(a, b reading.Reading) int { return cmp.Compare(a.Speed, b.Speed) })
	shares := make([]frame.Share, g.Cells()*int(perCell))
	for _, r := range readings {
		cell, x, y := g.Locate(r.Position)
		s := &shares[uint64(cell)*perCell+r.Vehicle%perCell]
		s.Cell, s.Speeds, s.X, s.Y = cell, append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y)
		if readings[0].Attributes != 0 || readings[len(readings)-1].Attributes != 0 {
			s.Attributes = append(s.Attributes, r.Attributes)
		}
	}
	f, err := frame.Decode((&frame.Frame{Shares: shares}).Encode()) // lays the columns out as a merger has them
	if err != nil {
		panic(err)
	}
	return f.Shares
}

func queryOf(m *traffic.Model, n int) *view.Query { return rowOf(m.Query(n, traffic.Mix{}), n) }

func rowOf(q traffic.Query, n int) *view.Query {
	row := &view.Query{Key: uint64(n), Spec: view.Spec{Area: q.Area, Quantiles: q.Quantiles, Window: q.Window, Refresh: q.Refresh, Epsilon: q.Epsilon}}
	if q.Line != nil {
		row.Course, row.Against = area.Lines{q.Line}, n%2 == 1
		row.Area, _ = area.Around(row.Course, q.WidthM)
	}
	return row
}

// exactSpeeds returns a query's speeds in order, testing its cover one reading at a time.
func exactSpeeds(q *Query, shares []frame.Share) (speeds []reading.Speed) {
	for _, s := range shares {
		if clip, cut := q.Cover.ClipOf(s.Cell); q.Cover.Touches(s.Cell) {
			for i, speed := range s.Speeds {
				if speed >= q.Filter.MinSpeed && (!cut || clip.Contains(s.X[i], s.Y[i])) {
					speeds = append(speeds, speed)
				}
			}
		}
	}
	slices.Sort(speeds)
	return speeds
}

func checkPanes(t *testing.T, q *Query, truth []reading.Speed, panes ...sketch.Pane) {
	t.Helper()
	var w sketch.Window
	for _, p := range panes {
		w.Add(p)
	}
	if int(w.Totals().Count) != len(truth) || w.Error() > q.Epsilon {
		t.Fatalf("query %d: count %d of %d, error %v of %v", q.Key, w.Totals().Count, len(truth), w.Error(), q.Epsilon)
	}
	for percent, n := 0, len(truth); percent <= 100 && n > 0; percent++ {
		quantile := float64(percent) / 100
		v := w.Quantile(quantile).Speed
		below, upto := sort.Search(n, func(i int) bool { return truth[i] >= v }), sort.Search(n, func(i int) bool { return truth[i] > v })
		if e := max(float64(below)/float64(n)-quantile, quantile-float64(upto)/float64(n)); e > w.Error() {
			t.Fatalf("query %d: percentile %d is off by %v, not %v", q.Key, percent, e, w.Error())
		}
	}
}

func panesOf(b *Builder, queries []*Query, shares []frame.Share) map[uint64]sketch.Pane {
	panes := map[uint64]sketch.Pane{}
	for i, p := range b.Panes(queries, shares) {
		panes[queries[i].Key] = p
	}
	return panes
}

// variedQueries adds exact queries and minimum speeds to the default mix.
func variedQueries(m *traffic.Model, n int) []*view.Query {
	queries := make([]*view.Query, n)
	for i := range queries {
		queries[i] = queryOf(m, i)
		if i%5 == 0 {
			queries[i].Epsilon = 0
		}
		if i%7 == 0 {
			queries[i].MinSpeed = reading.Speed(1 + 10*i)
		}
	}
	return queries
}

func TestEveryWayToAPaneKeepsTheBound(t *testing.T) {
	m, g := newModel(t, 50, 30_000)
	shares := sharesOf(g, m.Readings(nil, 1000, 0), 3)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
	b, serial := NewBuilder(g, 4), NewBuilder(g, 1)
	var queries []*Query
	for _, q := range variedQueries(m, 100) {
		queries = append(queries, Compile(g, q, nil))
	}
	atOnce, alone := panesOf(b, queries, shares), panesOf(serial, queries, shares)
	early, late := panesOf(b, queries, shares[20:]), panesOf(b, queries, shares[:20])
	for _, q := range queries {
		truth := exactSpeeds(q, shares)
		checkPanes(t, q, truth, atOnce[q.Key])
		checkPanes(t, q, truth, early[q.Key], late[q.Key])
		checkPanes(t, q, truth, q.Pane(nil, shares[:99], shares[99:]))
		if alone[q.Key] != atOnce[q.Key] {
			t.Fatalf("query %d: its pane depends on the number of workers", q.Key)
		}
	}
}

func TestTerritoriesAddUpToTheCity(t *testing.T) {
	m, g := newModel(t, 16, 10_000)
	shares := sharesOf(g, m.Readings(nil, 1000, 0), 1)
	queries := variedQueries(m, 60)
	var parts []map[uint64]sketch.Pane
	for side := range 2 {
		var cells []grid.Cell
		own := slices.DeleteFunc(slices.Clone(shares), func(s frame.Share) bool {
			col, row := g.ColRow(s.Cell)
			return (col+2*row)/30%2 != side
		})
		for _, s := range own {
			cells = append(cells, s.Cell)
		}
		territory := NewTerritory(g, cells)
		var compiled []*Query
		for _, q := range queries {
			if c := Compile(g, q, territory); territory.Overlaps(c.Cover.Bounds()) {
				compiled = append(compiled, c)
			}
		}
		parts = append(parts, panesOf(NewBuilder(g, 1), compiled, own))
	}
	for _, q := range queries {
		whole := Compile(g, q, nil)
		checkPanes(t, whole, exactSpeeds(whole, shares), sketch.Merge(q.Epsilon, parts[0][q.Key], parts[1][q.Key]))
	}
}

func TestAPaneDoesNotDependOnTheOtherQueriesOfThisCallOrTheLast(t *testing.T) {
	m, g := newModel(t, 16, 10_000)
	shares := sharesOf(g, m.Readings(nil, 1000, 0), 1)
	b := NewBuilder(g, 1)
	var queries []*Query
	for _, q := range variedQueries(m, 40) {
		queries = append(queries, Compile(g, q, nil))
	}
	all := b.Panes(queries, shares)
	for first := range queries {
		if fewer := b.Panes(queries[first:], shares); fewer[len(fewer)-1] != all[len(all)-1] {
			t.Fatalf("without the first %d queries, the last one's pane has changed", first)
		}
	}
}

func TestMergeSorts(t *testing.T) {
	lists := rapid.Custom(func(t *rapid.T) []reading.Speed {
		least, n := rapid.IntRange(0, 16000).Draw(t, "least"), rapid.IntRange(1, 200).Draw(t, "length")
		list := make([]reading.Speed, n)
		for i := range list {
			list[i] = reading.Speed(rapid.IntRange(least, int(reading.MaxSpeed)).Draw(t, "speed"))
		}
		slices.Sort(list)
		return list
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := lists.Draw(t, "a"), lists.Draw(t, "b")
		want := append(slices.Sorted(slices.Values(slices.Concat(a, b))), make([]reading.Speed, 40)...)
		for _, merge := range merges {
			got := make([]reading.Speed, len(want))
			merge(got[:len(a)+len(b)], a, b)
			if !slices.Equal(got, want) {
				t.Fatalf("got %v", got)
			}
		}
	})
}

func TestQueriesWithOneAreaKeepTheirOwnBounds(t *testing.T) {
	m, g := newModel(t, 6, 60_000)
	shares := sharesOf(g, m.Readings(nil, 0, 0), 2)
	var tasks []*Task
	epsilons := []float64{0.05, 0, 0.0001, 0.01, 0.01, 0.001}
	const areas = 8
	for key := range areas * 2 * len(epsilons) {
		q := queryOf(m, key%areas)
		q.Key = uint64(key)
		q.Epsilon = epsilons[key/areas/2]
		q.MinSpeed = reading.Speed(key / areas % 2 * 500)
		tasks = append(tasks, new(Task))
		tasks[key].Assign(Compile(g, q, nil), 0)
	}
	for b := NewBuilder(g, 2); len(tasks) > 0; tasks = tasks[2*areas:] {
		b.Build(tasks, shares)
		for _, task := range tasks {
			checkPanes(t, task.query, exactSpeeds(task.query, shares), task.Pane)
		}
		if all := new(subjects).of(tasks); len(all) != 2*areas {
			t.Fatalf("%d areas with two filters are %d subjects", areas, len(all))
		}
	}
}

func TestAQueryForADirectionCountsTheSameReadingsAloneAndAmongMany(t *testing.T) {
	m, g := newModel(t, 6, 20_000)
	m.Attributes = true
	readings := m.Readings(nil, 0, 0)
	for i := range len(readings) / 3 { // any heading, or none
		readings[3*i].Attributes = reading.AttributesOf(reading.Heading(i%361), reading.Class(i%7))
	}
	shares := sharesOf(g, readings, 2)
	shares[len(shares)/2].Attributes = nil
	var queries []*Query
	for n := range 1500 {
		q := rowOf(m.StreetQuery(n, traffic.Mix{}), n)
		q.Epsilon, q.Weight = 0, reading.Weight(n/3%2)
		if n%3 == 0 {
			q.Course, q.Headings = nil, reading.HeadingsOf(n, n+n*7%360)
		}
		queries = append(queries, Compile(g, q, nil))
	}
	b := NewBuilder(g, 2)
	for i, p := range b.Panes(queries, shares) {
		if alone := queries[i].Pane(nil, shares); p.Totals() != alone.Totals() || p.Slack() != alone.Slack() || !slices.Equal(p.Entries(), alone.Entries()) || len(b.sectored.shares) == 0 {
			t.Fatalf("query %d counts %+v, and alone %+v", i, p.Totals(), alone.Totals())
		}
	}
}

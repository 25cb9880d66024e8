package pane

import (
	"cmp"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// delayedOf gives each reading an age, and attributes of which some are not stated.
func delayedOf(g *grid.Grid, readings []reading.Reading, oldest int) []frame.Share {
	random := rand.New(rand.NewPCG(1, 2))
	shares := slices.DeleteFunc(sharesOf(g, readings, 1), func(s frame.Share) bool { return len(s.Speeds) == 0 })
	for i := range shares {
		for j := range shares[i].Speeds {
			shares[i].Ages = append(shares[i].Ages, uint16(1+random.IntN(1+random.IntN(oldest))))
			if i%3 > 0 {
				shares[i].Tags = append(shares[i].Tags, reading.Tag(j%3))
			}
			if random.IntN(10) == 0 {
				shares[i].Attributes[j] &= []reading.Attributes{0, 7, ^reading.Attributes(7)}[random.IntN(3)]
			}
		}
	}
	return shares
}

// ofAges returns the readings whose ages lie in a range, as punctual ones.
func ofAges(shares []frame.Share, youngest, oldest reading.Second) (some []frame.Share) {
	for _, s := range shares {
		kept := frame.Share{Cell: s.Cell}
		for i, age := range s.Ages {
			if youngest <= reading.Second(age) && reading.Second(age) <= oldest {
				kept.Speeds, kept.X, kept.Y, kept.Attributes = append(kept.Speeds, s.Speeds[i]), append(kept.X, s.X[i]), append(kept.Y, s.Y[i]), append(kept.Attributes, s.Attributes[i])
				kept.Tags = append(kept.Tags, s.TagAt(i))
			}
		}
		some = append(some, kept)
	}
	return some
}

// exactQueries have every kind of area, filter and weight.
func exactQueries(m *traffic.Model, g *grid.Grid) (queries []*Query) {
	cars := reading.Classes(0).With(reading.Car)
	north := reading.Headings{First: 300, Last: 60}
	filters := []reading.Filter{{}, {MinSpeed: 500}, {Weight: reading.ByDistance}, {Classes: cars}, {Headings: north}, {Classes: cars, Headings: north, MinSpeed: 1, Weight: reading.ByDistance}, {}}
	for n := range 70 {
		row := queryOf(m, n)
		row.Filter = filters[n%len(filters)]
		if n%5 == 4 {
			row, row.Headings = rowOf(m.StreetQuery(n, traffic.Mix{}), n), reading.Headings{}
			row.Classes = filters[n%len(filters)].Classes
		}
		if n%3 == 1 {
			row.Tags, _ = reading.TagsOf("1")
		}
		row.Epsilon = 0
		queries = append(queries, Compile(g, row, nil))
	}
	return queries
}

// wantSame compares what two exact windows would answer.
func wantSame(t *testing.T, q *Query, got *sketch.Window, want sketch.Pane) {
	t.Helper()
	var wanted sketch.Window
	wanted.Add(want)
	var answers [2]answer.Answer
	spec := view.Spec{Quantiles: []float64{0, 0.01, 0.3, 0.5, 0.9, 0.999, 1}, Thresholds: []reading.Speed{0, 700}, Filter: q.Filter}
	for i, w := range []*sketch.Window{got, &wanted} {
		w.Answer(&spec, &answers[i])
		answers[i].Flow.Fleet = answer.Fleet{}
	}
	if got.Totals() != wanted.Totals() || !reflect.DeepEqual(answers[0], answers[1]) {
		t.Fatalf("query %d with %+v has %+v, and should have %+v", q.Key, q.Filter, answers[0], answers[1])
	}
}

func TestFilingPutsEachDelayedReadingInThePaneOfItsStepOrBin(t *testing.T) {
	m, g := newModel(t, 16, 20_000)
	m.Attributes = true
	const arrival = 10_007
	shares, tiling := delayedOf(g, m.Readings(nil, 1000, 0), 700), NewTiling(g)
	for _, filing := range []Filing{{Base: arrival, Step: 1, Windowed: arrival - 3, Bin: 300}, {Base: arrival - 2, Step: 20, Windowed: 9_940, Bin: 60}, {Base: arrival, Step: 1, Windowed: arrival - 124, OnlyOld: true}} {
		wanted := map[reading.Second][]frame.Share{}
		for from := reading.Second(9_000); from < arrival; {
			to := from + filing.Step
			if from < filing.Windowed {
				to = min(from+cmp.Or(filing.Bin, 1), filing.Windowed)
			}
			if !filing.OnlyOld || from >= filing.Windowed && arrival-from > SettleAge {
				wanted[from] = ofAges(shares, arrival+1-to, arrival-from)
			}
			from = to
		}
		for _, q := range exactQueries(m, g) {
			got := map[reading.Second]*sketch.Window{}
			for from := range wanted {
				got[from] = new(sketch.Window)
			}
			panes := q.File(nil, tiling, []Delayed{{arrival, shares}}, filing)
			if !panes.Within(0) {
				t.Fatalf("query %d has malformed panes", q.Key)
			}
			for age, p := range panes.All {
				got[filing.Base-age].Add(p)
			}
			for from, some := range wanted {
				wantSame(t, q, got[from], q.Pane(nil, some))
			}
		}
	}
}

func TestAWindowSubtractsExactCountsInOtherPortionsThanItAddedThem(t *testing.T) {
	m, g := newModel(t, 16, 250_000)
	m.Attributes = true
	shares, tiling := delayedOf(g, m.Readings(nil, 1000, 0), 130), NewTiling(g)
	byPatch, patches := make([][]*frame.Share, tiling.Patches()), make([]Patch, tiling.Patches())
	for i := range shares {
		byPatch[tiling.PatchOf(shares[i].Cell)] = append(byPatch[tiling.PatchOf(shares[i].Cell)], &shares[i])
	}
	young := make([]*Young, len(byPatch))
	for p := range byPatch {
		patches[p] = Patch(p)
		young[p], _ = tiling.SplitByAge(byPatch[p])
	}
	pile := func(youngest, oldest reading.Second) *Pile {
		p := new(Pile)
		p.Load(tiling, patches, func(list []Slice, in Patch) []Slice { return young[in].AppendSlices(list, youngest, oldest, 0, 1) }, true, 3)
		return p
	}
	all, most, few := pile(1, 500), pile(1, 60), pile(61, 61)
	all.Tally(3)
	most.Tally(1)
	c, rest := GetCounter(), ofAges(shares, 62, SettleAge)
	for _, q := range exactQueries(m, g) {
		var w, settled sketch.Window
		c.Count(all, q, nil)
		w.AddCounts(&c.Counts)
		for _, leaving := range []*Pile{most, few} {
			c.Count(leaving, q, nil)
			w.SubtractCounts(&c.Counts)
		}
		wantSame(t, q, &w, q.Pane(nil, rest))
		c.CountAlone(tiling, q, tiling.OutlineOf(q), func(list []Slice, in Patch) []Slice { return young[in].AppendSlices(list, 62, SettleAge, 0, 1) }, nil)
		settled.Add(c.Pane(c.Builder, 0))
		wantSame(t, q, &settled, q.Pane(nil, rest))
		w.SubtractCounts(&c.Counts)
		wantSame(t, q, &w, sketch.Pane{})
	}
}

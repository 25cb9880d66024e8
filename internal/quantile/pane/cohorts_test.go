package pane

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

func TestACohortsMomentsAreThoseOfItsVehiclesAlone(t *testing.T) {
	m, g := newModel(t, 6, 3000)
	m.Attributes = true
	readings := m.Readings(nil, 0, 0)
	for i, r := range readings {
		readings[i].Attributes = r.Attributes.With(reading.CohortOf(r.Vehicle))
	}
	var queries []*Query
	for n := range 1500 {
		q := rowOf(m.StreetQuery(n, traffic.Mix{}), n)
		if n%10 == 0 {
			q = queryOf(m, n)
		}
		if n%4 == 0 {
			q.Classes = reading.Classes(0).With(reading.Car)
		}
		q.Weight, q.MinSpeed = reading.ByDistance, reading.Speed(500*(n%7/6))
		queries = append(queries, Compile(g, q, nil))
	}
	b, want := NewBuilder(g, 2), make([]reading.Cohorts, len(queries))
	for c := range reading.NumCohorts {
		own := slices.DeleteFunc(slices.Clone(readings), func(r reading.Reading) bool { return int(r.Attributes.Cohort()) != c+1 })
		for i, p := range b.Panes(queries, sharesOf(g, own, 1)) {
			want[i][c] = reading.Moments{Count: p.Count(), Sum: p.Totals().Weight, Squares: p.Totals().Sum}
		}
	}
	shares, dense, sparse := sharesOf(g, readings, 2), 0, 0
	for i, amongMany := range b.Panes(queries, shares) {
		if amongMany.Count() > MostCohortedPerSecond {
			want[i], dense = reading.Cohorts{}, dense+1
		} else if amongMany.Count() > 0 {
			sparse++
		}
		for _, p := range []sketch.Pane{amongMany, queries[i].Pane(nil, shares)} {
			var got reading.Cohorts
			got.AddEncoded(p.Cohorts())
			if got != want[i] {
				t.Fatalf("query %d has %v, and not %v", i, got, want[i])
			}
		}
	}
	if dense == 0 || sparse < 500 {
		t.Errorf("%d panes are dense, and %d sparse", dense, sparse)
	}
}

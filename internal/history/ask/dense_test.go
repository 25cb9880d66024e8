package ask_test

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Only busy cells are ordered by heading, and have row groups of their own, of which some columns are passed over.
func TestBusyCellsAreCountedExactlyForAnyAreaFilterAndPeriod(t *testing.T) {
	const first, bin, bins, delay reading.Second = 1799020800, 10, 4, 3
	file := traffic.NewCity(3, 1)
	file.HistoryBinS, file.LaterGracesMS = int(bin), []int{500 + int(delay.Millis())}
	var v view.View
	must(0, v.Apply(&view.Update{Cluster: &view.Cluster{ID: "c", City: file, First: first, Archive: view.Archive{Days: 1, Before: first + bins*bin}}}))
	s, model := ask.SourceOf(&v, &memfiles.Store{}, slog.Default(), (first+past.Hour).Millis(), nil), traffic.New(v.City, 10_000, 1)
	model.Attributes = true
	var all []reading.Reading
	for from := first; from < first+bins*bin; from += bin {
		var due []reading.Reading
		for second := from; second < from+bin; second++ {
			due = model.Readings(due, second, 0)
		}
		for i := 0; i < len(due) && from != first+bin; i++ {
			due[i].Tag = reading.Tag(due[i].Vehicle % 40 / 38 * (1 + due[i].Vehicle%2))
		}
		isLate := func(speed reading.Speed) bool { return from > first && speed%7 == 1 }
		for _, b := range past.Blocks(v.City, from, from+bin, due) {
			for _, c := range b.Cells {
				for i := range c.Rows {
					if isLate(c.Rows[i].Speed) {
						c.Rows[i].Age = uint16(delay)
					}
				}
			}
			must(0, s.Archive.Write(t.Context(), b))
		}
		for _, r := range due {
			if isLate(r.Speed) {
				r.Time -= delay.Millis()
			}
			all = append(all, r)
		}
	}

	steps := must(history.NewPeriod(&api.HistoryRequest{FromMS: first.Millis(), ToMS: (first + 3*bin).Millis(), StepS: int64(bin)}, int(bin)))
	counted, unjudged, queries := 0, 0, long.Choose(48, 96)
	for n := range queries {
		if n == queries/2 {
			must(0, s.Archive.Compact(t.Context(), first+past.Hour))
		}
		q := []traffic.Query{model.StreetQuery(n/2, traffic.Mix{}), model.Query(n, traffic.Mix{Cells: 20})}[n%2].Request()
		q.Quantiles, q.Weight, q.MinSpeedMPS = []float64{1}, "", float64(n%5/4)
		if n%2 == 1 {
			q.HeadingDeg, q.Classes = [][]int{nil, nil, {300, 20}, {90, 91}}[n/2%4], [][]string{nil, nil, {"bus", "other"}}[n/2%3]
		}
		if n%7 == 3 {
			q.Tags = []string{"1"}
		}
		truth, compiled := must(audit.NewQuery(q, api.Registered{})), must(httpapi.Compile("q", q, v.City))
		filter, box := truth.Filter(), area.Bounds(compiled.Area)
		own := slices.DeleteFunc(slices.Clone(all), func(r reading.Reading) bool {
			return !box.Contains(r.Position) || float64(r.Speed) < 100*q.MinSpeedMPS || !truth.Area.Contains(r.Position) || filter != nil && !filter(r.Position, audit.StatedBy(r))
		})
		counted += len(own)
		headless := slices.DeleteFunc(slices.Clone(all), func(r reading.Reading) bool {
			return !compiled.NeedsHeading() || r.Attributes.Heading() != reading.NoHeading || !compiled.Classes.Has(r.Attributes.Class()) || !compiled.Tags.Has(r.Tag) ||
				!box.Contains(r.Position) || float64(r.Speed) < 100*q.MinSpeedMPS || !truth.Area.Contains(r.Position)
		})
		unjudged += len(headless)
		for _, p := range []ask.Period{ask.Window{Start: first, End: first + bins*bin - delay}, ask.Window{Start: first + 4, End: first + 27}, steps} {
			for step, a := range must(s.Answer(t.Context(), ask.Question{Query: &compiled, Period: p}, func(float64) {})) {
				var count, standing uint64
				var fastest reading.Speed
				from, to := p.Span(step)
				for _, r := range own {
					if from <= r.Second() && r.Second() < to {
						count, standing, fastest = count+1, standing+uint64(1-min(r.Speed, 1)), max(fastest, r.Speed)
					}
				}
				within := slices.DeleteFunc(slices.Clone(headless), func(r reading.Reading) bool { return r.Second() < from || r.Second() >= to })
				if a.Unjudged.Heading != uint64(len(within)) {
					t.Fatalf("query %d from %d to %d has %d readings without a heading: %+v", n, from-first, to-first, len(within), a)
				}
				if !a.Complete() || a.Count != count || a.Standing != standing || count > 0 && a.Values[0].Speed != fastest {
					t.Fatalf("query %d from %d to %d has %d readings, %d standing, and at most %d: %+v", n, from-first, to-first, count, standing, fastest, a)
				}
			}
		}
	}
	if counted < len(all) || unjudged == 0 {
		t.Errorf("the areas have only %d readings, and %d without a heading", counted, unjudged)
	}
}

package main

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// These benchmarks are of the profiles' large queries, and give the sizes in docs/history.md. Run them with -run - -bench History -benchtime 3x.

const sampleS, binsPerDay = 300, 288

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// sampleBins returns one real bin for each query of the profile city, with so many streets, and the queries' bounds.
// The panes spend a share of each bound.
func sampleBins(streets int, share float64) (bins []history.Bin, bounds []float64) {
	c, workers := must(city.New(traffic.NewCity(400, 1))), runtime.GOMAXPROCS(0)
	model, builder := traffic.New(c, 2_000_000, 1), pane.NewBuilder(&c.Grid, workers)
	var queries []*pane.Query
	model.Attributes = streets > 0
	for n := range 5000 + streets {
		drawn := model.Query(n%5000, traffic.Mix{})
		if n >= 5000 {
			drawn = model.StreetQuery(n-5000, traffic.Mix{})
		}
		q := must(httpapi.Compile(drawn.ID, drawn.Request(), c))
		bins, bounds = append(bins, history.Bin{Query: q.ID, Generation: uint64(n + 1), Seconds: sampleS, Observed: 1}), append(bounds, q.Epsilon)
		q.Key, q.Epsilon = uint64(n), share*q.Epsilon
		queries = append(queries, pane.Compile(&c.Grid, &q, nil))
	}
	sums := make([][]sketch.Pane, len(bins))
	for first := 0; first < sampleS; first += workers {
		seconds := make([][]frame.Share, min(workers, sampleS-first))
		parallel.For(workers, len(seconds), func(i int) {
			seconds[i] = sharesOf(&c.Grid, model.Readings(nil, reading.Second(1_800_000_000+first+i), 0))
		})
		for _, shares := range seconds {
			for i, p := range builder.Panes(queries, shares) {
				sums[i] = append(sums[i], p)
			}
		}
		parallel.For(workers, len(sums), func(i int) { sums[i] = []sketch.Pane{sketch.Merge(0, sums[i]...)} })
	}
	for i := range bins {
		bins[i].Fill(sketch.Merge(bounds[i], sums[i]...))
	}
	return bins, bounds
}

func sharesOf(g *grid.Grid, readings []reading.Reading) []frame.Share {
	slices.SortFunc(readings, func(a, b reading.Reading) int { return int(a.Speed) - int(b.Speed) })
	shares := make([]frame.Share, g.Cells())
	for _, r := range readings {
		cell, x, y := g.Locate(r.Position)
		s := &shares[cell]
		*s = frame.Share{Cell: cell, Slots: reading.AllSlots, Speeds: append(s.Speeds, r.Speed), X: append(s.X, x), Y: append(s.Y, y), Attributes: append(s.Attributes, r.Attributes)}
	}
	return slices.DeleteFunc(shares, func(s frame.Share) bool { return s.Slots == 0 })
}

func bytesIn(dir string) (bytes int64) {
	filepath.WalkDir(dir, func(_ string, e fs.DirEntry, _ error) error { bytes += must(e.Info()).Size(); return nil })
	return bytes
}

// BenchmarkHistorySize writes one bin of every query, and scales that to a day.
func BenchmarkHistorySize(b *testing.B) {
	for _, c := range []struct {
		profile string
		streets int
		share   float64
	}{{"city", 0, 1}, {"city", 0, 7.0 / 8}, {"city", 0, 3.0 / 4}, {"streets", 100_000, 1}, {"streets", 100_000, 7.0 / 8}} {
		b.Run(fmt.Sprint(c.profile, "/pane-share=", c.share), func(b *testing.B) {
			bins, _ := sampleBins(c.streets, c.share)
			dir, entries := b.TempDir(), 0
			for b.Loop() {
				must(0, (&history.History{Store: store.Folder(dir), Cluster: "c"}).Write(b.Context(), bins))
			}
			for _, bin := range bins {
				entries += len(bin.Speeds)
			}
			b.ReportMetric(float64(bytesIn(dir))*binsPerDay/1e6, "MB/day")
			b.ReportMetric(float64(entries)/float64(len(bins)), "entries/bin")
		})
	}
}

// BenchmarkHistoryReads asks a real gateway. Its store has a day of all the queries of the profile city, and a year of the first twenty.
// Their bins are those of one real five minutes, dealt round among the queries that have the same bound.
func BenchmarkHistoryReads(b *testing.B) {
	const yearQueries = 20
	ctx, dir := b.Context(), b.TempDir()
	running := must(cluster.Start(ctx, cluster.Config{City: must(city.New(harness.SmallCity())), Dir: dir}))
	defer running.Stop()
	gateways := must(client.New(must(running.Manifest().Options())))
	box := must(gateways.City(ctx)).BBox
	sample, bounds := sampleBins(0, 7.0/8)
	alike := map[float64][]history.Bin{}
	queries := make([]api.Registered, len(sample))
	parallel.For(32, len(queries), func(i int) {
		q := api.Query{Area: api.Box(box[0], box[1], box[0]+1e-4, box[1]+1e-4), Quantiles: []float64{0.5, 0.85}, WindowS: 60, RefreshS: 60, Epsilon: bounds[i]}
		queries[i] = must(gateways.PutQuery(ctx, sample[i].Query, q))
	})
	for i, bin := range sample {
		alike[bounds[i]] = append(alike[bounds[i]], bin)
	}
	slices.SortFunc(queries, func(a, b api.Registered) int { return int(a.Generation - b.Generation) })
	kept := &history.History{Store: store.Folder(filepath.Join(dir, "history")), Cluster: must(gateways.Status(ctx)).Cluster}
	today := time.Now().UTC().Truncate(24 * time.Hour)
	var writing errgroup.Group
	writing.SetLimit(runtime.GOMAXPROCS(0))
	write := func(queries []api.Registered, daysAgo int) {
		writing.Go(func() error {
			var bins []history.Bin
			for _, q := range queries {
				for n := range binsPerDay {
					bin := alike[q.Epsilon][(int(q.Generation)+n+daysAgo)%len(alike[q.Epsilon])]
					bin.Query, bin.Generation, bin.StartMS = q.ID, q.Generation, today.AddDate(0, 0, -daysAgo).UnixMilli()+int64(n)*sampleS*1000
					bins = append(bins, bin)
				}
			}
			return kept.Write(ctx, bins)
		})
	}
	for some := range slices.Chunk(queries, 250) {
		write(some, 1)
	}
	for daysAgo := 2; daysAgo <= 365; daysAgo++ {
		write(queries[:yearQueries], daysAgo)
	}
	must(0, writing.Wait())

	ask := func(name string, days int, r api.HistoryRequest) {
		r.FromMS, r.ToMS = today.AddDate(0, 0, -days).UnixMilli(), today.UnixMilli()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if answers := must(gateways.History(ctx, r)); answers[0].Status != api.OK || answers[len(answers)-1].Status != api.OK {
					b.Fatal(answers[0], answers[len(answers)-1])
				}
			}
		})
	}
	for _, epsilon := range []float64{0.01, 0.001} {
		if i := slices.IndexFunc(queries[:yearQueries], func(q api.Registered) bool { return q.Epsilon == epsilon }); i >= 0 {
			ask(fmt.Sprint("a-year-of-one/epsilon=", epsilon), 365, api.HistoryRequest{Queries: []string{queries[i].ID}})
			ask(fmt.Sprint("a-year-of-one-by-hour/epsilon=", epsilon), 365, api.HistoryRequest{Queries: []string{queries[i].ID}, StepS: 3600})
		}
	}
	ask("a-day-of-all", 1, api.HistoryRequest{})
	ask("a-day-of-all-by-hour", 1, api.HistoryRequest{StepS: 3600})
}

package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	shapes "github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// These benchmarks give the figures of docs/archive.md. Run them with -run - -bench Archive -benchtime 3x.

var (
	archiveHours = flag.Int("archive-hours", 6, "how many hours BenchmarkArchiveReads makes")
	duckDB       = flag.String("duckdb", "", "a Python that has DuckDB, which BenchmarkArchiveReads then times on the same files")
)

// fillArchive writes some seconds of traffic as mergers would, and compacts them.
func fillArchive(a *archive.Archive, model *traffic.Model, from, to reading.Second) (readings int) {
	piece := a.City.ArchivePiece()
	counts := make([]int, (to-from)/piece)
	parallel.For(runtime.GOMAXPROCS(0), len(counts), func(i int) {
		start := from + reading.Second(i)*piece
		var all []reading.Reading
		for second := start; second < start+piece; second++ {
			all = model.Readings(all, second, 0)
		}
		for _, block := range past.Blocks(a.City, start, start+piece, all) {
			must(0, a.Write(context.Background(), block))
		}
		counts[i] = len(all)
	})
	must(0, a.Compact(context.Background(), to+past.Hour))
	for _, n := range counts {
		readings += n
	}
	return readings
}

// BenchmarkArchiveSize writes an hour of a small fleet, and ten minutes at the density of the profile city.
func BenchmarkArchiveSize(b *testing.B) {
	for _, c := range []struct {
		rate       int
		attributes bool
	}{{20_000, false}, {20_000, true}, {500, false}, {500, true}} {
		b.Run(fmt.Sprintf("rate=%d/attributes=%v", c.rate, c.attributes), func(b *testing.B) {
			for b.Loop() {
				dir := b.TempDir()
				a := &archive.Archive{Store: store.Folder(dir), City: must(city.New(traffic.NewCity(4, 1)))}
				model := traffic.New(a.City, c.rate, 1)
				model.Attributes = c.attributes
				readings := fillArchive(a, model, 1_800_000_000, 1_800_000_000+min(past.Hour, reading.Second(12_000_000/c.rate)))
				b.ReportMetric(float64(bytesIn(dir))/float64(readings), "bytes/reading")
			}
		})
	}
}

// BenchmarkArchiveReads asks a real gateway about some hours of 10,000 readings a second, and scales that to a month.
// The areas are boxes, so that DuckDB needs no geometry, and can pass over row groups by their statistics.
func BenchmarkArchiveReads(b *testing.B) {
	ctx, dir, file := b.Context(), b.TempDir(), harness.City(8)
	file.ArchiveDays = 30
	c := must(city.New(file))
	running := must(cluster.Start(ctx, cluster.Config{City: c, Dir: dir}))
	defer running.Stop()
	gateways := must(client.New(must(running.Manifest().Options())))
	a := &archive.Archive{Store: store.Folder(filepath.Join(dir, "history")), Cluster: must(gateways.Status(ctx)).Cluster, City: c}
	model := traffic.New(c, 10_000, rand.Uint64())
	model.Attributes = true
	to := past.HourOf(reading.Second(time.Now().Unix())) - past.Hour
	from := to - reading.Second(*archiveHours)*past.Hour
	fillArchive(a, model, from, to)
	for i, drawn := range []traffic.Query{model.StreetQuery(0, traffic.Mix{}), model.StreetQuery(1, traffic.Mix{}), model.StreetQuery(2, traffic.Mix{}), model.Query(0, traffic.Mix{Cells: 100})} {
		name := fmt.Sprint([]string{"street", "district"}[i/3], "-", i%3)
		box := shapes.Bounds(must(httpapi.Compile(drawn.ID, drawn.Request(), c)).Area)
		degrees := box.Degrees()
		q := api.Question{Area: api.Box(degrees[0], degrees[1], degrees[2], degrees[3]), Quantiles: []float64{0.85}, Period: api.Period{FromMS: from.Millis(), ToMS: to.Millis()}}
		var answer api.Answer
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				answer = must(gateways.AskPeriod(ctx, q, nil))[0]
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*720/float64(*archiveHours), "s/month")
			b.ReportMetric(float64(answer.Count), "readings")
		})
		b.Run(name+"-duckdb", func(b *testing.B) {
			if *duckDB == "" {
				b.Skip("needs -duckdb")
			}
			const script = `import duckdb, sys, time
duckdb.execute(f"SET threads = {sys.argv[2]}")
times = []
for _ in range(3):
    began = time.perf_counter()
    row = duckdb.execute(sys.argv[1]).fetchone()
    times.append(time.perf_counter() - began)
print(min(times), *row)`
			sql := fmt.Sprintf(`WITH s AS (SELECT speed_cmps AS v, count(*) AS n FROM read_parquet('%s/history/*/_archive/day=*/*/*.parquet')
				WHERE lon_e7 BETWEEN %d AND %d AND lat_e7 BETWEEN %d AND %d GROUP BY v)
				SELECT max(upto), min(v) FROM (SELECT v, sum(n) OVER (ORDER BY v) AS upto, sum(n) OVER () AS total FROM s) WHERE upto >= 0.85 * total`,
				dir, box.Min.X, box.Max.X, box.Min.Y, box.Max.Y)
			var seconds, count, speed float64
			must(fmt.Sscan(string(must(exec.Command(*duckDB, "-c", script, sql, fmt.Sprint(runtime.GOMAXPROCS(0))).Output())), &seconds, &count, &speed))
			if uint64(count) != answer.Count || speed/100 != answer.Values[0].SpeedMPS {
				b.Errorf("DuckDB has %v readings and %v cm/s, and the answer is %+v", count, speed, answer)
			}
			b.ReportMetric(seconds*720/float64(*archiveHours), "s/month")
		})
	}
}

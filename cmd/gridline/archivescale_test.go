package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	shapes "github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// These benchmarks give the figures of journal/archive.md, which has their commands. They check each answer against the traffic that was made.

var (
	archiveHours  = flag.Int("archive-hours", 6, "how many hours BenchmarkArchiveReads makes")
	archiveSeed   = flag.Uint64("archive-seed", rand.Uint64N(1e6), "of the streets and the traffic")
	archiveBucket = flag.Duration("archive-bucket", 0, "keep the archive in a bucket whose every request takes so long, and not in a folder")
	archiveLive   = flag.String("archive-live", "", "for BenchmarkArchiveLastHour: the folder of a cluster that has had an hour of load, at a rate of 100000 and with that seed")
	duckDB        = flag.String("duckdb", "", "a Python that has DuckDB, which BenchmarkArchiveReads then times on the same files")
)

// fillArchive writes some seconds of traffic as mergers would, and compacts them. It also counts that traffic for some places.
func fillArchive(a *archive.Archive, model *traffic.Model, from, to reading.Second, places []*askedPlace) int64 {
	piece := a.City.ArchivePiece()
	var readings atomic.Int64
	parallel.For(runtime.GOMAXPROCS(0), int((to-from)/piece), func(i int) {
		start := from + reading.Second(i)*piece
		var all []reading.Reading
		for second := start; second < start+piece; second++ {
			all = model.Readings(all, second, 0)
		}
		for _, block := range past.Blocks(a.City, start, start+piece, all) {
			must(0, a.Write(context.Background(), block))
		}
		for _, p := range places {
			p.count(all)
		}
		readings.Add(int64(len(all)))
	})
	must(0, a.Compact(context.Background(), to+past.Hour))
	return readings.Load()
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
				readings := fillArchive(a, model, 1_800_000_000, 1_800_000_000+min(past.Hour, reading.Second(12_000_000/c.rate)), nil)
				b.ReportMetric(float64(bytesIn(dir))/float64(readings), "bytes/reading")
			}
		})
	}
}

// An askedPlace is a question, and how many readings of each speed it should count.
type askedPlace struct {
	name string
	api.Question
	box    grid.Box
	area   *audit.Area
	filter func(client.Position, audit.Stated) bool
	speeds [reading.MaxSpeed + 1]atomic.Uint64
}

func newAskedPlace(name string, q api.Query, c *city.City) *askedPlace {
	q.Quantiles, q.WindowS, q.RefreshS, q.Weight, q.Classes = []float64{0.85}, 1, 1, "", nil
	truth := must(audit.NewQuery(q, api.Registered{}))
	return &askedPlace{
		name: name, Question: api.Question{Area: q.Area, WidthM: q.WidthM, Quantiles: q.Quantiles, Measures: q.Measures},
		box: shapes.Bounds(must(httpapi.Compile("q", q, c)).Area), area: truth.Area, filter: truth.Filter(),
	}
}

func (p *askedPlace) count(readings []reading.Reading) {
	var speeds [reading.MaxSpeed + 1]uint64
	for i := range readings {
		if r := &readings[i]; p.box.Contains(r.Position) && p.area.Contains(r.Position) && (p.filter == nil || p.filter(r.Position, audit.StatedBy(*r))) {
			speeds[r.Speed]++
		}
	}
	for speed, n := range speeds {
		if n > 0 {
			p.speeds[speed].Add(n)
		}
	}
}

func (p *askedPlace) total() (n uint64) {
	for speed := range p.speeds {
		n += p.speeds[speed].Load()
	}
	return n
}

func (p *askedPlace) check(b *testing.B, count uint64, p85 float64) {
	total, speed := p.total(), -1
	for upTo := uint64(0); 100*upTo < 85*total; upTo += p.speeds[speed].Load() {
		speed++
	}
	if count != total || p85 != float64(speed)/100 {
		b.Errorf("%d readings and %v m/s, but the traffic has %d and %d cm/s", count, p85, total, speed)
	}
}

// placesToAsk ranks a thousand streets, each in one direction, by their traffic. It returns the median, the 900th and the busiest,
// each followed by its bounding box, and then the square kilometre around the busiest.
func placesToAsk(model *traffic.Model, c *city.City) (places []*askedPlace) {
	var sample []reading.Reading
	for second := reading.Second(1_800_000_000); len(sample) < 100_000; second++ {
		sample = model.Readings(sample, second, 0)
	}
	streets, totals := make([]*askedPlace, 1000), map[*askedPlace]uint64{}
	for i := range streets {
		streets[i] = newAskedPlace("", model.StreetQuery(i, traffic.Mix{}).Request(), c)
		streets[i].count(sample)
		totals[streets[i]] = streets[i].total()
		clear(streets[i].speeds[:])
	}
	slices.SortStableFunc(streets, func(a, b *askedPlace) int { return cmp.Compare(totals[a], totals[b]) })
	var d [4]float64
	for i, street := range []*askedPlace{streets[499], streets[899], streets[999]} {
		street.name, d = []string{"median", "busy", "busiest"}[i], street.box.Degrees()
		places = append(places, street, newAskedPlace(street.name+"-box", api.Query{Area: api.Box(d[0], d[1], d[2], d[3])}, c))
	}
	lon, lat := (d[0]+d[2])/2, (d[1]+d[3])/2
	return append(places, newAskedPlace("district", api.Query{Area: api.Box(lon-0.0075, lat-0.0045, lon+0.0075, lat+0.0045)}, c))
}

// BenchmarkArchiveReads asks a real gateway about some hours of 10,000 readings a second, and scales that to a month.
// DuckDB gets only the boxes, for which it needs no geometry, and can pass over row groups by their statistics.
func BenchmarkArchiveReads(b *testing.B) {
	ctx, dir, file := b.Context(), b.TempDir(), harness.City(8)
	file.ArchiveDays = 30
	c, location, slow, requests := must(city.New(file)), filepath.Join(dir, "history"), new(atomic.Bool), new(atomic.Int64)
	if *archiveBucket > 0 {
		buckets := s3mem.New()
		must(0, buckets.CreateBucket("traffic"))
		s3 := gofakes3.New(buckets).Server()
		server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests.Add(1)
			if slow.Load() {
				time.Sleep(*archiveBucket)
			}
			s3.ServeHTTP(w, r)
		}))
		defer server.Close()
		for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "here", "AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret"} {
			b.Setenv(name, value)
		}
		location = "s3://traffic/gridline"
	}
	running := must(cluster.Start(ctx, cluster.Config{City: c, Dir: dir, HistoryStore: location}))
	defer running.Stop()
	gateways := must(client.New(must(running.Manifest().Options())))
	model := traffic.New(c, 10_000, *archiveSeed)
	model.Attributes = true
	places, to := placesToAsk(model, c), past.HourOf(reading.Second(time.Now().Unix()))-past.Hour
	from, toMonth := to-reading.Second(*archiveHours)*past.Hour, 720/float64(*archiveHours)
	fillArchive(&archive.Archive{Store: must(store.Open(location)), Cluster: must(gateways.Status(ctx)).Cluster, City: c}, model, from, to, places)
	slow.Store(true)
	fmt.Println("seed:", *archiveSeed)
	for _, p := range places {
		p.Period = api.Period{FromMS: from.Millis(), ToMS: to.Millis()}
		b.Run(p.name, func(b *testing.B) {
			requests.Store(0)
			for b.Loop() {
				answer := must(gateways.AskPeriod(ctx, p.Question, nil))[0]
				p.check(b, answer.Count, answer.Values[0].SpeedMPS)
			}
			b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)*toMonth, "s/month")
			b.ReportMetric(float64(p.total())/float64(to-from), "readings/s")
			if *archiveBucket > 0 {
				b.ReportMetric(float64(requests.Load())/float64(b.N)*toMonth, "requests/month")
			}
		})
		if *duckDB != "" && !p.Area.IsLine() {
			b.Run(p.name+"-duckdb", func(b *testing.B) { b.ReportMetric(p.timeDuckDB(b, location)*toMonth, "s/month") })
		}
	}
}

// timeDuckDB returns the seconds of the best of three runs.
func (p *askedPlace) timeDuckDB(b *testing.B, folder string) (seconds float64) {
	const script = `import duckdb, sys, time
duckdb.execute(f"SET threads = {sys.argv[2]}; SET enable_progress_bar = false")
times = []
for _ in range(3):
    began = time.perf_counter()
    row = duckdb.execute(sys.argv[1]).fetchone()
    times.append(time.perf_counter() - began)
print(min(times), *row)`
	sql := fmt.Sprintf(`WITH s AS (SELECT speed_cmps AS v, count(*) AS n FROM read_parquet('%s/*/_archive/day=*/*/*.parquet')
		WHERE lon_e7 BETWEEN %d AND %d AND lat_e7 BETWEEN %d AND %d GROUP BY v)
		SELECT max(upto), min(v) FROM (SELECT v, sum(n) OVER (ORDER BY v) AS upto, sum(n) OVER () AS total FROM s) WHERE upto >= 0.85 * total`,
		folder, p.box.Min.X, p.box.Max.X, p.box.Min.Y, p.box.Max.Y)
	var count, speed float64
	must(fmt.Sscan(string(must(exec.Command(*duckDB, "-c", script, sql, fmt.Sprint(runtime.GOMAXPROCS(0))).Output())), &seconds, &count, &speed))
	p.check(b, uint64(count), speed/100)
	return seconds
}

// BenchmarkArchiveLastHour asks just before a bin ends, when the most readings are in no file yet.
func BenchmarkArchiveLastHour(b *testing.B) {
	if *archiveLive == "" {
		b.Skip("needs -archive-live")
	}
	ctx, gateways := b.Context(), must(client.New(must(must(cluster.ReadManifest(*archiveLive)).Options())))
	c := must(load.CityOf(must(gateways.City(ctx))))
	model := traffic.New(c, 100_000, *archiveSeed)
	model.Attributes = true
	places, piece := placesToAsk(model, c), c.ArchivePiece()
	const lead = 30
	end := (reading.Second(time.Now().Unix())+lead)/piece*piece + piece - lead
	time.Sleep(time.Until(time.Unix(int64(end)+2, 0)))
	answers := map[*askedPlace][]api.Answer{}
	for _, p := range places {
		p.WindowS, p.EndMS = int(past.Hour), end.Millis()
		b.Run(p.name, func(b *testing.B) {
			for b.Loop() {
				answers[p] = append(answers[p], must(gateways.Ask(ctx, p.Question)))
			}
			b.ReportMetric(float64(answers[p][0].Count), "readings")
		})
	}
	parallel.For(runtime.GOMAXPROCS(0), int(past.Hour), func(i int) {
		sent := model.Readings(nil, end-1-reading.Second(i), 0)
		for p := range answers {
			p.count(sent)
		}
	})
	for p, all := range answers {
		for _, answer := range all {
			p.check(b, answer.Count, answer.Values[0].SpeedMPS)
		}
	}
}

package main

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A pool is made-up bins for each busyness, from which the streets' are drawn.
type pool [len(busyness)][4000]api.ImportedBin

func newPool() *pool {
	p, random := new(pool), rand.New(rand.NewPCG(*seed, 0))
	for kind := range p {
		for i := range p[kind] {
			counts := map[uint16]uint32{}
			for range random.IntN(2*busyness[kind] + 1) {
				counts[drawSpeed(random)]++
			}
			b := &p[kind][i]
			for _, speed := range slices.Sorted(maps.Keys(counts)) {
				b.SpeedsCMPS, b.Counts = append(b.SpeedsCMPS, speed), append(b.Counts, counts[speed])
			}
		}
	}
	return p
}

// draw returns where in the pool a street's bin is.
func (p *pool) draw(street int, startMS int64) (kind, i int) {
	return street % len(p), int(rand.NewPCG(*seed<<32+uint64(street), uint64(startMS)).Uint64() % uint64(len(p[0])))
}

// each visits a street's readings of a period.
func (p *pool) each(street int, fromMS, toMS int64, visit func(speed uint16, count uint64)) {
	for ms := fromMS; ms < toMS; ms += binMS {
		kind, i := p.draw(street, ms)
		for j, speed := range p[kind][i].SpeedsCMPS {
			visit(speed, uint64(p[kind][i].Counts[j]))
		}
	}
}

// fill writes the bins as compaction leaves them, since importing a year would take hours.
func fill() {
	r := start("filled")
	defer r.stop()
	p, q, end := newPool(), &view.Query{}, endMS()
	q.Epsilon, q.Weight = r.queries[0].Epsilon, reading.ByDistance
	made := make([][]history.Bin, len(p))
	for kind := range p {
		for i := range p[kind] {
			made[kind] = append(made[kind], must(history.Imported(q, &p[kind][i], binMS/1000, 0)))
		}
	}
	kept := &history.History{Store: store.Folder(filepath.Join(r.dir, "history")), Cluster: must(r.Status(ctx)).Cluster, Log: slog.Default()}
	parallel.For(runtime.GOMAXPROCS(0), *days, func(ago int) {
		bins := make([]history.Bin, 0, len(r.queries)*dayMS/binMS)
		for street, q := range r.queries {
			for ms := end - int64(ago+1)*dayMS; ms < end-int64(ago)*dayMS; ms += binMS {
				kind, i := p.draw(street, ms)
				b := made[kind][i]
				b.Query, b.Generation, b.StartMS = q.ID, q.FirstGeneration, ms
				bins = append(bins, b)
			}
		}
		must(0, kept.Write(ctx, bins))
	})
	type summer interface {
		Sum(context.Context, time.Time) error
	}
	if s, ok := any(kept).(summer); ok { // as a gateway would within minutes
		began := time.Now()
		must(0, s.Sum(ctx, began))
		fmt.Printf("summing took %.1f seconds\n", time.Since(began).Seconds())
	}
}

func askPeriod() {
	r := start("filled")
	defer r.stop()
	request, began := api.HistoryRequest{FromMS: endMS() - int64(*days)*dayMS, ToMS: endMS()}, time.Now()
	for _, q := range r.queries {
		request.Queries = append(request.Queries, q.ID)
	}
	answers := must(r.History(ctx, request))
	took, p := time.Since(began), newPool()
	parallel.For(runtime.GOMAXPROCS(0), len(r.queries), func(street int) {
		var weights [reading.MaxSpeed + 2]uint64 // below each speed
		var count uint64
		p.each(street, request.FromMS, request.ToMS, func(speed uint16, n uint64) { count, weights[speed+1] = count+n, weights[speed+1]+n*uint64(speed) })
		for speed := 1; speed < len(weights); speed++ {
			weights[speed] += weights[speed-1]
		}
		a, all := &answers[street], float64(weights[len(weights)-1])
		expect(a.Status == api.OK && a.Count == count && a.Error <= a.Epsilon, "%+v has %d readings", a, count)
		for _, v := range a.Values {
			speed := int(math.Round(100 * v.SpeedMPS))
			expect(float64(weights[speed])/all-a.Error <= v.Quantile && v.Quantile <= float64(weights[speed+1])/all+a.Error, "%+v is outside its bound", a)
		}
	})
	fmt.Printf("%d answers are right; %.2f seconds\n", len(answers), took.Seconds())
}

func saveWeek() {
	const stepMS, steps = 900_000, 7 * dayMS / 900_000
	r, path, from := start("filled"), filepath.Join(*dir, "week."+*format), endMS()-7*dayMS
	defer r.stop()
	defer os.Remove(path)
	date := func(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.DateOnly) }
	took := r.run("history", "*", "--from", date(from), "--to", date(endMS()), "--step", "15m", "--tz", "UTC", "-o", path)
	if *format != "csv" {
		fmt.Println("not checked;", took)
		return
	}
	file, p, rows := csv.NewReader(must(os.Open(path))), newPool(), 0
	column := slices.Index(must(file.Read()), "readings")
	for row, err := file.Read(); err != io.EOF; row, err = file.Read() {
		street, ms, count := rows/steps, from+int64(rows%steps)*stepMS, uint64(0)
		p.each(street, ms, ms+stepMS, func(_ uint16, n uint64) { count += n })
		expect(must(row, err)[0] == r.queries[street].ID && row[column] == strconv.FormatUint(count, 10), "%q has %d readings", row, count)
		rows++
	}
	expect(rows == steps*len(r.queries), "there are %d rows", rows)
	fmt.Printf("the counts of %d rows are right; %s\n", rows, took)
}

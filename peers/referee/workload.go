package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/bench"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A workload is the traffic and the standing queries of a run. Queries are known by their place in the list.
type workload struct {
	*Options
	rate    int
	begins  atomic.Int64 // the run's first second, or 0 until that is known
	model   *traffic.Model
	lateS   int
	source  func() load.Source // of depot, in the seconds that are played
	grid    grid.Grid          // of the job's index, which need not be the city's
	queries []traffic.Query
	audited []*audit.Query
}

func newWorkload(o *Options) (*workload, error) {
	p, _ := bench.Named("city")
	p.Stations, p.Rate = o.Stations, 5000*o.Stations
	if o.Depot {
		p, _ = bench.Named("depot")
		o.Stations = p.Stations
	}
	p.Seed, p.Seconds, p.Rate = o.Seed, o.Seconds, cmp.Or(o.Rate, p.Rate)
	file := traffic.NewCityOf(cmp.Or(p.Gathered, p.Stations), p.Stations, o.Seed)
	file.LateS = p.LateS
	c, err := city.New(file)
	if err != nil {
		return nil, err
	}
	model, query, source := p.Workload(c)
	w := &workload{Options: o, rate: p.Rate, lateS: p.LateS, model: model}
	w.source = func() load.Source { return source(reading.SecondOf(o.OriginMS)) }
	if w.grid, err = grid.New(c.Grid.Box, o.CellM); err != nil {
		return nil, err
	}
	for n := range o.Queries {
		q := query(n)
		audited, err := audit.NewQuery(q.Request(), api.Registered{ID: q.ID})
		if err != nil {
			return nil, err
		}
		w.queries, w.audited = append(w.queries, q), append(w.audited, audited)
	}
	return w, nil
}

func (w *workload) start() reading.Second { return reading.Second(w.begins.Load()) }

// wait returns for how many seconds a query waits for late readings.
func (w *workload) wait(query int) int { return max(0, w.queries[query].GraceMS-graceMS) / 1000 }

// played returns the model's second whose readings are sent in a second of the run.
func (w *workload) played(second reading.Second) reading.Second {
	return reading.SecondOf(w.OriginMS) + second - w.start()
}

// write leaves in dir all that the job is told beforehand.
func (w *workload) write(dir string) (err error) {
	table := func(name string, rows func(out *bufio.Writer)) {
		file, failure := os.Create(filepath.Join(dir, name))
		if failure == nil {
			out := bufio.NewWriter(file)
			rows(out)
			failure = errors.Join(out.Flush(), file.Close())
		}
		err = errors.Join(err, failure)
	}
	loads, speeds := w.survey()
	covers := make([]cover, len(w.queries))
	var cutting sync.WaitGroup
	for i, q := range w.queries {
		cutting.Go(func() { covers[i] = coverOf(&w.grid, q.Area) })
	}
	cutting.Wait()
	table("city.properties", func(out *bufio.Writer) {
		g := &w.grid
		fmt.Fprintf(out, "west=%d\nsouth=%d\nwidth=%d\nheight=%d\ncolumns=%d\nrows=%d\nspeeds=%d\nlevels=%s\nstations=%d\npartitions=%d\nlate_s=%d\n",
			g.Box.Min.X, g.Box.Min.Y, g.Width, g.Height, g.Cols, g.Rows, speeds, commas(w.Levels), w.Stations, w.Partitions, w.lateS)
	})
	table("loads.tsv", func(out *bufio.Writer) {
		for cell, n := range loads {
			fmt.Fprintf(out, "%d\t%d\n", morton(w.grid.ColRow(grid.Cell(cell))), n)
		}
	})
	table("queries.tsv", func(out *bufio.Writer) {
		for i, q := range w.queries {
			fmt.Fprintf(out, "%d\t%d\t%d\t%v\t[%s]\t%d\n", i, q.Window, q.Refresh, q.Epsilon, commas(q.Quantiles), w.wait(i))
		}
	})
	table("tiles.tsv", func(out *bufio.Writer) {
		for i, c := range covers {
			for _, t := range tilesOf(c.inner, w.Levels) {
				fmt.Fprintf(out, "%d\t%d\t%d\n", i, t.level, t.number)
			}
		}
	})
	table("borders.tsv", func(out *bufio.Writer) {
		for i, c := range covers {
			for _, t := range c.border {
				fmt.Fprintf(out, "%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\n", i, t.cell, t.low, t.high, t.a, t.b, t.c, t.sign)
			}
		}
	})
	return err
}

// survey returns each cell's readings in a typical second, and a number above every speed.
// It looks at several phases of the five-minute waves of congestion.
func (w *workload) survey() (loads []int, speeds int) {
	const phases, margin = 5, 64
	loads = make([]int, w.grid.Cells())
	var readings []reading.Reading
	for phase := range reading.Second(phases) {
		readings = w.model.Readings(readings[:0], phase*300/phases, 0)
		for _, r := range readings {
			speeds = max(speeds, int(r.Speed)+margin)
		}
	}
	for _, r := range readings {
		cell, _, _ := w.grid.Locate(r.Position)
		loads[cell]++
	}
	return loads, speeds
}

func commas[T any](values []T) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", ",")
}

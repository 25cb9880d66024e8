package pane

import (
	"flag"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

var (
	rateFlag     = flag.Int("rate", 2_000_000, "readings a second in the benchmarks' city")
	tightFlag    = flag.Bool("tight", false, "use the traffic and queries of the tight profile")
	exactFlag    = flag.Bool("exact", false, "give every query a bound of 0")
	streetsFlag  = flag.Int("streets", 0, "further queries about stretches of street")
	headingsFlag = flag.Int("headings", 0, "give each of the city's queries one of so many ranges of headings")
	distanceFlag = flag.Bool("distance", false, "weigh the city's queries by distance")
	queriesFlag  = flag.Int("queries", 5000, "queries in the benchmarks' city")
)

// A load is the city profile: a few seconds of readings, to be used in turn, and the queries.
type load struct {
	grid     *grid.Grid
	seconds  [][]frame.Share
	queries  []*view.Query
	compiled []*Query
}

func newLoad(b *testing.B) *load {
	m, g := newModel(b, 400, *rateFlag)
	draw := m.Query
	if *tightFlag {
		m = traffic.NewTight(m.City, *rateFlag, 1)
		draw = m.TightQuery
	}
	m.Attributes = *streetsFlag+*headingsFlag > 0
	var mix traffic.Mix
	if *exactFlag {
		mix.Epsilon = new(float64)
	}
	l := &load{grid: g}
	for second := range reading.Second(4) {
		readings := m.Readings(nil, second, 0)
		for i, r := range readings {
			readings[i].Attributes = r.Attributes.With(reading.CohortOf(r.Vehicle)) // as a station saves it
		}
		l.seconds = append(l.seconds, sharesOf(g, readings, 1))
	}
	for n := range *queriesFlag + *streetsFlag {
		if n == *queriesFlag {
			draw = m.StreetQuery
		}
		q := rowOf(draw(n, mix), n)
		if *headingsFlag > 0 {
			first := n % *headingsFlag * 360 / *headingsFlag
			q.Headings = reading.HeadingsOf(first, first+90+n%*headingsFlag%14)
		}
		if *distanceFlag {
			q.Weight = reading.ByDistance
		}
		l.queries = append(l.queries, q)
		l.compiled = append(l.compiled, Compile(g, l.queries[n], nil))
	}
	return l
}

func (l *load) builder() *Builder {
	return NewBuilder(l.grid, runtime.GOMAXPROCS(0))
}

// loop runs a benchmark, and reports its CPU time: wall time says little on a busy machine or many cores.
func loop(b *testing.B, do func(i int)) {
	used := func() time.Duration {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	runtime.GC()
	start := used()
	for i := 0; b.Loop(); i++ {
		do(i)
	}
	b.ReportMetric((used()-start).Seconds()*1000/float64(b.N), "cpu-ms/op")
}

// BenchmarkCity has the work of one second, except where a name says otherwise.
func BenchmarkCity(b *testing.B) {
	l := newLoad(b)
	b.Run("panes", l.benchmarkPanes)
	b.Run("pyramid", l.benchmarkPyramid)
	b.Run("windows", l.benchmarkWindows)
	b.Run("compile-all", func(b *testing.B) {
		loop(b, func(int) {
			for _, q := range l.queries {
				Compile(l.grid, q, nil)
			}
		})
	})
	b.Run("fifty-late-cells", func(b *testing.B) {
		builder := l.builder()
		loop(b, func(i int) { builder.Panes(l.compiled, l.seconds[0][i*977%(l.grid.Cells()-50):][:50]) })
	})
	b.Run("one-past-second-of-one-query", func(b *testing.B) {
		loop(b, func(i int) {
			q, shares := l.compiled[i%len(l.compiled)], l.seconds[i%len(l.seconds)]
			var touched [][]frame.Share
			for _, span := range q.Cover.Spans() {
				touched = append(touched, shares[span.First:span.Last+1])
			}
			q.Pane(nil, touched...)
		})
	})
}

func (l *load) benchmarkPanes(b *testing.B) {
	builder, size := l.builder(), 0
	for _, p := range builder.Panes(l.compiled, l.seconds[0]) {
		size += p.Size()
	}
	loop(b, func(i int) { builder.Panes(l.compiled, l.seconds[i%len(l.seconds)]) })
	b.ReportMetric(float64(size)/float64(len(l.queries)), "B/pane")
}

func (l *load) benchmarkPyramid(b *testing.B) {
	p := l.builder().pyramid
	for _, q := range l.compiled {
		p.use(q)
	}
	loop(b, func(i int) {
		roots := p.load(l.seconds[i%len(l.seconds)], true)
		for _, root := range roots {
			p.build(root, 0, false)
		}
		p.unload(roots)
	})
}

// benchmarkWindows slides every window by a second, and finds its quantiles.
func (l *load) benchmarkWindows(b *testing.B) {
	const kept = 32 // seconds, so that old panes are not in the cache
	builder := l.builder()
	var panes [kept][]sketch.Pane
	windows := make([]sketch.Window, len(l.queries))
	for second := range panes {
		panes[second] = builder.Panes(l.compiled, l.seconds[second%len(l.seconds)])
		for n, p := range panes[second] {
			windows[n].Add(p)
		}
	}
	loop(b, func(i int) {
		for n, q := range l.queries {
			w := &windows[n]
			w.Add(panes[(i+1)%kept][n])
			w.Subtract(panes[(i+1+kept/2+1)%kept][n])
			for _, quantile := range q.Quantiles {
				if w.Totals().Count > 0 {
					w.Quantile(quantile)
				}
			}
		}
	})
}

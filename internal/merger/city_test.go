package merger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/memfiles"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

var (
	cityRate    = flag.Int("city.rate", 2_000_000, "readings a second")
	cityQueries = flag.Int("city.queries", 5000, "standing queries")
	cityStreets = flag.Int("city.streets", 0, "further queries, for one direction of a stretch of street")
	cityRoads   = flag.Int("city.roads", 0, "further queries, as in the profile country; a fiftieth as many more refresh every second")
	cityRefresh = flag.Int("city.refresh", 0, "give every road this refresh")
	cityBin     = flag.Int("city.bin", 0, "seconds in a bin of history")
	cityAge     = flag.Int("city.age", 100, "seconds to run before measuring")
	cityWorkers = flag.Int("city.workers", 0, "the merger's workers")
	cityHistory = flag.Int("city.history", 0, "the merger's memory for frames, in MB")
	cityHuge    = flag.Bool("city.huge", true, "ask for huge pages, as a merger does")
	cityPlain   = flag.Bool("city.plain", false, "stations send neither speculative frames nor pushdowns")
	cityCells   = flag.Float64("city.cells", 0, "give every query an area of this many cells")
	cityWindow  = flag.Int("city.window", 0, "give every query this window")
	cityEpsilon = flag.Float64("city.epsilon", -1, "give every query this bound")
	cityWaits   = flag.Bool("city.waits", false, "with -city.late, a quarter of the queries wait 5, 30 or 120 s, as in the profile feeds")
	cityLate    = flag.String("city.late", "", "how late the readings are: feeds (as in that profile), swift (a fifth by 1 s), minute (all 5 to 60 s), backlog (as feeds, and as many again of up to an hour) or none")
)

var profiled *benchCity // so that -memprofile sees it

// BenchmarkCity is one second of a merger in the city, from encoded messages to encoded
// answers, with everything but the sockets. Run it with -benchtime 30x.
func BenchmarkCity(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(GCPercent))
	if *cityHuge {
		process.PreferHugePages(16 << 30)
	}
	c := newBenchCity(b)
	profiled = c
	for range *cityAge {
		c.second()
	}
	pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("phase", "measured"))) // for pprof's -tagfocus
	b.Run("steady", func(b *testing.B) { c.measure(b, func() {}) })
	for _, late := range []int{1, 20, 200} {
		b.Run(fmt.Sprintf("late-groups=%d", late), func(b *testing.B) {
			c.late = late
			c.measure(b, func() {})
			c.late = 0
		})
	}
	b.Run("trickle", func(b *testing.B) {
		c.bursts = 20
		c.measure(b, func() {})
		c.bursts = 0
	})
	b.Run("new-queries", func(b *testing.B) {
		c.waiting = map[uint64]newQuery{}
		c.waits = map[int][]time.Duration{}
		c.measure(b, func() { c.replaceQueries(2) })
		for key := range c.waiting {
			c.endWait(key)
		}
		for window, waits := range c.waits {
			slices.Sort(waits)
			for _, p := range []int{50, 90, 100} {
				b.ReportMetric(waits[(len(waits)-1)*p/100].Seconds(), fmt.Sprintf("first-answer-of-%ds-p%d-s", window, p))
			}
		}
	})
	b.Run("new-roads", func(b *testing.B) {
		c.measure(b, func() { c.addRoads(fmt.Sprint("new", c.next), *cityRoads/10, *cityRefresh) })
	})
	b.Run("from-partner", func(b *testing.B) {
		c.partner = c.merger
		c.start("b")
		c.measure(b, func() {})
		b.ReportMetric(float64(c.merger.engines[0].progress(node.Now{}).Backfilling), "still-backfilling")
		c.partner = nil
	})
	b.Run("restart", func(b *testing.B) {
		c.start("a")
		c.measure(b, func() {})
		b.ReportMetric(float64(c.merger.engines[0].progress(node.Now{}).Backfilling), "still-backfilling")
	})
}

// A benchCity is a merger's node.Env. Its stations repeat a few seconds of traffic, and its time is simulated.
type benchCity struct {
	b        *testing.B
	model    *traffic.Model
	frames   [][][]byte // by second and group
	store    store.Store
	view     view.View
	merger   *Merger
	partner  *Merger // if set, it only replies to the other
	now      time.Duration
	next     reading.Second
	asked    int
	pending  []func()
	buf      bytes.Buffer
	selected []byte

	late     int             // groups whose frames come after the others' have been built
	bursts   int             // in which the frames come, 40 ms apart; 0 for all at once
	latency  []time.Duration // from a second's first frame, or its first late one, until its answers are sent
	calls    []time.Duration // of Advance
	fetched  int
	complete int                     // answers
	stations time.Duration           // CPU time that the stations spent on fetches
	waiting  map[uint64]newQuery     // those without a complete answer
	waits    map[int][]time.Duration // from registration to the first complete answer, by window
}

var timedWindows = []int{60, 300, 900}

// A newQuery is registered just before a seal, which gives its backfill the least head start.
type newQuery struct {
	window int
	since  time.Duration
}

func (c *benchCity) endWait(key uint64) {
	if q, ok := c.waiting[key]; ok {
		c.waits[q.window] = append(c.waits[q.window], c.now-q.since)
		delete(c.waiting, key)
	}
}

func newBenchCity(b *testing.B) *benchCity {
	c := &benchCity{b: b, next: origin, store: &memfiles.Store{}}
	u := &view.Update{Revision: 1, Cluster: &view.Cluster{City: traffic.NewCity(400, 1), First: origin}}
	u.Cluster.City.HistoryBinS = *cityBin
	if *cityLate != "" {
		u.Cluster.City.LateS = cmp.Or(map[string]int{"swift": 1}[*cityLate], 3600)
	}
	u.Groups.Put = map[city.StationID]view.Group{}
	territory := view.Territory{Mergers: []string{"a", "b"}}
	for _, s := range u.Cluster.City.Stations {
		u.Groups.Put[s.ID] = view.Group{Members: []city.StationID{s.ID}}
		territory.Homes = append(territory.Homes, s.ID)
	}
	u.Layouts.Put = map[int64]view.Layout{1: {Territories: []view.Territory{territory}}}
	if err := c.view.Apply(u); err != nil {
		b.Fatal(err)
	}
	c.model = traffic.New(c.view.City, *cityRate, 1)
	c.model.Attributes = *cityStreets+*cityRoads > 0
	for s := range reading.Second(3) {
		c.frames = append(c.frames, framesOf(c.view.City, c.model.Readings(nil, origin+s, 0), rand.New(rand.NewPCG(uint64(s), 1))))
	}
	c.start("a")
	c.replaceQueries(*cityQueries)
	c.addStreets(*cityStreets, func(i int) traffic.Query { return c.model.StreetQuery(i, traffic.Mix{}) })
	c.addRoads("road", *cityRoads, *cityRefresh)
	c.addRoads("prompt", *cityRoads/50, 1)
	return c
}

// drawAges returns by how many seconds a reading, and any copy of it in a backlog, is late.
func drawAges(random *rand.Rand) []int {
	switch *cityLate {
	case "", "none":
		return []int{0}
	case "swift":
		return []int{random.IntN(5) / 4}
	case "minute":
		return []int{5 + random.IntN(56)}
	}
	ages := []int{0}
	if *cityLate == "backlog" {
		ages = append(ages, 121+random.IntN(3400))
	}
	if random.Float64() < 0.25 {
		return ages
	}
	points := [][2]float64{{0, .001}, {1. / 9, .5}, {1. / 3, 5}, {1 - .04/.75, 60}, {1 - .01/.75, 120}, {1, 2700}}
	u, i := random.Float64(), 1
	for u > points[i][0] {
		i++
	}
	a, b := points[i-1], points[i]
	ages[0] = max(0, int(math.Floor(random.Float64()+a[1]*math.Pow(b[1]/a[1], (u-a[0])/(b[0]-a[0]))-0.5)))
	return ages
}

func framesOf(c *city.City, readings []reading.Reading, random *rand.Rand) (encoded [][]byte) {
	slices.SortFunc(readings, func(a, b reading.Reading) int { return int(a.Speed) - int(b.Speed) })
	punctual, delayed := make([]frame.Share, c.Grid.Cells()), make([]frame.Share, c.Grid.Cells())
	for _, r := range readings {
		cell, x, y := c.Grid.Locate(r.Position)
		for _, age := range drawAges(random) {
			s := &punctual[cell]
			if age > 0 {
				s = &delayed[cell]
				s.Ages = append(s.Ages, uint16(age))
			}
			s.Speeds, s.X, s.Y = append(s.Speeds, r.Speed), append(s.X, x), append(s.Y, y)
			s.Attributes = append(s.Attributes, r.Attributes.With(reading.CohortOf(r.Vehicle)))
		}
	}
	frames := make([]frame.Frame, len(c.Stations))
	for cell := range grid.Cell(c.Grid.Cells()) {
		f := &frames[c.Shard(cell)]
		punctual[cell].Cell, punctual[cell].Slots = cell, reading.AllSlots
		delayed[cell].Cell, delayed[cell].Slots = cell, reading.AllSlots
		f.Shares = append(f.Shares, punctual[cell])
		if len(delayed[cell].Speeds) > 0 {
			f.Delayed = append(f.Delayed, delayed[cell])
		}
	}
	for group, f := range frames {
		f.Group = city.StationID(group)
		encoded = append(encoded, f.Encode())
	}
	return encoded
}

func (c *benchCity) start(name string) {
	c.merger = New(c, Config{Name: name, Clock: process.Stopwatch, ThreadClock: process.ThreadTime, Workers: *cityWorkers, Store: c.store, HistoryBytes: *cityHistory << 20, Lull: process.GarbageLimiter(GCPercent)})
	c.merger.ApplyView(c.clock(), &c.view, c.view.Snapshot())
}

func (c *benchCity) replaceQueries(n int) {
	u := &view.Update{Since: 1, Revision: 1, Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{}}}
	mix := traffic.Mix{Cells: *cityCells, Window: *cityWindow}
	if *cityEpsilon >= 0 {
		mix.Epsilon = cityEpsilon
	}
	for range n {
		q := c.model.Query(c.asked, mix)
		c.asked++
		id := fmt.Sprint(c.asked % *cityQueries)
		refresh := reading.Second(q.Refresh)
		u.Queries.Put[id] = &view.Query{
			ID: id, Created: c.next.Millis() - 1, Key: uint64(c.asked), FirstEnd: (c.next/refresh + 1) * refresh,
			Spec: view.Spec{Area: q.Area, Quantiles: q.Quantiles, Window: q.Window, Refresh: q.Refresh, Epsilon: q.Epsilon, Patience: 5000},
		}
		if *cityWaits && c.asked%4 == 1 {
			u.Queries.Put[id].Delay = []reading.Second{5, 30, 120}[c.asked/4%3]
		}
		if c.waiting != nil && q.Refresh == 1 && slices.Contains(timedWindows, q.Window) {
			c.waiting[uint64(c.asked)] = newQuery{q.Window, c.now}
		}
	}
	if err := c.view.Apply(u); err != nil {
		c.b.Fatal(err)
	}
	c.merger.ApplyView(c.clock(), &c.view, u)
}

func (c *benchCity) addRoads(kind string, n, refresh int) {
	c.addStreets(n, func(i int) traffic.Query {
		return c.model.RoadQuery(kind, i, traffic.Mix{Window: *cityWindow, Refresh: refresh})
	})
}

func (c *benchCity) addStreets(n int, street func(i int) traffic.Query) {
	u := &view.Update{Since: 1, Revision: 1, Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{}}}
	for i := range n {
		q, lines := street(i), make(area.Lines, 1)
		lines[0] = q.Line
		c.asked++
		refresh := reading.Second(q.Refresh)
		row := view.Query{
			ID: q.ID, Created: c.next.Millis() - 1, Key: uint64(c.asked), FirstEnd: (c.next/refresh + 1) * refresh,
			Spec: view.Spec{Quantiles: q.Quantiles, Window: q.Window, Refresh: q.Refresh, Epsilon: q.Epsilon, Patience: 5000},
		}
		row.Area, _ = area.Around(lines, q.WidthM)
		if q.Measures.Weight == api.ByDistance {
			row.Weight, row.Thresholds = reading.ByDistance, []reading.Speed{reading.Speed(100 * q.LimitMPS)}
		}
		var straight bool
		row.Headings, straight = area.CommonHeadings(lines, q.Measures.Direction == api.Against)
		if !straight {
			row.Headings, row.Course, row.Against = reading.Headings{}, lines, q.Measures.Direction == api.Against
		}
		u.Queries.Put[q.ID] = &row
	}
	if err := c.view.Apply(u); err != nil {
		c.b.Fatal(err)
	}
	c.merger.ApplyView(c.clock(), &c.view, u)
}

func (c *benchCity) measure(b *testing.B, before func()) {
	c.latency, c.calls = nil, nil
	c.fetched, c.complete = 0, 0
	c.stations = 0
	start := cpu(unix.CLOCK_PROCESS_CPUTIME_ID)
	for b.Loop() {
		before()
		c.second()
	}
	b.ReportMetric((cpu(unix.CLOCK_PROCESS_CPUTIME_ID)-start-c.stations).Seconds()/float64(b.N), "core-s/op")
	b.ReportMetric(c.stations.Seconds()/float64(b.N), "stations-core-s/op")
	if c.complete == 0 {
		b.Fatal("no answer was complete")
	}
	b.ReportMetric(float64(c.complete)/float64(b.N), "answers/op")
	slices.Sort(c.latency)
	b.ReportMetric(c.latency[len(c.latency)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(c.latency[len(c.latency)-1].Seconds()*1000, "worst-ms")
	b.ReportMetric(slices.Max(c.calls).Seconds()*1000, "longest-call-ms")
	b.ReportMetric(float64(c.fetched>>20)/float64(b.N), "fetched-MB/op")
	if o := c.merger.engines[0].opening; *cityLate != "" {
		b.ReportMetric(float64(o.queries.Len()), "open-queries")
		b.ReportMetric(float64(o.store.Size()>>20), "open-MB")
		b.ReportMetric(float64(c.merger.budget.Room().MemoryUsed>>20), "queries-MB")
		b.ReportMetric(testutil.ToFloat64(c.merger.metrics.overruns)+testutil.ToFloat64(c.merger.metrics.recounts), "overruns")
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	b.ReportMetric(float64((stats.Sys-stats.HeapReleased)>>20), "held-MB")
	b.ReportMetric(float64(heapBytes()>>20), "live-MB")
}

func cpu(clock int32) time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(clock, &used)
	return time.Duration(used.Nano())
}

// second delivers one second's frames, and then runs all the background work that subscriptions.
func (c *benchCity) second() {
	c.next++
	groups := len(c.frames[0])
	frames := make([]wire.Message, groups)
	for group := range city.StationID(groups) {
		encoded := c.frame(group, c.next-1)
		frames[group] = (&wire.Delivery{Group: group, Frame: encoded})
		if !*cityPlain && c.late+c.bursts == 0 {
			c.receive(group, &wire.SpeculativeFrame{Group: group, Frame: encoded})
			frames[group] = &wire.ConfirmFrame{Group: group, Second: c.next - 1, Sum: xxhash.Sum64(encoded)}
		}
	}
	c.now = time.Duration(c.next-origin) * time.Second
	c.merger.Receive(c.clock(), "gateway", &wire.SubscribeAnswers{})
	began := time.Now()
	for i := range groups {
		if i == groups-c.late {
			c.now += 200 * time.Millisecond
			c.advance()
			began = time.Now()
		}
		if c.bursts > 0 && i > 0 && i%(groups/c.bursts) == 0 {
			c.now += 40 * time.Millisecond
			c.advance()
			began = time.Now()
		}
		const scatter = 173 // shares no factor with the number of groups
		group := city.StationID(i * scatter % groups)
		c.receive(group, frames[group])
	}
	c.latency = append(c.latency, time.Since(began))
	for c.now%time.Second < time.Second-tick {
		for ; len(c.pending) > 0; c.pending = c.pending[1:] {
			c.pending[0]()
			c.pending[0] = nil
		}
		c.now += tick
		c.advance()
	}
}

// frame is good until the next call for the same group.
func (c *benchCity) frame(group city.StationID, s reading.Second) []byte {
	encoded := c.frames[int(s)%len(c.frames)][group]
	binary.LittleEndian.PutUint64(encoded[8:], uint64(s))
	return encoded
}

func (c *benchCity) receive(from city.StationID, m wire.Message) {
	c.buf.Reset()
	wire.Encode(&c.buf, m)
	c.receiveEncoded(from.Name())
}

func (c *benchCity) receiveEncoded(from string) {
	m, err := wire.Decode(c.buf.Bytes())
	if err != nil {
		c.b.Fatal(err)
	}
	c.merger.Receive(c.clock(), from, m)
	c.advance()
}

// advance calls Advance until nothing is due.
func (c *benchCity) advance() {
	if c.partner != nil {
		c.merger.Receive(c.clock(), "a", &wire.PartnerAlive{})
	}
	for sleep := time.Duration(0); sleep == 0; {
		began := time.Now()
		sleep = c.merger.Advance(c.clock())
		c.calls = append(c.calls, time.Since(began))
	}
}

func (c *benchCity) clock() node.Now { return node.Now{Mono: c.now} }

func (c *benchCity) Send(_ string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Answers:
		var a answer.Answer
		var p answer.Packed
		for rest := m.Answers; len(rest) > 0; {
			rest, _ = p.Next(rest)
			p.Unpack(&a)
			if a.Status != answer.Incomplete {
				c.endWait(a.Query)
				c.complete++
			}
		}
	case *wire.WindowsRequest:
		c.pending = append(c.pending, func() { c.partner.Receive(c.clock(), "b", m) })
	case *wire.WindowsReply:
		c.buf.Reset()
		wire.Encode(&c.buf, m)
		c.receiveEncoded("a")
	case *wire.FetchRequest:
		c.pending = append(c.pending, func() { c.serve(m) })
	}
	return true
}

// serve plays a station, whose time is counted apart from the merger's.
func (c *benchCity) serve(m *wire.FetchRequest) {
	runtime.LockOSThread()
	began := cpu(unix.CLOCK_THREAD_CPUTIME_ID)
	reply := &wire.FetchReply{ID: m.ID, Through: min(m.To, c.next-1)}
	c.selected = c.selected[:0]
	for s := m.From; s <= reply.Through; s++ {
		start := len(c.selected)
		c.selected = frame.Select(c.selected, c.frame(m.Group, s), m.Cells)
		reply.Frames = append(reply.Frames, c.selected[start:])
	}
	if m.Form != view.Plain && !*cityPlain {
		packReply(c.b, c.view.City, m, reply)
	}
	c.buf.Reset()
	wire.Encode(&c.buf, reply)
	c.fetched += c.buf.Len()
	c.stations += cpu(unix.CLOCK_THREAD_CPUTIME_ID) - began
	runtime.UnlockOSThread()
	c.receiveEncoded(m.Group.Name())
}

func (c *benchCity) Queued(string) int { return 0 }

func (c *benchCity) Background(work func(), then func(node.Now)) {
	c.pending = append(c.pending, func() {
		work()
		then(c.clock())
		c.advance()
	})
}

func (c *benchCity) Fail(err error) { c.b.Fatal(err) }

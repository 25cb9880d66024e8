package merger

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/process"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/roads"
)

var (
	nationSegments = flag.Int("nation.segments", 1_000_000, "in the network")
	nationRate     = flag.Int("nation.rate", 2_000_000, "readings a second")
	nationWindow   = flag.Int("nation.window", 300, "of the network query; 0 for no such query")
	nationBoth     = flag.Bool("nation.both", false, "in place of that, the two queries of the profile nation; use it with -city.late feeds and -nation.age 17")
	nationPrompt   = flag.Int("nation.prompt", 200, "small queries that refresh every second")
	nationHistory  = flag.Bool("nation.history", true, "the network query keeps history")
	nationAge      = flag.Int("nation.age", 5, "minutes to run before measuring")
)

// BenchmarkNation is one minute of a merger with a query on a large network, from encoded frames to encoded pieces of tables.
// Its background jobs run on goroutines and take real time, but its clock skips the time in which nothing runs. Run it with -benchtime 5x.
func BenchmarkNation(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(GCPercent))
	process.PreferHugePages(8 << 30)
	n := newBenchNation(b)
	n.runUntil(n.first + 2 + reading.Second(60**nationAge))
	n.tableDelays, n.promptDelays, n.tableBytes, n.stations = nil, nil, 0, 0
	began, most := cpu(unix.CLOCK_PROCESS_CPUTIME_ID), 0
	var collecting time.Duration
	for b.Loop() {
		for range 6 {
			n.runUntil(n.next + 10)
			before, paused := cpu(unix.CLOCK_PROCESS_CPUTIME_ID), time.Now()
			most = max(most, liveHeap()-n.ownHeap-n.merger.cache.Size()-n.merger.tables.Size())
			collecting, n.skipped = collecting+cpu(unix.CLOCK_PROCESS_CPUTIME_ID)-before, n.skipped-time.Since(paused)
		}
	}
	b.ReportMetric((cpu(unix.CLOCK_PROCESS_CPUTIME_ID)-began-collecting-n.stations).Seconds()/float64(60*b.N), "cores")
	b.ReportMetric(float64(most)/1e6, "live-MB")
	b.ReportMetric(float64(n.tableBytes)/1e6/float64(b.N), "table-MB")
	b.ReportMetric(float64(n.binBytes())/1e6, "bin-MB")
	slices.Sort(n.promptDelays)
	b.ReportMetric(float64(n.promptDelays[len(n.promptDelays)/2].Microseconds())/1000, "prompt-p50-ms")
	b.ReportMetric(float64(n.promptDelays[len(n.promptDelays)*99/100].Microseconds())/1000, "prompt-p99-ms")
	b.Log("from each minute's seal to its last piece:", n.tableDelays)
	if *nationWindow > 0 && len(n.tableDelays) < b.N-1 {
		b.Error("some tables were not complete")
	}
}

func (n *benchNation) binBytes() (most int64) {
	files, _ := filepath.Glob(filepath.Join(n.dir, "*", "*", "*.segments"))
	for _, name := range files {
		if info, err := os.Stat(name); err == nil {
			most = max(most, info.Size())
		}
	}
	return most
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

type benchNation struct {
	b       *testing.B
	view    view.View
	merger  *Merger
	dir     string     // of the store
	frames  [][][]byte // by second and group
	ownHeap int        // bytes, before there was a merger

	began   time.Time
	skipped time.Duration
	done    chan func(node.Now)
	running int

	first, next reading.Second // the next is yet to be sealed
	sealedAt    time.Duration
	stations    time.Duration // of CPU

	tables                    map[table.Window]*table.Table
	waits                     map[uint64]reading.Second // by query
	acks                      []wire.TableAck
	tableBytes                int
	tableDelays, promptDelays []time.Duration
}

// cycleSeconds of traffic are repeated, each time with other speeds and cohorts.
const cycleSeconds = 20

func newBenchNation(b *testing.B) *benchNation {
	n := &benchNation{b: b, first: origin, next: origin, done: make(chan func(node.Now), 1<<16), tables: map[table.Window]*table.Table{}}
	n.dir, n.waits = b.TempDir(), map[uint64]reading.Second{}
	land, kept := nation.New(*nationSegments, 1), store.Folder(n.dir)
	m, _, err := roads.NewMap(land.Streets, roads.Options{AccuracyM: nation.AccuracyM})
	if err == nil {
		err = networkfiles.Write(b.Context(), kept, m)
	}
	if err != nil {
		b.Fatal(err)
	}
	file := city.File{BBox: nation.BBox()}
	if *cityLate != "" {
		file.LateS = 3600
	}
	u := &view.Update{Revision: 1, Cluster: &view.Cluster{ID: "bench", First: origin}}
	u.Groups.Put = map[city.StationID]view.Group{}
	territory := view.Territory{Mergers: []string{"a"}}
	for id := range city.StationID(48) {
		box := file.BBox
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: box[0] + (box[2]-box[0])*(float64(id%8)+0.5)/8, Lat: box[1] + (box[3]-box[1])*(float64(id/8)+0.5)/6})
		u.Groups.Put[id], territory.Homes = view.Group{Members: []city.StationID{id}}, append(territory.Homes, id)
	}
	u.Cluster.City, u.Layouts.Put = file, map[int64]view.Layout{1: {Territories: []view.Territory{territory}}}
	network := view.Network{Name: "roads", Versions: []view.NetworkVersion{{Version: m.Version(), Segments: m.Segments()}}}
	u.Records.Put, u.Queries.Put = map[string][]byte{view.NetworkPrefix + "roads": network.Encode()}, map[string]*view.Query{}
	add := func(id string, spec view.Spec) {
		spec.Quantiles, spec.Epsilon, spec.Patience = []float64{0.5, 0.85}, 0.01, 5000
		u.Queries.Put[id] = &view.Query{ID: id, Key: uint64(len(u.Queries.Put) + 1), Spec: spec, Created: origin.Millis() - 1, FirstEnd: origin + reading.Second(spec.Refresh)}
		n.waits[u.Queries.Put[id].Key] = spec.Delay
	}
	addRoads := func(id string, window int, wait reading.Second) {
		add(id, view.Spec{Network: "roads", Window: window, Refresh: 60, Delay: wait, NoHistory: !*nationHistory, Filter: reading.Filter{Weight: reading.ByDistance}})
	}
	if *nationBoth {
		addRoads("roads", 300, 30)
		addRoads("longer", 900, 120)
	} else if *nationWindow > 0 {
		addRoads("roads", *nationWindow, 0)
	}
	for i := range *nationPrompt {
		street := land.Streets[i*7919%len(land.Streets)]
		at, _ := grid.PointAt(street.Geometry.Coordinates[0][0], street.Geometry.Coordinates[0][1])
		add(street.ID, view.Spec{Area: [][][]grid.Point{{{at, {X: at.X + 30_000, Y: at.Y}, {X: at.X, Y: at.Y + 20_000}}}}, Window: 60, Refresh: 1, NoHistory: true})
	}
	if err := n.view.Apply(u); err != nil {
		b.Fatal(err)
	}
	n.frames = make([][][]byte, cycleSeconds)
	parallel.For(4, cycleSeconds, func(s int) { n.frames[s] = nationFrames(n.view.City, land, origin+reading.Second(s)) })
	n.ownHeap = liveHeap()
	n.merger = New(n, Config{Name: "a", Clock: process.Stopwatch, ThreadClock: process.ThreadTime, Store: kept, Cores: float64(runtime.GOMAXPROCS(0))})
	n.began = time.Now()
	n.merger.ApplyView(n.clock(), &n.view, n.view.Snapshot())
	return n
}

func nationFrames(c *city.City, land *nation.Nation, s reading.Second) (encoded [][]byte) {
	readings := make([]reading.Reading, *nationRate)
	for v := range readings {
		readings[v] = land.Reading(uint64(v), s)
		readings[v].Attributes = readings[v].Attributes.With(reading.CohortOf(uint64(v)))
	}
	for _, listed := range framesOf(c, readings, rand.New(rand.NewPCG(1, uint64(s)))) {
		f := frame.Reopen(listed)
		for _, share := range f.Shares {
			f.Whole = f.Whole.With(share.Cell)
		}
		f.Shares = slices.DeleteFunc(f.Shares, func(s frame.Share) bool { return len(s.Speeds) == 0 })
		encoded = append(encoded, f.Encode())
	}
	return encoded
}

func (n *benchNation) clock() node.Now { return node.Now{Mono: time.Since(n.began) + n.skipped} }

// frame returns a new copy, since the merger keeps it.
func (n *benchNation) frame(group city.StationID, s reading.Second) []byte {
	encoded, cycle := slices.Clone(n.frames[s%cycleSeconds][group]), int(s/cycleSeconds)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(s))
	f := frame.Reopen(encoded)
	for _, share := range slices.Concat(f.Shares, f.Delayed) {
		for i, a := range share.Attributes {
			share.Speeds[i] += min(share.Speeds[i], 1) * reading.Speed(cycle*7%31)
			share.Attributes[i] = a.With(1 + (a.Cohort()+reading.Cohort(cycle*4%15))%15)
		}
	}
	return encoded
}

// asStations leaves some work out of the time and the cores that are measured. Jobs that run meanwhile gain that time.
func (n *benchNation) asStations(work func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, before := time.Now(), cpu(unix.CLOCK_THREAD_CPUTIME_ID)
	work()
	n.stations, n.skipped = n.stations+cpu(unix.CLOCK_THREAD_CPUTIME_ID)-before, n.skipped-time.Since(began)
}

func (n *benchNation) runUntil(end reading.Second) {
	for ; n.next < end; n.next++ {
		frames := make([]wire.Message, len(n.frames[0]))
		n.asStations(func() {
			for group := range city.StationID(len(frames)) {
				frames[group] = &wire.Delivery{Group: group, Frame: n.frame(group, n.next)}
			}
		})
		n.serveUntil(time.Duration(n.next+1-origin) * time.Second)
		n.sealedAt = time.Duration(n.next+1-origin) * time.Second
		n.merger.Receive(n.clock(), "gateway", &wire.SubscribeAnswers{})
		n.merger.Receive(n.clock(), "gateway", &wire.SubscribeTables{})
		for group, m := range frames {
			n.merger.Receive(n.clock(), city.StationID(group).Name(), m)
			n.merger.Advance(n.clock())
		}
		n.serveUntil(n.sealedAt + 900*time.Millisecond)
	}
}

func (n *benchNation) serveUntil(until time.Duration) {
	for n.clock().Mono < until {
		for _, ack := range n.acks {
			n.merger.Receive(n.clock(), "gateway", &ack)
		}
		n.acks = n.acks[:0]
		sleep := min(n.merger.Advance(n.clock()), until-n.clock().Mono)
		if len(n.acks) > 0 {
			continue
		}
		if n.running == 0 {
			n.skipped += max(sleep, 0)
			continue
		}
		select {
		case then := <-n.done:
			n.running--
			then(n.clock())
		case <-time.After(sleep):
		}
	}
}

func (n *benchNation) Send(to string, m wire.Message) bool {
	switch m := m.(type) {
	case *wire.Answers:
		if len(m.Answers) > 0 {
			n.promptDelays = append(n.promptDelays, n.clock().Mono-n.sealedAt)
		}
	case *wire.TablePiece:
		n.tableBytes += len(wire.EncodeOnce(m))
		n.acks = append(n.acks, wire.TableAck{Run: m.Run, Number: m.Number})
		if n.tables[m.Part.Window] == nil {
			n.tables[m.Part.Window] = table.New(m.Part.Window)
		}
		if t := n.tables[m.Part.Window]; t.Add(&m.Part) == nil && t.Complete() {
			n.tableDelays = append(n.tableDelays, (n.clock().Mono - time.Duration(t.End+n.waits[t.Query]-origin)*time.Second).Round(time.Millisecond))
			delete(n.tables, t.Window)
		}
	case *wire.FetchRequest:
		reply := &wire.FetchReply{ID: m.ID, Through: min(m.From, n.next-1)}
		n.Background(func() {
			if m.From <= reply.Through {
				reply.Frames = [][]byte{frame.Select(nil, n.frame(m.Group, m.From), m.Cells)}
			}
		}, func(now node.Now) { n.merger.Receive(now, to, reply) })
	}
	return true
}

func (n *benchNation) Queued(string) int { return 0 }

func (n *benchNation) Background(work func(), then func(node.Now)) {
	n.running++
	go func() {
		work()
		n.done <- then
	}()
}

func (n *benchNation) Fail(err error) { n.b.Fatal(err) }

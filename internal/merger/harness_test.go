package merger

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// origin is the second at which simulated time is zero.
const origin = reading.Second(1_800_000_000)

// A harness runs real mergers among fake stations, with a simulated network and clock that a seed determines.
// Every answer that a merger gives is checked against the readings as it is given.
type harness struct {
	onFail func(error) // if nil, a merger that stops fails the test

	heartbeatLag, centresSkew time.Duration // by which the stations' time is behind at the coordinator, and the centre's is ahead
	spareRoom                 bool          // the stations' disks have it

	t      testing.TB
	rand   *rand.Rand
	now    time.Duration
	events []event // latest first
	trace  xxhash.Digest

	view     view.View
	lastKey  uint64
	hosts    map[string]*host
	gateways map[string]*gatewayHost
	runs     uint64
	config   Config

	loss, repeats float64
	jitter        time.Duration
	backgroundLag time.Duration // as if the mergers were short of cores

	tick           time.Duration        // see newShortHarness
	aroundAdvance  func(advance func()) // if set, it is to make each call of Advance
	cohortsBySpeed bool
	vary           func(*reading.Reading) // if set, it may change each random reading
	varyQuery      func(*view.Query)      // if set, it may change each random query

	tables        *tableAudit // nil without a network
	hadStaleViews bool

	stations
	lateSide
	audit
}

type event struct {
	at time.Duration
	do func()
}

type options struct {
	seed      uint64
	grace     int
	late      int // late_s
	retention int
	history   int
	bin       int
	configure func(*harness) // changes the mergers' configuration

}

// newHarness starts nine stations, and one territory with the merger "a".
func newHarness(t testing.TB, o options) *harness {
	w := &harness{t: t, rand: rand.New(rand.NewPCG(o.seed, 1)), hosts: map[string]*host{}, gateways: map[string]*gatewayHost{}, jitter: 5 * time.Millisecond}
	w.trace.Reset()
	w.config = Config{HistoryBytes: o.history, Workers: 1 + int(o.seed%3), StayOpen: 1}
	if o.configure != nil {
		o.configure(w)
	}
	file := city.File{BBox: []float64{0, 0, 0.012, 0.012}, CellM: 112, GraceMS: o.grace, LateS: o.late, RetentionS: o.retention, HistoryBinS: o.bin}
	u := &view.Update{Revision: 1, Cluster: &view.Cluster{ID: "test", First: origin}}
	u.Groups.Put = map[city.StationID]view.Group{}
	for id := range city.StationID(stationCount) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.002 + 0.004*float64(id%3), Lat: 0.002 + 0.004*float64(id/3)})
		members := []city.StationID{id, (id + 4) % stationCount, (id + 5) % stationCount}
		u.Groups.Put[id] = view.Group{Members: members, InitialMembers: members}
	}
	u.Cluster.City = file
	if err := w.view.Apply(u); err != nil {
		t.Fatal(err)
	}
	w.startStations()
	w.startLate(o.late)
	w.putLayout(1, []string{"a"})
	w.start("a")
	return w
}

func (w *harness) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(w.events, w.now+d, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, i, event{w.now + d, do})
}

func (w *harness) run(seconds float64) {
	until := w.now + time.Duration(seconds*float64(time.Second))
	for n := len(w.events); n > 0 && w.events[n-1].at <= until; n = len(w.events) {
		e := w.events[n-1]
		w.events = w.events[:n-1]
		w.now = e.at
		e.do()
	}
	w.now = until
}

func (w *harness) second() reading.Second { return origin + reading.Second(w.now/time.Second) }

func (w *harness) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

// send carries a message through the real encoding. It may lose it, repeat it, or let others overtake it.
func (w *harness) send(from, to string, m wire.Message) {
	var buf bytes.Buffer
	wire.Encode(&buf, m)
	fmt.Fprint(&w.trace, w.now, from, to, xxhash.Sum64(buf.Bytes()))
	for again := true; again; again = w.rand.Float64() < w.repeats {
		if w.rand.Float64() < w.loss {
			continue
		}
		w.after(time.Millisecond+w.upTo(w.jitter), func() {
			m, err := wire.Decode(buf.Bytes())
			if err != nil {
				w.t.Fatal(err)
			}
			if h := w.hosts[to]; h != nil {
				h.call(func(now node.Now) { h.merger.Receive(now, from, m) })
			} else if g := w.gateways[to]; g != nil {
				g.Receive(g.clock(), from, m)
			} else {
				w.stationReceives(from, to, m)
			}
		})
	}
}

// change applies an update to the harness's view, and a little later to each merger's.
func (w *harness) change(u *view.Update) {
	u.Since, u.Revision = w.view.Revision, w.view.Revision+1
	if err := w.view.Apply(u); err != nil {
		w.t.Fatal(err)
	}
	for _, name := range slices.Sorted(maps.Keys(w.hosts)) {
		h := w.hosts[name]
		h.updates = append(h.updates, u)
		w.after(w.upTo(10*w.jitter), func() { h.call(h.applyUpdates) })
	}
	for _, name := range slices.Sorted(maps.Keys(w.gateways)) {
		w.gateways[name].apply(u)
	}
}

// putLayout puts a layout whose territories have the given mergers, and are strips of the city.
func (w *harness) putLayout(id int64, mergers ...[]string) {
	var l view.Layout
	for i, names := range mergers {
		t := view.Territory{Mergers: names}
		for home := stationCount * i / len(mergers); home < stationCount*(i+1)/len(mergers); home++ {
			t.Homes = append(t.Homes, city.StationID(home))
		}
		l.Territories = append(l.Territories, t)
	}
	w.change(&view.Update{Layouts: view.Changes[int64, view.Layout]{Put: map[int64]view.Layout{id: l}}})
}

func (w *harness) dropLayout(layout int64) {
	w.change(&view.Update{Layouts: view.Changes[int64, view.Layout]{Drop: []int64{layout}}})
}

// withDefaults fills in what a coordinator would.
func (w *harness) withDefaults(q view.Query) view.Query {
	w.lastKey++
	q.Key = w.lastKey
	q.ID = cmp.Or(q.ID, fmt.Sprint("q", w.lastKey))
	q.Created = origin.Millis() + w.now.Milliseconds()
	q.Window = cmp.Or(q.Window, 5)
	q.Refresh = cmp.Or(q.Refresh, 1)
	q.Patience = cmp.Or(q.Patience, 5000)
	if q.Quantiles == nil {
		q.Quantiles = []float64{0, 0.5, 0.9, 1}
	}
	if refresh := reading.Second(q.Refresh); q.FirstEnd == 0 {
		q.FirstEnd = (w.second()/refresh + 1) * refresh
	}
	return q
}

func (w *harness) addQuery(q view.Query) *record {
	q = w.withDefaults(q)
	w.change(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{q.ID: new(q)}}})
	return w.watch(q)
}

// drop deletes a query, with the row that a coordinator would keep of it.
func (w *harness) drop(id string) {
	u := &view.Update{Queries: view.Changes[string, *view.Query]{Drop: []string{id}}}
	if q := w.view.Queries[id]; q != nil && q.KeepsHistory() {
		d := view.Deleted{Query: q, AtMS: origin.Millis() + w.now.Milliseconds()}
		u.Deleted.Put = map[string]view.Deleted{d.RowID(): d}
	}
	w.change(u)
}

// A host is one run of a merger, and its node.Env.
type host struct {
	*harness
	name    string
	merger  *Merger
	own     view.View
	updates []*view.Update
	started time.Duration
	skew    int64 // of its wall clock
	timer   int   // only the newest one counts
	paused  bool
	stale   bool // it gets no updates of its view
	held    []func(node.Now)
}

func (w *harness) start(name string) *host {
	w.runs++
	h := &host{harness: w, name: name, started: w.now, skew: (w.rand.Int64N(3) - 1) * 3_600_000}
	config := w.config
	config.Name = name
	config.Run = w.runs
	h.merger = New(h, config)
	w.hosts[name] = h
	snapshot := *w.view.Snapshot()
	h.updates = []*view.Update{&snapshot}
	h.call(h.applyUpdates)
	h.subscribe()
	return h
}

func (w *harness) kill(name string) { delete(w.hosts, name) }

func (h *host) subscribe() {
	if h.hosts[h.name] == h {
		h.call(func(now node.Now) { h.merger.Receive(now, "gateway", &wire.SubscribeAnswers{}) })
		millis := origin.Millis() + h.now.Milliseconds()
		h.call(func(now node.Now) {
			h.merger.Receive(now, "coordinator", &wire.CentreTime{Stations: millis - h.heartbeatLag.Milliseconds(), Millis: millis + h.centresSkew.Milliseconds(), SpareRoom: h.spareRoom})
		})
		h.after(time.Second, h.subscribe)
	}
}

func (h *host) applyUpdates(now node.Now) {
	if h.stale {
		return
	}
	for _, u := range h.updates {
		if err := h.own.Apply(u); err != nil {
			h.t.Fatal(err)
		}
		h.merger.ApplyView(now, &h.own, u)
	}
	h.updates = nil
}

func (h *host) clock() node.Now {
	return node.Now{Wall: origin.Millis() + h.now.Milliseconds() + h.skew, Mono: h.now - h.started}
}

func (h *host) call(f func(node.Now)) {
	switch {
	case h.hosts[h.name] != h:
	case h.paused:
		h.held = append(h.held, f)
	default:
		f(h.clock())
		h.timer++
		timer := h.timer
		var sleep time.Duration
		advance := func() { sleep = h.merger.Advance(h.clock()) }
		if h.aroundAdvance != nil {
			h.aroundAdvance(advance)
		} else {
			advance()
		}
		h.after(sleep, func() {
			if timer == h.timer {
				h.call(func(node.Now) {})
			}
		})
	}
}

func (h *host) pause(d time.Duration) {
	h.paused = true
	h.after(d, func() {
		held := h.held
		h.paused = false
		h.held = nil
		h.merger.Receive(h.clock(), "gateway", &wire.SubscribeAnswers{}) // or the audit would miss what a gateway would have replayed
		for _, f := range held {
			h.call(f)
		}
	})
}

func (h *host) load() []wire.LayoutProgress {
	var r wire.Heartbeat
	h.merger.FillHeartbeat(h.clock(), &r)
	return r.Merger.Layouts
}

func (h *host) Send(to string, m wire.Message) bool {
	switch {
	case to == h.name:
		h.t.Fatalf("%s sent to itself", to)
	case to == "gateway":
		h.gatewayReceives(h, m)
	default:
		h.contacts[[2]string{h.name, to}] = true
		h.send(h.name, to, m)
	}
	return true
}

func (h *host) Queued(string) int { return 0 }

func (h *host) Background(work func(), then func(node.Now)) {
	h.after(h.backgroundLag+h.upTo(4*h.jitter), func() {
		work()
		h.after(h.upTo(h.jitter), func() { h.call(then) })
	})
}

func (h *host) Fail(err error) {
	if h.onFail == nil {
		h.t.Fatal(err)
	}
	h.onFail(err)
}

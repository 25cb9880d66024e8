package coordinator

import (
	"bytes"
	"container/heap"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/control"
	"github.com/gridline/gridline/internal/etcd"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/plan"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/view"
	"github.com/gridline/gridline/internal/wire"
)

const (
	epochMS    = 1_800_000_000_000
	commitTime = 5 * time.Millisecond
)

var coordinatorNames = []string{"coordinator-0", "coordinator-1", "coordinator-2"}

// A world runs real coordinators, and real attachments of simple roles, in simulated time over a store in memory.
type world struct {
	testing.TB
	city   *city.City
	random *rand.Rand
	now    time.Duration
	events events
	hosts  map[string]*host
	leader *host

	rows    map[string][]byte
	term    int
	commits int
	tear    int // the next commit that writes fails after this many rows, unless it is negative

	loss float64
	cut  func(from, to string) bool
}

type event struct {
	at    time.Duration
	order int
	run   func()
}

type events struct {
	heap  []event
	count int
}

func (e *events) Len() int { return len(e.heap) }
func (e *events) Less(i, j int) bool {
	return e.heap[i].at < e.heap[j].at || e.heap[i].at == e.heap[j].at && e.heap[i].order < e.heap[j].order
}
func (e *events) Swap(i, j int) { e.heap[i], e.heap[j] = e.heap[j], e.heap[i] }
func (e *events) Push(x any)    { e.heap = append(e.heap, x.(event)) }
func (e *events) Pop() (x any) {
	x, e.heap = e.heap[len(e.heap)-1], e.heap[:len(e.heap)-1]
	return x
}

func testCity(t testing.TB, stations int) *city.City {
	f := city.File{BBox: []float64{0, 50, 0.2, 50.13}}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range stations {
		f.Stations = append(f.Stations, city.Station{ID: city.StationID(i), Lon: 0.2 * random.Float64(), Lat: 50 + 0.13*random.Float64()})
	}
	c, err := city.New(f)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// newWorld has coordinators, of which the first leads, and nothing else.
func newWorld(t testing.TB, stations int) *world {
	w := &world{
		TB: t, city: testCity(t, stations), random: rand.New(rand.NewPCG(2, 2)), hosts: map[string]*host{},
		rows: map[string][]byte{}, tear: -1, cut: func(string, string) bool { return false },
	}
	for _, name := range coordinatorNames {
		w.startCoordinator(name, w.city)
	}
	w.elect(coordinatorNames[0])
	return w
}

// foundedWorld also has all the stations, a pair of mergers and a gateway.
func foundedWorld(t testing.TB, stations int) *world {
	w := newWorld(t, stations)
	w.startAll()
	w.run(8 * time.Second)
	return w
}

func (w *world) startAll() {
	for _, s := range w.city.Stations {
		w.startStation(s.ID)
	}
	w.start(view.Node{Name: "merger-0", Role: view.Merger}, "")
	w.start(view.Node{Name: "merger-1", Role: view.Merger}, "")
	w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
}

func (w *world) after(d time.Duration, run func()) {
	w.events.count++
	heap.Push(&w.events, event{w.now + d, w.events.count, run})
}

func (w *world) run(d time.Duration) {
	end := w.now + d
	for w.events.Len() > 0 && w.events.heap[0].at <= end {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	w.now = end
}

// A host is one run of one node.
type host struct {
	*world
	name    string
	logic   node.Logic
	role    *role
	born    time.Duration
	skew    time.Duration
	wake    time.Duration
	dead    bool
	failure error

	updates, wholes, received int
}

func (w *world) newHost(name string) *host {
	w.kill(name)
	h := &host{world: w, name: name, born: w.now}
	w.hosts[name] = h
	w.after(time.Duration(w.random.IntN(100))*time.Millisecond, func() { h.do(func(node.Now) {}) })
	return h
}

func (w *world) startCoordinator(name string, c *city.City) {
	h := w.newHost(name)
	h.logic = New(Config{
		Self: view.Node{Name: name, Role: view.Coordinator, HTTP: "http://" + name}, City: c, ClusterID: "founded by " + name,
		Log: slog.New(slog.DiscardHandler), Plan: plan.Settings{Mode: plan.Full, Allowance: 0.5}, ReplaceAfter: 30 * time.Second, FoundAfter: time.Minute,
	}, h)
}

func (w *world) startStation(id city.StationID) *host {
	return w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id}, "")
}

func (w *world) start(self view.Node, cluster string) *host {
	h := w.newHost(self.Name)
	h.role = &role{host: h, self: self, joined: map[city.StationID]time.Duration{}}
	h.logic = node.Attach(h.role, h, self, cluster, coordinatorNames)
	return h
}

func (w *world) kill(names ...string) {
	for _, name := range names {
		if h := w.hosts[name]; h != nil && !h.dead {
			h.dead = true
			for _, other := range slices.Sorted(maps.Keys(w.hosts)) {
				if peer := w.hosts[other]; h.role == nil || peer.role == nil {
					peer.do(func(now node.Now) { peer.logic.Lost(now, name) })
				}
			}
		}
	}
}

// elect begins a term, and tells the other coordinators, except for those that are to go on believing in their own.
func (w *world) elect(name string, unaware ...string) {
	w.term++
	var rows []etcd.Row
	for _, key := range slices.Sorted(maps.Keys(w.rows)) {
		rows = append(rows, etcd.Row{Key: key, Value: w.rows[key]})
	}
	state, err := Load(rows)
	if err != nil {
		w.Fatal(err)
	}
	w.leader = w.hosts[name]
	for _, other := range coordinatorNames {
		h := w.hosts[other]
		h.do(func(now node.Now) {
			if other == name {
				h.coordinator().Lead(now, store{w, w.term}, state)
			} else if !slices.Contains(unaware, other) {
				h.coordinator().Follow(now, name)
			}
		})
	}
}

func (h *host) coordinator() *Coordinator { return h.logic.(*Coordinator) }

// view is the leader's.
func (w *world) view() *view.View { return &w.leader.coordinator().leader.state.view }

func (h *host) do(f func(node.Now)) {
	if h.dead {
		return
	}
	now := node.Now{Wall: epochMS + (h.now + h.skew).Milliseconds(), Mono: h.now - h.born}
	f(now)
	sleep := max(h.logic.Advance(now), time.Millisecond)
	if wake := h.now + sleep; h.wake <= h.now || wake < h.wake {
		h.wake = wake
		h.after(sleep, func() {
			if h.wake == wake {
				h.do(func(node.Now) {})
			}
		})
	}
}

func (h *host) Send(to string, m wire.Message) bool {
	peer := h.hosts[to]
	if peer == nil || peer.dead {
		h.after(time.Millisecond, func() { h.do(func(now node.Now) { h.logic.Lost(now, to) }) })
		return false
	}
	var buf bytes.Buffer
	wire.Encode(&buf, m)
	if h.cut(h.name, to) || h.random.Float64() < h.loss {
		return true
	}
	h.after(time.Millisecond, func() {
		m, _ := wire.Decode(buf.Bytes())
		peer.received += buf.Len()
		if b, ok := m.(*wire.Briefing); ok && b.Update != nil {
			if peer.updates++; b.Update.Since == 0 {
				peer.wholes++
			}
		}
		peer.do(func(now node.Now) { peer.logic.Receive(now, h.name, m) })
	})
	return true
}

func (h *host) Queued(string) int { return 0 }
func (h *host) Fail(err error)    { h.failure, h.dead = err, true }
func (h *host) Background(work func(), then func(node.Now)) {
	h.after(commitTime, func() { work(); h.do(then) })
}

type store struct {
	*world
	held int
}

func (s store) Resign()          {}
func (s store) MaxRowBytes() int { return 1 << 20 }
func (s store) Commit(rows []etcd.Row) error {
	if s.held != s.term {
		return etcd.ErrDeposed
	}
	for i, row := range rows {
		if i == s.tear {
			s.tear = -1
			return errors.New("torn")
		}
		if s.rows[row.Key] = row.Value; len(row.Value) == 0 {
			delete(s.rows, row.Key)
		}
	}
	s.commits += min(1, len(rows))
	return nil
}

// ask returns a coordinator's reply, or nil if it gives none.
func (h *host) ask(r control.Request) *control.Reply {
	var reply *control.Reply
	answered := false
	h.do(func(node.Now) { h.coordinator().Handle(&r, func(r *control.Reply) { reply, answered = r, true }) })
	for end := h.now + time.Minute; !answered && h.now < end; {
		h.run(time.Millisecond)
	}
	return reply
}

// expect asks the leader, and insists on a failure of the given kind, or on none.
func (w *world) expect(kind *control.Failure, r control.Request) *control.Reply {
	w.Helper()
	reply := w.leader.ask(r)
	if reply == nil || (kind == nil) != (reply.Failure == nil) || kind != nil && !errors.Is(reply.Failure, kind) {
		w.Fatalf("wanted failure %v, and got %+v", kind, reply)
	}
	return reply
}

func testQuery(id string) view.Query {
	return view.Query{
		ID: id, Area: [][][]grid.Point{{{{X: 0, Y: 5e8}, {X: 1e5, Y: 5e8}, {X: 0, Y: 5e8 + 1e5}}}},
		Quantiles: []float64{0.5}, Window: 60, Refresh: 1, Epsilon: 0.01, Request: []byte("body of " + id),
	}
}

func testQueries(prefix string, n int) (queries []view.Query) {
	for i := range n {
		queries = append(queries, testQuery(fmt.Sprint(prefix, i)))
	}
	return queries
}

func (w *world) put(queries ...view.Query) []control.Put {
	w.Helper()
	return w.expect(nil, control.Request{PutQueries: queries}).Puts
}

func (w *world) remove(id string) {
	w.expect(nil, control.Request{DeleteQuery: &control.QueryRef{ID: id, Key: w.view().Queries[id].Key}})
}

// catchUpTime is how long a role takes to catch up with a group or a layout that it has joined.
const catchUpTime = 3 * time.Second

// A role does no work, and reports what a station or a merger would.
type role struct {
	*host
	self    view.Node
	seen    *view.View
	joined  map[city.StationID]time.Duration
	layouts map[int64]time.Duration
	stuck   bool // it never catches up with a layout
}

func (*role) Receive(node.Now, string, wire.Message) {}
func (*role) Lost(node.Now, string)                  {}
func (*role) Advance(node.Now) time.Duration         { return time.Hour }

func (r *role) See(_ node.Now, v *view.View, u *view.Update) {
	r.seen = v
	for id, g := range u.Groups.Put {
		if _, was := r.joined[id]; r.self.Role != view.Station || !slices.Contains(g.Members, r.self.Station) {
			delete(r.joined, id)
		} else if !was {
			r.joined[id] = r.now
		}
	}
	for id, layout := range u.Layouts.Put {
		if r.layouts == nil {
			r.layouts = map[int64]time.Duration{}
		}
		if _, was := r.layouts[id]; !was && inLayout(layout, r.name) {
			r.layouts[id] = r.now
		}
	}
}

func (r *role) Report(_ node.Now, report *wire.Report) {
	sealed := reading.SecondOf(epochMS+r.now.Milliseconds()) - 1
	switch r.self.Role {
	case view.Merger:
		report.Merger = &wire.MergerLoad{}
		for id, since := range r.layouts {
			p := wire.LayoutProgress{Layout: id, Queries: 1, Newest: sealed}
			if r.stuck || r.now-since < catchUpTime {
				p.Filling = 1
			}
			report.Merger.Layouts = append(report.Merger.Layouts, p)
		}
	case view.Station:
		report.Station = &wire.StationLoad{CPULimit: 1}
		for _, id := range slices.Sorted(maps.Keys(r.joined)) {
			g, voters := r.seen.Groups[id], r.voters(id)
			load := wire.GroupLoad{Group: id, Epoch: g.Epoch, Voting: slices.Contains(voters, r.self.Station), Sealed: sealed}
			if len(voters) >= 2 && voters[0] == r.self.Station {
				load.Leading, load.Members = true, voters
			}
			report.Station.Groups = append(report.Station.Groups, load)
		}
	}
}

func (r *role) voters(group city.StationID) (voters []city.StationID) {
	for _, id := range r.seen.Groups[group].Members {
		if h := r.hosts[id.Name()]; h != nil && !h.dead {
			if since, joined := h.role.joined[group]; joined && r.now-since >= catchUpTime {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

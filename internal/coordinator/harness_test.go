package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

var coordinatorNames = []string{"coordinator-0", "coordinator-1", "coordinator-2"}

// A simCluster runs real coordinators and fake stations, mergers and gateways in simulated time, over an in-memory store.
type simCluster struct {
	mergerRoom    *wire.MergerRoom // what every merger reports
	gatewayMemory int              // and every gateway

	coordinatorsMachine string        // where the next coordinator is started
	firstCluster        bool          // and whether an operator has said that
	replaceAfter        time.Duration // and how long it waits for a silent node

	versions version.Range // of the program of the nodes that are started next

	testing.TB
	*sim.World
	city   *city.City
	hosts  map[string]*host
	leader *host
	store  memstore.Store
	term   *memstore.Term

	handOvers handOvers
	onView    func(*role, *view.View, *view.Update)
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

// newSimCluster has coordinators, of which the first leads, and nothing else.
func newSimCluster(t testing.TB, stations int) *simCluster {
	w := &simCluster{TB: t, World: sim.New(2), city: testCity(t, stations), hosts: map[string]*host{}, replaceAfter: 30 * time.Second, firstCluster: true}
	w.handOvers = handOvers{}
	w.Tap = func(_, to string, m wire.Message) {
		if b, ok := m.(*wire.ViewUpdate); ok && b.Update != nil {
			w.hosts[to].updates++
			if b.Update.Since == 0 {
				w.hosts[to].snapshots++
			}
		}
	}
	for _, name := range coordinatorNames {
		w.startCoordinator(name, w.city)
	}
	w.elect(coordinatorNames[0])
	return w
}

// bootstrappedCluster also has all the stations, a pair of mergers and a gateway.
func bootstrappedCluster(t testing.TB, stations int) *simCluster {
	w := newSimCluster(t, stations)
	w.startAll()
	w.Run(8 * time.Second)
	return w
}

func (w *simCluster) startAll() {
	for _, s := range w.city.Stations {
		w.startStation(s.ID)
	}
	w.start(view.Node{Name: "merger-0", Role: view.Merger}, "")
	w.start(view.Node{Name: "merger-1", Role: view.Merger}, "")
	w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
}

// A host is one run of one node.
type host struct {
	attached *node.Attached
	disk     *memdisk.Disk
	warnings strings.Builder // of a coordinator
	*sim.Host
	simCluster  *simCluster
	role        *role
	coordinator *Coordinator
	failure     error

	updates, snapshots int
}

func (w *simCluster) newHost(name string) *host {
	h := &host{Host: w.Host(name), simCluster: w}
	h.WorkTime = 5 * time.Millisecond
	h.Failed = func(err error) { h.failure = err }
	w.hosts[name] = h
	return h
}

func (w *simCluster) startCoordinator(name string, c *city.City) {
	h := w.newHost(name)
	h.Start(func(env node.Env) node.Logic {
		h.coordinator = New(Config{
			Self: view.Node{Name: name, Role: view.Coordinator, HTTP: "http://" + name, Machine: w.coordinatorsMachine, Run: uint64(h.Starts()), Versions: w.versions}, City: c, ClusterID: "bootstrapped by " + name,
			Log:  slog.New(slog.NewTextHandler(&h.warnings, &slog.HandlerOptions{Level: slog.LevelWarn})),
			Plan: plan.Settings{Mode: plan.Full, ErrorBudget: 0.5}, ReplaceAfter: w.replaceAfter, BootstrapAfter: time.Minute,
			FirstCluster: w.firstCluster,
		}, env)
		return h.coordinator
	})
}

func (w *simCluster) startStation(id city.StationID) *host {
	return w.start(view.Node{Name: id.Name(), Role: view.Station, Station: id}, "")
}

func (w *simCluster) start(self view.Node, cluster string) *host {
	folder := memdisk.New(1)
	if before := w.hosts[self.Name]; before != nil && before.disk != nil {
		folder = before.disk
	}
	h := w.newHost(self.Name)
	h.disk = folder
	self.Run, self.Versions = uint64(h.Starts()+1), w.versions
	h.role = &role{host: h, self: self, joined: map[city.StationID]time.Duration{}, named: map[city.StationID]bool{}}
	h.Start(func(env node.Env) node.Logic {
		h.attached = node.Attach(h.role, env, self, cluster, coordinatorNames)
		h.attached.KeepWitnessIn(h.disk)
		return h.attached
	})
	return h
}

func (w *simCluster) kill(name string) { w.Host(name).Kill() }

// cut silently drops all messages on the given links.
func (w *simCluster) cut(ways sim.Links) (heal func()) {
	return w.Impair(ways, sim.Conditions{Loses: 1})
}

// elect begins a term, and tells the other coordinators, except for those that are to go on believing in their own.
func (w *simCluster) elect(name string, unaware ...string) {
	term, rows := w.store.Elect()
	stored, err := state.Load(rows)
	if err != nil {
		w.Fatal(err)
	}
	w.leader = w.hosts[name]
	w.term = term
	for _, other := range coordinatorNames {
		h := w.hosts[other]
		h.Do(func(now node.Now) {
			if other == name {
				h.coordinator.Lead(now, term, stored)
			} else if !slices.Contains(unaware, other) {
				h.coordinator.Follow(now, name)
			}
		})
	}
}

// view returns the leader's view.
func (w *simCluster) view() *view.View { return &w.leader.coordinator.leader.state.View }

// query returns one of the leader's queries, or the zero Query.
func (w *simCluster) query(id string) view.Query {
	return *cmp.Or(w.leader.coordinator.leader.state.Queries.Get(id), new(view.Query))
}

// queries returns all that stand.
func (w *simCluster) queries() map[string]*view.Query {
	all := w.queryRows()
	maps.DeleteFunc(all, func(id string, _ *view.Query) bool { return view.IsDeletedRow(id) })
	return all
}

func (w *simCluster) queryRows() map[string]*view.Query {
	log, newest, all := w.leader.coordinator.leader.state.Queries, w.view().Revision, map[string]*view.Query{}
	for after := int64(0); after < newest; {
		var pages []querypack.Page
		pages, after = log.Piece(querylog.Selection{AsOf: newest, Began: newest}, after)
		for _, page := range pages {
			queries, _ := page.Unpack()
			for _, q := range slices.DeleteFunc(queries, func(q *view.Query) bool { return q == nil }) {
				all[q.ID] = q
			}
		}
	}
	if len(all) != log.Usage().Queries {
		w.Fatalf("found %d of %d rows", len(all), log.Usage().Queries)
	}
	return all
}

// overwrite stores a query as it is, past the catalog.
func (w *simCluster) overwrite(q view.Query) {
	w.commitPastTheLeader(func(b *state.Batch) { b.Queries.Put(&q) })
}

func (w *simCluster) overwriteCluster(change func(*view.Cluster)) {
	w.commitPastTheLeader(func(b *state.Batch) {
		b.Cluster = new(w.view().Cluster)
		change(b.Cluster)
	})
}

func (w *simCluster) commitPastTheLeader(change func(*state.Batch)) {
	l := w.leader.coordinator.leader
	for l.committing {
		w.Run(time.Millisecond)
	}
	b := l.state.NewBatch()
	change(b)
	must(w, errors.Join(w.term.Commit(b.Rows()), l.state.Apply(b)))
}

// ask returns a coordinator's reply, or nil if it gives none.
func (h *host) ask(r control.Request) *control.Reply {
	var reply *control.Reply
	answered := false
	h.Do(func(node.Now) { h.coordinator.Handle(&r, func(r *control.Reply) { reply, answered = r, true }) })
	for end := h.simCluster.Elapsed() + time.Minute; !answered && h.simCluster.Elapsed() < end; {
		h.simCluster.Run(time.Millisecond)
	}
	return reply
}

// expect asks the leader, and requires a failure of the given kind, or on none.
func (w *simCluster) expect(kind *control.Failure, r control.Request) *control.Reply {
	w.Helper()
	reply := w.leader.ask(r)
	if reply == nil || (kind == nil) != (reply.Failure == nil) || kind != nil && !errors.Is(reply.Failure, kind) {
		w.Fatalf("wanted failure %v, and got %+v", kind, reply)
	}
	return reply
}

func testQuery(id string) view.Query {
	return view.Query{
		ID: id, Request: []byte("body of " + id),
		Spec: view.Spec{Area: [][][]grid.Point{{{{X: 0, Y: 5e8}, {X: 1e5, Y: 5e8}, {X: 0, Y: 5e8 + 1e5}}}}, Quantiles: []float64{0.5}, Window: 60, Refresh: 1, Epsilon: 0.01},
	}
}

func testQueries(prefix string, n int) (queries []view.Query) {
	for i := range n {
		queries = append(queries, testQuery(fmt.Sprint(prefix, i)))
	}
	return queries
}

func (w *simCluster) put(queries ...view.Query) []control.PutResult {
	w.Helper()
	return w.expect(nil, control.Request{PutQueries: queries}).Puts
}

func (w *simCluster) remove(id string) {
	w.expect(nil, control.Request{DeleteQueries: []control.QueryRef{{ID: id, Key: w.query(id).Key}}})
}

// catchUpTime is how long a role takes to catch up with a group or a layout that it has joined.
const catchUpTime = 3 * time.Second

// A role does no work, and reports what a station or a merger would.
type role struct {
	cramped, waitsForOthers bool // of a merger

	editLoad func(*wire.GroupLoad)

	*host
	self    view.Node
	seen    *view.View
	joined  map[city.StationID]time.Duration
	named   map[city.StationID]bool // the groups whose rows have named it
	layouts map[int64]time.Duration
	stuck   bool // it never catches up with a layout, or leads a group

	inTouch         bool // of a gateway
	webhooks        *wire.Webhooks
	unheard         int
	written         wire.Written
	pendingHandoffs int
}

func (*role) Receive(node.Now, string, wire.Message) {}
func (*role) Lost(node.Now, string)                  {}
func (*role) Advance(node.Now) time.Duration         { return time.Hour }

func (r *role) ApplyView(_ node.Now, v *view.View, u *view.Update) {
	r.seen = v
	if r.simCluster.onView != nil {
		r.simCluster.onView(r, v, u)
	}
	for id, g := range u.Groups.Put {
		if g.HasUnclosedEpochOn(r.self.Station) {
			r.named[id] = true
		}
		if _, was := r.joined[id]; r.self.Role != view.Station || !slices.Contains(g.Members, r.self.Station) {
			delete(r.joined, id)
		} else if !was {
			r.joined[id] = r.simCluster.Elapsed()
		}
	}
	for id, layout := range u.Layouts.Put {
		if r.layouts == nil {
			r.layouts = map[int64]time.Duration{}
		}
		if _, was := r.layouts[id]; !was && layout.Has(r.Name) {
			r.layouts[id] = r.simCluster.Elapsed()
		}
	}
}

func (r *role) FillHeartbeat(_ node.Now, heartbeat *wire.Heartbeat) {
	sealed := r.simCluster.Second() - 1
	switch r.self.Role {
	case view.Merger:
		heartbeat.Merger = &wire.MergerLoad{Room: r.simCluster.mergerRoom}
		for id, since := range r.layouts {
			p := wire.LayoutProgress{Layout: id, Queries: 1, Newest: sealed, Unheard: r.unheard, Written: r.written}
			if r.stuck || r.simCluster.Elapsed()-since < catchUpTime {
				p.Backfilling = 1
			}
			p.Cramped = r.cramped
			if r.waitsForOthers {
				p.Backfilling, p.ForOthers = p.Backfilling+1, 1
			}
			heartbeat.Merger.Layouts = append(heartbeat.Merger.Layouts, p)
		}
	case view.Gateway:
		heartbeat.GatewayMemory, heartbeat.Webhooks = r.simCluster.gatewayMemory, r.webhooks
		if r.inTouch {
			heartbeat.InTouch, heartbeat.InTouchMS = true, time.Minute.Milliseconds()
		}
	case view.Station:
		heartbeat.Station = &wire.StationLoad{CPULimit: 1, PendingHandoffs: r.pendingHandoffs}
		for _, id := range slices.Sorted(maps.Keys(r.joined)) {
			voters := r.voters(id)
			load := wire.GroupLoad{Group: id, Voting: slices.Contains(voters, r.self.Station), Sealed: sealed}
			if len(voters) >= 2 && voters[0] == r.self.Station && !r.stuck {
				load.Leading, load.Members = true, voters
			}
			if r.editLoad != nil {
				r.editLoad(&load)
			}
			heartbeat.Station.Groups = append(heartbeat.Station.Groups, load)
		}
		heartbeat.Epochs = r.simCluster.handOvers.status(epoch.Process{Station: r.self.Station, Run: r.self.Run}, r.seen, slices.Sorted(maps.Keys(r.named)), sealed)
	}
}

// handOvers has the end of each epoch that is handed over: just after any member first hears of that.
type handOvers map[epoch.ID]reading.Second

// status reports on those epochs of some groups that name a process, as if all went well in them.
func (ends handOvers) status(self epoch.Process, v *view.View, groups []city.StationID, sealed reading.Second) *epoch.Status {
	status := &epoch.Status{Process: self}
	for _, id := range groups {
		for _, e := range v.Groups[id].Epochs {
			seat := slices.Index(e.Members, status.Process)
			if seat < 0 || e.Closed {
				continue
			}
			if e.Ending && ends[e.ID] == 0 {
				ends[e.ID] = max(sealed, e.First) + 2
			}
			report := epoch.Report{ID: e.ID, First: cmp.Or(e.First, ends[epoch.ID{Group: id, Number: e.Number - 1}]), End: ends[e.ID]}
			if e.Fenced {
				report.Role, report.Evidence = epoch.Stopped, &epoch.Evidence{First: report.First, Mark: sealed}
			} else if report.First != 0 {
				report.Role, report.Sealed, report.Mark = epoch.Writer+epoch.Role(seat), sealed, sealed+3
				linked := sealed - sealed%epoch.RecordPeriod
				if report.End != 0 && sealed >= report.End-1 {
					report.Sealed, linked = report.End-1, report.End-1
				}
				report.Links = []epoch.Link{{Second: linked}}
			}
			status.Reports = append(status.Reports, report)
		}
	}
	return status
}

func (r *role) voters(group city.StationID) (voters []city.StationID) {
	for _, id := range r.seen.Groups[group].Members {
		if h := r.simCluster.hosts[id.Name()]; h != nil && h.Running() {
			if since, joined := h.role.joined[group]; joined && r.simCluster.Elapsed()-since >= catchUpTime {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

package coordinator

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/publish"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// BenchmarkLeader is a simulation. One real coordinator leads, over a store in memory. The other nodes only send heartbeats and
// note the revision that they were sent. Simulated time advances by as long as the leader's calls really take, and what it sends
// shares a link of 10 Gbit/s. Sockets, the decoding of heartbeats and etcd are left out. Run it with -benchtime 1x; it needs 8 GB.
func BenchmarkLeader(b *testing.B) {
	for _, size := range [][2]int{{1000, 25_000}, {4000, 100_000}, {10_000, 1_000_000}, {40_000, 1_000_000}} {
		stations, queries := size[0], size[1]
		b.Run(fmt.Sprint(stations), func(b *testing.B) {
			for b.Loop() {
				w := newLargeCity(b, stations)
				w.phase("bootstrap", w.bootstrap)
				w.phase("queries", func() { w.register(queries) })
				w.run(10 * time.Second)
				w.phase("quiet", func() { w.run(5 * time.Second) })
				w.phase("surge", w.surge)
				w.run(5 * time.Second)
				w.phase("restart", w.restartStation)
				w.phase("failover", w.failover)
				w.run(5 * time.Second)
				w.phase("power cut", w.powerCut)
				b.ReportMetric(w.leaderHeap()/1e6, "heap-MB")
			}
		})
	}
}

const (
	linkBytesPerSecond = 10e9 / 8
	simulatedStep      = time.Millisecond
	// A station receives normalRate readings a second, and could take five times as many.
	normalRate = 5000
)

// A largeCity is the node.Env of its leader.
type largeCity struct {
	*testing.B
	city      *city.City
	store     memstore.Store
	leader    *Coordinator
	nodes     []*lightNode
	handOvers handOvers
	named     map[string]*lightNode
	random    *rand.Rand

	noted    int64 // the revision up to which the stations know their groups
	now      time.Duration
	beats    int // sent or skipped so far; the nodes take turns
	linkFree time.Duration
	sending  []*lightNode // in this step
	jobs     []job

	busy, background, longest time.Duration
	bytes, toStations         int
}

type job struct {
	doneAt time.Duration
	then   func(node.Now)
}

// A lightNode keeps nothing of its view but the revision.
type lightNode struct {
	view.Node
	rate     int
	cells    []grid.Cell
	groups   []city.StationID
	revision int64
	staged   wire.QueryTransfer
	hasCity  bool
	heard    bool // from the present leader

	arriving  int64 // the revision that is on the link
	arrivesAt time.Duration
	queued    int
}

func newLargeCity(b *testing.B, stations int) *largeCity {
	w := &largeCity{handOvers: handOvers{}, B: b, named: map[string]*lightNode{}, random: rand.New(rand.NewPCG(1, 1))}
	side := 0.0064 * math.Sqrt(float64(stations))
	f := city.File{BBox: []float64{0, 0, side, side}}
	for id := range city.StationID(stations) {
		f.Stations = append(f.Stations, city.Station{ID: id, Lon: side * w.random.Float64(), Lat: side * w.random.Float64()})
		w.add(view.Node{Name: id.Name(), Role: view.Station, Station: id})
	}
	for i := range stations / 100 {
		w.add(view.Node{Name: fmt.Sprint("merger-", i), Role: view.Merger})
	}
	for i := range 4 {
		w.add(view.Node{Name: fmt.Sprint("gateway-", i), Role: view.Gateway})
	}
	var err error
	if w.city, err = city.New(f); err != nil {
		b.Fatal(err)
	}
	for i, s := range f.Stations {
		p, _ := grid.PointAt(s.Lon, s.Lat)
		cell, _, _ := w.city.Grid.Locate(p)
		if w.city.Shard(cell) == s.ID {
			w.nodes[i].cells = []grid.Cell{cell}
		}
	}
	return w
}

func (w *largeCity) add(n view.Node) {
	n.Machine = fmt.Sprint("machine-", len(w.nodes)%1000)
	n.Address = "192.0.2.100:40000"
	n.HTTP = "http://192.0.2.100:40001"
	n.Run = w.random.Uint64()
	w.named[n.Name] = &lightNode{Node: n, rate: normalRate}
	w.nodes = append(w.nodes, w.named[n.Name])
}

func (w *largeCity) clock() node.Now {
	return node.Now{Wall: 1_800_000_000_000 + w.now.Milliseconds(), Mono: w.now}
}

func (w *largeCity) view() *view.View { return &w.leader.leader.state.View }

func (w *largeCity) Fail(err error) { w.Fatal(err) }

func (w *largeCity) Queued(to string) int {
	if n := w.named[to]; n != nil && n.arrivesAt > w.now {
		return n.queued
	}
	return 0
}

func (w *largeCity) Send(to string, m wire.Message) bool {
	encoded, ok := m.(wire.Encoded)
	if !ok {
		encoded = wire.EncodeOnce(m)
	}
	w.bytes += len(encoded)
	w.linkFree = max(w.linkFree, w.now) + time.Duration(float64(len(encoded))/linkBytesPerSecond*float64(time.Second))
	if n := w.named[to]; n != nil {
		w.receive(n)
		n.queued = w.Queued(to) + len(encoded)
		n.arrivesAt = w.linkFree
		n.heard = true
		w.peek(n, m)
		if n.Role == view.Station {
			w.toStations += len(encoded)
		}
		w.sending = append(w.sending, n)
	}
	return true
}

// peek notes a piece of the queries, or the name of a merger that has the city file.
func (w *largeCity) peek(n *lightNode, m wire.Message) {
	const longestReferral = 400
	if encoded, ok := m.(wire.Encoded); ok && n.revision == 0 && len(encoded) < longestReferral {
		m, _ = wire.Decode(encoded)
	}
	if u, ok := m.(*wire.ViewUpdate); ok {
		n.hasCity = n.hasCity || u.CityFrom != nil || u.Cluster != nil
		if u.Piece != nil {
			n.staged = u.Piece.QueryTransfer
		}
	}
}

func (w *largeCity) Background(work func(), then func(node.Now)) {
	began := time.Now()
	work()
	took := time.Since(began)
	w.background += took
	w.jobs = append(w.jobs, job{w.now + took, then})
}

// receive returns a node's revision.
func (w *largeCity) receive(n *lightNode) int64 {
	if n.arrivesAt <= w.now {
		n.revision = max(n.revision, n.arriving)
	}
	return n.revision
}

// call runs f on the leader's event loop, and lets the time pass that it takes.
func (w *largeCity) call(f func()) {
	began, background := time.Now(), w.background
	f()
	took := time.Since(began) - (w.background - background)
	w.busy += took
	w.longest = max(w.longest, took)
	w.now += max(took, simulatedStep)
	for _, n := range w.sending {
		if m := w.leader.leader.registry.ByName[n.Name]; m != nil {
			n.arriving = w.leader.leader.publisher.Sent(m)
		}
	}
	w.sending = w.sending[:0]
}

// noteGroups tells the stations of the groups whose rows name them.
func (w *largeCity) noteGroups() {
	for c := range w.leader.leader.state.ChangedAfter(state.GroupTopic, w.noted) {
		id := state.ParseKey[city.StationID](c.Id)
		for _, member := range w.view().Groups[id].Stations() {
			if n := w.nodes[member]; !slices.Contains(n.groups, id) {
				n.groups = append(n.groups, id)
			}
		}
	}
	w.noted = w.view().Revision
}

func (w *largeCity) step() {
	w.noteGroups()
	due := int(w.now.Seconds() * float64(len(w.nodes)))
	w.beats = max(w.beats, due-len(w.nodes))
	var from []*lightNode
	var heartbeats []*wire.Heartbeat
	for ; w.beats < due; w.beats++ {
		from = append(from, w.nodes[w.beats%len(w.nodes)])
		heartbeats = append(heartbeats, w.heartbeat(from[len(from)-1]))
	}
	w.call(func() {
		for i, h := range heartbeats {
			w.leader.Receive(w.clock(), from[i].Name, h)
		}
		jobs := w.jobs
		w.jobs = nil
		for _, j := range jobs {
			if j.doneAt <= w.now {
				j.then(w.clock())
			} else {
				w.jobs = append(w.jobs, j)
			}
		}
		w.leader.Advance(w.clock())
	})
}

func (w *largeCity) heartbeat(n *lightNode) *wire.Heartbeat {
	v := w.view()
	h := &wire.Heartbeat{Revision: w.receive(n), Clock: w.clock().Wall, Run: n.Run, Incarnation: n.Incarnation, Staged: n.staged, HasCity: n.hasCity}
	if listed := v.Nodes[n.Name]; listed.Run == n.Run {
		n.Incarnation = listed.Incarnation
		h.Incarnation = listed.Incarnation
	} else {
		h.Replaces = listed.Incarnation
	}
	if n.revision == 0 || !n.heard {
		h.Node = new(n.Node)
		return h
	}
	h.Cluster = v.Cluster.ID
	switch n.Role {
	case view.Merger:
		h.Merger = &wire.MergerLoad{Room: &wire.MergerRoom{Memory: 1 << 40}}
		for _, home := range publish.HomesOf(v, n.Name) {
			for e := range v.Groups[home].Closing {
				seen := wire.SeenSeal{Group: home}
				seen.Stamp.Number = e.Number
				h.Merger.Seals = append(h.Merger.Seals, seen)
			}
		}
	case view.Station:
		h.Station = &wire.StationLoad{CPULimit: 1, Received: n.rate}
		self := epoch.Process{Station: n.Station, Run: n.Run, Folder: 1}
		self.Machine.Hardware, self.Machine.Boot = 1+uint64(n.Station), n.Run
		h.Epochs = w.handOvers.status(self, v, n.groups, reading.SecondOf(h.Clock)-1)
		for _, id := range n.groups {
			h.Epochs.Reports = append(h.Epochs.Reports, evidenceOnDisk(n.Node, v.Groups[id])...)
			g := wire.GroupLoad{Group: id, Voting: true, Sealed: reading.SecondOf(h.Clock) - 1}
			g.Leading = id == n.Station
			if g.Leading {
				g.Members = v.Groups[id].Members
				g.Readings = n.rate
				for _, cell := range n.cells {
					g.Cells = append(g.Cells, wire.CellLoad{Cell: cell, Slots: ^reading.Slots(0), Readings: n.rate})
				}
			} else {
				h.Station.Replicated += w.nodes[id].rate
			}
			h.Station.Groups = append(h.Station.Groups, g)
		}
		h.Station.CPU = (2.6*float64(n.rate) + 0.5*float64(h.Station.Replicated)) / (18 * normalRate)
	}
	return h
}

// evidenceOnDisk is what a station says of a group's fenced epochs in which an earlier process had its seat.
func evidenceOnDisk(self view.Node, g view.Group) (reports []epoch.Report) {
	for e := range g.Closing {
		if seat := e.Seat(self.Station); seat >= 0 && e.Members[seat].Run != self.Run {
			evidence := &epoch.Evidence{First: e.First, Mark: e.Record.Second + 3, Seen: e.Record}
			if e.Copy != nil {
				evidence.Attempt, evidence.Final = e.Copy.Attempt, epoch.Link{Second: e.Copy.Last}
			}
			reports = append(reports, epoch.Report{ID: e.ID, First: e.First, Role: epoch.Stopped, Evidence: evidence})
		}
	}
	return reports
}

func (w *largeCity) run(span time.Duration) {
	for end := w.now + span; w.now < end; {
		w.step()
	}
}

// await runs until each of some nodes has been seen to pass a test.
func (w *largeCity) await(nodes []*lightNode, test func(*lightNode) bool) {
	for limit := w.now + 2*time.Minute; len(nodes) > 0; {
		if test(nodes[0]) {
			nodes = nodes[1:]
		} else {
			w.step()
			if w.now > limit {
				w.Fatalf("still waiting for %s", nodes[0].Name)
			}
		}
	}
}

func (w *largeCity) phase(name string, f func()) {
	began := w.now
	w.busy, w.background, w.longest, w.bytes = 0, 0, 0, 0
	w.toStations = 0
	epochs := w.epochs()
	f()
	fmt.Printf("%-10s %7.2f s; CPU %6.2f s in the event loop and %6.2f s beside it; longest call %5d ms; sent %7.1f MB to stations and %6.1f MB to others; %d epochs opened\n",
		name, (w.now - began).Seconds(), w.busy.Seconds(), w.background.Seconds(), w.longest.Milliseconds(),
		float64(w.toStations)/1e6, float64(w.bytes-w.toStations)/1e6, w.epochs()-epochs)
}

func (w *largeCity) epochs() (opened int) {
	if w.leader != nil {
		for _, g := range w.view().Groups {
			opened += len(g.Epochs) - 1
		}
	}
	return opened
}

func (w *largeCity) elect(name string) {
	term, rows := w.store.Elect()
	w.jobs = nil
	began := time.Now()
	stored, err := state.Load(rows)
	if err != nil {
		w.Fatal(err)
	}
	w.background += time.Since(began)
	w.now += time.Since(began)
	w.leader = New(Config{
		FirstCluster: true,
		Self:         view.Node{Name: name, Role: view.Coordinator, Run: 1}, City: w.city, ClusterID: "large", Log: slog.New(slog.DiscardHandler),
		Plan: plan.Settings{Mode: plan.Full, ErrorBudget: 0.5}, ReplaceAfter: 30 * time.Second, BootstrapAfter: time.Minute,
		Neighbourhood: 32,
	}, w)
	w.call(func() { w.leader.Lead(w.clock(), term, stored) })
}

// bootstrap lasts until every node has a view, and every group may save readings.
func (w *largeCity) bootstrap() {
	w.elect(coordinatorNames[0])
	w.await(w.nodes[:1], func(*lightNode) bool { return w.view().City != nil })
	w.await(w.nodes, func(n *lightNode) bool { return w.receive(n) > 0 && len(w.view().Groups[n.Station].Epochs) > 1 })
	w.await(w.nodes, func(n *lightNode) bool { return n.Role != view.Station || w.hasRow(n, state.GroupTopic, n.Station) })
}

func (w *largeCity) hasRow(n *lightNode, t state.Topic, id any) bool {
	return w.receive(n) >= w.leader.leader.state.RevisionOf(t, fmt.Sprint(id))
}

// register adds queries about triangles 1 km across, and lasts until the mergers and gateways have them.
func (w *largeCity) register(queries int) {
	const perRequest, across = 1000, 100_000
	box := w.city.Grid.Box
	for i := 0; i < queries; i += perRequest {
		request := &control.Request{PutQueries: testQueries(fmt.Sprint("q", w.now.Milliseconds(), "-"), min(perRequest, queries-i))}
		for j := range request.PutQueries {
			q := &request.PutQueries[j]
			x, y := box.Min.X+w.random.Int32N(box.Max.X-box.Min.X), box.Min.Y+w.random.Int32N(box.Max.Y-box.Min.Y)
			q.Area = [][][]grid.Point{{{{X: x, Y: y}, {X: x + across, Y: y}, {X: x, Y: y + across}}}}
			q.Request = make([]byte, 200)
		}
		var reply *control.Reply
		w.leader.Handle(request, func(r *control.Reply) { reply = r })
		w.await(w.nodes[:1], func(*lightNode) bool { return reply != nil })
		if reply.Failure != nil || reply.Puts[0].Failure != nil {
			w.Fatalf("%+v", reply)
		}
	}
	w.await(w.nodes[len(w.city.Stations):], func(n *lightNode) bool { return w.receive(n) >= w.leader.leader.state.Queries.LastChange() })
}

// surge gives the stations around one place ten times their load. It lasts until each has a plan for its busiest cell, and
// the members of its group and of the destinations know that plan.
func (w *largeCity) surge() {
	const surging = 12
	place := w.city.Stations[0]
	distance := func(n *lightNode) float64 {
		return math.Hypot(w.city.Stations[n.Station].Lon-place.Lon, w.city.Stations[n.Station].Lat-place.Lat)
	}
	hot := slices.DeleteFunc(slices.Clone(w.nodes), func(n *lightNode) bool { return len(n.cells) == 0 })
	slices.SortFunc(hot, func(a, b *lightNode) int { return int(math.Copysign(1, distance(a)-distance(b))) })
	hot = hot[:surging]
	for _, n := range hot {
		n.rate = 10 * normalRate
	}
	// A station whose neighbours are all busy gets no plan.
	unplanned := func(n *lightNode) bool { return len(w.view().Plan[n.cells[0]].Transfers) == 0 }
	began := w.now
	w.await(hot, func(n *lightNode) bool { return !unplanned(n) || w.now-began > 3*time.Second })
	hot = slices.DeleteFunc(hot, unplanned)
	needs := map[*lightNode]int64{}
	var involved []*lightNode
	for _, n := range hot {
		for _, t := range append(slices.Clone(w.view().Plan[n.cells[0]].Transfers), view.Transfer{To: n.Station}) {
			for _, id := range w.view().Groups[t.To].Members {
				member := w.nodes[id]
				needs[member] = max(needs[member], w.leader.leader.state.RevisionOf(state.PlanTopic, fmt.Sprint(n.cells[0])))
				involved = append(involved, member)
			}
		}
	}
	w.await(involved, func(n *lightNode) bool { return w.receive(n) >= needs[n] })
	for _, n := range w.nodes {
		n.rate = normalRate
	}
}

// restartStation lasts until a station that has restarted has a view, and the other members of its group know of it.
func (w *largeCity) restartStation() {
	n := w.nodes[len(w.city.Stations)/2]
	w.leader.Lost(w.clock(), n.Name)
	n.Run++
	n.Incarnation, n.revision, n.arriving = 0, 0, 0
	w.await(w.nodes[:1], func(*lightNode) bool { return w.view().Nodes[n.Name].Run == n.Run })
	for _, id := range w.view().Groups[n.Station].Members {
		w.await(w.nodes[id:id+1], func(member *lightNode) bool { return w.hasRow(member, state.NodeTopic, n.Name) })
	}
}

// failover lasts from the election until every node has heard from the new leader, and a new query has reached the mergers.
func (w *largeCity) failover() {
	for _, n := range w.nodes {
		n.heard = false
	}
	w.leader = nil
	w.elect(coordinatorNames[1])
	w.await(w.nodes, func(n *lightNode) bool { return n.heard && w.hasRow(n, state.NodeTopic, coordinatorNames[0]) })
	w.register(1)
}

// powerCut restarts every node at once. It lasts until each has a view that lists its new process, and every group has a new epoch.
func (w *largeCity) powerCut() {
	epochs := map[city.StationID]int{}
	for id, g := range w.view().Groups {
		epochs[id] = len(g.Epochs)
	}
	for _, n := range w.nodes {
		n.Run++
		n.Incarnation, n.revision, n.arriving, n.heard = 0, 0, 0, false
		n.staged, n.hasCity = wire.QueryTransfer{}, false
	}
	w.leader = nil
	w.elect(coordinatorNames[2])
	w.await(w.nodes, func(n *lightNode) bool {
		return w.view().Nodes[n.Name].Run == n.Run && w.hasRow(n, state.NodeTopic, n.Name)
	})
	w.await(w.nodes[:len(w.city.Stations)], func(n *lightNode) bool {
		return len(w.view().Groups[n.Station].Epochs) > epochs[n.Station] && w.hasRow(n, state.GroupTopic, n.Station)
	})
}

// leaderHeap returns the bytes that are freed with the leader.
func (w *largeCity) leaderHeap() float64 {
	w.run(5 * time.Second)
	with := liveHeap()
	w.leader, w.jobs = nil, nil
	defer runtime.KeepAlive(w)
	return with - liveHeap()
}

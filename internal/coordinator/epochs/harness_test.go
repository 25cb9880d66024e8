package epochs_test

import (
	"cmp"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/coordinator"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/pair"
)

const (
	s            = time.Second
	leaderName   = "coordinator-0"
	replaceAfter = 30 * s
)

// A cluster is a real coordinator, and stations that run the real protocol but save no readings, in simulated time.
// It fails the test if two epochs seal one second, or a second that was sealed is later called empty.
type cluster struct {
	testing.TB
	*sim.World
	city        *city.City
	store       memstore.Store
	state       *state.State // the leader's
	coordinator *coordinator.Coordinator
	stations    []*station
	sealedBy    map[groupSecond]uint32
	newest      map[city.StationID]reading.Second
	log         strings.Builder
	centreBoot  uint64 // the leader's kernel, if it tells

	busy, longest time.Duration // the real time that the leader has taken: in all, and in one call
	stored        int           // bytes that it has committed
}

type groupSecond struct {
	group  city.StationID
	second reading.Second
}

// newCluster returns a cluster whose groups all run. Its stations are numbered from west to east.
func newCluster(t testing.TB, stations int, change ...func(*city.File)) *cluster {
	f := city.File{BBox: []float64{0, 50, 0.2, 50.1}}
	random := rand.New(rand.NewPCG(1, 1))
	for i := range stations {
		f.Stations = append(f.Stations, city.Station{ID: city.StationID(i), Lon: 0.2 * float64(i) / float64(stations), Lat: 50 + 0.1*random.Float64()})
	}
	for _, do := range change {
		do(&f)
	}
	place, err := city.New(f)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{TB: t, World: sim.New(1), city: place, sealedBy: map[groupSecond]uint32{}, newest: map[city.StationID]reading.Second{}}
	t.Cleanup(func() {
		c.checkRows()
		if t.Failed() {
			t.Log(c.log.String())
		}
	})
	c.elect()
	for range stations {
		c.addStation()
	}
	c.startMerger("merger-0")
	c.startMerger("merger-1")
	c.await(10*s, "the start", c.allSave)
	c.Run(6 * s)
	return c
}

// elect starts the coordinator again, with a new term.
func (c *cluster) elect() {
	term, rows := c.store.Elect()
	stored, err := state.Load(rows)
	if err != nil {
		c.Fatal(err)
	}
	c.state = stored
	stamp := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", c.Elapsed().Round(time.Millisecond).String())
		}
		return a
	}
	h := c.Host(leaderName)
	h.Start(func(env node.Env) node.Logic {
		c.coordinator = coordinator.New(coordinator.Config{
			FirstCluster: true,
			Self:         view.Node{Name: leaderName, Role: view.Coordinator, Run: uint64(h.Starts()), Boot: c.centreBoot}, City: c.city, ClusterID: "test",
			Log:  slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{ReplaceAttr: stamp})),
			Plan: plan.Settings{Mode: plan.Full}, ReplaceAfter: replaceAfter, BootstrapAfter: time.Minute, Neighbourhood: 12,
		}, env)
		return timed{c.coordinator, c}
	})
	h.Do(func(now node.Now) { c.coordinator.Lead(now, counted{term, c}, stored) })
}

type timed struct {
	*coordinator.Coordinator
	cluster *cluster
}

func (t timed) since(start time.Time) {
	took := time.Since(start)
	t.cluster.busy, t.cluster.longest = t.cluster.busy+took, max(t.cluster.longest, took)
}

func (t timed) Receive(now node.Now, from string, m wire.Message) {
	defer t.since(time.Now())
	t.Coordinator.Receive(now, from, m)
}

func (t timed) Advance(now node.Now) time.Duration {
	defer t.since(time.Now())
	return t.Coordinator.Advance(now)
}

type counted struct {
	*memstore.Term
	cluster *cluster
}

func (t counted) Commit(rows []etcd.Row) error {
	for _, row := range rows {
		t.cluster.stored += len(row.Value)
	}
	return t.Term.Commit(rows)
}

func (c *cluster) ask(r control.Request) (reply *control.Reply) {
	c.Host(leaderName).Do(func(node.Now) { c.coordinator.Handle(&r, func(r *control.Reply) { reply = r }) })
	c.await(10*s, "a reply", func() bool { return reply != nil })
	return reply
}

func (c *cluster) do(r control.Request) {
	c.Helper()
	if reply := c.ask(r); reply.Failure != nil {
		c.Fatal(reply.Failure)
	}
}

func (c *cluster) status() *api.ClusterStatus { return c.ask(control.Request{Status: true}).Status }

func (c *cluster) await(limit time.Duration, what string, so func() bool) {
	c.Helper()
	for end := c.Elapsed() + limit; !so(); c.Run(100 * time.Millisecond) {
		if c.Elapsed() >= end {
			c.Fatalf("at %v, %s has taken over %v", c.Elapsed(), what, limit)
		}
	}
}

func (c *cluster) row(group city.StationID) view.Group { return c.state.View.Groups[group] }

func (c *cluster) saves(group city.StationID) bool { return c.newest[group] >= c.Second()-2 }

func (c *cluster) allSave() bool {
	return !slices.ContainsFunc(c.city.Stations, func(s city.Station) bool { return !c.saves(s.ID) })
}

// settled reports whether every group has just one epoch that is not closed, on running processes, and is led by its own station.
func (c *cluster) settled() bool {
	for id, g := range c.state.View.Groups {
		last := g.Epochs[len(g.Epochs)-1]
		if slices.ContainsFunc(g.Epochs[:len(g.Epochs)-1], func(e epoch.Epoch) bool { return !e.Closed }) || len(last.Members) < 3 || last.Frozen {
			return false
		}
		for _, p := range last.Members {
			if st := c.stations[p.Station]; !st.Running() || st.pair.Process() != p || !slices.Contains(g.Members, p.Station) {
				return false
			}
		}
		if own := c.stations[id]; own.Running() && !c.state.View.Nodes[own.Name].Draining && !own.writes(last.ID) {
			return false
		}
	}
	return c.allSave()
}

// wantNoGap fails unless every second of every group has been sealed, from one on.
func (c *cluster) wantNoGap(from reading.Second) {
	c.Helper()
	for id := range c.state.View.Groups {
		for second := from; second < c.Second()-2; second++ {
			if c.sealedBy[groupSecond{id, second}] == 0 {
				c.Fatalf("group %d has not sealed second %d", id, second-sim.StartTime)
			}
		}
	}
}

func (c *cluster) checkRows() {
	for _, g := range c.state.View.Groups {
		for _, e := range g.Epochs {
			if slices.Contains(e.Members, epoch.Process{}) {
				c.Errorf("epoch %v names a process that never was", e.ID)
			}
		}
	}
	for sealed := range c.sealedBy {
		if c.row(sealed.group).IsEmpty(sealed.second) {
			c.Errorf("second %d of group %d was sealed, and is called empty", sealed.second-sim.StartTime, sealed.group)
		}
	}
}

func (c *cluster) membersOf(group city.StationID) (members []*station) {
	for _, id := range c.row(group).Members {
		members = append(members, c.stations[id])
	}
	return members
}

func powerOff(stations ...*station) {
	for _, st := range stations {
		st.PowerOff()
		st.disk.PowerLoss()
	}
}

func start(stations ...*station) {
	for _, st := range stations {
		st.start()
	}
}

// A station is a machine, and the role of its latest process.
type station struct {
	*sim.Host
	cluster    *cluster
	id         city.StationID
	disk       *memdisk.Disk
	hardware   uint64
	boot       uint64              // its kernel as its row gives it, if that does
	host, zone string              // where it says that it runs; by default on a host of its own
	lie        func(*epoch.Status) // if set, changes each status that it sends

	fate machine.Fate // what it finds out about its earlier processes

	copiesSlowly bool // it does not finish copying the frames of a group in which it is a substitute

	pair    *pair.Host
	view    *view.View
	roundAt time.Duration
}

func (c *cluster) addStation() *station {
	id := city.StationID(len(c.stations))
	st := &station{Host: c.Host(id.Name()), cluster: c, id: id, disk: memdisk.New(uint64(id)), hardware: 1 + uint64(id)}
	st.Failed = func(error) {}
	c.stations = append(c.stations, st)
	st.start()
	return st
}

func (st *station) start() {
	st.Start(func(env node.Env) node.Logic {
		run := st.cluster.Random.Uint64() | 1
		self := view.Node{Name: st.Name, Role: view.Station, Station: st.id, Machine: cmp.Or(st.host, st.Name), Zone: st.zone, Run: run, Boot: st.boot}
		attached := node.Attach(st, env, self, "", []string{leaderName})
		var err error
		st.roundAt = 0
		st.pair, err = pair.Open(pair.Config{
			Station: st.id, Run: run, Machine: machine.ID{Hardware: st.hardware, Boot: run}, Folder: st.disk, Env: env,
			HeartbeatNow: attached.HeartbeatNow,
			FateOf:       func(uint64, machine.ID) machine.Fate { return st.fate },
			Digest:       func(*pair.Member, reading.Second) (epoch.Hash, bool) { return epoch.Hash{}, true },
		})
		if err != nil {
			st.cluster.Fatal(err)
		}
		return attached
	})
}

func (st *station) writes(id epoch.ID) bool {
	m := st.pair.Member(id)
	return m != nil && m.Writing()
}

func (st *station) noteSeals(m *pair.Member) {
	c, id := st.cluster, m.ID()
	for second := m.Sealed(); m.First() != 0 && second >= m.First(); second-- {
		if by := c.sealedBy[groupSecond{id.Group, second}]; by == id.Number {
			break
		} else if by != 0 {
			c.Errorf("epochs %d and %d of group %d have both sealed second %d", by, id.Number, id.Group, second-sim.StartTime)
		}
		c.sealedBy[groupSecond{id.Group, second}] = id.Number
	}
	if m.Writing() && m.Sealed() >= m.First() {
		c.newest[id.Group] = max(c.newest[id.Group], m.Sealed())
	}
}

func (st *station) ApplyView(now node.Now, v *view.View, u *view.Update) {
	st.view = v
	for _, id := range slices.Sorted(maps.Keys(u.Groups.Put)) {
		st.pair.SetEpochs(now, id, v.Groups[id].Epochs)
	}
}

func (st *station) Receive(now node.Now, from string, m wire.Message) {
	switch m := m.(type) {
	case *wire.Grant:
		st.pair.Grant(now, &m.Grant)
	case *wire.Pair:
		id, _ := city.StationNamed(from)
		st.pair.Receive(now, id, m)
	}
}

func (st *station) Lost(_ node.Now, peer string) {
	if id, isStation := city.StationNamed(peer); isStation {
		st.pair.Lost(id)
	}
}

func (st *station) Advance(now node.Now) time.Duration {
	for m := range st.pair.Members() {
		if m.Epoch().Members != nil {
			st.noteSeals(m)
		}
	}
	if now.Mono >= st.roundAt {
		st.roundAt = now.Mono + s/2
		st.pair.Round(now, st.roundAt)
		for m := range st.pair.Members() {
			for m.Writing() && st.pair.Clock(now) >= m.Epoch().SealTime(m.Closed()+1) && m.Seal(epoch.Hash{}) {
			}
			m.Cut(m.Sealed() - 60)
		}
	}
	return min(st.pair.Advance(now), st.roundAt) - now.Mono
}

func (st *station) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	h.Epochs, h.Station, h.Leap = st.pair.Status(), &wire.StationLoad{CPULimit: 1}, st.pair.IgnoredLeap(now)
	for _, r := range h.Epochs.Reports {
		if r.Role != epoch.Stopped {
			g := st.view.Groups[r.Group]
			copying := st.copiesSlowly && slices.Contains(g.Members, st.id) && !slices.Contains(g.InitialMembers, st.id)
			h.Station.Groups = append(h.Station.Groups, wire.GroupLoad{Group: r.Group, Leading: r.Role == epoch.Writer, Voting: true, Copying: copying, Sealed: r.Sealed})
		}
	}
	if st.lie != nil {
		st.lie(h.Epochs)
	}
}

// A merger has seen no frames, and needs none for history.
type merger struct{ view *view.View }

func (c *cluster) startMerger(name string) {
	c.Host(name).Start(func(env node.Env) node.Logic {
		self := view.Node{Name: name, Role: view.Merger, Machine: name, Run: c.Random.Uint64() | 1}
		return node.Attach(&merger{}, env, self, "", []string{leaderName})
	})
}

func (m *merger) ApplyView(_ node.Now, v *view.View, _ *view.Update) { m.view = v }
func (*merger) Receive(node.Now, string, wire.Message)               {}
func (*merger) Lost(node.Now, string)                                {}
func (*merger) Advance(node.Now) time.Duration                       { return time.Hour }

func (m *merger) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	h.Merger = &wire.MergerLoad{}
	for _, id := range slices.Sorted(maps.Keys(m.view.Layouts)) {
		written := wire.Written{Recorded: m.view.FirstHold(reading.SecondOf(now.Wall)), Counted: m.view.LastKey}
		h.Merger.Layouts = append(h.Merger.Layouts, wire.LayoutProgress{Layout: id, Written: written})
	}
	for _, id := range slices.Sorted(maps.Keys(m.view.Groups)) {
		for e := range m.view.Groups[id].Closing {
			h.Merger.Seals = append(h.Merger.Seals, wire.SeenSeal{Group: id, Stamp: epoch.Stamp{Number: e.Number}})
		}
	}
}

func (c *cluster) wantRepair(group city.StationID, words string) {
	c.Helper()
	if repair := c.status().Groups[group].Repair; !strings.Contains(repair, words) || words == "" && repair != "" {
		c.Errorf("the status of group %d is %q, and should say %q", group, repair, words)
	}
}

func names(stations ...*station) (all []string) {
	for _, st := range stations {
		all = append(all, st.Name)
	}
	return all
}

package station

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator"
	"github.com/gridline/gridline/internal/coordinator/epochs"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	ms              = time.Millisecond
	sec             = time.Second
	citySize        = 6
	coordinatorName = "coordinator-0"
)

// A cluster is real stations and a real coordinator in simulated time. It is itself the senders and the merger (record_test.go).
type cluster struct {
	testing.TB
	*sim.World
	city        *city.City
	store       memstore.Store
	state       *state.State // the coordinator's
	coordinator *coordinator.Coordinator
	nodes       []*testNode
	first       reading.Second // from which traffic is sent
	plan        map[grid.Cell]view.CellPlan
	log         strings.Builder
	indexMemory int
	record
}

// A testNode is a station's machine and disk, which outlive each of its processes.
type testNode struct {
	*sim.Host
	*Station
	cluster *cluster
	disk    *memdisk.Disk
	id      city.StationID
	rejoin  func() // undoes isolate

	reportsNothing bool   // in its heartbeats
	machine        string // where it says that it runs; by default on one of its own
}

// newCluster returns a cluster whose stations are all healthy. They stand in a row, with three cells each.
func newCluster(t testing.TB, seed uint64, adjust ...func(*city.File)) *cluster {
	return prepareCluster(t, seed, adjust).run(seed)
}

// newRing returns one in which group i is kept by the stations i, i+1 and i+2, and whose traffic is twice as dense.
func newRing(t testing.TB, seed uint64, adjust ...func(*city.File)) *cluster {
	c := prepareCluster(t, seed, adjust)
	c.trafficTick = 47 * ms
	term, rows := c.store.Elect()
	stored, _ := state.Load(rows)
	b, first := stored.NewBatch(), c.Second()-reading.Second(c.city.GraceMS/1000)
	b.Cluster = &view.Cluster{ID: "test", City: c.city.File, First: first}
	for id := range city.StationID(citySize) {
		state.Put(&b.Groups, id, epochs.NewGroup(id, []city.StationID{id, (id + 1) % citySize, (id + 2) % citySize}, first))
	}
	if err := term.Commit(b.Rows()); err != nil {
		t.Fatal(err)
	}
	return c.run(seed)
}

func prepareCluster(t testing.TB, seed uint64, adjust []func(*city.File)) *cluster {
	file := city.File{BBox: []float64{0, 0, 0.018, 0.001}, CellM: 112}
	for id := range city.StationID(citySize) {
		file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.0015 + 0.003*float64(id)})
	}
	for _, f := range adjust {
		f(&file)
	}
	place, err := city.New(file)
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{TB: t, World: sim.New(seed), city: place, record: newRecord(), plan: map[grid.Cell]view.CellPlan{}}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(c.log.String())
		}
	})
	return c
}

func (c *cluster) run(seed uint64) *cluster {
	c.startCoordinator()
	c.startMerger()
	for _, s := range c.city.Stations {
		n := &testNode{Host: c.Host(s.ID.Name()), cluster: c, id: s.ID, rejoin: func() {}, disk: memdisk.New(seed + uint64(s.ID))}
		c.nodes = append(c.nodes, n)
		n.start()
	}
	c.awaitHealth(15 * sec)
	c.Run(6 * sec) // A pair is slow to switch in its first seconds.
	c.runTo(0)
	c.first = c.Second()
	return c
}

func (c *cluster) logger(name string) *slog.Logger {
	stamp := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey {
			return slog.String("at", c.Elapsed().Round(ms).String())
		}
		return a
	}
	return slog.New(slog.NewTextHandler(&c.log, &slog.HandlerOptions{ReplaceAttr: stamp})).With("node", name)
}

func (c *cluster) startCoordinator() {
	term, rows := c.store.Elect()
	stored, err := state.Load(rows)
	if err != nil {
		c.Fatal(err)
	}
	c.state = stored
	h := c.Host(coordinatorName)
	h.Start(func(env node.Env) node.Logic {
		c.coordinator = coordinator.New(coordinator.Config{
			Self: view.Node{Name: coordinatorName, Role: view.Coordinator, Run: uint64(h.Starts())}, City: c.city, ClusterID: "test", FirstCluster: true,
			Log: c.logger(coordinatorName), Plan: plan.Settings{Mode: plan.Full}, ReplaceAfter: 20 * sec, BootstrapAfter: time.Minute,
		}, env)
		return c.coordinator
	})
	h.Do(func(now node.Now) { c.coordinator.Lead(now, term, stored) })
}

func (c *cluster) ask(r control.Request) {
	var reply *control.Reply
	c.Host(coordinatorName).Do(func(node.Now) { c.coordinator.Handle(&r, func(r *control.Reply) { reply = r }) })
	c.await(10*sec, "a reply", func() bool { return reply != nil })
	if reply.Failure != nil {
		c.Fatal(reply.Failure)
	}
}

func (c *cluster) await(limit time.Duration, what string, so func() bool) {
	c.Helper()
	for end := c.Elapsed() + limit; !so(); c.Run(100 * ms) {
		if c.Elapsed() >= end {
			c.Fatalf("at %v, %s has taken over %v", c.Elapsed(), what, limit)
		}
	}
}

func (c *cluster) awaitHealth(limit time.Duration) {
	c.Helper()
	end := c.Elapsed() + limit
	for _, n := range c.nodes {
		for n.Running() && n.health() != nil {
			c.Run(100 * ms)
			if c.Elapsed() >= end {
				c.Fatalf("at %v, %s is not healthy: %v", c.Elapsed(), n.Name, n.health())
			}
		}
	}
}

// runTo runs until the next time that is at an offset into a second.
func (c *cluster) runTo(phase time.Duration) { c.Run((phase - c.Elapsed()%sec + sec) % sec) }

func (c *cluster) row(group city.StationID) view.Group { return c.state.View.Groups[group] }

// members returns the writer, the backup and the spare with which a group's newest epoch began.
func (c *cluster) members(group city.StationID) (nodes []*testNode) {
	epochs := c.row(group).Epochs
	for _, p := range epochs[len(epochs)-1].Members {
		nodes = append(nodes, c.nodes[p.Station])
	}
	return nodes
}

func (c *cluster) stations(ids ...int) (nodes []*testNode) {
	for _, id := range ids {
		nodes = append(nodes, c.nodes[id])
	}
	return nodes
}

// others returns all stations but some.
func (c *cluster) others(but ...*testNode) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return slices.Contains(but, n) })
}

// lend changes the plan as the stations see it, which the real planner has no reason to do.
func (c *cluster) lend(cell grid.Cell, transfers ...view.Transfer) {
	c.plan[cell] = view.CellPlan{Transfers: transfers}
	for _, n := range c.nodes {
		c.After(c.Between(0, 20*ms), func() {
			n.Do(func(now node.Now) {
				if n.view != nil {
					n.ApplyView(now, n.view, &view.Update{Plan: view.Changes[grid.Cell, view.CellPlan]{Put: c.plan}})
				}
			})
		})
	}
}

// ApplyView adds the test's plan to the coordinator's view.
func (n *testNode) ApplyView(now node.Now, v *view.View, u *view.Update) {
	maps.Copy(v.Plan, n.cluster.plan)
	n.Station.ApplyView(now, v, u)
}

func (n *testNode) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	if !n.reportsNothing {
		n.Station.FillHeartbeat(now, h)
	}
}

func (n *testNode) start() {
	n.Start(func(env node.Env) node.Logic {
		run := n.cluster.Random.Uint64() | 1
		attached := node.Attach(n, env, view.Node{Name: n.Name, Role: view.Station, Station: n.id, Machine: cmp.Or(n.machine, n.Name), Run: run, Versions: version.Program}, "", []string{coordinatorName})
		var err error
		n.Station, err = Open(Config{
			ID: n.id, Env: env, Disk: n.disk, Run: run, Secret: n.cluster.Random.Uint64(), Machine: machine.ID{Hardware: 1 + uint64(n.id), Boot: run},
			Log: n.cluster.logger(n.Name), HeartbeatNow: attached.HeartbeatNow, Nap: sim.NapOf(env), IndexMemory: n.cluster.indexMemory,
		})
		if err != nil {
			n.cluster.Fatal(err)
		}
		return attached
	})
}

// kill ends a station, whose peers notice, and drops what it had not synced.
func (n *testNode) kill() {
	n.Kill()
	n.disk.PowerLoss()
}

// powerOff is kill without a word to the peers.
func (n *testNode) powerOff() {
	n.PowerOff()
	n.disk.PowerLoss()
}

// isolate silently loses all that a station and the other stations send each other.
func (n *testNode) isolate() {
	n.rejoin = n.cluster.Impair(func(from, to string) bool {
		return sim.Around(n.Name)(from, to) && strings.HasPrefix(from, "station") && strings.HasPrefix(to, "station")
	}, sim.Conditions{Loses: 1})
}

func (n *testNode) health() (err error) {
	n.Do(func(now node.Now) { err = n.Healthy(now) })
	return err
}

// awaitEpoch waits until a group's epoch of some number, or a later one, has been opened, and returns its first second.
func (c *cluster) awaitEpoch(group city.StationID, number uint32) (first reading.Second) {
	c.Helper()
	c.await(30*sec, "the next epoch", func() bool {
		e := c.row(group).Epochs[len(c.row(group).Epochs)-1]
		first = e.First
		return e.Number >= number && first != 0
	})
	return first
}

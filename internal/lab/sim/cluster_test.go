package sim_test

// Each seed is one run of a small cluster of the real stations, mergers, gateways and coordinators:
//
//   - It is bootstrapped, with a shape and settings that the seed chooses (this file).
//   - Senders offer readings and resend until they have a final status (senders_test.go). Queries come
//     and go (queries_test.go), and subscribers receive their answers, moving between gateways (subscribers_test.go).
//   - Meanwhile things go wrong (faults_test.go, disks_test.go, targeted_test.go), in one of a few scenarios (scenarios_test.go).
//   - Everything heals. The cluster must again give complete answers on time, and all that its
//     clients were ever told is checked against the guarantees (promises_test.go).

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/memstore"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/merger"
	"github.com/gridline/gridline/internal/model/city"
	hardware "github.com/gridline/gridline/internal/model/machine"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station"
)

const (
	ms = time.Millisecond
	s  = time.Second

	west, south, side = 10.0, 50.0, 0.02 // of the city, in degrees
)

type cluster struct {
	*sim.World
	seed          uint64
	city          *city.City
	replaceAfter  time.Duration
	neighbourhood int  // see view.Cluster
	firstCluster  bool // an operator has said so, and that has not been used yet
	asDeployed    bool // no form of delivery is forced, and no merger is short of memory
	folders       bool // Mergers outlast a restart with their folders. Otherwise each process has an empty one.
	machines      []*machine
	hardware      []hardwarePlace

	election
	senders
	queries     []*query
	subscribers []*subscriber
	faultState
	regrouping
	observer
	eventLog
	keptHistory
	roadNetwork
	*alerting // nil unless the gateways run their rulers
}

// A machine is a host with its role, and all that outlasts its processes.
type machine struct {
	*sim.Host
	self      view.Node
	cluster   string // the cluster id in its folder
	startedAt int64  // its last process, in Unix milliseconds
	diedAt    int64  // likewise, in its last crash or power cut

	disk     *memdisk.Disk
	folder   *memdisk.Disk // a merger's
	volume   uint64        // the id of its disk, if an operator states one
	capacity float64       // how much work a station can do in a second
	lost     bool          // nothing will start it again
	besides  *machine      // had lost data and not yet caught up, when this one was lost
	lostRuns uint64        // the processes up to this one were lost for good, with their disk
	retired  bool          // likewise, but it was drained first
	failing  bool          // its disk may stop it

	attached    *node.Attached
	station     *station.Station
	gateway     *gateway.Gateway
	coordinator *coordinator.Coordinator
}

func newCluster(seed uint64) *cluster {
	c := &cluster{World: sim.New(seed), seed: seed, firstCluster: true, observer: newObserver(), eventLog: eventLog{tally: tally{}}}
	c.Delay = pick(c, 100*time.Microsecond, ms, 10*ms)
	c.Jitter = c.Delay / 2
	c.Tap = c.observe
	c.replaceAfter = pick(c, 3*s, 5*s, 10*s, 30*s)
	c.city = c.drawCity()
	for range 3 {
		c.add(view.Coordinator)
	}
	for role, n := range []int{len(c.city.Stations), pick(c, 2, 2, 4), 2} {
		for range n {
			c.add([]view.Role{view.Station, view.Merger, view.Gateway}[role])
		}
	}
	for _, m := range c.machines {
		c.After(c.Between(0, 500*ms), func() { c.start(m) })
	}
	c.Every(100*ms, c.campaign)
	c.logf("%d stations, %d cells, %d mergers; grace %d ms, commit %d ms, horizon %d s, retention %d s, replace after %v, links of %v",
		len(c.city.Stations), c.city.Grid.Cells(), len(c.all(view.Merger)), c.city.GraceMS, c.city.CommitMS, c.city.ResendHorizonS, c.city.RetentionS, c.replaceAfter, c.Delay)
	return c
}

func pick[T any](c *cluster, among ...T) T { return among[c.Random.IntN(len(among))] }

func (c *cluster) drawCity() *city.City {
	f := city.File{
		BBox: []float64{west, south, west + side, south + side}, CellM: pick(c, 300.0, 450),
		GraceMS: pick(c, 500, 500, 500, 500, 200, 1200, 3000), CommitMS: pick(c, 0, 250, 250, 150, 400, 1000),
		ResendHorizonS: pick(c, 8, 15, 25, 60), RetentionS: pick(c, 3600, 3600, 3600, 30),
	}
	for id := range city.StationID(pick(c, 3, 4, 5, 6, 6, 6, 7, 7, 9)) {
		f.Stations = append(f.Stations, city.Station{ID: id, Lon: west + side*c.Random.Float64(), Lat: south + side*c.Random.Float64()})
	}
	drawn, err := city.New(f)
	must(err)
	return drawn
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// add sets up a machine, and does not start it.
func (c *cluster) add(role view.Role) *machine {
	n := len(c.all(role))
	name := fmt.Sprintf("%s-%d", role, n)
	m := &machine{Host: c.Host(name), self: view.Node{Name: name, Role: role, Address: name, Machine: name, Versions: version.Program}}
	m.Skew = c.Between(-5*ms, 5*ms)
	m.Failed = func(err error) { c.stopped(m, err) }
	if role == view.Station {
		m.self.Station = city.StationID(n)
		m.disk = memdisk.New(c.Random.Uint64())
		m.capacity = pick(c, 1500.0, 2500, 6000)
	}
	if role == view.Merger {
		m.folder = memdisk.New(c.seed + uint64(n))
	}
	c.machines = append(c.machines, m)
	return m
}

// all returns the machines of some roles.
func (c *cluster) all(roles ...view.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !slices.Contains(roles, m.self.Role) })
}

func (c *cluster) machine(name string) *machine {
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.Name == name })]
}

func names(machines ...*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.Name)
	}
	return names
}

// start starts a machine's node, if it is down and can be started.
func (c *cluster) start(m *machine) {
	if m.Running() || m.lost || m.retired {
		return
	}
	coordinators := names(c.all(view.Coordinator)...)
	m.self.Run, m.startedAt = uint64(m.Starts()+1), c.Millis()
	m.Start(func(env node.Env) node.Logic {
		if m.self.Role == view.Coordinator {
			m.Knows = func(peer string) bool { return slices.Contains(coordinators, peer) }
			m.coordinator = coordinator.New(coordinator.Config{
				Self: m.self, City: c.city, ClusterID: fmt.Sprint(c.Random.Uint64()), Log: c.logOf(m),
				Plan: plan.Settings{Mode: plan.Full, ErrorBudget: 0.5, Form: c.formOf(m), RegroupAfter: c.regroupAfter}, ReplaceAfter: c.replaceAfter, BootstrapAfter: 5 * s,
				Neighbourhood: c.neighbourhood, FirstCluster: c.saysFirst(), Regroup: c.regrouper,
			}, env)
			return m.coordinator
		}
		var attached *node.Attached
		attached = node.Attach(c.role(m, env, func() *node.Attached { return attached }), env, m.self, m.cluster, coordinators)
		m.attached = attached
		attached.OnFirstJoin = func(id string) error { m.cluster = id; return nil }
		m.Knows = func(peer string) bool {
			return attached.View().AddressOf(peer) != "" || slices.Contains(coordinators, peer)
		}
		return attached
	})
}

// saysFirst reports whether a coordinator's folder has the operator's word, which is removed once there is a cluster.
func (c *cluster) saysFirst() bool {
	c.firstCluster = c.firstCluster && c.store.Rows[state.ClusterKey] == nil
	return c.firstCluster
}

// formOf returns the form of delivery that a coordinator forces, if any. In some seeds all agree, and in
// others the form changes with the leader. It draws no random number, so it does not change a seed's faults.
func (c *cluster) formOf(coordinator *machine) *view.Form {
	if c.asDeployed {
		return nil
	}
	forms := []*view.Form{nil, new(view.Compact), new(view.Panes)}
	if c.seed%4 < 3 {
		return forms[c.seed%4]
	}
	return forms[(slices.Index(c.machines, coordinator)+coordinator.Starts())%len(forms)]
}

func (c *cluster) role(m *machine, env node.Env, attached func() *node.Attached) node.Role {
	run := c.Random.Uint64() | 1
	switch m.self.Role {
	case view.Gateway:
		m.gateway = gateway.New(env)
		m.gateway.LoadMap = c.loadMap
		if c.alerting != nil {
			return c.withRuler(m, env)
		} else if c.files != nil {
			return c.withCompactor(m, env)
		}
		return m.gateway
	case view.Merger:
		config := merger.Config{Name: m.Name, Run: run, Workers: 1, HistoryBytes: pick(c, 8<<10, 64<<20), Log: c.logOf(m)}
		if c.asDeployed {
			config.HistoryBytes = 64 << 20
		}
		if c.files != nil {
			config.Store = c.files
		}
		if c.folders {
			config.Folder = m.folder
		}
		if run%3 > 0 {
			config.OpenRate, config.StayOpen = []int{1, 4}[run%3-1], 1
		}
		return merger.New(env, config)
	}
	var err error
	before := m.Sending
	usage := func(node.Now) node.Usage {
		return node.Usage{Uplink: m.Sending - before, UplinkLimit: float64(m.Uplink())}
	}
	m.station, err = station.Open(station.Config{
		ID: m.self.Station, Env: env, Disk: m.disk, Run: m.self.Run, Log: c.logOf(m), Usage: usage, IndexMemory: 64 << 10,
		Machine:      hardware.ID{Hardware: c.hardwareOf(m), Boot: m.self.Run, Volume: m.volume}, // Each start is a boot.
		HeartbeatNow: func() { attached().HeartbeatNow() }, Nap: sim.NapOf(env),
	})
	if err != nil {
		env.Fail(err)
	}
	return &metered{Role: &watched{Station: m.station, cluster: c, machine: m}, machine: m, sent: m.Sent}
}

// hardwareOf returns a machine's identity. It goes with the disk, so a copy of a machine has another, even under the same name.
func (c *cluster) hardwareOf(m *machine) uint64 {
	place := hardwarePlace{m.self.Machine, m.disk}
	if !slices.Contains(c.hardware, place) {
		c.hardware = append(c.hardware, place)
	}
	return uint64(1 + slices.Index(c.hardware, place))
}

type hardwarePlace struct {
	name string
	disk *memdisk.Disk
}

// metered adds to a station's heartbeats what the operating system would measure. Its CPU is a model; its uplink is simulated.
type metered struct {
	node.Role
	*machine
	at   time.Duration
	sent int
}

func (m *metered) FillHeartbeat(now node.Now, r *wire.Heartbeat) {
	m.Role.FillHeartbeat(now, r)
	if load := r.Station; load != nil {
		work := load.Received + load.Replicated
		for _, g := range load.Groups {
			work += 2 * g.Readings
		}
		load.CPU = min(1, float64(work)/m.capacity)
		load.CPULimit = 1
		load.Uplink = float64(m.Sent-m.sent) / max(now.Mono-m.at, 250*ms).Seconds()
		load.UplinkLimit = float64(m.Uplink())
		m.at = now.Mono
		m.sent = m.Sent
	}
}

// An election stands in for etcd's. A coordinator can write while it is in touch with another. When it has not been for the length of
// a lease, another is elected, and it may be a while before the first learns of that.
type election struct {
	store   memstore.Store
	term    *memstore.Term
	holder  *machine
	starts  int // the holder's, when it was elected
	renewed time.Duration
}

const lease = 1500 * ms

func (c *cluster) inTouch(m *machine) bool {
	return m.Awake() && slices.ContainsFunc(c.all(view.Coordinator), func(other *machine) bool {
		return other != m && other.Awake() && c.Reaches(m.Name, other.Name)
	})
}

func (c *cluster) campaign() {
	coordinators := c.all(view.Coordinator)
	if c.term.Holds() && c.inTouch(c.holder) && c.holder.Starts() == c.starts {
		c.renewed = c.Elapsed()
	} else if m := pick(c, coordinators...); c.inTouch(m) && (!c.term.Holds() || c.Elapsed()-c.renewed > lease) {
		c.elect(m)
	}
	for _, m := range coordinators {
		if m != c.holder && c.term.Holds() && m.Awake() && c.inTouch(m) && c.Chance(0.5) {
			m.Do(func(now node.Now) { m.coordinator.Follow(now, c.holder.Name) })
		}
	}
}

func (c *cluster) elect(m *machine) {
	term, rows := c.store.Elect()
	stored, err := state.Load(rows)
	must(err)
	c.term = term
	c.holder = m
	c.starts = m.Starts()
	c.renewed = c.Elapsed()
	c.logf("%s leads", m.Name)
	m.Do(func(now node.Now) { m.coordinator.Lead(now, quorumTerm{term, c, m}, stored) })
}

// leader returns the coordinator that was elected last.
func (c *cluster) leader() *machine { return cmp.Or(c.holder, c.machines[0]) }

// A quorumTerm is a term whose commits fail while its holder is out of touch.
type quorumTerm struct {
	*memstore.Term
	cluster *cluster
	holder  *machine
}

func (t quorumTerm) Commit(rows []etcd.Row) error {
	if !t.cluster.inTouch(t.holder) {
		return etcd.ErrDeposed
	}
	return t.Term.Commit(rows)
}

package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/epochs"
	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/coordinator/publish"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A leader that has not run for this long was paused, and may have been deposed.
const pausedAfter = 3 * nodes.TickInterval

// A leader is one term of one coordinator. It routes heartbeats and requests to its parts, and commits the changes
// that they add to a batch.
type leader struct {
	config *Config
	env    node.Env
	owner  termOwner
	store  Store
	state  *state.State

	registry   *nodes.Registry
	clock      *clustertime.Leader
	topology   *plan.Topology
	queue      writeQueue
	publisher  *publish.Publisher
	catalog    *catalog.Catalog
	epochs     *epochs.Manager
	layouts    layoutManager
	planner    *plan.Planner
	regrouping regrouping
	alarm      alarm
	strays     strays
	commits    commitTimes
	leases     map[string]*sourceLease // by name

	committing  bool     // a commit is in flight
	mustConfirm bool     // the term may be over, so no view is published until a commit has succeeded
	confirmed   node.Now // when the last successful commit was started

	firstCluster      bool // an operator has told some coordinator that the city had no earlier cluster
	metAnotherCluster bool // a node has called whose folder belongs to another cluster
	ended             bool

	nextTick     time.Duration
	decisionsDue bool // the last tick's decisions are not yet in a batch
}

// A termOwner is what a leader needs from its Coordinator.
type termOwner interface {
	Follow(now node.Now, leader string)
	ownHeartbeat(now node.Now) *wire.Heartbeat
	applyHolder(now node.Now, holder view.Node) bool
}

func newLeader(now node.Now, config *Config, env node.Env, owner termOwner, store Store, stored *state.State) *leader {
	info := nodes.Cluster{
		City: config.City, View: &stored.View, Log: config.Log, Clock: &clustertime.Leader{},
		Registry: nodes.NewRegistry(now, &stored.View, digestsAlike(config.City), config.ReplaceAfter), Topology: plan.NewTopology(config.City),
	}
	l := &leader{
		config: config, env: env, owner: owner, store: store, state: stored, nextTick: now.Mono,
		confirmed: node.Now{Mono: -time.Hour, Wall: now.Wall},
		registry:  info.Registry, clock: info.Clock, topology: info.Topology,

		publisher: publish.New(env, stored, info.Registry),
		catalog:   catalog.New(info, stored.Queries, store.MaxRowBytes()),
		epochs:    epochs.NewManager(now, info, &stored.Progress),
		layouts:   layoutManager{Cluster: info, cramped: map[string]bool{}, progress: map[string]map[int64]bool{}, writtenBy: map[string]map[int64]wire.Written{}},
		planner:   plan.NewPlanner(config.Plan, config.City, info.Topology, info.View),
		alarm:     newAlarm(now, config.Self, stored),
		strays:    strays{nodes: map[string]time.Duration{}},
		leases:    map[string]*sourceLease{},
	}
	l.applyView(now, stored.View.Snapshot())
	return l
}

// end gives up the term.
func (l *leader) end() {
	l.ended = true
	l.store.Resign()
	l.queue.abort()
}

func (l *leader) stepDown(now node.Now, err error) {
	l.config.Log.Warn("stepping down as leader", "error", err)
	l.owner.Follow(now, "")
}

// advance does the work that is due, and returns how long the leader may sleep.
func (l *leader) advance(now node.Now) time.Duration {
	if l.alarm.raised() {
		return l.soundAlarm(now)
	}
	l.clock.DetectPause(now, now.Mono-l.nextTick > nodes.TickInterval/2)
	if now.Mono >= l.nextTick {
		l.tick(now)
	}
	l.strays.advance(now)
	wake := l.nextTick
	if l.doubt() != nil {
		if !l.committing {
			l.holdBack(now)
		}
		return wake - now.Mono
	}
	if !l.committing && !l.awaitsWitnesses(now) {
		wake = min(wake, l.startCommit(now))
	}
	if !l.mustConfirm && l.state.Bootstrapped() {
		wake = min(wake, l.publisher.Advance(now))
	}
	return wake - now.Mono
}

// tick updates the nodes' health and the cluster's time.
func (l *leader) tick(now node.Now) {
	if now.Mono-l.nextTick > pausedAfter-nodes.TickInterval {
		l.mustConfirm = true
	}
	l.firstCluster = l.firstCluster || l.config.FirstCluster
	l.registry.RequestJoin(now, l.owner.ownHeartbeat(now))
	l.registry.MarkAlive(now, l.registry.ByName[l.config.Self.Name], now.Wall)
	if self := l.registry.ByName[l.config.Self.Name]; self != nil {
		self.CoordinatorMemory = l.config.Memory
	}
	l.registry.Tick(now)
	l.clock.Update(l.registry.ClockSamples(now))
	l.catalog.StationTime(now) // This call has the clock remember the stations' time, in case they fall silent.
	l.decisionsDue = true
	l.queue.resume()
	l.nextTick = now.Mono + nodes.TickInterval
	if !l.state.Bootstrapped() {
		l.nextTick = now.Mono + nodes.TickInterval/10
	}
}

// startCommit gathers the waiting requests, the joining nodes and the decisions that are due into a batch, and starts to commit
// it. It returns when it should next be called.
func (l *leader) startCommit(now node.Now) (wake time.Duration) {
	wake = l.nextTick
	admitAt, waiting := l.registry.NextAdmission()
	if waiting && now.Mono < admitAt {
		wake = admitAt
	}
	if l.planner.Due() > now.Mono {
		wake = min(wake, l.planner.Due())
	}
	serving := len(l.queue.waiting) > 0 && l.clockKnown(now) && l.stationsHeard(now)
	joining := waiting && now.Mono >= admitAt
	if !serving && !joining && !l.decisionsDue && !l.mustConfirm && !l.epochs.Due() && l.planner.Due() > now.Mono {
		return wake
	}

	b := l.state.NewBatch()
	if joining {
		l.registry.Admit(now, b)
	}
	tick := l.decisionsDue
	if l.decisionsDue {
		l.decisionsDue = false
		l.decide(now, b)
	}
	if l.planner.Due() <= now.Mono {
		b.Plan = l.planner.Replan(now.Mono)
	}
	if serving {
		l.queue.takeBatch(func(r *control.Request) *control.Reply {
			if r.Ban != nil && l.epochs.BanWaits(now, b, *r.Ban) || r.Status && l.statusWaits(now) {
				return nil
			}
			return l.serveAndAudit(now, b, r)
		})
	}
	if l.state.Bootstrapped() {
		l.epochs.Decide(now, b, tick)
		l.auditOwnMasks(now)
	}
	l.commit(now, b)
	return min(wake, max(l.planner.Due(), now.Mono+time.Millisecond))
}

func (l *leader) clockKnown(now node.Now) bool {
	return l.clock.Known(now, l.registry.ClockSamples(now), l.registry.Started)
}

// stationsHeard reports whether the stations have confirmed the time, or have had time to. Queries are refused until they do.
func (l *leader) stationsHeard(now node.Now) bool {
	if !l.state.Bootstrapped() || now.Mono-l.registry.Started > limits.NodeTimeout {
		return true
	}
	_, known := l.catalog.StationTime(now)
	return known
}

// decide adds the leader's periodic decisions to b.
func (l *leader) decide(now node.Now, b *state.Batch) {
	switch {
	case !l.clockKnown(now):
	case !l.state.Bootstrapped():
		l.bootstrap(now, b)
	default:
		l.judgeThePast(b)
		l.tendArchive(now, b)
		l.tendHolds(now, b)
		l.tendTimeZone(now, b)
		l.tendLate(now, b)
		l.tendAudit(b)
		l.tendSources(now, b)
		l.tendDuties(now, b)
		l.catalog.ExpireQueries(now, b)
		b.Queries.Clean()
		b.Deliveries = l.planner.ChooseDeliveries(now.Mono)
		// A leader that is new, or gets heartbeats from few stations, knows too little to move any work.
		informed := now.Mono-l.registry.Started > limits.NodeTimeout && l.registry.Informed
		if informed {
			l.layouts.reconcile(now, b)
			l.regroup(now, b)
		}
		if informed && l.registry.MostAlive {
			l.catalog.RedateQueries(now, b)
		}
		l.registry.NoteDrained(now, b)
		l.registry.FinishRemovals(now, b)
	}
}

// commit writes b in the background, and then applies it and replies to its requests. Any error ends the term.
// A batch without changes only confirms the term, so that a deposed leader soon learns of it.
func (l *leader) commit(started node.Now, b *state.Batch) {
	writes := l.state.Changes(b)
	confirms := l.mustConfirm
	audit := l.state.Audit.Flush()
	if !writes && len(audit) == 0 && !confirms && b.Progress.Empty() && len(l.queue.committing) == 0 && started.Mono-l.confirmed.Mono < nodes.TickInterval/2 {
		return
	}
	if writes {
		b.Sign(l.alarm.term)
		l.state.ExpireTombstones(b)
	}
	l.committing = true
	var err error
	l.env.Background(func() {
		rows := append(audit, b.Progress.Rows()...)
		if writes {
			rows = append(rows, b.Rows()...)
		}
		err = l.store.Commit(rows)
	}, func(now node.Now) {
		if l.ended {
			return
		}
		if err == nil && writes {
			err = l.state.Apply(b)
		}
		if err != nil {
			l.stepDown(now, err)
			return
		}
		l.state.ApplyProgress(b)
		if writes {
			l.applyView(now, &b.Update)
		}
		l.committing = false
		l.mustConfirm = l.mustConfirm && !confirms
		l.confirmed = started
		l.queue.acknowledge(l.state.View.Revision)
	})
}

// applyView tells every part of a committed change to the view.
func (l *leader) applyView(now node.Now, u *view.Update) {
	l.commits.note(now, l.state.View.Revision)
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		if m := l.registry.ByName[name]; m != nil && m.Run != u.Nodes.Put[name].Run {
			l.announceHolder(m, u.Nodes.Put[name])
		}
	}
	if holder, changed := u.Nodes.Put[l.config.Self.Name]; changed {
		l.owner.applyHolder(now, holder)
	}
	l.registry.ApplyView(now, u)
	for _, n := range u.Nodes.Put {
		l.topology.UpdateNode(n)
	}
	l.layouts.applyView(u)
	l.catalog.ApplyView(u)
	l.planner.ApplyView(u)
	l.epochs.ApplyView(u)
}

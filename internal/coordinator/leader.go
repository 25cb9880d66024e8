package coordinator

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// tickInterval is how often the leader checks the nodes' health and makes its decisions.
	tickInterval = time.Second
	// A leader that has not run for this long was paused, and may have been deposed.
	pausedAfter = 3 * tickInterval
)

// A leader is one term of one coordinator. It routes heartbeats and requests to its parts, and commits the changes
// that they add to a batch.
type leader struct {
	config *Config
	env    node.Env
	owner  termOwner
	store  Store
	state  *State

	registry  *registry
	clock     *clustertime.Leader
	topology  *plan.Topology
	queue     writeQueue
	publisher publisher
	catalog   catalog
	groups    groupManager
	indexes   commitIndexes
	layouts   layoutManager
	planner   *plan.Planner

	committing  bool          // a commit is in flight
	mustConfirm bool          // the term may be over, so no view is published until a commit has succeeded
	confirmedAt time.Duration // when the last successful commit was started
	ended       bool
	inherited   bool // the term has yet to leave the range of revisions that an earlier one used

	nextTick      time.Duration
	decisionsDue  bool  // the last tick's decisions are not yet in a batch
	successorsDue bool  // a log may have stopped, and its successor need not wait for a tick
	nodeRevision  int64 // the highest revision that a node has reported
}

// A termOwner is what a leader needs from its Coordinator.
type termOwner interface {
	Follow(now node.Now, leader string)
	ownHeartbeat(now node.Now) *wire.Heartbeat
	applyHolder(now node.Now, holder view.Node) bool
}

// clusterInfo is the shared input of the parts that make decisions.
type clusterInfo struct {
	city     *city.City
	view     *view.View // as committed
	registry *registry
	clock    *clustertime.Leader
	topology *plan.Topology
	log      *slog.Logger
}

func newLeader(now node.Now, config *Config, env node.Env, owner termOwner, store Store, state *State) *leader {
	info := clusterInfo{
		city: config.City, view: &state.view, log: config.Log, clock: &clustertime.Leader{},
		registry: newRegistry(now, config, &state.view), topology: plan.NewTopology(config.City),
	}
	l := &leader{
		config: config, env: env, owner: owner, store: store, state: state, nextTick: now.Mono,
		confirmedAt: -never, inherited: state.bootstrapped(),
		registry: info.registry, clock: info.clock, topology: info.topology,

		publisher: newPublisher(env, state, info.registry),
		catalog:   catalog{clusterInfo: info, maxRowBytes: min(store.MaxRowBytes(), control.MaxRowBytes), expiry: map[string]int64{}, owners: owners{}, room: roomKeeper{clusterInfo: info}},
		groups:    groupManager{clusterInfo: info, wanted: map[city.StationID][]city.StationID{}},
		indexes:   commitIndexes{view: info.view, highest: map[control.GroupRef]uint64{}},
		layouts:   layoutManager{clusterInfo: info},
		planner:   plan.NewPlanner(config.Plan, config.City, info.topology, info.view),
	}
	l.applyView(now, state.view.Snapshot())
	return l
}

// end gives up the term.
func (l *leader) end() {
	l.ended = true
	l.store.Resign()
	l.queue.abort()
}

// advance does the work that is due, and returns how long the leader may sleep.
func (l *leader) advance(now node.Now) time.Duration {
	l.clock.DetectPause(now, now.Mono-l.nextTick > tickInterval/2)
	if now.Mono >= l.nextTick {
		l.tick(now)
	}
	wake := l.nextTick
	if !l.committing {
		wake = min(wake, l.startCommit(now))
	}
	if !l.mustConfirm && len(l.groups.recalled) == 0 && l.state.bootstrapped() {
		wake = min(wake, l.publisher.advance(now, l.registry))
	}
	return wake - now.Mono
}

// tick updates the nodes' health and the cluster's time.
func (l *leader) tick(now node.Now) {
	if now.Mono-l.nextTick > pausedAfter-tickInterval {
		l.mustConfirm = true
	}
	own := l.owner.ownHeartbeat(now)
	l.registry.requestJoin(now, joinRequest{*own.Node, own.Replaces})
	l.registry.markAlive(now, l.registry.members[l.config.Self.Name], now.Wall)
	l.registry.tick(now)
	l.clock.Update(l.registry.clockSamples(now))
	l.decisionsDue = true
	l.nextTick = now.Mono + tickInterval
	if !l.state.bootstrapped() {
		l.nextTick = now.Mono + tickInterval/10
	}
}

// startCommit collects whatever there is to write or to confirm. It returns when it should next be called.
func (l *leader) startCommit(now node.Now) (wake time.Duration) {
	wake = l.nextTick
	if len(l.registry.joining) > 0 && now.Mono < l.registry.nextAdmit {
		wake = l.registry.nextAdmit
	}
	if l.planner.Due() > now.Mono {
		wake = min(wake, l.planner.Due())
	}
	serving := len(l.queue.waiting) > 0 && l.clockKnown(now)
	joining := len(l.registry.joining) > 0 && now.Mono >= l.registry.nextAdmit
	recovering := l.mustSkip() || l.mustConfirm || len(l.groups.recalled) > 0
	if !serving && !joining && !recovering && !l.decisionsDue && !l.successorsDue && len(l.indexes.newLogs) == 0 && l.planner.Due() > now.Mono {
		return wake
	}

	b := l.state.newBatch()
	if l.mustSkip() {
		l.state.skip(b, l.nodeRevision, xxhash.Sum64(fmt.Append(nil, l.config.Self, now)))
		l.inherited = false
		l.groups.noteFence(now, b)
	}
	if len(l.groups.recalled) > 0 {
		l.mustConfirm = true
		l.groups.restoreRecalled(now, b)
	}
	if joining {
		l.registry.admit(now, b)
		l.groups.noteRelocations(b)
	}
	if l.decisionsDue {
		l.decisionsDue = false
		l.decide(now, b)
	}
	if l.successorsDue && l.clockKnown(now) {
		l.clock.Update(l.registry.clockSamples(now))
		l.groups.startSuccessors(now, b)
	}
	l.successorsDue = false
	l.indexes.write(now, b)
	if l.planner.Due() <= now.Mono {
		b.Plan = l.planner.Replan(now.Mono)
	}
	l.groups.notePlannedDestinations(b)
	if serving {
		l.queue.takeBatch(func(r *control.Request) *control.Reply { return l.serve(now, b, r) })
	}
	l.groups.keepWatchers(b)
	l.commit(now.Mono, b)
	return min(wake, max(l.planner.Due(), now.Mono+time.Millisecond))
}

func (l *leader) clockKnown(now node.Now) bool {
	return l.clock.Known(now, l.registry.clockSamples(now), l.registry.started)
}

// decide adds the leader's periodic decisions to b.
func (l *leader) decide(now node.Now, b *batch) {
	switch {
	case !l.clockKnown(now):
	case !l.state.bootstrapped():
		l.bootstrap(now, b)
	default:
		l.catalog.expireQueries(now, b)
		b.Deliveries = l.planner.ChooseDeliveries(now.Mono)
		// A leader that is new, or gets heartbeats from few stations, knows too little to move any work.
		if now.Mono-l.registry.started > limits.NodeTimeout && l.registry.mostAlive {
			l.groups.repair(now, b)
			l.layouts.reconcile(now, b)
		}
		l.groups.replaceLostLogs(now, b)
		l.groups.replaceGivenUpLogs(now, b)
		l.groups.noteReportedDestinations(now, b)
		l.groups.trackVoters(now, b)
		l.groups.stopStalledLogs(now, b)
		l.groups.dropPredecessors(now, b)
	}
}

// commit writes b in the background, and then applies it and replies to its requests. Any error ends the term.
// A batch without changes only confirms the term, which leases depend on.
func (l *leader) commit(started time.Duration, b *batch) {
	writes := l.state.changes(b)
	confirms := l.mustConfirm
	if !writes && !confirms && len(l.queue.committing) == 0 && started-l.confirmedAt < tickInterval/2 {
		return
	}
	if writes {
		l.state.expireTombstones(b)
	}
	l.committing = true
	var err error
	l.env.Background(func() {
		var rows []etcd.Row
		if writes {
			rows = b.rows()
		}
		err = l.store.Commit(rows)
	}, func(now node.Now) {
		if l.ended {
			return
		}
		if err == nil && writes {
			err = l.state.apply(b)
		}
		if err != nil {
			l.config.Log.Warn("stepping down as leader", "error", err)
			l.owner.Follow(now, "")
			return
		}
		if writes {
			l.applyView(now, &b.Update)
		}
		l.committing = false
		l.mustConfirm = l.mustConfirm && !confirms
		l.confirmedAt = started
		l.queue.acknowledge(l.state.view.Revision)
	})
}

// applyView tells every part of a committed change to the view.
func (l *leader) applyView(now node.Now, u *view.Update) {
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		if m := l.registry.members[name]; m != nil && m.Run != u.Nodes.Put[name].Run {
			l.announceHolder(now, m, u.Nodes.Put[name])
		}
	}
	if holder, changed := u.Nodes.Put[l.config.Self.Name]; changed {
		l.owner.applyHolder(now, holder)
	}
	l.registry.applyView(now, u)
	for _, n := range u.Nodes.Put {
		l.topology.UpdateNode(n)
	}
	l.layouts.applyView(u)
	l.catalog.applyView(u)
	l.planner.ApplyView(u)
}

// mustSkip reports whether the next commit must start a new range of revisions (terms.go). Nodes accept only revisions above
// their own, so that is repeated if one is ahead of the store. If the real cause is that this leader is deposed, the commit fails.
func (l *leader) mustSkip() bool { return l.inherited || l.nodeRevision > l.state.view.Revision }

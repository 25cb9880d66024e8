package node

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/version"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// The least time between tries of different coordinators. It doubles at each try, up to half a heartbeat interval.
	firstRetry = 50 * time.Millisecond
)

// Attached is a Role together with its link to the coordinators: it sends heartbeats to
// the leader, and keeps the role's view up to date.
//
// The role starts once this process holds the node's name, and the process stops when another has taken that
// (registration.go). So nothing starts while no coordinator leads. A role that has started goes on without one.
type Attached struct {
	// OnFirstJoin, if set, is called with the cluster's id before the role's first ApplyView.
	OnFirstJoin func(cluster string) error
	// OnVersion, if set, is called with the cluster version before the view has it. It may be called again with the same.
	OnVersion func(version.Cluster) error
	// Memory, if set, is the bytes that the node may use. It stops if the queries of its first view do not fit.
	Memory int

	role         Role
	env          Env
	registration Registration
	cluster      string
	coordinators []string
	view         view.View
	clusterRow   *view.Cluster // sent ahead of a partial snapshot
	cityReply    wire.Encoded
	staged       stagedQueries
	started      bool
	witness      witness
	granted      Now // the time in the last grant, and when that came

	leader        int           // index of the coordinator that gets the heartbeats
	lastContact   time.Duration // when its last message arrived, or was first tried
	ledAt, askAt  time.Duration // when a leader was last heard, and when to ask fellows for want of one
	seeking       bool          // that coordinator has not yet said that it leads
	retry         time.Duration
	lastHeartbeat time.Duration
	due           time.Duration // of an extra heartbeat; never if there is none
}

const never = time.Duration(1 << 62)

// Attach wraps role. Cluster is the id of the cluster that the node's disk belongs to, or empty.
func Attach(role Role, env Env, self view.Node, cluster string, coordinators []string) *Attached {
	return &Attached{
		role: role, env: env, registration: Registration{Self: self}, cluster: cluster,
		coordinators: slices.Sorted(slices.Values(coordinators)),
		seeking:      true, retry: firstRetry,
	}
}

// View is the role's view.
func (a *Attached) View() *view.View { return &a.view }

// Started reports whether the role has seen a bootstrapped cluster.
func (a *Attached) Started() bool { return a.started }

// AddCoordinator adds one to those that the node tries.
func (a *Attached) AddCoordinator(name string) {
	if !slices.Contains(a.coordinators, name) {
		a.coordinators = append(a.coordinators, name)
	}
}

// HeartbeatNow causes a heartbeat to be sent at once. It is for the role to call.
func (a *Attached) HeartbeatNow() { a.due = 0 }

// Receive handles view updates, and gives the role everything else.
func (a *Attached) Receive(now Now, from string, m wire.Message) {
	switch m := m.(type) {
	case *wire.ViewUpdate:
		a.receiveViewUpdate(now, from, m)
	case *wire.DirectoryRequest:
		a.env.Send(from, &wire.DirectoryReply{Directory: a.view.LookUp(m.Groups)})
	case *wire.CityRequest:
		a.serveCity(from)
	case *wire.CityReply:
		a.takeCity(now, m)
	case *wire.HolderRequest:
		a.env.Send(from, &wire.HolderReply{Holder: a.view.Nodes[from]})
	case *wire.HolderReply:
		a.hearFellow(now, from, m)
	default:
		if g, is := m.(*wire.Grant); is && from == a.coordinators[a.leader] {
			a.granted = Now{g.Time, now.Mono}
		}
		if a.started {
			a.role.Receive(now, from, m)
		}
	}
}

// Lost tells the role, and looks for another leader if need be.
func (a *Attached) Lost(now Now, peer string) {
	if peer == a.coordinators[a.leader] {
		a.tryCoordinator(now, a.leader+1)
	}
	if a.started {
		a.role.Lost(now, peer)
	}
}

// Advance advances the role, and sends a heartbeat when one is due.
func (a *Attached) Advance(now Now) time.Duration {
	sleep := limits.MaxHeartbeatInterval
	if a.started {
		sleep = a.role.Advance(now)
	}
	if now.Mono-a.lastContact > limits.CoordinatorTimeout {
		a.tryCoordinator(now, a.leader+1)
	}
	if now.Mono >= min(a.due, a.lastHeartbeat+limits.HeartbeatInterval) {
		a.sendHeartbeat(now)
	}
	a.askFellows(now)
	return min(sleep, min(a.due, a.keepWitness(now), a.lastHeartbeat+limits.MaxHeartbeatInterval)-now.Mono)
}

func (a *Attached) tryCoordinator(now Now, coordinator int) {
	a.leader = coordinator % len(a.coordinators)
	a.lastContact = now.Mono
	a.seeking = true
	a.due = min(a.due, now.Mono+a.retry)
	a.retry = min(2*a.retry, limits.HeartbeatInterval/2)
}

func (a *Attached) sendHeartbeat(now Now) {
	h := a.registration.FillHeartbeat(now)
	h.Cluster, h.Revision, h.Staged = a.cluster, a.view.Revision, a.staged.QueryTransfer
	h.HasCity = a.view.City == nil && a.clusterRow != nil
	self := &a.registration.Self
	listed := a.view.Nodes[self.Name]
	listed.Draining, listed.Drained = false, false
	if listed != *self || a.seeking {
		h.Node = self
	}
	if a.seeking || !a.started || self.Role != view.Station { // A station's uplink is narrow.
		h.Seen = a.witness.seen
	}
	if since := now.Mono - a.granted.Mono; a.granted.Wall != 0 && since > limits.CoordinatorTimeout {
		h.Granted = a.granted.Wall + since.Milliseconds()
	}
	if a.started {
		a.role.FillHeartbeat(now, h)
	}
	a.lastHeartbeat = now.Mono
	a.due = never
	a.env.Send(a.coordinators[a.leader], h)
}

func (a *Attached) receiveViewUpdate(now Now, from string, m *wire.ViewUpdate) {
	sender := slices.Index(a.coordinators, from)
	if sender < 0 {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(m.Coordinators)) { // Some may have been added since this node was started.
		a.AddCoordinator(name)
	}
	switch {
	case m.Refusal != "":
		a.env.Fail(errors.New("refused by the coordinators: " + m.Refusal))
		return
	case sender != a.leader:
		// An update is true whoever sends it, but a deposed leader must not get the node's heartbeats again.
	case m.Leading || m.Update != nil:
		a.lastContact, a.ledAt = now.Mono, now.Mono
		a.seeking = false
		a.retry = firstRetry
	default:
		next := slices.Index(a.coordinators, m.Leader)
		if next < 0 {
			next = a.leader + 1
		}
		a.tryCoordinator(now, next)
	}
	if m.Cluster != nil && a.view.City == nil {
		a.clusterRow = m.Cluster
	}
	if m.CityFrom != nil {
		a.askForCity(*m.CityFrom)
	}
	var err error
	if m.Holder != nil {
		err = a.applyHolder(now, *m.Holder)
	}
	if m.Piece != nil {
		a.staged.add(&a.view, m.Piece)
		if err == nil && !a.started {
			err = a.staged.checkFit(a.Memory)
		}
	}
	if err == nil && m.Update != nil {
		err = a.update(now, m.Update, m.Needs)
	}
	if err != nil {
		a.env.Fail(err)
	}
}

func (a *Attached) applyHolder(now Now, holder view.Node) error {
	changed, err := a.registration.ApplyView(holder)
	if changed && !a.started {
		a.due = min(a.due, now.Mono)
	}
	return err
}

func (a *Attached) update(now Now, u *view.Update, needs *wire.QueryTransfer) error {
	if u.Cluster != nil && len(u.Cluster.City.Stations) == 0 { // A partial view gets the city file by itself.
		known := a.knownCluster()
		if known == nil || a.view.City == nil && known.ID != u.Cluster.ID {
			a.clusterRow = nil
			return nil // the next heartbeat shows that it was lost
		}
		u.Cluster.City = known.City
	}
	if u.Cluster != nil && a.cluster != "" && u.Cluster.ID != a.cluster {
		return fmt.Errorf("this node belongs to cluster %s, and the coordinators to %s", a.cluster, u.Cluster.ID)
	}
	self := &a.registration.Self
	if u.Revision <= a.view.Revision {
		return nil
	}
	if !u.AppliesTo(a.view.Revision) || needs != nil && !a.staged.complete(u, *needs) {
		a.due = min(a.due, now.Mono+firstRetry) // the leader is wrong about what this node has
		return nil
	}
	if err := a.takeVersion(u); err != nil {
		return err
	}
	a.staged = stagedQueries{}
	if err := a.view.Apply(u); err != nil {
		return err
	}
	a.witness.see(u)
	holder, listed := a.view.Nodes[self.Name]
	if listed {
		if err := a.applyHolder(now, holder); err != nil {
			return err
		}
	}
	if holds := listed && holder.Run == self.Run; a.view.City == nil || !a.started && !holds {
		return nil
	}
	if !a.started {
		return a.start(now)
	}
	a.role.ApplyView(now, &a.view, u)
	return nil
}

// takeVersion checks that this program can run in an update's cluster version, and tells OnVersion. It fails for a process that joined with
// the old program while an upgrade was being finalized.
func (a *Attached) takeVersion(u *view.Update) error {
	if u.Cluster == nil {
		return nil
	}
	if err := a.registration.Self.Versions.Check(u.Cluster.Version); err != nil || a.OnVersion == nil {
		return err
	}
	return a.OnVersion(u.Cluster.Version.OrFirst())
}

// start gives the role its first view.
func (a *Attached) start(now Now) error {
	if a.cluster == "" && a.OnFirstJoin != nil {
		if err := a.OnFirstJoin(a.view.Cluster.ID); err != nil {
			return err
		}
	}
	a.cluster = a.view.Cluster.ID
	a.started = true
	a.role.ApplyView(now, &a.view, a.view.Snapshot())
	return nil
}

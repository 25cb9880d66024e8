package replica

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxUncommitted = 16 << 20 // bytes that a leader has accepted and not yet applied
	maxApply       = 2 << 20  // bytes applied in one turn, so that a long replay does not starve the other groups
)

// A StateMachine is what one group's log drives. Its methods are called only from Host.ApplyView and
// Host.Advance, and may call any method of a Group.
type StateMachine interface {
	// Restore replaces the state by a snapshot that some member gave to Compact. The entries after index follow. If
	// Restore is never called, Apply starts at the beginning of the log.
	Restore(now node.Now, index uint64, snapshot []byte)
	// Apply hands over a committed entry, which the machine may keep but never change.
	// Indexes rise, with gaps. After a restart the entries since some recent snapshot come again.
	Apply(now node.Now, index uint64, data []byte)
	// Lead says that this member now leads, and has applied all that earlier leaders committed; or that
	// it no longer does. In between, what it proposes is applied in order, with no other entries.
	// What is outstanding at the end may or may not be applied later.
	Lead(now node.Now, leading bool)
	// Close says that the station has left the group, or that this epoch's log is no longer needed.
	Close(now node.Now)
}

// These errors refuse a proposal, which is then certainly not in the log.
var (
	ErrNotLeading = errors.New("this station does not lead the group")
	ErrBusy       = errors.New("too much is waiting to be committed")
)

// A Group is this station's member of one epoch of one log.
type Group struct {
	ID    city.StationID
	Epoch uint32

	host    *Host
	log     *logCopy
	logger  *slog.Logger
	machine StateMachine
	wanted  []city.StationID // the members that the view asks for, in order of preference as leader
	leaving []city.StationID // the former members that, by the view, may still be in the membership

	node      *raft.RawNode // nil until recovery starts it, and once closing
	soft      raft.SoftState
	closing   bool // the station has left the group, and the machine has yet to be told
	recovery  recovery
	election  election
	transfers transferBackoff
	leader    *leader // set while Raft leads
	catchUp   catchUp

	stoppedPeers []city.StationID // those whose current runs have said that they have stopped: see stop.go
	sendingChunk bool             // one is being read: see logchunk.go

	applied     uint64
	membership  wire.Membership // as of applied
	restore     bool            // the machine has yet to be given the log's base
	ledTerm     uint64          // the term in which the machine believes that it leads, or 0
	uncommitted int
	pin         uint64 // the highest index that it has pinned: see pin.go

	dirty bool          // something has happened that advance must look at
	due   time.Duration // when it next has work, unless it is dirty
}

func newGroup(h *Host, c *logCopy) *Group {
	g := &Group{
		ID: c.group, Epoch: c.epoch, host: h, log: c, logger: h.Log.With("group", c.group),
		applied: c.base.At.Index, membership: c.base.Membership, restore: c.base.At.Index > 0, dirty: true,
		recovery: recovery{self: h.Self, statuses: map[city.StationID]wire.LogStatus{}},
		election: election{random: h.random},
	}
	if log, ok := h.view.Groups[c.group].Log(c.epoch); ok {
		g.recovery.committed = log.Committed
	}
	return g
}

func (g *Group) setWanted(members []city.StationID) {
	g.wanted = slices.Clone(members)
	g.election.preferred = g.wanted
	if i := slices.Index(g.wanted, g.host.Self); i >= 0 {
		g.election.preferred = g.wanted[:i]
	}
	g.dirty = true
}

// Propose appends data, which must not be empty, to the log. It does not keep data.
func (g *Group) Propose(data []byte) error {
	switch {
	case !g.leads():
		return ErrNotLeading
	case g.Room() <= 0:
		return ErrBusy
	case g.node.Propose(data) != nil:
		return ErrNotLeading
	}
	g.uncommitted += len(data)
	g.dirty = true
	return nil
}

// Room is how many more bytes may wait to be committed. Propose takes an entry of any size while it is above 0.
func (g *Group) Room() int {
	if g.leader != nil && g.leader.transfer.draining {
		return 0
	}
	return max(0, maxUncommitted-g.uncommitted)
}

// Leading is what StateMachine.Lead was last told.
func (g *Group) Leading() bool { return g.ledTerm != 0 }

// leads reports whether Raft still leads in the term that the machine was told of.
func (g *Group) leads() bool { return g.node != nil && g.leader != nil && g.leader.term == g.ledTerm }

// Leader is the station that is believed to lead.
func (g *Group) Leader() (city.StationID, bool) {
	return stationOf(g.soft.Lead), g.soft.Lead != raft.None
}

// Compact drops the entries up to index, which has been applied. They soon leave the disk.
// Snapshot is the machine's small state as of that index, and is kept. Every member compacts for
// itself, about once a second, and only what it no longer needs in order to restart.
func (g *Group) Compact(index uint64, snapshot []byte) {
	if index > g.applied {
		panic("replica: compacting an entry that has not been applied")
	}
	if index > g.log.base.At.Index {
		g.log.compact(index, snapshot)
	}
}

// Load fills in what the log knows, and nothing about readings.
func (g *Group) Load(now node.Now) wire.GroupLoad {
	load := wire.GroupLoad{Group: g.ID, Epoch: g.Epoch, Leading: g.Leading(), Voting: g.voting(), Committed: g.applied, Lost: g.recovery.lost}
	load.Stopped = g.log.stop.saved
	load.End = g.End()
	load.Awaited = g.awaited(now)
	if g.leads() {
		load.Involved = union(g.membership.Voters, g.membership.Learners, g.membership.Leaving, g.wanted)
		load.Members = slices.DeleteFunc(slices.Clone(g.membership.Voters), func(s city.StationID) bool { return !g.leader.inSync(s) })
	}
	return load
}

func (g *Group) voting() bool {
	return g.recovery.done && slices.Contains(g.membership.Voters, g.host.Self)
}

func (g *Group) healthy() error {
	switch {
	case !slices.Contains(g.wanted, g.host.Self) || g.End() != 0:
		return nil
	case g.suspended():
		return errors.New("its log is stopped, and it waits for the coordinators to begin a successor")
	case g.recovery.lost:
		return errors.New("its log is lost, and it waits for the coordinators to begin a new one")
	case g.node == nil && g.mayHaveStopped(g.summary().best):
		return errors.New("its log has only two voters, so it waits for the coordinators")
	case g.node == nil:
		return fmt.Errorf("waiting to compare logs with %s", strings.Join(g.unansweredNames(), " and "))
	case !g.voting() || g.applied < g.log.commit:
		return errors.New("catching up")
	case g.soft.Lead == raft.None:
		return errors.New("no leader")
	}
	return nil
}

func (g *Group) advance(now node.Now) {
	g.processReady(now)
	g.apply(now)
	g.processReady(now)
	g.dirty = false
	g.due = g.pollStatuses(now)
	switch {
	case g.leader != nil:
		g.due = min(g.due, g.advanceLeader(now))
	case g.node != nil && !g.suspended():
		g.due = min(g.due, g.advanceElection(now))
	}
	g.processReady(now)
	g.evict()
	g.readAhead(now)
	g.dirty = g.dirty || g.applied < g.log.commit || g.Leading() && !g.leads()
}

// apply gives the machine committed entries, up to maxApply bytes of them.
func (g *Group) apply(now node.Now) {
	if !g.leads() {
		g.notifyLead(now, 0)
	}
	if g.restore {
		g.restore = false
		g.machine.Restore(now, g.applied, g.log.base.State)
	}
	for budget := maxApply; g.applied < g.log.commit && budget > 0; {
		e := g.log.after(g.applied)[0]
		g.applied++
		budget -= len(e.Data)
		change, isChange := changeIn(e)
		if isChange {
			g.applyChange(now, change)
		}
		if g.node != nil {
			g.stepRaft(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: []*raftpb.Entry{e}})
		}
		if !isChange && len(e.Data) > 0 {
			g.uncommitted = max(0, g.uncommitted-len(e.Data))
			g.machine.Apply(now, g.applied, e.Data)
		}
		if g.leader != nil && e.GetTerm() == g.leader.term {
			g.notifyLead(now, g.leader.term)
		}
	}
}

func (g *Group) applyChange(now node.Now, c change) {
	c = c.validFor(g.membership)
	g.membership = c.apply(g.membership)
	g.raisePin(g.applied)
	if g.node == nil {
		return
	}
	g.node.ApplyConfChange(c.raft())
	if g.leader != nil {
		g.logger.Info("changed the membership", "voters", g.membership.Voters, "learners", g.membership.Learners)
		g.leader.changing = false
		g.leader.track(now, g.membership, g.log.last().Index)
	}
	// The commit index is saved, so that recovery after a restart does not wait for stations that have left.
	g.log.unsaved = true
	g.host.store.markDirty(now, false)
	g.processReady(now)
}

// notifyLead lets the machine know that it leads in a term, or with 0 that it does not.
func (g *Group) notifyLead(now node.Now, term uint64) {
	if g.ledTerm != term {
		g.ledTerm = term
		g.uncommitted = 0
		g.machine.Lead(now, term != 0)
	}
}

func (g *Group) close(now node.Now) {
	g.logger.Info("left the group", "epoch", g.Epoch)
	g.leader = nil
	g.soft = raft.SoftState{}
	g.notifyLead(now, 0)
	g.machine.Close(now)
}

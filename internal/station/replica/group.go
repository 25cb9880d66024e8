package replica

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxUncommitted = 16 << 20 // bytes that a leader has accepted and not yet applied
	maxApply       = 2 << 20  // bytes applied in one turn, so that a long replay does not starve the other groups
)

// A StateMachine is what one group's log drives. Its methods are called only from Host.ApplyView and
// Host.Advance, or from Host.Receive to step down when the process is superseded, and may call any method of a Group.
type StateMachine interface {
	// Check is asked before anything from a peer is stored, and changes nothing. It returns an error unless the machine could
	// start from a snapshot, or with nil from its present state, apply the stored entries, and then apply the new ones.
	// Stored yields the newest first. It may be called at any time.
	Check(now node.Now, from *wire.Snapshot, stored iter.Seq[[]byte], entries [][]byte) error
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
	// History returns copies of the latest terms in which readings were saved, and of the latest jumps. It may be called at any time.
	History() ([]view.SavedTerm, []view.Jump)
	// Close says that the station has left the group, or that this epoch's log is no longer needed.
	Close(now node.Now)
}

// These errors refuse a proposal, which is then certainly not in the log.
var (
	ErrNotLeading = errors.New("this station does not lead the group")
	ErrBusy       = errors.New("too much is waiting to be committed")
)

// A Group is this station's member of one epoch of one log. It takes the state machine's proposals, and gives it what is committed.
type Group struct {
	*member
	recovery recovery
	raft     consensus
	rejoiner rejoiner

	termStart wire.Position // see AppliedTerm

	restarted   []city.StationID // the other members that have, since an entry was last applied
	outlastedAt time.Duration
	ledTerm     uint64 // the term in which the machine believes that it leads, or 0
	uncommitted int
	behind      bool // the last turn could not apply all that was committed; what has come since then does not count
	closing     bool // the station has left the group, and the machine has yet to be told
}

func newGroup(h *Host, c *logCopy) *Group {
	m := &member{
		ID: c.group, Epoch: c.epoch, self: h.Self, host: h, log: c, logger: h.Log.With("group", c.group),
		applied: c.base.At.Index, membership: c.base.Membership, dirty: true,
	}
	g := &Group{member: m, recovery: recovery{self: h.Self, statuses: map[city.StationID]wire.LogStatus{}}}
	g.raft = consensus{member: m, recovery: &g.recovery, election: election{random: h.random}}
	g.rejoiner = rejoiner{member: m, recovery: &g.recovery, raft: &g.raft}
	if log, ok := h.view.Groups[c.group].Log(c.epoch); ok {
		g.recovery.committed = log.Committed
	}
	return g
}

// follow takes the view's description of the log.
func (g *Group) follow(log view.Group) {
	g.wanted, g.leaving = slices.Clone(log.Members), log.Leaving
	g.raft.election.preferred = g.preferred()
	// A row has no record of a log that has ended, and may have an older one after the store has gone back.
	if g.log.last().Index == 0 {
		g.log.recorded = max(log.Sealed, log.End-1)
	} else if g.recovery.reached {
		g.log.recorded = max(log.Sealed, g.log.recorded)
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
	case g.raft.node.Propose(data) != nil:
		return ErrNotLeading
	}
	g.uncommitted += len(data)
	g.dirty = true
	return nil
}

// Room is how many more bytes may wait to be committed. Propose takes an entry of any size while it is above 0.
func (g *Group) Room() int {
	if g.raft.leader != nil && g.raft.leader.transfer.draining {
		return 0
	}
	return max(0, maxUncommitted-g.uncommitted)
}

// HasTwoVoters reports whether the log has no voter to spare, as a successor has none at first.
func (g *Group) HasTwoVoters() bool { return len(g.membership.Voters) == 2 }

// Hears reports whether messages of any group still come from a station.
func (g *Group) Hears(now node.Now, id city.StationID) bool { return g.host.heardRecently(now, id) }

// Voters returns the members that vote. The caller must not change them.
func (g *Group) Voters() []city.StationID { return g.membership.Voters }

// Applied is the index of the last entry that was applied, and so committed.
func (g *Group) Applied() uint64 { return g.applied }

// OutlastedAt is when this member last learnt that two others had restarted together, or 0.
// It may be behind, so the log may then have lost entries.
func (g *Group) OutlastedAt() time.Duration { return g.outlastedAt }

func (g *Group) noteRestart(now node.Now, id city.StationID) {
	if g.isWanted(id) || slices.Contains(g.membership.Voters, id) {
		if g.restarted = with(g.restarted, id); len(g.restarted) > 1 {
			g.outlastedAt = now.Mono
		}
	}
}

// AppliedTerm is the term of the last entry that the machine was given, and an index from which no entry has an earlier one.
func (g *Group) AppliedTerm() (term, start uint64) { return g.termStart.Term, g.termStart.Index }

// Leading is what StateMachine.Lead was last told.
func (g *Group) Leading() bool { return g.ledTerm != 0 }

// leads reports whether Raft still leads in the term that the machine was told of.
func (g *Group) leads() bool {
	return g.raft.node != nil && g.raft.leader != nil && g.raft.leader.term == g.ledTerm
}

// Leader is the station that is believed to lead.
func (g *Group) Leader() (city.StationID, bool) {
	return stationOf(g.raft.soft.Lead), g.raft.soft.Lead != raft.None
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
	load := wire.GroupLoad{Group: g.ID, Epoch: g.Epoch, Leading: g.Leading(), Voting: g.raft.voting(), Committed: g.applied, Lost: g.rejoiner.lost}
	load.Term = g.log.at(g.applied).Term
	load.Stopped = g.log.stop.saved
	load.Moved = g.host.moved(g.log)
	load.End = g.End()
	load.Awaited = g.rejoiner.awaited(now)
	if g.leads() {
		load.Involved = union(g.membership.Voters, g.membership.Learners, g.membership.Leaving, g.wanted)
		load.Members = slices.DeleteFunc(slices.Clone(g.membership.Voters), func(s city.StationID) bool { return !g.raft.leader.inSync(s) })
	}
	return load
}

func (g *Group) healthy(now node.Now) error {
	switch {
	case !g.isWanted(g.self) || g.End() != 0:
		return nil
	case g.log.stop.suspended():
		return errors.New("its log is stopped, and it waits for the coordinators to begin a successor")
	case g.rejoiner.lost:
		return errors.New("its log is lost, and it waits for the coordinators to begin a new one")
	case g.raft.node == nil && g.rejoiner.awaitsOperator(g.rejoiner.summary().best):
		return errors.New("two members have folders that may be copies, so it waits for an operator to create logs/moved in one that is not")
	case g.raft.node == nil && len(g.rejoiner.inquiry.waiting) > 0 && now.Mono < g.rejoiner.inquiry.until:
		return errors.New("asking other nodes how far its log was committed")
	case g.raft.node == nil:
		return fmt.Errorf("waiting to compare logs with %s", strings.Join(g.rejoiner.unansweredNames(), " and "))
	case g.refused.isRecent(now):
		return g.refused.err
	case !g.raft.voting() || g.behind:
		return errors.New("catching up")
	case g.raft.soft.Lead == raft.None && now.Mono >= g.raft.election.stickyUntil: // A transfer of leadership is no outage.
		return errors.New("no leader")
	}
	return nil
}

func (g *Group) advance(now node.Now) {
	g.raft.processReady(now)
	g.apply(now)
	g.raft.processReady(now)
	g.dirty = false
	g.due = g.rejoiner.advance(now)
	due := g.raft.advance(now, g.leads())
	g.due = min(g.due, due)
	g.raft.processReady(now)
	g.raft.evict()
	g.raft.readAhead(now)
	g.behind = g.applied < g.log.commit
	g.dirty = g.dirty || g.behind || g.Leading() && !g.leads()
}

// apply gives the machine committed entries, up to maxApply bytes of them.
func (g *Group) apply(now node.Now) {
	if !g.leads() {
		g.notifyLead(now, 0)
	}
	if g.given < g.applied {
		g.termStart = g.log.at(g.applied)
		g.machine.Restore(now, g.applied, g.log.base.State)
	}
	for budget := maxApply; g.applied < g.log.commit && budget > 0; {
		e := g.log.after(g.applied)[0]
		budget -= len(e.Data)
		g.raft.noteApplied(now, e)
		g.restarted = nil
		if e.GetTerm() != g.termStart.Term {
			g.termStart = wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}
		}
		if r := &g.recovery; r.interrupted && r.resumedIn == 0 && e.GetTerm() > r.target.Term {
			r.resumedIn = e.GetTerm()
		}
		if isForMachine(e) {
			g.uncommitted = max(0, g.uncommitted-len(e.Data))
			g.machine.Apply(now, g.applied, e.Data)
		}
		if g.raft.leader != nil && e.GetTerm() == g.raft.leader.term {
			g.notifyLead(now, g.raft.leader.term)
		}
	}
	g.given = g.applied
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
	g.forgetLeader(now)
	g.machine.Close(now)
}

// forgetLeader is for a member whose Raft will never run again. It steps down if it leads, and names no leader from now on.
func (g *Group) forgetLeader(now node.Now) {
	g.raft.leader = nil
	g.raft.soft = raft.SoftState{}
	g.notifyLead(now, 0)
}

package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/admission"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
	"github.com/gridline/gridline/internal/station/proposer"
	"github.com/gridline/gridline/internal/station/replica"
	"github.com/gridline/gridline/internal/station/rounds"
	"github.com/gridline/gridline/internal/station/stragglers"
	"github.com/gridline/gridline/internal/station/transfers"
)

const (
	// A batch that has just missed a round, or would hold up a frame, waits this long for others, and is committed between rounds.
	extraCommitWait = 10 * time.Millisecond
	// A batch is refused if its second is further ahead than clocks can differ.
	// That bounds the number of open seconds, and how long a slot transfer takes to begin.
	maxOpenAhead = 2
)

// A leader is what a member does while it leads its group. None of its state outlives that, or needs to.
// It decides when to commit (this file), to seal (seal.go) and to deliver (speculative.go). Its parts do the rest.
type leader struct {
	station  *Station
	member   *member
	log      *replica.Group
	ledger   *ledger.Ledger
	schedule *rounds.Schedule

	proposer   *proposer.Proposer
	observed   *observed.Tracker
	stragglers *stragglers.Watch
	transfers  *transfers.Manager

	wake          time.Duration
	extraCommitAt time.Duration // when queued batches are committed, if that is before the next round
	reconcileAt   time.Duration // when slot transfers are next looked at
	returnNotesAt time.Duration
	seals         seals
	speculation   speculation
	loggingLoss   bool // such an entry is proposed, and not yet applied

	offered packed.CellCounts // readings in each cell, since the rates were last computed
	rates   wire.GroupLoad    // only its Readings and Cells
}

func newLeader(now node.Now, m *member) *leader {
	s := m.station
	l := &leader{
		station: s, member: m, log: m.log, ledger: m.ledger, schedule: s.schedule,
		observed:      observed.New(now, observed.Config{Group: m.log.ID, Self: s.ID, Env: s.Env, View: s.view, Schedule: s.schedule, Centre: &s.centre}),
		stragglers:    stragglers.New(s.schedule, time.Duration(s.view.City.GraceMS)*time.Millisecond),
		extraCommitAt: rounds.Never,
		seals:         newSeals(now, m.ledger.Sealed()),
		offered:       packed.CellCounts{},
	}
	l.proposer = proposer.New(proposer.Config{
		Log: m.log, Encoder: packed.NewEncoder(&s.view.City.Grid, m.ledger.Salt), Interval: s.schedule.Interval(),
		Leased: m.leased, Waited: s.admission.NoteWait, Refuse: l.refuse,
	})
	l.transfers = transfers.New(transfers.Config{
		View: s.view, Ledger: m.ledger, Stopped: m.log.Stopped, Send: s.send, Propose: l.proposeTransferStep, Begun: l.reconcileSoon,
		Note: l.signedNote, Replacing: l.beforeReplacing, UplinkFull: s.uplinkFull,
		Schedule: s.schedule, Leased: m.leased, LeasedIn: l.leasedIn,
	})
	if m.log.FollowsRestart() {
		l.observed.NoteRestart()
	}
	l.honourPin()
	l.reconcileSoon(now)
	return l
}

// admit queues a batch for the next commit. A batch whose second is closed, or belongs to the group's earlier log, is only looked up.
func (l *leader) admit(now node.Now, from acks.Origin, b packed.Batch) {
	if b.Check() != nil || b.Second() > l.schedule.Second(now)+maxOpenAhead {
		l.station.replies.Unknown(from)
		return
	}
	l.count(b)
	if from.Router != l.station.name {
		l.noteForwarded(now, b.Second(), b.Len())
		if l.stragglers.Note(now, from.Router, b, l.seals.closed) {
			l.startSeal(now)
		}
	}
	switch {
	case l.station.keepsVoterWaiting(now):
		l.refuse(now, from, b)
	case b.Second() < l.ledger.Beginning() && l.askPredecessor(now, from, b):
	case b.Second() <= l.seals.closed:
		l.member.lookups.Add(now, from, b)
	case l.mayReopen(now, b.Second()):
		l.station.replies.Unknown(from)
	case l.overfillsUplink(b):
		l.refuse(now, from, b)
	default:
		if l.proposer.Add(now, from, b) {
			l.wake = now.Mono
		}
		l.extraCommitAt = min(l.extraCommitAt, l.extraCommitFor(now, b.Second()))
		l.wake = min(l.wake, l.extraCommitAt)
	}
}

// overfillsUplink reports whether a stated uplink needs twice the longest wait to commit a batch, behind what the leader has already taken.
// Routers are asked to shed well before that. But what they have held, as during an election, arrives all at once.
func (l *leader) overfillsUplink(b packed.Batch) bool {
	s := l.station
	width := s.meter.UplinkLimit()
	if width == 0 || len(l.log.Voters()) < 2 {
		return false
	}
	backlog, _ := l.proposer.Bytes()
	if backlog > 0 { // A batch of any size may go first.
		backlog += len(b)
	}
	room := int(width*admission.MaxUplinkWait.Seconds()) - backlog // for each of two followers
	return !slices.ContainsFunc(l.log.Voters(), func(id city.StationID) bool { return id != s.ID && s.Env.Queued(id.Name()) <= room })
}

// noteForwarded tells admission control of readings that another station has received for this group.
// The clock says which are old. A leader whose seal is late would otherwise take a backlog for a surge, and shed live readings.
func (l *leader) noteForwarded(now node.Now, second reading.Second, readings int) {
	if second >= l.schedule.Sealable(l.schedule.Clock(now)) {
		l.station.admission.NoteOffered(readings, 0)
	} else {
		l.station.admission.NoteOffered(0, readings)
	}
}

// extraCommitFor returns when a batch that arrives now must be committed, if it cannot wait for the next round.
func (l *leader) extraCommitFor(now node.Now, second reading.Second) time.Duration {
	if l.schedule.JustCommitted(now) || second == l.speculation.intended {
		return now.Mono + extraCommitWait
	}
	return rounds.Never
}

// refuse gives up on a batch for which the log had no room. The reply is unknown rather than shed, since an earlier copy may have been saved.
func (l *leader) refuse(now node.Now, from acks.Origin, b packed.Batch) {
	l.station.load.refused += b.Len()
	l.observed.NoteShed(now, b.Second(), uint32(b.Len()))
	l.station.replies.Unknown(from)
}

// startCommit begins a round's commit: the queued batches, any seal that is due, and the steps of slot transfers.
func (l *leader) startCommit(now node.Now) {
	if !l.log.Stopped() {
		l.observed.NoteRound(now, l.member.leased(now))
	}
	l.proposer.MakeDue()
	l.extraCommitAt = rounds.Never
	l.reconcileAt = now.Mono
	l.startSeal(now)
}

func (l *leader) advance(now node.Now) {
	if l.log.Stopped() {
		l.settle(now)
		return
	}
	l.pinIntent(now)
	if now.Mono < l.wake {
		return
	}
	// On a machine that is short of CPU every batch is a little late, and a commit for each would make that worse.
	if now.Mono >= l.extraCommitAt && l.proposer.Idle() {
		l.extraCommitAt = rounds.Never
		l.proposer.MakeDue()
	}
	l.awaitStragglers(now)
	if wait := l.deliverBeforeSeal(now); wait > 0 {
		l.wake = now.Mono + wait
		return
	}
	l.proposer.Drain(now)
	l.proposeUnobserved(now, l.schedule.Second(now)-1)
	if now.Mono >= l.seals.dueAt {
		l.seal(now)
	}
	l.proposeIntent(now)
	if now.Mono >= l.reconcileAt {
		l.reconcileAt = rounds.Never
		l.transfers.Reconcile(now)
		l.logLosses(now)
		l.returnNotes(now)
	}
	l.wake = min(l.seals.dueAt, l.reconcileAt)
	if l.proposer.Idle() {
		l.wake = min(l.wake, l.extraCommitAt)
	}
}

// committed returns the proposal whose entry is about to be applied.
func (l *leader) committed(now node.Now) proposer.Proposal {
	if l.wake = min(l.wake, l.extraCommitAt); l.proposer.HasDue() {
		l.wake = now.Mono
	}
	return l.proposer.Committed(now)
}

// reconcileSoon has slot transfers compared with the plan at once, without waiting for the next round.
func (l *leader) reconcileSoon(now node.Now) {
	l.transfers.MarkDirty()
	l.reconcileAt = now.Mono
	l.wake = now.Mono
}

// proposeTransferStep proposes a step of a slot transfer. That could change the frame of a second that is
// closed, so it must come after that second's seal, which is proposed here without waiting for a round.
func (l *leader) proposeTransferStep(now node.Now, entry []byte, then func(node.Now)) bool {
	closed := l.seals.closed
	sealed := closed == l.seals.proposed || closed == l.speculation.delivered && l.proposeSeal(now, closed)
	return sealed && l.proposer.Propose(now, entry, 0, then)
}

// leasedIn returns the second in which a coordinator last gave the station a lease on a home's slots.
// That is the one which it names, unless the clocks of a majority say an earlier one.
func (l *leader) leasedIn(now node.Now, home city.StationID) (second reading.Second, known bool) {
	var age time.Duration
	if l.station.LeaseAge != nil {
		age = l.station.LeaseAge(now)
	}
	quorumTime, ok := l.log.QuorumTime(now)
	second = reading.SecondOf(quorumTime - age.Milliseconds())
	if l.station.HomeTime != nil {
		second = min(second, l.station.HomeTime(home))
	}
	return second, ok && second > 0 && age < limits.LogLease
}

// stepDown sends every unacknowledged batch back to its router. Some may yet be committed, and are then duplicates when they come again.
func (l *leader) stepDown() {
	for _, from := range l.proposer.Unacknowledged() {
		l.station.replies.Return(from)
	}
	l.member.lookups.ReturnAll()
}

package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// firstSealDelay is how long a new leader waits before it seals, so that routers
	// can find it and send again what the last leader had not committed.
	firstSealDelay = 200 * time.Millisecond
	// sealRetry is the longest that a seal waits to be tried again, when the log or the clocks were not ready.
	sealRetry = 50 * time.Millisecond
	// A batch that has just missed a round, or would hold up a frame, waits this long for others, and is committed between rounds.
	extraCommitWait = 10 * time.Millisecond

	// An entry of this many bytes does not wait for a round.
	entrySize = 256 << 10
	// Batches that the log has no room for may wait, up to this many bytes and this much longer than a round.
	maxBacklog     = 16 << 20
	maxBacklogWait = 400 * time.Millisecond
	// A batch is refused if its second is further ahead than clocks can differ.
	// That bounds the number of open seconds, and how long a slot transfer takes to begin.
	maxOpenAhead = 2
)

// A leader is what a member does while it leads its group. None of its state outlives that, or needs to.
type leader struct {
	*member
	schedule *rounds.Schedule
	wake     time.Duration

	backlog       []proposal // entries that are not yet proposed; the last one can take more batches
	backlogBytes  int
	due           int           // how many of the backlog need not wait for another round
	extraCommitAt time.Duration // when all of it is due
	buffer        []byte        // the memory of the last batches, for reuse

	encoder    *packed.Encoder
	compressed []byte // the memory of the last entry of batches, for reuse

	proposed []proposal // in the order in which they will be applied
	inflight inflight

	firstSealAt time.Duration
	sealAt      time.Duration
	sealing     reading.Second // the newest second that it has proposed to seal
	closed      reading.Second // the newest whose frame must not change; only speculation takes it beyond sealing

	speculation speculation
	unobserved  unobserved
	stragglers  stragglers
	holdups     holdups
	transfers   transfers

	offered packed.CellCounts // since the rates were last taken
	rates   wire.GroupLoad    // only its Readings and Cells
}

// A proposal is an entry, and what is to be done when it is applied.
type proposal struct {
	entry        []byte         // until it is proposed
	uncompressed []byte         // batches, end to end, until they are proposed
	origins      []origin       // one for each batch
	oldest       reading.Second // it changes no frame of an earlier second
	then         func(node.Now)

	at        time.Duration // when it was begun, and later when it was proposed
	blockedAt time.Duration // when it first found the window full
	size      inflightEntry
}

// batches yields the batches of an entry that has not been proposed.
func (p proposal) batches(yield func(origin, packed.Batch) bool) {
	rest := p.uncompressed
	for _, from := range p.origins {
		if !yield(from, rest[:from.size]) {
			return
		}
		rest = rest[from.size:]
	}
}

func newLeader(now node.Now, m *member) *leader {
	l := &leader{
		member:        m,
		schedule:      m.station.schedule,
		inflight:      newInflight(),
		encoder:       packed.NewEncoder(&m.ledger.City.Grid, m.ledger.Salt),
		extraCommitAt: rounds.Never,
		firstSealAt:   now.Mono + firstSealDelay,
		sealAt:        now.Mono + firstSealDelay,
		sealing:       m.ledger.Sealed(),
		closed:        m.ledger.Sealed(),
		unobserved:    unobserved{lastRound: now.Mono, resumed: now.Mono},
		holdups:       holdups{ledAt: now.Mono},
		transfers:     newTransfers(),
		offered:       packed.CellCounts{},
	}
	l.honourPin()
	l.reconcileSoon(now)
	return l
}

// admit copies a batch into the backlog, unless it can be answered without a commit.
func (l *leader) admit(now node.Now, from origin, b packed.Batch) {
	if b.Check() != nil || b.Second() > l.schedule.Second(now)+maxOpenAhead {
		l.station.refuse(from)
		return
	}
	l.count(b)
	if from.router != l.station.name && b.Second() >= l.closed {
		l.station.admission.NoteOffered(b.Len(), 0)
	} else if from.router != l.station.name {
		l.station.admission.NoteOffered(0, b.Len())
	}
	l.noteRouter(now, from.router, b)
	switch {
	case b.Second() > l.ledger.Sealed() && l.backlogBytes+len(b) > maxBacklog:
		l.shed(now, from, b)
	case b.Second() < l.ledger.Self.First && l.askPredecessor(now, from, b):
	case b.Second() <= l.closed:
		l.lookUp(now, from, b)
	default:
		l.unobserved.onTime += b.Len()
		l.enqueue(now.Mono, from, b)
		l.extraCommitAt = min(l.extraCommitAt, l.extraCommitFor(now, b.Second()))
		l.wake = min(l.wake, l.extraCommitAt)
	}
}

// extraCommitFor returns when a batch that arrives now must be committed, if it cannot wait for the next round.
func (l *leader) extraCommitFor(now node.Now, second reading.Second) time.Duration {
	soon := now.Mono + extraCommitWait
	switch {
	case xExtra && l.schedule.JustCommitted(now):
		return soon
	case second != l.speculation.intended:
		return rounds.Never
	case second == l.schedule.Sealing():
		return max(soon, l.schedule.CommitSlowAt())
	}
	return soon
}

// shed refuses a batch for lack of capacity.
func (l *leader) shed(now node.Now, from origin, b packed.Batch) {
	l.station.load.shed += b.Len()
	l.noteShed(now, b.Second(), b.Len())
	l.station.refuse(from)
}

func (l *leader) enqueue(at time.Duration, from origin, b packed.Batch) {
	if l.due == len(l.backlog) {
		l.backlog = append(l.backlog, proposal{uncompressed: l.buffer[:0], oldest: ownership.Forever, at: at})
		l.buffer = nil
	}
	last := &l.backlog[len(l.backlog)-1]
	last.uncompressed = append(last.uncompressed, b...)
	last.origins = append(last.origins, from)
	last.oldest = min(last.oldest, b.Second())
	l.backlogBytes += len(b)
	if len(last.uncompressed) >= entrySize {
		l.due = len(l.backlog)
		l.wake = at
	}
}

// startCommit makes all the leader's work due, at the second step of a round.
func (l *leader) startCommit(now node.Now) {
	l.noteRound(now)
	l.due = len(l.backlog)
	l.extraCommitAt = rounds.Never
	l.transfers.reconcileAt = now.Mono
	l.startSeal(now)
}

// startSeal has the leader finish the seconds whose grace is over.
func (l *leader) startSeal(now node.Now) {
	l.sealAt = max(now.Mono, l.firstSealAt)
	l.wake = now.Mono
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
	if now.Mono >= l.extraCommitAt && len(l.proposed) == 0 {
		l.extraCommitAt = rounds.Never
		l.due = len(l.backlog)
	}
	l.awaitStragglers(now)
	if wait := l.deliverBeforeSeal(now); wait > 0 {
		l.wake = now.Mono + wait
		return
	}
	l.drain(now)
	l.proposeUnobserved(now, l.schedule.Second(now)-1)
	if now.Mono >= l.sealAt {
		l.seal(now)
	}
	l.proposeIntent(now)
	if now.Mono >= l.transfers.reconcileAt {
		l.reconcile(now)
	}
	l.wake = min(l.sealAt, l.transfers.reconcileAt)
	if len(l.proposed) == 0 {
		l.wake = min(l.wake, l.extraCommitAt)
	}
}

// drain proposes the entries that are due, as far as there is room, and sheds those that have waited too long.
func (l *leader) drain(now node.Now) {
	for ; l.due > 0; l.due-- {
		p := l.backlog[0]
		if p.blockedAt != 0 {
			l.station.admission.NoteWait(now.Mono - p.blockedAt)
		} else if !l.inflight.hasRoom() {
			l.backlog[0].blockedAt = now.Mono
		}
		// Some room in the log is left for the seal.
		if !l.inflight.hasRoom() || l.log.Room() <= len(p.uncompressed) || !l.proposeBatches(now, p) {
			if now.Mono-p.at < l.schedule.Interval()+maxBacklogWait {
				return
			}
			for from, b := range p.batches {
				l.shed(now, from, b)
			}
		}
		l.backlog = slices.Delete(l.backlog, 0, 1)
		l.backlogBytes -= len(p.uncompressed)
		l.buffer = p.uncompressed
	}
}

func (l *leader) propose(now node.Now, p proposal) bool {
	if !l.leased(now) || l.log.Propose(p.entry) != nil {
		return false
	}
	p.size = l.inflight.add(max(len(p.entry), len(p.uncompressed)))
	p.entry, p.uncompressed = nil, nil
	p.at = now.Mono
	l.proposed = append(l.proposed, p)
	return true
}

// committed returns the proposal whose entry is about to be applied.
func (l *leader) committed(now node.Now) proposal {
	p := l.proposed[0]
	l.proposed = slices.Delete(l.proposed, 0, 1)
	l.inflight.remove(p.size, now.Mono-p.at)
	if p.size.all > minInflight {
		l.station.admission.NoteWait(now.Mono - p.at - l.schedule.Interval())
	}
	if l.due > 0 {
		l.wake = now.Mono
	}
	l.wake = min(l.wake, l.extraCommitAt)
	return p
}

// seal proposes to seal the seconds whose grace is over by the clocks of a majority.
// One clock that runs ahead can therefore make no reading late.
func (l *leader) seal(now node.Now) {
	l.sealAt = rounds.Never
	quorumTime, ok := l.log.QuorumTime(now)
	if ok {
		l.noteOutage(now, quorumTime)
	}
	through := l.schedule.Sealable(quorumTime)
	if !ok || through <= l.sealing {
		// If this station's clock says that it is time, the others' will soon.
		if l.nextSealIsDue(now) {
			l.sealAt = now.Mono + sealRetry
			if ok {
				l.sealAt = now.Mono + min(sealRetry, l.schedule.UntilSeal(l.sealing+1, quorumTime))
			}
		}
		return
	}
	l.station.router.FlushThrough(now, through)
	l.due = len(l.backlog)
	l.drain(now)
	if !l.proposeSeal(now, through) {
		l.sealAt = now.Mono + sealRetry
	}
}

// nextSealIsDue goes by this station's clock alone, give or take its tolerance.
func (l *leader) nextSealIsDue(now node.Now) bool {
	return l.schedule.Clock(now)+clockTolerance >= l.schedule.SealTime(l.sealing+1)
}

func (l *leader) proposeSeal(now node.Now, through reading.Second) bool {
	for _, p := range l.backlog {
		for _, b := range p.batches {
			if b.Second() <= through { // it came in time, but the seal overtakes it
				l.noteShed(now, b.Second(), b.Len())
			}
		}
	}
	if !l.proposeUnobserved(now, through) || !l.endDictionary(now, through) ||
		!l.propose(now, proposal{entry: ledger.SealEntry(through), oldest: ownership.Forever, then: l.sealed}) {
		return false
	}
	l.sealing = through
	l.closed = max(l.closed, through)
	l.removeOvertaken()
	return true
}

// removeOvertaken takes out of the backlog the batches whose seal has just been proposed. They came in time and
// found no room, so they are refused like others that the group has no capacity for, and not called late.
func (l *leader) removeOvertaken() {
	backlog := l.backlog
	l.backlog = nil
	l.due = 0
	for _, old := range backlog {
		l.backlogBytes -= len(old.uncompressed)
		for from, b := range old.batches {
			if b.Second() <= l.sealing {
				l.station.refuse(from)
			} else {
				l.enqueue(old.at, from, b)
			}
		}
	}
	l.due = len(l.backlog)
}

// sealed is called when a seal has been applied.
func (l *leader) sealed(now node.Now) {
	if l.ledger.Sealed() > l.speculation.delivered {
		l.observeSealDelay(now, l.ledger.Sealed())
	}
	l.log.SuggestCheckpoint()
	l.retryLookups(now)
	// The quorum time may have allowed fewer seconds than were due. Waiting for a round would leave every later seal as far behind.
	if l.nextSealIsDue(now) {
		l.sealAt = now.Mono
		l.wake = now.Mono
	}
}

func (l *leader) observeSealDelay(now node.Now, second reading.Second) {
	delay := -l.schedule.UntilSeal(second, l.schedule.Clock(now))
	l.station.metrics.sealDelay.Observe(delay.Seconds())
}

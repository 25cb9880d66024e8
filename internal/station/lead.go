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
)

const (
	// settlingIn is how long a new leader waits before it seals, for
	// hearers to find it and send again what the last one had not committed.
	settlingIn = 200 * time.Millisecond
	// sealRetry is the longest that a seal waits to be tried again, when the log or the clocks were not ready.
	sealRetry = 50 * time.Millisecond

	// An entry of this many bytes does not wait for a round.
	entrySize = 256 << 10
	// Parcels that the log has no room for may wait, up to this many bytes and this much longer than a round.
	maxBacklog     = 16 << 20
	maxBacklogWait = 400 * time.Millisecond
	// A parcel is turned away if its second is further ahead than clocks can differ.
	// That bounds the open seconds, and how long a new loan takes to begin.
	maxOpenAhead = 2
)

// A leader is a member for as long as it leads. None of its state outlives that, or needs to.
type leader struct {
	*member
	wake time.Duration

	backlog      []proposal // the last one can take more parcels
	backlogBytes int
	due          int         // how many of the backlog have had their round
	spare        []byte      // the memory of the last entry
	stragglers   []straggler // they count as backlog

	proposed []proposal // in the order in which they will be applied
	window   window

	settled time.Duration // when it may first seal
	sealAt  time.Duration
	sealing reading.Second // the newest second that it has proposed to seal
	closed  reading.Second // the newest whose frame must not change; ahead of sealing only after a notice
	ahead   ahead

	unobserved unobserved

	lending lending
	offered packed.CellCounts // since the last report
	report  wire.GroupLoad    // only its rates
}

// A proposal is an entry, and what is to follow when it is applied.
type proposal struct {
	entry       []byte  // until it is proposed
	claims      []claim // one for each parcel
	parcelBytes int
	oldest      reading.Second // it changes no frame of an earlier second
	then        func(node.Now)

	at     time.Duration // when it was begun, and later when it was proposed
	flight flight
}

func newLeader(now node.Now, m *member) *leader {
	l := &leader{member: m, window: newWindow(), settled: now.Mono + settlingIn, offered: packed.CellCounts{}, lending: newLending()}
	l.sealAt, l.sealing = l.settled, m.ledger.Sealed()
	l.closed = l.sealing
	if m.log.MayBePinned(m.noticeIndex) {
		l.closed = max(l.sealing, m.ledger.SealIntent()) // whoever gave that notice may have delivered the frame
	}
	l.unobserved = unobserved{lastRound: now.Mono, resumed: now.Mono}
	l.reconsider(now)
	return l
}

// admit copies a parcel into the backlog, unless it can be answered at once.
func (l *leader) admit(now node.Now, c claim, p packed.Batch) {
	if p.Check() != nil || p.Second() > l.station.second(now)+maxOpenAhead {
		l.refuse(c)
		return
	}
	l.count(p)
	switch {
	case p.Second() > l.ledger.Sealed() && l.backlogBytes+len(p) > maxBacklog:
		l.station.load.shed += p.Len()
		l.noteRefusal(now, p.Second())
		l.refuse(c)
	case p.Second() <= l.closed:
		l.lookUp(c, p)
	default:
		l.enqueue(now.Mono, c, p)
		l.hurry(now, p.Second())
	}
}

func (l *leader) enqueue(at time.Duration, c claim, p packed.Batch) {
	if l.due == len(l.backlog) {
		l.backlog = append(l.backlog, proposal{entry: ledger.BatchesEntry(l.spare), oldest: ownership.Forever, at: at})
		l.spare = nil
	}
	last := &l.backlog[len(l.backlog)-1]
	last.entry, last.claims, last.parcelBytes = append(last.entry, p...), append(last.claims, c), last.parcelBytes+len(p)
	last.oldest = min(last.oldest, p.Second())
	l.backlogBytes += len(p)
	if len(last.entry) >= min(entrySize, l.window.size) {
		l.due, l.wake = len(l.backlog), at
	}
}

// round makes everything due.
func (l *leader) round(now node.Now) {
	l.noteRound(now)
	l.due, l.sealAt, l.lending.at, l.wake = len(l.backlog), max(now.Mono, l.settled), now.Mono, now.Mono
}

func (l *leader) advance(now node.Now) {
	l.pinNotice(now)
	if now.Mono < l.wake {
		return
	}
	if wait := l.closeAhead(now); wait > 0 {
		l.wake = now.Mono + wait
		return
	}
	l.drain(now)
	l.proposeUnobserved(now)
	if now.Mono >= l.sealAt {
		l.seal(now)
	}
	l.giveNotice(now)
	if now.Mono >= l.lending.at {
		l.tendLoans(now)
	}
	l.wake = min(l.sealAt, l.lending.at)
}

// drain proposes what is due, as far as the window allows, and sheds what has waited too long.
func (l *leader) drain(now node.Now) {
	for ; l.due > 0; l.due-- {
		p := l.backlog[0]
		// Some room in the log is left for the seal.
		if !l.window.open() || l.log.Room() <= len(p.entry) || !l.propose(now, p) {
			if now.Mono-p.at < millis(l.station.rounds.every)+maxBacklogWait {
				return
			}
			l.station.load.shed += p.parcelBytes / packed.RecordSize
			l.noteRefusals(now, p, ownership.Forever)
			for _, c := range p.claims {
				l.refuse(c)
			}
		}
		l.backlog, l.backlogBytes, l.spare = slices.Delete(l.backlog, 0, 1), l.backlogBytes-p.parcelBytes, p.entry
	}
}

func (l *leader) propose(now node.Now, p proposal) bool {
	if l.log.Propose(p.entry) != nil {
		return false
	}
	p.entry, p.flight, p.at = nil, l.window.depart(len(p.entry)), now.Mono
	l.proposed = append(l.proposed, p)
	return true
}

// committed returns the proposal whose entry is about to be applied.
func (l *leader) committed(now node.Now) proposal {
	p := l.proposed[0]
	l.proposed = slices.Delete(l.proposed, 0, 1)
	l.window.arrive(p.flight, now.Mono-p.at)
	if l.due > 0 {
		l.wake = now.Mono
	}
	return p
}

// seal proposes to seal the seconds whose grace is over by the clocks of a majority.
// One clock that runs ahead can therefore make no reading late.
func (l *leader) seal(now node.Now) {
	s := l.station
	l.sealAt = never
	vouched, ok := l.log.QuorumTime(now)
	if ok {
		l.noteOutage(now, vouched)
	}
	through := s.rounds.sealable(vouched)
	if !ok || through <= l.sealing {
		// If this station's clock says that it is time, the others' will soon.
		if next := s.rounds.sealTime(l.sealing + 1); s.clock(now)+clockTolerance >= next {
			l.sealAt = now.Mono + sealRetry
			if ok {
				l.sealAt = now.Mono + min(sealRetry, millis(next-vouched))
			}
		}
		return
	}
	s.hearer.dispatch(now, toSelf)
	l.due = len(l.backlog)
	l.drain(now)
	if !l.proposeSeal(now, through) {
		l.sealAt = now.Mono + sealRetry
	}
}

func (l *leader) proposeSeal(now node.Now, through reading.Second) bool {
	for _, overtaken := range l.backlog {
		l.noteRefusals(now, overtaken, through)
	}
	if !l.proposeUnobserved(now) || !l.propose(now, proposal{entry: ledger.SealEntry(through), oldest: ownership.Forever, then: l.sealed}) {
		return false
	}
	l.sealing, l.closed = through, max(l.closed, through)
	l.sift()
	return true
}

// sift takes out of the backlog the parcels that a seal has just overtaken.
func (l *leader) sift() {
	backlog := l.backlog
	l.backlog, l.due = nil, 0
	for _, old := range backlog {
		l.backlogBytes -= old.parcelBytes
		parcels := old.entry[len(old.entry)-old.parcelBytes:]
		for _, c := range old.claims {
			if p := packed.Batch(parcels[:c.size]); p.Second() <= l.sealing {
				l.lookUp(c, p)
			} else {
				l.enqueue(old.at, c, p)
			}
			parcels = parcels[c.size:]
		}
	}
	l.due = len(l.backlog)
}

func (l *leader) sealed(now node.Now) {
	if l.ledger.Sealed() > l.ahead.delivered {
		l.timeFrame(now, l.ledger.Sealed())
	}
	l.log.SuggestCheckpoint()
	l.lookUpStragglers()
	// The clocks may have vouched for less than was due. Waiting for a round would leave every later seal as far behind.
	if l.station.clock(now)+clockTolerance >= l.station.rounds.sealTime(l.sealing+1) {
		l.sealAt, l.wake = now.Mono, now.Mono
	}
}

func (l *leader) timeFrame(now node.Now, second reading.Second) {
	s := l.station
	s.metrics.sealDelay.Observe(millis(s.clock(now) - s.rounds.sealTime(second)).Seconds())
}

package pair

import (
	"time"

	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/node"
)

// This file is the pair's failure detector. Each of the pair has a deadline for the other's next message, and asks the spare to
// step in once that has passed. A wrong suspicion costs only a switch.

// None of these times bears on safety.
const (
	never = time.Duration(1 << 62)

	// A message may be late by minPatience, plus an allowance for the link's round trips, before its sender is suspected.
	minPatience = 150 * time.Millisecond
	maxPatience = 2 * time.Second
	// For calmPeriod after a term has begun, a message may be later by calmPatience, so that one switch on a busy machine does
	// not cause the next.
	calmPeriod   = 5 * time.Second
	calmPatience = 550 * time.Millisecond
	// On a machine that is short of cores, a message may be later by crowdedPatience. An idle spare always seems quicker there,
	// but a switch only moves the load to it, and has the open seconds decoded and sent again.
	crowdedPatience = time.Second

	// probeDelay is how long after a round or seal was due a writer that has sent neither shows that it is alive.
	probeDelay = minPatience / 2
	idleProbe  = 250 * time.Millisecond // the time between probes, while no round is due
	maxSilence = time.Second            // the longest silence that a writer may announce
	retry      = 100 * time.Millisecond // the least time between questions to the spare
	// A writer that has heard nobody for deafAfter may itself be cut off. It is longer than the usual time between another
	// writer's rounds.
	deafAfter = 800 * time.Millisecond

	// A backup replaces a writer that has not ended its epoch within endingPatience of the row asking for that. The coordinators
	// would give up on the epoch much later.
	endingPatience = 10 * time.Second

	// A batch of over largeBatch bytes is given the time that it takes at leastRate bytes a second. Round trips then show what it really takes.
	largeBatch, leastRate = 64 << 10, 1 << 20
)

// A watch is how one of the pair tells that the other is dead or slow.
type watch struct {
	deadline   time.Duration // for the partner's next message
	lost       bool          // the connection broke, and the partner has not been heard since
	extendedTo time.Duration
	calmUntil  time.Duration
	retryAt    time.Duration
	roundAt    time.Duration // on a backup: when the writer's next round is due
	obeyedAt   time.Duration // on a backup: the last time at which the writer did not owe the epoch an end

	question       *question     // on a spare: a question that is answered after the next sync
	spareTook      time.Duration // how long the spare took to say that it was willing
	leftForSilence bool          // the member's last proposal was for silence, and not for a broken connection

	roundTrip, deviation time.Duration // without the time of the sync; smoothed as in TCP
}

func (w *watch) reset(now node.Now) {
	w.calmUntil, w.lost, w.retryAt, w.question = now.Mono+calmPeriod, false, 0, nil
	w.deadline = now.Mono + w.patience() + calmPatience
	w.obeyedAt = now.Mono
}

func (w *watch) patience() time.Duration {
	return min(minPatience+w.roundTrip+4*w.deviation, maxPatience)
}

func (w *watch) sample(roundTrip time.Duration) {
	w.deviation += ((roundTrip - w.roundTrip).Abs() - w.deviation) / 4
	w.roundTrip += (roundTrip - w.roundTrip) / 8
}

func (w *watch) calm(now node.Now) time.Duration {
	if now.Mono < w.calmUntil {
		return calmPatience
	}
	return 0
}

// expect starts a writer's wait for a reply, unless it already waits.
func (w *watch) expect(now node.Now) {
	if w.deadline == never {
		w.deadline = now.Mono + w.patience() + w.calm(now)
	}
}

// waitAgain extends a deadline that has passed while this member was itself held up, since the same cause may have held up its
// partner. Each deadline is extended only once.
func (w *watch) waitAgain(now node.Now) {
	if now.Mono >= w.deadline && w.deadline != w.extendedTo {
		w.deadline = now.Mono + w.patience()
		w.extendedTo = w.deadline
	}
}

// heardWriter sets a backup's next deadline, by when the writer says that it will speak again. A writer that yields is overdue at
// once, or when the calm period ends.
func (w *watch) heardWriter(now node.Now, msg *message) {
	w.lost, w.roundAt = false, now.Mono+msg.nextRound
	if msg.kind == kindYield {
		w.deadline = min(w.deadline, max(now.Mono, w.calmUntil))
		return
	}
	// Replacing a writer takes about five round trips, so on a slow link it pays to wait a little longer for it.
	switching := min(2*max(msg.patience-minPatience, 0), minPatience)
	w.deadline = now.Mono + min(msg.next, maxSilence) + min(msg.patience, maxPatience) + switching + w.calm(now)
}

func (h *Host) extraPatience() time.Duration {
	if h.Crowded != nil && h.Crowded() {
		return crowdedPatience
	}
	return 0
}

// SpareTook returns how long the spare took to say that it was willing, before the member's last proposal.
func (m *Member) SpareTook() time.Duration { return m.watch.spareTook }

// partner is the other seat of the pair.
func (m *Member) partner() int { return m.term.writer + m.term.backup - m.seat }

// HearsBackup reports whether the member is a writer whose backup's station has lately sent anything. A station that is only overloaded has.
func (m *Member) HearsBackup(now node.Now) bool {
	return m.role == epoch.Writer && now.Mono-m.host.peer(m.Backup()).clock.heardAt <= maxPatience
}

// suspects reports whether the member would rather go on with the spare than with its overdue partner. A member whose own disk is
// slow leaves the decision to its partner.
func (m *Member) suspects(now node.Now) bool {
	inPair, overdue := m.role == epoch.Writer || m.role == epoch.Backup, m.watch.overdue(now)
	return inPair && m.row.MayPair(m.seat, m.term.spare()) && overdue >= 0 && m.host.disk.beats(now, overdue)
}

// overdue returns by how long the partner has missed its deadline, which is negative before then. A broken connection counts as
// long overdue.
func (w *watch) overdue(now node.Now) time.Duration {
	if w.lost {
		return max(now.Mono-w.deadline, 2*maxPatience)
	}
	return now.Mono - w.deadline
}

// isQuicker reports whether the spare has replied in less than half the time that the partner has now taken. If not, the member's own link may be what is slow.
func (w *watch) isQuicker(now node.Now, askedAt time.Duration) bool {
	return 2*(now.Mono-askedAt) < w.patience()+w.overdue(now)
}

// watchPartner asks the spare whether it is willing, once the partner is overdue, and returns when to look again. Leaving the
// term cannot be undone, so the member must not leave it for a spare that is dead.
func (m *Member) watchPartner(now node.Now) time.Duration {
	w := &m.watch
	if now.Mono-w.deadline > probeDelay && w.retryAt <= w.deadline { // This member has itself slept through the deadline.
		w.waitAgain(now)
	}
	if w.overdue(now) < 0 {
		return w.deadline
	}
	if w.overdue(now) < m.host.extraPatience() {
		return w.deadline + crowdedPatience
	}
	if now.Mono >= w.retryAt {
		w.retryAt = now.Mono + min(max(retry, (now.Mono-min(w.deadline, now.Mono))/4), maxSilence)
		if m.role == epoch.Writer {
			m.probe(now)
		}
		if len(m.row.Members) == 3 && m.suspects(now) {
			msg := m.message(kindAsk)
			msg.mark, msg.took, msg.index = m.log.mark, w.overdue(now), uint64(now.Mono)
			m.send(m.term.spare(), msg)
		}
	}
	return w.retryAt
}

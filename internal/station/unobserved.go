package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

const (
	// A group can be without a leader for this long and lose nothing, since
	// the stations that heard the readings hold them, and send them to the next.
	longestBridged = patience - 400*time.Millisecond
	// A leader that misses its rounds for this long seals seconds whose readings it has not read yet.
	longestStall = time.Second
)

// unobserved is how a leader finds the seconds in which a reading that came on time may not have been
// saved, so that their frames do not pass for empty roads. It logs them before it closes those seconds.
type unobserved struct {
	lastRound time.Duration
	resumed   time.Duration // when it took the lead, or came out of a stall
	stalled   bool
	checked   bool // whether there was an outage before resumed

	waiting []ledger.Unobserved // to be proposed
	noted   []ledger.Unobserved // waiting or proposed, and not closed
}

// noteRound notices when the leader itself has been held up.
func (l *leader) noteRound(now node.Now) {
	u := &l.unobserved
	if now.Mono-u.lastRound > millis(l.station.rounds.every)+longestStall {
		u.resumed = now.Mono
		u.stalled = true
		u.checked = false
	}
	u.lastRound = now.Mono
}

// noteOutage is called before each seal. The last seal in the log shows when the group last worked.
// It goes by the time that a majority vouches for, so one wrong clock cannot mark the future.
func (l *leader) noteOutage(now node.Now, vouched int64) {
	u := &l.unobserved
	if u.checked {
		return
	}
	resumed := vouched - (now.Mono - u.resumed).Milliseconds()
	neverWorked := l.sealing < l.ledger.Self.First
	if u.stalled || neverWorked || millis(resumed-l.station.rounds.sealTime(l.sealing)) > longestBridged {
		l.markUnobserved(l.sealing+1, reading.SecondOf(resumed-1))
	}
	u.checked = true
}

// noteRefusal is called when readings of a second were turned away for lack of room.
// Those of a second that has not begun can still be sent again in time.
func (l *leader) noteRefusal(now node.Now, second reading.Second) {
	if second <= l.station.second(now) {
		l.markUnobserved(second, second)
	}
}

// noteRefusals does so for the parcels of an entry that was not proposed, up to a second.
func (l *leader) noteRefusals(now node.Now, p proposal, through reading.Second) {
	parcels := p.entry[len(p.entry)-p.parcelBytes:]
	for _, c := range p.claims {
		if second := packed.Batch(parcels[:c.size]).Second(); second <= through {
			l.noteRefusal(now, second)
		}
		parcels = parcels[c.size:]
	}
}

// markUnobserved leaves out the seconds that are closed, whose frames may have been delivered.
func (l *leader) markUnobserved(from, through reading.Second) {
	u, run := &l.unobserved, ledger.Unobserved{From: max(from, l.closed+1), Through: through}
	u.noted = slices.DeleteFunc(u.noted, func(old ledger.Unobserved) bool { return old.Through <= l.closed })
	known := slices.ContainsFunc(u.noted, func(old ledger.Unobserved) bool { return old.Has(run.From) && old.Has(run.Through) })
	if run.From <= run.Through && !known {
		u.noted = append(u.noted, run)
		u.waiting = append(u.waiting, run)
	}
}

// proposeUnobserved reports whether nothing is left waiting. No second may be closed until then.
func (l *leader) proposeUnobserved(now node.Now) bool {
	for u := &l.unobserved; len(u.waiting) > 0; u.waiting = u.waiting[1:] {
		if !l.propose(now, proposal{entry: u.waiting[0].Entry(), oldest: u.waiting[0].From}) {
			return false
		}
	}
	return true
}

// turnAway notes a reading that the station has no capacity for, even to pack.
func (h *hearer) turnAway(now node.Now, r *reading.Reading) {
	if second := r.Second(); h.station.isOpen(now, second) {
		cell, _, _ := h.station.view.City.Grid.Locate(r.Position)
		h.noteRefusal(now, h.routes.owner(cell, r.Vehicle, second), second)
	}
}

// noteRefusal remembers to tell a group's leader that readings were turned away before they reached it.
func (h *hearer) noteRefusal(now node.Now, group city.StationID, second reading.Second) {
	if l := h.laneTo(group); h.station.isOpen(now, second) && !slices.Contains(l.refused, second) {
		l.refused = append(l.refused, second)
	}
}

// reportRefusals puts them in the leader's message. While there is none, they wait until their seconds are over.
func (h *hearer) reportRefusals(now node.Now, l *lane, forwards *postbag[wire.Forward]) {
	if l.leader == "" {
		l.refused = slices.DeleteFunc(l.refused, func(second reading.Second) bool { return !h.station.isOpen(now, second) })
		return
	}
	for _, second := range l.refused {
		f := forwards.to(l.leader)
		f.Refused = append(f.Refused, wire.Refusal{Group: l.group, Second: second})
	}
	l.refused = l.refused[:0]
}

// isOpen reports whether a second has begun, and its grace is not over.
func (s *Station) isOpen(now node.Now, second reading.Second) bool {
	return s.rounds.sealable(s.clock(now)) < second && second <= s.second(now)
}

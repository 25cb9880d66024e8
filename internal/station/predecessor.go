package station

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

// awaitsSuccessor reports whether the coordinators should hear at once that a log has stopped.
func (s *Station) awaitsSuccessor() bool {
	return slices.ContainsFunc(s.members, func(m *member) bool { return m.log.Stopped() && m.log.End() == 0 })
}

// settle is a round's work for the leader of a predecessor. It seals the seconds that were in doubt, and winds up slot transfers.
func (l *leader) settle(now node.Now) {
	if now.Mono < l.wake {
		return
	}
	l.wake = rounds.Never
	if l.log.End() == 0 {
		return // It has only just stopped, and is about to be told that it no longer leads.
	}
	until := max(l.log.End(), l.member.handover())
	quorumTime, ok := l.log.QuorumTime(now)
	if ok && l.proposer.Idle() && (!l.ledger.Closed() || l.ledger.Sealed() < until-1) && l.schedule.Sealable(quorumTime) >= until-1 {
		row := l.station.view.Groups[l.log.ID]
		own, _ := row.Log(l.log.Epoch)
		neverTransferred := len(row.Destinations) == 0 || own.NoDestinations
		entry := ledger.Close{Unobserved: l.seals.closed + 1, Until: until, Begin: neverTransferred}.Entry()
		if l.proposer.Propose(now, entry, 0, nil) {
			l.seals.proposed = until - 1
			l.seals.closed = until - 1
		}
	}
	if l.ledger.Closed() {
		l.transfers.Reconcile(now)
	}
}

// handover returns the second from which a later log owns the group's cells, or 0 if that is not known.
func (m *member) handover() reading.Second {
	log, _ := m.station.view.Groups[m.log.ID].Log(m.log.Epoch)
	return log.Handover
}

// reportSuccession adds what the coordinators need in order to tell when a predecessor has done its work.
func (m *member) reportSuccession(g *wire.GroupLoad) {
	if m.ledger.Begun() {
		g.Begun = m.ledger.Beginning()
	}
	g.Offering = slices.ContainsFunc(m.ledger.Offers(), func(o ownership.TransferOffer) bool {
		return !m.station.view.Groups[o.To.Group].HasDropped(o.To.Epoch)
	})
	g.Closed = m.ledger.Closed()
	g.Settled = g.Closed && m.handover() != 0 && m.ledger.Sealed() >= m.handover()-1 &&
		!g.Offering && !m.ledger.HasOpenTransfers() && m.checkpoints.synced.index >= m.checkpoints.applied
}

// askPredecessor answers a batch whose second belongs to a predecessor, and reports false if it does not.
func (l *leader) askPredecessor(now node.Now, from acks.Origin, b packed.Batch) bool {
	s := l.station
	group := s.view.Groups[l.log.ID]
	predecessor, found := s.predecessorOf(l.log.ID, b)
	if !found {
		return false
	}
	successor, _ := group.Successor(predecessor)
	others := slices.DeleteFunc(slices.Clone(predecessor.Members), func(id city.StationID) bool {
		return id == s.ID || slices.Contains(successor.Absent, id)
	})
	s.receiveLookup(now, &wire.Lookup{Router: from.Router, Batch: wire.ForwardedBatch{ID: from.ID, Group: l.log.ID, Batch: b}, Untried: others})
	return true
}

// predecessorOf returns the log that knows about a batch. A group's first log also knows that it owned nothing before it began.
//
// While a successor waits for its destinations, the group's own cells still belong to the log before it, but slots of
// other groups' cells may already be the successor's. It answers a batch that has both, and the rest is then sent again alone.
func (s *Station) predecessorOf(id city.StationID, b packed.Batch) (view.Group, bool) {
	g, second := s.view.Groups[id], b.Second()
	for _, p := range g.Predecessors {
		if second < p.First && p.Epoch > 0 {
			continue
		}
		if second < p.End || second < p.Handover && !g.Disputed(second) && isAtHome(s.view.City, id, b) {
			return p, true
		}
	}
	return view.Group{}, false
}

// isAtHome reports whether a group is the home of all a batch's cells.
func isAtHome(c *city.City, id city.StationID, b packed.Batch) bool {
	for i := range b.Len() {
		if cell := b.At(i).Cell(&c.Grid, b.Block()); int(cell) >= c.Grid.Cells() || c.Home(cell) != id {
			return false
		}
	}
	return true
}

// receiveLookup answers if the station has applied the seal of the batch's second. If not, its disk may be the one that
// was lost, so the next member is asked. When none is left the second is in doubt, and the statuses are unknown for now.
func (s *Station) receiveLookup(now node.Now, lookup *wire.Lookup) {
	b := lookup.Batch.Batch
	if b.Check() != nil || s.keepsVoterWaiting(now) && s.uplinkIsBehind(now) { // Even a refusal would take room, and bring the batch back sooner.
		return
	}
	from := acks.Origin{Router: lookup.Router, ID: lookup.Batch.ID}
	predecessor, found := s.predecessorOf(lookup.Batch.Group, b)
	for _, m := range s.members {
		if found && m.log.ID == lookup.Batch.Group && m.log.Epoch == predecessor.Epoch && b.Second() <= m.ledger.Sealed() {
			m.lookups.Add(now, from, b)
			return
		}
	}
	for i, id := range lookup.Untried {
		next := wire.Lookup{Router: lookup.Router, Batch: lookup.Batch, Untried: lookup.Untried[i+1:]}
		if s.hasRoomForLookup(now, id) && s.Env.Send(id.Name(), &next) {
			return
		}
	}
	s.replies.Unknown(from)
}

// hasRoomForLookup reports whether little enough waits to be sent to a peer. After an outage senders resend all
// that they hold, and on a narrow uplink that would keep the successor's two voters from electing a leader.
func (s *Station) hasRoomForLookup(now node.Now, peer city.StationID) bool {
	const maxQueued = 4 << 10
	return s.Env.Queued(peer.Name()) <= maxQueued || s.Usage == nil || s.Usage(now).UplinkLimit == 0
}

// forwardQueueLimit returns the bytes in a peer's queue at which no more readings are added to it. While a log has only
// two voters, it stalls whenever their messages wait behind readings. So a narrow uplink then gets a short queue,
// as it does while a log has no leader, and may be about to get a successor.
func (s *Station) forwardQueueLimit() int {
	const maxWait = 100 * time.Millisecond
	width := s.meter.UplinkLimit()
	if width > 0 && slices.ContainsFunc(s.members, func(m *member) bool { _, led := m.log.Leader(); return !led || m.log.HasTwoVoters() }) {
		return min(limits.ForwardQueueBytes, 1+int(width*maxWait.Seconds()))
	}
	return limits.ForwardQueueBytes
}

// maxVoterWait is how long messages may queue for a voter that a log cannot do without.
const maxVoterWait = 50 * time.Millisecond

// uplinkIsBehind reports whether the station's own uplink makes messages wait, and not only a peer's slow link.
func (s *Station) uplinkIsBehind(now node.Now) bool {
	return !s.meter.UplinkHasRoom() && s.meter.UplinkWait(now, s.unsent) > maxVoterWait
}

// keepsVoterWaiting reports whether messages queue in a narrow uplink for a voter that some log cannot do without.
// The station then takes no readings at all, since each adds appends, acks or lookups to that queue, and no seal can pass them.
// A voter that is silent has a queue however idle the uplink is, and to refuse readings would not help it.
func (s *Station) keepsVoterWaiting(now node.Now) bool {
	width := s.meter.UplinkLimit()
	return width > 0 && slices.ContainsFunc(s.members, func(m *member) bool {
		return m.log.HasTwoVoters() && slices.ContainsFunc(m.log.Voters(), func(id city.StationID) bool {
			return id != s.ID && m.log.Hears(now, id) && float64(s.Env.Queued(id.Name())) > width*maxVoterWait.Seconds()
		})
	})
}

// withholdExpired keeps a sender from giving up on a reading of the seconds in which a successor waited for its
// destinations. Such a reading has not expired, and one of the destinations may have saved it.
func (m *member) withholdExpired(second reading.Second, statuses []reading.Status) []reading.Status {
	first := m.ledger.Self.First
	if followsLostLog := m.station.view.Groups[m.log.ID].LostAt >= first; followsLostLog || second < max(first, m.ledger.Horizon()) {
		return statuses
	}
	statuses = slices.Clone(statuses)
	for i, status := range statuses {
		if status == reading.Expired {
			statuses[i] = reading.Unknown
		}
	}
	return statuses
}

// transfersOf returns the transfers of a cell that a router should be told of.
// If the log is a predecessor, its transfers end at its handover, and are followed by those of the group's current log.
func (m *member) transfersOf(cell grid.Cell) []ownership.Transfer {
	transfers := m.ledger.Transfers(cell)
	current := m.station.memberOf(m.log.ID)
	if current == nil || current == m {
		return transfers
	}
	transfers = slices.Clone(transfers)
	for i := range transfers {
		transfers[i].Until = min(transfers[i].Until, max(m.log.End(), m.handover()))
	}
	return append(transfers, current.ledger.Transfers(cell)...)
}

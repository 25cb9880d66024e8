package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

// transfers is a leader's work on slot transfers. The ledger makes each step safe. The leader
// only chooses the steps that lead towards the plan, and repeats them until they are done.
//
// A transfer has three steps, each a log entry. The source releases the slots, and sends the destination an offer
// of them. The destination adopts the offer, and sends an ack. The source confirms the ack, and stops offering.
type transfers struct {
	reconcileAt time.Duration
	dirty       bool // the ledger may differ from the plan

	// revision is the highest revision of the view that came with another group's offer. While this leader's
	// view is older it releases nothing, since its old plan could make it send back the slots that it just got.
	revision int64

	pending    map[transferStep]bool                    // proposed, and not yet applied
	unanswered map[city.StationID]bool                  // the groups that have not replied to an offer
	acks       map[city.StationID]ownership.TransferAck // from each group, while a new epoch waits to begin
}

// A transferStep identifies a proposal by its kind, and by the group and epoch at the transfer's other end.
// At most one proposal is pending for each.
type transferStep struct {
	kind  int
	group city.StationID
	epoch uint32
}

const (
	stepRelease = iota
	stepAdopt
	stepConfirm
	stepBegin
)

func newTransfers() transfers {
	return transfers{pending: map[transferStep]bool{}, unanswered: map[city.StationID]bool{}, acks: map[city.StationID]ownership.TransferAck{}}
}

// reconcileSoon schedules reconcile at once, without waiting for the next round.
func (l *leader) reconcileSoon(now node.Now) {
	l.transfers.dirty = true
	l.transfers.reconcileAt = now.Mono
	l.wake = now.Mono
}

// reconcile releases the slots that the plan puts elsewhere, and repeats the offers that have no ack.
func (l *leader) reconcile(now node.Now) {
	t := &l.transfers
	t.reconcileAt = rounds.Never
	if t.dirty && l.station.view.Revision >= t.revision {
		slots := l.slotsToRelease()
		t.dirty = len(slots) > 0
		for _, group := range slices.Sorted(maps.Keys(slots)) {
			out := ledger.TransferOut{To: l.station.epochOf(group), Parts: slots[group]}
			l.proposeStep(now, transferStep{stepRelease, group, out.To.Epoch}, out.Entry(), func(node.Now) { l.sendOffersTo(group) })
		}
	}
	for _, offer := range l.ledger.Offers() {
		l.sendOffer(offer)
	}
	if !l.ledger.Begun() && !l.log.Stopped() {
		l.beginEpoch(now)
	}
}

// slotsToRelease returns what the group should transfer out or back, by destination.
// A destination is listed with no slots if it has begun a new epoch that the ledger has not recorded yet.
func (l *leader) slotsToRelease() map[city.StationID][]ledger.CellSlots {
	v := l.station.view
	self := l.log.ID
	result := map[city.StationID][]ledger.CellSlots{}
	release := func(to city.StationID, cell grid.Cell, slots reading.Slots) {
		if _, exists := v.Groups[to]; exists && to != self && slots != 0 {
			result[to] = append(result[to], ledger.CellSlots{Cell: cell, Slots: slots})
		}
	}
	for _, peer := range l.ledger.Peers() {
		if v.Groups[peer.Group].Epoch > peer.Epoch {
			result[peer.Group] = nil
		}
	}
	if l.log.Stopped() {
		return result
	}
	for cell, home := range l.ledger.Cells() {
		plan := v.Plan[cell]
		owned := l.ledger.Owned(cell, ownership.Forever-1)
		if !home {
			release(v.City.Home(cell), cell, owned&^plan.SlotsFor(self))
			continue
		}
		for _, t := range plan.Transfers {
			release(t.To, cell, owned&t.Slots)
		}
	}
	return result
}

// proposeStep proposes an entry unless one for the same step is pending. If it does not, the step is tried again later.
func (l *leader) proposeStep(now node.Now, step transferStep, entry []byte, then func(node.Now)) {
	if l.transfers.pending[step] || !l.mayMoveSlots(now) {
		return
	}
	l.transfers.pending[step] = l.propose(now, proposal{entry: entry, then: func(now node.Now) {
		delete(l.transfers.pending, step)
		if then != nil {
			then(now)
		}
	}})
}

func (l *leader) sendOffersTo(group city.StationID) {
	for _, offer := range l.ledger.Offers() {
		if offer.To.Group == group {
			l.sendOffer(offer)
		}
	}
}

// sendOffer sends an offer to the destination's first member, which usually leads it, or to all its members if the last offer got no reply.
func (l *leader) sendOffer(offer ownership.TransferOffer) {
	s := l.station
	group := offer.To.Group
	log, _ := s.view.Groups[group].Log(offer.To.Epoch)
	members := log.Members
	if log.End != 0 {
		for _, id := range members { // Predecessors seldom get offers, so no effort is spent on finding their leaders.
			s.send(id.Name(), &wire.TransferRequest{Offer: offer, Revision: s.view.Revision})
		}
		return
	}
	if offer.To.Epoch > s.view.Groups[group].Epoch { // This view is behind.
		members = s.view.Groups[group].Members
	}
	if !l.transfers.unanswered[group] {
		members = members[:min(1, len(members))]
	}
	l.transfers.unanswered[group] = true
	for _, id := range members {
		s.send(id.Name(), &wire.TransferRequest{Offer: offer, Revision: s.view.Revision})
	}
}

func (l *leader) receiveOffer(now node.Now, from string, m *wire.TransferRequest) {
	if s := l.station; s.view.Partial() && m.Revision > max(l.transfers.revision, s.view.Revision) && s.HeartbeatNow != nil {
		s.HeartbeatNow() // the reply brings a partial view up to the newest revision
	}
	l.transfers.revision = max(l.transfers.revision, m.Revision)
	reply := func(node.Now) {
		if ack, _ := l.ledger.Consider(m.Offer); ack != nil {
			l.station.send(from, &wire.TransferReply{Ack: *ack})
		}
	}
	if _, commit := l.ledger.Consider(m.Offer); commit {
		l.proposeStep(now, transferStep{stepAdopt, m.Offer.From.Group, m.Offer.From.Epoch}, ledger.OfferEntry(m.Offer), reply)
	} else {
		reply(now)
	}
}

func (l *leader) receiveTransferAck(now node.Now, ack ownership.TransferAck) {
	delete(l.transfers.unanswered, ack.From.Group)
	if l.ledger.Awaits(ack) {
		l.proposeStep(now, transferStep{stepConfirm, ack.From.Group, ack.From.Epoch}, ledger.AckEntry(ack), nil)
	}
	if !l.ledger.Begun() && ack.To.Epoch == l.log.Epoch && ack.From.Epoch >= l.transfers.acks[ack.From.Group].From.Epoch {
		l.transfers.acks[ack.From.Group] = ack
	}
}

// beginEpoch gives a new epoch the ownership of its home cells. Other groups may still own slots that the old epoch transferred
// to them. So it sends each such destination an empty offer, whose ack names a second from which the destination owns none
// of those slots. Ownership begins no earlier than the latest of these seconds.
//
// No other group owns any: the old epoch transferred slots only as the plan said, and the view lists every destination of every plan.
func (l *leader) beginEpoch(now node.Now) {
	s := l.station
	begin := ledger.Begin{From: l.ledger.Self.First}
	allReplied := true
	for _, group := range s.view.Groups[l.log.ID].Destinations {
		peer := s.epochOf(group)
		if ack, ok := l.transfers.acks[group]; ok && ack.From.Epoch >= peer.Epoch {
			begin.From = max(begin.From, ack.Clear)
		} else if group != l.log.ID {
			allReplied = false
			l.sendOffer(ownership.TransferOffer{From: l.ledger.Self, To: peer})
		}
	}
	if allReplied {
		l.proposeStep(now, transferStep{kind: stepBegin}, begin.Entry(), l.reconcileSoon)
	}
}

// send sends a message, which must not change, to a station that may be this one.
func (s *Station) send(to string, m wire.Message) {
	if to == s.name {
		s.loopback = append(s.loopback, m)
	} else {
		s.Env.Send(to, m)
	}
}

// receiveLoopback takes the messages that one of the station's groups has sent to another.
func (s *Station) receiveLoopback(now node.Now) {
	messages := s.loopback
	s.loopback = nil
	for _, m := range messages {
		s.Receive(now, s.name, m)
	}
}

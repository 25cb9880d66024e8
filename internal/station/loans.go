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
)

// lending is a leader's work on hand-overs. The ledger makes each step safe; this only
// chooses the steps that lead towards the plan, and repeats them until they are done.
type lending struct {
	at     time.Duration
	untidy bool // the loans may differ from the plan

	// revision is the newest view that a giver is known to have followed. A leader with
	// an older one leaves its loans alone, or it would only undo what the giver did.
	revision int64

	pending map[chore]bool
	offered map[city.StationID]bool                  // the groups that have left an offer unanswered
	cleared map[city.StationID]ownership.TransferAck // while a new epoch waits to begin
}

// A chore is a kind of entry and the other group in it. One of each is proposed at a time.
type chore struct {
	kind  int
	group city.StationID
}

const (
	giving = iota
	adopting
	confirming
	beginning
)

func newLending() lending {
	return lending{pending: map[chore]bool{}, offered: map[city.StationID]bool{}, cleared: map[city.StationID]ownership.TransferAck{}}
}

// reconsider has the loans compared with the plan at once.
func (l *leader) reconsider(now node.Now) {
	l.lending.untidy, l.lending.at, l.wake = true, now.Mono, now.Mono
}

func (l *leader) tendLoans(now node.Now) {
	l.lending.at = never
	if l.lending.untidy && l.station.view.Revision >= l.lending.revision {
		gifts := l.gifts()
		l.lending.untidy = len(gifts) > 0
		for _, group := range slices.Sorted(maps.Keys(gifts)) {
			gift := ledger.TransferOut{To: l.station.party(group), Parts: gifts[group]}
			l.attempt(now, chore{giving, group}, gift.Entry(), func(node.Now) { l.sendOffers(group) })
		}
	}
	for _, offer := range l.ledger.Offers() {
		l.send(offer)
	}
	if !l.ledger.Begun() {
		l.seekClearance(now)
	}
}

// gifts returns what the group should lend or give back, by taker. A
// taker with no parts is one whose lost epoch the ledger has yet to hear of.
func (l *leader) gifts() map[city.StationID][]ledger.CellSlots {
	v, self := l.station.view, l.log.ID
	gifts := map[city.StationID][]ledger.CellSlots{}
	give := func(to city.StationID, cell grid.Cell, slots reading.Slots) {
		if _, exists := v.Groups[to]; exists && to != self && slots != 0 {
			gifts[to] = append(gifts[to], ledger.CellSlots{Cell: cell, Slots: slots})
		}
	}
	for _, party := range l.ledger.Peers() {
		if v.Groups[party.Group].Epoch > party.Epoch {
			gifts[party.Group] = nil
		}
	}
	for cell, home := range l.ledger.Cells() {
		plan, held := v.Plan[cell], l.ledger.Owned(cell, ownership.Forever-1)
		if !home {
			give(v.City.Home(cell), cell, held&^wanted(plan, self))
			continue
		}
		for _, loan := range plan.Transfers {
			give(loan.To, cell, held&loan.Slots)
		}
	}
	return gifts
}

// attempt proposes an entry unless one for the same chore is on its way. Whatever needs it will ask again.
func (l *leader) attempt(now node.Now, c chore, entry []byte, then func(node.Now)) {
	if l.lending.pending[c] || !l.mayMoveSlots(now) {
		return
	}
	l.lending.pending[c] = l.propose(now, proposal{entry: entry, then: func(now node.Now) {
		delete(l.lending.pending, c)
		if then != nil {
			then(now)
		}
	}})
}

func (l *leader) sendOffers(to city.StationID) {
	for _, offer := range l.ledger.Offers() {
		if offer.To.Group == to {
			l.send(offer)
		}
	}
}

// send sends an offer to the taker's likeliest leader, and to all its members if that has not helped.
func (l *leader) send(offer ownership.TransferOffer) {
	s, group := l.station, offer.To.Group
	members := s.view.Groups[group].Members
	if !l.lending.offered[group] {
		members = members[:min(1, len(members))]
	}
	l.lending.offered[group] = true
	for _, id := range members {
		s.tell(id.Name(), &wire.TransferRequest{Offer: offer, Revision: s.view.Revision})
	}
}

func (l *leader) takeOffer(now node.Now, from string, m *wire.TransferRequest) {
	l.lending.revision = max(l.lending.revision, m.Revision)
	answer := func(node.Now) {
		if receipt, _ := l.ledger.Consider(m.Offer); receipt != nil {
			l.station.tell(from, &wire.TransferReply{Ack: *receipt})
		}
	}
	if _, commit := l.ledger.Consider(m.Offer); commit {
		l.attempt(now, chore{adopting, m.Offer.From.Group}, ledger.OfferEntry(m.Offer), answer)
	} else {
		answer(now)
	}
}

func (l *leader) takeReceipt(now node.Now, r ownership.TransferAck) {
	delete(l.lending.offered, r.From.Group)
	if l.ledger.Awaits(r) {
		l.attempt(now, chore{confirming, r.From.Group}, ledger.AckEntry(r), nil)
	}
	if !l.ledger.Begun() && r.To.Epoch == l.log.Epoch {
		l.lending.cleared[r.From.Group] = r
	}
}

// seekClearance introduces a new epoch to every other group, and begins once all are clear of the old one's loans.
// A group that is not in this view has no such loans: the lost epoch could have known of it only from an older view.
func (l *leader) seekClearance(now node.Now) {
	s := l.station
	begin, clear := ledger.Begin{From: l.ledger.Self.First}, true
	for _, group := range slices.Sorted(maps.Keys(s.view.Groups)) {
		party := s.party(group)
		if r, ok := l.lending.cleared[group]; ok && r.From.Epoch >= party.Epoch {
			begin.From = max(begin.From, r.Clear)
		} else if group != l.log.ID {
			clear = false
			l.send(ownership.TransferOffer{From: l.ledger.Self, To: party})
		}
	}
	if clear {
		l.attempt(now, chore{kind: beginning}, begin.Entry(), l.reconsider)
	}
}

// tell sends a message, which must not change, to a station that may be this one.
func (s *Station) tell(to string, m wire.Message) {
	if to == s.name {
		s.notes = append(s.notes, m)
	} else {
		s.Env.Send(to, m)
	}
}

// readNotes takes the messages that one of the station's groups has sent to another.
func (s *Station) readNotes(now node.Now) {
	notes := s.notes
	s.notes = nil
	for _, m := range notes {
		s.Receive(now, s.name, m)
	}
}

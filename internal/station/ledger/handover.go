package ledger

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A hand-over is three entries, the second of them in the taker's log:
//
//	giver: Gift      stops owning the slots, and numbers a Transfer
//	taker: Offer     starts owning them; sent again and again until there is a receipt
//	giver: Receipt   forgets the Transfer

// A TransferOut lends slots of the group's own cells, or gives borrowed slots back to their home.
// Slots that are not the group's to give to that party are left out when it is applied.
type TransferOut struct {
	To    ownership.GroupEpoch
	Parts []CellSlots
}

// A CellSlots is some slots of one cell.
type CellSlots struct {
	_     struct{} `cbor:",toarray"`
	Cell  grid.Cell
	Slots reading.Slots
}

// maxUnconfirmed bounds the transfers to one party that wait for a receipt. A gift stops short there.
const maxUnconfirmed = 1 << 12

// A peer is the state of the hand-overs with the newest known epoch of another group.
type peer struct {
	Party       ownership.GroupEpoch
	Confirmed   uint64              // how many transfers to it
	Unconfirmed []ownership.Release // those after them
	Adopted     uint64              // how many transfers from it

	Returned reading.Second // the latest end of any loan from any of its epochs
	Clear    reading.Second // what Returned was once this epoch had been met
}

func (l *Ledger) findPeer(group city.StationID) (int, bool) {
	return slices.BinarySearchFunc(l.peers, group, func(p *peer, g city.StationID) int { return cmp.Compare(p.Party.Group, g) })
}

// handOverFrom returns the first second in which slots may change hands. It is above all that is saved or sealed.
// It also skips the next second to be sealed, which the taker may be about to seal too: the slots would have no owner in it.
func (l *Ledger) handOverFrom() reading.Second { return max(l.accepted, l.sealed+1) + 1 }

func (l *Ledger) give(g TransferOut, o Observer) {
	p := l.meet(g.To, o)
	if p == nil {
		return
	}
	for _, part := range g.Parts {
		h := l.holdings.of(part.Cell)
		switch {
		case h == nil || len(p.Unconfirmed) >= maxUnconfirmed:
			continue
		case h.home:
			l.lend(h, part.Slots, p)
		case l.City.Home(h.cell) == p.Party.Group:
			for _, loan := range h.end(l.Self.Group, part.Slots, l.handOverFrom()) {
				p.Unconfirmed = append(p.Unconfirmed, ownership.Release{Cell: h.cell, Slots: loan.Slots, From: loan.Until})
				p.Returned = max(p.Returned, loan.Until)
			}
		}
		o.Moved(h.cell)
	}
}

// lend starts a loan of those slots that are at home, once they are all back from earlier loans.
func (l *Ledger) lend(h *holding, slots reading.Slots, to *peer) {
	slots &= l.owned(h, ownership.Forever-1)
	from := max(l.handOverFrom(), l.begun, to.Party.First)
	for _, loan := range h.loans {
		if loan.Slots&slots != 0 {
			from = max(from, loan.Until)
		}
	}
	if slots != 0 {
		h.loans = append(h.loans, ownership.Transfer{Cell: h.cell, Slots: slots, To: to.Party.Group, From: from, Until: ownership.Forever})
		to.Unconfirmed = append(to.Unconfirmed, ownership.Release{Cell: h.cell, Slots: slots, From: from})
	}
}

func (l *Ledger) adopt(offer ownership.TransferOffer, o Observer) {
	if !l.is(offer.To) {
		return
	}
	p := l.meet(offer.From, o)
	if p == nil || !p.awaits(offer) {
		return
	}
	var gained []ownership.Release
	for _, t := range offer.Releases[p.Adopted-offer.Before:] {
		p.Adopted++
		if int(t.Cell) >= l.City.Grid.Cells() || !plausible(t.From) {
			continue
		}
		switch l.City.Home(t.Cell) {
		case p.Party.Group:
			h := l.holdings.add(t.Cell)
			h.loans = append(h.loans, ownership.Transfer{Cell: t.Cell, Slots: t.Slots, To: l.Self.Group, From: t.From, Until: ownership.Forever})
			gained = append(gained, t)
		case l.Self.Group:
			gained = append(gained, l.holdings.of(t.Cell).takeBack(p.Party.Group, t.Slots, t.From)...)
		}
		o.Moved(t.Cell)
	}
	l.declareEmpty(gained, o)
}

// awaits reports whether an offer holds the next transfer.
func (p *peer) awaits(offer ownership.TransferOffer) bool {
	return offer.Before <= p.Adopted && p.Adopted-offer.Before < uint64(len(offer.Releases))
}

// takeBack ends loans of a home cell, and returns what the home has gained.
func (h *holding) takeBack(borrower city.StationID, slots reading.Slots, from reading.Second) []ownership.Release {
	var gained []ownership.Release
	for _, loan := range h.end(borrower, slots, from) {
		gained = append(gained, ownership.Release{Cell: h.cell, Slots: loan.Slots, From: loan.Until})
	}
	return gained
}

// declareEmpty makes a further frame for each sealed second in which slots were gained. They are
// truly empty: the giver saved nothing there, and this group called all that came NotMine.
// For the same reason they were not observed.
func (l *Ledger) declareEmpty(gained []ownership.Release, o Observer) {
	slices.SortStableFunc(gained, func(a, b ownership.Release) int { return cmp.Compare(a.Cell, b.Cell) })
	first := ownership.Forever
	for _, t := range gained {
		first = min(first, t.From)
	}
	for second := max(first, l.retained()); second <= l.sealed; second++ {
		f := frame.Frame{Group: l.Self.Group, Second: second, Unobserved: true}
		for _, t := range gained {
			if t.From > second {
				continue
			}
			if last := len(f.Shares) - 1; last >= 0 && f.Shares[last].Cell == t.Cell {
				f.Shares[last].Slots |= t.Slots
			} else {
				f.Shares = append(f.Shares, frame.Share{Cell: t.Cell, Slots: t.Slots})
			}
		}
		o.Framed(second, f.Encode())
	}
}

func (l *Ledger) confirm(r ownership.TransferAck, _ Observer) {
	if l.Awaits(r) {
		at, _ := l.findPeer(r.From.Group)
		p := l.peers[at]
		p.Unconfirmed = slices.Clone(p.Unconfirmed[r.Adopted-p.Confirmed:])
		p.Confirmed = r.Adopted
	}
}

// Awaits reports whether a receipt confirms anything new.
func (l *Ledger) Awaits(r ownership.TransferAck) bool {
	at, found := l.findPeer(r.From.Group)
	if !found || !l.is(r.To) {
		return false
	}
	p := l.peers[at]
	return p.Party.Epoch == r.From.Epoch && r.Adopted > p.Confirmed && r.Adopted-p.Confirmed <= uint64(len(p.Unconfirmed))
}

// Offers returns one offer for each party that has something to adopt. They are good until the next Apply.
func (l *Ledger) Offers() []ownership.TransferOffer {
	var offers []ownership.TransferOffer
	for _, p := range l.peers {
		if len(p.Unconfirmed) > 0 {
			offers = append(offers, ownership.TransferOffer{From: l.Self, To: p.Party, Before: p.Confirmed, Releases: p.Unconfirmed})
		}
	}
	return offers
}

// Consider returns the receipt for an offer, or else says whether committing the offer would lead to one.
// An offer from or to an epoch that has been replaced gets neither.
func (l *Ledger) Consider(offer ownership.TransferOffer) (receipt *ownership.TransferAck, commit bool) {
	if !l.is(offer.To) || offer.From.Group == l.Self.Group {
		return nil, false
	}
	at, found := l.findPeer(offer.From.Group)
	if !found {
		return nil, true
	}
	p := l.peers[at]
	if p.Party.Epoch > offer.From.Epoch {
		return nil, false
	}
	if p.Party.Epoch < offer.From.Epoch || p.awaits(offer) {
		return nil, true
	}
	receipt = &ownership.TransferAck{From: l.Self, To: p.Party, Adopted: p.Adopted, Clear: p.Clear}
	if l.Self.Epoch > 0 { // What this group's own lost epochs had borrowed is unknown, but they stopped at First.
		receipt.Clear = max(p.Clear, l.Self.First)
	}
	return receipt, false
}

func (l *Ledger) is(p ownership.GroupEpoch) bool {
	return p.Group == l.Self.Group && p.Epoch == l.Self.Epoch
}

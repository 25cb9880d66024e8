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

// A slot transfer is three entries, the second of them in the destination's log:
//
//	source:      TransferOut     stops owning the slots, and adds a numbered Release
//	destination: TransferOffer   starts owning them; the source sends it until there is an ack
//	source:      TransferAck     forgets the Release

// A TransferOut releases slots of the group's home cells to another group, or slots of that group's cells back to it.
// Slots that the group cannot release to that destination are left out when it is applied.
type TransferOut struct {
	To    ownership.GroupEpoch
	Parts []CellSlots
}

// CellSlots is some slots of one cell.
type CellSlots struct {
	_     struct{} `cbor:",toarray"`
	Cell  grid.Cell
	Slots reading.Slots
}

// maxUnconfirmed bounds the releases to one peer that wait for an ack. The rest of a TransferOut is left out.
const maxUnconfirmed = 1 << 12

// A peer is the state of the slot transfers with one epoch of another group.
type peer struct {
	ID          ownership.GroupEpoch
	Confirmed   uint64              // how many releases to it have an ack
	Unconfirmed []ownership.Release // those after them
	Adopted     uint64              // how many releases from it
	Note        []byte              `cbor:",omitempty"` // from its last offer or ack that changed anything
	Lease       reading.Second      `cbor:",omitempty"` // the last second in which the group may have its slots: see lease.go
	LeaseIsLast bool                `cbor:",omitempty"`

	Returned reading.Second // the latest end of any transfer from any of its epochs
	Clear    reading.Second // what Returned was when this epoch became known

	Former bool           `cbor:",omitempty"` // a later epoch is known
	End    reading.Second `cbor:",omitempty"` // from which the slots that had been transferred to it were then taken back
}

func (l *Ledger) findPeer(group city.StationID) (int, bool) {
	return slices.BinarySearchFunc(l.peers, group, func(p *peer, g city.StationID) int { return cmp.Compare(p.ID.Group, g) })
}

// firstTransferable returns the first second in which slots may change their owner. It is later than all that is saved or sealed.
// It also skips the next second to be sealed, which the destination may be about to seal too: the slots would have no owner in it.
func (l *Ledger) firstTransferable() reading.Second { return max(l.accepted, l.sealed+1) + 1 }

func (l *Ledger) release(out TransferOut, o Observer) {
	p := l.peerFor(out.To, o)
	if p == nil || p.Former || l.closed {
		return
	}
	for _, part := range out.Parts {
		h := l.holdings.of(part.Cell)
		switch {
		case h == nil || len(p.Unconfirmed) >= maxUnconfirmed:
			continue
		case h.home:
			l.transferOut(h, part.Slots, p)
		case l.City.Home(h.cell) == p.ID.Group && l.sealed < p.leaseEnd():
			l.transferBack(h, part.Slots, p, l.firstTransferable())
		}
		o.Moved(h.cell)
	}
}

// transferOut starts a transfer of those slots that the home owns, from a second in which they are all back from earlier ones.
func (l *Ledger) transferOut(h *holding, slots reading.Slots, to *peer) {
	slots &= l.owned(h, ownership.Forever-1)
	from := max(l.firstTransferable(), l.begun, to.ID.First)
	for _, t := range h.transfers {
		if t.Slots&slots != 0 {
			from = max(from, t.Until)
		}
	}
	if slots != 0 {
		h.transfers = append(h.transfers, ownership.Transfer{Cell: h.cell, Slots: slots, To: to.ID.Group, From: from, Until: ownership.Forever})
		to.Unconfirmed = append(to.Unconfirmed, ownership.Release{Cell: h.cell, Slots: slots, From: from})
	}
}

// transferBack releases adopted slots to their home.
func (l *Ledger) transferBack(h *holding, slots reading.Slots, home *peer, from reading.Second) {
	for _, t := range h.end(l.Self.Group, slots, min(from, l.end, home.leaseEnd()), ownership.Transfer.Open) {
		home.Unconfirmed = append(home.Unconfirmed, ownership.Release{Cell: h.cell, Slots: t.Slots, From: t.From})
		home.Returned = max(home.Returned, t.From)
	}
}

func (l *Ledger) adopt(offer ownership.TransferOffer, o Observer) {
	if !l.is(offer.To) {
		return
	}
	p := l.peerFor(offer.From, o)
	if p == nil || !p.awaits(offer) {
		return
	}
	p.keep(offer.Note)
	l.extendLease(p, offer.Lease, o)
	var gained []ownership.Transfer
	for _, release := range offer.Releases[p.Adopted-offer.Before:] {
		p.Adopted++
		if int(release.Cell) >= l.City.Grid.Cells() || !plausible(release.From) {
			continue
		}
		switch home := l.City.Home(release.Cell); {
		case home == p.ID.Group && (p.Former || l.closed):
			p.Unconfirmed = append(p.Unconfirmed, release) // The slots go straight back.
		case home == p.ID.Group:
			t := ownership.Transfer{Cell: release.Cell, Slots: release.Slots, To: l.Self.Group, From: release.From, Until: ownership.Forever}
			h := l.holdings.add(release.Cell)
			h.transfers = append(h.transfers, t)
			t.Until = p.leaseEnd()
			gained = append(gained, t)
		case home == l.Self.Group:
			gained = append(gained, l.receiveBack(p, release)...)
		}
		o.Moved(release.Cell)
	}
	l.declareEmpty(gained, o)
}

func (p *peer) keep(note []byte) {
	const maxNoteBytes = 8 << 10
	if len(note) <= maxNoteBytes {
		p.Note = note
	}
}

// NoteOf returns the note that a peer sent with its last step of a transfer, if any.
func (l *Ledger) NoteOf(peer ownership.GroupEpoch) []byte {
	if p := l.knownPeer(peer); p != nil {
		return p.Note
	}
	return nil
}

// awaits reports whether an offer holds the next release.
func (p *peer) awaits(offer ownership.TransferOffer) bool {
	return offer.Before <= p.Adopted && p.Adopted-offer.Before < uint64(len(offer.Releases))
}

// receiveBack ends transfers of a home cell that a peer has released, and returns what the home has gained.
// That is no more than the peer had, whatever a stolen leader of it says, since the home declares those seconds empty.
func (l *Ledger) receiveBack(p *peer, release ownership.Release) []ownership.Transfer {
	until := ownership.Forever
	if p.Former {
		until = p.End
	}
	return l.holdings.of(release.Cell).end(p.ID.Group, release.Slots, release.From, func(t ownership.Transfer) bool { return t.Until == until })
}

// isOver reports whether a transfer can be forgotten. One that ended with its destination's epoch is needed
// for as long as its seconds are retained, because that epoch may yet give back those that it never used.
func (l *Ledger) isOver(t ownership.Transfer) bool {
	endedWith := func(p *peer) bool { return p.ID.Group == t.To && p.End == t.Until }
	return t.Until <= l.Horizon() && (t.Until <= l.retained() || !slices.ContainsFunc(l.former, endedWith))
}

// declareEmpty makes an additional frame for each sealed second in which slots were gained. Those slots are
// truly empty: the source saved nothing in them, and this group answered NotOwner to all their readings.
// For the same reason the frames are marked as unobserved.
func (l *Ledger) declareEmpty(gained []ownership.Transfer, o Observer) {
	slices.SortStableFunc(gained, func(a, b ownership.Transfer) int { return cmp.Compare(a.Cell, b.Cell) })
	first := ownership.Forever
	for _, t := range gained {
		first = min(first, t.From)
	}
	for second := max(first, l.retained()); second <= l.sealed; second++ {
		f := frame.Frame{Group: l.Self.Group, Second: second, Observation: frame.Observation{Unobserved: true}}
		for _, t := range gained {
			if !t.Covers(second) {
				continue
			}
			if last := len(f.Shares) - 1; last >= 0 && f.Shares[last].Cell == t.Cell {
				f.Shares[last].Slots |= t.Slots
			} else {
				f.Shares = append(f.Shares, frame.Share{Cell: t.Cell, Slots: t.Slots})
			}
		}
		if len(f.Shares) > 0 {
			o.Framed(second, f.Encode())
		}
	}
}

func (l *Ledger) confirm(ack ownership.TransferAck, _ Observer) {
	if l.Awaits(ack) {
		p := l.knownPeer(ack.From)
		p.Unconfirmed = slices.Clone(p.Unconfirmed[ack.Adopted-p.Confirmed:])
		p.Confirmed = ack.Adopted
		p.keep(ack.Note)
	}
}

// Awaits reports whether an ack confirms anything new.
func (l *Ledger) Awaits(ack ownership.TransferAck) bool {
	p := l.knownPeer(ack.From)
	return p != nil && l.is(ack.To) && ack.Adopted > p.Confirmed && ack.Adopted-p.Confirmed <= uint64(len(p.Unconfirmed))
}

// Offers returns one offer for each epoch of a peer that has something to adopt. They are valid until the next Apply.
func (l *Ledger) Offers() []ownership.TransferOffer {
	var offers []ownership.TransferOffer
	for _, p := range slices.Concat(l.peers, l.former) {
		if len(p.Unconfirmed) > 0 {
			offers = append(offers, ownership.TransferOffer{From: l.Self, To: p.ID, Before: p.Confirmed, Releases: p.Unconfirmed})
		}
	}
	return offers
}

// Consider returns the ack for an offer, or else says whether committing the offer would lead to one.
// An offer to another epoch gets neither.
func (l *Ledger) Consider(offer ownership.TransferOffer) (ack *ownership.TransferAck, commit bool) {
	if !l.is(offer.To) || offer.From.Group == l.Self.Group {
		return nil, false
	}
	p := l.knownPeer(offer.From)
	if p == nil || p.awaits(offer) {
		return nil, true
	}
	ack = &ownership.TransferAck{From: l.Self, To: p.ID, Adopted: p.Adopted, Clear: p.Clear}
	if l.Self.Epoch > 0 { // What this group's own earlier epochs had adopted is unknown, but they saved nothing from First on.
		ack.Clear = max(p.Clear, l.Self.First)
	}
	if p.Former { // An epoch that is over must not begin.
		ack.Clear = ownership.Forever
	}
	return ack, false
}

func (l *Ledger) is(p ownership.GroupEpoch) bool {
	return p.Group == l.Self.Group && p.Epoch == l.Self.Epoch
}

// HasOpenTransfers reports whether any slots that the group has transferred out or adopted are yet to go back.
func (l *Ledger) HasOpenTransfers() bool {
	return slices.ContainsFunc(l.holdings.all, func(h *holding) bool { return slices.ContainsFunc(h.transfers, ownership.Transfer.Open) })
}

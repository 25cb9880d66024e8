package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A new epoch of a group knows nothing of the slot transfers of the old one, whose log is lost or cannot be read for now.
// The coordinators guarantee one thing only: that the old epoch saved nothing from the new one's first second on.
//
// So another group simply takes back, from that second, the slots that it had transferred to the old epoch. But
// slots that the old epoch had transferred out are still in use by groups that may learn of the change much later.
// So the new epoch owns nothing until every group that may be among those has committed the
// change, and has said from which second it owns none of those slots. One that the coordinators have forgotten is stopped by its lease.
//
// If the old epoch's log survives, transfers with it are wound up by the usual offers, so that every slot ends up with a frame
// for every second. Those offers can only send slots back to their homes.

// Begin gives a new epoch its home cells. From must be no less than
// the Clear of a TransferAck from the current epoch of each group that may own some of their slots, or else be after that group's lease.
type Begin struct {
	From reading.Second
}

// Begun reports whether the group has its home cells, or needs a Begin.
func (l *Ledger) Begun() bool { return l.begun != ownership.Forever }

// Beginning returns the second from which the group has its home cells, if it has begun.
func (l *Ledger) Beginning() reading.Second { return l.begun }

func (l *Ledger) begin(b Begin, o Observer) {
	if l.Begun() || l.closed || !plausible(b.From) {
		return
	}
	l.begun = max(b.From, l.Self.First)
	var gained []ownership.Transfer
	for _, h := range l.holdings.all {
		if h.home {
			gained = append(gained, ownership.Transfer{Cell: h.cell, Slots: reading.AllSlots, From: l.begun, Until: ownership.Forever})
		}
	}
	l.declareEmpty(gained, o)
}

// Peers returns the newest known epoch of each group with which slots or offers have been exchanged, in order.
// An empty TransferOut to a newer epoch of one of them ends the transfers with the old one.
func (l *Ledger) Peers() []ownership.GroupEpoch {
	epochs := make([]ownership.GroupEpoch, len(l.peers))
	for i, p := range l.peers {
		epochs[i] = p.ID
	}
	return epochs
}

// knownPeer returns the state of the transfers with another group's epoch, or nil if there is none yet.
func (l *Ledger) knownPeer(epoch ownership.GroupEpoch) *peer {
	for _, peers := range [][]*peer{l.peers, l.former} {
		for _, p := range peers {
			if p.ID.Group == epoch.Group && p.ID.Epoch == epoch.Epoch {
				return p
			}
		}
	}
	return nil
}

// peerFor is knownPeer for an entry, and makes the state if need be. It is the first step of every entry that could
// start a transfer, so all transfers start with the newest known epoch.
func (l *Ledger) peerFor(epoch ownership.GroupEpoch, o Observer) *peer {
	if epoch.Group == l.Self.Group || !plausible(epoch.First) {
		return nil
	}
	if p := l.knownPeer(epoch); p != nil {
		return p
	}
	p := &peer{ID: epoch}
	switch at, found := l.findPeer(epoch.Group); {
	case !found:
		l.peers = slices.Insert(l.peers, at, p)
	case epoch.Epoch < l.peers[at].ID.Epoch:
		p.Former = true
		l.former = append(l.former, p)
	default:
		old := l.peers[at]
		l.endEpoch(old, epoch.First, o)
		p.Returned, p.Clear = old.Returned, old.Returned
		l.peers[at] = p
	}
	return p
}

// endEpoch ends all transfers to and from a peer's epoch, given the first second of a later one.
func (l *Ledger) endEpoch(p *peer, end reading.Second, o Observer) {
	if p.Lease != 0 && !p.LeaseIsLast {
		l.extendLease(p, end-1, o)
	}
	p.Former = true
	p.End = end
	l.former = append(l.former, p)
	l.returnAll(p, max(l.FirstUnusedSecond(), end))
	var gained []ownership.Transfer
	for _, h := range l.holdings.all {
		if len(h.transfers) == 0 {
			continue
		}
		if h.home {
			gained = append(gained, h.end(p.ID.Group, reading.AllSlots, end, func(ownership.Transfer) bool { return true })...)
		}
		o.Moved(h.cell)
	}
	l.declareEmpty(gained, o)
}

// returnAll releases all the slots that were adopted from a peer, from a second on.
func (l *Ledger) returnAll(p *peer, from reading.Second) {
	for _, h := range l.holdings.all {
		if !h.home && l.City.Home(h.cell) == p.ID.Group {
			l.transferBack(h, reading.AllSlots, p, from)
		}
	}
}

package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// When a group's log is lost for good, a new epoch replaces it, and its record of slot transfers in both directions
// is gone. The operator guarantees one thing only: that the lost epoch saved nothing from the new one's first second on.
//
// So another group simply takes back, from that second, the slots that it had transferred to the lost epoch. But
// slots that the lost epoch had transferred out are still in use by groups that may learn of the change much later,
// and the new epoch cannot know which groups they are. So it owns nothing until every other group has
// committed the change, and has said from which second it owns none of those slots.

// Begin gives a new epoch its home cells. From must be no less than
// the Clear of a TransferAck from each other group's current epoch.
type Begin struct {
	From reading.Second
}

// Begun reports whether the group has its home cells, or needs a Begin.
func (l *Ledger) Begun() bool { return l.begun != ownership.Forever }

func (l *Ledger) begin(b Begin, o Observer) {
	if l.Begun() || !plausible(b.From) {
		return
	}
	l.begun = max(b.From, l.Self.First)
	var gained []ownership.Release
	for _, h := range l.holdings.all {
		if h.home {
			gained = append(gained, ownership.Release{Cell: h.cell, Slots: reading.AllSlots, From: l.begun})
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

// peerFor returns the state of the transfers with another group's epoch, or nil if that epoch has been replaced.
// It is the first step of every entry that could start a transfer, so all transfers are with the newest known epoch.
func (l *Ledger) peerFor(epoch ownership.GroupEpoch, o Observer) *peer {
	if epoch.Group == l.Self.Group || !plausible(epoch.First) {
		return nil
	}
	at, found := l.findPeer(epoch.Group)
	if !found {
		l.peers = slices.Insert(l.peers, at, &peer{ID: epoch})
	}
	p := l.peers[at]
	if epoch.Epoch > p.ID.Epoch {
		l.replaceEpoch(p, epoch, o)
	}
	if epoch.Epoch != p.ID.Epoch {
		return nil
	}
	return p
}

// replaceEpoch ends all transfers to and from a peer's lost epoch, and starts afresh with its successor.
func (l *Ledger) replaceEpoch(p *peer, successor ownership.GroupEpoch, o Observer) {
	returned := p.Returned
	var gained []ownership.Release
	for _, h := range l.holdings.all {
		switch {
		case len(h.transfers) == 0:
			continue
		case h.home:
			gained = append(gained, h.takeBack(successor.Group, reading.AllSlots, successor.First)...)
		case l.City.Home(h.cell) == successor.Group:
			for _, t := range h.end(l.Self.Group, reading.AllSlots, max(l.FirstUnusedSecond(), successor.First)) {
				returned = max(returned, t.Until)
			}
		}
		o.Moved(h.cell)
	}
	*p = peer{ID: successor, Returned: returned, Clear: returned}
	l.declareEmpty(gained, o)
}

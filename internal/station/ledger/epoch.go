package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// When a group is lost for good, its loans in both directions are lost with it. The operator vouches
// for one thing only: that the lost epoch saved nothing from its successor's first second on.
//
// So a home simply takes back, from that second, what it lent to the lost epoch. But what the lost
// epoch had lent is still in use by its borrowers, who may hear of the change much later, and the
// successor cannot know who they are. It owns nothing until every other group has met it, and said
// from which second it is clear of the old loans.

// Begin gives a new epoch its home cells. From must be no less than
// the Clear of a receipt from each other group's current epoch.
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

// Peers returns the parties that the group has had dealings with, in order.
// An empty Gift to a newer epoch of one of them settles the loans with the old one.
func (l *Ledger) Peers() []ownership.GroupEpoch {
	parties := make([]ownership.GroupEpoch, len(l.peers))
	for i, p := range l.peers {
		parties[i] = p.Party
	}
	return parties
}

// meet returns the state of the hand-overs with a party, or nil if it has been replaced.
// It is the first step of every entry that could start a loan, so all loans are with the epoch last met.
func (l *Ledger) meet(party ownership.GroupEpoch, o Observer) *peer {
	if party.Group == l.Self.Group || !plausible(party.First) {
		return nil
	}
	at, found := l.findPeer(party.Group)
	if !found {
		l.peers = slices.Insert(l.peers, at, &peer{Party: party})
	}
	p := l.peers[at]
	if party.Epoch > p.Party.Epoch {
		l.succeed(p, party, o)
	}
	if party.Epoch != p.Party.Epoch {
		return nil
	}
	return p
}

// succeed ends all loans to and from a peer's lost epoch, and starts afresh with its successor.
func (l *Ledger) succeed(p *peer, successor ownership.GroupEpoch, o Observer) {
	returned := p.Returned
	var gained []ownership.Release
	for _, h := range l.holdings.all {
		switch {
		case len(h.loans) == 0:
			continue
		case h.home:
			gained = append(gained, h.takeBack(successor.Group, reading.AllSlots, successor.First)...)
		case l.City.Home(h.cell) == successor.Group:
			for _, loan := range h.end(l.Self.Group, reading.AllSlots, max(l.Untouched(), successor.First)) {
				returned = max(returned, loan.Until)
			}
		}
		o.Moved(h.cell)
	}
	*p = peer{Party: successor, Returned: returned, Clear: returned}
	l.declareEmpty(gained, o)
}

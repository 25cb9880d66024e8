package oldlog

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// This file replays how the Raft releases lent slots, in order to know which group owned a slot in each second. A home released slots of a
// cell from some second on, with no end, by an entry in its own log. It offered its numbered releases to the borrower, which adopted them
// by an entry in its log, and acknowledged them. The borrower gave slots back in the same way. From format 5 on, a borrower owned the slots
// only as far as a lease from the home reached.

// A transfer gives some slots of a cell to a group other than its home, for the seconds [From, Until).
type transfer struct {
	_           struct{} `cbor:",toarray"`
	Cell        grid.Cell
	Slots       reading.Slots
	To          city.StationID
	From, Until reading.Second
}

func (t transfer) covers(s reading.Second) bool { return t.From <= s && s < t.Until }
func (t transfer) open() bool                   { return t.Until == ownership.Forever }

// A party is one log of one group.
type party struct {
	_      struct{} `cbor:",toarray"`
	Group  city.StationID
	Number uint32
	First  reading.Second
}

func (p party) is(q party) bool { return p.Group == q.Group && p.Number == q.Number }

// A peer is the state of the transfers with another party. Adopted counts that party's releases which this log has adopted. released counts
// this log's releases to that party, and Confirmed those that it has acknowledged.
type peer struct {
	ID          party
	Party       party // ID in format 1
	Adopted     uint64
	Confirmed   uint64
	Unconfirmed []release // only in a snapshot
	released    uint64

	Lease       reading.Second // the last second in which this group may have the peer's slots; 0 for no limit
	LeaseIsLast bool
	Former      bool           // its group has a later log
	End         reading.Second // if Former, the second from which this group took back what it had lent
}

// maxUnconfirmed bounded the releases to one peer that waited for an ack. Further ones were left out.
const maxUnconfirmed = 1 << 12

// leaseEnd returns the first second that the peer's lease does not cover. p may be nil.
func (p *peer) leaseEnd() reading.Second {
	if p == nil || p.Lease == 0 {
		return ownership.Forever
	}
	return p.Lease + 1
}

func (l *ledger) inCity(cell grid.Cell) bool { return int(cell) < l.city.Grid.Cells() }
func (l *ledger) isHome(cell grid.Cell) bool {
	return l.inCity(cell) && l.city.Shard(cell) == l.self.Group
}

// owned returns the slots of a cell that are the group's in a second.
func (l *ledger) owned(cell grid.Cell, second reading.Second) (slots reading.Slots) {
	home := l.isHome(cell)
	for _, t := range l.transfers[cell] {
		if t.covers(second) && (home || second < l.end && (!t.open() || second < l.newestOf(l.city.Shard(cell)).leaseEnd())) {
			slots |= t.Slots
		}
	}
	if home && second >= l.begun {
		return ^slots
	}
	return slots
}

// lent returns the slots of a cell that the group has lent in a second.
func (l *ledger) lent(cell grid.Cell, second reading.Second) (loans []ownership.Transfer) {
	for _, t := range l.transfers[cell] {
		if t.covers(second) && l.isHome(cell) {
			loans = append(loans, ownership.Transfer{Cell: cell, Slots: t.Slots, To: t.To, From: second, Until: second + 1})
		}
	}
	return loans
}

// borrowers returns, in order, the groups that have slots of this group's cells in some second that is not sealed.
func (l *ledger) borrowers() (groups []city.StationID) {
	for cell, transfers := range l.transfers {
		for _, t := range transfers {
			if l.isHome(cell) && t.Until > l.sealed {
				groups = append(groups, t.To)
			}
		}
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// newestOf returns the peer that is the newest known log of a group, or nil.
func (l *ledger) newestOf(group city.StationID) *peer {
	return l.findPeer(func(p *peer) bool { return p.ID.Group == group && !p.Former })
}

func (l *ledger) knownPeer(id party) *peer {
	return l.findPeer(func(p *peer) bool { return p.ID.is(id) })
}

func (l *ledger) findPeer(wanted func(*peer) bool) *peer {
	if i := slices.IndexFunc(l.peers, wanted); i >= 0 {
		return l.peers[i]
	}
	return nil
}

// meet returns a party's peer, or nil if nothing can be exchanged with it. A later log of a group ends the transfers with the earlier one.
func (l *ledger) meet(id party) *peer {
	p := l.knownPeer(id)
	if p == nil && id.Group != l.self.Group {
		newest := l.newestOf(id.Group)
		p = &peer{ID: id, Former: newest != nil && id.Number < newest.ID.Number}
		if newest != nil && !p.Former {
			l.retire(newest, id.First)
		}
		l.peers = append(l.peers, p)
	}
	if p != nil && p.Former && l.format1 {
		return nil
	}
	return p
}

// retire ends the transfers with a peer whose group has begun a later log at end. Borrowed slots go back, and lent ones are taken back.
func (l *ledger) retire(p *peer, end reading.Second) {
	if p.Lease != 0 && !p.LeaseIsLast {
		l.extendLease(p, end-1)
	}
	p.Former, p.End = true, end
	l.returnAll(p, max(l.firstUnused(), end))
	var gained []transfer
	for cell := range l.transfers {
		if l.isHome(cell) {
			gained = append(gained, l.cut(cell, reading.AllSlots, end, func(t transfer) bool { return t.To == p.ID.Group })...)
		}
	}
	l.declareEmpty(gained)
}

// cut ends some slots of the wanted transfers at a second, or at their start. It returns the parts that it has cut off.
func (l *ledger) cut(cell grid.Cell, slots reading.Slots, at reading.Second, wanted func(transfer) bool) (rest []transfer) {
	var shortened []transfer
	all := l.transfers[cell]
	for i, t := range all {
		if end := max(at, t.From); t.Slots&slots != 0 && end < t.Until && wanted(t) {
			shortened = append(shortened, transfer{Cell: cell, Slots: t.Slots & slots, To: t.To, From: t.From, Until: end})
			rest = append(rest, transfer{Cell: cell, Slots: t.Slots & slots, From: end, Until: t.Until})
			all[i].Slots &^= slots
		}
	}
	l.transfers[cell] = append(slices.DeleteFunc(all, func(t transfer) bool { return t.Slots == 0 }), shortened...)
	return rest
}

func (l *ledger) giveBack(cell grid.Cell, slots reading.Slots, home *peer, from reading.Second) {
	home.released += uint64(len(l.cut(cell, slots, min(from, l.end, home.leaseEnd()), transfer.open)))
}

func (l *ledger) returnAll(home *peer, from reading.Second) {
	for cell := range l.transfers {
		if l.city.Shard(cell) == home.ID.Group {
			l.giveBack(cell, reading.AllSlots, home, from)
		}
	}
}

func (l *ledger) returnAtEnd(home *peer) {
	if l.end <= home.leaseEnd() {
		l.returnAll(home, l.end)
	}
}

func (l *ledger) endBorrowed(cell grid.Cell, at reading.Second) {
	l.cut(cell, reading.AllSlots, l.newestOf(l.city.Shard(cell)).leaseEnd(), transfer.open)
	l.cut(cell, reading.AllSlots, at, func(transfer) bool { return true })
}

// A releasing lends slots of the group's own cells, or gives borrowed ones back.
type releasing struct {
	To    party
	Parts []struct {
		_     struct{} `cbor:",toarray"`
		Cell  grid.Cell
		Slots reading.Slots
	}
}

func (l *ledger) release(r releasing) {
	p := l.meet(r.To)
	if p == nil || p.Former || l.closed {
		return
	}
	from := max(l.firstUnused(), l.sealed+2)
	if l.format1 {
		from = l.firstUnused()
	}
	for _, part := range r.Parts {
		switch {
		case !l.inCity(part.Cell) || p.released-p.Confirmed >= maxUnconfirmed:
		case l.isHome(part.Cell):
			l.lend(part.Cell, part.Slots, p, max(from, l.begun, p.ID.First))
		case l.city.Shard(part.Cell) == p.ID.Group && l.sealed < p.leaseEnd():
			l.giveBack(part.Cell, part.Slots, p, from)
		}
	}
}

func (l *ledger) lend(cell grid.Cell, slots reading.Slots, to *peer, from reading.Second) {
	slots &= l.owned(cell, ownership.Forever-1)
	for _, t := range l.transfers[cell] {
		if t.Slots&slots != 0 {
			from = max(from, t.Until)
		}
	}
	if slots != 0 {
		l.transfers[cell] = append(l.transfers[cell], transfer{Cell: cell, Slots: slots, To: to.ID.Group, From: from, Until: ownership.Forever})
		to.released++
	}
}

type release struct {
	_     struct{} `cbor:",toarray"`
	Cell  grid.Cell
	Slots reading.Slots
	From  reading.Second
}

// An offer has numbered releases, which are adopted once each and in order.
type offer struct {
	From, To  party
	Before    uint64 // how many releases came before these
	Releases  []release
	Transfers []release // Releases in format 1
	Lease     reading.Second
}

func (l *ledger) adopt(o offer) {
	if !l.self.is(o.To) {
		return
	}
	p, releases := l.meet(o.From), append(o.Releases, o.Transfers...)
	if p == nil || p.Adopted < o.Before || p.Adopted-o.Before >= uint64(len(releases)) {
		return
	}
	l.extendLease(p, o.Lease)
	var gained []transfer
	for _, r := range releases[p.Adopted-o.Before:] {
		p.Adopted++
		switch {
		case l.isHome(r.Cell):
			gained = append(gained, l.cut(r.Cell, r.Slots, r.From, func(t transfer) bool {
				return t.To == p.ID.Group && (p.Former && t.Until == p.End || !p.Former && t.open())
			})...)
		case !l.inCity(r.Cell) || l.city.Shard(r.Cell) != p.ID.Group:
		case p.Former || l.closed:
			p.released++ // The slots went straight back.
		default:
			l.transfers[r.Cell] = append(l.transfers[r.Cell], transfer{Cell: r.Cell, Slots: r.Slots, To: l.self.Group, From: r.From, Until: ownership.Forever})
			gained = append(gained, transfer{Cell: r.Cell, Slots: r.Slots, From: r.From, Until: p.leaseEnd()})
		}
	}
	l.declareEmpty(gained)
}

type ack struct {
	From, To party
	Adopted  uint64
}

func (l *ledger) confirm(a ack) {
	if p := l.knownPeer(a.From); p != nil && l.self.is(a.To) && a.Adopted <= p.released {
		p.Confirmed = max(p.Confirmed, a.Adopted)
	}
}

type renewal struct {
	Home    party
	Through reading.Second
	Last    bool
}

func (l *ledger) renew(r renewal) {
	if p := l.knownPeer(r.Home); p != nil && !p.Former {
		p.LeaseIsLast = p.LeaseIsLast || r.Last
		l.extendLease(p, r.Through)
		if l.closed {
			l.returnAtEnd(p)
		}
	}
}

// extendLease lets the group own a peer's slots up to through. Seconds that it gains so, and has already sealed, are declared empty.
func (l *ledger) extendLease(p *peer, through reading.Second) {
	if through == 0 || p.Former {
		return
	}
	var open []transfer
	for cell, transfers := range l.transfers {
		for _, t := range transfers {
			if t.open() && l.city.Shard(cell) == p.ID.Group {
				open = append(open, t)
			}
		}
	}
	if p.Lease == 0 && len(open) > 0 {
		through = max(through, l.firstUnused()-1)
	}
	before := p.leaseEnd()
	p.Lease = max(p.Lease, through)
	for i, t := range open {
		open[i].From, open[i].Until = max(t.From, before), min(p.leaseEnd(), l.end)
	}
	l.declareEmpty(open)
}

// begin gives a successor the group's own cells.
func (l *ledger) begin(from reading.Second) {
	if l.begun != ownership.Forever || l.closed {
		return
	}
	l.begun = max(from, l.self.First)
	var gained []transfer
	for _, cell := range l.home {
		gained = append(gained, transfer{Cell: cell, Slots: reading.AllSlots, From: l.begun, Until: ownership.Forever})
	}
	l.declareEmpty(gained)
}

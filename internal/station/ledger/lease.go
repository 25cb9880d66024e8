package ledger

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
)

// A destination has a home's slots on a lease, which is counted in the seconds of readings and so needs no clock here.
// Beyond the lease's last second it does not own them: it saves nothing in them, and its frames leave them out.
// So a destination that is cut off stops by itself, even if a new log of the home does not know of it (transfers/lease.go).
//
// When a lease is renewed late, the destination makes empty frames for the seconds between. It does not leave that to the home, by giving
// the slots back from the lease's end. For its disks may be old copies that have lost renewals and readings, and then only its own frames become void.

// A Renewal extends the lease on all slots that were adopted from one epoch of a home.
type Renewal struct {
	Home    ownership.GroupEpoch
	Through reading.Second
	// Last keeps the end of the home's epoch from extending the lease to the first second of the next one that is known here.
	Last bool `cbor:",omitempty"`
}

// Entry returns the encoded entry.
func (r Renewal) Entry() []byte { return encode(kindRenewal, r) }

// Leases returns the present lease for each home of which the group has slots that are yet to go back.
// Its second is 0 if they were adopted before there were leases. They then have no limit until the first renewal.
func (l *Ledger) Leases() (leases []Renewal) {
	for _, p := range l.peers {
		if l.hasSlotsOf(p.ID.Group) {
			leases = append(leases, Renewal{Home: p.ID, Through: p.Lease})
		}
	}
	return leases
}

func (l *Ledger) hasSlotsOf(home city.StationID) bool {
	return slices.ContainsFunc(l.holdings.all, func(h *holding) bool {
		return !h.home && l.City.Home(h.cell) == home && slices.ContainsFunc(h.transfers, ownership.Transfer.Open)
	})
}

// HasTransferredTo reports whether a group has slots of the home cells that are yet to come back.
func (l *Ledger) HasTransferredTo(group city.StationID) bool {
	return slices.ContainsFunc(l.holdings.all, func(h *holding) bool {
		return h.home && slices.ContainsFunc(h.transfers, func(t ownership.Transfer) bool { return t.To == group && t.Open() })
	})
}

func (l *Ledger) renew(r Renewal, o Observer) {
	if p := l.knownPeer(r.Home); p != nil && !p.Former {
		p.LeaseIsLast = p.LeaseIsLast || r.Last
		if l.extendLease(p, r.Through, o); l.closed {
			l.returnAtEnd(p)
		}
	}
}

func (l *Ledger) extendLease(p *peer, through reading.Second, o Observer) {
	if through == 0 || !plausible(through) || p.Former {
		return
	}
	if p.Lease == 0 && l.hasSlotsOf(p.ID.Group) {
		through = max(through, l.FirstUnusedSecond()-1)
	}
	before := p.leaseEnd()
	p.Lease = max(p.Lease, through)
	var gained []ownership.Transfer
	for _, h := range l.holdings.all {
		for _, t := range h.transfers {
			if t.Open() && before <= l.sealed && l.City.Home(h.cell) == p.ID.Group {
				t.From, t.Until = max(t.From, before), min(p.leaseEnd(), l.end)
				gained = append(gained, t)
			}
		}
	}
	l.declareEmpty(gained, o)
}

// leaseEnd returns the first second in which the group must not have the peer's slots.
func (p *peer) leaseEnd() reading.Second {
	if p.Lease == 0 {
		return ownership.Forever
	}
	return p.Lease + 1
}

// beyondLease reports whether a second is too late for the adopted slots of a cell.
func (l *Ledger) beyondLease(h *holding, second reading.Second) bool {
	at, found := l.findPeer(l.City.Home(h.cell))
	return found && l.peers[at].leaseEnd() <= second && second < ownership.Forever-1
}

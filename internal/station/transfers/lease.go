package transfers

import (
	"slices"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// A home's new log waits for every destination in its row, but the coordinators may have lost the transfer.
// So a destination has slots only on a lease (ledger/lease.go).
//
// The home grants it, through a second that is before the first of any later log. That is only a few seconds ahead, and
// a home may be overloaded or without a leader for longer. So the destination goes on beyond the grant, within two limits:
//
//   - It stops limits.MaxBeyondGrant seconds later, whatever its coordinators or its clocks say.
//   - It needs a recent lease from a coordinator, whose view lists it for the home's present epoch. Coordinators that have
//     lost the transfer are in a later term, and start no log within the last term's leases (coordinator/groups/homes.go).

const (
	// grantAhead is how far a grant reaches beyond the time of the home's last seal or seal intent. The members'
	// clocks had reached that time while the log ran, and the next log starts at least limits.EpochLead later.
	grantAhead = limits.EpochLead - 1
	// The home is asked in each round while the coordinator's lease ends within askWithin seconds, or the last grant ended that long ago.
	askWithin = 2
)

// grant returns the last second that this group grants a destination, or 0. A log that has forgotten a transfer does not renew it.
// A destination's predecessor may still need a grant for its last seconds.
func (t *Manager) grant(now node.Now, to ownership.GroupEpoch) reading.Second {
	if t.config.Stopped() || !t.ledger.HasTransferredTo(to.Group) && to.Epoch >= t.view.Groups[to.Group].Epoch {
		return 0
	}
	reached := max(reading.SecondOf(t.config.Schedule.SealTime(t.ledger.Sealed())), t.ledger.SealIntent()+1)
	if t.ledger.Sealed() < t.ledger.Self.First { // No seal has shown that time yet, and it may be a whole grace ahead.
		if !t.config.Leased(now) {
			return 0
		}
		reached = min(reached, t.config.Schedule.Second(now))
	}
	return reached + grantAhead
}

// noteGrant takes a home's grant. That is limited by this group's clock, since the home's leader may have been stolen.
func (t *Manager) noteGrant(now node.Now, home ownership.GroupEpoch, through reading.Second) {
	if through > 0 && home.Epoch >= t.grants[home.Group].Home.Epoch {
		through = min(through, t.config.Schedule.Second(now)+limits.TransferLease)
		t.grants[home.Group] = ledger.Renewal{Home: home, Through: through}
	}
}

// granted returns the last second that a home has granted this leader, or 0.
func (t *Manager) granted(home ownership.GroupEpoch) reading.Second {
	if grant := t.grants[home.Group]; grant.Home.Epoch == home.Epoch {
		return grant.Through
	}
	return 0
}

// rememberedThrough returns the last second before any log that coordinators might start without knowing of this destination, or 0.
func (t *Manager) rememberedThrough(now node.Now, home ownership.GroupEpoch) reading.Second {
	row := t.view.Groups[home.Group]
	leasedIn, known := t.config.LeasedIn(now, home.Group)
	if !known || row.Epoch != home.Epoch || !slices.Contains(row.Destinations, t.ledger.Self.Group) {
		return 0
	}
	return leasedIn + limits.TransferLease
}

// lease returns the last second in which the group may have a home's slots. That is never 0, which the ledger takes for no limit.
func (t *Manager) lease(now node.Now, home ownership.GroupEpoch) reading.Second {
	granted := t.granted(home)
	return max(1, granted, min(granted+limits.MaxBeyondGrant, t.rememberedThrough(now, home)))
}

// renewLeases logs the leases that have grown.
func (t *Manager) renewLeases(now node.Now) {
	for _, held := range t.ledger.Leases() {
		if next := (ledger.Renewal{Home: held.Home, Through: t.lease(now, held.Home)}); next.Through > held.Through {
			t.proposeStep(now, transferStep{stepRenew, held.Home.Group, held.Home.Epoch}, next.Entry(), nil)
		}
	}
}

// endLease comes before an entry that names an epoch of another group, and reports false if that entry must wait.
//
// The ledger extends a lease from an earlier epoch to that one's first second. But if the lease ends before that, a log in between may have
// begun without this group, if the coordinators had forgotten it. The lease then reaches only to the end of its own epoch,
// which the view must tell.
func (t *Manager) endLease(now node.Now, next ownership.GroupEpoch) bool {
	for _, held := range t.ledger.Leases() {
		if held.Home.Group != next.Group || held.Home.Epoch >= next.Epoch || next.First <= held.Through+1 {
			continue
		}
		row := t.view.Groups[next.Group]
		last := ledger.Renewal{Home: held.Home, Last: true}
		for _, log := range row.EndedLogs() {
			if log.Epoch == held.Home.Epoch {
				last.Through = log.End - 1
			}
		}
		return row.Epoch >= next.Epoch && t.config.Propose(now, last.Entry(), nil)
	}
	return true
}

// askHomes asks for the grants that are needed. The request is an empty offer.
func (t *Manager) askHomes(now node.Now) {
	second := t.config.Schedule.Second(now)
	for _, held := range t.ledger.Leases() {
		if t.rememberedThrough(now, held.Home) < second+askWithin || t.granted(held.Home) < second-askWithin {
			t.sendOffer(now, ownership.TransferOffer{From: t.ledger.Self, To: held.Home})
		}
	}
}

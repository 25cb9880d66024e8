package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Destinations are added until they have this many times the room that is needed, because a surge may keep growing.
	headroom = 2
	// maxDestinations bounds the connections that one move makes a station open.
	maxDestinations = 24

	// Slots return once their home has had spare capacity for the hold time. The hold doubles whenever they return too soon.
	minHold = 10 * time.Second
	maxHold = 160 * time.Second
	// Transfers to a group that has had no leader for this long are cancelled.
	cancelAfter = 5 * time.Second
)

// relieve moves load off a station that is above the high mark, from the groups in which that helps it most.
func (pr *proposal) relieve(s *station) {
	r, projected := s.worst()
	s.overloaded = false
	if projected <= highMark || !s.fresh(pr.now) {
		return
	}
	groups := slices.Clone(s.groups)
	slices.SortStableFunc(groups, func(g, h *group) int {
		return cmp.Compare(h.readings*s.utilization(r, h.workOf(s)), g.readings*s.utilization(r, g.workOf(s)))
	})
	for _, g := range groups {
		if g.fresh(pr.now) && s.projected(r) > targetMark+0.05 {
			pr.transferOut(g, s, r, fmt.Sprintf("slots transferred because %s was heading for %.0f%% of its %s, with %.0f readings/s in group %d",
				s.id.Name(), 100*projected, r, g.readings, g.id))
		}
	}
	if s.projected(r) > highMark {
		for _, g := range groups {
			pr.returnToHome(g, s, r)
		}
	}
	s.overloaded = max(s.projected(cpu), s.projected(uplink)) > highMark
}

// returnToHome sends back the slots that a group was given and no other group can take, even if that overloads their home.
// An overload then stays where it began, and does not delay the answers of distant cells.
func (pr *proposal) returnToHome(g *group, s *station, r resource) {
	gain := s.utilization(r, g.workOf(s))
	for _, cell := range g.cellsIn {
		share := pr.share(g, cell)
		if excess := s.projected(r) - lastResortMark; excess > 0 && share.readings*gain > 0 {
			pr.move(&share, int(math.Ceil(min(1, excess/(share.readings*gain))*float64(share.count()))), share.home)
		}
	}
}

// transferOut moves enough of a group's slots to other groups to bring member s down to the target mark.
func (pr *proposal) transferOut(g *group, s *station, r resource, reason string) {
	// A station must forward the readings that it receives and no longer owns.
	saving := g.workOf(s)
	if g.own == s {
		saving.forwarded = -1
	}
	gain := s.utilization(r, saving)
	shares := pr.shares(g)
	movable := 0.0
	for _, share := range shares {
		movable += share.readings
	}
	// A move costs slot transfers and connections, so it must save at least 2% of the limit.
	if movable*gain < 0.02 {
		return
	}
	// Other homes' slots go first, and then the hottest cells, so that few cells need a plan.
	slices.SortStableFunc(shares, func(a, b share) int {
		return cmp.Or(cmp.Compare(btoi(a.home == g), btoi(b.home == g)), cmp.Compare(b.readings, a.readings))
	})
	for _, ceiling := range []float64{preferredMark, targetMark, lastResortMark} {
		need := min(movable, (s.projected(r)-targetMark)/gain)
		if ceiling == lastResortMark && s.projected(r) <= highMark || need*gain < 0.02 {
			return
		}
		// The lender's mergers must take the borrower's whole frames, and a hub's are large. Loans from a few hubs to a few dozen in
		// other territories would double their intake.
		anywhere := !pr.planner.hasHubs || ceiling == lastResortMark && r != switching
		for _, q := range pr.assign(g, need, ceiling, anywhere) {
			moved := pr.fillAssignment(shares, q, ceiling, reason)
			movable -= moved
			if moved > 0 {
				pr.recordTransferOut(g)
			}
		}
	}
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// recordTransferOut doubles a group's hold, the time before lent slots come back, if they had only just come back. It resets the
// hold after a long quiet time.
func (pr *proposal) recordTransferOut(g *group) {
	if pr.now-g.returnedAt < 2*g.hold {
		g.hold = min(2*g.hold, maxHold)
	} else if pr.now-g.returnedAt > 2*maxHold {
		g.hold = minHold
	}
	g.idleSince = never
	g.returnedAt = min(g.returnedAt, pr.now-2*g.hold)
}

// An assignment is how many readings a second a destination group is to take.
type assignment struct {
	*group
	readings float64
	penalty  int
}

// assign chooses the destinations of a group's readings, and divides the need among them in proportion to their room.
func (pr *proposal) assign(from *group, need, ceiling float64, anywhere bool) []assignment {
	pr.searches++
	candidates := pr.candidates(from, need, ceiling, anywhere)
	var chosen []assignment
	room := 0.0
	// Groups with members in common share their spare capacity, so the first pass takes only one of them.
	for _, q := range candidates {
		if room < headroom*need && len(chosen) < maxDestinations && !slices.ContainsFunc(chosen, func(c assignment) bool { return c.overlaps(q.group) }) {
			chosen = append(chosen, q)
			room += q.readings
		}
	}
	for _, q := range candidates {
		if room < headroom*need && len(chosen) < maxDestinations && !slices.Contains(chosen, q) {
			chosen = append(chosen, q)
			room += q.readings
		}
	}
	for i := range chosen {
		chosen[i].readings *= min(1, need/room)
	}
	return chosen
}

// candidates returns the best few groups that have room, and how much, best first. Unless anywhere is set, they are in the same
// territory as from.
func (pr *proposal) candidates(from *group, need, ceiling float64, anywhere bool) []assignment {
	const few = 4 * maxDestinations
	var best []assignment
	better := func(a, b assignment) int {
		return cmp.Or(cmp.Compare(a.penalty, b.penalty), cmp.Compare(b.readings, a.readings), cmp.Compare(a.id, b.id))
	}
	consider := func(g *group) {
		if !g.healthy(pr.now) {
			return
		}
		// A station without a known limit has infinite room. Cap it, so that proportions can be computed.
		q := assignment{g, min(g.room(ceiling), 100*need), penalty(from, g)}
		if q.readings < need/few || g.overlaps(from) || len(best) == few && better(q, best[few-1]) > 0 {
			return
		}
		at, _ := slices.BinarySearchFunc(best, q, better)
		best = slices.Insert(best[:min(len(best), few-1)], at, q)
	}
	// The other territories are searched only if one of their groups could be among the best.
	for _, local := range []bool{true, false} {
		for _, g := range pr.planner.ordered {
			if (g.own.territory == from.own.territory) == local {
				consider(g)
			}
		}
		if !anywhere || len(best) == few && best[few-1].penalty == 0 {
			break
		}
	}
	return best
}

// penalty ranks a destination. A neighbour is likely to be the next to surge, and a destination in
// another territory has to deliver to two pairs of mergers.
func penalty(from, to *group) int {
	near := slices.ContainsFunc(to.members, func(m *station) bool { return m.near(from.own.site) })
	return 2*btoi(near) + btoi(from.own.territory != to.own.territory)
}

// fillAssignment moves slots to a destination, from the shares in order, and returns their readings a second.
func (pr *proposal) fillAssignment(shares []share, q assignment, ceiling float64, reason string) (moved float64) {
	for i := range shares {
		s := &shares[i]
		if s.slots == 0 {
			continue
		}
		each := s.readings / float64(s.count())
		n := int(min(float64(s.count()), math.Ceil((q.readings-moved)/each-0.25), math.Floor(q.room(ceiling)/each)))
		if n > 0 {
			pr.move(s, n, q.group)
			pr.edit(s.cell).Reason = reason
			moved += float64(n) * each
		}
		if moved >= q.readings*0.95 {
			break
		}
	}
	return moved
}

// cancelSilent cancels the transfers to groups that have gone silent. The slots return once such a group can release them.
func (pr *proposal) cancelSilent() {
	for _, g := range pr.planner.ordered {
		if len(g.cellsIn) > 0 && pr.now-max(g.at, pr.planner.started) > cancelAfter {
			for _, cell := range g.cellsIn {
				if s := pr.share(g, cell); s.slots != 0 {
					pr.move(&s, s.count(), s.home)
				}
			}
		}
	}
}

// transferBack returns slots to homes that have had room for their hold time, as long as they stay below the low mark.
func (pr *proposal) transferBack() {
	for _, home := range pr.planner.ordered {
		if len(home.cellsOut) == 0 {
			continue
		}
		transfers := pr.transfers(home)
		transferred := 0.0
		for _, s := range transfers {
			transferred += s.readings
		}
		// Returning less than a quarter of the readings is not worth the transfers.
		if !home.fresh(pr.now) || pr.roomAtHome(home) < transferred/4 {
			home.idleSince = never
			continue
		}
		home.idleSince = min(home.idleSince, pr.now)
		if pr.now-home.idleSince < home.hold {
			continue
		}
		for _, s := range transfers {
			if room := pr.roomAtHome(home); room >= s.readings {
				pr.move(&s, s.count(), home)
			} else if n := int(room / s.readings * float64(s.count())); n > 0 {
				pr.move(&s, n, home)
			}
		}
		home.idleSince = never
		home.returnedAt = pr.now
	}
}

// transfers returns the shares that a home has transferred out, smallest first.
func (pr *proposal) transfers(home *group) (transfers []share) {
	for _, cell := range home.cellsOut {
		for _, transfer := range pr.row(cell).Transfers {
			transfers = append(transfers, share{cell, pr.planner.group(transfer.To), home, transfer.Slots, pr.rate(cell) * transfer.Slots.Fraction()})
		}
	}
	slices.SortStableFunc(transfers, func(a, b share) int { return cmp.Compare(a.readings, b.readings) })
	return transfers
}

// roomAtHome returns how many readings a second a home can take back before one of its members reaches the low mark.
func (pr *proposal) roomAtHome(home *group) float64 {
	room := math.Inf(1)
	for _, m := range home.members {
		w := home.workOf(m)
		if m == home.own {
			w.forwarded = -1
		}
		if m.fresh(pr.now) {
			room = min(room, m.room(w, lowMark))
		}
	}
	return room
}

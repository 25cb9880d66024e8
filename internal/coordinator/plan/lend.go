package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	// Takers are added until they have this many times the room that is needed, for a surge may go on growing.
	slack = 2
	// maxTakers bounds the connections that one move makes a station open.
	maxTakers = 24

	// Loans are taken back after a calm this long, and after one twice as long each time that proves too soon.
	leastHold = 10 * time.Second
	mostHold  = 160 * time.Second
	// Loans to a group that has had no leader for this long are called off.
	recallAfter = 5 * time.Second
)

// relieve moves load off a station that is above the high mark, from the groups in which that helps it most.
func (d *draft) relieve(s *station) {
	r, pressure := s.worst()
	if s.unrelieved = false; pressure <= highMark || !s.fresh(d.now) {
		return
	}
	groups := slices.Clone(s.groups)
	slices.SortStableFunc(groups, func(g, h *group) int {
		return cmp.Compare(h.readings*s.strain(r, h.role(s)), g.readings*s.strain(r, g.role(s)))
	})
	for _, g := range groups {
		if g.fresh(d.now) && s.pressure(r) > targetMark+0.05 {
			d.unload(g, s, r, fmt.Sprintf("lent because %s was heading for %.0f%% of its %s, with %.0f readings/s in group %d",
				s.id.Name(), 100*pressure, r, g.readings, g.id))
		}
	}
	if s.pressure(r) > highMark {
		for _, g := range groups {
			d.sendHome(g, s, r)
		}
	}
	s.unrelieved = s.pressure(r) > highMark
}

// sendHome returns what a group has borrowed and nobody else can take, whatever that does to its home.
// An overload then stays where it began, and does not make the answers of distant cells late.
func (d *draft) sendHome(g *group, s *station, r resource) {
	gain := s.strain(r, g.role(s))
	for _, cell := range g.borrows {
		share := d.share(g, cell)
		if excess := s.pressure(r) - lastResort; excess > 0 && share.readings*gain > 0 {
			d.move(&share, int(math.Ceil(min(1, excess/(share.readings*gain))*float64(share.count()))), share.home)
		}
	}
}

// unload lends enough of a group's readings to bring one of its members down to the target.
func (d *draft) unload(g *group, s *station, r resource, reason string) {
	// What a station hears and no longer owns, it must forward.
	saving := g.role(s)
	if g.own == s {
		saving.forwarded = -1
	}
	gain := s.strain(r, saving)
	shares := d.shares(g)
	movable := 0.0
	for _, share := range shares {
		movable += share.readings
	}
	// A move costs hand-overs and connections, so it must be worth a part of the limit.
	if movable*gain < 0.02 {
		return
	}
	// What was borrowed goes first, and then the hottest cells, so that few have a plan.
	slices.SortStableFunc(shares, func(a, b share) int {
		return cmp.Or(cmp.Compare(btoi(a.home == g), btoi(b.home == g)), cmp.Compare(b.readings, a.readings))
	})
	for _, ceiling := range []float64{gentleMark, targetMark, lastResort} {
		need := min(movable, (s.pressure(r)-targetMark)/gain)
		if ceiling == lastResort && s.pressure(r) <= highMark || need*gain < 0.02 {
			return
		}
		for _, q := range d.quotas(g, need, ceiling) {
			moved := d.fillQuota(shares, q, ceiling, reason)
			if movable -= moved; moved > 0 {
				d.noteRelief(g, s)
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

func (d *draft) noteRelief(g *group, s *station) {
	if d.now-g.returned < 2*g.hold {
		g.hold = min(2*g.hold, mostHold)
	} else if d.now-g.returned > 2*mostHold {
		g.hold = leastHold
	}
	s.relieved, g.calm, g.returned = d.now, never, min(g.returned, d.now-2*g.hold)
}

// A quota is how many readings a second a group is to take.
type quota struct {
	*group
	readings float64
	distaste int
}

// quotas chooses the takers of a group's readings, and divides the need among them in proportion to their room.
func (d *draft) quotas(from *group, need, ceiling float64) []quota {
	d.searches++
	candidates := d.candidates(from, need, ceiling)
	var chosen []quota
	room := 0.0
	// Groups with members in common have the same room, so at first only one of them counts.
	for _, q := range candidates {
		if room < slack*need && len(chosen) < maxTakers && !slices.ContainsFunc(chosen, func(c quota) bool { return c.overlaps(q.group) }) {
			chosen, room = append(chosen, q), room+q.readings
		}
	}
	for _, q := range candidates {
		if room < slack*need && len(chosen) < maxTakers && !slices.Contains(chosen, q) {
			chosen, room = append(chosen, q), room+q.readings
		}
	}
	for i := range chosen {
		chosen[i].readings *= min(1, need/room)
	}
	return chosen
}

// candidates returns the best few groups that have room, and how much, best first.
func (d *draft) candidates(from *group, need, ceiling float64) []quota {
	if !d.listed {
		d.listed = true
		for _, g := range d.ordered {
			if g.sound(d.now) {
				d.takers = append(d.takers, g)
			}
		}
	}
	const few = 4 * maxTakers
	var best []quota
	better := func(a, b quota) int {
		return cmp.Or(cmp.Compare(a.distaste, b.distaste), cmp.Compare(b.readings, a.readings), cmp.Compare(a.id, b.id))
	}
	for _, g := range d.takers {
		// A station with no limit that it knows of has room for anything, but not for infinitely more than the next.
		q := quota{g, min(g.room(ceiling), 100*need), distaste(from, g)}
		if q.readings < need/few || g.overlaps(from) || len(best) == few && better(q, best[few-1]) > 0 {
			continue
		}
		at, _ := slices.BinarySearchFunc(best, q, better)
		best = slices.Insert(best[:min(len(best), few-1)], at, q)
	}
	return best
}

// distaste ranks a taker. A neighbour is likely to be the next to surge, and a taker in
// another territory has to deliver to two pairs of mergers.
func distaste(from, to *group) int {
	near := slices.ContainsFunc(to.members, func(m *station) bool { return m.near(from.own.site) })
	return 2*btoi(near) + btoi(from.own.territory != to.own.territory)
}

// fillQuota moves slots of the first shares that are left to a taker, and returns their readings.
func (d *draft) fillQuota(shares []share, q quota, ceiling float64, reason string) (moved float64) {
	for i := range shares {
		s := &shares[i]
		if s.slots == 0 {
			continue
		}
		each := s.readings / float64(s.count())
		n := int(min(float64(s.count()), math.Ceil((q.readings-moved)/each-0.25), math.Floor(q.room(ceiling)/each)))
		if n > 0 {
			d.move(s, n, q.group)
			d.edit(s.cell).whyLent = reason
			moved += float64(n) * each
		}
		if moved >= q.readings*0.95 {
			break
		}
	}
	return moved
}

// recall calls off the loans to groups that have gone silent. The slots come home when the group can give them back.
func (d *draft) recall() {
	for _, g := range d.ordered {
		if len(g.borrows) > 0 && d.now-max(g.at, d.began) > recallAfter {
			for _, cell := range g.borrows {
				if s := d.share(g, cell); s.slots != 0 {
					d.move(&s, s.count(), s.home)
				}
			}
		}
	}
}

// giveBack returns loans to the homes that have had room for a while, as far as they stay below the low mark.
func (d *draft) giveBack() {
	for _, home := range d.ordered {
		if len(home.lends) == 0 {
			continue
		}
		loans, lent := d.loans(home), 0.0
		for _, s := range loans {
			lent += s.readings
		}
		// A part is worth a round of hand-overs only if it is a good part.
		if !home.fresh(d.now) || d.roomAtHome(home) < lent/4 {
			home.calm = never
			continue
		}
		if home.calm = min(home.calm, d.now); d.now-home.calm < home.hold {
			continue
		}
		for _, s := range loans {
			if room := d.roomAtHome(home); room >= s.readings {
				d.move(&s, s.count(), home)
			} else if n := int(room / s.readings * float64(s.count())); n > 0 {
				d.move(&s, n, home)
			}
		}
		home.calm, home.returned = never, d.now
	}
}

// loans returns the shares that a home has lent, the least first.
func (d *draft) loans(home *group) (loans []share) {
	for _, cell := range home.lends {
		for _, loan := range d.row(cell).Transfers {
			loans = append(loans, share{cell, d.group(loan.To), home, loan.Slots, d.rate(cell) * loan.Slots.Fraction()})
		}
	}
	slices.SortStableFunc(loans, func(a, b share) int { return cmp.Compare(a.readings, b.readings) })
	return loans
}

func (d *draft) roomAtHome(home *group) float64 {
	room := math.Inf(1)
	for _, m := range home.members {
		w := home.role(m)
		if m == home.own {
			w.forwarded = -1
		}
		if m.fresh(d.now) {
			room = min(room, m.room(w, lowMark))
		}
	}
	return room
}

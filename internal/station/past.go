package station

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/repeats"
)

// A station that writes a group with a late_s has its past: an index of the readings that the group has saved, and which seconds that covers.
// The writers put in each delayed reading as they log it. All the rest is read from the arrivals, when a delayed reading needs it (refill.go).
// So a group whose readings are all punctual has an empty index.

const (
	// MostIndexMemory is the default for the indexes of all a station's groups. It holds two minutes of 170,000 readings a second.
	MostIndexMemory = 512 << 20
	// Up to this horizon, an index that fits its memory writes nothing. With a longer one it keeps only the seconds that most readings are of.
	shortHorizon = 200
	// An index may exceed its budget by this much, so that even the least budget takes a batch.
	leastMemory = 1 << 20
	// Punctual readings stay in the index while they are up to twice as old as any that was lately asked about, and reachMargin more.
	// An age counts as lately asked about for as long as itself, and for at least reachLasts.
	reachMargin, reachLasts = 4, time.Minute
)

// A past is what a station knows of the seconds of a group that are over.
type past struct {
	index *repeats.Index
	// The index has the delayed readings that arrived in some sealed seconds, and the punctual ones of some. It also has the delayed readings of the writers' open seconds.
	delayed, punctual coverage
	lent              map[reading.Second][]frame.Transfer // of the seconds that delayed has

	reach, lastReach reading.Second // the greatest age that was asked about since reachAt, and in the time before
	reachAt          time.Duration
	droppedBefore    reading.Second

	refilling
}

// A coverage is the seconds of which an index has something.
type coverage struct {
	has   repeats.Seconds
	tried repeats.Seconds // the seconds in has, and the seconds that the station has lately failed to read
}

func (c *coverage) add(at reading.Second) {
	c.has.Add(at)
	c.tried.Add(at)
}

// restartPast begins the group's index of past readings anew, from the writers' open seconds. There is no index unless a writer has a late_s.
func (g *group) restartPast() {
	if g.past != nil {
		g.past.index.Close()
	}
	g.past = nil
	g.returnDelayed() // What was found for the waiting batches may come from entries that no log has.
	for _, seat := range g.seats {
		if seat.writer != nil {
			seat.writer.indexOpenSeconds()
		}
	}
}

func (w *writer) indexOpenSeconds() {
	g := w.group
	if w.seat.Epoch().Late() == 0 {
		return
	}
	if g.past == nil {
		g.past = &past{index: w.station.indexes.New(w.grid()), lent: map[reading.Second][]frame.Transfer{}}
		g.past.wantedFrom = ownership.Forever
	}
	for _, at := range slices.Sorted(maps.Keys(w.open)) {
		if second := w.open[at]; second != nil {
			for b := range second.Delayed().All {
				g.past.index.Add(b)
			}
		}
	}
}

// hasOpenDelayed reports whether the index has readings from the writer that no successor may have.
func (w *writer) hasOpenDelayed() bool {
	for _, second := range w.open {
		if second != nil && second.Delayed().Len() > 0 {
			return true
		}
	}
	return false
}

// addSealed takes in a second that one of the station's writers has just sealed.
func (p *past) addSealed(second *ledger.Second) {
	p.noteArrived(second.At, second.Lent())
	if second.Len() == 0 {
		p.punctual.add(second.At)
	}
}

func (p *past) noteArrived(at reading.Second, lent []frame.Transfer) {
	p.delayed.add(at)
	if len(lent) == 0 {
		return
	}
	for _, neighbour := range [...]reading.Second{at - 1, at + 1} {
		if slices.Equal(p.lent[neighbour], lent) {
			lent = p.lent[neighbour]
		}
	}
	p.lent[at] = lent
}

// indexPunctual adds the punctual readings of a sealed second that is in memory, and reports whether the index has them.
func (g *group) indexPunctual(at reading.Second) bool {
	p, kept := g.past, g.sealed[at]
	if !p.punctual.has.Has(at) && kept != nil && kept.Second != nil && !g.indexIsFull() {
		p.index.Reserve(at, kept.Len())
		for b := range kept.Punctual().All {
			p.index.Add(b)
		}
		p.punctual.add(at)
	}
	return p.punctual.has.Has(at)
}

// indexBudget returns the group's part of the memory for indexes.
func (g *group) indexBudget() int {
	s, others := g.station, 0
	budget := cmp.Or(s.IndexMemory, MostIndexMemory)
	for _, other := range s.groups {
		if other != g && other.past != nil {
			others += min(other.past.index.Bytes(), budget/len(s.groups))
		}
	}
	return budget - others
}

// indexHasRoom reports whether the index is within its budget. Otherwise a refill waits for the disk to take some of it.
func (g *group) indexHasRoom() bool { return g.past.index.Bytes() <= g.indexBudget()+leastMemory }

// indexIsFull reports whether new readings must wait too. A refill alone never fills it so far.
func (g *group) indexIsFull() bool { return g.past.index.Bytes() > g.indexBudget()*5/4+4*leastMemory }

// tendPast is a round's work on the past. It follows the round's commit, so that few searches of the disk are outdated by it.
func (g *group) tendPast(now node.Now) {
	s, p := g.station, g.past
	times, newest := s.view.City.Schedule, min(g.newestOver(), s.schedule.Sealing())
	p.forget(newest - times.Horizon() - 2)
	if now.Mono-p.reachAt > max(reachLasts, time.Duration(max(p.reach, p.lastReach))*time.Second) {
		p.reach, p.lastReach, p.reachAt = 0, p.reach, now.Mono
	}
	reach := max(p.reach, p.lastReach)
	for at := newest; at > newest-pushedWithin && reach > 0; at-- {
		g.indexPunctual(at)
	}
	p.dropPunctual(newest - 2*reach - reachMargin)

	if err := p.index.Spill(g.indexBudget()*7/8, times.Horizon() > shortHorizon, newest); errors.Is(err, repeats.ErrDamaged) {
		g.failPast(err)
		return
	}
	p.delayed.tried, p.punctual.tried = p.delayed.has.Clone(), p.punctual.has.Clone()
	g.refill(now)
	g.recheck = g.recheck || len(g.waiting) > 0
}

func (g *group) failPast(cause error) {
	g.station.Log.Warn("the index of repeats must be made again", "group", g.id, "error", cause)
	g.restartPast()
}

// dropPunctual frees the punctual readings of the seconds before a given second. The arrivals have them, should they be needed after all.
func (p *past) dropPunctual(before reading.Second) {
	for at := max(p.droppedBefore, p.index.Oldest()); at < before; at++ {
		if p.punctual.has.Has(at) && p.index.Len(at) > 0 && p.index.DropPunctual(at) {
			p.punctual.has.Remove(at)
		}
	}
	p.droppedBefore = before
}

// forget drops the seconds before one.
func (p *past) forget(before reading.Second) {
	if before < p.index.Oldest()+5 { // It takes time for each second that is left.
		return
	}
	p.index.Forget(before)
	maps.DeleteFunc(p.lent, func(at reading.Second, _ []frame.Transfer) bool { return at < before })
	for _, set := range [...]*repeats.Seconds{&p.delayed.has, &p.punctual.has, &p.wantedPunctual} {
		set.Forget(before)
	}
}

// newestOver returns the newest second that is known to be sealed or without an epoch. Earlier ones may be in doubt.
func (g *group) newestOver() (newest reading.Second) {
	epochs := g.row().Epochs
	for i := range epochs {
		newest = max(newest, epochs[i].First-1, epochs[i].Record.Second)
	}
	for _, seat := range g.seats {
		newest = max(newest, seat.newestSeal())
	}
	return newest
}

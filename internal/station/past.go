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

// A station that writes a group with a late_s keeps the group's past: an index of the readings that the group has saved, and the
// set of seconds which that index covers. The writer adds each delayed reading as it logs it. Everything else is read from the
// arrivals only when a delayed reading needs it (refill.go). So a group whose readings are all punctual has an empty index.

const (
	// MostIndexMemory is the default for the indexes of all a station's groups. It holds two minutes of 170,000 readings a second.
	MostIndexMemory = 512 << 20
	// With a resend horizon of up to shortHorizon seconds, an index that fits in its memory writes nothing to disk. With a longer
	// one it keeps in memory only the recent seconds, which most readings are of.
	shortHorizon = 200
	// An index may exceed its budget by this much, so that even the least budget takes a batch.
	leastMemory = 1 << 20
	// Punctual readings stay in the index while they are up to twice as old as any that was lately asked about, and reachMargin more.
	// An age counts as lately asked about for as long as itself, and for at least reachLasts.
	reachMargin, reachLasts = 4, time.Minute
)

// A past is the index by which a group's writer tells repeats, and what that index covers.
type past struct {
	index *repeats.Index
	// delayed is the sealed seconds of arrival whose delayed readings the index has, and punctual the seconds whose own readings
	// it has. The index also has the delayed readings of the writers' open seconds.
	delayed, punctual coverage
	lent              map[reading.Second][]frame.Transfer // the loans that the group made in each second that delayed covers

	reach, lastReach reading.Second // the greatest age that was asked about since reachAt, and in the time before
	reachAt          time.Duration
	droppedBefore    reading.Second

	refilling
}

// A coverage is a set of seconds for which the index has all the readings of one kind.
type coverage struct {
	has   repeats.Seconds
	tried repeats.Seconds // the seconds in has, and the seconds that the station has lately failed to read
}

func (c *coverage) add(at reading.Second) {
	c.has.Add(at)
	c.tried.Add(at)
}

// restartPast throws the group's index away, and begins a new one from the writers' open seconds. It is needed whenever the index
// may have a reading that the log lacks, since that reading would be called saved. There is no index unless a writer has a
// late_s.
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

// hasOpenDelayed reports whether the writer has logged delayed readings in seconds that are not sealed. The next writer may lack
// those, so the index must not keep them when this writer stops.
func (w *writer) hasOpenDelayed() bool {
	for _, second := range w.open {
		if second != nil && second.Delayed().Len() > 0 {
			return true
		}
	}
	return false
}

// addSealed extends the coverage by a second that one of the station's writers has just sealed. The index already has its delayed
// readings.
func (p *past) addSealed(second *ledger.Second) {
	p.noteArrived(second.At, second.Lent())
	if second.Len() == 0 {
		p.punctual.add(second.At)
	}
}

// noteArrived records that the index has the delayed readings that arrived in a second, and keeps that second's loans.
// Neighbouring seconds with the same loans share one slice.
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

func (s *Station) indexMemory() int { return cmp.Or(s.IndexMemory, MostIndexMemory) }

// indexBudget returns the group's part of the memory for indexes: what the others leave, and at least an equal share.
func (g *group) indexBudget() int {
	s, others, indexes := g.station, 0, 1
	for _, other := range s.groups {
		if other != g && other.past != nil {
			others, indexes = others+other.past.index.Bytes()+other.past.held, indexes+1
		}
	}
	return max(s.indexMemory()-others, s.indexMemory()/indexes)
}

// indexRoom returns what the group's refill leaves of its budget. That is at least half, so that a refill can always go on.
func (g *group) indexRoom() int {
	budget := g.indexBudget()
	return max(budget-g.past.held, budget/2)
}

// indexHasRoom reports whether the index is within its room. Otherwise a refill waits for the disk to take some of it.
func (g *group) indexHasRoom() bool { return g.past.index.Bytes() <= g.indexRoom()+leastMemory }

// indexIsFull reports whether the index is so far over its budget that new readings must wait too. A refill stops sooner, so it
// never causes that.
func (g *group) indexIsFull() bool { return g.past.index.Bytes() > g.indexBudget()*5/4+4*leastMemory }

// tendPast is a round's upkeep of the index: it forgets expired seconds, keeps the punctual readings only as far back as delayed
// ones reach, moves tables to the disk, and retries failed reads. It comes after the round's commit, because moving tables
// outdates the searches of waiting batches.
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

	if err := p.index.Spill(g.indexRoom()*7/8, times.Horizon() > shortHorizon, newest); errors.Is(err, repeats.ErrDamaged) {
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
	if before < p.index.Oldest()+5 { // Forgetting walks all the seconds that are left, so it is done for several at a time.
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

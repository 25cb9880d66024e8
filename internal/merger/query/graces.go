package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A query has a Part for each grace, whose panes and timeline go by due second. For the first grace that is the readings' own second.
// So every grace has a new second at each seal, and is collected, built, backfilled and exchanged in the same way.
//
// This file says which due seconds of a grace a query needs. A window needs those of its own seconds, up to its cut-off.
// Bins need all of them, but only until they have been added up. So does describeLag, also for a query without history.

// binSlack is for how many seconds behind the cut-off of the last window a due second is held for its bin.
// No window waits for a grace that only history needs, so its frames need that time to come and to be built.
const binSlack = 2 * BinPatience

// unbinned is the binLead of a query whose bins need no seconds besides those of its windows.
const unbinned = LastSecond

// useGraces is called once, before the query has any parts.
func (q *State) useGraces(times *schedule.Schedule, binLength reading.Second) {
	q.times, q.firstBin, q.binLead = times, q.FirstBin(binLength), unbinned
	watchesLag := len(times.Later()) > 0 && !q.Once
	if q.firstHeld = q.firstBin; watchesLag {
		q.firstHeld = min(q.firstBin, q.FirstEnd-reading.Second(q.Window))
	}
	if watchesLag || q.KeepsHistory() && q.Refresh > q.Window {
		q.binLead = floorTo(reading.Second(q.Window-q.Refresh)+q.Delay-binSlack, q.step)
	}
}

// width returns how many of a window's seconds, from the first on, have had a grace by the cut-off. It may be negative.
func (q *State) width(g schedule.Grace) reading.Second {
	return reading.Second(q.Window) - max(0, g.Delay-q.Delay)
}

// InWindows reports whether the query's answers count any readings of a grace.
func (q *State) InWindows(g schedule.Grace) bool { return q.width(g) > 0 }

// window returns the due seconds of a grace that the next window counts. The range may be empty.
func (q *State) window(g schedule.Grace) (from, to reading.Second) {
	return g.Due(max(q.Start(), g.From)), q.end + min(g.Delay, q.Delay)
}

// Oldest returns the oldest due second of a grace that is still needed. It never goes back.
func (q *State) Oldest(g schedule.Grace) reading.Second {
	oldest := max(q.Start()+q.binLead, g.Due(q.firstHeld))
	if q.InWindows(g) {
		oldest = min(oldest, g.Due(q.Start()))
	}
	return max(oldest, g.Due(g.From))
}

// heldFrom returns by how much a grace's oldest pane may be due after the first second of a window.
func (q *State) heldFrom(g schedule.Grace) reading.Second { return min(g.Delay, q.binLead) }

// needsAll reports whether every due second of a grace is needed, from Oldest on.
func (q *State) needsAll(g schedule.Grace) bool {
	return !q.Once && (q.binLead != unbinned || reading.Second(q.Refresh) <= q.width(g))
}

// Needs reports whether a due second of a grace is in a window that is not answered yet, or may be wanted for a bin.
func (q *State) Needs(g schedule.Grace, due reading.Second) bool {
	if q.done || due < q.Oldest(g) {
		return false
	}
	if q.needsAll(g) {
		return true
	}
	_, end := q.window(g)
	return due < end || !q.Once && (due-g.Due(q.Start()))%reading.Second(q.Refresh) < q.width(g)
}

// NeedsFrom reports whether any due second from s on is needed, of any grace.
func (q *State) NeedsFrom(s reading.Second) bool {
	return !q.done && (!q.Once || s < q.end+min(q.Delay, q.times.Last().Delay))
}

// Needed returns the first run of a grace's needed due seconds, as far as it lies before limit. The range may be empty.
func (q *State) Needed(g schedule.Grace, limit reading.Second) (from, to reading.Second) {
	if _, end := q.window(g); !q.needsAll(g) {
		limit = min(limit, end)
	}
	return q.Oldest(g), limit
}

// isSummed reports whether the pane of a due second belongs in the sum as that is now.
func (q *State) isSummed(g schedule.Grace, due reading.Second) bool {
	return q.keepsSum() && g.Due(q.kept) <= due && due < q.summed+min(g.Delay, q.Delay)
}

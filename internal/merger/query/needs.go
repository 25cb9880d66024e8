package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A window needs the frames of its own seconds, and the frames of the seconds that it waits for, since they may have its delayed readings. Bins
// need all frames, but only until the frames have been added up. So does describeLag, even for a query without history.

// binSlack is for how many seconds behind the cut-off of the last window a second that no window needs is held for its bin.
// No answer waits for its frames, so they need that time to come and to be built.
const binSlack = 2 * BinPatience

// useSchedule is called once, after chooseStep.
func (q *State) useSchedule(times *schedule.Schedule) {
	q.times, q.firstBin, q.wait = times, q.FirstBin(q.binLength), q.Delay
	if q.Once {
		q.wait = min(q.Delay, times.Late())
	}
	watchesLag := times.Late() > 0 && !q.Once
	q.firstHeld = q.firstBin
	if watchesLag {
		q.firstHeld = min(q.firstBin, q.FirstEnd-reading.Second(q.Window))
	}
	between := reading.Second(q.Refresh) - q.width()
	if between > 0 && (watchesLag || q.KeepsHistory()) {
		q.heldBefore = -floorTo(-between-binSlack, q.step)
	}
}

// width is how many seconds' frames a window needs.
func (q *State) width() reading.Second { return reading.Second(q.Window) + q.wait }

// cutoff returns the first second of arrival that the next window does not count.
func (q *State) cutoff() reading.Second { return q.end + q.wait }

// Oldest returns the oldest second that is still needed. It never goes back.
func (q *State) Oldest() reading.Second {
	return min(q.Start(), max(q.Start()-q.heldBefore, q.firstHeld))
}

// needsAll reports whether every second is needed, from Oldest on.
func (q *State) needsAll() bool {
	return !q.Once && (q.heldBefore > 0 || reading.Second(q.Refresh) <= q.width())
}

// Needs reports whether a second's frames matter to a window that is not answered yet, or may be wanted for a bin.
func (q *State) Needs(s reading.Second) bool {
	if q.done || s < q.Oldest() {
		return false
	}
	return q.needsAll() || s < q.cutoff() || !q.Once && (s-q.Start())%reading.Second(q.Refresh) < q.width()
}

// NeedsFrom reports whether any second from s on is needed.
func (q *State) NeedsFrom(s reading.Second) bool { return !q.done && (!q.Once || s < q.cutoff()) }

// Needed returns the first run of needed seconds, as far as it lies before limit. The range may be empty.
func (q *State) Needed(limit reading.Second) (from, to reading.Second) {
	if !q.needsAll() {
		limit = min(limit, q.cutoff())
	}
	return q.Oldest(), limit
}

// isSummed reports whether the readings of a second belong in the sum as that is now.
func (q *State) isSummed(s reading.Second) bool { return q.keepsSum() && q.kept <= s && s < q.summed }

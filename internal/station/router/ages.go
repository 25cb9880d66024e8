package router

import (
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// ages tells three kinds of readings apart, at one time. A live reading can be saved in its own second, and a delayed reading in a later second.
// An old reading can only be looked up. The kind is a guess from the clock, for batching and shedding: a group's writer decides.
type ages struct {
	// the oldest second that is live; its grace is over, but a writer that is behind may still save it
	live    reading.Second
	delayed reading.Second // the oldest second that is delayed; its late_s is over, but such a writer may still save it
}

func (r *Router) ages(now node.Now) ages {
	live := r.oldBefore(now)
	return ages{live, r.View.City.Schedule.OldestTaken(live)}
}

func (a ages) isDelayed(second reading.Second) bool { return second < a.live && second >= a.delayed }

// key returns the key of the batch for a reading. Delayed readings of all seconds share one batch.
func (a ages) key(second reading.Second, l *lane) batchKey {
	if a.isDelayed(second) {
		return batchKey{second: a.live, lane: l, delayed: true}
	}
	return batchKey{second: second, lane: l}
}

// NoteGrant works out up to which second the view is sure to have every raise of late_s. A grant says how many raises there were
// when its ceilings were set, and any later raise begins well after that time.
func (r *Router) NoteGrant(g *wire.Grant) {
	if g.LaterGraces <= len(r.View.City.Schedule.Later()) {
		r.lateKnownBefore = max(r.lateKnownBefore, g.Ceilings.Short-epoch.ShortCeilingMS/1000)
	}
}

// KnowsLate reports whether the view is sure to have a second's late_s. If not, only the second's epoch can tell that a reading
// of it has expired.
func (r *Router) KnowsLate(second reading.Second) bool { return second < r.lateKnownBefore }

// Offered counts the readings of an offer that are not new live ones.
type Offered struct {
	Delayed, Old int
	ShedAgain    int // live readings that were shed before, and now are again
}

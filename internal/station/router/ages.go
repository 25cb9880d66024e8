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
	live    reading.Second // the newest second whose grace is over. A writer that is behind may still save its readings.
	delayed reading.Second // likewise for late_s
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

// NoteGrant learns up to when the view has every raise of late_s. A raise that is committed after a grant's ceilings begins well after they were set.
func (r *Router) NoteGrant(g *wire.Grant) {
	if g.LaterGraces <= len(r.View.City.Schedule.Later()) {
		r.lateKnownBefore = max(r.lateKnownBefore, g.Ceilings.Short-epoch.ShortCeilingMS/1000)
	}
}

// KnowsLate reports whether the view is sure to have a second's late_s. Otherwise only its epoch can tell that it has expired.
func (r *Router) KnowsLate(second reading.Second) bool { return second < r.lateKnownBefore }

// Offered counts the readings of an offer that are not new live ones.
type Offered struct {
	Delayed, Old int
	ShedAgain    int // live ones that were shed before, and now are again
}

package gateway

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// replicaWait is how long one merger's incomplete answer is held, since the other merger of the pair may have a complete one.
	replicaWait = time.Second
	// A window that no merger has answered becomes a gap this long after its patience has ended. The longer time applies while every
	// merger is alive: they are then only behind, and a late answer is better than none.
	gapAfterSilence = 3 * time.Second
	gapAfterDelay   = 8 * time.Second
	// warmUp is how long a gateway waits, after starting or being out of touch, before it gives up on any window.
	warmUp = 2 * time.Second
)

// detectPause starts a warm-up if ticks were missed. The answers of that time are then in the sockets, or can be replayed.
func (g *Gateway) detectPause(now node.Now) {
	if now.Mono-g.lastTick > tick+time.Second {
		g.lastTick = now.Mono
		g.warmUpUntil, g.pause.readUntil = now.Mono+warmUp, now.Mono+time.Second
	}
}

// A pause is a time in which the gateway did not run.
type pause struct {
	revision  int64         // the view's, at the last tick before it
	readUntil time.Duration // until then, the gateway may be reading requests that came during it
}

// RevisionBeforePause returns the view's revision from before the process was paused, if a request that is read now may have waited through
// that pause. Otherwise it returns 0. Such a request must not write over later changes.
func (g *Gateway) RevisionBeforePause(now node.Now) int64 {
	g.detectPause(now)
	if now.Mono < g.pause.readUntil {
		return g.pause.revision
	}
	return 0
}

// markAlive records a message from a merger. The first message after losing all mergers starts a warm-up, because it may come from
// the merger of a pair that has less data.
func (g *Gateway) markAlive(now node.Now, s *source) {
	if !s.alive(now) && g.alive(now) == 0 {
		g.warmUpUntil = now.Mono + warmUp
	}
	s.seen = true
	s.seenAt = now.Mono
}

// alive counts the mergers that have sent a message recently.
func (g *Gateway) alive(now node.Now) (mergers int) {
	for _, s := range g.sources {
		if s.alive(now) {
			mergers++
		}
	}
	return mergers
}

// Isolated reports whether the gateway is out of touch with mergers that it cannot do without. It finds
// that out before it gives a gap, so a subscriber has time to try another. Any goroutine may call it.
func (g *Gateway) Isolated() bool { return g.isolated.Load() }

// reachesEveryTerritory reports whether some layout has a live merger for each of its territories.
func (g *Gateway) reachesEveryTerritory(now node.Now) bool {
	alive := func(name string) bool { s := g.source(name); return s != nil && s.alive(now) }
	for _, layout := range g.view.Layouts {
		if !slices.ContainsFunc(layout.Territories, func(t view.Territory) bool { return !slices.ContainsFunc(t.Mergers, alive) }) {
			return true
		}
	}
	return len(g.view.Layouts) == 0 && g.alive(now) > 0
}

// An overdueCheck holds what one tick needs to decide which windows have been waited for long enough.
type overdueCheck struct {
	mono        time.Duration
	warmedUp    time.Duration // when the last warm-up ended
	millis      int64
	replayUntil reading.Second // windows that were due by then may still be replayed
	lostBefore  reading.Second // no merger has kept a window that was due earlier, or no station its readings
	gapAfter    int64
	pair        bool // only two mergers answer each query
}

// settleOverdue passes on the incomplete answers whose patience has ended, and gives gaps where there are none.
func (g *Gateway) settleOverdue(now node.Now) {
	if !g.clock.Known() || now.Mono < g.warmUpUntil {
		return
	}
	check := overdueCheck{mono: now.Mono, warmedUp: g.warmUpUntil, millis: g.clock.Millis(now), gapAfter: gapAfterSilence.Milliseconds(), pair: len(g.view.Layouts) <= 1}
	check.lostBefore = reading.SecondOf(check.millis) - g.retention()
	for _, s := range g.sources {
		check.replayUntil = max(check.replayUntil, reading.SecondOf(s.replayPendingUntil(now)))
	}
	if alive := g.alive(now); alive > 0 && alive == len(g.sources) {
		check.gapAfter = gapAfterDelay.Milliseconds()
	}
	for i, at := range g.checkAt {
		if at > check.millis {
			continue
		}
		r := g.rings[i]
		r.expireLost(&check)
		if r.deadline(r.firstUnsettled) <= check.millis {
			r.settleOverdue(&check, &g.counts)
		}
		r.wakeCursors()
		g.scheduleCheck(r)
	}
}

func (g *Gateway) retention() reading.Second {
	return reading.Second(min(limits.GatewayRetentionSeconds, g.view.City.RetentionS))
}

// scheduleCheck puts off the next look at a ring, so that ticks do not touch one whose answers come in time.
func (g *Gateway) scheduleCheck(r *windowRing) {
	g.checkAt[r.index] = min(r.deadline(r.firstUnsettled), (r.firstUnsettled + r.delay + g.retention()).Millis())
}

// expireLost gives gaps for old windows that a merger has skipped, and whose answers can no longer be replayed. A query's patience
// may be far longer than answers or readings are kept, and waiting it out would bring none back.
func (r *windowRing) expireLost(check *overdueCheck) {
	before := min(r.answered, check.lostBefore-r.delay)
	if r.firstUnsettled >= before {
		return
	}
	for end := max(r.firstUnsettled, r.afterDue(check.replayUntil)); end < before; end += r.step() {
		if r.entry(end).state() == unanswered {
			r.close(end, expired)
		}
	}
}

func (r *windowRing) settleOverdue(check *overdueCheck, counts *Counts) {
	if !r.Once {
		r.makeRoom(r.afterDue(reading.SecondOf(check.millis)) - r.step())
	}
	end := r.firstUnsettled
	if !r.Once { // a one-off window is in the past, yet its answer is made now
		end = max(end, r.afterDue(check.replayUntil))
	} else if check.replayUntil.Millis() > r.created {
		return
	}
	for ; end <= r.last && r.deadline(end) <= check.millis; end += r.step() {
		switch w := r.entry(end); {
		case check.awaitsRows(r, end):
		case w.state() == held && check.isFinal(w):
			if w.outcome() == incomplete {
				counts.Incomplete++
			} else {
				counts.Gaps++
			}
			r.close(end, w.outcome())
		case w.state() != unanswered || !check.isGap(r, end):
		case r.hasRows(end): // The segments that no merger has answered get gaps.
			counts.Incomplete++
			r.close(end, incomplete)
		case r.deadline(end)-r.wait < check.millis-check.mono.Milliseconds(): // it was due before this gateway started
			r.close(end, expired)
		default:
			counts.Gaps++
			r.close(end, gap)
		}
	}
}

// isFinal reports whether no better answer than the incomplete one in w can be expected.
func (check *overdueCheck) isFinal(w entry) bool {
	return check.pair && w.confirmed() || w.heldFor(check.mono) >= replicaWait
}

// isGap reports whether a window that has no answer has been waited for long enough.
func (check *overdueCheck) isGap(r *windowRing, end reading.Second) bool {
	wait := check.gapAfter
	if r.answered > end { // a merger answers in order, so it has skipped this window
		wait = gapAfterSilence.Milliseconds()
	}
	return check.millis >= r.deadline(end)+wait
}

package gateway

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// twinWait is how long one merger's incomplete answer waits for its twin, which may have the whole one.
	twinWait = time.Second
	// A window of which no merger has spoken becomes a gap this long after its patience has ended.
	// While every merger is heard they are only behind, and a late answer is better than none.
	gapAfterSilence = 3 * time.Second
	gapAfterDelay   = 8 * time.Second
	// calm is how long a gateway listens, after starting or being out of touch, before it gives up on any window.
	calm = 2 * time.Second
)

// noticePause sees that rounds were missed. The answers of that time are then in the sockets, or can be recalled.
func (g *Gateway) noticePause(now node.Now) {
	if now.Mono-g.lastRound > tick+time.Second {
		g.lastRound, g.calmFrom = now.Mono, now.Mono+calm
	}
}

// hear notes a merger's sign of life. The first to be heard after a cut may be the twin that knows less.
func (g *Gateway) hear(now node.Now, s *source) {
	if !s.audible(now) && g.audible(now) == 0 {
		g.calmFrom = now.Mono + calm
	}
	s.heard, s.heardAt = true, now.Mono
}

func (g *Gateway) audible(now node.Now) (mergers int) {
	for _, s := range g.sources {
		if s.audible(now) {
			mergers++
		}
	}
	return mergers
}

// Isolated reports whether the gateway is out of touch with mergers that it cannot do without. It finds
// that out before it gives a gap, so a subscriber has time to try another. Any goroutine may call it.
func (g *Gateway) Isolated() bool { return g.deaf.Load() }

// hearsEnough reports whether a merger is heard for each territory of some layout.
func (g *Gateway) hearsEnough(now node.Now) bool {
	heard := func(name string) bool { s := g.source(name); return s != nil && s.audible(now) }
	for _, layout := range g.view.Layouts {
		if !slices.ContainsFunc(layout.Territories, func(t view.Territory) bool { return !slices.ContainsFunc(t.Mergers, heard) }) {
			return true
		}
	}
	return len(g.view.Layouts) == 0 && g.audible(now) > 0
}

// A judgement is what one round knows when it decides which windows have been waited for long enough.
type judgement struct {
	mono     time.Duration
	millis   int64
	owed     reading.Second // windows that end by then may yet be recalled
	gapAfter int64
	pair     bool // only two mergers answer each query
}

// settleOverdue passes on the incomplete answers whose patience has ended, and gives gaps where there are none.
func (g *Gateway) settleOverdue(now node.Now) {
	if !g.clock.Known() || now.Mono < g.calmFrom {
		return
	}
	j := judgement{mono: now.Mono, millis: g.clock.Millis(now), gapAfter: gapAfterSilence.Milliseconds(), pair: len(g.view.Layouts) <= 1}
	for _, s := range g.sources {
		j.owed = max(j.owed, reading.SecondOf(s.owes(now)))
	}
	if heard := g.audible(now); heard > 0 && heard == len(g.sources) {
		j.gapAfter = gapAfterDelay.Milliseconds()
	}
	for _, t := range g.tracks {
		t.forgetLost(&j)
		if t.deadline(t.open) <= j.millis {
			t.settleOverdue(&j, &g.counts)
		}
	}
}

// forgetLost gives gaps for old windows that a merger has passed, and whose answers can no longer be recalled.
// A query's patience may be far longer than the mergers keep answers, and waiting it out would bring none back.
func (t *track) forgetLost(j *judgement) {
	before := min(t.spoken, reading.SecondOf(j.millis)-keepSeconds)
	if t.open >= before {
		return
	}
	for end := max(t.open, t.after(j.owed)); end < before; end += t.step() {
		if t.place(end).state() == unheard {
			t.close(end, forgotten)
		}
	}
}

func (t *track) settleOverdue(j *judgement, counts *Counts) {
	if !t.Once {
		t.makeRoom(t.after(reading.SecondOf(j.millis)) - t.step())
	}
	end := t.open
	if !t.Once { // a one-off window is in the past, yet its answer is made now
		end = max(end, t.after(j.owed))
	} else if j.owed.Millis() > t.Created {
		return
	}
	for ; end <= t.last && t.deadline(end) <= j.millis; end += t.step() {
		switch p := t.place(end); {
		case p.state() == held && j.releases(p):
			counts.Incomplete++
			t.close(end, incomplete)
		case p.state() != unheard || !j.abandons(t, end):
		case t.deadline(end)-t.wait < j.millis-j.mono.Milliseconds():
			t.close(end, forgotten)
		default:
			counts.Gaps++
			t.close(end, gap)
		}
	}
}

// releases reports whether no better answer than the incomplete one at p can be expected.
func (j *judgement) releases(p place) bool {
	return j.pair && p.seconded() || p.heldFor(j.mono) >= twinWait
}

func (j *judgement) abandons(t *track, end reading.Second) bool {
	wait := j.gapAfter
	if t.spoken > end { // a merger answers in order, so it has passed this window by
		wait = gapAfterSilence.Milliseconds()
	}
	return j.millis >= t.deadline(end)+wait
}

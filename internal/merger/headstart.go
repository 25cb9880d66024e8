package merger

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A headStart is the panes of the next second's drafts, built while its grace is still running.
//
// It is only a cache. It is used when the claim has taken every reading that went into it, which is
// checked here and not left to the stations, and then only the claim's other readings need building.
type headStart struct {
	second reading.Second
	homes  int           // whose drafts have come
	due    time.Duration // when to build; 0 if not at all

	shares []frame.Share // nil until it is built
	places map[shareKey]int
}

type shareKey struct {
	cell  grid.Cell
	slots reading.Slots
}

// An earlyPane is one query's part of a head start.
type earlyPane struct {
	second reading.Second
	pane   sketch.Pane
}

const (
	// Drafts that have not come are waited for until draftWait after the last, and at least until draftLead before the seal.
	draftWait = 40 * time.Millisecond
	draftLead = 120 * time.Millisecond
	// mostLatecomers is how many queries can have come since a head start, each to be built alone, before it is of no use.
	mostLatecomers = 64
)

func (e *engine) noteDraft(now node.Now, f *framecache.Frame) {
	h := &e.headStart
	if !e.clock.Known() || f.Second != e.opened+1 || !e.atlas.IsHome(f.Group) {
		return
	}
	if h.second != f.Second {
		*h = headStart{second: f.Second}
	}
	switch h.homes++; {
	case h.shares != nil:
	case h.homes >= len(e.atlas.Homes()):
		h.due = now.Mono
	case 2*h.homes > len(e.atlas.Homes()): // with fewer, it would cost more than it saves
		h.due = now.Mono + max(draftWait, e.clock.UntilSealed(now, h.second)-draftLead)
	}
}

// startAhead builds the head start if its time has come, and returns when it will.
func (e *engine) startAhead(now node.Now) time.Duration {
	h := &e.headStart
	switch {
	case h.due == 0 || h.second <= e.opened:
		return math.MaxInt64
	case h.due > now.Mono:
		return h.due
	}
	h.due, h.shares, h.places = 0, make([]frame.Share, 0, e.atlas.Size()), make(map[shareKey]int, e.atlas.Size())
	for _, home := range e.atlas.Homes() {
		e.addDraft(home)
	}
	var queries []*standing
	for _, q := range e.queries {
		if q.inSet {
			queries = append(queries, q)
		}
	}
	in := &instalment{taken: taken{shares: [][]frame.Share{h.shares}}, queries: queries, yields: make([]yield, len(queries))}
	e.flat = in.buildWith(e.set.PanesInBackground, e.flat)
	for i, q := range queries {
		q.early = earlyPane{h.second, in.yields[i].pane}
	}
	e.metrics.instalments.WithLabelValues("ahead").Inc()
	return math.MaxInt64
}

func (e *engine) addDraft(group city.StationID) {
	h := &e.headStart
	d, held := e.drafts[group]
	if !held || d.Second != h.second {
		return
	}
	for _, s := range d.Shares {
		key := shareKey{s.Cell, s.Slots}
		if _, twice := h.places[key]; !twice && len(s.Speeds) > 0 && e.atlas.Has(s.Cell) {
			h.places[key], h.shares = len(h.shares), append(h.shares, s)
		}
	}
}

// hasHeadStart reports whether nearly all of a claim has been built ahead.
func (e *engine) hasHeadStart(c *claim) bool {
	h := &e.headStart
	return h.second == c.second && h.shares != nil && 8*h.homes >= 7*len(e.atlas.Homes())
}

// buildWholeQueries counts a live second for the queries that lack nothing of it, from the head start.
// The claim keeps all that it has taken, for the others. A late station so costs no building, unless
// it is so late that this reports false.
func (e *engine) buildWholeQueries(now node.Now, c *claim) bool {
	if !e.hasHeadStart(c) || c.account.Complete() || now.Mono >= c.first+aheadWait.most {
		return false
	}
	all := e.cut(c)
	c.taken = all.taken
	whole := &instalment{claim: c, taken: taken{shares: all.shares, thinned: all.thinned}}
	var waiting []*standing
	for i, q := range all.queries {
		if all.yields[i].lack.None() {
			whole.queries = append(whole.queries, q)
		} else {
			waiting = append(waiting, q)
		}
	}
	whole.yields = make([]yield, len(whole.queries))
	// A query that lacks nothing touches no cell in which anything is owed.
	if !e.useHeadStart(whole, c.account.Needs) {
		return false
	}
	e.buildLive(now, whole)
	c.queries, c.due = waiting, c.first+aheadWait.most
	return true
}

// spendHeadStart uses the head start for all of an instalment's queries, if it can, and lets it go.
func (e *engine) spendHeadStart(in *instalment) {
	if h := &e.headStart; h.second == in.claim.second && h.shares != nil {
		if len(in.queries) > 0 && !e.useHeadStart(in, func(grid.Cell) bool { return false }) {
			e.metrics.wasted.Inc()
		}
		*h = headStart{}
	}
}

// useHeadStart gives an instalment the panes that were built ahead, and leaves it the readings that are not in them.
// It reports false, and does nothing, if the instalment lacks one that is, in a cell that its queries may touch.
func (e *engine) useHeadStart(in *instalment, untouched func(grid.Cell) bool) bool {
	h := &e.headStart
	var latecomers []*standing
	for _, q := range in.queries {
		if q.early.second != h.second && q.needs(h.second) {
			latecomers = append(latecomers, q)
		}
	}
	rest, within := h.rest(in.shares, untouched)
	if !within || len(latecomers) > mostLatecomers {
		return false
	}
	spread(e.config.Workers, len(latecomers), func(i int) {
		latecomers[i].early = earlyPane{h.second, latecomers[i].compiled.Pane(h.shares)}
	})
	for i, q := range in.queries {
		if q.early.second == h.second {
			in.yields[i].ready = q.early.pane
		}
	}
	in.shares = [][]frame.Share{rest}
	return true
}

// rest returns the readings of some shares that are not in the head start, and
// whether all of its readings are in them, but for those of cells that do not matter.
func (h *headStart) rest(taken [][]frame.Share, ignored func(grid.Cell) bool) (rest []frame.Share, within bool) {
	found := make([]bool, len(h.shares))
	for _, shares := range taken {
		for _, s := range shares {
			if place, drafted := h.places[shareKey{s.Cell, s.Slots}]; drafted {
				s, found[place] = s.Without(&h.shares[place])
			}
			if len(s.Speeds) > 0 {
				rest = append(rest, s)
			}
		}
	}
	for place := range found {
		if !found[place] && !ignored(h.shares[place].Cell) {
			return nil, false
		}
	}
	return rest, true
}

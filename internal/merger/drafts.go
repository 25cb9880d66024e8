package merger

import (
	"math"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/frame"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/merger/recent"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/sketch"
	"github.com/gridline/gridline/internal/wire"
)

// A draft is a frame that may yet change. No account ever sees one: it becomes a frame by being confirmed.
type draft struct {
	*recent.Frame
	sum uint64
}

// drafted keeps a group's draft, in place of its last.
func (m *Merger) drafted(now node.Now, from string, d *wire.Draft) {
	f := m.decode(now, from, d.Frame, d.Thinned)
	if f == nil {
		return
	}
	if _, exists := m.view.Groups[f.Group]; exists {
		m.metrics.delivered.Add(float64(len(d.Frame) + len(d.Thinned)))
		m.drafts[f.Group] = draft{f, d.Sum()}
		for _, e := range m.engines {
			e.noteDraft(now, f)
		}
	}
}

// confirmed delivers a draft. If that was lost, the frame is fetched like any other that does not come.
func (m *Merger) confirmed(now node.Now, c *wire.Confirm) {
	if d, held := m.drafts[c.Group]; held && d.Second == c.Second && d.sum == c.Sum {
		m.takeLive(now, d.Frame)
	}
}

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
	// draftWait is the silence after which the drafts that have not come are not waited for.
	draftWait = 40 * time.Millisecond
	// mostLatecomers is how many queries can have come since a head start, each to be built alone, before it is of no use.
	mostLatecomers = 64
)

func (e *engine) noteDraft(now node.Now, f *recent.Frame) {
	h := &e.headStart
	if !e.clock.set || f.Second != e.opened+1 || !e.atlas.IsHome(f.Group) {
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
		h.due = now.Mono + draftWait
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
	e.flat = in.buildWith(e.set.PanesAtLeisure, e.flat)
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

// useHeadStart gives an instalment the panes that were built ahead, and leaves it the readings that are
// not in them. It does nothing if the instalment lacks one that is.
func (e *engine) useHeadStart(in *instalment) {
	h := e.headStart
	if h.second != in.claim.second || h.shares == nil {
		return
	}
	e.headStart = headStart{}
	var latecomers []int
	for i, q := range in.queries {
		if q.early.second != h.second && q.needs(h.second) {
			latecomers = append(latecomers, i)
		}
	}
	rest, within := h.rest(in.shares)
	if !within || len(latecomers) > mostLatecomers {
		e.metrics.wasted.Inc()
		return
	}
	spread(e.config.Workers, len(latecomers), func(i int) {
		q := in.queries[latecomers[i]]
		q.early = earlyPane{h.second, q.compiled.Pane(h.shares)}
	})
	for i, q := range in.queries {
		if q.early.second == h.second {
			in.yields[i].ready = q.early.pane
		}
	}
	in.shares = [][]frame.Share{rest}
}

// rest returns the readings of some shares that are not in the head start, and whether all of
// its readings are in them. No two of the shares have the same slots of a cell: an account took them.
func (h *headStart) rest(taken [][]frame.Share) (rest []frame.Share, within bool) {
	found := 0
	for _, shares := range taken {
		for _, s := range shares {
			if place, drafted := h.places[shareKey{s.Cell, s.Slots}]; drafted {
				if s, within = s.Without(&h.shares[place]); !within {
					return nil, false
				}
				found++
			}
			if len(s.Speeds) > 0 {
				rest = append(rest, s)
			}
		}
	}
	return rest, found == len(h.shares)
}

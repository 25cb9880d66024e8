package gateway

import (
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/area"
)

// masks holds all groups' masks. Mergers apply masks, but a merger that does not hear the
// coordinators goes on counting the masked seconds, so the gateway checks too.
type masks struct {
	byGroup map[city.StationID]view.Masks
	changes int
	reaches map[city.StationID]*reach // a cache, cleared when any group changes

	// From the best informed merger, since the gateway may not hear the coordinators either.
	heard        []view.SecondRange
	heardChanges int
}

// A reach is where a group may have saved readings: in every shard that it has ever had, and in the shards of each home that has ever lent it slots.
type reach struct {
	homes   map[city.StationID]bool
	box     grid.Box
	touches map[uint64]bool // by a query's key
}

func (m *masks) apply(groups map[city.StationID]view.Group) {
	for id, g := range groups {
		m.reaches = nil
		if g.Masks.Changes > m.byGroup[id].Changes {
			if m.byGroup == nil {
				m.byGroup = map[city.StationID]view.Masks{}
			}
			m.byGroup[id], m.changes = g.Masks, m.changes+g.Masks.Changes-m.byGroup[id].Changes
		}
	}
}

// HeardMasks returns the seconds that are masked in some group, if a merger knows of later changes than the view.
func (g *Gateway) HeardMasks() []view.SecondRange {
	if g.masks.heardChanges <= g.masks.changes {
		return nil
	}
	return g.masks.heard
}

// mayBeMasked reports whether a window of a query may need a masked second, also for the late readings that it waits for.
func (g *Gateway) mayBeMasked(q *view.Query, end reading.Second) bool {
	overlaps := func(s view.SecondRange) bool {
		return s.From < end+q.Delay && end-reading.Second(q.Window) <= s.Through
	}
	for id, group := range g.masks.byGroup {
		if slices.ContainsFunc(group.Spans, overlaps) && g.masks.reachOf(g.view, id).has(g.view.City, q) {
			return true
		}
	}
	return slices.ContainsFunc(g.HeardMasks(), overlaps) // The view is too old to tell who has lent to whom.
}

func (m *masks) reachOf(v *view.View, group city.StationID) *reach {
	if r := m.reaches[group]; r != nil {
		return r
	}
	whole := v.City.Grid.Box
	r := &reach{homes: map[city.StationID]bool{}, box: grid.Box{Min: whole.Max, Max: whole.Min}, touches: map[uint64]bool{}}
	for _, s := range v.City.Stations {
		if v.MayHaveSaved(group, s.ID) {
			r.homes[s.ID] = true
			for _, cell := range v.City.CellsOf(s.ID) {
				r.box = r.box.Union(v.City.Grid.Bounds(cell))
			}
		}
	}
	if m.reaches == nil {
		m.reaches = map[city.StationID]*reach{}
	}
	m.reaches[group] = r
	return r
}

// has reports whether a query touches any of its cells.
func (r *reach) has(c *city.City, q *view.Query) bool {
	touches, known := r.touches[q.Key]
	if known || !r.box.Overlaps(area.Bounds(q.Area)) {
		return touches
	}
	for _, span := range area.NewCover(&c.Grid, q.Area).Spans() {
		for cell := span.First; cell <= span.Last && !touches; cell++ {
			touches = r.homes[c.Shard(cell)]
		}
	}
	r.touches[q.Key] = touches
	return touches
}

// hear takes what a merger knew of the masks when it made some answers. It reports whether the merger knew every change that the gateway
// does. If not, its answers may count masked seconds.
func (m *masks) hear(changes int, masked []view.SecondRange) bool {
	if changes > m.heardChanges {
		m.heard, m.heardChanges = masked, changes
	}
	return changes >= max(m.changes, m.heardChanges)
}

// unmasked returns a batch's answers, without the complete ones that may count a masked second.
func (g *Gateway) unmasked(b *wire.Answers) (kept []byte) {
	if g.masks.hear(b.MaskChanges, b.Masked) {
		return b.Answers
	}
	var p answer.Packed
	var a answer.Answer
	for rest := b.Answers; len(rest) > 0; {
		var err error
		if rest, err = p.Next(rest); err != nil {
			g.counts.Malformed++
			break
		}
		r := *g.byKey.place(p.Query)
		if r == nil { // It has ended, or the gateway's view is too old as well. Then the window's length is unknown.
			continue
		}
		if !g.mayBeMasked(&r.Query.Query, p.End) || p.Unpack(&a) == nil && (a.Status == answer.Incomplete || a.Status == answer.Skipped) {
			kept = p.AppendAfter(kept, nil)
		}
	}
	return kept
}

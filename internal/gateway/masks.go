package gateway

import (
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// masks are those of all groups. Mergers apply them, but one that does not hear the coordinators goes on counting the masked seconds.
type masks struct {
	byGroup map[city.StationID]view.Masks
	changes int
}

func (m *masks) apply(groups map[city.StationID]view.Group) {
	for id, g := range groups {
		if more := g.Masks.Changes - m.byGroup[id].Changes; more > 0 {
			if m.byGroup == nil {
				m.byGroup = map[city.StationID]view.Masks{}
			}
			m.byGroup[id], m.changes = g.Masks, m.changes+more
		}
	}
}

// overlap reports whether any group has a masked second from one up to an end.
func (m *masks) overlap(from, end reading.Second) bool {
	for _, group := range m.byGroup {
		if slices.ContainsFunc(group.Spans, func(s view.Span) bool { return s.From < end && from <= s.Through }) {
			return true
		}
	}
	return false
}

// unmasked returns a batch's answers, without the complete ones that may count a masked second.
func (g *Gateway) unmasked(b *wire.Answers) (kept []byte) {
	if b.MaskChanges >= g.masks.changes {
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
		r := *g.byKey.place(p.Query) // The merger's view is the older, so a query that is not here has ended.
		if r == nil {
			continue
		}
		if !g.masks.overlap(p.End-reading.Second(r.Window), p.End) || p.Unpack(&a) == nil && (a.Status == answer.Incomplete || a.Status == answer.Skipped) {
			kept = p.AppendAfter(kept, nil)
		}
	}
	return kept
}

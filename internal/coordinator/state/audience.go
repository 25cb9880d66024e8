package state

import (
	"math"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// Everywhere is the area that contains every query.
var Everywhere = grid.Box{Min: grid.Point{X: math.MinInt32, Y: math.MinInt32}, Max: grid.Point{X: math.MaxInt32, Y: math.MaxInt32}}

// An Audience is the nodes that are sent the same rows.
type Audience uint8

const (
	Stations Audience = iota
	Mergers
	Gateways
	Audiences
)

func (a Audience) sees(t Topic) bool {
	return a != Stations || t != LayoutTopic && t != QueryTopic && t != recordTopic && t != deliveryTopic
}

// OldestBase is the oldest revision from which an audience can be brought up to date with changes alone.
func (s *State) OldestBase(a Audience) (oldestBase int64) {
	if a == Mergers {
		oldestBase = s.history[LayoutTopic].last()
	}
	for t := range topics {
		if a.sees(t) {
			oldestBase = max(oldestBase, s.head.Horizons[t])
		}
	}
	return oldestBase
}

// Newest returns the revision at which an audience's views are up to date. For stations that is the last change of a topic that
// they see, so that other changes cost them no message.
func (s *State) Newest(a Audience) int64 {
	if a != Stations {
		return s.View.Revision
	}
	newest := s.OldestBase(a)
	for t := range topics {
		if a.sees(t) {
			newest = max(newest, s.history[t].last())
		}
	}
	return newest
}

// NewUpdate returns an update from one revision to another, as yet without rows.
func (s *State) NewUpdate(since, revision int64) *view.Update {
	return &view.Update{Since: since, Revision: revision, Author: s.AuthorOf(revision)}
}

// Update returns the changes that an audience needs after revision since, which must be 0 (a full view) or at least
// OldestBase. Queries are left out. The result shares no mutable memory with the state.
func (s *State) Update(a Audience, since int64) (u *view.Update, rows int) {
	u = s.NewUpdate(since, s.Newest(a))
	for t := range topics {
		if !a.sees(t) {
			continue
		}
		h := &s.history[t]
		for _, c := range h.after(since) {
			if h.newest[c.Id] == c && (since > 0 || !c.Removed) {
				tables[t].copy(u, &s.View, c.Id)
				rows++
			}
		}
	}
	if a == Mergers {
		u.LastKey = s.head.LastKey
	}
	return u, rows
}

// PartialNewest is Newest for the stations that have partial views. Which rows such a view has depends on the layouts, although
// it does not contain them.
func (s *State) PartialNewest() int64 {
	return max(s.Newest(Stations), s.history[LayoutTopic].last())
}

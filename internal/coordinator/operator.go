package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// A group is believed lost only when the leader has not heard a majority of it for this long.
	lostAfter = 10 * time.Second
	// Or when it has had no leader for this long. Its real roster may need more members than the view shows.
	stuckAfter = 3 * lostAfter
	// A new epoch begins this many seconds ahead, beyond any that the old one can have acknowledged a reading into.
	epochLead = 5
)

func (l *leader) drain(now node.Now, b *batch, name string, draining bool) *control.Failure {
	n, exists := lookUp(l.state.view.Nodes, &b.Nodes, name)
	if !exists {
		return control.ErrNotFound.WithDetail("there is no node %q", name)
	}
	if n.Draining == draining {
		return nil
	}
	others := 0
	for _, m := range l.roster.order {
		if other, _ := lookUp(l.state.view.Nodes, &b.Nodes, m.Name); other.Role == n.Role && !other.Draining && m.Name != name && l.health(now, m) != plan.Dead {
			others++
		}
	}
	needed := map[view.Role]int{view.Station: city.GroupSize, view.Merger: 1}[n.Role]
	if draining && others < needed {
		return control.ErrConflict.WithDetail("%d other nodes could take the work of %s, and %d are needed", others, name, needed)
	}
	n.Draining = draining
	put(&b.Nodes, name, n)
	return nil
}

func (l *leader) forget(now node.Now, b *batch, name string) *control.Failure {
	m := l.roster.members[name]
	switch {
	case m == nil || !m.listed && !m.alive(now):
		return nil
	case now.Mono-m.heard <= silenceLimit:
		return control.ErrConflict.WithDetail("%s may still be running: stop it, and wait a few seconds", name)
	case l.hasWork(now, m):
		return control.ErrConflict.WithDetail("%s still has work: drain it first", name)
	}
	drop(&b.Nodes, name)
	return nil
}

// hasWork reports whether a node is in a group or a layout, or has yet to hand over a log or its frames.
// A station keeps a log until the group itself has dismissed it, which is when its successor has caught up.
func (l *leader) hasWork(now node.Now, m *member) bool {
	for _, layout := range l.state.view.Layouts {
		if inLayout(layout, m.Name) {
			return true
		}
	}
	if m.Role != view.Station {
		return false
	}
	for id, g := range l.state.view.Groups {
		if slices.Contains(g.Members, m.Station) || l.progress(now, m.Station, id) != nil {
			return true
		}
	}
	return m.alive(now) && m.station != nil && m.station.PendingHandoffs > 0
}

func (l *leader) replaceGroup(now node.Now, b *batch, ref control.GroupRef) (*view.Group, *control.Failure) {
	g, exists := lookUp(l.state.view.Groups, &b.Groups, ref.Group)
	switch {
	case !exists:
		return nil, control.ErrNotFound.WithDetail("there is no group %d", ref.Group)
	case g.Epoch == ref.Epoch+1:
		return &g, nil
	case g.Epoch != ref.Epoch:
		return nil, control.ErrConflict.WithDetail("group %d is in epoch %d, not %d", ref.Group, g.Epoch, ref.Epoch)
	}
	stuck := now.Mono-max(l.roster.leads[ref.Group].at, l.began) >= stuckAfter
	if holders := l.holders(now, ref.Group, g); 2*len(holders) > len(g.Members) && !stuck {
		return nil, control.ErrConflict.WithDetail("group %d may not be lost: %v have been heard from, or not yet listened for, in the last %v",
			ref.Group, holders, lostAfter)
	}
	members := l.atlas.PlaceNextEpoch(l.stationSurvey(now), ref.Group)
	if members == nil {
		return nil, control.ErrConflict.WithDetail("a new group needs %d stations that are well", city.GroupSize)
	}
	g = l.nextEpoch(now, ref.Group, g, members)
	l.config.Log.Warn("replacing a lost group", "group", ref.Group, "epoch", g.Epoch, "members", members, "first", g.First)
	put(&b.Groups, ref.Group, g)
	return &g, nil
}

// holders returns the stations that may be keeping a group's log. One that reports, but has been
// unable to catch up ever since it started, is waiting for peers that are gone.
func (l *leader) holders(now node.Now, group city.StationID, g view.Group) (holders []string) {
	for _, m := range l.roster.order {
		if m.Role != view.Station {
			continue
		}
		said := l.progress(now, m.Station, group)
		recent := now.Mono-m.heard < lostAfter && (!m.alive(now) || now.Mono-m.since < lostAfter)
		if said != nil && said.Voting || recent && slices.Contains(g.Members, m.Station) {
			holders = append(holders, m.Name)
		}
	}
	return holders
}

// newestSeal is the newest second that any member of a group has ever reported as sealed.
func (l *leader) newestSeal(group city.StationID) (newest reading.Second) {
	for _, id := range l.state.view.Groups[group].Members {
		if m := l.roster.byID[id]; m != nil && m.station != nil {
			for _, g := range m.station.Groups {
				if g.Group == group {
					newest = max(newest, g.Sealed)
				}
			}
		}
	}
	return newest
}

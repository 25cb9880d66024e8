package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// Mergers that start together should get one layout, so the leader waits for the last of them.
	mergersSettle = 3 * time.Second
	// An old layout outlasts the new one's catching up by this much, for answers that are still on their way.
	layoutOverlap = 10 * time.Second
	// keepOnce is how long the answer to a one-off question can be fetched.
	keepOnce = time.Minute
)

// decide adds to b what the leader wants after a survey.
func (l *leader) decide(now node.Now, b *batch) {
	switch {
	case !l.clock.Known(now, l.roster.clockSamples(now), l.began):
	case !l.state.founded():
		l.found(now, b)
	default:
		l.expireQueries(now, b)
		l.replaceLostLogs(now, b)
		// A leader that has only just begun to listen, or hears few, knows too little to move anything.
		if now.Mono-l.began > silenceLimit && l.roster.hearing {
			l.repairGroups(now, b)
			l.arrangeMergers(now, b)
		}
	}
}

// found begins the cluster once the city file's stations and a pair of mergers are there, or no more seem to come.
func (l *leader) found(now node.Now, b *batch) {
	var present []city.StationID
	mapped := 0
	for _, m := range l.roster.present(now, view.Station) {
		if present = append(present, m.Station); l.atlas.Mapped(m.Station) {
			mapped++
		}
	}
	mergers := l.usableMergers(now)
	wait := l.config.FoundAfter
	switch {
	case len(present) < city.GroupSize || len(l.roster.joining) > 0 || touched(b.Nodes):
		return
	case mapped == len(l.config.City.Stations) && len(mergers) > 0 && len(mergers)%2 == 0:
		wait = 200 * time.Millisecond
	case mapped == len(l.config.City.Stations):
		wait = min(wait, mergersSettle)
	}
	if now.Mono-l.roster.newcomer < wait {
		return
	}
	// A founding that was cut short may have left rows behind.
	b.Groups.Drop, b.Layouts.Drop = slices.Sorted(maps.Keys(l.state.view.Groups)), slices.Sorted(maps.Keys(l.state.view.Layouts))
	if len(mergers) > 0 {
		layout := l.atlas.Layout(mergers)
		l.atlas.UpdateLayout(layout)
		put(&b.Layouts, b.Revision, layout)
	}
	// The first second is the next to be sealed, or a city with a long grace would have nothing to show for that long.
	first := l.clock.Second(now) - reading.Second(l.config.City.GraceMS/1000)
	b.Cluster = &view.Cluster{ID: l.config.ClusterID, City: l.config.City.File, First: first}
	b.Groups.Put = l.atlas.Place(present, b.Cluster.First)
	l.config.Log.Info("founding the cluster", "id", b.Cluster.ID, "stations", len(present), "mergers", len(mergers))
}

func (l *leader) expireQueries(now node.Now, b *batch) {
	for id, at := range l.once {
		if at <= l.clock.Millis(now) {
			drop(&b.Queries, id)
		}
	}
	slices.Sort(b.Queries.Drop)
}

func (l *leader) stationSurvey(now node.Now) plan.ClusterState {
	s := plan.ClusterState{
		Groups: l.state.view.Groups,
		Health: make(map[city.StationID]plan.Health, len(l.roster.byID)),
		Voters: func(group city.StationID) []city.StationID { return l.voters(now, group) },
	}
	for id, m := range l.roster.byID {
		s.Health[id] = l.health(now, m)
	}
	return s
}

func (l *leader) repairGroups(now node.Now, b *batch) {
	for _, move := range l.atlas.Repair(l.stationSurvey(now), l.clock.Second(now)) {
		l.config.Log.Info("changing a group", "group", move.Group, "members", move.To.Members, "reason", move.Reason)
		put(&b.Groups, move.Group, move.To)
	}
}

// newestLayout returns the newest layout, which is known by the revision that wrote it, or 0.
func (l *leader) newestLayout() (id int64, _ view.Layout) {
	for other := range l.state.view.Layouts {
		id = max(id, other)
	}
	return id, l.state.view.Layouts[id]
}

// usableMergers are those that are alive, or have a territory and may soon be back.
func (l *leader) usableMergers(now node.Now) (usable []view.Node) {
	_, newest := l.newestLayout()
	for _, m := range l.roster.order {
		if m.Role == view.Merger && m.listed && l.health(now, m) > plan.Draining && (m.alive(now) || inLayout(newest, m.Name)) {
			usable = append(usable, m.Node)
		}
	}
	return usable
}

func inLayout(layout view.Layout, merger string) bool {
	return slices.ContainsFunc(layout.Territories, func(t view.Territory) bool { return slices.Contains(t.Mergers, merger) })
}

// arrangeMergers starts a new layout when the mergers have changed, and retires the old one when
// it is no longer needed. There are never more than two: the one that answers, and the one that is wanted.
func (l *leader) arrangeMergers(now node.Now, b *batch) {
	id, newest := l.newestLayout()
	all := slices.Sorted(maps.Keys(l.state.view.Layouts))
	if !l.layoutCaughtUp(now, id) {
		l.caughtUp = 0
	} else if l.caughtUp == 0 {
		l.caughtUp = now.Mono
	}
	usable := l.usableMergers(now)
	leaving := func(name string) bool { return l.roster.members[name] == nil || l.roster.members[name].Draining }
	switch {
	case len(all) > 1 && l.atlas.Outdated(newest, usable, leaving) && l.layoutCaughtUp(now, all[0]) &&
		!l.atlas.Outdated(l.state.view.Layouts[all[0]], usable, leaving):
		// The reason for the change has gone, and going through with it could leave a merger without its twin.
		l.config.Log.Info("calling off a layout", "layout", id)
		b.Layouts.Drop = all[1:]
	case len(all) > 1 && l.caughtUp > 0:
		if now.Mono-l.caughtUp >= layoutOverlap {
			l.config.Log.Info("retiring a layout", "layout", all[0])
			b.Layouts.Drop = all[:len(all)-1]
		}
	case now.Mono-l.roster.newMerger < mergersSettle:
	case len(usable) > 0 && (id == 0 || l.atlas.Outdated(newest, usable, leaving)):
		l.config.Log.Info("starting a layout", "layout", b.Revision, "mergers", len(usable))
		b.Layouts.Drop = all[min(1, len(all)):]
		put(&b.Layouts, b.Revision, l.atlas.Layout(usable))
	}
}

// hearMerger notes in which layouts a merger has caught up. New queries are always
// being filled, so once is enough for as long as it keeps up.
func (l *leader) hearMerger(now node.Now, m *member, r *wire.Heartbeat) {
	recent := l.clock.Second(now) - reading.Second(5+l.config.City.GraceMS/1000)
	layouts := map[int64]bool{}
	for _, p := range r.Merger.Layouts {
		layouts[p.Layout] = p.Newest >= recent && (p.Backfilling == 0 || m.layouts[p.Layout] && p.Backfilling*10 <= p.Queries)
	}
	m.layouts = layouts
}

// layoutCaughtUp reports whether each territory has a merger that has caught up, and none that is still trying.
func (l *leader) layoutCaughtUp(now node.Now, id int64) bool {
	for _, t := range l.state.view.Layouts[id].Territories {
		ready := false
		for _, name := range t.Mergers {
			if m := l.roster.members[name]; m != nil && m.alive(now) {
				if ready = m.layouts[id]; !ready {
					return false
				}
			}
		}
		if !ready {
			return false
		}
	}
	return true
}

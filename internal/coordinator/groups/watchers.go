package groups

import (
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// keepFormers records the stations that the rows in b no longer name, and when they left, so that the members still take frames from them.
func (gm *Manager) keepFormers(now node.Now, b *state.Batch) {
	for id, g := range b.Groups.Put {
		old := gm.View.Groups[id]
		g.Formers = g.FormersAfter(old)
		_, newest := gm.Registry.NewestSeconds(id)
		g.Departures = g.DeparturesAt(max(gm.Clock.Second(now), newest))
		b.Groups.Put[id] = g
	}
}

// keepWatchers makes watchers of the stations that the rows in b no longer name, and of those that have asked for a row.
// Such a station may still have the group's log, and needs the row to learn when it may delete it.
func (gm *Manager) keepWatchers(b *state.Batch) {
	if !gm.View.Partial() {
		return
	}
	for id, stations := range gm.wanted {
		g := gm.row(b, id)
		if len(g.Members) > 0 && slices.ContainsFunc(stations, func(s city.StationID) bool { return !slices.Contains(g.Recipients(), s) }) {
			state.Put(&b.Groups, id, g)
		}
	}
	for id, g := range b.Groups.Put {
		named := g.Stations()
		g.Watchers = slices.DeleteFunc(append(gm.View.Groups[id].Recipients(), gm.wanted[id]...), func(s city.StationID) bool { return slices.Contains(named, s) })
		slices.Sort(g.Watchers)
		if g.Watchers = slices.Compact(g.Watchers); len(g.Watchers) == 0 {
			g.Watchers = nil
		}
		b.Groups.Put[id] = g
	}
	clear(gm.wanted)
}

// noteWanted takes a station's request for rows. There are such requests only after the store has been restored from a backup.
func (gm *Manager) noteWanted(station city.StationID, groups []city.StationID) {
	for _, id := range groups {
		if _, exists := gm.View.Groups[id]; exists && gm.View.Partial() {
			gm.wanted[id] = append(gm.wanted[id], station)
		}
	}
}

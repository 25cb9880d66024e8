package coordinator

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// recipients returns the stations that a group's row names in any way. Some are repeated.
func recipients(g view.Group) []city.StationID { return append(g.Stations(), g.Watchers...) }

// keepWatchers makes watchers of the stations that the rows in b no longer name, and of those that have asked for a row.
// Such a station may still have the group's log, and needs the row to learn when it may delete it.
func (gm *groupManager) keepWatchers(b *batch) {
	if !gm.view.Partial() {
		return
	}
	for id, stations := range gm.wanted {
		g := gm.row(b, id)
		if len(g.Members) > 0 && slices.ContainsFunc(stations, func(s city.StationID) bool { return !slices.Contains(recipients(g), s) }) {
			put(&b.Groups, id, g)
		}
	}
	for id, g := range b.Groups.Put {
		named := g.Stations()
		g.Watchers = slices.DeleteFunc(append(recipients(gm.view.Groups[id]), gm.wanted[id]...), func(s city.StationID) bool { return slices.Contains(named, s) })
		slices.Sort(g.Watchers)
		if g.Watchers = slices.Compact(g.Watchers); len(g.Watchers) == 0 {
			g.Watchers = nil
		}
		b.Groups.Put[id] = g
	}
	clear(gm.wanted)
}

// noteWanted takes a station's request for rows. There are such requests only after the store has been restored from a backup.
func (gm *groupManager) noteWanted(station city.StationID, groups []city.StationID) {
	for _, id := range groups {
		if _, exists := gm.view.Groups[id]; exists && gm.view.Partial() {
			gm.wanted[id] = append(gm.wanted[id], station)
		}
	}
}

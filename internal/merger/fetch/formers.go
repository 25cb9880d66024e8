package fetch

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/trust"
)

// A station that has left all of a group's logs may have been stolen since, so a merger takes nothing from it.
// If it has the last copies of some frames, the members copy and serve them (station/archive/formers.go).

// MayHave reports whether a node is believed about a group: a station that has a vote in one of its logs, or a merger that relays its frames.
func (f *Fetcher) MayHave(name string, id city.StationID) bool {
	return !f.HadLeft(name, id, 0)
}

// HadLeft reports whether a station has no vote in any log that can make a group's frame of a second.
// A predecessor makes frames until its successor takes over.
func (f *Fetcher) HadLeft(name string, id city.StationID, second reading.Second) bool {
	is := func(s city.StationID) bool { return s.Name() == name }
	for log := range f.view.Groups[id].Logs {
		if (slices.ContainsFunc(log.Members, is) || slices.ContainsFunc(log.Leaving, is)) && (log.Handover == 0 || second < log.Handover) {
			return false
		}
	}
	return trust.RoleOf(name) == view.Station
}

// formersOf returns the stations that are no longer members, but still have a vote in some log.
func formersOf(row view.Group) []city.StationID {
	formers := slices.DeleteFunc(row.Voters(), func(id city.StationID) bool { return slices.Contains(row.Members, id) })
	slices.Sort(formers)
	return slices.Compact(formers)
}

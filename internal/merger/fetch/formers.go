package fetch

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that has left a group still has its frames until then. It may have been stolen, so it is not believed about later seconds.

// leavingMargin allows for frames that are sent before their second is over, and for clocks that differ.
const leavingMargin reading.Second = 5

// noteDepartures records the last second of each station that no longer has a vote in the group.
// It goes by the group's deliveries too, since this merger's clock may be behind.
func (g *group) noteDepartures(now node.Now, row view.Group) {
	last := map[string]reading.Second{}
	for _, id := range slices.Concat(row.Stations(), g.formers) {
		if !row.MayVote(id) {
			last[id.Name()] = cmp.Or(g.lastSeconds[id.Name()], max(reading.SecondOf(now.Wall), g.newest)+leavingMargin)
		}
	}
	g.lastSeconds = last
}

// HadLeft reports whether a station had left a group before a second.
func (f *Fetcher) HadLeft(name string, id city.StationID, second reading.Second) bool {
	g := f.groups[id]
	if g == nil {
		return false
	}
	if last, left := g.lastSeconds[name]; !left || second <= last {
		return false
	}
	for log := range f.view.Groups[id].Logs {
		// A predecessor makes frames until its successor takes over.
		member := slices.ContainsFunc(slices.Concat(log.Members, log.Leaving), func(s city.StationID) bool { return s.Name() == name })
		if member && (log.Handover == 0 || second < log.Handover) {
			return false
		}
	}
	return true
}

package groups

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A coordinator's lease lets a destination keep a home's slots beyond what that has granted (station/transfers/lease.go).
// It must stop before any log that the next leader starts without knowing of it. That log goes by the clocks of the home's members,
// or by the cluster's time. So the lease names the earlier of the two, and a destination whose clocks are ahead gains nothing by them.

// listHomes notes for each station the groups that have transferred slots to one of its own.
func (gm *Manager) listHomes() {
	clear(gm.homes)
	for _, home := range slices.Sorted(maps.Keys(gm.View.Groups)) {
		for _, destination := range gm.View.Groups[home].Destinations {
			for _, station := range gm.View.Groups[destination].Stations() {
				if !slices.Contains(gm.homes[station], home) {
					gm.homes[station] = append(gm.homes[station], home)
				}
			}
		}
	}
}

// homeTimes returns the seconds for a station's lease. It leaves out a home of which too few members have been heard in this term.
func (gm *Manager) homeTimes(now node.Now, station city.StationID) (times []wire.HomeTime) {
	for _, home := range gm.homes[station] {
		clocks := gm.Registry.LastClocks(now, gm.View.Groups[home].Members)
		if slices.Sort(clocks); len(clocks) >= 2 {
			clock := min(clocks[(len(clocks)-1)/2], gm.Clock.Millis(now))
			times = append(times, wire.HomeTime{Home: home, Second: reading.SecondOf(clock)})
		}
	}
	return times
}

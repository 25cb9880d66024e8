package sim_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
)

// darken takes the power from one in so many stations: those in the west, or any. With no operator, every group that has a member left must
// save again in time, and queries must be registered meanwhile. The stations then return, so no second may stay incomplete.
func (c *cluster) darken(oneIn int) {
	c.warmUp()
	stations := slices.Clone(c.city.Stations)
	if c.Chance(0.5) {
		slices.SortFunc(stations, func(a, b city.Station) int { return cmp.Compare(a.Lon, b.Lon) })
	}
	var dark []*machine
	for _, station := range stations[:len(stations)/oneIn] {
		dark = append(dark, c.machine(station.ID.Name()))
	}
	survivors := slices.DeleteFunc(slices.Sorted(maps.Keys(c.view.Groups)), func(id city.StationID) bool {
		return !slices.ContainsFunc(c.view.Groups[id].Members, func(s city.StationID) bool { return !slices.Contains(dark, c.machine(s.Name())) })
	})
	if c.Chance(0.3) {
		dark = append(dark, c.leader())
	}
	c.announce("%v lose power together", names(dark...))
	c.powerOff(dark...)
	since := c.Elapsed()
	c.Run(5 * s)
	q := c.create(c.drawQuery(), 0)
	stalled := func() []city.StationID { // An epoch reports the second before its first as sealed.
		return slices.DeleteFunc(slices.Clone(survivors), func(id city.StationID) bool {
			return c.sealed[id] >= max(c.newestSealed()-2, c.first[id])
		})
	}
	if !c.await(takeoverLimit-5*s, func() bool { return len(stalled()) == 0 }) {
		c.violation("groups %v have a survivor, and save nothing after %v", stalled(), takeoverLimit)
	}
	c.tally[fmt.Sprintf("seeds in which all survivors save within %2.0f s", ((c.Elapsed()-since)/(2*s)*2*s+2*s).Seconds())]++
	c.Run(c.Between(5*s, 40*s))
	if q.acked == nil {
		c.violation("a query is not registered while %d stations are dark", len(dark))
	}
	for _, m := range dark {
		c.later(c.Between(0, 10*s), func() { c.start(m) })
	}
}

func TestEveryGroupWithASurvivorRidesOutADistrictsOutage(t *testing.T) {
	t.Parallel()
	for name, oneIn := range map[string]int{"a third": 3, "a half": 2} {
		t.Run(name, func(t *testing.T) {
			checkSeeds(t, 24, func(c *cluster) {
				c.usePartialViewsWith(9)
				if c.seed%2 == 0 {
					c.neighbourhood = 0
				}
				c.runScenario(func(c *cluster) { c.darken(oneIn) })
			}, nil)
		})
	}
}

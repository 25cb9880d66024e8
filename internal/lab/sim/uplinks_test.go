package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
)

// cutPowerOnNarrowUplinks has a city with a late_s and uplinks of 2 Mbit/s save 4,000 readings a second for a time, and lose power for 25 s.
func (c *cluster) cutPowerOnNarrowUplinks(after, healthyWithin time.Duration, meanwhile func()) {
	c.noTags = true // The times allowed are for so many bytes, and tags would add a third.
	c.changeCity(keepAnHour)
	c.useLate(20)
	for _, m := range c.all(view.Station) {
		m.capacity = 1e9
		m.SetUplink(250_000)
	}
	c.settle()
	c.Every(100*ms, func() {
		for range 4 {
			c.emit(grid.Cell(c.Random.IntN(c.city.Grid.Cells())), 100)
		}
	})
	c.Run(after)
	start := c.powerOff(c.machines...)
	meanwhile()
	c.Run(25 * s)
	start()
	c.Run(2 * s)
	if !c.await(healthyWithin-2*s, func() bool { return c.unhealthy() == nil }) {
		c.violation("%v after the power came back, %v", healthyWithin, c.unhealthy())
	}
}

func TestStationsOnNarrowUplinksAreHealthyInTimeAfterAPowerCut(t *testing.T) {
	long.Only(t, "it simulates half a million readings")
	t.Parallel()
	checkOneSeed(t, func(c *cluster) { c.cutPowerOnNarrowUplinks(2*time.Minute, 90*s, func() {}) })
}

func TestAnEmptiedStationOnNarrowUplinksIsHealthyWithinMinutes(t *testing.T) {
	long.Only(t, "it simulates two million readings")
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		c.cutPowerOnNarrowUplinks(8*time.Minute, 150*s, func() { c.firstMembers()[0].disk.Wipe() })
	})
}

package sim_test

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// usePartialViews enlarges a city that has not started yet, and lets each station hear of as little of it as possible.
func (c *cluster) usePartialViews() { c.usePartialViewsWith(6) }

func (c *cluster) usePartialViewsWith(moreStations int) {
	f := c.city.File
	for range moreStations {
		m := c.add(view.Station)
		c.After(c.Between(0, 500*ms), func() { c.start(m) })
		f.Stations = append(f.Stations, city.Station{ID: m.self.Station, Lon: west + side*c.Random.Float64(), Lat: south + side*c.Random.Float64()})
	}
	var err error
	c.city, err = city.New(f)
	must(err)
	c.neighbourhood = 1
	c.logf("there are %d stations, with partial views", len(f.Stations))
}

func TestThePromisesHoldWithPartialViews(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 30, func(c *cluster) {
		c.usePartialViews()
		c.runSeed()
	}, []string{"slot transfers", "coordinator: changing a group"})
}

func TestRaisesOfLateSReachStationsWithPartialViews(t *testing.T) {
	long.Only(t, "its cities are large")
	t.Parallel()
	checkSeeds(t, 8, func(c *cluster) {
		c.usePartialViews()
		c.useLate(2)
		c.raiseLate([]int{5, 12}, 3*s)
		c.runSeed()
	}, []string{"raises of late_s"})
}

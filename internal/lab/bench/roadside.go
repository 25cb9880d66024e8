package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// In the roadside profile a tenth of the stations die for good, one by one. Then the western third of the city loses power, and later returns.
const (
	// These are percentages of the run.
	deathsFrom, deathsUntil = 10, 20
	darkFrom, darkUntil     = 35, 75

	// A station that fails is frozen for so long before it is killed, since a machine without power closes no connection.
	failsSilentlyFor = 10 * time.Second
	// bootSpread is how much sooner one machine boots than another.
	bootSpread = 5 * time.Second
)

// district returns the indexes of the stations that lose power together.
func district(c *city.City) map[int]bool {
	fromWest := make([]int, len(c.Stations))
	for i := range fromWest {
		fromWest[i] = i
	}
	slices.SortStableFunc(fromWest, func(a, b int) int { return cmp.Compare(c.Stations[a].Lon, c.Stations[b].Lon) })
	dark := map[int]bool{}
	for _, i := range fromWest[:len(fromWest)/3] {
		dark[i] = true
	}
	return dark
}

// districtBox returns the strip of the city that has the cells of those stations.
func districtBox(c *city.City) grid.Box {
	box := c.Grid.Box
	box.Max.X = box.Min.X
	for i := range district(c) {
		for _, cell := range c.CellsOf(c.Stations[i].ID) {
			box.Max.X = max(box.Max.X, c.Grid.Bounds(cell).Max.X)
		}
	}
	return box
}

// failCabinets injects the profile's faults, and returns the stations that are to stay dead.
func failCabinets(ctx context.Context, running *cluster.Cluster, c *city.City, p Profile, start reading.Second) (dead []string, note string, err error) {
	at := func(percent float64) time.Time {
		return time.UnixMilli(start.Millis() + int64(percent*10*float64(p.Seconds)))
	}
	random := rand.New(rand.NewPCG(p.Seed, 51))
	dark := district(c)
	var faults errgroup.Group
	for n, i := range random.Perm(len(c.Stations)) {
		name := c.Stations[i].ID.Name()
		fail := func(from, until time.Time) {
			load.SleepUntil(ctx, from)
			running.Signal(name, syscall.SIGSTOP)
			load.SleepUntil(ctx, from.Add(min(failsSilentlyFor, until.Sub(from))))
			running.Kill(name)
		}
		switch chance := random.Float64(); {
		case n < len(c.Stations)/10:
			dead = append(dead, name)
			faults.Go(func() error {
				fail(at(deathsFrom+chance*(deathsUntil-deathsFrom)), at(100))
				return nil
			})
		case dark[i]:
			faults.Go(func() error {
				fail(at(darkFrom), at(darkUntil))
				if !load.SleepUntil(ctx, at(darkUntil).Add(time.Duration(chance*float64(bootSpread)))) {
					return ctx.Err()
				}
				return running.Restart(name)
			})
		}
	}
	note = fmt.Sprintf("%d stations died between seconds %d and %d, and the western %d were dark from second %d to %d",
		len(dead), p.Seconds*deathsFrom/100, p.Seconds*deathsUntil/100, len(dark), p.Seconds*darkFrom/100, p.Seconds*darkUntil/100)
	return dead, note, faults.Wait()
}

// unsavedOutsideDistrict is the part of the readings that were not saved, among those that are heard where the power stays on.
func unsavedOutsideDistrict(sent *Sent, c *city.City) float64 {
	dark := district(c)
	var outside Heard
	for station, heard := range sent.ByStation {
		if !dark[station] {
			outside = outside.plus(heard)
		}
	}
	return ratio(outside.Offered-outside.Saved, outside.Offered)
}

package sim_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// These runs have the long failures of a city's cabinets, with the settings that a cluster has by default, and 20 ms each way to the centre.

var cabinetCount = flag.Int("stations", 0, "how many stations the roadside scenarios have")

// useCabinets enlarges a city that has not started yet.
func (c *cluster) useCabinets(stations int) {
	stations = cmp.Or(*cabinetCount, stations)
	c.city.File = city.File{BBox: c.city.BBox, Stations: c.city.Stations, CellM: math.Round(1200 / math.Sqrt(float64(stations)))}
	c.usePartialViewsWith(stations - len(c.city.Stations))
	c.neighbourhood, c.replaceAfter, c.asDeployed = min(32, stations/6), 30*s, true
	for _, m := range c.all(view.Station) {
		m.capacity = 6000
	}
	c.Impair(sim.Around(names(c.all(view.Coordinator, view.Merger, view.Gateway)...)...), sim.Conditions{Delay: 20 * ms})
}

// district returns the third of the stations that are nearest to the western or the southern edge.
func (c *cluster) district() (stations []*machine) {
	fromEdge := pick(c, func(a, b city.Station) int { return cmp.Compare(a.Lon, b.Lon) }, func(a, b city.Station) int { return cmp.Compare(a.Lat, b.Lat) })
	for _, station := range slices.SortedFunc(slices.Values(c.city.Stations), fromEdge)[:len(c.city.Stations)/3] {
		stations = append(stations, c.machine(station.ID.Name()))
	}
	return stations
}

// watchStops requires every group to save again within takeoverLimit, as long as one of the stations that last kept it runs.
func (c *cluster) watchStops() {
	since, keepers := map[city.StationID]time.Duration{}, map[city.StationID][]city.StationID{}
	c.Every(s, func() {
		for _, id := range slices.Sorted(maps.Keys(c.view.Groups)) {
			switch {
			case c.sealed[id] >= max(c.newestSealed()-2, c.first[id]):
				since[id], keepers[id] = c.Elapsed(), c.seated[id]
			case c.healed || !slices.ContainsFunc(keepers[id], func(id city.StationID) bool { return c.Host(id.Name()).Running() }):
				since[id] = c.Elapsed()
			case c.Elapsed()-since[id] > takeoverLimit:
				c.violation("group %d has a survivor, and saves nothing after %v", id, takeoverLimit)
			default:
				c.tally["seconds in which a group with a survivor saves nothing"]++
			}
		}
	})
}

// repairs returns how many groups have had their seats changed, and how many epochs have followed another.
func (c *cluster) repairs() (moves, epochs int) {
	return c.tally["coordinator: changing a group"], c.tally["coordinator: handing over an epoch"] + c.tally["coordinator: opening an epoch"]
}

// phase runs one part of a scenario, which may cause only so many changes of seats and so many epochs for the mean group.
func (c *cluster) phase(name string, mostMoves, mostEpochs float64, run func()) {
	c.logf("%s", name)
	movesBefore, epochsBefore := c.repairs()
	run()
	moves, epochs := c.repairs()
	moves, epochs = moves-movesBefore, epochs-epochsBefore
	c.tally["seats moved: "+name] += moves
	c.tally["epochs begun: "+name] += epochs
	if groups := float64(len(c.view.Groups)); float64(moves) > mostMoves*groups || float64(epochs) > mostEpochs*groups {
		c.violation("%s: %.0f groups have had %d changes of seats, and %d epochs", name, groups, moves, epochs)
	}
}

// expectOnlyTheStoppedToSuffer requires answers on time to every query that needs no group with two members among some stations.
func (c *cluster) expectOnlyTheStoppedToSuffer(lost []*machine) {
	isLost := func(id city.StationID) bool {
		return c.machine(id.Name()).lost || slices.Contains(lost, c.machine(id.Name()))
	}
	stopped := slices.DeleteFunc(slices.Sorted(maps.Keys(c.view.Groups)), func(id city.StationID) bool {
		return len(slices.DeleteFunc(slices.Clone(c.seated[id]), isLost)) >= 2
	})
	c.tally["groups that lose two members"] += len(stopped)
	c.promptFrom, c.promptWithin = c.Millis(), 1500*ms
	c.mayBeIncomplete = func(q *query) bool {
		_, needs := c.fractionOf(c.footprintOf(q), stopped...)
		return needs
	}
}

func (c *cluster) failingCabinets() {
	c.Run(2 * s)
	c.steady()
	c.watchStops()
	for range 10 {
		c.create(c.drawQuery(), 0)
	}
	c.Run(10 * s)
	stations := c.all(view.Station)
	c.phase("a tenth die", 0.5, 1, func() {
		for _, i := range c.Random.Perm(len(stations))[:len(stations)/10] {
			c.After(c.Between(0, 30*s), func() {
				c.announce("%s dies for good", stations[i].Name)
				c.powerOff(stations[i])
				stations[i].lost = true
			})
		}
		c.Run(75 * s)
	})
	dark := c.district()
	c.expectOnlyTheStoppedToSuffer(dark)
	c.phase("a third are dark", 1.5, 2.5, func() {
		c.powerOff(dark...)
		c.Run(120 * s)
	})
	c.phase("they return", 1.5, 2.5, func() {
		for _, m := range dark {
			c.later(c.Between(0, 5*s), func() { c.start(m) })
		}
		c.Run(60 * s)
	})
	c.mayBeIncomplete, c.promptFrom = nil, 0
}

func TestACityRidesOutDeadCabinetsAndThenADarkDistrict(t *testing.T) {
	long.Only(t, "its cities are large")
	t.Parallel()
	checkSeeds(t, 2, func(c *cluster) {
		c.useCabinets(60)
		c.runScenario((*cluster).failingCabinets)
	}, nil)
}

// hearOnce has every station hear vehicles that never send a reading again, on its own roads and its neighbours'.
func (c *cluster) hearOnce(until time.Duration) {
	for _, m := range c.all(view.Station) {
		cells := slices.Clone(c.city.CellsOf(m.self.Station))
		for _, id := range c.city.Nearest(m.self.Station, 2) {
			cells = append(cells, c.city.CellsOf(id)...)
		}
		c.Every(c.Between(700*ms, 1300*ms), func() {
			if c.Elapsed() > until || len(cells) == 0 {
				return
			}
			r := reading.Reading{Vehicle: 5000 + c.Random.Uint64N(5000), Time: c.Millis(), Position: c.pointIn(pick(c, cells...)), Speed: 1389}
			m.Do(func(now node.Now) {
				c.After(time.Duration(c.longestDelay+4)*s, func() { c.demandSaved(m, r) })
				c.record.Ack(r, reading.Unknown)
				c.sent, c.fates[r] = append(c.sent, r), &fate{sentMS: c.Millis()}
				m.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
					c.noteAck(m, r, statuses[0])
					c.tally["heard once, and called "+statuses[0].Plain().String()]++
				})
			})
		})
	}
}

// demandSaved asks about a reading that is too late to be saved now.
func (c *cluster) demandSaved(m *machine, r reading.Reading) {
	m.Do(func(now node.Now) {
		m.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
			c.takeLastAcks(m, []reading.Reading{r}, statuses)
			if statuses[0].Plain() != reading.Saved {
				c.violation("%s heard a reading of %s, which is %v in the end", m.Name, c.placeOf(r), statuses[0])
			}
		})
	})
}

// cutNowAndThen keeps cutting some stations off from all other nodes, for a while.
func (c *cluster) cutNowAndThen(until time.Duration, up, down [2]time.Duration, stations ...*machine) {
	c.later(c.Between(up[0], up[1]), func() {
		if c.Elapsed() < until {
			heal := c.Impair(sim.Around(names(stations...)...), sim.Conditions{Cut: true})
			c.logf("%v are cut off", names(stations...))
			c.later(c.Between(down[0], down[1]), func() {
				heal()
				c.logf("%v are back", names(stations...))
				c.cutNowAndThen(until, up, down, stations...)
			})
		}
	})
}

const troubleSpan = 5 * time.Minute

var troublesOfADistrict = map[string]func(*cluster){
	"each link flaps": func(c *cluster) {
		for _, m := range c.district() {
			c.cutNowAndThen(c.Elapsed()+troubleSpan, [2]time.Duration{3 * s, 20 * s}, [2]time.Duration{s, 8 * s}, m)
		}
	},
	"the backhaul flaps": func(c *cluster) {
		c.cutNowAndThen(c.Elapsed()+troubleSpan, [2]time.Duration{5 * s, 15 * s}, [2]time.Duration{2 * s, 15 * s}, c.district()...)
	},
	"the backhaul flaps slowly": func(c *cluster) {
		c.cutNowAndThen(c.Elapsed()+troubleSpan, [2]time.Duration{15 * s, 25 * s}, [2]time.Duration{35 * s, 45 * s}, c.district()...)
	},
	"the backhaul is cut": func(c *cluster) {
		c.later(troubleSpan, c.Impair(sim.Around(names(c.district()...)...), sim.Conditions{Cut: true}))
	},
}

func TestWithLateSADistrictLosesNoReadingThatAStationHeard(t *testing.T) {
	long.Only(t, "its faults last for minutes")
	t.Parallel()
	for name, trouble := range troublesOfADistrict {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkSeeds(t, 1, func(c *cluster) {
				c.useCabinets(24)
				c.useLate(360)
				c.runScenario(func(c *cluster) {
					c.Run(2 * s)
					c.steady()
					c.hearOnce(c.Elapsed() + troubleSpan + 20*s)
					c.Run(5 * s)
					trouble(c)
					c.phase(name+", at first", 4, 16, func() { c.Run(troubleSpan - 2*time.Minute) })
					c.phase(name+", for its last two minutes", 0.25, 1, func() { c.Run(2 * time.Minute) })
					c.phase(name+", afterwards", 1.5, 2.5, func() { c.Run(90 * s) })
					c.Run(time.Duration(c.longestDelay-50) * s)
				})
			}, nil)
		})
	}
}

func (c *cluster) placeOf(r reading.Reading) string {
	cell, _, _ := c.city.Grid.Locate(r.Position)
	return fmt.Sprintf("%.3f in group %d", at(r.Time), c.city.Shard(cell))
}

package sim_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A road is one cell of an otherwise empty city, with a query over it.
type road struct {
	*cluster
	cell    grid.Cell
	query   *query
	leader  *machine
	distant *machine // in the view of none of the group's members
}

// roadOfALargeCity starts a city with partial views, and chooses a road.
func (c *cluster) roadOfALargeCity() *road {
	c.usePartialViewsWith(24)
	c.replaceAfter = 90 * s
	c.settle()
	return c.roadFarFrom(c.all(view.Station)...)
}

const noDistantStation = "no station is distant from any group"

// roadFarFrom chooses a road to whose group one of some stations is distant. If the city has none, checkOneSeed draws another.
func (c *cluster) roadFarFrom(stations ...*machine) *road {
	for cell := range grid.Cell(c.city.Grid.Cells()) {
		home := c.city.Home(cell)
		for _, m := range stations {
			knows := func(id city.StationID) bool { return c.machine(id.Name()).Knows(m.Name) }
			if slices.ContainsFunc(c.view.Groups[home].Members, knows) {
				continue
			}
			return c.roadIn(cell, m)
		}
	}
	panic(noDistantStation)
}

func (c *cluster) roadIn(cell grid.Cell, distant *machine) *road {
	box := c.city.Grid.Bounds(cell)
	middle := grid.Box{Min: grid.Point{X: box.Min.X + 10, Y: box.Min.Y + 10}, Max: grid.Point{X: box.Max.X - 10, Y: box.Max.Y - 10}}.Degrees()
	area := api.Box(middle[0], middle[1], middle[2], middle[3])
	c.subscribe()
	q := c.create(api.Query{Area: area, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, 0)
	return &road{cluster: c, cell: cell, query: q, leader: c.machine(c.city.Home(cell).Name()), distant: distant}
}

// feed offers readings to a station, whose senders can reach no other.
func (r *road) feed(station *machine, readings int) {
	if !station.Running() {
		return
	}
	batch := make([]reading.Reading, readings)
	for i := range batch {
		batch[i] = reading.Reading{Vehicle: r.Random.Uint64(), Time: r.Millis(), Position: r.pointIn(r.cell)}
		r.record.Ack(batch[i], reading.Unknown)
	}
	r.send(station, batch, false)
}

// expect requires the road to be wholly observed, or not, for a span that begins after a delay.
func (r *road) expect(observed bool, after, span time.Duration) {
	r.Run(after)
	for range span / s {
		if r.Run(s); (r.query.observed == 1) != observed {
			r.violation("%.3f of the road is observed", r.query.observed)
		}
	}
}

func (r *road) changeLeader() { r.inject(crash, r.leader, 3*s) }

func TestWhatADistantStationStrandsIsUnobservedUntilItIsBackOrReplaced(t *testing.T) {
	t.Parallel()
	feeds := map[string]func(*road){
		"a polled feed": func(r *road) { r.feed(r.distant, 50) },
		"senders beside others": func(r *road) {
			other := r.machine(r.view.Groups[r.leader.self.Station].Members[1].Name())
			r.Every(100*ms, func() {
				r.feed(r.distant, 3)
				r.feed(other, 1)
			})
		},
	}
	losses := map[string]func(*road){
		"under one leader":         func(r *road) { r.distant.Kill() },
		"after a change of leader": func(r *road) { r.changeLeader(); r.expect(true, 20*s, 15*s); r.distant.Kill() },
		"with the leader":          func(r *road) { r.distant.Kill(); r.changeLeader() },
		"before the leader":        func(r *road) { r.distant.Kill(); r.Run(20 * s); r.changeLeader(); r.expect(false, 0, 15*s) },
	}
	ends := map[string]func(*road){
		"back":     func(r *road) { r.start(r.distant) },
		"replaced": func(r *road) { r.Run(r.replaceAfter) },
	}
	for feed, begin := range feeds {
		for loss, lose := range losses {
			for end, heal := range ends {
				t.Run(feed+", "+loss+", "+end, func(t *testing.T) {
					checkRoads(t, func(r *road) {
						begin(r)
						r.expect(true, 10*s, 5*s)
						lose(r)
						r.expect(false, 30*s, 10*s)
						heal(r)
						r.expect(true, 10*s, 5*s)
						r.changeLeader()
						r.expect(true, 10*s, 20*s)
					})
				})
			}
		}
	}
}

func TestARoadThatLostAllItsSendersIsUnobservedUntilTheirDistantStationIsForgotten(t *testing.T) {
	t.Parallel()
	checkRoads(t, func(r *road) {
		r.Every(100*ms, func() { r.feed(r.distant, 3) })
		r.expect(true, 10*s, 5*s)
		r.distant.Kill()
		r.expect(false, 10*s, r.replaceAfter+10*s)
		r.changeLeader()
		r.expect(false, 0, 30*s)
		r.forget([]*machine{r.distant})
		r.expect(true, 10*s, 20*s)
	})
}

func TestARoadIsObservedOnceASpareThatFedItAndNeverHadAGroupIsForgotten(t *testing.T) {
	t.Parallel()
	checkRoads(t, func(r *road) {
		spare := r.add(view.Station)
		r.Tap = func(from, to string, m wire.Message) {
			if f, ok := m.(*wire.Forward); ok && from == spare.Name && len(f.Batches) > 0 {
				r.After(0, spare.Kill)
			}
			r.observe(from, to, m)
		}
		r.start(spare)
		r.Every(10*ms, func() { r.feed(spare, 1) })
		r.Run(30 * s)
		if _, has := r.view.Groups[spare.self.Station]; has || spare.Running() {
			r.violation("the spare did not feed the road before it had a group")
		}
		r.forget([]*machine{spare})
		r.expect(true, 10*s, 20*s)
	})
}

func TestARoadIsObservedIfItsSendersStationIsForgottenWhileItHasNoLeader(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		c.replaceAfter = 20 * s
		c.settle()
		c.addSpares()
		stations := c.all(view.Station)
		r := c.roadIn(0, stations[len(stations)-1])
		r.Every(100*ms, func() { r.feed(r.distant, 3) })
		r.expect(true, 10*s, 5*s)
		r.distant.Kill()
		r.expect(false, 10*s, r.replaceAfter+20*s)
		for _, id := range c.view.Groups[r.leader.self.Station].Members {
			r.After(4*s, func() { r.inject(crash, c.machine(id.Name()), 3*s) })
		}
		r.forget([]*machine{r.distant})
		r.expect(true, 20*s, 20*s)
	})
}

func TestAMergerThatHasNotHeardOfANewStationDoesNotHideWhatThatStrands(t *testing.T) {
	t.Parallel()
	checkRoads(t, func(r *road) {
		r.cutFromCoordinators(r.all(view.Merger)[0])
		r.addFeeder().Kill()
		r.expect(false, 10*s, 20*s)
	})
}

func TestALeaderThatHasNotHeardOfANewStationDoesNotHideWhatThatStrands(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		c.replaceAfter = 90 * s
		c.settle()
		c.addSpares()
		r := c.roadIn(0, nil)
		for _, id := range c.view.Groups[r.leader.self.Station].Members[1:] {
			c.cutFromCoordinators(c.machine(id.Name()))
		}
		r.addFeeder().Kill()
		r.expect(false, 5*s, 5*s)
		r.changeLeader()
		r.expect(false, 10*s, 20*s)
	})
}

// The merger's view has the station's group, from the city file, but not the station, as if that had been forgotten.
func TestAMergerThatMissedAStationsFirstJoinDoesNotHideWhatThatStrands(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		c.usePartialViewsWith(24)
		c.replaceAfter = 5 * time.Minute
		late := c.machines[len(c.machines)-1]
		late.retired = true
		c.Run(20 * s)
		c.cutFromCoordinators(c.all(view.Merger)[0])
		late.retired = false
		c.start(late)
		c.Run(20 * s)
		r := c.roadFarFrom(late)
		r.Every(100*ms, func() { r.feed(late, 3) })
		r.expect(true, 15*s, 5*s)
		late.Kill()
		r.expect(false, 10*s, 20*s)
	})
}

// The station has no seat in the leader's view, as if it had been replaced.
func TestALeaderThatHasNotHeardOfANewStationDoesNotTakeItToBeReplaced(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		c.replaceAfter = 90 * s
		c.settle()
		c.addSpares()
		r := c.roadIn(0, nil)
		c.cutFromCoordinators(r.leader)
		r.Every(100*ms, func() { r.feed(r.leader, 1) })
		r.addFeeder().Kill()
		r.expect(false, 5*s, 25*s)
	})
}

func (c *cluster) cutFromCoordinators(m *machine) {
	for _, coordinator := range c.all(view.Coordinator) {
		c.Impair(sim.Across(m.Name, coordinator.Name), sim.Conditions{Cut: true})
	}
}

// addFeeder starts a new station, through which all of the road's readings come.
func (r *road) addFeeder() *machine {
	spare := r.add(view.Station)
	r.start(spare)
	r.Run(10 * s)
	r.Every(100*ms, func() { r.feed(spare, 3) })
	r.Run(15 * s)
	return spare
}

func checkRoads(t *testing.T, scenario func(*road)) {
	checkOneSeed(t, func(c *cluster) { scenario(c.roadOfALargeCity()) })
}

// checkOneSeed runs more if the flags ask for them.
func checkOneSeed(t *testing.T, run func(*cluster)) {
	const maxDraws, otherSeeds = 50, 1 << 32
	simulateAll(*firstSeed, seeds(1, 1), run, func(seed uint64, c *cluster) bool {
		for draws := 1; draws < maxDraws && strings.Contains(c.violated, noDistantStation); draws++ {
			seed += otherSeeds
			c = simulateWith(seed, run)
		}
		if c.violated != "" {
			t.Errorf("seed %d: %s\n%s", seed, c.violated, strings.Join(c.lines, "\n"))
		}
		return !t.Failed()
	})
}

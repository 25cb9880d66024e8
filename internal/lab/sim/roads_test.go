package sim_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A road is one cell of an otherwise empty city, with a query over it.
type road struct {
	*cluster
	area  api.Query
	query *query
	home  *machine
}

func (c *cluster) roadOfALargeCity() *road {
	c.usePartialViewsWith(24)
	return c.roadOfASmallCity()
}

func (c *cluster) roadOfASmallCity() *road {
	c.replaceAfter = 40 * s
	c.settle()
	c.addSpares()
	box := c.city.Grid.Bounds(0)
	middle := grid.Box{Min: grid.Point{X: box.Min.X + 10, Y: box.Min.Y + 10}, Max: grid.Point{X: box.Max.X - 10, Y: box.Max.Y - 10}}.Degrees()
	r := &road{cluster: c, home: c.machine(c.city.Shard(0).Name())}
	r.area = api.Query{Area: api.Box(middle[0], middle[1], middle[2], middle[3]), Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}
	c.subscribe()
	r.query = c.create(r.area, 0)
	return r
}

// members returns the stations that keep the road's log.
func (r *road) members() (machines []*machine) {
	for _, id := range r.view.Groups[r.home.self.Station].Members {
		machines = append(machines, r.machine(id.Name()))
	}
	return machines
}

// feed offers readings of some age to a station, whose senders can reach no other and send nothing twice.
func (r *road) feed(station *machine, readings int, age time.Duration, told func(reading.Second, reading.Status)) {
	batch := make([]reading.Reading, readings)
	for i := range batch {
		batch[i] = reading.Reading{Vehicle: r.Random.Uint64(), Time: r.Millis() - age.Milliseconds(), Position: r.pointIn(0)}
		r.record.Ack(batch[i], reading.Unknown)
	}
	station.Do(func(now node.Now) {
		station.station.Offer(now, batch, func(statuses []reading.Status) {
			for i, status := range statuses {
				r.record.Ack(batch[i], status)
				if told != nil {
					told(batch[i].Second(), status)
				}
			}
		})
	})
}

// expect requires something of the road's answers, for a span that begins after a delay.
func (r *road) expect(what string, after, span time.Duration, holds func(a *api.Answer) bool) {
	r.Run(after)
	for range span / s {
		r.Run(s)
		if !holds(&r.query.last) {
			r.violation("%s, and the answer is %+v", what, r.query.last)
		}
	}
}

func (r *road) expectSilent(stations int, after, span time.Duration) {
	r.expect(fmt.Sprint(stations, " stations are silent"), after, span, func(a *api.Answer) bool { return a.SilentStations == stations })
}

func (r *road) restartMembers() {
	for _, m := range r.members() {
		if m.Running() {
			r.inject(crash, m, s)
			r.Run(12 * s)
		}
	}
}

func TestARoadsStationIsSilentUntilItIsBackOrForgotten(t *testing.T) {
	long.Only(t, "it simulates a large city")
	t.Parallel()
	cities := map[string]func(*cluster) *road{"a large city": (*cluster).roadOfALargeCity, "a small city": (*cluster).roadOfASmallCity}
	ends := map[string]func(*road){
		"back":      func(r *road) { r.start(r.home) },
		"forgotten": func(r *road) { r.forget([]*machine{r.home}) },
		"forgotten while its group has no leader": func(r *road) {
			for _, m := range r.members() {
				r.After(4*s, func() { r.inject(crash, m, 3*s) })
			}
			r.forget([]*machine{r.home})
			r.Run(10 * s)
		},
	}
	for size, begin := range cities {
		for end, heal := range ends {
			t.Run(size+", "+end, func(t *testing.T) {
				checkOneSeed(t, func(c *cluster) {
					r := begin(c)
					neighbour := r.members()[1]
					r.Every(100*ms, func() {
						r.feed(r.home, 19, 0, nil)
						r.feed(neighbour, 1, 0, nil)
					})
					r.expectSilent(0, 5*s, 5*s)
					r.home.Kill()
					r.expectSilent(1, 4*s, r.replaceAfter+20*s)
					if slices.Contains(r.members(), r.home) {
						r.violation("%s has not been replaced", r.home.Name)
					}
					r.restartMembers()
					r.expectSilent(1, 0, 5*s)
					heal(r)
					r.expectSilent(0, 10*s, 5*s)
					r.restartMembers()
					r.expectSilent(0, 10*s, 5*s)
				})
			})
		}
	}
}

func TestALateFeedLowersObservedOnlyWhereItOutnumbersWhatIsSaved(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		r := c.roadOfALargeCity()
		stations := c.all(view.Station)
		onTime := 0
		r.Run(20 * s)
		r.Every(100*ms, func() {
			r.feed(pick(c, stations...), 3, c.Between(5*s, 15*s), nil)
			r.feed(r.home, onTime, 0, nil)
		})
		for _, phase := range []struct {
			onTime      int
			least, most float64
		}{{0, 0, 0}, {1, 0.15, 0.4}, {10, 1, 1}} {
			onTime = phase.onTime
			r.expect(fmt.Sprint(10*onTime, " a second are on time, and 30 late"), 5*s, 10*s, func(a *api.Answer) bool {
				return phase.least <= a.Observed && a.Observed <= phase.most && 15 <= a.Refused && a.Refused <= 45
			})
		}
	})
}

// A box without a clock battery starts at the time at which it stopped, or in 1970.
func TestStationsThatStartWithSlowClocksHideNoOutage(t *testing.T) {
	t.Parallel()
	const outage = 20 * s
	for name, test := range map[string]struct {
		off    func(*road) []*machine
		behind time.Duration
	}{
		"two members":            {func(r *road) []*machine { return r.members()[1:] }, outage},
		"two members, by years":  {func(r *road) []*machine { return r.members()[1:] }, 50 * 365 * 24 * time.Hour},
		"a group":                {(*road).members, outage},
		"all stations":           {func(r *road) []*machine { return r.all(view.Station) }, outage},
		"everything with a plug": {func(r *road) []*machine { return r.machines }, outage},
	} {
		t.Run(name, func(t *testing.T) {
			checkOneSeed(t, func(c *cluster) {
				r := c.roadOfASmallCity()
				lost := map[reading.Second]int{}
				r.Every(100*ms, func() {
					lost[r.Second()]++
					r.feed(r.home, 1, 0, func(second reading.Second, status reading.Status) {
						if status == reading.Saved {
							lost[second]--
						} else if status == reading.Early {
							r.violation("a reading that is on time is called early")
						}
					})
				})
				r.Run(5 * s)
				began, off := r.Second(), test.off(r)
				start := r.powerOff(off...)
				slow := slices.DeleteFunc(slices.Clone(off), func(m *machine) bool { return m.self.Role != view.Station })
				r.Run(outage)
				setClocks(slow, -test.behind)
				start()
				r.Run(25 * s)
				for _, m := range slow {
					m.Do(func(now node.Now) {
						if err := m.station.Healthy(now); err == nil || !strings.Contains(err.Error(), "clock") {
							r.violation("the health of %s is %v", m.Name, err)
						}
					})
				}
				setClocks(slow, 0)
				ended := r.Second()
				r.expect("the clocks are right again", 15*s, 3*s, func(a *api.Answer) bool { return a.Observed == 1 && a.Count > 0 })
				var questions []*query
				for second := max(began+1, r.Second()+3-reading.Second(r.city.RetentionS)); second < ended; second++ {
					questions = append(questions, r.create(r.area, second+1))
				}
				r.Run(10 * s)
				for _, q := range questions {
					if a := &q.last; a.Status == "" || a.Observed == 1 && a.Refused == 0 && a.SilentStations == 0 && lost[reading.SecondOf(a.StartMS)] > 0 {
						r.violation("%d readings were not saved, and the answer is %+v", lost[reading.SecondOf(a.StartMS)], *a)
					}
				}
			})
		})
	}
}

func TestClocksThatGoWrongAtTheCentreLeaveAllObserved(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		r := c.roadOfASmallCity()
		r.Every(100*ms, func() { r.feed(r.home, 1, 0, nil) })
		setClocks(c.all(view.Coordinator, view.Merger, view.Gateway), time.Hour)
		r.expect("only the centre's clocks are wrong", 3*s, 30*s, func(a *api.Answer) bool { return a.Observed == 1 && a.Count > 0 })
	})
}

func setClocks(machines []*machine, skew time.Duration) {
	for _, m := range machines {
		m.Skew = skew
	}
}

// checkOneSeed runs more if the flags ask for them.
func checkOneSeed(t *testing.T, run func(*cluster)) {
	simulateAll(*firstSeed, seeds(1, 5), run, func(seed uint64, c *cluster) bool {
		if c.violated != "" {
			t.Errorf("seed %d: %s\n%s", seed, c.violated, strings.Join(c.lines, "\n"))
		}
		return !t.Failed()
	})
}

func TestARoadThatAFarStationFeedsIsSilentWhileThatIsDown(t *testing.T) {
	t.Parallel()
	for _, begin := range []func(*cluster) *road{(*cluster).roadOfALargeCity, (*cluster).roadOfASmallCity} {
		checkOneSeed(t, func(c *cluster) {
			r := begin(c)
			far, sending := c.machine(c.city.Shard(grid.Cell(c.city.Grid.Cells()-1)).Name()), true
			r.Every(100*ms, func() {
				if sending {
					r.feed(far, 1, 0, nil)
				}
			})
			r.expectSilent(0, 10*s, 5*s)
			sending = false // The road empties.
			r.expectSilent(0, 0, 20*s)
			far.Kill()
			r.expectSilent(1, 8*s, 20*s)
			r.start(far)
			r.expectSilent(0, 15*s, 5*s)
		})
	}
}

func TestOneDeadStationCountsOnceHoweverManyGroupsItFed(t *testing.T) {
	t.Parallel()
	checkOneSeed(t, func(c *cluster) {
		r := c.roadOfASmallCity()
		all := c.city.Grid.Box.Degrees()
		r.area.Area = api.Box(all[0], all[1], all[2], all[3])
		r.query = c.create(r.area, 0)
		far := c.machine(c.city.Shard(grid.Cell(c.city.Grid.Cells() - 1)).Name())
		r.expectSilent(0, 10*s, s)
		r.feed(far, 1, 0, nil)
		r.Run(s)
		far.Kill()
		r.expectSilent(1, 12*s, 5*s)
	})
}

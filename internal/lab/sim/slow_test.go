package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A slowRun is what became of steady traffic while one station was slow.
type slowRun struct {
	unsaved int
	longest int64 // from a window's end to its answer, in milliseconds
	slow    api.SlowAnswers
}

// runSlow has every station receive readings for its own group and for the next one. At a moment of a second it slows one down.
func runSlow(seed uint64, moment time.Duration, slow func(*cluster, *machine)) (run slowRun) {
	c := newCluster(seed)
	stations := c.all(view.Station)
	for _, m := range stations {
		m.capacity = 1e9 // so that no slots are transferred
	}
	c.subscribe()
	q := c.drawQuery()
	q.Area = everywhere
	q.RefreshS = 1
	c.create(q, 0)
	c.Run(8 * s)
	c.Every(50*ms, func() {
		for i, m := range stations {
			var batch []reading.Reading
			for n := range 20 {
				cells := c.city.CellsOf(city.StationID((i + n%2) % len(stations)))
				if len(cells) == 0 {
					continue
				}
				batch = append(batch, reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis() - c.Random.Int64N(100), Position: c.pointIn(pick(c, cells...))})
				c.record.Ack(batch[len(batch)-1], reading.Unknown)
			}
			m.Do(func(now node.Now) {
				m.station.Offer(now, batch, func(statuses []reading.Status) {
					for n, status := range statuses {
						c.record.Ack(batch[n], status)
						if status != reading.Saved {
							run.unsaved++
						}
					}
				})
			})
		}
	})
	c.Run(4*s + moment) // a leader waits only for a router that has sent to it for three whole seconds
	slow(c, stations[1])
	for end := c.Elapsed() + 4*s; c.Elapsed() < end; c.Run(5 * ms) {
		run.longest = max(run.longest, c.Millis()-(c.subscribers[0].lastOf(c.standing()[0])+1).Millis())
	}
	gateway := c.all(view.Gateway)[0]
	gateway.Do(func(now node.Now) { run.slow = gateway.gateway.SlowAnswers(now) })
	c.Run(s / 2)
	return run
}

func frozenFor(span time.Duration) func(*cluster, *machine) {
	return func(c *cluster, m *machine) {
		m.Pause()
		c.After(span, m.Resume)
	}
}

// atEveryMoment runs a fault at moments throughout a second, and checks how much it adds to the usual latency.
func atEveryMoment(t *testing.T, slow func(*cluster, *machine), mostAdded int64) {
	t.Parallel()
	seed := pairSeeds()[0]
	step := long.Choose(220*ms, 40*ms)
	usual := runSlow(seed, 0, func(*cluster, *machine) {})
	for moment := time.Duration(0); moment < s; moment += step {
		run := runSlow(seed, moment, slow)
		t.Logf("at %v: %d unsaved, %d ms in place of %d", moment, run.unsaved, run.longest, usual.longest)
		if run.unsaved > 0 || run.longest > usual.longest+mostAdded {
			t.Fail()
		}
	}
}

func TestAStationThatFreezesBrieflyCostsNoReadingsAndNoMoreThanThatTime(t *testing.T) {
	atEveryMoment(t, frozenFor(300*ms), 300+30)
}

func TestADiskThatStallsCostsNoReadingsAndLittleTime(t *testing.T) {
	atEveryMoment(t, stallDiskForASecond, 100) // A pair needs both its disks, so it has to switch.
}

func TestADiskThatStallsCostsNeitherReadingsNorTime(t *testing.T) {
	atEveryMoment(t, stallDiskForASecond, 30)
}

func stallDiskForASecond(c *cluster, m *machine) {
	usual := m.WorkTime
	m.WorkTime = s
	c.After(s, func() { m.WorkTime = usual })
}

func TestAStationWhoseMessagesAreSlowCostsNoReadings(t *testing.T) {
	atEveryMoment(t, func(c *cluster, m *machine) {
		c.After(2*s, c.Impair(sim.From(m.Name), sim.Conditions{Delay: 250 * ms}))
	}, 3*250) // forwarding, commit and delivery
}

func TestTheStatusNamesTheStationThatHeldAnswersUp(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*cluster, *machine){
		"station-1 pause":    frozenFor(300 * ms),
		"station-1 election": frozenFor(600 * ms), // A writer that is frozen for so long is replaced.
		"station-1 delivery": func(c *cluster, m *machine) {
			mergers := sim.To(names(c.all(view.Merger)...)...)
			c.After(s, c.Impair(func(from, to string) bool { return from == m.Name && mergers(from, to) }, sim.Conditions{Delay: 200 * ms}))
		},
	}
	for want, slow := range faults {
		offenders := runSlow(pairSeeds()[0], 480*ms, slow).slow.Offenders
		if len(offenders) != 1 || fmt.Sprint(offenders[0].Node, " ", offenders[0].Stage) != want {
			t.Errorf("want %s, got %+v", want, offenders)
		}
	}
}

// stolenCPU lets a machine run for only a moment at a time.
func stolenCPU(c *cluster, m *machine) {
	m.Pause()
	c.After(c.Between(150*ms, 330*ms), func() {
		m.Resume()
		c.After(10*ms, func() { stolenCPU(c, m) })
	})
}

func TestALeaderThatStaysSlowStillHasItsAnswersWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	seed := pairSeeds()[0]
	usual := runSlow(seed, 0, func(*cluster, *machine) {})
	for name, slow := range map[string]func(*cluster, *machine){
		"stolen CPU": stolenCPU,
		"slow link":  func(c *cluster, m *machine) { c.Impair(sim.Around(m.Name), sim.Conditions{Delay: 150 * ms}) },
	} {
		run := runSlow(seed, 0, func(c *cluster, m *machine) {
			slow(c, m)
			c.Run(20 * s)
		})
		t.Logf("%s: %d unsaved, %d ms in place of %d; %+v", name, run.unsaved, run.longest, usual.longest, run.slow.ByStage)
		if run.longest > 2000 {
			t.Fail()
		}
	}
}

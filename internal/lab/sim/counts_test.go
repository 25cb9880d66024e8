package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station"
)

// checkCounts runs a scenario that need not heal, with readings for every station. It then asks about each of the last
// seconds. Answers may be incomplete, but none may be wrong, and no final status or frame may be contradicted.
func checkCounts(t *testing.T, seeds uint64, scenario func(*cluster)) {
	t.Parallel()
	checkSeeds(t, seeds, func(c *cluster) {
		c.Every(250*ms, func() {
			for _, m := range c.all(view.Station) {
				c.offerOnce(m.Do, m.station, c.anyReading())
			}
		})
		scenario(c)
		if c.Elapsed() == 0 {
			return // The scenario does not suit the seed's city.
		}
		c.askAboutEachSecond(c.Second()-65, c.Second()-5)
		c.audit()
		if c.tally["answers: ok"]+c.tally["answers: empty"]+c.tally["answers: incomplete"] == 0 {
			c.violation("no question was answered")
		}
	}, nil)
}

// checkCountsOfEach does that for each of some scenarios.
func checkCountsOfEach(t *testing.T, seeds uint64, scenarios map[string]func(*cluster)) {
	t.Parallel()
	for name, scenario := range scenarios {
		t.Run(name, func(t *testing.T) { checkCounts(t, seeds, scenario) })
	}
}

func (c *cluster) anyReading() reading.Reading {
	return reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis(), Position: c.pointIn(grid.Cell(c.Random.IntN(c.city.Grid.Cells())))}
}

// offerOnce offers a reading to one process of a station, and records its status.
func (c *cluster) offerOnce(inProcess func(func(node.Now)), to *station.Station, r reading.Reading, ifSaved ...func()) {
	inProcess(func(now node.Now) {
		c.record.Ack(r, reading.Unknown)
		to.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
			c.record.Ack(r, statuses[0])
			for _, then := range ifSaved {
				if statuses[0] == reading.Saved {
					then()
				}
			}
		})
	})
}

// ask asks for the exact median of the whole city, in the seconds from one up to an end.
func (c *cluster) ask(from, end reading.Second, patience time.Duration) *query {
	return c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: int(end - from), RefreshS: 1, PatienceS: new(patience.Seconds())}, end)
}

func (c *cluster) askAboutEachSecond(from, end reading.Second) {
	for second := end - 1; second >= from; second-- {
		c.ask(second, second+1, 2*s)
	}
	c.Run(10 * s)
}

// answerAbout asks such a question, and waits for its answer.
func (c *cluster) answerAbout(from, end reading.Second, patience time.Duration) api.Answer {
	q := c.ask(from, end, patience)
	var got []api.Answer
	if !c.await(patience+5*s, func() bool {
		for _, sub := range c.subscribers {
			got = append(got, sub.got[q]...)
		}
		return len(got) > 0
	}) {
		c.violation("the question about the window ending %.0f is not answered", at(end.Millis()))
		return api.Answer{}
	}
	return got[0]
}

// demandComplete requires a complete answer about a second, if that is within the retention.
func (c *cluster) demandComplete(second reading.Second) {
	if int(c.Second()-second) >= c.city.RetentionS-1 {
		return
	}
	if a := c.answerAbout(second, second+1, 5*s); a.Status == api.Incomplete || a.Status == api.Gap {
		c.violation("second %.0f is %s, and misses %v", at(second.Millis()), a.Status, a.Missing)
	}
}

// demandSaving requires the first cell's home to save a reading that is offered to a station now.
func (c *cluster) demandSaving(at *machine) {
	if status := c.statusAt(at, c.freshReading()); status != reading.Saved {
		e := c.newestEpoch()
		c.violation("a fresh reading is %v at %s; the newest epoch is %s", status, at.Name, describeEpoch(&e))
	}
}

// firstMembers returns the members of the first cell's home.
func (c *cluster) firstMembers() []*machine { return c.membersOf(c.city.Shard(0)) }

// without returns some machines but for others.
func without(machines []*machine, others ...*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return slices.Contains(others, m) })
}

// cut cuts some machines off together.
func (c *cluster) cut(side ...*machine) (heal func()) {
	c.announce("%v are cut off together", names(side...))
	return c.Impair(sim.Around(names(side...)...), sim.Conditions{Cut: true})
}

func (c *cluster) stopCoordinators() (start func()) { return c.powerOff(c.all(view.Coordinator)...) }

func (c *cluster) restartCoordinators() { c.stopCoordinators()() }

// changeCity changes the file of a city that has not started yet.
func (c *cluster) changeCity(change func(*city.File)) {
	f := c.city.File
	change(&f)
	var err error
	c.city, err = city.New(f)
	must(err)
}

func keepAnHour(f *city.File) { f.RetentionS = 3600 }

// observeOnlyViews is for scenarios in which frames may be sealed early, or contradict earlier ones.
func (c *cluster) observeOnlyViews() {
	c.Tap = func(from, to string, m wire.Message) {
		if is[*wire.ViewUpdate](m) {
			c.observe(from, to, m)
		}
	}
}

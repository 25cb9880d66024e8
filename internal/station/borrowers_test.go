package station

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// In these tests group 0 lends cell 0 to group 3, with which it shares no station.

// cutOffBorrower parts group 3's members from the other stations, and perhaps from the coordinator.
func (c *cluster) cutOffBorrower(coordinatorToo bool) (heal func()) {
	beyond := sim.Around(c.nodes[3].Name, c.nodes[4].Name, c.nodes[5].Name)
	return c.Impair(func(from, to string) bool {
		ends := []string{from, to}
		return beyond(from, to) && !slices.Contains(ends, mergerName) && (coordinatorToo || !slices.Contains(ends, coordinatorName))
	}, sim.Conditions{Loses: 1})
}

// forgetLoans has the home's members restart, with a plan that has no loan. The others keep the plan that they have.
func (c *cluster) forgetLoans() {
	clear(c.plan)
	for _, n := range c.nodes[:3] {
		n.kill()
		n.start()
	}
}

func TestASlotHasOneOwnerWhenItsHomeStartsAgainWithoutACutOffBorrower(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		coordinatorToo bool
		home, borrower time.Duration // how far their clocks are off
		graceMS        int
	}{
		"it hears nobody":           {coordinatorToo: true},
		"it hears the coordinator":  {},
		"its clocks are ahead":      {coordinatorToo: true, borrower: 10 * sec},
		"the home's are behind":     {coordinatorToo: true, home: -40 * sec},
		"the home's are far behind": {home: -2 * time.Minute},
		"the grace is long":         {coordinatorToo: true, borrower: time.Minute, graceMS: schedule.MaxFirstMS},
	} {
		for phase := time.Duration(0); phase < long.Choose(ms, sec); phase += 150 * ms {
			t.Run(fmt.Sprint(name, " at ", phase), func(t *testing.T) {
				t.Parallel()
				c := newRing(t, 1, func(f *city.File) { f.GraceMS, f.ResendHorizonS = run.graceMS, 300 })
				c.trafficTick = 250 * ms
				c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
				c.lend(9, view.Transfer{To: 0, Slots: half})
				c.drive(c.nodes...)
				c.Run(8*sec + phase)
				heal := c.cutOffBorrower(run.coordinatorToo)
				for i, n := range c.nodes {
					n.Skew = []time.Duration{run.home, run.borrower}[i/3]
				}
				for range 2 { // so that the borrower misses a whole epoch
					c.forgetLoans()
					c.Run(20 * sec)
				}
				for _, n := range c.nodes {
					n.Skew = 0
				}
				heal()
				c.Run(10 * sec)
				last := c.stop()
				c.Run(run.borrower + time.Duration(run.graceMS)*ms + 30*sec)
				c.audit(last)
				if c.taken(3, 0) == 0 || c.taken(0, 9) == 0 {
					t.Fatal("nothing was lent")
				}
				c.awaitEpoch(0, 2)
				resends := map[reading.Reading]*[]reading.Status{}
				for _, r := range slices.SortedFunc(maps.Keys(c.statuses), func(a, b reading.Reading) int {
					return cmp.Or(cmp.Compare(a.Time, b.Time), cmp.Compare(a.Vehicle, b.Vehicle))
				}) {
					if cell, _, _ := c.city.Grid.Locate(r.Position); cell == 0 || cell == 9 {
						resends[r] = c.nodes[r.Time%citySize].offer(r)
					}
				}
				c.Run(4 * sec)
				for r, got := range resends {
					expect(t, got, c.statuses[r])
				}
			})
		}
	}
}

func TestLoansGoOnWithoutACoordinator(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.drive(c.nodes[3])
	c.Run(3 * sec)
	c.Host(coordinatorName).Kill()
	c.Run(18 * sec)
	c.finish(550 * ms)
	if c.taken(3, 0) < 20 {
		t.Errorf("the borrower has had the slots in %d seconds", c.taken(3, 0))
	}
}

func TestARouterThatKnowsNoPlanLearnsFromTheOwners(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Every(ms, func() { clear(c.nodes[5].view.Plan) })
	c.drive(c.nodes[5])
	c.Run(sec)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.Run(4 * sec)
	c.lend(0)
	c.Run(4 * sec)
	c.finish(sec)
}

func TestLoansInBothDirectionsGoOnAfterATakeover(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.lend(0, view.Transfer{To: 3, Slots: half})
	c.lend(9, view.Transfer{To: 0, Slots: half})
	c.drive(c.nodes[2:]...)
	c.Run(10 * sec)
	c.nodes[0].kill()
	c.nodes[1].kill()
	c.first = max(c.awaitEpoch(0, 2), c.awaitEpoch(5, 2))
	c.Run(16 * sec)
	lent, borrowed := c.taken(3, 0), c.taken(0, 9)
	c.audit(c.stop())
	if c.taken(3, 0) < lent+9 || c.taken(0, 9) < borrowed+9 {
		t.Error("the loans have stopped")
	}
}

func TestAStolenStationCanLendOnlyTheSlotsOfItsOwnGroups(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]struct {
		thief, home, to city.StationID
		hasLeft         bool
	}{
		"in the home's name":       {thief: 5, home: 0, to: 3},
		"in its own group's name":  {thief: 5, home: 5, to: 3},
		"back to their home":       {thief: 5, home: 5, to: 0},
		"as a former borrower":     {thief: 3, home: 3, to: 0},
		"as the home's own, once":  {thief: 0, home: 0, to: 3, hasLeft: true},
		"as another former member": {thief: 2, home: 0, to: 3, hasLeft: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRing(t, 1)
			c.drive(c.nodes...)
			c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
			c.Run(3 * sec)
			c.lend(0)
			if run.hasLeft {
				c.ask(control.Request{Drain: &c.nodes[run.thief].Name})
			}
			c.Run(20 * sec)
			loan := ownership.Transfer{Slots: reading.AllSlots, To: run.to, From: c.first, Until: ownership.Forever}
			to := c.nodes[run.to]
			to.Do(func(now node.Now) {
				to.Receive(now, run.thief.Name(), &wire.Loans{Home: run.home, To: run.to, Loans: []ownership.Transfer{loan}})
			})
			c.Run(3 * sec)
			c.lend(0, view.Transfer{To: 4, Slots: half})
			c.finish(600 * ms)
			if c.taken(4, 0) == 0 {
				t.Error("the next plan is not carried out")
			}
		})
	}
}

func TestAHomeGoesOnHoweverLongItsBorrowerIsAway(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.Run(3 * sec)
	for _, n := range c.nodes[3:] {
		n.powerOff()
	}
	c.forgetLoans()
	for _, wait := range []time.Duration{10 * sec, 150 * sec} {
		c.Run(wait)
		c.nodes[0].want(c.lot(1, c.Millis()), reading.Saved)
	}
}

func TestSlotsAreLentOutOnAndBackWithoutLosingTime(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < sec; phase += long.Choose(450*ms, 90*ms) {
		c := newRing(t, uint64(phase))
		c.drive(c.nodes...)
		c.Run(sec + phase)
		for _, transfers := range [][]view.Transfer{
			{{To: 3, Slots: 0xffff_ffff}, {To: 5, Slots: 0xffff << 32}},
			{{To: 4, Slots: 0xffff}, {To: 3, Slots: 0xffff_ffff << 16}},
			nil,
		} {
			c.lend(0, transfers...)
			c.Run(3 * sec)
		}
		c.finish(520 * ms)
	}
}

func TestAReadingThatABorrowerSavedBeyondACutIsFoundThereAfterItsHomeHasRestarted(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
	c.Run(5 * sec)
	heal := c.cutOffBorrower(true)
	c.forgetLoans()
	readings := c.lot(2, c.Millis())
	c.nodes[3].want(readings[:1], reading.Saved)
	c.Run(8 * sec)
	heal()
	c.Run(15 * sec)
	got := c.nodes[1].offer(readings...) // Its router knows nothing of the loan.
	c.Run(4 * sec)
	expect(t, got, reading.Saved, reading.Late)
}

// The steps of a loan are milliseconds apart.
func TestCountsStayExactThroughFaultsJustAfterEachChangeOfThePlan(t *testing.T) {
	long.Only(t, "each seed takes a minute of a city")
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newRing(t, seed, func(f *city.File) { f.ResendHorizonS = 25 })
			c.drive(c.nodes...)
			for range 25 {
				c.lend(grid.Cell(3*c.Random.IntN(3)), view.Transfer{To: city.StationID(c.Random.IntN(citySize)), Slots: reading.Slots(c.Random.Uint64())})
				c.Run(c.Between(0, 40*ms))
				heal := c.nodes[c.Random.IntN(citySize)].injectFault()
				c.Run(c.Between(0, 2500*ms))
				heal()
				c.Run(c.Between(0, sec))
			}
			c.Run(5 * sec)
			last := c.stop()
			c.fetch()
			for r, status := range c.statuses {
				if status == reading.Unknown && r.Second() <= last {
					t.Fatalf("a reading of second %d is still unknown", r.Second()-c.first)
				}
			}
			for second := c.first; second <= last; second++ {
				for _, n := range c.nodes {
					if _, made := c.frames[groupSecond{n.id, second}]; !made && !c.row(n.id).IsEmpty(second) {
						t.Fatalf("no station has the frame of group %d in second %d", n.id, second-c.first)
					}
				}
			}
			c.Run(30 * sec) // The audit wants the third copies too.
			c.audit(last)
		})
	}
}

func (n *testNode) injectFault() (heal func()) {
	switch c := n.cluster; c.Random.IntN(6) {
	case 0:
		n.isolate()
		return n.rejoin
	case 1:
		return c.Impair(sim.Across(n.Name, coordinatorName), sim.Conditions{Cut: true})
	case 2:
		return c.Impair(func(_, to string) bool { return to != mergerName }, sim.Conditions{Loses: 0.2})
	case 3:
		usual := n.WorkTime
		n.WorkTime = 400 * ms
		return func() { n.WorkTime = usual }
	}
	n.kill()
	return n.start
}

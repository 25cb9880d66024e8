package station

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

const half reading.Slots = 0x5555555555555555

// taken counts the seconds in which a group has had slots of a cell.
func (c *cluster) taken(group city.StationID, cell grid.Cell) (seconds int) {
	for at, f := range c.frames {
		for _, share := range f.Shares {
			if at.group == group && share.Cell == cell {
				seconds++
			}
		}
	}
	return seconds
}

func TestLoansFollowThePlanAndCostNoReading(t *testing.T) {
	for _, phase := range phases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			c := newCluster(t, uint64(phase))
			c.drive(c.nodes...)
			c.Run(sec + phase)
			c.lend(0, view.Transfer{To: 3, Slots: half})
			c.Run(6 * sec)
			c.lend(0, view.Transfer{To: 4, Slots: half}, view.Transfer{To: 5, Slots: ^half})
			c.Run(8 * sec)
			c.lend(0)
			c.Run(6 * sec)
			c.finish(550 * ms)
			// A loan begins within two seconds, and runs out within four.
			for group, want := range map[city.StationID][2]int{3: {7, 9}, 4: {7, 9}, 5: {9, 11}} {
				if got := c.taken(group, 0); got < want[0] || got > want[1] {
					t.Errorf("group %d has had slots in %d seconds, want %v", group, got, want)
				}
			}
		})
	}
}

// The router has enough readings to be waited for, and all of them are in the slots that move.
func TestNoSealWaitsForARouterWhoseReadingsALoanHasTakenElsewhere(t *testing.T) {
	for _, phase := range phases {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			c := newRing(t, 1)
			c.Every(10*ms, func() {
				if !c.stopped {
					c.nodes[5].offer(c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis()))
				}
			})
			c.Run(5*sec + phase)
			c.lend(0, view.Transfer{To: 3, Slots: reading.AllSlots})
			c.Run(8 * sec)
			c.lend(0)
			c.Run(8 * sec)
			c.finish(550 * ms)
		})
	}
}

func TestLoansGoOnThroughSwitchesAndHandOversOfBothGroups(t *testing.T) {
	for _, victim := range []city.StationID{0, 3} {
		c := newCluster(t, 1)
		c.drive(c.others(c.nodes[victim])...)
		c.lend(0, view.Transfer{To: 3, Slots: half})
		c.Run(4 * sec)
		c.nodes[victim].kill()
		c.Run(3 * sec)
		c.nodes[victim].start()
		c.Run(20 * sec)
		c.finish(sec)
		if got, want := c.taken(3, 0), int(c.Second()-c.first)-5; got < want {
			t.Errorf("the borrower has had slots in %d seconds, want %d", got, want)
		}
	}
}

func TestAReadingInSlotsThatTheBorrowerNeverTookIsLate(t *testing.T) {
	c := newCluster(t, 1)
	home := c.nodes[0]
	var borrower *testNode
	for _, n := range c.others(c.members(0)...) {
		if borrower == nil || len(c.others(append(c.members(n.id), home)...)) == citySize-4 {
			borrower = n
		}
	}
	heal := c.Impair(sim.Across(home.Name, borrower.Name), sim.Conditions{Loses: 1})
	c.lend(0, view.Transfer{To: borrower.id, Slots: reading.AllSlots})
	c.Run(3 * sec)
	missed := []reading.Reading{c.reading(0, c.Millis())}
	c.Run(3 * sec)
	heal()
	if got := c.taken(borrower.id, 0); got != 0 {
		t.Fatalf("the borrower has had slots in %d seconds", got)
	}
	c.others(home, borrower)[0].want(missed, reading.Late)
}

// Stations are killed, paused and cut off, one at a time, while the plan changes and messages are lost, repeated and reordered.
func TestRandomFaultsNeverGiveAWrongStatusOrFrame(t *testing.T) {
	for seed := range long.Choose[uint64](4, 200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, seed, func(f *city.File) { f.ResendHorizonS = 120 })
			c.drive(c.nodes...)
			c.lendAndFailAtRandom(8)
			c.awaitHealth(30 * sec)
			last := c.stop()
			c.Run(30 * sec) // for the slowest repair
			c.audit(last)
		})
	}
}

// lendAndFailAtRandom changes a loan and then has a station fail, so many times, on a network that loses and repeats messages.
func (c *cluster) lendAndFailAtRandom(times int) {
	healAll := c.Impair(sim.Everywhere, sim.Conditions{Jitter: 20 * ms, Loses: 0.01, Repeats: 0.01, Reorders: 0.01})
	for range times {
		cell := grid.Cell(c.Random.IntN(c.city.Grid.Cells()))
		to := (c.city.Shard(cell) + 1 + city.StationID(c.Random.IntN(citySize-1))) % citySize
		c.lend(cell, view.Transfer{To: to, Slots: reading.Slots(c.Random.Uint64())})
		c.Run(c.Between(0, 2*sec))
		n := c.nodes[c.Random.IntN(citySize)]
		undo := n.start
		switch c.Random.IntN(4) {
		case 0:
			n.kill()
		case 1:
			n.powerOff()
		case 2:
			n.Pause()
			undo = n.Resume
		case 3:
			undo = c.Impair(sim.Around(n.Name), sim.Conditions{Cut: true})
		}
		c.Run(c.Between(0, 5*sec))
		undo()
	}
	healAll()
	c.Run(20 * sec)
}

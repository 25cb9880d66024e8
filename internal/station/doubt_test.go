package station

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// leaveInDoubt cuts the power under load, after which one station stays down and is replaced.
func (c *cluster) leaveInDoubt(dead *testNode) {
	c.drive(c.stations(3)...)
	c.Run(7*sec + c.Between(0, 5*sec))
	c.stopped = true
	c.powerCut()
	dead.powerOff()
	c.await(40*sec, "its replacement", func() bool { return !dead.hasASeat() })
	c.awaitAllHealthy(30 * sec)
}

// awaitAllHealthy returns at the first moment at which all running stations are.
func (c *cluster) awaitAllHealthy(limit time.Duration) {
	c.Helper()
	for end := c.Elapsed() + limit; slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.Running() && n.health() != nil }); {
		c.awaitHealth(end - c.Elapsed())
	}
}

// auditSaved is audit for a run in which some senders may never have learnt the fate of their readings.
func (c *cluster) auditSaved(group city.StationID, last reading.Second) {
	c.Helper()
	c.fetch()
	for at := c.first; at <= last; at++ {
		saved, counted := 0, 0
		for r, status := range c.statuses {
			if cell, _, _ := c.city.Grid.Locate(r.Position); status == reading.Saved && r.Second() == at && c.city.Shard(cell) == group {
				saved++
			}
		}
		for _, share := range c.frames[groupSecond{group, at}].Shares {
			counted += len(share.Speeds)
		}
		for _, id := range c.row(group).Members {
			if counted < saved || saved > 0 && !c.fetched[id.Name()][groupSecond{group, at}] {
				c.Errorf("%s lacks readings that group %d saved in second %d", id.Name(), group, at-c.first)
			}
		}
	}
}

func TestDisksThatAreReplacedInTurnKeepTheSecondsInDoubt(t *testing.T) {
	t.Parallel()
	for i, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}} {
		for _, returns := range []string{"with its disk", "empty"} {
			t.Run(fmt.Sprint(order, returns), func(t *testing.T) {
				t.Parallel()
				c := newRing(t, uint64(1+i))
				dead := c.nodes[order[0]]
				c.leaveInDoubt(dead)
				for _, n := range c.stations(order[1], order[2], order[1]) {
					c.powerCut(n)
					dead.powerOff()
					c.awaitAllHealthy(60 * sec)
				}
				if returns == "empty" {
					dead.disk.Wipe()
				}
				dead.start()
				c.Run(20 * sec)
				c.awaitAllHealthy(30 * sec)
				for e := range c.row(0).Closing {
					t.Errorf("epoch %v is in doubt", e.ID)
				}
				c.auditSaved(0, c.Second())
			})
		}
	}
}

func TestAnEmptiedStationIsNotHealthyWhileSecondsInDoubtDependOnTheNextDisk(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	emptied, holder, dead := c.nodes[0], c.nodes[1], c.nodes[2]
	c.leaveInDoubt(dead)
	heal := c.Impair(func(from, to string) bool { return from == holder.Name && to == emptied.Name }, sim.Conditions{Loses: 1})
	emptied.startEmpty()
	c.Run(10 * sec)
	emptied.Do(func(now node.Now) {
		if err := emptied.findGroup(0).durable(now); err == nil || !strings.Contains(err.Error(), "in doubt") {
			t.Errorf("without the log, the emptied station says %v", err)
		}
	})
	heal()
	c.awaitAllHealthy(30 * sec)
}

func TestTheSparesFramesReachTheNewMembersAfterBothOfAPairHaveDied(t *testing.T) {
	t.Parallel()
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1, func(f *city.File) { f.GraceMS, f.CommitMS = 500, 1000 })
			spare := c.nodes[2]
			c.drive(c.stations(3)...)
			c.Run(10*sec + 250*ms + time.Duration(phase)*sec/2)
			c.nodes[0].powerOff()
			c.nodes[1].powerOff()
			c.stopped = true
			died := c.Second()
			c.Run(time.Minute)
			c.awaitAllHealthy(time.Minute)
			spare.startEmpty()
			c.awaitAllHealthy(time.Minute)
			c.auditSaved(0, died-3)
			for at := died; at < c.row(0).Epochs[1].End; at++ {
				if _, made := c.frames[groupSecond{0, at}]; made || c.row(0).IsEmpty(at) {
					t.Errorf("second %d is settled, though the pair may have saved readings in it", at-c.first)
				}
			}
		})
	}
}

func TestAMemberThatNeverStoppedIsHealthyBesideADeadOneAndARestartedOne(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}} {
		c := newRing(t, 1)
		steady, restarted, dead := c.nodes[order[0]], c.nodes[order[1]], c.nodes[order[2]]
		c.drive(c.stations(3)...)
		c.Run(7 * sec)
		dead.powerOff()
		restarted.kill()
		restarted.start()
		c.Run(15 * sec)
		if !dead.hasASeat() || !c.row(0).Epochs[1].Waits() {
			t.Fatal("the dead one has been replaced, or no close waits for it")
		}
		steady.Do(func(now node.Now) {
			if err := steady.findGroup(0).durable(now); err != nil {
				t.Errorf("%s says %v", steady.Name, err)
			}
		})
	}
}

func TestResendsKeepTheirStatusThroughNewDisksBesideSecondsInDoubt(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {1, 2, 0}, {2, 0, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 120 })
			var saved []reading.Reading
			for range 9 { // Some seconds will be recorded, some only sealed, and the last open.
				c.Run(500 * ms)
				saved = append(saved, c.newVehicle(0, c.Millis()))
				c.nodes[3].want(saved[len(saved)-1:], reading.Saved)
			}
			dead := c.nodes[order[0]]
			c.powerCut()
			dead.powerOff()
			c.awaitAllHealthy(60 * sec)
			for _, n := range c.stations(order[1:]...) {
				n.startEmpty()
				c.awaitAllHealthy(30 * sec)
			}
			dead.disk.Wipe()
			dead.start()
			c.awaitAllHealthy(30 * sec)
			c.nodes[3].want(saved, slices.Repeat([]reading.Status{reading.Saved}, len(saved))...)
		})
	}
}

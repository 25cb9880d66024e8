package station

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
)

// powerCut restarts all stations at once, some with empty disks.
func (c *cluster) powerCut(emptied ...*testNode) {
	for _, n := range c.nodes {
		n.powerOff()
	}
	for _, n := range c.nodes {
		if slices.Contains(emptied, n) {
			n.disk.Wipe()
		}
		n.start()
	}
}

func (n *testNode) startEmpty() {
	n.kill()
	n.disk.Wipe()
	n.start()
}

func (c *cluster) status() (status *api.ClusterStatus) {
	c.Host(coordinatorName).Do(func(node.Now) {
		c.coordinator.Handle(&control.Request{Status: true}, func(r *control.Reply) { status = r.Status })
	})
	c.await(5*sec, "the status", func() bool { return status != nil })
	return status
}

func (n *testNode) hasASeat() bool {
	return slices.ContainsFunc(n.cluster.nodes, func(home *testNode) bool { return slices.Contains(n.cluster.row(home.id).Members, n.id) })
}

func TestAnEmptiedStationThatStartsWithAnOldClockStillWaitsForItsFrames(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 5 })
	c.Run(30 * sec)
	n, last := c.nodes[0], c.Second()-10
	n.Skew, n.reportsNothing = -time.Hour, true // It is told the time only once it reports.
	n.startEmpty()
	c.After(3*sec, func() { n.Skew, n.reportsNothing = 0, false })
	c.await(30*sec, "its comparison", func() bool { return n.view != nil && n.frames.Restored() == nil })
	for _, g := range n.groups {
		if through := n.frames.SyncedThrough(g.series(0), c.first, last); through < last {
			t.Errorf("its disk lacks second %d of group %d", through+1-c.first, g.id)
		}
	}
}

func TestACopiedLogOutlivesAPowerCutInWhichTheOriginalIsLost(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	writer, backup, sender := c.nodes[0], c.nodes[1], c.nodes[3]
	readings := []reading.Reading{c.newVehicle(0, c.Millis()), c.newVehicle(0, c.Millis())}
	sender.want(readings[:1], reading.Saved)
	c.Run(3 * sec)
	writer.startEmpty()
	c.awaitHealth(20 * sec)
	c.powerCut(backup)
	c.awaitHealth(20 * sec)
	sender.want(readings, reading.Saved, reading.Late)

	c.Run(time.Duration(c.city.ResendHorizonS+5) * sec)
	for _, n := range c.nodes {
		for folder, files := range n.disk.Snapshot() {
			if strings.HasPrefix(folder, "copies") && len(files) > 0 {
				t.Errorf("%s keeps %d seconds, with their vehicles, beyond the horizon", n.Name, len(files))
			}
		}
	}
}

func TestAPlainRestartCopiesAtMostTheLastPeriodOfALog(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.stations(3)...)
	c.Run(65 * sec)
	sent := c.countMessages()
	c.nodes[0].kill()
	c.nodes[0].start()
	c.awaitHealth(10 * sec)
	if seconds := sent["*wire.LogReply"]; seconds > ledger.MaxPeriod {
		t.Errorf("%d seconds were copied", seconds)
	}
}

// Reading a log back takes as much CPU as saving it did, which the live readings need.
func TestAPlainRestartHasTheOtherMembersReadLittleOfTheirLogs(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.stations(3)...)
	c.Run(65 * sec)
	others := func() (read, written int64) {
		for _, n := range c.nodes[1:] {
			read, written = read+n.disk.Stats().Read, written+n.disk.Stats().Written
		}
		return read, written
	}
	before, written := others()
	c.nodes[0].kill()
	c.nodes[0].start()
	c.awaitHealth(10 * sec)
	if after, _ := others(); after-before > written/100 {
		t.Errorf("they read %d bytes, and had written %d", after-before, written)
	}
}

func TestAStationIsNotHealthyWhileTheCloseAfterAPowerCutIsUnderWay(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.stations(3)...)
	c.Run(5 * sec)
	c.After(12*sec, c.Impair(sim.To(mergerName), sim.Conditions{Loses: 1})) // The close waits for its word.
	c.powerCut(c.nodes[0])
	c.await(30*sec, "its health", func() bool { return c.nodes[0].health() == nil })
	for e := range c.row(0).Closing {
		t.Errorf("epoch %v is in doubt", e.ID)
	}
}

func TestAStationWithAFullDiskIsNoCopyAndLosesItsSeatsUntilItHasRoom(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.stations(3)...)
	n := c.nodes[1]
	n.disk.SetFull(true)
	c.Run(10 * sec)
	for _, g := range c.status().Groups {
		if slices.Contains(g.Voting, int32(n.id)) && !slices.Contains(g.Copying, int32(n.id)) {
			t.Errorf("it counts as a copy of group %d", g.Group)
		}
	}
	c.await(30*sec, "its replacement", func() bool { return !n.hasASeat() })
	n.disk.SetFull(false)
	c.await(90*sec, "its return", n.hasASeat)
}

func TestAStationThatLostItsSeatsForLaggingGetsThemBack(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS = 600 })
	n := c.nodes[1]
	n.isolate()
	c.await(60*sec, "its replacement", func() bool { return !n.hasASeat() })
	c.Run(40 * sec)
	if n.hasASeat() {
		t.Error("it has seats while it is still cut off")
	}
	n.rejoin()
	c.await(75*sec, "its return", n.hasASeat)
}

func TestForgettingOrBanningTheStationThatAPowerCutHasKilledSettlesItsSeconds(t *testing.T) {
	t.Parallel()
	name := "station-0"
	for _, request := range []control.Request{{Forget: &name}, {Ban: &control.Ban{Node: name}}} {
		c := newRing(t, 1)
		dead, sender := c.nodes[0], c.nodes[3]
		readings := []reading.Reading{c.newVehicle(0, c.Millis())}
		sender.want(readings, reading.Saved)
		c.powerCut()
		dead.powerOff()
		c.await(40*sec, "its replacement", func() bool { return !dead.hasASeat() })
		c.ask(request)
		c.Run(8 * sec)
		sender.want(readings, reading.Saved)
	}
}

func TestStationsWaitForTheCloseThatForgettingAMemberAllows(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	dead := c.nodes[0]
	c.powerCut()
	dead.powerOff()
	c.await(40*sec, "its replacement", func() bool { return !dead.hasASeat() })
	c.Run(15 * sec)
	c.ask(control.Request{Forget: &dead.Name})
	c.Run(50 * time.Millisecond)
	c.await(10*sec, "its health", func() bool { return c.nodes[1].health() == nil })
	for e := range c.row(0).Closing {
		t.Errorf("epoch %v is in doubt", e.ID)
	}
}

func TestBanningTwoOfAGroupsMembersLeavesNoSecondInDoubt(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.nodes[3].want([]reading.Reading{c.newVehicle(0, c.Millis())}, reading.Saved)
	defer c.auditSaved(0, c.Second())
	for _, n := range c.stations(1, 0) {
		n.Failed = func(error) {} // It stops when it hears of its ban.
		c.ask(control.Request{Ban: &control.Ban{Node: n.Name}})
	}
	c.Run(45 * sec)
	for e := range c.row(0).Closing {
		t.Errorf("epoch %v is in doubt", e.ID)
	}
}

func TestAStationThatStallsTheCloseIsBannedAllTheSame(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Run(10 * sec)
	c.Impair(sim.Around(c.nodes[0].Name), sim.Conditions{Loses: 1})
	for _, n := range c.stations(1, 0) {
		n.Failed = func(error) {}
		c.ask(control.Request{Ban: &control.Ban{Node: n.Name}})
		if !c.state.View.Nodes[n.Name].Banned {
			t.Errorf("the ban of %s was acknowledged before it counted", n.Name)
		}
	}
}

func TestStationsRestartPromptlyWithAResendHorizonBeyondTheRetention(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.ResendHorizonS, f.RetentionS, f.HistoryBinS, f.HistoryHoldS = 3600, 30, 10, 10 })
	readings, members := c.someReadings(2), c.members(0)
	c.nodes[3].want(readings[:1], reading.Saved)
	c.Run(3 * sec)
	members[2].kill()
	members[2].start()
	c.await(20*time.Minute, "the frames' expiry", func() bool { return members[0].frames.Expired(0, c.first+60) })
	c.Run(time.Minute)
	for _, n := range members {
		n.startEmpty()
		c.awaitHealth(30 * sec)
	}
	c.nodes[3].want(readings, reading.Saved, reading.Late)
}

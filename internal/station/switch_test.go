package station

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/disk"
)

func (n *testNode) writes(group city.StationID) bool { return n.findGroup(group).newestWriter() != nil }

func losing(links func(...string) sim.Links) func(*testNode) {
	return func(n *testNode) { n.rejoin = n.cluster.Impair(links(n.Name), sim.Conditions{Loses: 1}) }
}

func TestTheBackupTakesOverFromAWriterThatFallsSilent(t *testing.T) {
	t.Parallel()
	t.Run("killed", func(t *testing.T) { checkSwitch(t, (*testNode).kill, 20*ms) })
	t.Run("without power", func(t *testing.T) { checkSwitch(t, (*testNode).powerOff, 700*ms) })
	t.Run("paused", func(t *testing.T) { checkSwitch(t, (*testNode).Pause, 700*ms) })
	t.Run("cannot send", func(t *testing.T) { checkSwitch(t, losing(sim.From), 700*ms) })
}

func TestTheBackupTakesOverFromAWriterThatHearsNothing(t *testing.T) {
	t.Parallel()
	checkSwitch(t, losing(sim.To), 1200*ms)
}

func checkSwitch(t *testing.T, lose func(*testNode), within time.Duration) {
	c := newRing(t, 1)
	c.drive(c.nodes[3])
	c.Run(sec)
	lose(c.nodes[0])
	c.Run(within)
	if !c.nodes[1].writes(0) {
		t.Fatalf("it does not write after %v", within)
	}
	c.Run(5 * sec)
	c.nodes[0].rejoin()
	c.nodes[0].start()
	c.Run(6 * sec)
	c.audit(c.stop())
}

func TestABackupThatCannotHearItsWriterCostsNoReading(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.drive(c.nodes[3])
	c.Impair(func(from, to string) bool { return from == c.nodes[0].Name && to == c.nodes[1].Name }, sim.Conditions{Loses: 1})
	c.Run(20 * sec)
	last := c.stop()
	c.mustHaveSavedAll()
	c.mustBePrompt(last, 1200*ms)
}

func TestAStallOfTheWholeMachineCausesNoSwitch(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	for range 5 {
		for _, n := range c.nodes {
			n.Pause()
			c.After(2*sec+c.Between(0, 100*ms), n.Resume)
		}
		c.Run(4 * sec)
	}
	for _, n := range c.nodes {
		if w := n.findGroup(n.id).newestWriter(); w == nil || w.term != 0 || len(c.row(n.id).Epochs) != 2 {
			t.Errorf("group %d has changed its pair", n.id)
		}
	}
}

func TestAWrongClockIsStillOutvotedWhileOneMemberIsAway(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		c := newRing(t, 1)
		c.drive(c.others(c.nodes[2])...)
		c.nodes[0].Skew = skew
		c.Run(sec)
		c.nodes[2].kill()
		c.Run(20 * sec)
		last := c.stop()
		c.mustHaveSavedAll()
		c.mustBePrompt(last, 1200*ms)
	}
}

// Its monotonic clock has stood still, so all that it remembers of other clocks is a minute behind.
func TestAStationThatWasSuspendedSoonKnowsTheTimeAgain(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	n := c.nodes[0]
	n.Suspend()
	c.Run(time.Minute)
	n.Resume()
	for range 50 {
		n.offer(c.lot(1, c.Millis())...)
		c.Run(100 * ms)
	}
	if c.told[reading.Early]+c.told[reading.Expired]+c.told[reading.Late] > 0 {
		t.Errorf("senders were told %v", c.told)
	}
	for range 15 { // in which it gets its seats back
		n.want(c.lot(1, c.Millis()), reading.Saved)
		c.Run(sec)
	}
}

func TestNothingIsSavedWhileOneOfAGroupsLastTwoDisksFails(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.Host(coordinatorName).Kill()
	c.nodes[2].kill()
	failing := c.nodes[1]
	failing.Failed = func(error) {}
	failing.disk.FailSyncs(1000)
	c.nodes[3].want(c.lot(1, c.Millis()), reading.Unknown)
	if failing.Running() && failing.health() == nil {
		t.Error("the station says that it is healthy")
	}
}

func TestAResendIsLookedUpAlthoughTheWritersLogWasDamagedWhileItRan(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	readings := c.lot(2, c.Millis())
	c.nodes[3].want(readings[:1], reading.Saved)
	c.Run(20 * sec)
	logs, _ := c.nodes[0].disk.Sub(LogFolder)
	names, _ := logs.List()
	for _, name := range names {
		if err := disk.WriteFile(logs, name, nil); err != nil {
			t.Fatal(err)
		}
	}
	c.nodes[3].offer(readings...)
	c.Run(3 * sec)
	c.nodes[3].want(readings, reading.Saved, reading.Late)
}

func TestAReadingFromBeforeTheClusterIsLate(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	c.nodes[3].want(c.lot(1, (c.state.View.Cluster.First-1).Millis()), reading.Late)
}

func TestARouterWhoseViewIsBehindFollowsAStationThatHasComeBack(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1)
	home := c.nodes[0]
	c.ask(control.Request{Drain: &home.Name})
	c.Run(20 * sec)
	behind := c.others(append(c.members(0), home)...)[0]
	c.Impair(sim.Across(behind.Name, coordinatorName), sim.Conditions{Cut: true})
	c.ask(control.Request{Undrain: &home.Name})
	c.await(20*sec, "its return", func() bool { return home.writes(0) })
	c.Run(6 * sec)
	got := behind.offer(c.lot(1, c.Millis())...)
	c.Run(3 * sec)
	expect(t, got, reading.Saved)
}

func TestADiskThatStaysSlowDelaysFramesOnlyOnce(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-slow-disk-is-tried-again-and-again")
	c := newRing(t, 1)
	c.drive(c.stations(3, 4)...)
	c.Run(5 * sec)
	c.mustHaveBeenPrompt(520 * ms)
	c.nodes[0].WorkTime = sec
	c.Run(5 * sec)
	c.first = c.Second() // Its groups have switched by now.
	c.Run(90 * sec)
	c.mustHaveBeenPrompt(620 * ms)
}

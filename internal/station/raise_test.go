package station

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
)

// statedFrom returns the from_ms of the city's only later grace.
func (c *cluster) statedFrom() int64 { return control.GracesOf(&c.state.View).Graces[1].FromMS }

// cutFromCoordinator silently loses all that a station and the coordinator send each other.
func (n *testNode) cutFromCoordinator() {
	n.rejoin = n.cluster.Impair(func(from, to string) bool {
		return sim.Around(n.Name)(from, to) && sim.Around(coordinatorName)(from, to)
	}, sim.Conditions{Loses: 1})
}

func TestAnAddedGraceIsStatedOnlyFromASecondThatEveryGroupHasIt(t *testing.T) {
	for name, fault := range map[string]struct{ begin, end func(*testNode) }{
		"down":    {(*testNode).powerOff, (*testNode).start},
		"cut off": {(*testNode).cutFromCoordinator, func(n *testNode) { n.rejoin() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			members := c.members(0)
			for _, n := range members {
				fault.begin(n)
			}
			c.Run(5 * sec)
			c.ask(control.Request{RaiseLate: 120})
			c.Run(25 * sec)
			if c.statedFrom() != 0 {
				t.Error("the grace is stated while a group lacks it")
			}
			for _, n := range members {
				fault.end(n)
			}
			c.await(time.Minute, "stating the grace", func() bool { return c.statedFrom() != 0 })
			c.Run(15 * sec)
			c.awaitHealth(time.Minute)
			readings := c.someReadings(1)
			readings[0].Time = c.statedFrom()
			c.nodes[0].want(readings, savedDelayed)
		})
	}
}

func TestAStationThatHasNotHeardOfAGraceCallsNoReadingWithinItExpired(t *testing.T) {
	c := newCluster(t, 1)
	unaware, before := c.others(c.members(0)...)[0], c.someReadings(1)
	unaware.cutFromCoordinator()
	c.ask(control.Request{RaiseLate: 300})
	c.await(2*time.Minute, "the grace", func() bool { return c.statedFrom() != 0 && c.Millis() > c.statedFrom()+1000 })
	within := c.someReadings(1)
	c.Run(70 * sec)
	unaware.want(before, reading.Expired)
	unaware.want(within, savedDelayed)
	c.members(0)[0].want(within, savedDelayed)
}

func TestAStationThatIsCutFromTheCoordinatorHasAReadingSavedWithinALateSThatItHasNotHeardOf(t *testing.T) {
	c := newCluster(t, 1)
	unaware := c.others(c.members(0)...)[0]
	unaware.cutFromCoordinator()
	c.ask(control.Request{RaiseLate: 300})
	c.await(2*time.Minute, "the grace", func() bool { return c.statedFrom() != 0 && c.Millis() > c.statedFrom()+1000 })
	within := c.someReadings(1)
	c.Run(5 * sec)
	unaware.want(within, savedDelayed)
}

func TestAGroupThatHasYetToTakeALateSUpSettlesResendsAsBefore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	for _, n := range c.members(0) {
		n.cutFromCoordinator()
	}
	sender := c.others(c.members(0)...)[0]
	c.ask(control.Request{RaiseLate: 300})
	c.Run(12 * sec)
	readings := c.someReadings(2)
	sender.want(readings[:1], reading.Saved)
	c.Run(3 * sec)
	if sender.view.City.Schedule.LateOf(readings[0].Second()) == 0 {
		t.Fatal("the sender's station does not take the readings for delayed ones")
	}
	sender.want(readings, reading.Saved, reading.Late)
}

func TestAReadingThatHasExpiredStaysSoAfterARaise(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, func(f *city.File) { f.LateS, f.RetentionS, f.HistoryBinS, f.HistoryHoldS = 5, 10, 10, 10 })
	old, writer := c.someReadings(1), c.members(0)[0]
	writer.kill()
	writer.start()
	c.await(20*time.Minute, "forgetting the epoch", func() bool { return c.row(0).Epochs[0].First > old[0].Second() })
	writer.want(old, reading.Expired)
	c.ask(control.Request{RaiseLate: 3600})
	c.await(time.Minute, "the raise", func() bool { return c.statedFrom() != 0 })
	c.Run(20 * sec)
	writer.want(old, reading.Expired)
}

// A raise lengthens the retention, but brings back no frame that had expired. So nobody lacks those.
func TestTheOthersStayHealthyWhenAStationDiesAfterARaise(t *testing.T) {
	t.Parallel()
	c := newRing(t, 1, func(f *city.File) { f.LateS, f.RetentionS, f.HistoryBinS, f.HistoryHoldS = 5, 10, 10, 10 })
	members := c.members(0)
	c.await(20*time.Minute, "the first frames' expiry", func() bool { return members[0].frames.Expired(0, c.first+10) })
	c.ask(control.Request{RaiseLate: 3600})
	c.await(time.Minute, "the raise", func() bool { return c.statedFrom() != 0 })
	c.Run(20 * sec)
	members[2].powerOff()
	c.await(time.Minute, "the replacement", func() bool { return !slices.Contains(c.row(0).Members, members[2].id) })
	c.Run(10 * sec)
	c.awaitHealth(time.Minute)
}

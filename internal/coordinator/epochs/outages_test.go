package epochs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
)

func TestAGroupGoesOnThoughItsSurvivorIsLostJustAfterItHasTestified(t *testing.T) {
	c := newCluster(t, 9)
	members := c.membersOf(0)
	powerOff(members[:2]...)
	c.await(10*s, "the fence", func() bool { return c.row(0).Epochs[1].Fenced })
	c.Run(s)
	powerOff(members[2])
	c.elect()
	c.await(25*s, "saving", func() bool { return c.saves(0) })
}

func TestAGroupSavesSoonAfterTwoMembersReturnWheneverTheyDo(t *testing.T) {
	for away := 5 * s; away < 22*s; away += s {
		c := newCluster(t, 6)
		gone := c.membersOf(0)[:2]
		powerOff(gone...)
		c.Run(away)
		start(gone...)
		returned := c.Second()
		c.Run(6 * s)
		if c.sealedBy[groupSecond{0, returned + 2}] == 0 {
			t.Errorf("after %v away, the second that starts 2 s after their return is not sealed", away)
		}
	}
}

func TestAWriterThatHasJustDiedIsNotHandedTheLeadBack(t *testing.T) {
	for i := range time.Duration(25) {
		delay, death := i/5*s/5, i%5*s/5
		c := newCluster(t, 6)
		c.Impair(sim.Across(c.stations[0].Name, leaderName), sim.Conditions{Delay: delay})
		c.Impair(sim.Across(c.membersOf(0)[2].Name, leaderName), sim.Conditions{Delay: s}) // so that the new backup reports after the new writer
		c.Run(15*s + death)
		epochs := len(c.row(0).Epochs)
		c.stations[0].Kill()
		c.Run(2 * s)
		if len(c.row(0).Epochs) != epochs {
			t.Errorf("with heartbeats %v late and its death at %v, its group has become %+v", delay, death, c.row(0))
		}
	}
}

func (c *cluster) flap(times int, down, up time.Duration, stations ...*station) {
	for range times {
		heal := c.Impair(sim.Around(names(stations...)...), sim.Conditions{Cut: true})
		c.Run(down)
		heal()
		c.Run(up)
	}
}

func TestAStationThatFlapsIsLeftWithoutSeatsUntilItHasStopped(t *testing.T) {
	for _, down := range []time.Duration{6 * s, replaceAfter + 10*s} {
		c := newCluster(t, 9)
		from := c.Second()
		c.flap(4, down, 20*s, c.stations[0])
		revision := c.state.View.Revision
		c.flap(10, down, 20*s, c.stations[0])
		if c.state.View.Revision != revision || slices.Contains(c.row(0).Members, 0) {
			t.Errorf("down for %v at a time, it has caused %d more changes, and its group is %v", down, c.state.View.Revision-revision, c.row(0).Members)
		}
		for _, n := range c.status().Nodes {
			if strings.Contains(n.Repair, "keeps falling silent") != (n.Name == "station-0") {
				t.Errorf("the status of %s is %q", n.Name, n.Repair)
			}
		}
		c.await(10*replaceAfter, "its return", func() bool { return c.settled() && atHome(c) })
		c.wantNoGap(from)
	}
}

func TestTheSeatsStayOnMostStationsThoughAllFlapInTurn(t *testing.T) {
	long.Waits(t, "it simulates many flaps")
	c := newCluster(t, 9)
	for range 6 {
		for _, st := range c.stations {
			c.flap(1, 6*s, 12*s, st)
		}
	}
	seated := map[city.StationID]bool{}
	for _, g := range c.state.View.Groups {
		for _, id := range g.Members {
			seated[id] = true
		}
	}
	if len(seated) != 6 {
		t.Errorf("%d stations have seats", len(seated))
	}
}

func TestOnlySomeGroupsCopyTheirFramesAtOnceUnlessOneCopyIsLeft(t *testing.T) {
	const stations, atOnce = 60, 16 + 60/20
	c := newCluster(t, stations)
	for _, st := range c.stations {
		st.copiesSlowly = true
	}
	powerOff(c.stations[:stations/3]...)
	lost := map[city.StationID]int{}
	for id := range city.StationID(stations) {
		lost[id] = len(slices.DeleteFunc(c.membersOf(id), (*station).Running))
	}
	c.Run(replaceAfter + 20*s)
	moved := 0
	for id, n := range lost {
		if whole := len(slices.DeleteFunc(c.membersOf(id), (*station).Running)) == 0; n > 0 && whole {
			moved++
		} else if n > 1 {
			t.Errorf("group %d has one copy left, and waits", id)
		}
	}
	if moved != atOnce {
		t.Errorf("%d groups are copying", moved)
	}
	for _, st := range c.stations {
		st.copiesSlowly = false
	}
	c.await(20*s, "the other copies", c.settled)
}

func TestAGroupSavesWithinTenSecondsOfARestartBesideADeadMember(t *testing.T) {
	for phase := time.Duration(0); phase < s; phase += s / 5 {
		c := newCluster(t, 3)
		members := c.membersOf(0)
		powerOff(members[2])
		c.Run(5*s + phase)
		members[0].Kill()
		members[0].disk.Wipe()
		members[0].start()
		restarted := c.Elapsed()
		c.await(3*s+s/10, "the fence", func() bool { return c.row(0).Epochs[1].Fenced })
		c.Run(s)
		c.await(restarted+11*s-c.Elapsed(), "the first seal", func() bool { return c.saves(0) })
	}
}

func TestAUsualMemberThatIsBackTakesADeadSubstitutesSeatAtOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 12)
	usual := c.membersOf(0)[2]
	powerOff(usual)
	c.Run(replaceAfter + 20*s)
	stayed := c.membersOf(0)
	powerOff(stayed[1:]...) // The group stops, and must have others.
	start(usual)
	for range 2 { // In zones of their own they would be the first choice.
		added := c.addStation()
		powerOff(added)
		added.zone = added.Name
		added.start()
	}
	c.await(30*s, "a new epoch", func() bool { return !slices.Equal(c.membersOf(0), stayed) })
	if !slices.Contains(c.membersOf(0), usual) {
		t.Errorf("the seats have gone to %v, though %s is back", names(c.membersOf(0)...), usual.Name)
	}
}

package epochs_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestMembersThatShareAMachineAreMovedApart(t *testing.T) {
	t.Parallel()
	checkMembersAreMovedApart(t, func(st *station) *string { return &st.host })
}

func TestMembersThatShareAZoneAreMovedApart(t *testing.T) {
	t.Parallel()
	checkMembersAreMovedApart(t, func(st *station) *string { return &st.zone })
}

// checkMembersAreMovedApart restarts nine stations in three places, so that each group is in one, as if that had been set up before the others.
func checkMembersAreMovedApart(t *testing.T, place func(*station) *string) {
	c := newCluster(t, 9)
	for _, st := range c.stations {
		for _, member := range c.membersOf(st.id) {
			*place(member) = fmt.Sprint("place-", st.id)
		}
	}
	powerOff(c.stations...)
	start(c.stations...)
	apart := func() bool {
		for _, st := range c.stations {
			places := map[string]bool{}
			for _, member := range c.membersOf(st.id) {
				places[*place(member)] = true
			}
			if len(places) < 3 {
				return false
			}
		}
		return c.settled()
	}
	c.Run(8 * s)
	c.await(10*s, "saving", c.allSave)
	from := c.Second()
	c.await(60*s, "the moves", apart)
	c.wantNoGap(from)

	away := c.stations[4]
	powerOff(away)
	c.Run(2 * replaceAfter)
	start(away)
	c.Run(60 * s)
	moves := strings.Count(c.log.String(), "changing a group")
	c.Run(60 * s)
	if !apart() || strings.Count(c.log.String(), "changing a group") > moves {
		t.Errorf("after a station's return the seats are not apart and at rest: %v", c.state.View.Groups)
	}
}

func TestAMachineThatReturnsIsAwaitedUntilItHasItsSeatsAgain(t *testing.T) {
	t.Parallel()
	checkMachineIsAwaited(t, replaceAfter+15*s, 0)
}

func TestAMachineThatReturnsIsAwaitedUntilItsGuestsHaveLeft(t *testing.T) {
	t.Parallel()
	checkMachineIsAwaited(t, 10*s, 0)
}

func TestAMachineThatReturnsIsAwaitedForTheSeatsOfItsDrainedStationsToo(t *testing.T) {
	t.Parallel()
	checkMachineIsAwaited(t, replaceAfter+15*s, 2)
}

func TestANewMachineIsAwaitedFromItsFirstGrant(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s + s/2)
	added := c.addStation()
	var grants []*wire.Grant
	c.Tap = func(_, to string, m wire.Message) {
		if grant, ok := m.(*wire.Grant); ok && to == added.Name {
			grants = append(grants, grant)
		}
	}
	c.await(10*s, "a grant", func() bool { return grants != nil })
	if grants[0].SeatsDue == 0 {
		t.Error("it is not awaited, though every group is on two machines")
	}
}

func TestAMachineThatWasAwayTwiceIsNotAwaitedForLong(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	c.flap(1, replaceAfter+15*s, 20*s, first...)
	c.checkAwaited(t, first, replaceAfter+15*s)
}

func checkMachineIsAwaited(t *testing.T, away time.Duration, drained int) {
	c, first := onThreeMachines(t)
	for _, st := range first[:drained] {
		c.do(control.Request{Drain: &st.Name})
		c.Run(20 * s)
	}
	c.checkAwaited(t, first, away)
}

func onThreeMachines(t *testing.T) (c *cluster, first []*station) {
	c = newCluster(t, 9)
	for _, st := range c.stations {
		for i, member := range c.membersOf(st.id) {
			member.host = fmt.Sprint("machine-", i)
		}
	}
	powerOff(c.stations...)
	start(c.stations...)
	c.Run(30 * s)
	return c, slices.DeleteFunc(slices.Clone(c.stations), func(st *station) bool { return st.host != "machine-0" })
}

func (c *cluster) checkAwaited(t *testing.T, first []*station, away time.Duration) {
	powerOff(first...)
	c.Run(away)

	awaited := map[string]bool{}
	c.Tap = func(_, to string, m wire.Message) {
		if grant, ok := m.(*wire.Grant); ok {
			awaited[to] = grant.SeatsDue > 0
		}
	}
	start(first...)
	c.await(30*s, "the end of the wait", func() bool {
		return len(awaited) == len(c.stations) && !slices.Contains(slices.Collect(maps.Values(awaited)), true)
	})
	for _, st := range c.stations {
		for _, e := range c.row(st.id).Epochs {
			if !e.Closed && !slices.ContainsFunc(first, func(back *station) bool { return e.Seat(back.id) >= 0 }) {
				t.Errorf("no station is awaited, and epoch %v is on only two machines", e.ID)
			}
		}
	}
}

// keepApart runs the cluster, and fails if a group's seats are all on one machine, or two stations of one machine ever form a pair.
func (c *cluster) keepApart(length time.Duration) {
	c.Helper()
	for end := c.Elapsed() + length; c.Elapsed() < end; c.Run(s / 10) {
		for id := range c.state.View.Groups {
			if members := c.membersOf(id); !slices.ContainsFunc(members, func(st *station) bool { return st.host != members[0].host }) {
				c.Fatalf("at %v, group %d has all its seats on %s", c.Elapsed(), id, members[0].host)
			}
		}
		for _, st := range slices.DeleteFunc(slices.Clone(c.stations), func(st *station) bool { return !st.Running() }) {
			for m := range st.pair.Members() {
				if (m.Writing() || m.Role() == epoch.Backup) && c.stations[m.Writer()].host == c.stations[m.Backup()].host {
					c.Fatalf("at %v, epoch %v has its pair on %s", c.Elapsed(), m.ID(), st.host)
				}
			}
		}
	}
}

func (c *cluster) on(host string) []*station {
	return slices.DeleteFunc(slices.Clone(c.stations), func(st *station) bool { return st.host != host })
}

func TestOneLostDiskLosesNothingWhileAnotherOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{12 * s, replaceAfter + 15*s} {
		c, first := onThreeMachines(t)
		powerOff(first...)
		c.keepApart(away)
		if !c.allSave() {
			t.Fatal("two machines do not save")
		}
		second := c.on("machine-1")
		powerOff(second...)
		for _, st := range second {
			st.disk = memdisk.New(100 + uint64(st.id))
		}
		c.keepApart(2 * s)
		start(append(first, second...)...)
		c.keepApart(40 * s)
		c.await(60*s, "the closes", c.settled)
	}
}

func TestOneMachineOfThreeSavesNothingUntilTheOthersAreDrained(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(append(first, c.on("machine-1")...)...)
	c.keepApart(2 * replaceAfter)
	c.wantRepair(0, "on different machines. To save on one machine, drain the stations of machine-0 and machine-1.")
	c.drain(first...)
	c.keepApart(2 * replaceAfter)
	c.wantRepair(0, "on different machines")
	c.drain(c.on("machine-1")...)
	c.await(30*s, "saving", c.allSave)
}

func TestTheStatusListsSilentMachinesOnlyWhileOneRuns(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(append(first, c.on("machine-1")...)...)
	c.keepApart(2 * replaceAfter)
	c.wantRepair(0, "drain the stations of")
	powerOff(c.on("machine-2")...)
	c.Run(20 * s)
	if repair := c.status().Groups[0].Repair; strings.Contains(repair, "drain") {
		t.Errorf("with no machine left, the status says %q", repair)
	}
}

func TestSeatsStayApartWhileStationsComeAndGo(t *testing.T) {
	t.Parallel()
	c, _ := onThreeMachines(t)
	for range 60 {
		if st := c.stations[c.Random.IntN(len(c.stations))]; st.Running() {
			powerOff(st)
		} else {
			start(st)
		}
		c.keepApart(time.Duration(1+c.Random.IntN(20)) * s)
	}
	start(slices.DeleteFunc(slices.Clone(c.stations), func(st *station) bool { return st.Running() })...)
	c.keepApart(12 * replaceAfter)
	c.await(60*s, "the way home", c.settled)
	for id := range c.state.View.Groups {
		if m := c.membersOf(id); m[0].host == m[1].host || m[0].host == m[2].host || m[1].host == m[2].host {
			t.Errorf("group %d stays on two machines", id)
		}
	}
}

func TestOnTwoMachinesEachPairHasBothAlsoAfterOneHasFrozen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6)
	for _, st := range c.stations {
		st.host = fmt.Sprint("machine-", st.id/4)
	}
	powerOff(c.stations...)
	start(c.stations...)
	c.Run(60 * s)
	c.flap(1, s, 30*s, c.on("machine-1")...)
	handOvers := strings.Count(c.log.String(), "handing over")
	c.Run(60 * s)
	if strings.Count(c.log.String(), "handing over") > handOvers {
		t.Error("the groups do not come to rest")
	}
	for id, g := range c.state.View.Groups {
		e, hosts := g.Epochs[len(g.Epochs)-1], map[string]bool{}
		for _, st := range c.membersOf(id) {
			for _, r := range st.pair.Status().Reports {
				if r.ID == e.ID && (r.Role == epoch.Writer || r.Role == epoch.Backup) {
					hosts[st.host] = true
				}
			}
		}
		if len(hosts) < 2 {
			t.Errorf("group %d saves on %v alone", id, hosts)
		}
	}
}

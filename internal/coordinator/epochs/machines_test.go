package epochs_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAnEpochWhoseMembersAreLostInItsHandOverKeepsNobodyAwaited(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	group := first[0].id
	at := len(c.row(group).Epochs) - 1
	start(first...)
	c.await(30*s, "the end of the epoch on two machines", func() bool { return c.row(group).Epochs[at].End != 0 })
	for _, p := range c.row(group).Epochs[at].Members {
		powerOff(c.stations[p.Station])
	}
	c.Run(2 * replaceAfter)
	if e := c.row(group).Epochs[at]; e.Closed || e.Together == nil {
		t.Fatalf("the loss has missed the hand-over: %+v", e)
	}
	c.Tap = func(_, to string, m wire.Message) {
		if grant, ok := m.(*wire.Grant); ok && grant.SeatsDue > 0 {
			t.Fatalf("%s is still awaited", to)
		}
	}
	c.Run(2 * s)
}

func (c *cluster) drain(stations ...*station) {
	for _, st := range stations {
		c.do(control.Request{Drain: &st.Name})
	}
}

func onTwoMachines(t *testing.T) *cluster {
	c, first := onThreeMachines(t)
	c.drain(first...)
	c.Run(60 * s)
	return c
}

func (c *cluster) hasNoDoubt() bool {
	return c.allSave() && !slices.ContainsFunc(c.stations, func(st *station) bool {
		return slices.ContainsFunc(c.row(st.id).Epochs, func(e epoch.Epoch) bool { return e.Fenced && !e.Closed })
	})
}

func (c *cluster) loseDisk(stations ...*station) {
	powerOff(stations...)
	for _, st := range stations {
		st.disk = memdisk.New(100 + uint64(st.id))
	}
	c.keepApart(2 * s)
	start(stations...)
}

func TestOneLostDiskLosesNothingOnceOneOfThreeMachinesIsDrained(t *testing.T) {
	t.Parallel()
	c := onTwoMachines(t)
	c.loseDisk(c.on("machine-1")...)
	c.await(120*s, "the closes", c.hasNoDoubt)
}

func TestOneLostDiskLosesNothingWhileTheOtherOfTwoMachinesIsDown(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{s, 12 * s, replaceAfter + 15*s} {
		c := onTwoMachines(t)
		powerOff(c.on("machine-1")...)
		c.keepApart(away)
		c.loseDisk(c.on("machine-2")...)
		start(c.on("machine-1")...)
		c.keepApart(40 * s)
		c.await(60*s, "the closes", c.hasNoDoubt)
	}
}

// alone returns the member of a group's newest epoch that has a machine to itself.
func (c *cluster) alone(group city.StationID) *station {
	e := c.row(group).Epochs[len(c.row(group).Epochs)-1]
	return c.stations[e.Members[3-e.Together[0]-e.Together[1]].Station]
}

func TestOnTwoMachinesAGroupLeavesAMemberThatReachesOnlyTheCoordinators(t *testing.T) {
	t.Parallel()
	for _, cut := range slices.Concat(onTwoMachines(t).on("machine-1"), onTwoMachines(t).on("machine-2")) {
		c := onTwoMachines(t)
		for _, st := range c.stations {
			c.Impair(sim.Across(cut.Name, st.Name), sim.Conditions{Cut: true})
		}
		c.keepApart(5 * s)
		c.await(replaceAfter+15*s, "saving", c.allSave)
	}
}

func TestACloseWaitsForASecondMachineUnlessThatIsGivenUp(t *testing.T) {
	t.Parallel()
	c := onTwoMachines(t)
	alone := c.alone(0)
	powerOff(alone)
	c.keepApart(10 * s)
	if !c.allSave() {
		t.Error("the groups have not gone on")
	}
	c.keepApart(2 * replaceAfter)
	c.wantRepair(0, "until a second disk has them. Start "+alone.Name)
	c.do(control.Request{Forget: &alone.Name})
	c.await(10*s, "the closes", c.hasNoDoubt)
}

func TestOnTwoMachinesGroupsComeToRestAfterStationsHaveComeAndGone(t *testing.T) {
	t.Parallel()
	c := onTwoMachines(t)
	working := slices.Concat(c.on("machine-1"), c.on("machine-2"))
	for range 60 {
		if st := working[c.Random.IntN(len(working))]; st.Running() {
			powerOff(st)
		} else {
			start(st)
		}
		c.keepApart(time.Duration(1+c.Random.IntN(20)) * s)
	}
	start(slices.DeleteFunc(working, func(st *station) bool { return st.Running() })...)
	c.keepApart(12 * replaceAfter)
	c.await(60*s, "the way home", c.settled)
	c.wantRest(60 * s)
}

func (c *cluster) wantRest(length time.Duration) {
	c.Helper()
	handOvers := strings.Count(c.log.String(), "handing over")
	c.keepApart(length)
	if strings.Count(c.log.String(), "handing over") > handOvers {
		c.Error("the groups do not come to rest")
	}
}

func TestOthersStandInWhileOneOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	from := c.Second()
	powerOff(first...)
	c.keepApart(12 * s)
	for id, g := range c.state.View.Groups {
		if members := g.Epochs[len(g.Epochs)-1].Members; len(members) < city.GroupSize || slices.Contains(first, c.stations[members[2].Station]) {
			t.Errorf("group %d has no spare", id)
		}
	}
	c.wantRest(15 * s)
	c.keepApart(18 * s)
	for _, st := range first {
		if slices.Contains(c.membersOf(st.id), st) {
			t.Errorf("%s still has its seat", st.Name)
		}
	}
	c.wantRest(60 * s)
	c.wantNoGap(from)
}

func TestTheSpareOfAGroupOnTwoMachinesReplacesTheMemberBesideIt(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	e := c.row(0).Epochs[len(c.row(0).Epochs)-1]
	powerOff(c.stations[e.Members[e.Together[0]].Station])
	for range 30 {
		c.keepApart(s)
		if !c.saves(0) {
			t.Fatal("the group has stopped")
		}
	}
}

func TestGroupsSaveAgainWhenTwoMembersAreLostWhileOneOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	for kept := range city.GroupSize {
		c, first := onThreeMachines(t)
		powerOff(first...)
		c.Run(replaceAfter + 15*s)
		powerOff(slices.Delete(c.membersOf(0), kept, kept+1)...)
		c.keepApart(5 * s)
		c.await(25*s, "saving", func() bool { return c.saves(0) })
	}
}

func TestSavingGoesOnSoonAfterAStationsDeathWhileOneOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	for _, st := range first {
		if slices.Contains(c.membersOf(st.id), st) {
			t.Errorf("%s still has its seat", st.Name)
		}
	}
	powerOff(c.on("machine-1")[0])
	c.Run(5 * s)
	c.await(25*s, "saving", c.allSave)
}

func TestOneOfThreeMachinesSavesOnceTheOthersStationsAreDrained(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	lost := append(first, c.on("machine-1")...)
	powerOff(lost...)
	c.keepApart(2 * replaceAfter)
	c.wantRepair(0, "drain the stations of machine-0 and machine-1")
	c.drain(lost...)
	c.await(30*s, "saving", c.allSave)
}

func TestEpochsCloseOnceTheOtherOfTwoMachinesIsForgotten(t *testing.T) {
	t.Parallel()
	c := onTwoMachines(t)
	lost := c.on("machine-1")
	powerOff(lost...)
	c.keepApart(2 * replaceAfter)
	c.drain(lost...)
	c.await(30*s, "saving", c.allSave)
	c.Run(5 * s)
	for _, st := range lost {
		c.do(control.Request{Undrain: &st.Name})
		c.do(control.Request{Forget: &st.Name})
	}
	c.await(10*s, "the closes", c.hasNoDoubt)
}

// moveTo restarts all stations, each on the machine that is given for it.
func (c *cluster) moveTo(hosts ...string) {
	powerOff(c.stations...)
	for i, st := range c.stations {
		st.host = hosts[i]
	}
	start(c.stations...)
	c.Run(90 * s)
}

// withTwoStationsLeft loses the larger of two machines, and drains its stations.
func withTwoStationsLeft(t *testing.T) (c *cluster, lost []*station) {
	c = newCluster(t, 6)
	c.moveTo("kept", "kept", "lost", "lost", "lost", "lost")
	lost = c.on("lost")
	powerOff(lost...)
	c.keepApart(2 * replaceAfter)
	c.drain(lost...)
	c.await(30*s, "saving", c.allSave)
	return c, lost
}

func TestALostMachineIsForgottenOnceAThirdStationHasItsSeats(t *testing.T) {
	t.Parallel()
	c, lost := withTwoStationsLeft(t)
	spare := c.addStation()
	powerOff(spare)
	spare.host = "kept"
	start(spare)
	c.Run(2 * replaceAfter)
	for _, st := range lost {
		c.do(control.Request{Undrain: &st.Name})
		c.do(control.Request{Forget: &st.Name})
	}
	c.await(10*s, "the closes", c.hasNoDoubt)
}

func TestTwoStationsSaveAloneUntilADrainedMachineReturns(t *testing.T) {
	t.Parallel()
	c, lost := withTwoStationsLeft(t)
	if c.ask(control.Request{Drain: &c.stations[0].Name}).Failure == nil {
		t.Error("one of the last two stations may be drained")
	}
	start(lost...)
	for _, st := range lost {
		c.do(control.Request{Undrain: &st.Name})
	}
	c.await(60*s, "the closes", c.hasNoDoubt)
	c.await(12*replaceAfter, "the way home", c.settled)
	c.keepApart(10 * s)
}

func (c *cluster) wantNoStopFromRestart(st *station) {
	c.Helper()
	st.Kill()
	c.Run(s)
	start(st)
	for at := range 30 {
		c.Run(s)
		if !c.allSave() {
			c.Errorf("a group has stopped, %d s after the restart of %s", 1+at, st.Name)
		}
	}
}

func TestOnThreeMachinesARestartStopsNoGroup(t *testing.T) {
	t.Parallel()
	c, first := onThreeMachines(t)
	c.wantNoStopFromRestart(first[0])
}

func TestOnTwoMachinesARestartOfTheLoneMemberStopsItsGroupBrieflyAndLeavesNoDoubt(t *testing.T) {
	t.Parallel()
	c := onTwoMachines(t)
	st := c.alone(0)
	st.Kill()
	c.Run(s)
	start(st)
	c.Run(3 * s)
	c.await(12*s, "saving", c.allSave)
	c.await(30*s, "the closes", c.hasNoDoubt)
}

func restartAllButOne(t *testing.T, host string) *cluster {
	c := newCluster(t, 6)
	c.moveTo(slices.Repeat([]string{"old"}, 6)...)
	powerOff(c.stations...)
	others := c.stations[:5]
	for _, st := range others {
		st.host = host
	}
	start(others...)
	c.Run(replaceAfter)
	return c
}

func TestOneMachineGoesOnWithoutAStoppedStation(t *testing.T) {
	t.Parallel()
	c := restartAllButOne(t, "old")
	c.await(30*s, "saving", c.allSave)
}

func TestARenamedMachineGoesOnOnceItsStoppedStationIsDrained(t *testing.T) {
	t.Parallel()
	c := restartAllButOne(t, "new")
	c.wantRepair(5, "drain the stations of old")
	c.drain(c.stations[5])
	c.await(30*s, "saving", c.allSave)
}

func TestAStationsDeathCostsNoSecondWhileOneOfThreeMachinesIsDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "no-stand-in-while-a-third-machine-is-down")
	c, first := onThreeMachines(t)
	powerOff(first...)
	c.Run(replaceAfter + 15*s)
	from := c.Second()
	powerOff(c.on("machine-1")[0])
	c.Run(30 * s)
	c.wantNoGap(from)
}

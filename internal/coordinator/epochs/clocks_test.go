package epochs_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/known"
)

// returnFromAPowerCut has a city of three lose power for a minute. Two stations return, with kernels 1 and 2, and the second's clock is off.
func returnFromAPowerCut(t *testing.T, skew time.Duration, centreBoot uint64) *cluster {
	c := newCluster(t, 3)
	powerOff(c.stations...)
	c.Host(leaderName).Kill()
	c.Run(time.Minute)
	c.stations[0].boot, c.stations[1].boot, c.centreBoot = 1, 2, centreBoot
	c.stations[1].Skew = skew
	return c
}

func (c *cluster) mustSaveOnTime() {
	c.Helper()
	c.elect()
	start(c.stations[:2]...)
	c.Run(30 * s)
	if !c.allSave() || c.newest[0] > c.Second() {
		c.Errorf("with a clock that is %v off, the newest seal is %d s from now", c.stations[1].Skew, c.newest[0]-c.Second())
	}
}

func TestACentreWithAClockOfItsOwnChoosesBetweenTwoStationsAfterAPowerCut(t *testing.T) {
	for _, skew := range []time.Duration{-time.Hour, -30 * s, 30 * s, time.Hour} {
		returnFromAPowerCut(t, skew, 3).mustSaveOnTime()
	}
}

func TestAClockThatIsBehindTheStoreLosesToTheOtherAfterAPowerCut(t *testing.T) {
	returnFromAPowerCut(t, -time.Hour, 1).mustSaveOnTime()
}

func TestAFastClockThatTheCentreSharesIsNotFollowedAfterAPowerCut(t *testing.T) {
	c := returnFromAPowerCut(t, time.Hour, 2)
	for _, name := range []string{leaderName, "merger-0", "merger-1"} {
		c.Host(name).Skew = time.Hour
	}
	c.elect()
	start(c.stations[:2]...)
	c.Run(time.Minute)
	if c.state.Progress.Ceilings.Short > c.Second()+15 {
		t.Error("the ceilings follow the fast clock")
	}
}

func TestTwoMachinesWhoseClocksDisagreeAfterAPowerCutSaveOnceAThirdStartsOrTheClockIsSet(t *testing.T) {
	t.Parallel()
	for name, mend := range map[string]func(*cluster){
		"a third starts":   func(c *cluster) { start(c.stations[2]) },
		"the clock is set": func(c *cluster) { c.stations[1].Skew = 0 },
	} {
		c := returnFromAPowerCut(t, 30*s, 1)
		c.elect()
		start(c.stations[:2]...)
		c.Run(30 * s)
		c.wantRepair(0, "agree on the time")
		mend(c)
		c.Run(30 * s)
		if !c.allSave() || c.newest[0] > c.Second() {
			t.Errorf("after %s, the newest seal is %d s from now", name, c.newest[0]-c.Second())
		}
	}
}

// setAllClocks is setClocks with the mergers' too.
func (c *cluster) setAllClocks(skew time.Duration) {
	c.setClocks(skew)
	c.Host("merger-0").Skew, c.Host("merger-1").Skew = skew, skew
}

func (c *cluster) mustSaveAfterALeap(setClocks func(time.Duration)) {
	setClocks(time.Hour)
	c.Run(20 * s)
	setClocks(0)
	c.Run(90 * s)
	if c.sealedBy[groupSecond{0, c.Second() - 3}] == 0 || c.newest[0] > c.Second() {
		c.Errorf("the group has sealed up to %d s ahead, and saves nothing until then", c.newest[0]-c.Second())
	}
}

func TestSavingGoesOnAfterAllClocksButMostOfTheCentresHaveLeaptAndComeBack(t *testing.T) {
	c := newCluster(t, 3)
	c.mustSaveAfterALeap(c.setClocks)
}

func TestSavingGoesOnAfterAllStationsHaveRestartedWithClocksThatWereAhead(t *testing.T) {
	c := newCluster(t, 3)
	c.mustSaveAfterALeap(func(skew time.Duration) {
		for _, st := range c.stations {
			st.Skew = skew
			if skew != 0 {
				powerOff(st)
				st.start()
			}
		}
	})
}

func TestALeapThatMostOfTheCentreDoesNotMakeSkipsNoSecondAndForgetsNoRow(t *testing.T) {
	c := newCluster(t, 3)
	c.setClocks(24 * time.Hour)
	c.Run(25 * s)
	if c.sealedBy[groupSecond{0, c.Second() - 3}] == 0 || c.newest[0] > c.Second() || c.row(0).Epochs[0].Number != 0 {
		t.Errorf("the newest seal is %d s from now, and the row is %+v", c.newest[0]-c.Second(), c.row(0))
	}
}

// Answers may be late, since no node can tell which clock is right. That is no reason to save nothing.
func TestOneWrongClockOfTwoMachinesDoesNotStopTheSavingAfterAPowerCut(t *testing.T) {
	known.Bug(t, "a-new-leader-cannot-choose-between-two-clocks")
	returnFromAPowerCut(t, 30*s, 1).mustSaveOnTime()
}

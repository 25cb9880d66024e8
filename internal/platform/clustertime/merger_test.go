package clustertime

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
)

const epoch = reading.Second(1_800_000_000)

func TestAMergersEstimateJumpsWithMostGroupsAndNotWithTheFirstAfterASilence(t *testing.T) {
	var c Merger
	seal := func(at int, ahead reading.Second, groups ...city.StationID) reading.Second {
		now := node.Now{Mono: time.Duration(at) * time.Second}
		for _, group := range groups {
			c.Sealed(now, group, epoch+reading.Second(at)+ahead, 5)
		}
		return c.Newest(now) - epoch - reading.Second(at)
	}
	seal(0, 0, 0, 1, 2, 3, 4)
	if ahead := seal(10, 3600, 0, 1); ahead != 0 {
		t.Errorf("two groups of five put the clock %d s ahead", ahead)
	}
	if ahead := seal(10, 3600, 2); ahead != 3600 {
		t.Errorf("three groups of five put the clock %d s ahead, want 3600", ahead)
	}
	seal(11, 7200, 0)
	if ahead := seal(12, 7200, 0); ahead != 7200 {
		t.Errorf("the only group that is left put the clock %d s ahead, want 7200", ahead)
	}
}

func TestAGroupThatSealsSecondsEarlyCannotLeadAMergersEstimateAwayStepByStep(t *testing.T) {
	c, now := Merger{}, node.Now{Mono: time.Second}
	for group := range city.StationID(5) {
		c.Sealed(now, group, epoch, 5)
	}
	for ahead := range reading.Second(9) {
		c.Sealed(now, 0, epoch+ahead, 5)
	}
	if ahead := c.Newest(now) - epoch; ahead > maxLead/1000 {
		t.Errorf("one group of five put the clock %d s ahead", ahead)
	}
}

func TestOneGroupThatSealsSecondsEarlyDoesNotMoveAMergersEstimateAtAll(t *testing.T) {
	c, now := Merger{}, node.Now{Mono: time.Second}
	for group := range city.StationID(5) {
		c.Sealed(now, group, epoch, 5)
	}
	c.Sealed(now, 0, epoch+2, 5)
	if ahead := c.Newest(now) - epoch; ahead > 0 {
		t.Errorf("one group of five put the clock %d s ahead", ahead)
	}
}

func TestAMergersEstimateGoesBackAtOnceOnlyIfItsOwnClockAndTheStationsDo(t *testing.T) {
	for _, step := range []struct{ own, stations, want reading.Second }{{8, 8, 8}, {8, 0, 0}, {0, 8, 0}, {3600, 8, 8}} {
		var c Merger
		c.Sealed(node.Now{Wall: epoch.Millis()}, 0, epoch, 1)
		now := node.Now{Mono: 10 * time.Second, Wall: (epoch + 10 - step.own).Millis()}
		c.Sealed(now, 0, epoch+10-step.stations, 1)
		if back := epoch + 10 - c.Newest(now); back != step.want {
			t.Errorf("with steps of %+v, it goes back by %d s", step, back)
		}
	}
}

func TestAMergersEstimateGoesBackIfOnlyTheStationsClocksDo(t *testing.T) {
	const step, later = 8, 600
	var c Merger
	at := func(second reading.Second) node.Now {
		return node.Now{Mono: time.Duration(second) * time.Second, Wall: (epoch + second).Millis()}
	}
	c.Sealed(at(0), 0, epoch, 1)
	for second := reading.Second(1); second <= later; second++ {
		c.Sealed(at(second+step), 0, epoch+second, 1)
	}
	if ahead := c.Newest(at(later+step)) - (epoch + later); ahead > 0 {
		t.Errorf("after ten minutes, it is still %d s ahead", ahead)
	}
}

func TestEstimatesFollowSealsThatAreSteadilyLateButNotThoseThatQueue(t *testing.T) {
	for name, c := range map[string]struct {
		delay   func(second int) time.Duration
		follows bool
	}{
		"a step back":         {func(second int) time.Duration { return 8*time.Second + time.Duration(second%3)*50*time.Millisecond }, true},
		"a queue that grows":  {func(second int) time.Duration { return time.Duration(second) * 50 * time.Millisecond }, false},
		"a queue that varies": {func(second int) time.Duration { return 8*time.Second + time.Duration(second%10)*100*time.Millisecond }, false},
	} {
		var m Merger
		var g Gateway
		var now node.Now
		for second := range 120 {
			if second > 0 {
				now.Mono = time.Duration(second)*time.Second + c.delay(second)
			}
			now.Wall = (epoch + 1).Millis() + now.Mono.Milliseconds()
			m.Sealed(now, 0, epoch+reading.Second(second), 1)
			g.Sealed(now, epoch+reading.Second(second), schedule.Schedule{})
		}
		if merger, gateway := now.Wall-m.Millis(now), now.Wall-g.Millis(now); (merger > 7000) != c.follows || (gateway > 7000) != c.follows || !c.follows && max(merger, gateway) > 500 {
			t.Errorf("after %s, a merger has gone back by %d ms and a gateway by %d", name, merger, gateway)
		}
	}
}

func TestAMergerStartsWithoutAFrameOnlyIfTheGraceIsLongAndAllClocksAgree(t *testing.T) {
	now := node.Now{Mono: time.Second, Wall: epoch.Millis()}
	for _, c := range []struct {
		graceMS          int
		stations, centre int64
		known            bool
	}{{30_000, 0, 0, true}, {500, 0, 0, false}, {30_000, 9000, 0, false}, {30_000, 9000, 9000, false}} {
		m := Merger{Schedule: schedule.New(c.graceMS, 60, 3600)}
		m.Told(now, now.Wall+c.stations, now.Wall+c.centre)
		if m.Known() != c.known {
			t.Errorf("%+v: known is %v", c, m.Known())
		}
	}
}

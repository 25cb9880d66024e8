package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// recordWithoutArchive runs a city with a short retention and one more query, and returns the start of a bin that this has.
func (c *cluster) recordWithoutArchive() (*query, reading.Second) {
	c.changeCity(func(f *city.File) { f.RetentionS, f.ResendHorizonS = 30, 15 })
	c.useStore()
	if c.seed%2 == 0 {
		c.raiseLate(c.drawLate(), 3*s)
	}
	c.settle()
	c.Every(trafficTick, c.drive)
	q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 5, PatienceS: new(2.0)}, 0)
	c.Run(30 * s)
	return q, c.Second() / binS * binS
}

// demandHistory waits until no frames are held before a second, and then wants every bin.
func (c *cluster) demandHistory(q *query, from, to reading.Second) {
	c.awaitRecorded(to + c.longestDelay)
	if a := c.auditHistory(q, api.HistoryRequest{FromMS: from.Millis(), ToMS: (to / binS * binS).Millis()})[0]; a.Status == api.Incomplete {
		c.violation("%s has only %.2f of its bins", q.row.ID, a.Covered)
	}
}

func (c *cluster) awaitRecorded(to reading.Second) {
	if !c.await(400*s, func() bool { return c.view.Cluster.Recorded >= to && c.view.Cluster.HistoryLead.Before == 0 }) {
		c.violation("frames are still held from %.0f", at(c.view.Cluster.Recorded.Millis()))
	}
}

func TestHistoryWaitsForAGroupThatIsAwayAndGoesOnPastIt(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		q, from := c.recordWithoutArchive()
		c.tally["stores failed"]++
		c.failing = true
		c.Run(20 * s)
		to := c.Second() - 10
		comeBack := c.powerOff(slices.Concat(c.firstMembers(), c.all(view.Merger))...)
		c.failing = false
		c.startAll(c.all(view.Merger))
		c.Run(400 * s)
		if lead := c.view.Cluster.HistoryLead; lead.Before < c.Second()-200 {
			c.violation("all groups hold their frames from %.0f", at(max(lead.Before, c.view.Cluster.Recorded).Millis()))
		}
		comeBack()
		c.demandHistory(q, from, to)
	}, []string{"steps of history"})
}

func TestAQueryThatIsDeletedWithoutMergersGetsItsBinsAndIsThenForgotten(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		old, from := c.recordWithoutArchive()
		startMergers := c.powerOff(c.all(view.Merger)...)
		unseen := c.create(old.asked, 0)
		c.Run(pick(c, 20*s, 700*s)) // The backlog then has several parts.
		to := c.Second() - 2 - c.longestDelay
		c.delete(old, func() {})
		c.delete(unseen, func() {})
		c.Run(10 * s)
		startMergers()
		c.demandHistory(old, from, to)
		if first := unseen.row.FirstBin(binS); first+binS <= to {
			c.demandHistory(unseen, first, to)
		}
		if !c.await(60*s, func() bool { return c.rowsOfDeleted() == 0 }) {
			c.violation("the coordinators still keep the deleted queries")
		}
	}, []string{"steps of history"})
}

func TestHistoryWaitsForMembersThatDiedInTurn(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		q, from := c.recordWithoutArchive()
		startMergers := c.powerOff(c.all(view.Merger)...)
		c.Run(20 * s)
		to, members := c.Second(), c.firstMembers()
		for _, m := range members {
			c.powerOff(m)
			c.Run(11 * s)
		}
		c.Run(35 * s)
		startMergers()
		c.Run(250 * s)
		c.startAll(members)
		c.demandHistory(q, from, to)
	}, []string{"steps of history"})
}

func TestHistoryGoesOnOnceAGroupsDisksAreKnownToBeLost(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		c.recordWithoutArchive()
		dead := c.firstMembers()[:2]
		c.powerOff(dead...)
		c.Run(200 * s)
		for _, m := range dead {
			m.disk.Wipe()
		}
		c.startAll(dead)
		c.tally["fault: frames are lost before they are archived"]++
		c.awaitRecorded(c.Second())
	}, nil)
}

func TestAQueryThatIsMadeWhileTheMergersReachNoCoordinatorGetsItsHistory(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 6, func(c *cluster) {
		first, _ := c.recordWithoutArchive()
		heal := c.Impair(c.linksToCoordinators(names(c.all(view.Merger)...)), sim.Conditions{Cut: true})
		c.Run(3 * s)
		q := c.create(first.asked, 0)
		c.Run(200 * s)
		to := c.Second()
		heal()
		c.demandHistory(q, q.row.FirstBin(binS), to)
	}, []string{"steps of history"})
}

func TestFramesAreReleasedWhileQueriesKeepComing(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 2, func(c *cluster) {
		first, from := c.recordWithoutArchive()
		for range 150 {
			c.create(first.asked, 0)
			c.Run(300 * ms)
		}
		if c.view.Cluster.Recorded < from+10 {
			c.violation("frames are still held from %.0f", at(c.view.Cluster.Recorded.Millis()))
		}
	}, nil)
}

func TestAnEmptiedStoreHasItsBinsBackWithinTwoMinutesBesideSecondsInDoubt(t *testing.T) {
	t.Parallel()
	checkBinsComeBackBesideSecondsInDoubt(t, 2*time.Minute)
}

func TestAnEmptiedStoreHasItsBinsBackInTimeBesideSecondsInDoubt(t *testing.T) {
	t.Parallel()
	known.Bug(t, "remakes-wait-for-seconds-in-doubt")
	checkBinsComeBackBesideSecondsInDoubt(t, binLimit)
}

func checkBinsComeBackBesideSecondsInDoubt(t *testing.T, within time.Duration) {
	checkSeeds(t, 6, func(c *cluster) {
		c.changeCity(keepAnHour)
		c.usePartialViews()
		c.useStore()
		c.settle()
		c.Every(trafficTick, c.drive)
		q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 5, PatienceS: new(2.0)}, 0)
		c.Run(30 * s)
		first := q.row.FirstBin(binS)
		hasBin := func() bool {
			return c.historyOf(q, api.HistoryRequest{FromMS: first.Millis(), ToMS: (first + binS).Millis()})[0].Status != api.Incomplete
		}
		var struck []*machine
		for id := range city.StationID(len(c.city.Stations)) {
			if members := c.membersOf(id); len(struck) < 6 && len(without(members, struck...)) == len(members) {
				struck = append(struck, members...)
				c.powerOff(members[:2]...)
			}
		}
		c.Run(60 * s)
		for range 3 {
			c.files.Lose()
			if !c.await(within, hasBin) {
				c.violation("a bin from before the deaths is not back after %v", within)
			}
			c.Run(7 * s)
		}
	}, nil)
}

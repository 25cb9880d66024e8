package sim_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

func TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogReturnWithTheirDisks(t *testing.T) {
	t.Parallel()
	known.Bug(t, "replace-group-gives-up-the-last-seconds")
	checkCounts(t, func(c *cluster) {
		if c.settle(); len(c.city.Stations) < 5 {
			return // Two members are half of the grantors.
		}
		c.Run(60 * s)
		pair := c.someMembers()[:2]
		last := c.Second() + 1
		c.Run(time.Duration(last.Millis()-c.Millis()) * ms)
		comeBack := c.powerOff(pair...)
		c.keepReplacing(c.groupsBeyond(names(pair...)), 35*s, false)
		comeBack()
		c.Run(60 * s)
		c.demandCount(t, last)
	})
}

// The members save on their lease beyond a cut, and are then lost. Backups from the start of the cut look like disks that lost power then.
func TestNoAnswerLacksReadingsWhenTheMembersOfAReplacedLogReturnOnOldCopies(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		if c.settle(); len(c.city.Stations) < 5 {
			return
		}
		c.Run(60 * s)
		pair := c.someMembers()[:2]
		heal := c.Impair(sim.Around(names(pair...)...), sim.Conditions{Cut: true})
		copies := []*memdisk.Disk{c.copyOfFolder(pair[0]), c.copyOfFolder(pair[1])}
		c.keepReplacing(c.groupsBeyond(names(pair...)), 35*s, false)
		comeBack := c.powerOff(pair...)
		pair[0].disk, pair[1].disk = copies[0], copies[1]
		heal()
		comeBack()
		c.Run(20 * s)
	})
}

func TestSavedReadingsAreCountedWhenTwoOfAGroupsDisksAreLost(t *testing.T) {
	t.Parallel()
	known.Bug(t, "two-lost-disks-lose-readings")
	checkCounts(t, func(c *cluster) {
		c.settle()
		members := c.someMembers()
		startThird := c.powerOff(members[2])
		c.Run(3 * s)
		saved := c.Second()
		startOthers := c.powerOff(append(c.all(view.Merger), members[:2]...)...)
		members[0].disk.Rollback(nil)
		members[1].disk.Rollback(nil)
		c.disksLost = true
		startThird()
		startOthers()
		c.Run(20 * s)
		c.demandCount(t, saved)
	})
}

// demandCount asks about the whole city in the second before end, if that is within the retention.
func (c *cluster) demandCount(t *testing.T, end reading.Second) {
	if int(c.Second()-end) >= c.city.RetentionS {
		return
	}
	q := c.create(api.Query{Area: everywhere, Quantiles: []float64{0.5}, WindowS: 1, RefreshS: 1, PatienceS: new(5.0)}, end)
	c.Run(10 * s)
	for _, sub := range c.subscribers {
		if got := sub.got[q]; len(got) > 0 && got[0].Status != api.OK {
			t.Errorf("seed %d: the second ending %.0f is %s", c.seed, at(end.Millis()), got[0].Status)
		}
	}
}

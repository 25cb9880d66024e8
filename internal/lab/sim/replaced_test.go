package sim_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/observed"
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

func TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffTogether(t *testing.T) {
	t.Parallel()
	known.Bug(t, "replace-group-gives-up-the-last-seconds")
	checkCounts(t, func(c *cluster) { c.replaceCutOffPair(t, false) })
}

func TestSavedReadingsAreCountedWhenTheMembersOfAReplacedLogWereCutOffOneByOne(t *testing.T) {
	t.Parallel()
	known.Bug(t, "replace-group-gives-up-the-last-seconds")
	checkCounts(t, func(c *cluster) { c.replaceCutOffPair(t, true) })
}

// replaceCutOffPair demands the last second that all the replaced logs had saved readings of.
func (c *cluster) replaceCutOffPair(t *testing.T, apart bool) {
	if c.settle(); len(c.city.Stations) < 5 {
		return
	}
	c.Run(60 * s)
	pair := c.someMembers()[:2]
	groups := c.groupsBeyond(names(pair...))
	lastSaved := c.feed(pair[0], groups)
	c.Run(3 * s)
	heal := c.Impair(sim.Around(names(pair...)...), sim.Conditions{Cut: true})
	rejoin := func() {}
	if apart {
		rejoin = c.Impair(sim.Around(pair[0].Name), sim.Conditions{Cut: true})
	}
	c.keepReplacing(groups, 35*s, false)
	last := slices.Min(lastSaved)
	rejoin()
	heal()
	c.Run(60 * s)
	c.demandCount(t, last+1)
}

// The thief leaves the readings out of the entries that it sends to the third member, which is also in the new log.
func TestNoAnswerLacksReadingsWhenAThiefLeadsAReplacedLog(t *testing.T) {
	t.Parallel()
	checkCountsOfSeeds(t, seeds(1, 16), func(c *cluster) {
		if c.settle(); len(c.city.Stations) < 5 {
			return
		}
		c.Run(60 * s)
		pair := names(c.someMembers()[:2]...)
		groups := c.groupsBeyond(pair)
		heal := c.Impair(sim.Around(pair...), sim.Conditions{Cut: true})
		c.keepReplacing(groups, 35*s, false)
		c.Tap = func(from, to string, m wire.Message) {
			if sent, ok := m.(*wire.Raft); ok && slices.Contains(pair, from) && !slices.Contains(pair, to) {
				for i, message := range sent.Messages {
					if message.Epoch < c.view.Groups[message.Group].Epoch {
						sent.Messages[i].Entries = c.withoutReadings(message.Entries)
					}
				}
			}
		}
		heal()
		c.Run(20 * s)
	})
}

func (c *cluster) withoutReadings(entries []wire.Entry) []wire.Entry {
	entries = slices.Clone(entries)
	for i, e := range entries {
		if second := ledger.NewestSecondIn(&c.city.Grid, e.Data); !e.Change && second != 0 && !bytes.Equal(e.Data, ledger.SealEntry(second)) {
			entries[i].Data = ledger.NoteEntry(observed.Note{})
		}
	}
	return entries
}

// feed keeps offering a station readings for some groups' cells. The result follows the newest second that each has saved.
func (c *cluster) feed(m *machine, groups []control.GroupRef) []reading.Second {
	lastSaved := make([]reading.Second, len(groups))
	c.Every(250*ms, func() {
		for cell := range grid.Cell(c.city.Grid.Cells()) {
			i := slices.IndexFunc(groups, func(ref control.GroupRef) bool { return ref.Group == c.city.Home(cell) })
			if i < 0 {
				continue
			}
			r := reading.Reading{Vehicle: c.Random.Uint64(), Time: c.Millis(), Position: c.pointIn(cell)}
			m.Do(func(now node.Now) {
				m.station.Offer(now, []reading.Reading{r}, func(statuses []reading.Status) {
					if statuses[0] == reading.Saved {
						lastSaved[i] = max(lastSaved[i], r.Second())
					}
				})
			})
		}
	})
	return lastSaved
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

// The originals are cut off together, and go on without a lease. Whatever they added to their log would fork it.
func TestNoSecondIsVoidWhenMachinesAreCopiedJustAfterTheirLeaseHasRunOut(t *testing.T) {
	t.Parallel()
	checkCounts(t, func(c *cluster) {
		if c.settle(); len(c.city.Stations) < 5 {
			return
		}
		c.Run(time.Minute)
		pair := c.someMembers()[:2]
		c.feed(pair[0], c.groupsBeyond(names(pair...)))
		originals := []*memdisk.Disk{pair[0].disk, pair[1].disk}
		sim.Isolate(hostsOf(pair)...)
		c.awaitLapse(pair)
		copies := []*memdisk.Disk{c.copyOfFolder(pair[0]), c.copyOfFolder(pair[1])}
		c.Run(12 * s)
		c.powerOff(pair...)
		c.bootOn(pair, copies)
		c.Run(20 * s)
		c.powerOff(pair...)
		c.bootOn(pair, originals)
		c.Run(8 * s)
		c.demandNoVoid(t)
	})
}

// awaitLapse runs until the leases of some stations that are cut off have run out, and what they had proposed is committed.
func (c *cluster) awaitLapse(stations []*machine) {
	for _, m := range stations {
		for leased := true; leased; c.Run(10 * ms) {
			m.Do(func(now node.Now) { leased = m.attached.LeaseAge(now) < limits.LogLease })
		}
	}
	c.Run(100 * ms)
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
		if c.Run(20 * s); !pairs() { // Pairs promise only that no answer lacks the readings.
			c.demandCount(t, saved)
		}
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

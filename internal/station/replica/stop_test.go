package replica

import (
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// stop asks the members of group 0 to stop its log, and waits until one of them lacks the word of only the absent station.
func (c *cluster) stop(reporter, absent city.StationID) {
	c.t.Helper()
	row := c.groups[0]
	row.Stopping = true
	c.setGroup(0, row)
	c.await("the log is stopped", sec, func() bool {
		load := c.member(reporter, 0).Load(c.stations[reporter].clocks())
		return load.Stopped && slices.Equal(load.Awaited, ids{absent})
	})
}

// restartWith starts a station again with a row for group 0 that is out of date.
func (s *station) restartWith(row view.Group) {
	s.view.Groups[0] = row
	s.stale = true
	s.start()
}

func TestAStoppedLogStaysStoppedThroughOldViewsAndOneOldDisk(t *testing.T) {
	c := running(t, 3)
	oldRow, oldDisk := c.groups[0], c.stations[1].disk.Snapshot()
	c.stations[0].powerOff()
	c.run(2 * sec)
	c.stop(1, 0)
	c.stations[1].powerOff()
	c.stations[2].powerOff()
	c.stations[1].disk.Rollback(oldDisk)
	for _, s := range c.stations {
		s.restartWith(oldRow)
	}
	c.commitsNothingFor(10*sec, 0)
}

func TestALogOfTwoVotersStaysStoppedThoughOneForgetsAndTheOtherNeverKnew(t *testing.T) {
	c := running(t, 3)
	c.stations[2].powerOff()
	oldRow := view.Group{Members: ids{0, 1, 2}, InitialMembers: ids{0, 1, 2}, Absent: ids{2}, Epoch: 1}
	c.setGroup(0, oldRow)
	c.commitsWithin(2*sec, 0)
	oldDisk := c.stations[1].disk.Snapshot()
	c.stations[0].powerOff()
	c.stations[2].start()
	c.run(2 * sec)
	c.stop(1, 0)
	c.stations[1].powerOff()
	c.stations[2].powerOff()
	c.stations[1].disk.Rollback(oldDisk)
	c.stations[0].start()
	c.stations[1].start()
	c.commitsNothingFor(10*sec, 0)
	c.stations[2].start()
	c.commitsNothingFor(10*sec, 0)
}

func TestAPredecessorCommitsOnlyAmongMembersThatKnowItsEnd(t *testing.T) {
	c := running(t, 3)
	old := c.groups[0]
	c.stations[0].stale = true
	c.isolate(0, true, true)
	c.stations[1].kill()
	c.stations[1].start()
	c.run(2 * sec)
	c.stop(2, 0)
	old.End = 1
	c.setGroup(0, view.Group{Members: old.Members, InitialMembers: old.Members, Absent: ids{0}, Epoch: 1, Predecessors: []view.Group{old}})
	c.commitsWithin(2*sec, 0)

	absent := c.stations[0].host.member(0, 0)
	before, inDoubt := absent.applied, c.newest[logID{0, 0}]
	c.isolate(0, false, false)
	c.run(5 * sec)
	if c.newest[logID{0, 0}] == inDoubt || absent.applied != before {
		t.Fatalf("the predecessor must go on, but without the member whose view is old\n%s", c)
	}
	c.stations[0].stale = false
	c.stations[0].call(0, c.stations[0].applyView)
	c.await("that member catches up too", 2*sec, func() bool { return absent.applied > inDoubt })
}

func TestAVoterThatIsLeavingAndHasLostItsDiskStillSaysWhomItWaitsFor(t *testing.T) {
	c := running(t, 4)
	c.setMembers(0, 0, 1, 3)
	c.settle(20 * sec)
	c.stations[0].powerOff()
	c.stations[3].powerOff()
	c.stations[3].disk.Wipe()
	row := c.groups[0]
	row.Members, row.Leaving = ids{0, 1, 2}, ids{3}
	c.setGroup(0, row)
	c.stations[3].start()
	c.await("it waits for the dead voter", 5*sec, func() bool {
		g := c.member(3, 0)
		return g != nil && slices.Equal(g.Load(c.stations[3].clocks()).Awaited, ids{0})
	})
}

func TestAMemberWithAnEmptyDiskIsNotRemovedByAPeerThatKnowsOnlyTheFirstMembership(t *testing.T) {
	first := wire.LogStatus{Membership: wire.Membership{Voters: ids{0, 1, 2}}}
	m := &member{self: 3, wanted: ids{0, 1, 2}, log: &logCopy{}}
	if m.removedBy(first) {
		t.Error("it would delete its copy")
	}
}

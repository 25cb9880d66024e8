package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestARestartedMemberVotesWithinASecondWhateverItsDisk(t *testing.T) {
	for name, damage := range map[string]func(*memdisk.Disk, memdisk.Image){
		"intact":      func(*memdisk.Disk, memdisk.Image) {},
		"empty":       func(d *memdisk.Disk, _ memdisk.Image) { d.Wipe() },
		"rolled back": (*memdisk.Disk).Rollback,
		"flipped bit": func(d *memdisk.Disk, _ memdisk.Image) { d.FlipBit() },
		"lost file":   func(d *memdisk.Disk, _ memdisk.Image) { d.LoseFile() },
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3)
			s := c.stations[2]
			old := s.disk.Snapshot()
			c.run(15 * sec)
			s.powerOff()
			damage(s.disk, old)
			s.start()
			c.await("it is healthy", sec, func() bool { return s.host.Healthy(s.clocks()) == nil })
			c.stations[1].kill()
			c.commitsWithin(2*round, 0)
		})
	}
}

func TestARolledBackMemberDoesNotElectOneThatLacksACommittedEntry(t *testing.T) {
	c := running(t, 3)
	old := c.stations[1].disk.Snapshot()
	c.isolate(2, true, true)
	c.run(3 * sec) // Stations 0 and 1 alone commit.
	c.stations[0].powerOff()
	c.stations[1].powerOff()
	c.stations[1].disk.Rollback(old)
	c.stations[1].start()
	c.isolate(2, false, false)
	c.commitsNothingFor(10*sec, 0)
	c.stations[0].start()
	c.settle(8 * sec)
}

func TestARolledBackMemberDoesNotHelpADeposedLeader(t *testing.T) {
	c := running(t, 3)
	old := c.stations[1].disk.Snapshot()
	c.stations[0].pausedUntil = c.now + 3*sec
	c.isolate(0, true, true)
	c.run(2900 * ms) // Stations 1 and 2 commit in a new term.
	c.stations[1].powerOff()
	c.stations[1].disk.Rollback(old)
	c.stations[1].start()
	c.isolate(0, false, false)
	c.isolate(2, true, true)
	c.commitsNothingFor(10*sec, 0)
	c.isolate(2, false, false)
	c.settle(8 * sec)
}

func TestPowerLossEverywhereAndOneEmptyDiskLoseNothing(t *testing.T) {
	for wiped := range 3 {
		c := running(t, 3)
		c.stations[2].syncTime = 2 * sec
		c.commitsWithin(round, 0)
		for _, s := range c.stations {
			s.powerOff()
		}
		c.stations[wiped].disk.Wipe()
		c.stations[2].syncTime = ms
		for _, s := range c.stations {
			s.start()
		}
		c.commitsWithin(sec, 0)
		c.settle(8 * sec)
	}
}

func TestAStationWhoseDiskFailsStops(t *testing.T) {
	c := running(t, 3)
	c.stations[2].kill()
	c.stations[1].disk.FailSyncs(1)
	c.commitsNothingFor(3*sec, 0)
	if err := c.stations[1].failure; !errors.Is(err, memdisk.ErrIO) {
		t.Errorf("got %v", err)
	}
}

func TestARolledBackMemberLearnsTheTermBeforeItAcknowledges(t *testing.T) {
	t.Run("before its run is saved", func(t *testing.T) { wakeDeposedLeader(t, 0) })
	t.Run("after its run is saved", func(t *testing.T) { wakeDeposedLeader(t, 50*ms) })
}

// wakeDeposedLeader slows the third member's disk some time after the rolled-back one has started.
func wakeDeposedLeader(t *testing.T, slowAfter time.Duration) {
	c := running(t, 3)
	old := c.stations[1].disk.Snapshot()
	c.stations[0].pausedUntil = c.now + 3*sec + 100*ms // It wakes just before a round, and still believes that it leads.
	c.isolate(0, true, true)
	c.run(3 * sec)
	c.after(slowAfter, func() { c.stations[2].syncTime = 10 * sec }) // It answers questions, but cannot get elected.
	c.stations[1].powerOff()
	c.stations[1].disk.Rollback(old)
	c.stations[1].start()
	c.cut[[2]city.StationID{0, 1}], c.cut[[2]city.StationID{1, 0}] = false, false
	deposed := c.member(0, 0).log
	term, commit := deposed.term, deposed.commit
	for range 2000 {
		if c.run(ms); deposed.term == term && deposed.commit > commit {
			t.Fatalf("the deposed leader committed\n%s", c)
		}
	}
}

func TestALogStatusFromBeforeTheRestartDoesNotCount(t *testing.T) {
	c := running(t, 3)
	s := c.stations[1]
	delayed := &wire.Raft{From: 0, Run: c.stations[0].host.fence.run, ToRun: s.host.fence.run, Fenced: true, Number: 1, Statuses: []wire.LogStatus{{Group: 0}}}
	c.isolate(2, true, true)
	c.run(3 * sec)
	c.stations[0].powerOff()
	s.powerOff()
	s.disk.Wipe()
	s.start()
	c.isolate(2, false, false)
	s.call(100*ms, func(now node.Now) { s.host.Receive(now, c.stations[0].id.Name(), delayed) })
	c.commitsNothingFor(5*sec, 0)
}

func TestInitialMembersThatHaveLeftDoNotBootstrapTheGroupAgain(t *testing.T) {
	c := running(t, 6)
	c.setMembers(0, 3, 4, 5)
	c.settle(15 * sec)
	for _, s := range c.stations[3:] {
		s.powerOff()
	}
	c.stations[0].powerOff()
	c.stations[0].disk.Wipe()
	c.stations[0].start()
	c.setMembers(0, 0, 1, 2)
	c.commitsNothingFor(5*sec, 0)
	for _, s := range c.stations[3:] {
		s.start()
	}
	c.settle(20 * sec)
}

func TestVotersCopyALongerLogThatOnlyALearnerHas(t *testing.T) {
	c := running(t, 4)
	c.run(10 * sec)
	c.setMembers(0, 0, 1, 3)
	c.stations[3].syncTime = 200 * ms
	c.await("the newcomer has the log", sec, func() bool { return c.member(3, 0) != nil && c.member(3, 0).recovery.reached })
	c.cut[[2]city.StationID{0, 1}], c.cut[[2]city.StationID{0, 2}] = true, true
	c.run(2 * round)
	for _, s := range c.stations[:3] {
		s.powerOff()
	}
	c.stations[0].disk.Wipe()
	c.isolate(0, false, false)
	for _, s := range c.stations[:3] {
		s.start()
	}
	c.commitsWithin(4*sec, 0)
}

// Station 2 lacks what the others have committed. Station 0 is emptied and has started Raft, but not caught up, when station 1 is emptied too.
func TestAMemberThatIsCatchingUpGivesUpWhenASecondDiskIsEmptied(t *testing.T) {
	c := running(t, 3)
	for id, row := range c.groups {
		row.Committed = 1
		c.setGroup(id, row)
	}
	c.stations[2].powerOff()
	c.run(2 * sec)
	c.stations[0].powerOff()
	c.stations[1].powerOff()
	c.stations[0].disk.Wipe()
	for _, s := range c.stations {
		s.start()
	}
	for g := c.member(0, 0); g == nil || g.raft.node == nil; g = c.member(0, 0) {
		if c.run(ms / 10); c.now > 30*sec {
			t.Fatal("it never starts Raft")
		}
	}
	c.stations[1].powerOff()
	c.stations[1].disk.Wipe()
	c.stations[1].start()
	c.commitsNothingFor(10*sec, 0)
	for _, s := range c.stations[:2] {
		if !c.member(s.id, 0).Load(s.clocks()).Lost {
			t.Errorf("station %d does not report the loss\n%s", s.id, c)
		}
	}
}

package framestore

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/upgrade/oldlog"
)

func TestAFormerMemberCannotAddAFrameOfASecondBeforeItLeft(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.stations[0].Add(c.now, frameOf(0, first+5, 1, 0))
	c.seal(100, 5)
	c.mustBeComplete()
}

// forge replaces all of a station's frames by one.
func (s *station) forge(forged []byte) {
	s.disk.Wipe()
	s.start()
	s.Add(s.cluster.now, forged)
}

// restart starts some stations again, with all their frames.
func (c *testCluster) restart(stations ...*station) {
	for _, s := range stations {
		if err := s.sync(); err != nil {
			c.Fatal(err)
		}
		s.start()
	}
}

func TestAFormerMemberCannotGetAheadOfTheMembersThatANewOneCopiesFrom(t *testing.T) {
	forgeAheadOfTheMembers(t, true)
}

func TestAFormerMemberCannotGetAheadOfTheMembersWithAFrameFromBeforeAnUpgrade(t *testing.T) {
	forgeAheadOfTheMembers(t, false)
}

func forgeAheadOfTheMembers(t *testing.T, allChained bool) {
	for _, second := range []reading.Second{first + 5, first + 19, first + 40} {
		c := newTestCluster(t, 1, 4)
		c.allChained = allChained
		c.seal(20, 5)
		c.restart(c.stations[1:3]...)
		c.stations[1].Store, c.stations[2].Store = nil, nil
		c.setMembers(1, 2, 3)
		c.stations[0].forge(frameOf(0, second, 1, 0))
		c.run(time.Minute)
		c.stations[1].start()
		c.stations[2].start()
		c.seal(100, 5)
		c.mustBeComplete()
	}
}

func TestAFormerMemberCannotReplaceADamagedFrame(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.seal(20, 5)
	c.restart(c.stations[1:]...)
	c.seal(20, 5)
	c.stations[2].Store, c.stations[3].Store = nil, nil
	c.stations[1].disk.LoseFile()
	c.stations[1].holdings()
	if c.stations[1].Stats().Damaged == 0 {
		t.Fatal("nothing is damaged")
	}
	c.stations[0].forge(frameOf(0, first+5, 1, 0))
	c.run(10 * time.Second)
	c.stations[1].holdings()
}

// loseFrames empties the members' disks.
func (c *testCluster) loseFrames() {
	for _, id := range c.view.Groups[0].Members {
		c.stations[id].disk.Wipe()
		c.stations[id].start()
	}
	c.made = nil
}

func TestARestartLetsAFormerMemberAddNoFrameOfASecondAfterItLeft(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.seal(100, 5)
	c.loseFrames()
	c.stations[0].forge(frameOf(0, c.next-5, 1, 0))
	c.seal(100, 5)
	c.mustBeComplete()
}

func TestAFormerMemberCannotInventAFrameThatAllMembersHaveLost(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.loseFrames()
	c.stations[0].forge(frameOf(0, first+5, 1, 0))
	c.seal(100, 5)
	c.mustBeComplete()
}

func TestTheLastCopyOfAFrameIsTakenBesideTheOthersOfItsSecond(t *testing.T) {
	sealed, _ := frame.Decode(frameOf(0, first, 1, 5))
	sealed.Transfers = []frame.Transfer{{Cell: 0, Slots: 2, To: 1}}
	takenBack := frameOf(0, first, 2, 0)
	c := newTestCluster(t, 1, 4)
	c.stations[0].Add(c.now, sealed.Encode())
	c.addToMembers(takenBack)
	c.made, c.next = [][]byte{sealed.Encode(), takenBack}, first+1
	c.setMembers(1, 2, 3)
	c.seal(60, 5)
	c.mustBeComplete()
}

// An operator who knows that a station was a member can do this, although no row says so.
func TestSegmentsThatAreCopiedIntoAMembersFolderReachAllMembers(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.seal(150, 5)
	c.restart(c.stations[0])
	c.setMembers(3, 4, 5)
	c.view.Groups[0] = view.Group{Members: c.view.Groups[0].Members}
	c.seal(10, 5)
	c.stations[3].copySegmentsOf(c.stations[0])
	c.seal(60, 5)
	c.mustBeComplete()
}

func (s *station) copySegmentsOf(source *station) {
	s.cluster.restart(s, source)
	image, number := s.disk.Snapshot(), s.writes.lastSegment
	for path, files := range source.disk.Snapshot() {
		for _, name := range slices.Sorted(maps.Keys(files)) {
			number++
			image[path][segmentName(number)] = files[name]
		}
	}
	s.disk.Rollback(image)
	s.start()
}

func TestAFormerMemberCannotSpeakOfSlotsThatWereTransferred(t *testing.T) {
	sealed, _ := frame.Decode(frameOf(0, first, 1, 5))
	sealed.Transfers = []frame.Transfer{{Cell: 0, Slots: 2, To: 1}}
	for name, offered := range map[string]frame.Frame{
		"it keeps them":            {Shares: []frame.Share{{Cell: 0, Slots: 2}}},
		"it gives them to another": {Transfers: []frame.Transfer{{Cell: 0, Slots: 2, To: 2}}},
		"it gives others away too": {Transfers: []frame.Transfer{{Cell: 0, Slots: 1, To: 1}}},
	} {
		if !oldlog.Contradicts(offered, sealed) {
			t.Errorf("%s: it is believed", name)
		}
	}
}

func TestAStationIsStillNeededIfTheMembersHaveRefusedItsReadings(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.noneChained = true
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.stations[0].Add(c.now, frameOf(0, first+5, 1, 7))
	c.view.Nodes = map[string]view.Node{"station-0": {Draining: true}}
	c.seal(60, 5)
	if c.stations[0].PendingHandoffs() == 0 {
		t.Error("its disk may be thrown away")
	}
}

func TestAFormerMembersLaterFrameIsTakenOnlyIfNoMemberHasOne(t *testing.T) {
	const delay = 3
	laterFrame := func(second reading.Second, readings int) []byte {
		f, _ := frame.Decode(frameOf(0, second, 1, readings))
		f.Delay = delay
		return f.Encode()
	}
	c := newTestCluster(t, 1, 4)
	file := c.view.City.File
	file.LaterGracesMS = []int{file.GraceMS + 1000*delay}
	c.view.City, _ = city.New(file)
	c.view.Groups[0].Epochs[0].GracesMS = []int{file.GraceMS, file.LaterGracesMS[0]} // as 0.9.0 left it
	c.restart(c.stations...)
	genuine, lastCopy := laterFrame(first, 5), laterFrame(first+1, 5)
	c.stations[0].Add(c.now, laterFrame(first, 1))
	c.stations[0].Add(c.now, lastCopy)
	c.seal(20, 5)
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(1, 2, 3)
	c.run(time.Minute)
	for _, s := range c.stations[1:3] {
		s.forge(genuine) // They return with that frame alone.
	}
	c.seal(20, 5)
	got := c.stations[3].fetch(&wire.FetchRequest{Delay: delay, From: first, To: first + 1}).Frames
	if !slices.EqualFunc(got, [][]byte{genuine, lastCopy}, slices.Equal) {
		t.Errorf("the new member's %d frames are not the members' one and the last copy", len(got))
	}
}

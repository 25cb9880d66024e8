package framestore

import (
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// takenBackSecond returns the frames of a second that was sealed before its group heard that some slots had come back.
func takenBackSecond() (sealed, takenBack []byte) {
	f, _ := frame.Decode(frameOf(0, first, 1, 5))
	f.Transfers = []frame.Transfer{{Cell: 0, Slots: 2, To: 1}}
	empty := frame.Frame{Second: first, Observation: frame.Observation{Unobserved: true}, Shares: []frame.Share{{Cell: 0, Slots: 2}}}
	return f.Encode(), empty.Encode()
}

func TestTheLastCopiesOfASecondInWhichSlotsWereTakenBackAreAllHandedOff(t *testing.T) {
	sealed, takenBack := takenBackSecond()
	c := newTestCluster(t, 1, 6)
	c.made, c.next = [][]byte{sealed, takenBack}, first+1
	c.stations[0].Add(c.now, sealed)
	c.stations[0].Add(c.now, takenBack)
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(3, 4, 5)
	c.view.Nodes = map[string]view.Node{"station-0": {Draining: true}}
	c.seal(60, 5)
	if c.stations[0].PendingHandoffs() > 0 {
		t.Error("the station never finishes its hand-off")
	}
	c.mustBeComplete()
}

// formerMemberComesAfterAnothersCopy starts station 1, which alone has a second's further frame, once the members have the first.
func formerMemberComesAfterAnothersCopy(t *testing.T) *testCluster {
	sealed, takenBack := takenBackSecond()
	c := newTestCluster(t, 1, 6)
	c.made, c.next = [][]byte{sealed, takenBack}, first+1
	c.stations[0].Add(c.now, sealed)
	c.stations[1].Add(c.now, sealed)
	c.stations[1].Add(c.now, takenBack)
	if err := c.stations[1].sync(); err != nil {
		t.Fatal(err)
	}
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(3, 4, 5)
	c.seal(60, 5)
	c.stations[1].start()
	return c
}

func TestSlotsThatWereTakenBackAreHandedOffOnceAnOperatorCopiesThem(t *testing.T) {
	c := formerMemberComesAfterAnothersCopy(t)
	c.stations[3].copySegmentsOf(c.stations[1])
	c.seal(60, 5)
	c.mustBeComplete()
}

// A stolen station would offer the same frame, to hide the readings that another group saved in those slots.
func TestSlotsThatWereTakenBackStayWithAFormerMemberThatComesAfterAnothersCopy(t *testing.T) {
	_, takenBack := takenBackSecond()
	c := formerMemberComesAfterAnothersCopy(t)
	c.view.Nodes = map[string]view.Node{"station-1": {Draining: true}}
	c.seal(60, 5)
	c.stations[1].mustHold([][]byte{takenBack})
	if c.stations[1].PendingHandoffs() == 0 {
		t.Error("its disk may be thrown away")
	}
	c.made = slices.Delete(c.made, 1, 2)
	c.mustBeComplete()
}

func TestTheLastCopiesAreTakenWhileAMemberStaysSilent(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.seal(100, 5)
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(2, 3, 4)
	c.seal(900, 5)
	c.stations[3].mustHold(c.made)
}

func TestAFormerMemberForgesNothingAtANewMemberThatHearsNeitherOfTheOthers(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.restart(c.stations[1:3]...)
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(1, 2, 3)
	c.stations[0].forge(frameOf(0, first+5, 1, 0))
	c.run(4 * time.Minute)
	c.stations[1].start()
	c.stations[2].start()
	c.seal(100, 5)
	c.mustBeComplete()
}

func TestAStationIsStillNeededIfTheMembersHaveRefusedItsSlotsThatWereTakenBack(t *testing.T) {
	sealed, takenBack := takenBackSecond()
	c := newTestCluster(t, 1, 4)
	c.noneChained = true
	c.addToMembers(sealed)
	c.stations[0].Add(c.now, takenBack)
	c.next++
	c.setMembers(1, 2, 3)
	c.view.Nodes = map[string]view.Node{"station-0": {Draining: true}}
	c.seal(60, 5)
	if c.stations[0].PendingHandoffs() == 0 {
		t.Error("its disk may be thrown away")
	}
}

// A stolen station that never had a part in the group would offer the same.
func TestASubstituteThatNoRowNamesKeepsItsFramesUntilAnOperatorCopiesThem(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.noneChained = true
	c.seal(150, 5)
	c.setMembers(3, 4, 5)
	row := c.view.Groups[0]
	c.view.Groups[0] = view.Group{Members: row.Members, Epochs: row.Epochs[1:], Inherited: &view.Inherited{End: c.next, Keepers: row.Members}}
	c.seal(60, 5)
	if c.stations[3].Has(Series{}, first) || c.stations[0].PendingHandoffs() == 0 {
		t.Error("a stranger is believed, or its disk may be thrown away")
	}
	c.stations[3].copySegmentsOf(c.stations[0])
	c.seal(60, 5)
	c.mustBeComplete()
}

// A start syncs the file that the last process was writing. On shared storage that can fail at all the members together.
func TestFramesThatCouldNotBeSyncedAtAStartAreHandedOff(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.view.City.Schedule = schedule.New(500, 60, 86400) // so that one file has all these seconds
	c.seal(200, 5)
	for _, s := range c.stations[:3] {
		if err := s.sync(); err != nil {
			t.Fatal(err)
		}
	}
	for _, s := range c.stations[:3] {
		s.disk.FailSyncs(1)
		s.start()
	}
	c.seal(60, 5)
	for _, s := range c.stations[:3] {
		if damaged := s.Stats().Damaged; damaged > 0 {
			t.Errorf("station %d has not written %d frames again", s.id, damaged)
		}
	}
	c.setMembers(3, 4, 5)
	c.seal(60, 5)
	c.mustBeComplete()
}

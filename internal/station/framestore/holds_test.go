package framestore

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
)

type fullDisk struct{ disk.Folder }

func (fullDisk) NearlyFull() bool { return true }

func TestFramesAreKeptUntilTheyAreArchivedEvenIfTheDiskIsFull(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule, c.view.Cluster.Archive = schedule.New(500, 60, 10), view.Archive{Days: 1, Before: first}
	const kept = 10 + Margin
	c.seal(kept, 1)
	archived := len(c.made)
	c.seal(3*kept, 1)
	s.mustHold(c.made)

	c.view.Cluster.Archive.Before += kept
	c.seal(5, 1)
	s.mustHold(c.made[archived:])
	if !s.Expired(0, first+kept-1) || s.Full() {
		t.Errorf("it keeps frames from %d; full: %v", s.Oldest(Series{})-first, s.Full())
	}

	s.folder = fullDisk{s.folder}
	c.seal(30, 1)
	s.mustHold(c.made[archived:])
	if !s.Full() {
		t.Error("it does not ask for readings to be shed")
	}
	c.view.Cluster.Archive.Before += 3 * kept
	c.seal(5, 1)
	if s.Full() || !s.Expired(0, first+2*kept) {
		t.Errorf("once they are archived it keeps frames from %d; full: %v", s.Oldest(Series{})-first, s.Full())
	}
}

func TestFramesExpireWithoutSealsOnlyOnANearlyFullDiskAndNeverPastAHold(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule, c.view.Cluster.Archive = schedule.New(500, 60, 10), view.Archive{Days: 1, Before: first + 5}
	c.seal(10, 1)
	c.run(5 * time.Minute)
	s.mustHold(c.made)

	s.folder = fullDisk{s.folder}
	c.run(5 * time.Minute)
	if oldest := s.Oldest(Series{}); oldest != first+5 {
		t.Errorf("it keeps frames from %d", oldest-first)
	}
	c.view.Cluster.Archive.Before += 5
	c.run(5 * time.Second)
	if len(s.segments) > 0 {
		t.Errorf("%d segments are left", len(s.segments))
	}
}

func TestArchivedFramesAreKeptForHistoryOnlyWhileTheDiskHasRoom(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.Cluster.Archive = view.Archive{Days: 1, Before: view.NoHold}
	c.view.City.Schedule, c.view.Cluster.Recorded = schedule.New(500, 60, 10), first
	const kept = 10 + Margin
	c.seal(3*kept, 1)
	s.mustHold(c.made)
	s.folder = fullDisk{s.folder}
	c.seal(30, 1)
	if s.Full() || !s.Expired(0, first+kept) {
		t.Errorf("it keeps frames from %d; full: %v", s.Oldest(Series{})-first, s.Full())
	}
}

func TestFramesThatHistoryLacksOutlastANearlyFullDisk(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule, c.view.Cluster.Recorded = schedule.New(500, 60, 10), first
	s.folder = fullDisk{s.folder}
	c.seal(2*Margin, 1)
	s.mustHold(c.made)
}

func TestANearlyFullStationShedsOnlyOnceHistoryIsOverdueForItsGroups(t *testing.T) {
	c, s := singleStation(t, 1)
	c.view.City.Schedule, c.view.City.HistoryBinS, c.view.Cluster.Recorded = schedule.New(500, 60, 10), Margin, first
	s.folder = fullDisk{s.folder}
	c.seal(3*Margin, 1)
	if s.Full() {
		t.Error("it sheds while a bin may just be open")
	}
	c.seal(Margin, 1)
	s.mustHold(c.made)
	if !s.Full() {
		t.Error("it does not ask for readings to be shed")
	}
	c.view.Cluster.HistoryLead = view.Lead{Before: first + 4*Margin, Behind: []view.GroupBehind{{Group: 99, From: first}}}
	c.seal(5, 1)
	if s.Full() || !s.Expired(0, first+Margin) {
		t.Errorf("for another group's sake it keeps frames from %d; full: %v", s.Oldest(Series{})-first, s.Full())
	}
}

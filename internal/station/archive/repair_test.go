package archive

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// mustBeWhole looks only after the repairs, so that it is not its own reading that finds the damage.
func (w *world) mustBeWhole() {
	w.Helper()
	for _, id := range w.view.Groups[0].Members {
		w.stations[id].mustHold(w.made)
	}
}

func TestAnEmptiedDiskIsRefilledAtABoundedRateWithEachFrameOnce(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.seal(200, 1500)
	s, before := w.stations[1], w.sent["station-1"]
	s.disk.Wipe()
	s.start()
	w.seal(3, 1)
	if got := w.sent["station-1"] - before; got == 0 || got > 3*repairBytesPerSecond {
		t.Errorf("%d bytes came in three seconds", got)
	}
	w.seal(15, 1)
	w.mustBeWhole()
	if got, held := int64(w.sent["station-1"]-before), s.Stats().Bytes; got > held*11/10 {
		t.Errorf("%d bytes were sent to repair %d", got, held)
	}
}

func TestEveryDiskCanBeEmptiedInTurnAsSoonAsTheOneBeforeIsRestored(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.seal(200, 1500)
	w.run(time.Minute)
	w.loss = 0.1
	fresh := len(w.made) - freshSeconds // the log would make these again
	for _, s := range w.stations {
		s.disk.Wipe()
		s.start()
		for began := w.now.Mono; s.Restored() != nil; w.run(tick) {
			if w.now.Mono-began > 10*time.Minute {
				t.Fatal(s.Restored())
			}
		}
		s.disk.PowerLoss()
		s.start()
		for _, b := range w.made[fresh:] {
			s.Add(w.now, b)
		}
	}
	w.mustBeWhole()
}

func TestFormerMembersHandOnTheirFrames(t *testing.T) {
	w := newWorld(t, 1, 6)
	w.seal(150, 5)
	w.setMembers(3, 4, 5)
	w.seal(10, 5)
	w.mustBeWhole()
}

func TestADrainedStationIsNeededUntilEveryMemberHasItsFramesOnDisk(t *testing.T) {
	w := newWorld(t, 1, 6)
	w.seal(150, 1500)
	w.view.Nodes = map[string]view.Node{"station-0": {Draining: true}}
	w.stations[1].Archive, w.stations[2].Archive = nil, nil
	w.setMembers(3, 4, 5)
	for began := w.now.Mono; w.stations[0].PendingHandoffs() > 0; w.run(tick) {
		if w.now.Mono-began > time.Minute {
			t.Fatal("the station is never let go")
		}
	}
	w.stations[0].Archive = nil
	for _, s := range w.stations[3:] {
		s.disk.PowerLoss()
		s.start()
	}
	w.mustBeWhole()
}

func TestScrubbingFindsDamageThatNobodyAskedFor(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.seal(200, 5)
	w.stations[0].disk.LoseFile()
	w.stations[1].disk.FlipBit()
	w.seal(400, 5)
	if w.stations[0].Stats().Repaired == 0 {
		t.Error("nothing was repaired")
	}
	w.mustBeWhole()
}

func TestHealthyMembersExchangeOnlyInventories(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.seal(100, 100)
	before := w.sent["station-0"]
	w.seal(300, 100)
	if got := w.sent["station-0"] - before; got > 4000 || w.stations[0].wantID > 0 {
		t.Errorf("%d bytes came, after %d wants", got, w.stations[0].wantID)
	}
}

func TestMembersBecomeWholeAfterAnyDamageToOneDiskAtATime(t *testing.T) {
	for seed := range uint64(seeds(30)) {
		w := newWorld(t, seed, 3)
		w.loss = 0.1
		w.seal(40, 3)
		for range 4 {
			s := w.stations[w.random.IntN(3)]
			old := s.disk.Snapshot()
			w.seal(w.random.IntN(60), 3)
			switch w.random.IntN(5) {
			case 0:
				s.disk.Wipe()
			case 1:
				s.disk.Rollback(old)
			case 2:
				s.disk.PowerLoss()
			case 3:
				s.disk.LoseFile()
			case 4:
				s.disk.FlipBit()
			}
			s.Archive = nil
			w.run(time.Duration(w.random.IntN(3)) * time.Second)
			s.start()
			s.holdings()
			w.seal(120, 3)
			w.mustBeWhole()
		}
	}
}

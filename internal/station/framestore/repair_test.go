package framestore

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// mustBeComplete looks only after the repairs, so that it is not its own reading that finds the damage.
func (c *testCluster) mustBeComplete() {
	c.Helper()
	for _, id := range c.view.Groups[0].Members {
		c.stations[id].mustHold(c.made)
	}
}

func TestAnEmptiedDiskIsRefilledAtABoundedRateWithEachFrameOnce(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.seal(200, 1500)
	s, before := c.stations[1], c.sent["station-1"]
	s.disk.Wipe()
	s.start()
	c.seal(3, 1)
	if got := c.sent["station-1"] - before; got == 0 || got > 3*repairBytesPerSecond {
		t.Errorf("%d bytes came in three seconds", got)
	}
	c.seal(15, 1)
	c.mustBeComplete()
	held := 0
	for b := range s.holdings() {
		held += len(b)
	}
	if got := c.sent["station-1"] - before; got > held*11/10 {
		t.Errorf("%d bytes were sent to repair %d", got, held)
	}
}

func TestEveryDiskCanBeEmptiedInTurnAsSoonAsTheOneBeforeIsRestored(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.seal(200, 1500)
	c.run(time.Minute)
	c.loss = 0.1
	fresh := len(c.made) - recentSeconds // the log would make these again
	for _, s := range c.stations {
		s.disk.Wipe()
		s.start()
		for began := c.now.Mono; s.Restored() != nil; c.run(tick) {
			if c.now.Mono-began > 10*time.Minute {
				t.Fatal(s.Restored())
			}
		}
		s.disk.PowerLoss()
		s.start()
		for _, b := range c.made[fresh:] {
			s.Add(c.now, b)
		}
	}
	c.mustBeComplete()
}

func TestFormerMembersHandOffTheirFrames(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.seal(150, 5)
	c.setMembers(3, 4, 5)
	c.seal(10, 5)
	c.mustBeComplete()
}

func TestFramesAreNotCopiedFromAStationThatNeverWasAMember(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.stations[3].Add(c.now, frameOf(0, first+5, 1, 0))
	c.seal(60, 5)
	c.mustBeComplete()
}

func TestFramesAreNotCopiedFromAFormerMemberForSecondsAfterItLeft(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(20, 5)
	c.setMembers(1, 2, 3)
	c.seal(100, 5)
	c.stations[0].Add(c.now, frameOf(0, c.next-5, 1, 0))
	c.seal(100, 5)
	c.mustBeComplete()
}

func TestADrainedStationIsNeededUntilEveryMemberHasItsFramesOnDisk(t *testing.T) {
	c := newTestCluster(t, 1, 6)
	c.seal(150, 1500)
	c.view.Nodes = map[string]view.Node{"station-0": {Draining: true}}
	c.stations[1].Store, c.stations[2].Store = nil, nil
	c.setMembers(3, 4, 5)
	for began := c.now.Mono; c.stations[0].PendingHandoffs() > 0; c.run(tick) {
		if c.now.Mono-began > time.Minute {
			t.Fatal("the station never finishes its hand-off")
		}
	}
	c.stations[0].Store = nil
	for _, s := range c.stations[3:] {
		s.disk.PowerLoss()
		s.start()
	}
	c.mustBeComplete()
}

func TestScrubbingFindsDamageThatNobodyAskedFor(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.seal(200, 5)
	c.stations[0].disk.LoseFile()
	c.stations[1].disk.FlipBit()
	c.seal(400, 5)
	if c.stations[0].Stats().Repaired == 0 {
		t.Error("nothing was repaired")
	}
	c.mustBeComplete()
}

func TestHealthyMembersExchangeOnlyDigests(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.seal(100, 100)
	before := c.sent["station-0"]
	c.seal(300, 100)
	if got := c.sent["station-0"] - before; got > 4000 || c.stations[0].repairs.requestID > 0 {
		t.Errorf("%d bytes came, after %d repair requests", got, c.stations[0].repairs.requestID)
	}
}

func TestMembersRegainEveryFrameAfterAnyDamageToOneDiskAtATime(t *testing.T) {
	for seed := range uint64(seeds(30)) {
		c := newTestCluster(t, seed, 3)
		c.loss = 0.1
		c.seal(40, 3)
		for range 4 {
			s := c.stations[c.random.IntN(3)]
			old := s.disk.Snapshot()
			c.seal(c.random.IntN(60), 3)
			switch c.random.IntN(5) {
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
			s.Store = nil
			c.run(time.Duration(c.random.IntN(3)) * time.Second)
			s.start()
			s.holdings()
			c.seal(120, 3)
			c.mustBeComplete()
		}
	}
}

// awaitRestored runs the cluster until a station says that it is restored.
func (c *testCluster) awaitRestored(s *station) {
	c.Helper()
	for began := c.now.Mono; s.Restored() != nil; c.run(tick) {
		if c.now.Mono-began > time.Minute {
			c.Fatal(s.Restored())
		}
	}
}

func TestASubstituteIsNotRestoredUntilItHasTheFrames(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(200, 1500)
	c.run(time.Minute)
	c.setMembers(1, 2, 3)
	c.awaitRestored(c.stations[3])
	c.stations[3].mustHold(c.made[:len(c.made)-recentSeconds])
}

func TestASubstituteThatLostItsSeatWithItsDiskIsNotRestoredUntilTheNextOneIs(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.seal(200, 1500)
	c.setMembers(1, 2, 3)
	c.run(time.Minute)
	c.setMembers(1, 2, 4)
	c.stations[3].disk.Wipe()
	c.stations[3].start()
	c.awaitRestored(c.stations[3])
	c.stations[4].mustHold(c.made[:len(c.made)-recentSeconds])
}

func TestAStationThatLostItsSeatWithItsDiskIsNotRestoredUntilItsSubstituteIs(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.seal(200, 1500)
	c.run(time.Minute)
	c.setMembers(1, 2, 3)
	c.stations[0].disk.Wipe()
	c.stations[0].start()
	c.awaitRestored(c.stations[0])
	c.stations[3].mustHold(c.made[:len(c.made)-recentSeconds])
}

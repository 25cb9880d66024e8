package pair_test

import (
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// settled returns a world whose first group has had stations 0, 1 and 2 as writer, backup and spare for some seconds.
// Times in these tests are simulated, so they say what the timeouts allow and not how quick a machine is.
func settled(t *testing.T, seed uint64, stations int) *world {
	w := newWorld(t, seed, stations, 1)
	w.run(8*sec + w.between(0, sec))
	w.history.lateness = 0
	return w
}

func (w *world) saves() bool { return w.history.newest[0] >= w.second() }

// wantEverySecondSaved checks that each second since some time has a reading and, but for the last few, a seal.
func (w *world) wantEverySecondSaved(since reading.Second) {
	w.t.Helper()
	for s := since; s < w.second()-2; s++ {
		if f := w.history.frames[frameID{0, s}]; f == nil || len(f.saved) == 0 || !f.sealed {
			w.failf("second %d was missed", relative(s))
		}
	}
}

func TestAQuietGroupSendsSixMessagesASecondAndSyncsOnceARound(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.run(40 * sec)
	messages, syncs := w.messages, w.sites[0].disk.Stats().Syncs
	w.run(100 * sec)
	if n := float64(w.messages-messages) / 300; n > 6.1 {
		t.Errorf("a station sends %.2f messages a second", n)
	}
	if n := float64(w.sites[0].disk.Stats().Syncs-syncs) / 100; n > 2.1 {
		t.Errorf("a station syncs %.2f times a second", n)
	}
	if w.history.switches > 0 || len(w.coordinator.rows[0]) > 1 {
		t.Errorf("there were %d switches and %d epochs", w.history.switches, len(w.coordinator.rows[0]))
	}
}

func TestTheSpareTakesOverWithNoCoordinator(t *testing.T) {
	for name, fault := range map[string]func(*world, *site){
		"killed":       (*world).kill,
		"power cut":    (*world).cutPower,
		"paused":       func(w *world, s *site) { s.process.pausedUntil = w.now + time.Hour },
		"stalled disk": func(w *world, s *site) { s.stalledUntil = w.now + time.Hour },
		"slow disk":    func(w *world, s *site) { s.slowness = 400 * ms },
		"failing disk": func(w *world, s *site) { s.disk.FailSyncs(1000) },
	} {
		t.Run(name, func(t *testing.T) {
			var latest time.Duration
			for seed := range uint64(40) {
				w := settled(t, seed, 3)
				w.coordinator.down++
				since := w.second()
				fault(w, w.sites[seed%2])
				w.run(10 * sec)
				w.wantEverySecondSaved(since)
				if w.history.lateness > graceMS*ms+250*ms || w.history.switches != 1 {
					w.failf("a seal came %v after its second, with %d switches", w.history.lateness, w.history.switches)
				}
				latest = max(latest, w.history.lateness)
			}
			t.Logf("the latest seal came %v after its second", latest)
		})
	}
}

func TestNothingIsSwitchedForNothing(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"the spare is dead and the backup stalls": func(w *world) { w.cutPower(w.sites[2]); w.sites[1].stalledUntil = w.now + 2*sec },
		"all disks stall": func(w *world) {
			for _, s := range w.sites {
				s.stalledUntil = w.now + 2*sec
			}
		},
		"all are paused": func(w *world) {
			for _, s := range w.sites {
				s.process.pausedUntil = w.now + 2*sec
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range long.Choose[uint64](8, 500) {
				w := newWorld(t, seed, 3, 3)
				w.run(8*sec + w.between(0, sec))
				w.coordinator.down++
				fault(w)
				w.run(5 * sec)
				if _, m := w.writer(0); m == nil || m.Term() > 0 {
					w.failf("the first pair has switched")
				}
				w.until(roundPeriod, "the group saves", w.saves)
			}
		})
	}
}

func TestADeadMemberIsReplacedEvenIfAllDisksAreSlow(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 3, 3)
		for _, s := range w.sites {
			s.slowness = 400 * ms
		}
		w.run(15 * sec)
		w.coordinator.down++
		p, _ := w.writer(0)
		w.cutPower(p.site)
		mark := w.second() + 4
		w.until(6*sec, "the group saves", func() bool { return w.history.newest[0] >= mark })
	}
}

func TestADeadWriterIsReplacedAsAllDisksBecomeVerySlow(t *testing.T) {
	w := newWorld(t, 1, 3, 3)
	w.run(15 * sec)
	for _, s := range w.sites {
		s.slowness = 1500 * ms
	}
	p, _ := w.writer(0)
	w.cutPower(p.site)
	mark := w.second() + 4
	w.run(2 * sec)
	w.until(20*sec, "the group saves", func() bool { return w.history.newest[0] >= mark })
}

func TestAWriterThatStartsWithAWrongClockMissesNoSecond(t *testing.T) {
	for seed := range uint64(12) {
		w := settled(t, seed, 3)
		since := w.second()
		w.kill(w.sites[0])
		w.sites[0].clockError = []time.Duration{8 * sec, -8 * sec, time.Hour}[seed%3]
		w.start(w.sites[0])
		w.run(20 * sec)
		w.wantEverySecondSaved(since)
	}
}

func TestAWrongClockIsOverruledButNotARightOneBehindSlowLinks(t *testing.T) {
	for _, c := range []struct{ wrongBy, delay time.Duration }{{0, 400 * ms}, {300 * ms, 4 * ms}, {-300 * ms, 4 * ms}, {time.Hour, 4 * ms}} {
		w := newWorld(t, 1, 3, 3)
		w.leastDelay, w.delay, w.sites[0].clockError = c.delay, c.delay, c.wrongBy
		w.run(10 * sec)
		for _, s := range w.sites {
			s.process.call(func(now node.Now) {
				if off := time.Duration(s.process.host.Clock(now)-epochMS)*ms - w.now; off.Abs() > 20*ms {
					t.Errorf("%+v: station %d is %v off", c, s.station, off)
				}
			})
		}
	}
}

func TestAPairCatchesUpWithALeapOfTheClocksInBoundedSteps(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	w.coordinator.autonomy = 3600
	w.run(8 * sec)
	w.coordinator.down++
	for _, s := range w.sites {
		s.clockError = 500 * sec
	}
	w.until(20*sec, "the group saves again", func() bool {
		if _, m := w.writer(0); m != nil && m.Mark() > m.Sealed()+64 {
			w.failf("%d seconds are open", m.Mark()-m.Sealed())
		}
		return w.history.newest[0] >= w.second()+500
	})
}

func TestAHandOverMissesNoSecond(t *testing.T) {
	for seed := range uint64(20) {
		w := settled(t, seed, 4)
		since := w.second()
		w.kill(w.sites[seed%3])
		w.after(w.between(0, 6*sec), func() { w.start(w.sites[seed%3]) })
		w.run(25 * sec)
		w.wantEverySecondSaved(since)
		if p, _ := w.writer(0); p.station != 0 || w.coordinator.inDoubt() > 0 {
			w.failf("station %d writes\n%s", p.station, w.coordinator.describe())
		}
	}
}

func TestThreeMembersSaveWithoutTheCentreUntilTheLongCeiling(t *testing.T) {
	w := settled(t, 1, 3)
	since, heal := w.second(), w.isolate(centre)
	w.run(35 * sec)
	w.wantEverySecondSaved(since)
	w.run(40 * sec)
	if long := w.coordinator.rows[0][0].Ceilings.Long; w.history.newest[0] > long {
		w.failf("two epochs could use one second: %d is past the ceiling", relative(w.history.newest[0]))
	}
	heal()
	w.until(10*sec, "the group saves again", w.saves)
}

func TestTwoMembersStopAtTheShortCeiling(t *testing.T) {
	w := settled(t, 1, 3)
	w.coordinator.down++
	w.cutPower(w.sites[2])
	w.run(30 * sec)
	if short := w.coordinator.ceilings.Short; w.history.newest[0] > short || w.history.delivered[epoch.ID{Number: 1}].Second != short {
		w.failf("two epochs could use one second, or one stopped early: it saved through %d", relative(w.history.newest[0]))
	}
}

// The mark jumps when the grants come back, and both disks stall before they have it.
func TestSecondsPastTheOldCeilingAreSealedOnlyOnceTheirMarkIsDurable(t *testing.T) {
	for seed := range uint64(8) {
		w := settled(t, seed, 3)
		w.coordinator.down++
		w.cutPower(w.sites[2])
		w.run(30 * sec)
		w.coordinator.down, w.coordinator.drained = 0, true
		w.sites[0].stalledUntil, w.sites[1].stalledUntil = w.now+3*sec, w.now+3*sec
		w.run(2500 * ms)
		for _, s := range w.sites {
			w.cutPower(s)
			w.start(s)
		}
		w.until(15*sec, "the epoch is closed", func() bool { return w.coordinator.rows[0][0].Closed })
	}
}

func TestOneSurvivorIsEnough(t *testing.T) {
	for seed := range uint64(9) {
		w := settled(t, seed, 5)
		for i, s := range w.sites[:3] {
			if i != int(seed%3) {
				w.cutPower(s)
			}
		}
		w.run(4 * sec)
		w.until(20*sec, "the group saves again", w.saves)
		for _, s := range w.sites {
			w.start(s)
		}
		w.until(15*sec, "the old epochs are closed", func() bool { return w.coordinator.inDoubt() == 0 })
		w.run(sec)
		w.history.checkCopies()
	}
}

// The pair is past the short ceiling, and out of the centre's reach. The spare may have lost its notes with its disk.
func TestOneFencedMemberBoundsAPairThatGoesOn(t *testing.T) {
	for seed := range uint64(20) {
		w := settled(t, seed, 5)
		var heals []func()
		for station := range city.StationID(3) {
			heals = append(heals, w.cut(station, centre), w.cut(centre, station))
		}
		w.run(25 * sec)
		if seed%2 == 0 {
			w.cutPower(w.sites[2])
			w.sites[2].disk.Wipe()
			w.history.badDisks++
			w.start(w.sites[2])
		} else {
			w.sites[2].clockError, w.sites[3].clockError, w.sites[4].clockError = -10*sec, -10*sec, -10*sec
			w.run(sec)
		}
		heals[4]()
		heals[5]()
		w.until(30*sec, "another epoch opens", func() bool { return len(w.coordinator.rows[0]) > 1 })
		w.run(10 * sec)
	}
}

// The old epoch ends and is closed, while its successor has begun out of the centre's reach.
func TestAPendingEpochMayHaveBegun(t *testing.T) {
	w := settled(t, 1, 6)
	w.coordinator.handOver(0, w.coordinator.members(3))
	var heals []func()
	for _, s := range w.sites[3:] {
		heals = append(heals, w.cut(s.station, centre))
	}
	w.run(20 * sec)
	if rows := w.coordinator.rows[0]; rows[1].First != 0 || !w.saves() {
		w.failf("the hand-over did not happen unheard\n%s", w.coordinator.describe())
	}
	for _, s := range w.sites {
		w.cutPower(s)
		w.start(s)
	}
	for _, heal := range heals {
		heal()
	}
	w.until(15*sec, "the old epochs are closed", func() bool { return len(w.coordinator.rows[0]) > 2 && w.coordinator.inDoubt() == 0 })
	w.run(sec)
	w.history.checkCopies()
}

func TestOldDisksThatLackARecordedSecondCloseNothing(t *testing.T) {
	for _, age := range []time.Duration{2 * sec, 12 * sec} {
		w := settled(t, 1, 3)
		for _, s := range w.sites {
			image := s.disk.Snapshot()
			w.after(age, func() {
				w.cutPower(s)
				s.disk.Rollback(image)
				w.history.badDisks++
				w.start(s)
			})
		}
		w.coordinator.drained = true
		w.run(age + 20*sec)
		if e := w.coordinator.rows[0][0]; e.Closed || w.coordinator.waits[e.ID] != epoch.ForNewerLog {
			w.failf("disks that are %v old were believed\n%s", age, w.coordinator.describe())
		}
	}
}

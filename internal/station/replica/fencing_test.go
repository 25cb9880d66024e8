package replica

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// eachDisk runs a test for a replacement with an empty disk, and for one with a copy.
func eachDisk(t *testing.T, test func(t *testing.T, copyDisk bool)) {
	t.Run("empty disk", func(t *testing.T) { test(t, false) })
	t.Run("copied disk", func(t *testing.T) { test(t, true) })
}

func (s *station) awaitHealth() {
	s.t.Helper()
	s.await(fmt.Sprint("station ", s.id, " is healthy"), 5*sec, func() bool { return s.host != nil && s.host.Healthy(s.clocks()) == nil })
}

func (s *station) mustBeSuperseded() {
	s.t.Helper()
	if s.host != nil || !errors.Is(s.failure, ErrSuperseded) {
		s.t.Fatalf("the old process of station %d has not stopped as superseded: %v", s.id, s.failure)
	}
}

// leaveEntriesWithAReplacement replaces a paused station, and has stations 0 and 1 alone commit before they lose
// power. The old process wakes a second later.
func (c *cluster) leaveEntriesWithAReplacement(id city.StationID, copyDisk bool) (old *station) {
	old = c.stations[id]
	old.pausedUntil = c.now + 9*sec
	c.replace(old, copyDisk).awaitHealth()
	c.isolate(2, true, true)
	c.run(old.pausedUntil - c.now - sec)
	c.commitsWithin(2*round, 0)
	c.stations[0].powerOff()
	c.stations[1].powerOff()
	c.isolate(2, false, false)
	return old
}

func TestASupersededProcessFormsNoMajorityAndStops(t *testing.T) {
	for id, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			eachDisk(t, func(t *testing.T, copyDisk bool) {
				c := running(t, 3)
				old := c.leaveEntriesWithAReplacement(city.StationID(id), copyDisk)
				c.commitsNothingFor(5*sec, 0)
				old.mustBeSuperseded()
				c.stations[0].start()
				c.stations[1].start()
				c.settle(10 * sec)
			})
		})
	}
}

// A log that has ended may apply nothing for hours after a peer's restart, and the coordinators take no report of it.
func TestASupersededProcessWaitsForTheCoordinatorsOnlyIfALogWithoutAnEndMayHaveForked(t *testing.T) {
	for _, ended := range []bool{false, true} {
		c := running(t, 3)
		if ended {
			for id := range city.StationID(3) {
				log := c.groups[id]
				log.End = 1
				c.setGroup(id, view.Group{Epoch: log.Epoch + 1, Predecessors: []view.Group{log}})
			}
			c.run(5 * sec)
		}
		for _, s := range c.stations {
			s.idle = true
		}
		c.run(sec)
		old := c.stations[1]
		old.host.MustReport = func(mayHaveForked bool) bool { return mayHaveForked }
		c.stations[2].kill()
		c.stations[2].start()
		c.run(2 * sec)
		c.replace(old, true)
		c.run(2 * reportSpan)
		if stopped := old.host == nil; stopped != ended {
			t.Errorf("the log has ended: %t, and the old process has stopped: %t", ended, stopped)
		}
	}
}

func TestAFenceOutlastsRestartsAndOneEmptyDisk(t *testing.T) {
	for _, wiped := range []int{0, 2} {
		c := running(t, 3)
		old := c.leaveEntriesWithAReplacement(1, false)
		c.stations[2].powerOff()
		c.stations[wiped].disk.Wipe()
		c.stations[0].start()
		c.stations[2].start()
		c.commitsNothingFor(5*sec, 0)
		old.mustBeSuperseded()
		c.stations[1].start()
		c.settle(10 * sec)
	}
}

func TestAReplacementTakesNoPartUntilBothPeersHaveSavedItsRun(t *testing.T) {
	c := running(t, 3)
	c.stations[2].syncTime = 4 * sec
	replacement := c.replace(c.stations[1], false)
	if c.run(sec); replacement.host.fence.participated {
		t.Fatalf("it counts already\n%s", c)
	}
	c.stations[2].syncTime = ms
	replacement.awaitHealth()
}

func TestASecondProcessTakesOverFromOneThatIsAtWork(t *testing.T) {
	eachDisk(t, func(t *testing.T, copyDisk bool) {
		c := running(t, 3)
		old := c.stations[0]
		c.replace(old, copyDisk)
		c.settle(10 * sec)
		old.mustBeSuperseded()
	})
}

func TestAReplacementTakesOverThoughTheCoordinatorsGaveItALowerIncarnation(t *testing.T) {
	c := running(t, 3)
	old := c.stations[1]
	c.starts = 0
	c.replace(old, false)
	c.settle(10 * sec)
	old.mustBeSuperseded()
}

func TestAProcessThatStillWaitsToRecoverStopsForItsReplacement(t *testing.T) {
	c := running(t, 3)
	first := c.stations[1]
	c.stations[2].kill()
	first.kill()
	first.start()
	c.run(time.Minute)
	second := c.replace(first, false)
	c.run(2 * sec)
	first.mustBeSuperseded()
	c.stations[2].start()
	second.awaitHealth()
}

// Station 0 answers the replacement, forgets that, and commits with the old process. Its answer is then out of date.
func TestAReplacementDoesNotCountTheAnswerOfAPeerThatHasRestartedSince(t *testing.T) {
	c := running(t, 3)
	old := c.stations[1]
	old.pausedUntil = c.now + sec
	c.isolate(2, true, true)
	replacement := c.replace(old, false)
	c.run(900 * ms)
	replacement.pausedUntil = c.now + 8*sec
	c.stations[1] = old
	c.stations[0].powerOff()
	c.stations[0].disk.Wipe()
	c.run(50 * ms)
	c.stations[0].start()
	c.isolate(2, false, false)
	c.stations[0].awaitHealth()
	c.isolate(2, true, true)
	c.run(replacement.pausedUntil - c.now - sec)
	c.commitsWithin(2*round, 0)
	c.stations[0].powerOff()
	old.powerOff()
	c.stations[1] = replacement
	c.isolate(2, false, false)
	c.commitsNothingFor(5*sec, 0)
	c.stations[0].start()
	c.settle(10 * sec)
}

func TestNoCommittedEntryIsLostWhenSupersededProcessesWakeAmidRandomFaults(t *testing.T) {
	for seed := range uint64(cmp.Or(*seeds, long.Choose(10, 100))) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := faultInjector{cluster: newCluster(t, seed, 3+int(seed%3)), images: map[city.StationID][]memdisk.Image{}}
			var superseded []*station
			for m.now < 25*sec {
				m.run(m.upTo(1500 * ms))
				if s := m.stations[m.random.IntN(len(m.stations))]; m.random.IntN(3) > 0 {
					m.inject(s)
				} else if m.supersede(s) {
					superseded = append(superseded, s)
				}
			}
			m.run(10 * sec)
			for _, old := range superseded {
				old.powerOff() // One that has left all its groups has no peer to tell it.
			}
			m.settle(90 * sec)
		})
	}
}

// supersede replaces a process that may be paused, unless another station's disk has yet to catch up.
func (m *faultInjector) supersede(old *station) bool {
	if old.host == nil || !old.host.fence.participated || m.damaged != nil && !m.caughtUp(m.damaged) {
		return false
	}
	old.pausedUntil = m.now + m.upTo([]time.Duration{20 * ms, sec, 9 * sec}[m.random.IntN(3)])
	m.damaged = m.replace(old, m.random.IntN(2) == 0)
	return true
}

package pair_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/folderid"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestInvariantsHoldUnderFaults")
	seeds     = flag.Uint64("seeds", 0, "how many seeds it runs; by default 12, or 3000 among the long tests")
)

// A storm draws faults from the published fault model.
type storm struct {
	*world
	badDisks    int // that may still go bad
	oldDisks    bool
	wrongClocks int // the stations before this one may have them
	calmAt      time.Duration
}

// lasting returns a length of time that is often near one of the protocol's timeouts, and ends within the storm.
func (s *storm) lasting() time.Duration {
	longest := []time.Duration{300 * ms, 2 * sec, 2 * sec, 8 * sec, 25 * sec, 70 * sec}[s.rng.IntN(6)]
	return min(s.between(0, longest), max(s.calmAt-s.now, 0))
}

// victim is more often a writer than not.
func (s *storm) victim() *site {
	if p, _ := s.writer(0); p != nil && s.chance(0.3) {
		return s.sites[p.station]
	}
	return s.sites[s.rng.IntN(s.stations)]
}

func (s *storm) place() city.StationID { return city.StationID(s.rng.IntN(s.stations+1) - 1) }

func (s *storm) restartLater(at *site) { s.after(s.lasting(), func() { s.start(at) }) }

var faults = []struct {
	name  string
	cause func(s *storm, at *site)
}{
	{"kill", func(s *storm, at *site) { s.kill(at); s.restartLater(at) }},
	{"power cut", func(s *storm, at *site) { s.cutPower(at); s.restartLater(at) }},
	{"power cut in a write", func(s *storm, at *site) {
		at.disk.CutAfter(s.rng.IntN(4))
		s.after(s.between(0, 600*ms), func() { s.cutPower(at); s.restartLater(at) })
	}},
	{"blackout", (*storm).blackout},
	{"blackout with stalled disks", func(s *storm, at *site) {
		d := s.between(0, 2*sec)
		for _, at := range s.sites {
			if s.chance(0.5) {
				at.stalledUntil = s.now + d + ms
			}
		}
		s.after(d, func() { s.blackout(at) })
	}},
	{"pause", func(s *storm, at *site) {
		if at.process != nil {
			at.process.pausedUntil = s.now + s.lasting()
		}
	}},
	{"stalled disk", func(s *storm, at *site) { at.stalledUntil = s.now + s.lasting() }},
	{"slow disk", func(s *storm, at *site) {
		at.slowness = s.between(0, sec)
		s.after(s.lasting(), func() { at.slowness = 0 })
	}},
	{"failed syncs", func(s *storm, at *site) { at.disk.FailSyncs(1 + s.rng.IntN(3)) }},
	{"full disk", func(s *storm, at *site) {
		at.disk.SetFull(true)
		s.after(s.lasting(), func() { at.disk.SetFull(false) })
	}},
	{"isolation", func(s *storm, at *site) { s.after(s.lasting(), s.isolate(at.station)) }},
	{"cut", func(s *storm, at *site) {
		other, d := city.StationID(s.rng.IntN(s.stations)), s.lasting()
		s.after(d, s.cut(at.station, other))
		s.after(d, s.cut(other, at.station))
	}},
	{"one-way cut", func(s *storm, _ *site) { s.after(s.lasting(), s.cut(s.place(), s.place())) }},
	{"most stations lose the centre", func(s *storm, at *site) {
		d := s.lasting()
		for other := range city.StationID(s.stations) {
			if other != at.station {
				s.after(d, s.cut(other, centre))
				s.after(d, s.cut(centre, other))
			}
		}
	}},
	{"one station finds the centre first", func(s *storm, at *site) {
		d := min(s.between(12*sec, 30*sec), s.calmAt-s.now)
		for other := range city.StationID(s.stations) {
			heal := s.cut(other, centre)
			s.after(d, func() {
				if other == at.station {
					heal()
				} else {
					s.after(s.lasting(), heal)
				}
			})
			s.after(min(d+s.between(0, 2*sec), s.calmAt-s.now), s.cut(centre, other))
		}
	}},
	{"no coordinator", func(s *storm, _ *site) {
		s.coordinator.down++
		s.after(s.lasting(), func() { s.coordinator.down-- })
	}},
	{"bad network", func(s *storm, _ *site) {
		s.loss, s.repeat, s.delay = 0.3*s.rng.Float64(), 0.3*s.rng.Float64(), s.between(4*ms, 400*ms)
		s.after(s.lasting(), func() { s.loss, s.repeat, s.delay = 0, 0, 4*ms })
	}},
	{"wrong clock", func(s *storm, _ *site) {
		by, d := s.between(-20*sec, 20*sec), s.lasting()
		for _, at := range s.sites[:s.wrongClocks] {
			if s.chance(0.7) {
				at.clockError = by
				s.after(d, func() { at.clockError = 0 })
			}
		}
	}},
	{"bad disk", (*storm).spoilDisk},
	{"copied machine", (*storm).copyMachine},
}

func (s *storm) blackout(*site) {
	for _, at := range s.sites[:s.stations] {
		if s.chance(0.85) {
			s.cutPower(at)
			s.restartLater(at)
		}
	}
}

func (s *storm) spoilDisk(at *site) {
	if s.badDisks == 0 {
		return
	}
	s.badDisks--
	image, archive := at.disk.Snapshot(), maps.Clone(at.archive)
	s.after(s.lasting()/4, func() {
		s.history.badDisks++
		s.cutPower(at)
		if s.chance(0.5) {
			s.blackout(at)
		}
		kind := s.rng.IntN(2)
		if s.oldDisks {
			kind = s.rng.IntN(7)
		}
		s.logf("the disk of station %d goes bad in way %d", at.station, kind)
		switch kind {
		case 0:
			at.disk.Wipe()
			clear(at.archive)
		case 1:
			at.disk.Rollback(image)
			at.archive = archive
			at.disk.SetFull(false)
			if err := disk.WriteFile(at.disk, folderid.RestoredFile, nil); err != nil {
				at.disk.Wipe()
			}
		case 2:
			at.disk.FlipBit()
		case 3:
			at.disk.LoseFile()
		default:
			at.disk.Rollback(image)
			at.archive = archive
		}
		s.restartLater(at)
	})
}

// copyMachine starts a copy of a disk on other hardware, beside its original.
func (s *storm) copyMachine(at *site) {
	if s.badDisks == 0 {
		return
	}
	s.badDisks--
	s.history.badDisks++
	twin := s.addSite(at.station)
	twin.disk.Rollback(at.disk.Snapshot())
	s.after(s.lasting()/4, func() { s.start(twin) })
	if s.chance(0.5) && at.process != nil {
		at.process.pausedUntil = s.now + s.lasting()
	}
}

// heal mends what lasts beyond its fault.
func (s *storm) heal() {
	s.coordinator.whims = 0
	for _, at := range s.sites {
		at.disk.FailSyncs(0)
	}
}

func runStorm(t *testing.T, seed uint64, graceMS int, adjust ...func(*coordinator)) *history {
	stations := []int{3, 3, 3, 3, 4, 5, 2, 3, 3, 4, 3}[seed%11]
	s := &storm{world: newWorld(t, seed, stations, 2), calmAt: 90 * sec}
	s.graceMS = graceMS
	for _, f := range adjust {
		f(s.coordinator)
	}
	switch several := seed % 4; {
	case several == 0:
		s.wrongClocks = stations
	case several == 1 && stations > 2: // readings may be lost, but nothing may be wrong
		s.badDisks, s.wrongClocks = 3, 1
	default:
		s.badDisks, s.oldDisks, s.wrongClocks = 1, true, 1
	}
	s.coordinator.whims = []float64{0, 0.002, 0.01}[s.rng.IntN(3)]
	// A storm has only some kinds of fault, so that the mild ones are not always cut short by the severe.
	kinds := s.rng.Perm(len(faults))[:2+s.rng.IntN(6)]
	kinds = append(kinds, len(faults)-1-s.rng.IntN(4))
	gap := []time.Duration{sec, 4 * sec, 10 * sec}[s.rng.IntN(3)]
	for s.run(2 * sec); s.now < s.calmAt; s.run(s.between(0, gap)) {
		fault, at := faults[kinds[s.rng.IntN(len(kinds))]], s.victim()
		s.logf("fault: %s, at station %d", fault.name, at.station)
		fault.cause(s, at)
	}
	s.run(3 * sec)
	s.heal()
	s.until(60*sec, "every group saves again", func() bool {
		for group := range s.coordinator.rows {
			if s.history.newest[city.StationID(group)] < s.second() {
				return false
			}
		}
		return true
	})
	if s.history.badDisks <= 1 {
		s.until(60*sec, "every old epoch is closed", func() bool { return s.coordinator.inDoubt() == 0 })
		s.coordinator.down++ // no more closes, while the last are learnt
		for _, at := range s.sites {
			if at.process != nil {
				s.coordinator.publish(at.process)
			}
		}
		s.run(sec)
		s.history.checkCopies()
	}
	return s.history
}

func TestInvariantsHoldUnderFaults(t *testing.T) {
	for seed := range cmp.Or(*seeds, long.Choose[uint64](12, 3000)) {
		t.Run(fmt.Sprint(*firstSeed+seed), func(t *testing.T) { runStorm(t, *firstSeed+seed, graceMS) })
	}
}

// Half of the seeds have a grace that lets epochs be resumed.
func TestInvariantsHoldThoughTwoMembersMayNotPair(t *testing.T) {
	for i := range cmp.Or(*seeds, long.Choose[uint64](12, 600)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runStorm(t, seed, []int{graceMS, 10_000}[seed/4%2], func(c *coordinator) { c.crowded = true })
		})
	}
}

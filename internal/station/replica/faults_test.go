package replica

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

var seeds = flag.Int("seeds", 0, "how many seeds the simulation tries, if not the usual number")

func TestNoCommittedEntryIsLostUnderRandomFaults(t *testing.T) {
	n := cmp.Or(*seeds, long.Choose(20, 200))
	for seed := range uint64(n) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaults(t, seed)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range uint64(3) {
		if a, b := runFaults(t, seed), runFaults(t, seed); a != b {
			t.Errorf("seed %d sent other messages the second time", seed)
		}
	}
}

// runFaults injects random faults for a while, heals them, and expects every group to settle.
// It returns a digest of all messages.
func runFaults(t *testing.T, seed uint64) uint64 {
	m := faultInjector{cluster: newCluster(t, seed, 3+int(seed%3)), images: map[city.StationID][]memdisk.Image{}}
	pace := []time.Duration{150 * ms, 700 * ms, 2 * time.Second}[m.random.IntN(3)]
	for m.now < 20*time.Second {
		m.run(m.upTo(pace))
		m.inject(m.stations[m.random.IntN(len(m.stations))])
	}
	m.run(6 * time.Second)
	m.settle(90 * time.Second)
	return m.trace.Sum64()
}

type faultInjector struct {
	*cluster
	images  map[city.StationID][]memdisk.Image
	damaged *station // has lost data, and has not caught up yet
}

// inject causes one fault, which ends by itself within six seconds.
func (m *faultInjector) inject(s *station) {
	span := m.upTo([]time.Duration{20 * ms, time.Second, 5 * time.Second}[m.random.IntN(3)])
	switch m.random.IntN(18) {
	case 0:
		s.kill()
	case 1:
		s.powerOff()
	case 2:
		s.disk.CutAfter(m.random.IntN(4))
		m.after(300*ms, s.powerOff)
		span += 300 * ms
	case 3:
		for _, s := range m.stations {
			s.powerOff()
			m.after(m.upTo(span), s.start)
		}
		m.damageDisk(s)
	case 4, 5, 6:
		m.damageDisk(s)
	case 7:
		s.pausedUntil = m.now + span
	case 8:
		m.isolate(s.id, m.random.IntN(3) > 0, m.random.IntN(3) > 0)
		m.after(span, func() { m.isolate(s.id, false, false) })
	case 9:
		link := [2]city.StationID{s.id, city.StationID(m.random.IntN(len(m.stations)))}
		m.cut[link] = true
		m.after(span, func() { m.cut[link] = false })
	case 10:
		m.loss, m.jitter = m.random.Float64()/2, m.upTo(300*ms)
		m.after(span, func() { m.loss, m.jitter = 0, 0 })
	case 11:
		s.syncTime = m.upTo(time.Second)
		m.after(span, func() { s.syncTime = ms })
	case 12:
		s.disk.FailSyncs(1)
		s.disk.SetFull(m.random.IntN(2) == 0)
		m.after(span, func() { s.disk.FailSyncs(0); s.disk.SetFull(false) })
	case 13:
		s.stale = true
		m.after(span, func() { s.stale = false; s.call(0, s.applyView) })
	case 14, 15, 16:
		m.reassign(city.StationID(m.random.IntN(3)))
	case 17:
		m.images[s.id] = append(m.images[s.id], s.disk.Snapshot())
	}
	m.after(span+ms, s.start)
	m.after(span+500*ms, s.start) // It may have noticed a failed disk only just now.
}

// damageDisk makes a station's disk lose data, unless another has yet to catch up.
func (m *faultInjector) damageDisk(s *station) {
	if m.damaged != nil && !m.caughtUp(m.damaged) {
		s = m.damaged
		m.after(m.upTo(time.Second), s.start)
	}
	m.damaged = s
	images := append(m.images[s.id], s.disk.Snapshot())
	m.images[s.id] = images
	s.powerOff()
	switch m.random.IntN(5) {
	case 0:
		s.disk.Wipe()
	case 1:
		s.disk.FlipBit()
	case 2:
		s.disk.LoseFile()
	default:
		s.disk.Rollback(images[m.random.IntN(len(images))])
	}
}

// caughtUp reports whether a station has recovered in every group that may count on it.
func (m *faultInjector) caughtUp(s *station) bool {
	for _, o := range m.stations {
		if o.host == nil {
			return false
		}
		for _, g := range o.host.groups {
			mine := m.member(s.id, g.ID)
			if inMembership(g.membership, s.id) && (mine == nil || mine.Epoch != g.Epoch || !mine.recovery.done) {
				return false
			}
		}
	}
	return s.host.view != nil
}

func (m *faultInjector) reassign(id city.StationID) {
	members := slices.Clone(m.groups[id].Members)
	for range 1 + m.random.IntN(2) {
		if s := city.StationID(m.random.IntN(len(m.stations))); !slices.Contains(members, s) {
			members[m.random.IntN(3)] = s
		}
	}
	if m.random.IntN(12) == 0 {
		m.setGroup(id, view.Group{Members: members, InitialMembers: members, Epoch: m.groups[id].Epoch + 1})
	} else {
		m.setMembers(id, members...)
	}
}

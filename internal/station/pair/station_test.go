package pair_test

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair"
)

const (
	roundPeriod = 500 * ms
	horizon     = 8 // seconds after which a log may be cut
)

// A process is the least that a station can be and keep its side of the contract. Each entry is one reading: a byte that
// says how it is coded, which the digest ignores, and a unique id.
type process struct {
	*site
	world *world
	host  *pair.Host

	startedAt, pausedUntil time.Duration
	wakeAt, roundAt        time.Duration // on its own clock
	heartbeatAt            time.Duration
	revision               int
	tenures                map[epoch.ID]*tenure
	noted                  map[epoch.ID]reading.Second // the seals up to here are in the history
}

// A tenure is one term as the writer.
type tenure struct {
	term    uint32
	waiting []waiting
}

type waiting struct {
	index  uint64
	second reading.Second
	id     uint64
}

func (w *world) start(s *site) {
	if s.process != nil {
		return
	}
	p := &process{site: s, world: w, startedAt: w.now, tenures: map[epoch.ID]*tenure{}, noted: map[epoch.ID]reading.Second{}}
	var err error
	p.host, err = pair.Open(pair.Config{
		Station: s.station, Run: w.unique(), Machine: s.machine, Folder: s.disk, Env: p, Keep: 2,
		HeartbeatNow: func() { p.heartbeatAt = 0 },
		Digest: func(m *pair.Member, s reading.Second) (epoch.Hash, bool) {
			return w.history.digest(s, m.Entries(s)), true
		},
		MayBeSealed: isAttended,
		Standalone: func(m *pair.Member, s reading.Second) (entries [][]byte) {
			for _, e := range m.Entries(s) {
				entries = append(entries, append([]byte{1}, e[1:]...))
			}
			return entries
		},
	})
	if err != nil {
		w.logf("station %d cannot start: %v", s.station, err)
		w.after(sec, func() { w.start(s) })
		return
	}
	if w.history.badDisks == 0 && p.host.Found() == "damaged" {
		w.failf("station %d takes a good disk for damaged", s.station)
	}
	w.logf("station %d starts as run %d, on a folder that is %s", s.station, p.host.Run, p.host.Found())
	s.process = p
	p.call(func(node.Now) {})
}

func (p *process) advance(now node.Now) time.Duration {
	if now.Mono >= p.roundAt {
		p.round(now)
	}
	wake := p.roundAt
	for m := range p.host.Members() {
		if m.Epoch().Members != nil {
			p.follow(m)
			wake = min(wake, p.seal(now, m))
		}
	}
	wake = min(wake, p.host.Advance(now))
	if now.Mono >= p.heartbeatAt {
		p.heartbeatAt = now.Mono + 950*ms
		status := p.host.Status()
		p.world.transmit(p.station, centre, func() { p.world.coordinator.heartbeat(p, status, now.Wall) })
	}
	return wake
}

func (p *process) round(now node.Now) {
	w, clock := p.world, p.host.Clock(now)
	phase := time.Duration(clock+250-3*int64(p.station)) * ms % roundPeriod
	p.roundAt = now.Mono + roundPeriod - phase
	p.host.Round(now, p.roundAt)
	for m := range p.host.Members() {
		if m.Epoch().Members != nil {
			p.follow(m)
			p.write(m, reading.SecondOf(clock))
			p.attend(m, reading.SecondOf(clock-int64(w.graceMS)))
			p.checkWhole(m)
			p.archiveAndCut(m, w.second()-horizon)
		}
	}
}

// checkWhole requires that a member has all the entries of a second that it calls whole, as far as they are in memory.
func (p *process) checkWhole(m *pair.Member) {
	for s := m.Oldest(); s <= m.Sealed(); s++ {
		seal, _ := m.SealOf(s)
		own, final := m.Entries(s), p.world.history.contents[seal.Digest]
		if m.IsWhole(s) && (own != nil || !m.Has(s)) && len(own) < len(final) {
			p.world.failf("station %d calls second %d whole with %d of its %d entries", p.station, relative(s), len(own), len(final))
		}
	}
}

// write saves a reading of the present, and often others in the oldest and the newest second that the log allows.
func (p *process) write(m *pair.Member, present reading.Second) {
	w := p.world
	for _, s := range []reading.Second{present, m.Closed() + 1, m.Mark()} {
		if s != present && w.chance(0.5) {
			continue
		}
		id := w.unique()
		data := binary.LittleEndian.AppendUint64([]byte{0}, id)
		if w.chance(0.05) {
			data = append(data, make([]byte, w.rng.IntN(9000))...) // a batch of several pages can be torn
		}
		if index, ok := m.Append(s, data); ok {
			t := p.tenures[m.ID()]
			t.waiting = append(t.waiting, waiting{index, s, id})
		}
	}
}

func (p *process) seal(now node.Now, m *pair.Member) (wake time.Duration) {
	for m.Writing() {
		s := m.Closed() + 1
		if wait := m.Epoch().SealTime(s) - p.host.Clock(now); wait > 0 {
			return now.Mono + time.Duration(wait)*ms
		}
		if !p.attend(m, s) || !m.Seal(p.world.history.digest(s, m.Entries(s))) {
			break
		}
	}
	return p.roundAt
}

func (p *process) follow(m *pair.Member) {
	h, id := p.world.history, m.ID()
	if t := p.tenures[id]; m.Writing() && (t == nil || t.term != m.Term()) {
		p.world.logf("station %d writes %v in term %d", p.station, id, m.Term())
		t = &tenure{term: m.Term()}
		p.tenures[id] = t
		if m.Term() > 0 {
			h.switches++
		}
		for s := m.Closed() + 1; s <= m.Mark(); s++ { // as if their senders had sent them again
			for _, e := range m.Entries(s) {
				t.waiting = append(t.waiting, waiting{1, s, readingID(e)})
			}
		}
	}
	if t := p.tenures[id]; m.Writing() {
		t.waiting = slices.DeleteFunc(t.waiting, func(r waiting) bool {
			if r.index <= m.Durable() {
				h.save(id, r.second, r.id)
			}
			return r.index <= m.Durable()
		})
	}
	for s := max(p.noted[id]+1, m.First()); s <= m.Sealed(); s++ {
		if seal, ok := m.SealOf(s); ok {
			h.seal(id, seal, m.Writing())
			p.noted[id] = s
			if stamp := (epoch.Position{Term: m.Term(), Index: m.Durable()}); stamp.Index != 0 && stamp.Compare(h.stamps[id]) > 0 {
				h.stamps[id] = stamp
			}
		}
	}
}

// archiveAndCut has most seconds archived soon, and leaves some to the log alone for a long time.
func (p *process) archiveAndCut(m *pair.Member, through reading.Second) {
	w, group := p.world, m.ID().Group
	first := m.First()
	if first == 0 {
		first = m.Epoch().First
	}
	if m.Epoch().Closed && m.Epoch().Record.Second == 0 {
		m.Cut(through)
	}
	if first == 0 {
		return
	}
	for s := max(first, w.history.archived[m.ID()]+1); s <= through; s++ {
		id := frameID{group, s}
		f := w.history.frames[id]
		if f == nil || f.epoch != m.ID() || !f.sealed {
			break
		}
		if !p.archive[id] && w.chance(0.7) {
			m.Read(s, s, func(_ node.Now, seconds [][][]byte, err error) {
				if err == nil && w.history.digest(s, seconds[0]) == f.digest {
					p.archive[id] = true
				}
			})
		}
		if w.archives(id) < epoch.Copies {
			break
		}
		w.history.archived[m.ID()] = s
	}
	m.Cut(w.history.archived[m.ID()])
}

func (w *world) archives(id frameID) int {
	stations := map[city.StationID]bool{}
	for _, s := range w.sites[:w.stations] {
		if s.archive[id] {
			stations[s.station] = true
		}
	}
	return len(stations)
}

func readingID(entry []byte) uint64 { return binary.LittleEndian.Uint64(entry[1:]) }

// writer returns the process that writes a group's newest epoch that has begun, and its member.
func (w *world) writer(group city.StationID) (found *process, member *pair.Member) {
	for _, s := range w.sites {
		if s.process == nil {
			continue
		}
		for m := range s.process.host.Members() {
			newer := member == nil || m.ID().Number > member.ID().Number || m.ID() == member.ID() && m.Term() > member.Term()
			if m.ID().Group == group && m.Writing() && newer {
				found, member = s.process, m
			}
		}
	}
	return found, member
}

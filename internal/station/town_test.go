package station

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/city"
	"github.com/gridline/gridline/internal/disk/memdisk"
	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/node"
	"github.com/gridline/gridline/internal/reading"
	"github.com/gridline/gridline/internal/view"
	"github.com/gridline/gridline/internal/wire"
)

const (
	founded  reading.Second = 1_800_000_000
	townSize                = 6 // and one more station, which is not in the city file
	merger                  = "merger-0"
)

// A town is some stations on a network and disks that exist only in memory, in a time of its own.
type town struct {
	t      testing.TB
	random *rand.Rand
	now    time.Duration // since the cluster's first second began
	events []event       // latest first
	view   view.View
	sites  []*site
	delay  time.Duration // of every link
	loss   float64

	sent map[string]int // messages, by type
	record
}

type event struct {
	at time.Duration
	do func()
}

// A site is a station's place: its disk and clock, and the node.Env of one run after another.
type site struct {
	*town
	id      city.StationID
	disk    *memdisk.Disk
	station *Station // nil while it is down
	seen    *view.View
	born    time.Duration
	wake    time.Duration

	skew      time.Duration
	syncTime  time.Duration
	uplink    int // bytes a second to other stations; 0 is no limit
	busyUntil time.Duration
	cut       bool // from all other stations
	stale     bool // it hears of no change to the view
}

// newTown starts a town in which group i is kept by the stations i, i+1 and i+2.
func newTown(t testing.TB, seed uint64, adjust ...func(*city.File)) *town {
	w := &town{t: t, random: rand.New(rand.NewPCG(seed, 0)), delay: time.Millisecond, sent: map[string]int{}, record: newRecord()}
	file := city.File{BBox: []float64{0, 0, 0.018, 0.001}, CellM: 112}
	groups := map[city.StationID]view.Group{}
	for id := range city.StationID(townSize + 1) {
		if id < townSize {
			file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.0015 + 0.003*float64(id)})
		}
		members := []city.StationID{id, (id + 1) % townSize, (id + 2) % townSize}
		groups[id] = view.Group{Members: members, Founders: members, First: founded}
		w.sites = append(w.sites, &site{town: w, id: id, disk: memdisk.New(seed + uint64(id)), syncTime: 2 * time.Millisecond})
	}
	for _, f := range adjust {
		f(&file)
	}
	w.change(view.Update{Cluster: &view.Cluster{ID: "test", City: file, First: founded}, Groups: view.Changes[city.StationID, view.Group]{Put: groups}})
	w.now = -3 * time.Second
	for _, s := range w.sites {
		s.start()
	}
	w.every(5*time.Second, func() {
		for _, s := range w.sites {
			s.follow()
		}
	})
	w.run(3 * time.Second)
	return w
}

func (w *town) after(d time.Duration, do func()) {
	at, _ := slices.BinarySearchFunc(w.events, w.now+d, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	w.events = slices.Insert(w.events, at, event{w.now + d, do})
}

func (w *town) every(d time.Duration, do func()) {
	w.after(d, func() { do(); w.every(d, do) })
}

func (w *town) run(d time.Duration) {
	w.t.Helper()
	end := w.now + d
	for n := len(w.events); n > 0 && w.events[n-1].at <= end; n = len(w.events) {
		e := w.events[n-1]
		w.events, w.now = w.events[:n-1], e.at
		e.do()
	}
	w.now = end
}

// runTo runs until the next time that is so far into a second.
func (w *town) runTo(phase time.Duration) {
	w.run((phase - w.now%time.Second + time.Second) % time.Second)
}

func (w *town) clock() int64           { return founded.Millis() + w.now.Milliseconds() }
func (w *town) second() reading.Second { return reading.SecondOf(w.clock()) }

// change does what the coordinators would.
func (w *town) change(u view.Update) {
	u.Since, u.Revision = w.view.Revision, w.view.Revision+1
	if err := w.view.Apply(&u); err != nil {
		w.t.Fatal(err)
	}
	for _, s := range w.sites {
		w.after(time.Duration(w.random.IntN(20))*time.Millisecond, s.brief)
	}
}

func (w *town) plan(cell grid.Cell, loans ...view.Loan) {
	w.change(view.Update{Plan: view.Changes[grid.Cell, view.CellPlan]{Put: map[grid.Cell]view.CellPlan{cell: {Loans: loans}}}})
}

func (w *town) regroup(id city.StationID, g view.Group) {
	w.change(view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{id: g}}})
}

func (w *town) site(name string) *site {
	for _, s := range w.sites {
		if s.id.Name() == name {
			return s
		}
	}
	return nil
}

func (s *site) start() {
	station, err := Open(Config{ID: s.id, Env: s, Disk: s.disk, Run: s.random.Uint64()})
	if err != nil {
		s.t.Fatal(err)
	}
	s.station, s.seen, s.born, s.wake = station, &view.View{}, s.now, never
	s.brief()
	s.follow()
}

func (s *site) brief() {
	if s.station == nil || s.seen.City != nil && (s.stale || s.seen.Revision == s.view.Revision) {
		return
	}
	u := s.view.Whole()
	s.seen.Apply(u)
	s.call(func(now node.Now) { s.station.See(now, s.seen, u) })
}

func (s *site) follow() {
	var follow wire.Follow
	for _, other := range s.sites {
		follow.Groups = append(follow.Groups, wire.Followed{Group: other.id})
	}
	s.call(func(now node.Now) { s.station.Receive(now, merger, &follow) })
}

// kill ends a station, whose peers notice, and drops what it had not synced.
func (s *site) kill() {
	s.station = nil
	s.disk.PowerLoss()
	for _, peer := range s.sites {
		peer.later(s.delay, func(now node.Now) { peer.station.Lost(now, s.id.Name()) })
	}
}

func (s *site) call(f func(node.Now)) {
	if s.station == nil {
		return
	}
	now := node.Now{Wall: s.clock() + s.skew.Milliseconds(), Mono: s.now - s.born}
	f(now)
	sleep := max(s.station.Advance(now), 10*time.Microsecond)
	if wake := s.now + sleep; wake < s.wake {
		station := s.station
		s.wake = wake
		s.after(sleep, func() {
			if s.station == station && s.wake == wake {
				s.call(func(node.Now) { s.wake = never })
			}
		})
	}
}

// later calls the station after a while, if it is still in the same run.
func (s *site) later(d time.Duration, f func(node.Now)) {
	station := s.station
	s.after(d, func() {
		if s.station == station {
			s.call(f)
		}
	})
}

func (s *site) Send(to string, m wire.Message) bool {
	s.sent[fmt.Sprintf("%T", m)]++
	var encoded bytes.Buffer
	wire.Encode(&encoded, m)
	m, err := wire.Decode(encoded.Bytes())
	if err != nil {
		s.t.Fatal(err)
	}
	if to == merger {
		s.merge(m)
		return true
	}
	peer := s.site(to)
	if peer == s || peer == nil {
		s.t.Fatalf("%s sends a %T to %s", s.id.Name(), m, to)
	}
	if s.busyUntil = max(s.busyUntil, s.now); s.uplink > 0 {
		s.busyUntil += time.Second * time.Duration(encoded.Len()) / time.Duration(s.uplink)
	}
	if !s.cut && !peer.cut && s.random.Float64() >= s.loss {
		peer.later(s.busyUntil-s.now+s.delay, func(now node.Now) { peer.station.Receive(now, s.id.Name(), m) })
	}
	return peer.station != nil || s.cut || peer.cut
}

func (s *site) Queued(string) int { return 0 }

func (s *site) Background(work func(), then func(node.Now)) {
	s.later(s.syncTime, func(now node.Now) { work(); then(now) })
}

func (s *site) Fail(err error) { s.t.Fatalf("%s fails: %v", s.id.Name(), err) }

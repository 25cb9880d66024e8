package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk/memdisk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	founded  = sim.StartTime + 3
	townSize = 6 // and one more station, which is not in the city file
	merger   = "merger-0"
)

// A town is some stations in a simulated world. It plays the coordinators' part, and is itself the merger.
type town struct {
	*sim.World
	t     testing.TB
	view  view.View
	sites []*site

	sent map[string]int // messages, by type
	record
}

// A site is a station's place: its host and its disk, and one run of the station after another.
type site struct {
	*town
	*sim.Host
	id      city.StationID
	disk    *memdisk.Disk
	station *Station
	seen    *view.View

	cut   bool // from all other stations
	stale bool // it hears of no change to the view
}

// newTown starts a town in which group i is kept by the stations i, i+1 and i+2.
func newTown(t testing.TB, seed uint64, adjust ...func(*city.File)) *town {
	w := &town{World: sim.New(seed), t: t, sent: map[string]int{}, record: newRecord()}
	file := city.File{BBox: []float64{0, 0, 0.018, 0.001}, CellM: 112}
	groups := map[city.StationID]view.Group{}
	for id := range city.StationID(townSize + 1) {
		if id < townSize {
			file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.0015 + 0.003*float64(id)})
		}
		members := []city.StationID{id, (id + 1) % townSize, (id + 2) % townSize}
		groups[id] = view.Group{Members: members, InitialMembers: members, First: founded}
		w.sites = append(w.sites, &site{town: w, Host: w.Host(id.Name()), id: id, disk: memdisk.New(seed + uint64(id))})
	}
	for _, f := range adjust {
		f(&file)
	}
	w.change(view.Update{Cluster: &view.Cluster{ID: "test", City: file, First: founded}, Groups: view.Changes[city.StationID, view.Group]{Put: groups}})
	w.Tap = w.overhear
	w.Impair(func(from, to string) bool {
		return from != merger && to != merger && (w.site(from).cut || w.site(to).cut)
	}, sim.Conditions{Loses: 1})
	w.Host(merger).Start(func(node.Env) node.Logic { return listener{} })
	for _, s := range w.sites {
		s.start()
	}
	w.Every(5*time.Second, func() {
		for _, s := range w.sites {
			s.follow()
		}
	})
	w.Run(3 * time.Second)
	return w
}

// A listener does nothing with what it is sent, which the town has overheard.
type listener struct{}

func (listener) Receive(node.Now, string, wire.Message) {}
func (listener) Lost(node.Now, string)                  {}
func (listener) Advance(node.Now) time.Duration         { return time.Hour }

func (w *town) overhear(_, to string, m wire.Message) {
	if w.sent[fmt.Sprintf("%T", m)]++; to == merger {
		w.merge(m)
	}
}

// age is the time since the cluster's first second began.
func (w *town) age() time.Duration {
	return w.Elapsed() - time.Duration(founded-sim.StartTime)*time.Second
}

// runTo runs until the next time that is so far into a second.
func (w *town) runTo(phase time.Duration) {
	w.Run((phase - w.age()%time.Second + time.Second) % time.Second)
}

// change does what the coordinators would.
func (w *town) change(u view.Update) {
	u.Since, u.Revision = w.view.Revision, w.view.Revision+1
	if err := w.view.Apply(&u); err != nil {
		w.t.Fatal(err)
	}
	for _, s := range w.sites {
		w.After(time.Duration(w.Random.IntN(20))*time.Millisecond, s.brief)
	}
}

func (w *town) plan(cell grid.Cell, loans ...view.Transfer) {
	w.change(view.Update{Plan: view.Changes[grid.Cell, view.CellPlan]{Put: map[grid.Cell]view.CellPlan{cell: {Transfers: loans}}}})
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
	s.Start(func(env node.Env) node.Logic {
		var err error
		if s.station, err = Open(Config{ID: s.id, Env: env, Disk: s.disk, Run: s.Random.Uint64()}); err != nil {
			s.t.Fatal(err)
		}
		return s.station
	})
	s.seen = &view.View{}
	s.brief()
	s.follow()
}

func (s *site) brief() {
	if !s.Running() || s.seen.City != nil && (s.stale || s.seen.Revision == s.view.Revision) {
		return
	}
	u := s.view.Snapshot()
	u.Nodes.Put = map[string]view.Node{s.id.Name(): {Incarnation: int64(s.Starts())}}
	s.seen.Apply(u)
	s.Do(func(now node.Now) { s.station.ApplyView(now, s.seen, u) })
}

func (s *site) follow() {
	var follow wire.SubscribeFrames
	for _, other := range s.sites {
		follow.Groups = append(follow.Groups, wire.GroupSubscription{Group: other.id})
	}
	s.Do(func(now node.Now) { s.station.Receive(now, merger, &follow) })
}

// kill ends a station, whose peers notice, and drops what it had not synced.
func (s *site) kill() {
	s.Kill()
	s.disk.PowerLoss()
}

package station

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/memdisk"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	firstSecond = sim.StartTime + 3
	citySize    = 6 // and one more station, which is not in the city file
	merger      = "merger-0"
)

// A testCluster is some simulated stations. It plays the coordinators' part, and is itself the merger.
type testCluster struct {
	*sim.World
	t     testing.TB
	view  view.View
	nodes []*testNode

	sent        map[string]int // messages, by type
	lateRepeats int            // how often drive has repeated readings that could not wait for a round
	recorder
}

// A testNode is a station's host and disk, which outlive each run of the station.
type testNode struct {
	*testCluster
	*sim.Host
	id      city.StationID
	disk    *memdisk.Disk
	station *Station
	seen    *view.View

	isolated  bool // from all other stations
	stale     bool // it gets no view updates
	forgotten bool // it is not in the others' views
	grantor   bool // the others' views make it a witness of their logs, and it never replies
}

// newTestCluster starts a cluster in which group i is kept by the stations i, i+1 and i+2.
func newTestCluster(t testing.TB, seed uint64, adjust ...func(*city.File)) *testCluster {
	w := &testCluster{World: sim.New(seed), t: t, sent: map[string]int{}, recorder: newRecorder()}
	file := city.File{BBox: []float64{0, 0, 0.018, 0.001}, CellM: 112}
	groups := map[city.StationID]view.Group{}
	for id := range city.StationID(citySize + 1) {
		if id < citySize {
			file.Stations = append(file.Stations, city.Station{ID: id, Lon: 0.0015 + 0.003*float64(id)})
		}
		members := []city.StationID{id, (id + 1) % citySize, (id + 2) % citySize}
		groups[id] = view.Group{Members: members, InitialMembers: members, First: firstSecond}
		w.nodes = append(w.nodes, &testNode{testCluster: w, Host: w.Host(id.Name()), id: id, disk: memdisk.New(seed + uint64(id))})
	}
	for _, f := range adjust {
		f(&file)
	}
	w.change(view.Update{Cluster: &view.Cluster{ID: "test", City: file, First: firstSecond}, Groups: view.Changes[city.StationID, view.Group]{Put: groups}})
	w.Tap = w.tap
	w.Impair(func(from, to string) bool {
		return from != merger && to != merger && (w.node(from).isolated || w.node(to).isolated)
	}, sim.Conditions{Loses: 1})
	w.Host(merger).Start(func(node.Env) node.Logic { return listener{} })
	for _, s := range w.nodes {
		s.start()
	}
	w.Every(5*time.Second, func() {
		for _, s := range w.nodes {
			s.subscribe()
		}
	})
	w.Run(3 * time.Second)
	return w
}

// A listener does nothing with what it is sent, since the cluster taps all messages.
type listener struct{}

func (listener) Receive(node.Now, string, wire.Message) {}
func (listener) Lost(node.Now, string)                  {}
func (listener) Advance(node.Now) time.Duration         { return time.Hour }

func (w *testCluster) tap(from, to string, m wire.Message) {
	if w.sent[fmt.Sprintf("%T", m)]++; to == merger {
		w.merge(m)
		w.acknowledge(from, m)
	}
}

func (w *testCluster) acknowledge(station string, m wire.Message) {
	if speculative, ok := m.(*wire.SpeculativeFrame); ok {
		m = (*wire.Delivery)(speculative)
	}
	if blocked, ok := m.(*wire.Blocked); ok {
		m = &wire.Delivery{Group: blocked.Group, Number: blocked.Number}
	}
	d, ok := m.(*wire.Delivery)
	for _, s := range w.nodes {
		if ok && s.id.Name() == station {
			w.After(0, func() {
				s.Do(func(now node.Now) { s.station.Receive(now, merger, &wire.FrameAck{Group: d.Group, Number: d.Number}) })
			})
		}
	}
}

// age is the time since the cluster's first second began.
func (w *testCluster) age() time.Duration {
	return w.Elapsed() - time.Duration(firstSecond-sim.StartTime)*time.Second
}

// runTo runs until the next time that is at an offset into a second.
func (w *testCluster) runTo(phase time.Duration) {
	w.Run((phase - w.age()%time.Second + time.Second) % time.Second)
}

// change does what the coordinators would.
func (w *testCluster) change(u view.Update) {
	u.Since, u.Revision = w.view.Revision, w.view.Revision+1
	if err := w.view.Apply(&u); err != nil {
		w.t.Fatal(err)
	}
	for _, s := range w.nodes {
		w.After(time.Duration(w.Random.IntN(20))*time.Millisecond, s.updateView)
	}
}

func (w *testCluster) plan(cell grid.Cell, transfers ...view.Transfer) {
	w.change(view.Update{Plan: view.Changes[grid.Cell, view.CellPlan]{Put: map[grid.Cell]view.CellPlan{cell: {Transfers: transfers}}}})
}

func (w *testCluster) regroup(id city.StationID, g view.Group) {
	w.change(view.Update{Groups: view.Changes[city.StationID, view.Group]{Put: map[city.StationID]view.Group{id: g}}})
}

func (w *testCluster) node(name string) *testNode {
	for _, s := range w.nodes {
		if s.id.Name() == name {
			return s
		}
	}
	return nil
}

func (s *testNode) start() {
	s.Start(func(env node.Env) node.Logic {
		var err error
		if s.station, err = Open(Config{ID: s.id, Env: env, Disk: s.disk, Run: s.Random.Uint64(), HomeTime: s.homeTime}); err != nil {
			s.t.Fatal(err)
		}
		return s.station
	})
	s.seen = &view.View{}
	s.updateView()
	s.subscribe()
}

func (s *testNode) updateView() {
	if !s.Running() || s.seen.City != nil && (s.stale || s.seen.Revision == s.view.Revision) {
		return
	}
	u := s.view.Snapshot()
	u.Nodes.Put = map[string]view.Node{s.id.Name(): {Incarnation: int64(s.Starts())}}
	for _, other := range s.nodes {
		if other != s && !other.forgotten {
			u.Nodes.Put[other.Name] = view.Node{}
			if other.grantor {
				u.Nodes.Put[other.Name] = view.Node{Name: other.Name, Role: view.Station}
			}
		}
	}
	s.seen.Apply(u)
	s.Do(func(now node.Now) {
		s.station.ApplyView(now, s.seen, u)
		s.station.Receive(now, "coordinator-0", &wire.CentreTime{Millis: s.Millis()})
	})
}

func (s *testNode) subscribe() {
	var subscribe wire.SubscribeFrames
	for _, other := range s.nodes {
		subscribe.Groups = append(subscribe.Groups, wire.GroupSubscription{Group: other.id})
	}
	s.Do(func(now node.Now) {
		for _, m := range s.station.members { // As a witness, this merger remembers nothing.
			s.station.Receive(now, merger, &wire.CommitReply{Group: m.log.ID, Epoch: m.log.Epoch})
		}
		s.station.Receive(now, merger, &subscribe)
	})
}

// kill ends a station, whose peers notice, and drops what it had not synced.
func (s *testNode) kill() {
	s.Kill()
	s.disk.PowerLoss()
}

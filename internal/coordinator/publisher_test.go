package coordinator

import (
	"fmt"
	"maps"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/catalog"
	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// expectViewsInSync checks that every node soon has exactly its part of the leader's view.
func (w *simCluster) expectViewsInSync() {
	w.Helper()
	w.Run(10 * time.Second)
	for _, h := range w.hosts {
		if h.role == nil || !h.Running() {
			continue
		}
		want, got := *w.view(), h.role.seen
		want.Queries, want.Records = w.queryRows(), maps.Clone(want.Records)
		switch h.role.self.Role {
		case view.Station:
			want.Queries, want.Layouts = map[string]*view.Query{}, map[int64]view.Layout{}
			maps.DeleteFunc(want.Records, func(key string, _ []byte) bool { return !strings.HasPrefix(key, "token/") })
		case view.Merger:
			for id, q := range want.Queries {
				q.Request = nil
				want.Queries[id] = q
			}
		}
		var rows view.Update
		rows.SetRows(view.Changes[string, *view.Query]{Put: want.Queries})
		want.Deleted = rows.Deleted.Put
		if got == nil {
			w.Fatalf("%s has no view", h.Name)
		}
		want.LastKey = got.LastKey
		want.City, want.Revision = got.City, got.Revision
		if !reflect.DeepEqual(&want, got) {
			w.Fatalf("%s has\n%.1000s\nand not\n%.1000s", h.Name, fmt.Sprint(*got), fmt.Sprint(want))
		}
	}
}

func TestEveryNodeEndsUpWithItsViewThroughLossesAndFailovers(t *testing.T) {
	w := bootstrappedCluster(t, 7)
	heal := w.Impair(sim.Everywhere, sim.Conditions{Loses: 0.2})
	for step := range 600 {
		id := fmt.Sprint(w.Random.IntN(20))
		switch w.Random.IntN(8) {
		case 0, 1:
			w.put(testQuery(id))
		case 2:
			w.remove(id)
		case 3:
			kind := []string{"token/", "rule/"}[step%2]
			w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: kind + id, Value: make([]byte, step%3)}})
		case 4:
			if step%5 == 0 {
				w.elect(coordinatorNames[step%3])
			} else if step%7 == 0 {
				w.start(view.Node{Name: "gateway-0", Role: view.Gateway, Address: id}, "")
			}
		default:
			w.Run(time.Duration(w.Random.IntN(500)) * time.Millisecond)
		}
	}
	heal()
	w.expectViewsInSync()
}

func TestQueriesReachMergersAtOnceAndWakeNoStation(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	station, merger := w.hosts["station-0"], w.hosts["merger-0"]
	before := station.updates
	for _, q := range testQueries("a", 20) {
		w.put(q)
		w.Run(10 * time.Millisecond)
		if merger.role.seen.Queries[q.ID] == nil {
			t.Fatalf("the merger has not received %s", q.ID)
		}
		w.Run(time.Second)
		w.remove(q.ID)
	}
	if station.updates != before {
		t.Errorf("a station got %d updates", station.updates-before)
	}
}

func TestANewLeaderSendsNobodyAFullView(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.put(testQueries("a", 3)...)
	heal := w.cut(sim.To("merger-0"))
	w.remove("a1")
	w.kill("coordinator-0")
	w.elect("coordinator-1")
	heal()
	w.expectViewsInSync()
	for _, h := range w.hosts {
		if h.snapshots > 1 {
			t.Errorf("%s got %d full views", h.Name, h.snapshots)
		}
	}
}

func TestANodeThatMissedExpiredTombstonesGetsAFullView(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	const n = 2 * state.KeptTombstones
	once := testQueries("a", n)
	for i := range once {
		once[i].Once = true
	}
	w.put(once...)
	w.Run(time.Second)
	heal := w.cut(sim.To("merger-0"))
	w.Run(catalog.KeepOnce + 5*time.Second)
	w.put(testQuery("b"))
	w.elect("coordinator-1")
	heal()
	w.expectViewsInSync()
	if len(w.store.Rows) > state.KeptTombstones+100 || w.hosts["merger-0"].snapshots < 2 || w.hosts["station-0"].snapshots != 1 {
		t.Errorf("%d rows; %d and %d full views", len(w.store.Rows), w.hosts["merger-0"].snapshots, w.hosts["station-0"].snapshots)
	}
}

func TestManyStationsJoinInFewCommitsAndGetOneViewEach(t *testing.T) {
	w := bootstrappedCluster(t, 150)
	for _, h := range w.hosts {
		if h.role != nil && (h.snapshots != 1 || h.updates > 2) { // The second opens the first epochs.
			t.Fatalf("%s got %d updates", h.Name, h.updates)
		}
	}
	if w.store.Commits > 10 {
		t.Errorf("%d commits", w.store.Commits)
	}
}

func FuzzLoad(f *testing.F) {
	w := bootstrappedCluster(f, 3)
	w.put(testQuery("a"))
	for key, value := range w.store.Rows {
		f.Add(key, value)
	}
	f.Fuzz(func(t *testing.T, key string, value []byte) {
		if s, err := state.Load([]etcd.Row{{Key: key, Value: value}}); err == nil {
			s.Update(state.Mergers, 0)
		}
	})
}

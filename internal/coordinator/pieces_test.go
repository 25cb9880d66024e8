package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func sumOfKeys(queries map[string]*view.Query) (sum uint64) {
	for _, q := range queries {
		sum += q.Key * q.Key
	}
	return sum
}

func (w *simCluster) putThousands(n int) {
	for i := range n {
		w.put(testQueries(fmt.Sprint(i, "-"), 1000)...)
	}
}

func TestAViewThatComesInPiecesIsAlwaysThatOfItsRevision(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.putThousands(15)
	w.Run(time.Second)
	sums := map[int64]uint64{w.view().Revision: sumOfKeys(w.queries())}
	seen := map[[2]uint64]bool{}
	w.onView = func(r *role, v *view.View, _ *view.Update) {
		if r.self.Role != view.Station {
			seen[[2]uint64{uint64(v.Revision), sumOfKeys(v.Queries)}] = true
		}
	}
	heal := w.Impair(sim.Everywhere, sim.Conditions{Loses: 0.1, Repeats: 0.1, Reorders: 0.2, Jitter: 300 * time.Millisecond})
	for step := range 120 {
		request := control.Request{PutQueries: testQueries(fmt.Sprint(w.Random.IntN(15), "-"), 1+w.Random.IntN(1000))}
		if step%2 == 0 {
			for _, q := range request.PutQueries {
				request.DeleteQueries = append(request.DeleteQueries, control.QueryRef{ID: q.ID, Key: w.query(q.ID).Key})
			}
			request.PutQueries = nil
		}
		revision := w.expect(nil, request).Revision
		sums[revision] = sumOfKeys(w.queries())
		if step%20 == 5 {
			w.start(view.Node{Name: "gateway-0", Role: view.Gateway}, "")
		} else if step%20 == 9 {
			w.elect(coordinatorNames[step%3])
		}
		w.Run(time.Duration(w.Random.IntN(2000)) * time.Millisecond)
	}
	heal()
	w.expectViewsInSync()
	for view := range seen {
		revision := int64(view[0])
		for sums[revision] == 0 {
			revision--
		}
		if sums[revision] != view[1] {
			t.Errorf("a node had the wrong queries at revision %d", view[0])
		}
	}
	if len(seen) < 30 {
		t.Errorf("only %d views were seen", len(seen))
	}
}

func TestANewLeaderGoesOnWithThePiecesOfTheLast(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.putThousands(30)
	w.Run(time.Second)
	sent := 0
	w.Tap = func(_, to string, m wire.Message) {
		if u, ok := m.(*wire.ViewUpdate); ok && u.Piece != nil && to == "gateway-1" {
			sent += len(u.Piece.Changes.Queries)
		}
	}
	gateway := w.start(view.Node{Name: "gateway-1", Role: view.Gateway}, "")
	for sent == 0 {
		w.Run(time.Millisecond)
	}
	w.Run(5 * time.Millisecond)
	w.kill("coordinator-0")
	w.Run(time.Second)
	if gateway.role.seen != nil {
		t.Fatal("it has started with a part of the queries")
	}
	w.elect("coordinator-1")
	w.expectViewsInSync()
	if sent != 30_000 {
		t.Errorf("it was sent %d queries", sent)
	}
}

func TestAMergerThatGetsAFullViewIsToldOnlyOfTheQueriesThatChanged(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.putThousands(10)
	w.Run(time.Second)
	heal := w.cut(sim.To("merger-0"))
	var request control.Request
	for _, q := range testQueries("passing", 7000) {
		request.DeleteQueries = append(request.DeleteQueries, control.QueryRef{ID: q.ID})
	}
	for i, put := range w.put(testQueries("passing", 7000)...) {
		request.DeleteQueries[i].Key = put.Key
	}
	w.remove("3-3")
	w.expect(nil, request)
	w.put(testQuery("new"))
	w.Run(3 * time.Second)
	var told string
	w.onView = func(r *role, _ *view.View, u *view.Update) {
		if r.Name == "merger-0" && u.Since == 0 {
			told += fmt.Sprint(len(u.Queries.Put), u.Queries.Drop)
		}
	}
	heal()
	w.expectViewsInSync()
	if told != "1 [3-3]" {
		t.Errorf("it was told of %.100s", told)
	}
}

func TestALargeCityFileComesFromAMergerOrElseFromTheLeader(t *testing.T) {
	w := newSimCluster(t, 1000)
	w.leader.coordinator.config.Neighbourhood, w.leader.coordinator.config.BootstrapAfter = 4, time.Second
	var fromLeader, fromMergers int
	w.Tap = func(_, _ string, m wire.Message) {
		if u, ok := m.(*wire.ViewUpdate); ok && u.Cluster != nil {
			fromLeader++
		} else if _, ok := m.(*wire.CityReply); ok {
			fromMergers++
		}
	}
	w.start(view.Node{Name: "merger-0", Role: view.Merger}, "")
	w.start(view.Node{Name: "merger-1", Role: view.Merger}, "")
	start := func(wantFromLeader, wantFromMergers int) {
		t.Helper()
		fromLeader, fromMergers = 0, 0
		for _, s := range w.city.Stations[:6] {
			w.startStation(s.ID)
		}
		w.Run(8 * time.Second)
		for _, s := range w.city.Stations[:6] {
			if v := w.hosts[s.ID.Name()].role.seen; v == nil || len(v.City.Stations) != 1000 {
				t.Fatalf("station %d has no city", s.ID)
			}
		}
		if fromLeader != wantFromLeader || fromMergers != wantFromMergers {
			t.Errorf("the leader sent %d, and the mergers %d", fromLeader, fromMergers)
		}
	}
	start(0, 6)
	w.cut(sim.To("merger-0"))
	start(0, 6)
	w.cut(sim.To("merger-1"))
	start(6, 0)
}

package coordinator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (r *realCluster) startStation(id city.StationID) {
	r.startListener(view.Node{Name: id.Name(), Role: view.Station, Station: id})
}

// awaitPut repeats a request that is refused for the time being.
func (r *realCluster) awaitPut(id string) {
	r.Helper()
	r.await("the query "+id, func() bool {
		_, err := r.client.PutQuery(r.Context(), new(testQuery(id)))
		return err == nil
	})
}

func TestOnlyUsersChangesWaitForTheWitnesses(t *testing.T) {
	long.Waits(t, "a change waits for stations that are down")
	r := newRealCluster(t, 3)
	r.bootstrap()
	r.awaitPut("before")
	r.stops["station-0"]()
	r.stops["station-1"]()
	rule := &control.Request{WriteRecord: &control.RecordWrite{Key: "rule/1", Value: []byte("x")}}
	if _, err := r.client.Call(t.Context(), rule); !errors.Is(err, control.ErrUnavailable) {
		t.Errorf("a change that one station of three has recorded gets %v", err)
	}
	if err := r.client.Settle(t.Context(), control.Absence{Record: "rule/2"}); !errors.Is(err, control.ErrUnavailable) {
		t.Errorf("a wait for that change gets %v", err)
	}
	question := testQuery("question")
	question.Once = true
	_, err := r.client.PutQuery(t.Context(), &question)
	must(t, errors.Join(err, r.client.DeleteQuery(t.Context(), question.ID), r.client.PutRecord(t.Context(), control.RuleStateRecord+"1", []byte("x"))))
	r.startListener(view.Node{Name: "gateway-0", Role: view.Gateway})
	r.await("a node to join", func() bool { return r.withView.Load() == 6 })
	r.startStation(0)
	r.awaitPut("after")
}

func TestABurstOfChangesLeavesTheWitnessesDisksFreeMostOfTheTime(t *testing.T) {
	const burst, eachRequest = 10 * time.Second, 100 * time.Millisecond
	w := bootstrappedCluster(t, 3)
	w.leader.coordinator.config.HasWitnesses = true
	w.leader.WorkTime = eachRequest
	waiting := 0
	for i := range int(burst / (10 * time.Millisecond)) {
		id, began := fmt.Sprint("query-", i), w.Elapsed()
		waiting++
		w.leader.Do(func(node.Now) {
			commits := w.store.Commits
			w.leader.coordinator.Handle(&control.Request{PutQueries: []view.Query{testQuery(id)}}, func(r *control.Reply) {
				if waiting--; r == nil || r.Failure != nil || w.store.Witnessed <= commits || w.Elapsed()-began > time.Second {
					t.Fatalf("%s got %+v after %v, with %d commits before it and %d witnessed", id, r, w.Elapsed()-began, commits, w.store.Witnessed)
				}
			})
		})
		w.Run(10 * time.Millisecond)
	}
	if busy := time.Duration(w.store.Awaited) * eachRequest; busy > burst/4 {
		t.Errorf("the witnesses wrote for %v of %v", busy, burst)
	}
	if w.Run(time.Second); waiting > 0 {
		t.Errorf("%d changes got no reply", waiting)
	}
}

func TestACityThatStartsWithFewOfItsStationsTakesQueries(t *testing.T) {
	long.Waits(t, "the witnesses change")
	r := newRealCluster(t, 7, func(c *Config) { c.BootstrapAfter = 0 })
	r.startListener(view.Node{Name: "merger-0", Role: view.Merger})
	r.startListener(view.Node{Name: "merger-1", Role: view.Merger})
	for id := range city.StationID(3) {
		r.startStation(id)
	}
	r.awaitPut("with three coordinators")
	r.stops[r.leader()]()
	r.awaitPut("with two")
}

func TestAJointPanelNeedsMostOfBothItsParts(t *testing.T) {
	for _, replies := range [][]string{{"c", "d", "e", "stranger", "a"}, {"a", "b", "c", "stranger", "d"}} {
		w, result := NewWitnesses(nil, testCity(t, 3)), make(chan wire.WitnessReply, 1)
		w.use(quorum.Panel{Stations: []string{"a", "b", "c"}, Next: []string{"c", "d", "e"}})
		w.begin(&wire.WitnessRequest{}, result)
		for i, name := range replies {
			if w.observe(name, &wire.WitnessReply{Granted: true}); (len(result) > 0) != (i == len(replies)-1) {
				t.Errorf("after the replies of %v, there are %d results", replies[:i+1], len(result))
			}
		}
	}
}

func TestALateWitnessThatKnowsMoreIsStillHeard(t *testing.T) {
	w, result := NewWitnesses(nil, testCity(t, 3)), make(chan wire.WitnessReply, 1)
	w.begin(&wire.WitnessRequest{}, result)
	for i, number := range []uint64{1, 1, 2} {
		w.observe(city.StationID(i).Name(), &wire.WitnessReply{Granted: true, Record: wire.WitnessRecord{InSync: wire.InSyncSet{Number: number}}})
	}
	if got := (<-result).Record.InSync; got.Number != 2 {
		t.Errorf("the result is %+v", got)
	}
}

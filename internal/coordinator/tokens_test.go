package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func TestATokensQueriesNeverCostMoreThanItsLimitUnderAnyLeader(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.expect(nil, control.Request{WriteRecord: &control.RecordWrite{Key: "token/t", Value: []byte(`{"name": "t", "limits": {"query_cost": 10}}`)}})
	put := func(owner string, cost int, ids ...string) (made int) {
		var queries []view.Query
		for _, id := range ids {
			q := testQuery(id)
			q.Owner, q.Cost = owner, cost
			queries = append(queries, q)
		}
		for _, p := range w.put(queries...) {
			if p.Failure == nil {
				made++
			} else if !errors.Is(p.Failure, control.ErrOverLimit) {
				t.Error(p.Failure)
			}
		}
		return made
	}
	inOneBatch := put("t", 4, "a", "b", "c")
	w.kill("coordinator-0")
	w.elect("coordinator-1")
	w.Run(2 * time.Second)
	got := [...]int{inOneBatch, put("t", 4, "c"), put("t", 4, "a"), put("", 1000, "the root's")}
	if want := [...]int{2, 0, 1, 1}; got != want {
		t.Errorf("made %v, want %v", got, want)
	}
	if w.remove("a"); put("t", 6, "c", "d") != 1 {
		t.Error("deleting a query did not free exactly its cost")
	}
}

func TestANodeCannotTakeAnotherRoleThanItsNameSays(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.start(view.Node{Name: "station-99", Role: view.Merger}, "")
	w.Run(3 * time.Second)
	if n, joined := w.view().Nodes["station-99"]; joined {
		t.Errorf("it joined as a %s", n.Role)
	}
}

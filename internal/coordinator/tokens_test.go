package coordinator

import (
	"errors"
	"fmt"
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
	w.remove("a")
	if put("t", 6, "c", "d") != 1 {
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

func TestTheLargeRowsOfAllTokensAreLimitedTogetherAndSmallOnesPass(t *testing.T) {
	w := bootstrappedCluster(t, 3)
	query := func(i, bytes int) view.Query {
		q := testQuery(fmt.Sprint(i))
		q.Owner, q.Request = fmt.Sprint("token-", i), make([]byte, bytes)
		return q
	}
	made := 0
	for ; w.put(query(made, 1e6))[0].Failure == nil; made++ {
		w.remove(fmt.Sprint(made))
		if made == 300 {
			t.Fatal("300 MB were written at once")
		}
	}
	w.expect(control.ErrOverLimit, control.Request{WriteRecord: &control.RecordWrite{Key: "rule/large", Value: make([]byte, 1_040_000)}})
	if failure := w.put(query(made, 100))[0].Failure; failure != nil {
		t.Errorf("a small query: %v", failure)
	}
	w.Run(time.Second)
	if failure := w.put(query(made+1, 1e6))[0].Failure; failure != nil {
		t.Errorf("a second later: %v", failure)
	}
}

func TestOneRequestMakesManyOfTheRootsQueriesCheaper(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	queries := testQueries("q", 40)
	for i := range queries {
		queries[i].Cost = 15
	}
	for i, put := range w.put(queries...) {
		queries[i].Cost, queries[i].Request = 13, []byte("a shorter window")
		queries[i].Changed = &view.Change{Replaces: put.Key, FirstKey: put.Key}
	}
	for _, put := range w.put(queries...) {
		if put.Failure != nil {
			t.Fatal(put.Failure)
		}
	}
}

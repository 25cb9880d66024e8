package httpapi

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
)

// deleteAndPutBack deletes a query after a backup of the store, puts that back, and returns what is listed of the query.
func (r *harness) deleteAndPutBack(id string) []api.DeletedQuery {
	ctx, backup := r.t.Context(), r.files.Files()
	r.must(r.client(0).DeleteQuery(ctx, id))
	await(func() bool { return len(r.files.Files()) > len(backup) })
	r.files.Lose()
	for name, data := range backup {
		r.must(r.files.Write(ctx, name, data))
	}
	deleted, err := r.client(0).DeletedQueries(ctx, id)
	r.must(err)
	return deleted
}

func TestAQueryThatWasDeletedSinceTheStoresBackupIsListedOnceThatIsPutBack(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	q := someQuery()
	q.MinCount = 7
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", q)))
	r.must(r.client(0).ImportHistory(ctx, twoBins("a")))
	deleted := r.deleteAndPutBack("a")
	if len(deleted) != 1 || deleted[0].MinCount != 7 {
		t.Fatalf("the store has its bins, and lists %v", deleted)
	}
	r.send(answer.Answer{End: testStart + 10}) // time passes
	r.must(r.client(0).RemoveHistory(ctx, "a", deleted[0].Generation))
	if deleted, err := r.client(0).DeletedQueries(ctx, "a"); len(deleted) > 0 || err != nil || len(r.files.Files()) != 1 {
		t.Errorf("after its removal there are %d files, and it lists %v (%v)", len(r.files.Files()), deleted, err)
	}
}

func TestAQueryIsEnrolledWithoutAnImport(t *testing.T) {
	r := newHarness(t, 1)
	r.must(errorOf(r.client(0).PutQuery(t.Context(), "a", someQuery())))
	go newHistoryHandlers(t.Context(), r.gateways[0].backend, Options{History: &r.files}).keepEnrolling(time.Millisecond)
	await(func() bool {
		for name := range r.files.Files() {
			if strings.Contains(name, "_standing") {
				return true
			}
		}
		return false
	})
	if deleted := r.deleteAndPutBack("a"); len(deleted) != 1 {
		t.Errorf("it lists %v", deleted)
	}
}

func TestAQueryThatGotBinsJustBeforeTheStoresBackupIsListedOnceThatIsPutBack(t *testing.T) {
	known.Bug(t, "a-store-that-is-put-back-forgets-a-deleted-query")
	r, ctx := newHarness(t, 1), t.Context()
	q, err := r.client(0).PutQuery(ctx, "a", someQuery())
	r.must(err)
	backfilled := history.Bin{Query: "a", Generation: q.FirstGeneration, StartMS: hourAgo, Seconds: 300, Observed: 1}
	r.must((&history.History{Store: &r.files, Cluster: "test"}).Write(ctx, []history.Bin{backfilled}))
	if deleted := r.deleteAndPutBack("a"); len(deleted) != 1 {
		t.Errorf("the store has its bins, and lists %v", deleted)
	}
}

func TestChangesOfAQueryDoNotPileUpInTheRoster(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	records := func(id string) (n int) {
		for name, data := range r.files.Files() {
			if strings.Contains(name, "_standing") {
				n += strings.Count(string(data), `"id":"`+id+`"`)
			}
		}
		return n
	}
	go newHistoryHandlers(ctx, r.gateways[0].backend, Options{History: &r.files}).keepEnrolling(time.Millisecond)
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
	await(func() bool { return records("a") > 0 })
	r.must(errorOf(r.client(0).ChangeQuery(ctx, "a", api.Change{Name: new("renamed")})))
	r.must(errorOf(r.client(0).PutQuery(ctx, "b", someQuery())))
	await(func() bool { return records("b") > 0 })
	if n := records("a"); n != 1 {
		t.Errorf("it has %d records", n)
	}
}

// putOld registers a query as if that had been an hour ago.
func (r *harness) putOld(id string) view.Query {
	r.must(errorOf(r.client(0).PutQuery(r.t.Context(), id, someQuery())))
	r.mu.Lock()
	q := *r.view.Queries[id]
	q.Key, q.Created = q.Key+1, hourAgo
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{id: &q}}})
	r.mu.Unlock()
	r.send(answer.Answer{End: testStart + 10}) // so that the gateway knows the time
	return q
}

func (r *harness) unmended() (all []history.Unmended) {
	r.must((&history.History{Store: &r.files, Cluster: "test"}).EachUnmended(r.t.Context(), 0, 0, func(some []history.Unmended) error {
		all = append(all, some...)
		return nil
	}))
	return all
}

func TestADeletedQueryIsKeptWholeForMendingIfThereIsAnArchive(t *testing.T) {
	r := newArchivingHarness(t)
	q := r.putOld("q")
	r.must(r.client(0).DeleteQuery(t.Context(), "q"))
	await(func() bool { return len(r.unmended()) > 0 })
	if kept := r.unmended(); len(kept) != 1 || len(kept[0].Area) == 0 || kept[0].End <= q.FirstBin(300) {
		t.Errorf("the store has %+v", kept)
	}
}

func TestAQueryThatIsDeletedWhileTheStoreFailsIsKeptForMendingThoughItsGatewayStops(t *testing.T) {
	known.Bug(t, "a-deleted-querys-holes-were-not-mended")
	r := newHarness(t, 0)
	var fails atomic.Bool
	r.files.SetBefore(func(string, string) error {
		if fails.Load() {
			return errors.New("the store fails")
		}
		return nil
	})
	r.view.Cluster.First, r.view.Cluster.Archive = testStart-10, view.Archive{Days: 2, Before: testStart - 10}
	old := r.start()
	r.putOld("q")
	r.must(r.client(0).ImportHistory(t.Context(), twoBins("q"))) // which enrols it
	fails.Store(true)
	r.must(r.client(0).DeleteQuery(t.Context(), "q"))
	old.stop()
	fails.Store(false)
	r.start()
	listed, err := r.client(1).DeletedQueries(t.Context(), "q")
	if r.must(err); len(r.unmended()) != 1 {
		t.Errorf("%d deleted queries are listed, and %d are kept for mending", len(listed), len(r.unmended()))
	}
}

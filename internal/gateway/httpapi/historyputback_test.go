package httpapi

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/view"
)

// deleteAndPutBack deletes a query after a backup of the store, puts that back, and returns what is listed of the query.
func (r *harness) deleteAndPutBack(id string) []api.DeletedQuery {
	ctx, backup := r.t.Context(), r.files.Files()
	r.must(r.client(0).DeleteQuery(ctx, id))
	r.release()
	r.files.Lose()
	for name, data := range backup {
		r.must(r.files.Write(ctx, name, data))
	}
	deleted, err := r.client(0).DeletedQueries(ctx, id)
	r.must(err)
	return deleted
}

// release has mergers report all bins as stored, and waits until no deleted query has a row.
func (r *harness) release() {
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.Recorded = testStart + 3600
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	await(func() bool { return r.rowsOfDeleted() == 0 })
	r.must(r.gateways[len(r.gateways)-1].catchUp(r.t.Context()))
}

func (r *harness) rowsOfDeleted() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.view.Deleted)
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
	if deleted, err := r.client(0).DeletedQueries(ctx, "a"); len(deleted) > 0 || err != nil || len(r.filesOfHistory()) != 1 {
		t.Errorf("after its removal there are %d files, and it lists %v (%v)", len(r.filesOfHistory()), deleted, err)
	}
}

// The backup may be taken after any write.
func TestAQueryThatGotBinsJustBeforeTheStoresBackupIsListedOnceThatIsPutBack(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	var undefined atomic.Int64
	var written atomic.Bool
	r.files.SetBefore(func(call, name string) error {
		if call == "write" && strings.HasSuffix(name, ".parquet") {
			defined, err := (&history.History{Store: &r.files, Cluster: "test"}).Defined(ctx)
			written.Store(true)
			if err != nil || len(defined) == 0 {
				undefined.Add(1)
			}
		}
		return nil
	})
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
	r.must(r.client(0).ImportHistory(ctx, twoBins("a")))
	r.files.SetBefore(nil)
	if deleted := r.deleteAndPutBack("a"); len(deleted) != 1 || !written.Load() || undefined.Load() > 0 {
		t.Errorf("%d files of bins came before the definition, and the store lists %v", undefined.Load(), deleted)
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

func (r *harness) keptForMending() (all []view.Deleted) {
	r.must((&history.History{Store: &r.files, Cluster: "test"}).EachDeleted(r.t.Context(), 0, 0, func(some []view.Deleted) error {
		all = append(all, some...)
		return nil
	}))
	return all
}

func TestADeletedQueryIsKeptWholeForMendingAndKeepsItsRowUntilItsBinsAreStored(t *testing.T) {
	r := newArchivingHarness(t)
	q := r.putOld("q")
	r.must(r.client(0).DeleteQuery(t.Context(), "q"))
	await(func() bool { return len(r.keptForMending()) > 0 })
	if kept := r.keptForMending(); len(kept) != 1 || len(kept[0].Area) == 0 || kept[0].End(r.view.City) <= q.FirstBin(300) || r.rowsOfDeleted() != 1 {
		t.Errorf("the store has %+v, and %d rows are left", kept, r.rowsOfDeleted())
	}
	r.files.Lose()
	r.release()
	if len(r.keptForMending()) != 1 || r.rowsOfDeleted() != 0 {
		t.Errorf("a store that was emptied has %d definitions, and %d rows are left", len(r.keptForMending()), r.rowsOfDeleted())
	}
}

func TestAHistoryThatIsRemovedWhileItsQueryHasARowIsNotListedAgain(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	q := r.putOld("q")
	r.must(r.client(0).DeleteQuery(ctx, "q"))
	r.send(answer.Answer{End: testStart + 30}) // time passes
	r.must(r.client(0).RemoveHistory(ctx, "q", q.Key))
	for range 2 {
		if deleted, err := r.client(0).DeletedQueries(ctx, ""); len(deleted) > 0 || err != nil {
			t.Errorf("with %d rows, it lists %v (%v)", r.rowsOfDeleted(), deleted, err)
		}
		r.release()
	}
}

func TestAQueryThatIsDeletedWhileTheStoreFailsIsKeptForMendingThoughItsGatewayStops(t *testing.T) {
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
	r.must(r.client(0).ImportHistory(t.Context(), twoBins("q")))
	fails.Store(true)
	r.must(r.client(0).DeleteQuery(t.Context(), "q"))
	old.stop()
	fails.Store(false)
	r.start()
	listed, err := r.client(1).DeletedQueries(t.Context(), "q")
	r.must(err)
	if len(r.keptForMending()) != 1 {
		t.Errorf("%d deleted queries are listed, and %d are kept for mending", len(listed), len(r.keptForMending()))
	}
}

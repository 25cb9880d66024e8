package httpapi

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// An older program's backup has the query without its tags, and takes it for the same.
func TestAQueryIsNotGivenTheHistoryOfAnotherFilter(t *testing.T) {
	for _, tags := range [][]string{nil, {"550"}} {
		r, ctx := newHarness(t, 1), t.Context()
		q := someQuery()
		q.Tags = []string{"550"}
		old, err := r.client(0).PutQuery(ctx, "route", q)
		r.must(err)
		r.must(r.client(0).DeleteQuery(ctx, "route"))
		q.Tags = tags
		r.must(errorOf(r.client(0).PutQuery(ctx, "route", q)))
		done, err := r.client(0).ContinueHistory(ctx, api.Continuation{Cluster: r.view.Cluster.ID, Replace: true, Queries: []api.ContinuedQuery{{Query: "route", Generation: old.Generation}}})
		r.must(err)
		if refused := len(done.Refused) == 1 && strings.Contains(done.Refused[0].Detail, "other tags"); refused != (tags == nil) || done.Queries != len(tags) {
			t.Errorf("with the tags %v: %+v", tags, done)
		}
	}
}

func TestAQueryIsNotGivenAHistoryThatWasRemoved(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	old, err := r.client(0).PutQuery(ctx, "a", someQuery())
	r.must(err)
	r.must(r.client(0).DeleteQuery(ctx, "a"))
	r.send(answer.Answer{End: testStart + 10}) // time passes
	r.must(r.client(0).RemoveHistory(ctx, "a", old.Generation))
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
	done, err := r.client(0).ContinueHistory(ctx, api.Continuation{Cluster: r.view.Cluster.ID, Replace: true, Queries: []api.ContinuedQuery{{Query: "a", Generation: old.Generation}}})
	if err != nil || done.Queries != 0 || len(done.Notes) != 1 || len(done.Refused) > 0 {
		t.Errorf("%+v (%v)", done, err)
	}
}

func TestAQueryThatIsRestoredLateRecordsFromTheEndOfTheMove(t *testing.T) {
	r, ctx := newMaskingHarness(t), t.Context()
	r.archiveOneReading("old", testStart-120, testStart-60)
	r.send(answer.Answer{End: testStart + 100})
	r.must(errorOf(r.client(0).ContinueHistory(ctx, api.Continuation{Cluster: "old"})))
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
	r.mu.Lock()
	q := *r.view.Queries["a"]
	q.Key, q.Created = q.Key+1, (testStart + 100).Millis()
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"a": &q}}})
	r.mu.Unlock()
	for _, moved := range []reading.Second{testStart + 50, testStart + 20} {
		done, err := r.client(0).ContinueHistory(ctx, api.Continuation{Cluster: "old", MovedMS: moved.Millis(), Replace: true, Queries: []api.ContinuedQuery{{Query: "a", Generation: 777}}})
		r.must(err)
		r.mu.Lock()
		since := r.view.Queries["a"].HistorySince()
		r.mu.Unlock()
		if done.Queries != 1 || reading.SecondOf(since) != moved {
			t.Errorf("with a move until %d it records after %d: %+v", moved, since, done)
		}
	}
}

func TestAQueryThatIsRestoredTwiceRecordsFromItsFirstCreation(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	// date gives the query a time of creation, which the harness does not, and returns since when it records.
	date := func(created reading.Second) int64 {
		r.mu.Lock()
		defer r.mu.Unlock()
		q := *r.view.Queries["a"]
		q.Created = created.Millis()
		if q.Changed != nil {
			q.Changed = &view.Change{Replaces: q.Changed.Replaces, FirstKey: q.FirstKey(), FirstCreated: q.Created}
		}
		r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{"a": &q}}})
		return q.HistorySince()
	}
	first, err := r.client(0).PutQuery(ctx, "a", someQuery())
	r.must(err)
	want := date(testStart - 10)
	for _, later := range []reading.Second{testStart + 10, testStart + 20} {
		r.must(r.client(0).DeleteQuery(ctx, "a"))
		r.send(answer.Answer{End: later})
		r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
		done, err := r.client(0).ContinueHistory(ctx, api.Continuation{Cluster: r.view.Cluster.ID, Replace: true, Queries: []api.ContinuedQuery{{Query: "a", Generation: first.Generation}}})
		r.must(err)
		if since := date(later); done.Queries != 1 || since != want {
			t.Errorf("restored at %d, it records from %d ms after its first creation: %+v", later, since-want, done)
		}
	}
}

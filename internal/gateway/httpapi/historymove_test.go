package httpapi

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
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

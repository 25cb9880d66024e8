package httpapi

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/known"
)

func TestAQueryThatWasDeletedSinceTheStoresBackupIsListedOnceThatIsPutBack(t *testing.T) {
	known.Bug(t, "a-store-that-is-put-back-forgets-a-deleted-query")
	r, ctx := newHarness(t, 1), t.Context()
	r.must(errorOf(r.client(0).PutQuery(ctx, "a", someQuery())))
	r.must(r.client(0).ImportHistory(ctx, twoBins("a")))
	backup := r.files.Files()
	r.must(r.client(0).DeleteQuery(ctx, "a"))
	await(func() bool { return len(r.files.Files()) > len(backup) })
	r.files.Lose()
	for name, data := range backup {
		r.must(r.files.Write(ctx, name, data))
	}
	if deleted, err := r.client(0).DeletedQueries(ctx, "a"); len(deleted) != 1 {
		t.Errorf("the store has its bins, and lists %v (%v)", deleted, err)
	}
}

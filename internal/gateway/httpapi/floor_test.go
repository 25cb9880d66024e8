package httpapi

import (
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

func TestOnlyAnOldQuerysMinCountMayBeAFloorAndStaysSoThroughAChange(t *testing.T) {
	r, q := newHarness(t, 1), someQuery()
	q.MinCount = 30
	for id, c := range map[string]struct {
		owner     string
		old, want bool
	}{"new": {"team", false, false}, "old": {"team", true, true}, "the root's": {"", true, false}} {
		r.must(errorOf(r.client(0).PutQuery(t.Context(), id, q)))
		r.mu.Lock()
		stored := *r.view.Queries[id]
		stored.Owner, stored.AsAsked = c.owner, stored.AsAsked && !c.old
		r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{id: &stored}}})
		r.mu.Unlock()
		if got, err := r.client(0).ChangeQuery(t.Context(), id, api.Change{Name: new("Quay")}); err != nil || got.MayBeFloor != c.want {
			t.Errorf("%s: got %+v, %v", id, got, err)
		}
	}
}

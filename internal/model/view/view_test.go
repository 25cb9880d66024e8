package view

import (
	"slices"
	"testing"
)

func TestASnapshotDropsWhatItDoesNotList(t *testing.T) {
	var v View
	v.Apply(&Update{Revision: 1, Queries: Changes[string, Query]{Put: map[string]Query{"a": {}, "b": {}, "c": {}}}})
	whole := &Update{Revision: 5, Queries: Changes[string, Query]{Put: map[string]Query{"b": {}}}}
	v.Apply(whole)
	if len(v.Queries) != 1 || !slices.Equal(whole.Queries.Drop, []string{"a", "c"}) {
		t.Fatalf("kept %v and dropped %v", v.Queries, whole.Queries.Drop)
	}
}

func TestALongGraceDoesNotUseUpThePatience(t *testing.T) {
	for _, c := range []struct{ patience, grace, want int64 }{
		{0, 500, 500}, {1000, 500, 1000}, {5000, 500, 5000}, {5000, 50, 5000}, {5000, 2000, 5000},
		{5000, 5000, 8000}, {5000, 30_000, 33_000}, {0, 30_000, 30_000}, {2000, 30_000, 31_500}, {35_000, 30_000, 35_000},
	} {
		if got := (&Query{Patience: c.patience}).Wait(c.grace); got != c.want {
			t.Errorf("%+v: waits %d ms", c, got)
		}
	}
}

package view

import (
	"slices"
	"testing"
)

func TestASnapshotDropsWhatItDoesNotList(t *testing.T) {
	var v View
	v.Apply(&Update{Revision: 1, Queries: Changes[string, *Query]{Put: map[string]*Query{"a": {}, "b": {}, "c": {}}}})
	whole := &Update{Revision: 5, Queries: Changes[string, *Query]{Put: map[string]*Query{"b": {}}}}
	v.Apply(whole)
	if len(v.Queries) != 1 || !slices.Equal(whole.Queries.Drop, []string{"a", "c"}) {
		t.Fatalf("kept %v and dropped %v", v.Queries, whole.Queries.Drop)
	}
}

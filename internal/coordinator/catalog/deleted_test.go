package catalog

import (
	"fmt"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
)

func TestACommitThatIsCutShortDeletesNoQueryWithoutItsRow(t *testing.T) {
	stored, _ := state.Load(nil)
	b := stored.NewBatch()
	var queries []*view.Query
	for i := range 20 { // Each takes a segment.
		queries = append(queries, &view.Query{ID: fmt.Sprint(i), Key: uint64(1 + i), Request: make([]byte, 200<<10)})
		b.Queries.Put(queries[i])
	}
	before := b.Rows()
	if err := stored.Apply(b); err != nil {
		t.Fatal(err)
	}
	b = stored.NewBatch()
	for _, q := range queries {
		drop(b, q, 1000)
	}
	rows := b.Rows()
	for n := 1; n <= len(rows); n++ {
		cut, err := state.Load(append(before[1:len(before):len(before)], rows[:n]...))
		if err != nil {
			t.Fatal(err)
		}
		for _, q := range queries {
			if cut.Queries.Peek(q.ID) == nil && cut.Queries.Peek(view.Deleted{Query: q, AtMS: 1000}.RowID()) == nil {
				t.Fatalf("after %d rows, nothing is left of query %s", n, q.ID)
			}
		}
		if n == len(rows) && cut.Queries.Len() != 0 {
			t.Errorf("%d queries stand", cut.Queries.Len())
		}
	}
}

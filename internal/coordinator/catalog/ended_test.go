package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/ended"
	"github.com/gridline/gridline/internal/model/view"
)

func TestTheNewestEndedQueriesAreKeptThroughChangesOfLeader(t *testing.T) {
	const perCommit, total = 3000, 45_000
	stored, _ := state.Load(nil)
	for first := 1; first <= total; first += perCommit {
		var l endedLog
		l.applyView(stored.View.Snapshot())
		b := stored.NewBatch()
		for key := first; key < first+perCommit; key++ {
			l.note(b, &view.Query{ID: fmt.Sprint(key), Key: uint64(key)}, nil, 0)
		}
		if err := stored.Apply(b); err != nil {
			t.Fatal(err)
		}
		l.applyView(&b.Update)
		if len(l.records) != len(stored.View.Records) {
			t.Fatalf("the leader counts %d of %d records", len(l.records), len(stored.View.Records))
		}
	}
	var kept []ended.Query
	for _, key := range ended.KeysOf(stored.View.Records) {
		kept = append(kept, ended.Decode(stored.View.Records[key])...)
	}
	if n := len(kept); n < maxEnded || n > maxEnded+2*perCommit || kept[0].Key != uint64(total-n+1) || kept[n-1].Key != total {
		t.Errorf("%d are kept, from %d to %d", n, kept[0].Key, kept[n-1].Key)
	}
}

func TestACommitThatIsCutShortDeletesNoQueryWithoutItsRecord(t *testing.T) {
	stored, _ := state.Load(nil)
	b := stored.NewBatch()
	new(endedLog).note(b, &view.Query{ID: "q", Key: 1}, nil, 0)
	b.Queries.Drop("q")
	rows := b.Rows()
	place := func(kind string) int {
		return slices.IndexFunc(rows, func(r etcd.Row) bool { return strings.HasPrefix(r.Key, kind) })
	}
	if record, deletion := place("record/"+ended.RecordPrefix), place(querylog.Prefix); len(rows) != 3 || record != 1 || deletion != 2 {
		t.Errorf("of %d rows, the record is number %d and the deletion %d", len(rows), record, deletion)
	}
}

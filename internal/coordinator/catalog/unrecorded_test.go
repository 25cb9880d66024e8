package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/coordinator/querylog"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/unrecorded"
	"github.com/gridline/gridline/internal/model/view"
)

func TestDeletedQueriesAreKeptWithinTheirRoomUntilHistoryHasTheirBins(t *testing.T) {
	const end, perCommit = 600, 1000
	stored, _ := state.Load(nil)
	commit := func(change func(*unrecordedLog, *state.Batch)) {
		var l unrecordedLog // of a new leader
		l.applyView(stored.View.Snapshot())
		b := stored.NewBatch()
		change(&l, b)
		if err := stored.Apply(b); err != nil {
			t.Fatal(err)
		}
	}
	kept := func() (queries int) {
		for _, record := range stored.View.Records {
			queries += len(unrecorded.Decode(record))
		}
		return queries
	}
	entry := unrecorded.Encode(&view.Query{ID: fmt.Sprintf("%01000d", 0), Key: 1})
	taken := 0
	for room := true; room && taken*len(entry) <= maxUnrecordedBytes; {
		commit(func(l *unrecordedLog, b *state.Batch) {
			if room = l.add(b, end, slices.Repeat([][]byte{entry}, perCommit)); room {
				taken += perCommit
			}
		})
	}
	commit(func(l *unrecordedLog, b *state.Batch) { l.dropUpTo(b, end-1) })
	if bytes := taken * len(entry); kept() != taken || bytes > maxUnrecordedBytes || bytes < maxUnrecordedBytes*9/10 {
		t.Errorf("%d of %d queries are kept, which have %d bytes", kept(), taken, bytes)
	}
	for range 3 {
		commit(func(l *unrecordedLog, b *state.Batch) { l.dropUpTo(b, end) })
	}
	if kept() > 0 {
		t.Errorf("%d queries are left", kept())
	}
}

func TestACommitThatIsCutShortDeletesNoQueryWhoseBinsThenCannotBeMade(t *testing.T) {
	stored, _ := state.Load(nil)
	b := stored.NewBatch()
	new(unrecordedLog).add(b, 60, [][]byte{unrecorded.Encode(&view.Query{ID: "q", Key: 1})})
	b.Queries.Drop("q")
	rows := b.Rows()
	isRecord := func(r etcd.Row) bool { return unrecorded.IsRecord(strings.TrimPrefix(r.Key, "record/")) }
	if len(rows) != 3 || !isRecord(rows[1]) || !strings.HasPrefix(rows[2].Key, querylog.Prefix) {
		t.Errorf("the rows are %v", rows)
	}
}

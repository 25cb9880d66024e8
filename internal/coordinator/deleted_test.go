package coordinator

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

func (w *simCluster) deletedAt(name string) []view.Deleted {
	w.Run(2 * time.Second)
	return slices.Collect(maps.Values(w.hosts[name].attached.View().Deleted))
}

func TestADeletedQueryKeepsAHiddenRowThroughFailoversUntilItIsReleased(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.Run(5 * time.Second)
	plain := testQuery("plain")
	plain.NoHistory = true
	key := w.put(testQuery("a"), plain)[0].Key
	w.remove("a")
	w.remove("plain")
	w.put(testQuery("a"))
	w.elect("coordinator-1")
	for _, name := range []string{"merger-0", "gateway-0"} {
		if deleted := w.deletedAt(name); len(deleted) != 1 || deleted[0].ID != "a" || deleted[0].Key != key || len(deleted[0].Area) == 0 {
			t.Fatalf("%s has %+v", name, deleted)
		}
	}
	row := w.deletedAt("gateway-0")[0].RowID()
	w.expect(control.ErrNotFound, control.Request{GetQuery: &row})
	w.expect(nil, control.Request{DeleteQueries: []control.QueryRef{{ID: row, Key: key}}})
	if status := w.expect(nil, control.Request{Status: true}).Status; status.Queries != 1 || len(w.deletedAt("gateway-0")) != 1 {
		t.Errorf("the status has %d queries, or a user has removed the row", status.Queries)
	}
	w.expect(nil, control.Request{ReleaseDeleted: []string{row, "a"}})
	if len(w.deletedAt("merger-0"))+len(w.deletedAt("gateway-0")) > 0 || len(w.queries()) != 1 {
		t.Errorf("the row is left, or a query was released in its place")
	}
}

func TestDeletedQueriesCountAgainstAdmissionAndNoDeletionIsRefused(t *testing.T) {
	w := bootstrappedCluster(t, 6)
	w.gatewayMemory = 100_000
	w.Run(5 * time.Second)
	q := testQuery("q")
	q.Kept = 10_000
	made, refusal := 0, (*control.Failure)(nil)
	for ; refusal == nil && made < 1000; made++ {
		refusal = w.put(q)[0].Failure
		w.remove("q")
	}
	if refusal == nil || made < 100 || !strings.Contains(refusal.Detail, "deleted queries count") {
		t.Fatalf("after %d queries have come and gone: %v", made, refusal)
	}
	var rows []string
	for _, d := range w.deletedAt("gateway-0") {
		rows = append(rows, d.RowID())
	}
	w.expect(nil, control.Request{ReleaseDeleted: rows})
	if refusal := w.put(q)[0].Failure; refusal != nil {
		t.Error(refusal)
	}
}

// The row is from the store of a killed cluster of 0.9.0, whose query "pending" was deleted while its mergers were down.
func TestADeletedQueryThatWasKeptInARecordGetsARowBeforeItsFramesAreReleased(t *testing.T) {
	var old struct {
		Key        string
		Value      []byte
		EndMS      int64 `json:"end_ms"`
		Generation uint64
	}
	text, err := os.ReadFile("testdata/unrecorded-0.9.0.json")
	if err == nil {
		err = json.Unmarshal(text, &old)
	}
	if err != nil {
		t.Fatal(err)
	}
	w, _ := runWithoutArchive(t)
	w.put(testQuery("a"))
	_, skip := binary.Uvarint(old.Value) // its revision in that cluster
	row := etcd.Row{Key: old.Key, Value: append(binary.AppendUvarint(nil, uint64(w.view().Revision)), old.Value[skip:]...)}
	must(w, w.term.Commit([]etcd.Row{row}))
	hold, present := w.view().Cluster.Recorded, w.Second()
	w.hosts["merger-0"].role.written = wire.Written{Recorded: present, OthersRecorded: present, Counted: w.query("a").Key}
	w.elect("coordinator-1")
	w.Run(10 * time.Second)
	deleted := w.deletedAt("gateway-0")
	if len(deleted) != 1 || deleted[0].ID != "pending" || deleted[0].Key != old.Generation || len(deleted[0].Area) == 0 || deleted[0].End(w.view().City).Millis() != old.EndMS {
		t.Errorf("the rows are %+v", deleted)
	}
	if _, left := w.view().Records[strings.TrimPrefix(old.Key, "record/")]; left || w.view().Cluster.Recorded != hold {
		t.Errorf("the record is left (%v), or a merger that had not heard of the row has moved the hold by %d s", left, w.view().Cluster.Recorded-hold)
	}
}

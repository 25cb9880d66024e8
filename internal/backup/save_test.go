package backup

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/version"
)

// backupAfter returns a backup from some hour, of a cluster in which some queries were made in turn.
func backupAfter(hour int64, queries ...string) *Backup {
	b := &Backup{Format: format, Cluster: "c", Taken: time.Unix(3600*hour, 0), Queries: map[string]api.Query{}}
	for i, id := range queries {
		b.Queries[id] = api.Query{}
		b.Audit = append(b.Audit, api.AuditEntry{Number: int64(i + 1), Action: "query.create", Subjects: []string{id}})
	}
	return b
}

func TestABackupReplacesOnlyOneThatItSupersedes(t *testing.T) {
	with := func(b *Backup, change func(*Backup)) *Backup { change(b); return b }
	for name, c := range map[string]struct {
		old, next *Backup
		keepsOld  bool
	}{
		"a later one":            {backupAfter(1, "a", "b"), backupAfter(2, "a", "b", "c"), false},
		"after a deletion":       {backupAfter(1, "a", "b"), with(backupAfter(2, "a", "b"), func(b *Backup) { delete(b.Queries, "b") }), false},
		"the same without a log": {backupAfter(1, "a"), with(backupAfter(2, "a"), func(b *Backup) { b.Audit = nil }), false},
		"after a snapshot":       {backupAfter(1, "a", "b"), backupAfter(2, "a"), true},
		"and further changes":    {backupAfter(1, "a", "b"), backupAfter(2, "a", "c", "d"), true},
		"one that took longer":   {backupAfter(2, "a", "b"), with(backupAfter(1, "a", "b"), func(b *Backup) { delete(b.Queries, "b") }), true},
		"another cluster's":      {backupAfter(1, "a"), with(backupAfter(2, "a"), func(b *Backup) { b.Cluster = "new" }), true},
		"a log that was cut":     {with(backupAfter(1, "a", "b"), func(b *Backup) { b.Audit, b.AuditCutShort = b.Audit[:1], true }), backupAfter(2, "a"), true},
	} {
		path := filepath.Join(t.TempDir(), "day.json")
		if _, err := c.old.Save(path); err != nil {
			t.Fatal(err)
		}
		before, _ := os.ReadFile(path)
		aside, err := c.next.Save(path)
		if kept, _ := os.ReadFile(aside); err != nil || (string(kept) == string(before)) != c.keepsOld {
			t.Errorf("%s: the old backup is in %q (%v)", name, aside, err)
		}
	}
}

func TestAClusterThatIsNewerThanTheProgramIsNotBackedUp(t *testing.T) {
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(api.ClusterStatus{Cluster: "c", Leader: "leader", ClusterVersion: int(version.Program.Newest) + 1})
	}))
	defer server.Close()
	c, err := client.New(client.Options{API: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := Take(t.Context(), c); err == nil || !strings.Contains(err.Error(), "own release") {
		t.Errorf("the backup ends with %v", err)
	}
}

package client

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestOnlyARestoredRuleNamesItsBackup(t *testing.T) {
	named := make(chan []string, 1)
	gateway := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			named <- r.URL.Query()["backup_ms"]
		}
		fmt.Fprint(w, "{}")
	}))
	defer gateway.Close()
	c, _ := New(Options{API: []string{gateway.URL}})
	for backupMS, want := range map[int64][]string{0: nil, 7: {"7"}} {
		if _, err := c.PutRuleWith(t.Context(), "jam", api.Rule{}, RuleOptions{BackupMS: backupMS}); err != nil {
			t.Fatal(err)
		}
		if got := <-named; !slices.Equal(got, want) {
			t.Errorf("backup_ms is %q, and should be %q", got, want)
		}
	}
}

package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// backUpAndRestore uses a cluster that has one mask, and no queries. Its adoptions leave out the masks that they are given, and some more.
func backUpAndRestore(t *testing.T, more ...api.Omission) Result {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = struct{}{}
		switch r.URL.Path {
		case "/v1/status":
			reply = api.ClusterStatus{Cluster: "new", Leader: "leader", Masked: []api.Span{{FromMS: 5000, ToMS: 9000}}}
		case "/v1/graces":
			reply = map[string][]api.Grace{"graces": {{GraceMS: 500}}}
		case "/v1/history/adopt":
			var asked api.Adoption
			json.NewDecoder(r.Body).Decode(&asked)
			done := api.Adopted{LeftOut: more}
			for _, mask := range asked.Masked {
				done.LeftOut.Add(api.Omission{Reason: api.OmittedMasked, Span: mask, Readings: 7})
			}
			reply = done
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(reply)
	}))
	defer server.Close()
	c, err := client.New(client.Options{API: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	b, err := Take(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	b.Cluster = "old"
	result, err := b.Restore(t.Context(), c, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestARestoreFailsIfItLeavesOutReadingsThatNobodyHasMasked(t *testing.T) {
	const masked = "masks: 7 archived readings between 1970-01-01T00:00:05Z and 1970-01-01T00:00:09Z"
	if r := backUpAndRestore(t); len(r.Refused) > 0 || !strings.Contains(fmt.Sprint(r.Adopted.Notes), masked) {
		t.Errorf("with only a mask: %+v", r)
	}
	r := backUpAndRestore(t, api.Omission{Reason: api.OmittedOverlap, Readings: 30})
	if len(r.Refused) != 1 || !strings.Contains(r.Refused[0], "30 archived readings") || !strings.Contains(r.Refused[0], "Keep the folder old") {
		t.Errorf("with clusters that overlap: %+v", r)
	}
}

package backup

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

// backUpAndRestore uses a cluster that has one mask, one ban until it is backed up, and no queries. The continuation must be given that mask.
func backUpAndRestore(t *testing.T, folders ...api.EarlierFolder) Result {
	masks := []api.Mask{{Group: 3, Span: api.Span{FromMS: 5000, ToMS: 9000}}}
	var backedUp atomic.Bool
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var reply any = struct{}{}
		switch r.URL.Path {
		case "/v1/status":
			reply = api.ClusterStatus{Cluster: "new", Leader: "leader", Masks: masks, Nodes: []api.NodeStatus{{Name: "station-7", Banned: !backedUp.Load()}}}
		case "/v1/graces":
			reply = map[string][]api.Grace{"graces": {{GraceMS: 500}}}
		case "/v1/history/continue":
			var asked api.Continuation
			if err := json.NewDecoder(r.Body).Decode(&asked); err != nil || !slices.Equal(asked.Masks, masks) {
				t.Errorf("the continuation is %+v (%v)", asked, err)
			}
			reply = api.Continued{Folders: folders}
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
	backedUp.Store(true)
	result, err := b.Restore(t.Context(), c, Options{})
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestARestoreFailsIfItLeavesTheArchiveBehind(t *testing.T) {
	if r := backUpAndRestore(t, api.EarlierFolder{Cluster: "old"}); len(r.Refused) > 0 || len(r.History.Folders) != 1 {
		t.Errorf("with the same city: %+v", r)
	}
	if r := backUpAndRestore(t, api.EarlierFolder{Cluster: "old", OtherCity: true}); len(r.Refused) != 1 || !strings.Contains(r.Refused[0], "folder old") {
		t.Errorf("with another city: %+v", r)
	}
}

func TestANewClusterTakesOverTheBans(t *testing.T) {
	if r := backUpAndRestore(t); !strings.Contains(fmt.Sprint(r.Notes), "station-7 is banned") {
		t.Errorf("%+v", r)
	}
}

func TestItsOwnClusterGetsTheMasksThatItLacksAndIsToldOfTheBans(t *testing.T) {
	kept, lost := api.Mask{Group: 3, Span: api.Span{FromMS: 5000, ToMS: 9000}}, api.Mask{Group: 4, Span: api.Span{FromMS: 5000, ToMS: 9000}}
	changes := make(chan string, 10)
	server := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			changes <- r.URL.Path
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(api.ClusterStatus{Cluster: "own", Leader: "leader", Masks: []api.Mask{kept}})
	}))
	defer server.Close()
	c, err := client.New(client.Options{API: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	b := Backup{Cluster: "own", Masks: []api.Mask{kept, lost}, Banned: []string{"station-7"}}
	r, err := b.Restore(t.Context(), c, Options{NoHistory: true})
	if notes := fmt.Sprint(r.Notes); err != nil || !strings.Contains(notes, "gridline mask 4 ") || !strings.Contains(notes, "gridline ban station-7") {
		t.Errorf("%+v (%v)", r, err)
	}
	if len(changes) != 1 || <-changes != "/v1/groups/4/mask" {
		t.Error("it has not set just the mask that was lost")
	}
}

func TestABackupSaysHowFarHistoryMustBeWrittenForAMove(t *testing.T) {
	for _, c := range []struct{ created, lastReading, now, want int64 }{
		{10, 3100, 3520, 3600}, {10, 3519, 3520, 3300}, {10, 0, 3520, 3300}, {10, 3100, 9100, 9000}, {3050, 3100, 3520, 0},
	} {
		s := api.ClusterStatus{TimeMS: 1000 * c.now, LastReadingMS: 1000 * c.lastReading, LateS: 120, Graces: []api.Grace{{GraceMS: 500}}}
		if got := mustBeWritten(&s, []api.Registered{{CreatedMS: 1000 * c.created}}, 300); int64(got) != c.want {
			t.Errorf("%+v: it says %d", c, got)
		}
	}
}

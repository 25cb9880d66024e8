package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestARequestThatRunsLateIsMeantForTheRevisionAtWhichItWasMade(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	var runLate func()
	freezing := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			r.gateways[0].web.Config.Handler.ServeHTTP(w, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		r.mu.Lock()
		defer r.mu.Unlock()
		runLate = func() { r.request(request.Method, request.RequestURI, string(body), "Authorization", "Bearer root") }
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	defer freezing.Close()
	c, err := client.New(client.Options{API: []string{freezing.URL}, Token: "root"})
	r.must(err)
	defer c.Close()

	root, grant := r.as("root"), api.Grant{Rights: []string{api.RightRead}}
	rule := func(id string, mps float64) api.Rule { return api.Rule{Query: id, Mean: true, BelowMPS: &mps} }
	for id, giveUp := range map[string]func(id string){
		"put":     func(id string) { c.PutQuery(ctx, id, someQuery()) },
		"change":  func(id string) { c.ChangeQuery(ctx, id, api.Change{Name: &id}) },
		"delete":  func(id string) { c.DeleteQuery(ctx, id) },
		"edit":    func(id string) { c.DeleteQueries(ctx, []string{id}) },
		"replace": func(id string) { c.ReplaceRule(ctx, id, rule(id, 2)) },
		"remove":  func(id string) { c.DeleteRule(ctx, id) },
		"revoke":  func(id string) { c.RevokeToken(ctx, id) },
		"undrain": func(id string) { c.Undrain(ctx, id) },
		"unban":   func(id string) { c.Unban(ctx, id) },
		"unmask":  func(string) { c.Unmask(ctx, 0, 1000, 2000) },
	} {
		r.mu.Lock()
		before, seen := r.view.Revision, int64(0)
		r.mu.Unlock()
		giveUp(id)
		_, err := root.PutQuery(ctx, id, someQuery())
		r.must(err)
		_, err = root.PutRule(ctx, id, rule(id, 1))
		r.must(err)
		_, err = root.CreateToken(ctx, id, grant)
		r.must(err)
		r.catchUp()
		r.mu.Lock()
		r.arriving = func(in *control.Request) {
			if w := in.WriteRecord; in.Writes() && (w == nil || w.Key == control.RulePrefix+id || w.Key == access.RecordPrefix+id) {
				seen = in.Origin.Seen
			}
		}
		r.mu.Unlock()
		runLate()
		r.mu.Lock()
		if seen != before {
			t.Errorf("%s was made at revision %d, and the leader was told %d", id, before, seen)
		}
		r.mu.Unlock()
	}
}

func TestARequestThatNamesAGenerationLeavesANewerQueryAlone(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	c := r.client(0)
	old, err := c.PutQuery(ctx, "q", someQuery())
	r.must(err)
	r.must(c.DeleteQuery(ctx, "q"))
	r.add("q")
	edited, err := c.DeleteListed(ctx, []api.Registered{old})
	r.must(err)
	r.refused(edited.Err(), http.StatusConflict, "now another query's")
	for _, edit := range []api.Edit{{Put: []api.QueryWithID{withID("q", 5, 0)}}, {Change: []api.ChangeWithID{{ID: "q"}}}} {
		edit.GenerationOf = map[string]uint64{"q": old.Generation}
		edited, err := c.EditQueries(ctx, edit)
		r.must(err)
		r.refused(edited.Err(), http.StatusConflict, "now another query's")
	}
	for _, method := range []string{"PATCH", "DELETE"} {
		if reply := r.request(method, fmt.Sprint("/v1/queries/q?generation=", old.Generation), "{}"); reply.StatusCode != http.StatusConflict {
			t.Errorf("%s: %d %s", method, reply.StatusCode, r.text(reply))
		}
	}
}

func TestARuleWaitsLongerForALeaderThanAReadDoes(t *testing.T) {
	t.Parallel()
	r := newHarness(t, 1)
	r.add("q")
	r.mu.Lock() // which the leader needs to reply
	time.AfterFunc(catchUpTimeout+time.Second/2, r.mu.Unlock)
	if reply := r.request("PUT", "/v1/alerts/jam", `{"query": "q", "quantile": 0.5, "below_mps": 3}`); reply.StatusCode != http.StatusCreated {
		t.Errorf("%d %s", reply.StatusCode, r.text(reply))
	}
}

func TestARequestWithoutARevisionThatMayHaveLainThroughAPauseIsMeantForTheTimeBefore(t *testing.T) {
	const pause = 5 * time.Second
	r := newHarness(t, 1)
	h := r.gateways[0]
	run := func(ticks int) {
		for range ticks {
			h.Do(func(now node.Now) { h.Advance(now); h.later += 200 * time.Millisecond })
		}
	}
	var seen atomic.Int64
	r.mu.Lock()
	before := r.view.Revision
	r.arriving = func(in *control.Request) {
		if in.DeleteQueries != nil {
			seen.Store(in.Origin.Seen)
		}
	}
	r.mu.Unlock()
	deleteANewQuery := func() int64 {
		r.add("q")
		r.catchUp()
		r.request(http.MethodDelete, "/v1/queries/q", "")
		return seen.Load()
	}
	run(10)
	h.Do(func(node.Now) { h.later += pause })
	if got := deleteANewQuery(); got != before {
		t.Errorf("the pause began at revision %d, and the leader was told %d", before, got)
	}
	run(10)
	if deleteANewQuery() <= before {
		t.Error("a request that comes well after the pause is still meant for the time before it")
	}
}

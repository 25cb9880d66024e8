package httpapi

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/access"
)

func TestARuleThatIsReplacedDuringItsDeletionIsNotCalledDeleted(t *testing.T) {
	t.Parallel()
	r := newHarness(t, 1)
	r.add("q")
	_, err := r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0)})
	r.must(err)
	r.mu.Lock()
	r.arriving = func(in *control.Request) {
		if w := in.WriteRecord; w != nil && w.Key == control.RulePrefix+"jam" {
			r.swap(&control.RecordWrite{Key: w.Key, Old: w.Old, Value: append([]byte(" "), w.Old...)})
		}
	}
	r.mu.Unlock()
	if err := r.client(0).DeleteRule(t.Context(), "jam"); client.StatusOf(err) != http.StatusConflict {
		t.Errorf("the rule is still there, and the reply is %v", err)
	}
}

func TestTheLeaderIsToldWhoseWriteItIs(t *testing.T) {
	t.Parallel()
	r := newHarness(t, 0)
	r.root = access.DigestOf("the root's secret")
	record, _ := json.Marshal(access.Record{
		Token: api.Token{Name: "admin", Grant: api.Grant{Rights: []string{api.RightAdminister}}}, Digest: access.DigestOf("secret"),
	})
	r.swap(&control.RecordWrite{Key: access.RecordPrefix + "admin", Value: record})
	writers := make(chan control.Token, 1)
	r.arriving = func(in *control.Request) {
		if in.Writes() {
			writers <- in.Origin.Token
		}
	}
	r.start()
	if reply := r.request("PUT", "/v1/tokens/mine", `{"rights": ["read"]}`, "Authorization", "Bearer secret"); reply.StatusCode != http.StatusCreated {
		t.Fatal(r.text(reply))
	}
	if got := <-writers; got != (control.Token{Name: "admin", Digest: string(access.DigestOf("secret"))}) {
		t.Errorf("the write was made for %+v", got)
	}
}

func TestACollectionCannotRegisterAnIDThatNoPathCanName(t *testing.T) {
	t.Parallel()
	r := newHarness(t, 1)
	for id, want := range map[string]int{"/": http.StatusUnprocessableEntity, "a/b": http.StatusOK} {
		reply := r.request("POST", "/v1/queries", `{"quantiles": [0.5], "window_s": 1, "refresh_s": 1, "epsilon": 0, "areas": {"type": "FeatureCollection", "features": [
			{"type": "Feature", "id": "`+id+`", "geometry": {"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0, 0.01], [0, 0]]]}}]}}`)
		if text := r.text(reply); reply.StatusCode != want {
			t.Errorf("%q: status %d: %s", id, reply.StatusCode, text)
		}
	}
}

func TestAQueryThatIsAlreadyNamedSlashCanBeDeleted(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.mu.Lock()
	q := *r.view.Queries["q"]
	q.ID, q.Key = "/", q.Key+1
	r.commit(&view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{q.ID: &q}}})
	r.mu.Unlock()
	r.must(r.client(0).DeleteQuery(t.Context(), q.ID))
	if _, err := r.client(0).PutQuery(t.Context(), q.ID, someQuery()); err == nil {
		t.Error("it can be made again")
	}
}

func TestATokenThatMayMonitorFindsTheNodesAndReadsNothingElse(t *testing.T) {
	r := newHarnessWithTokens(t)
	token, err := r.as("root").CreateToken(t.Context(), "prometheus", api.Grant{Rights: []string{api.RightMonitor}})
	r.must(err)
	for path, want := range map[string]int{"/v1/targets": http.StatusOK, "/v1/metrics": http.StatusForbidden, "/v1/latest": http.StatusForbidden, "/v1/status": http.StatusForbidden} {
		reply := r.request("GET", path, "", "Authorization", "Bearer "+token.Secret)
		if text := r.text(reply); reply.StatusCode != want {
			t.Errorf("%s: status %d: %s", path, reply.StatusCode, text)
		}
	}
}

func TestAGatewayThatIsBehindJudgesARuleByTheChangedQuery(t *testing.T) {
	t.Parallel()
	for quantile, accepted := range map[float64]bool{0.33: true, 0.5: false} {
		r := newHarness(t, 1)
		r.add("q")
		r.catchUp()
		r.mu.Lock()
		q, gateways := *r.view.Queries["q"], r.gateways
		q.Key, q.Quantiles = q.Key+1, []float64{0.33}
		changed := &view.Update{Queries: view.Changes[string, *view.Query]{Put: map[string]*view.Query{q.ID: &q}}}
		r.gateways = nil
		r.commit(changed)
		r.gateways = gateways
		r.arriving = func(*control.Request) { gateways[0].updates <- changed; r.arriving = nil }
		r.mu.Unlock()
		_, err := r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: quantile, BelowMPS: new(5.0)})
		if accepted && err != nil || !accepted && client.StatusOf(err) != http.StatusUnprocessableEntity {
			t.Errorf("a rule on %v, of a query that now has only 0.33: %v", quantile, err)
		}
	}
}

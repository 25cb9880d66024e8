package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// hourAgo is a multiple of the default bin.
var hourAgo = (testStart - 3600).Millis()

func twoBins(id string) api.Import {
	return api.Import{Queries: []api.ImportedQuery{{Query: id, Bins: []api.ImportedBin{
		{StartMS: hourAgo, SpeedsCMPS: []uint16{0, 1000, 2000}, Counts: []uint32{1, 2, 1}}, {StartMS: hourAgo + 300_000},
	}}}}
}

func TestTheHistoryRouteAnswersAsALiveQueryWould(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	r.must(r.client(0).ImportHistory(t.Context(), twoBins("a")))
	span := fmt.Sprintf("/v1/queries/a/history?from_ms=%d&to_ms=%d", hourAgo, hourAgo+900_000)
	for parameters, want := range map[string][]string{
		"": {`"status":"incomplete"`, `"covered":0.666`, `"missing":[]`, `"epsilon":0.01`},
		"&step_s=300&quantile=0&quantile=1&threshold_mps=10": {
			`"values":[{"quantile":0,"speed_mps":0,"low_mps":0,"high_mps":0},{"quantile":1,"speed_mps":20,`,
			`"count":4`, `"mean_mps":10`, `"share":0.25`, `"imported":1`, `"status":"empty"`, `"covered":0,`,
		},
		"&partial=true": {`"status":"ok"`, `"observed":0.666667`, `{"quantile":0.5,"speed_mps":10,`},
		"&hours=8-9&tz=Europe/Paris&days=fri&partial=true": {`"count":4`},
		"&hours=8-9": {`"status":"empty"`, `"count":0`},
	} {
		got := r.text(r.request("GET", span+parameters, ""))
		for _, part := range want {
			if !strings.Contains(got, part) {
				t.Errorf("%s gives no %s: %s", parameters, part, got)
			}
		}
	}
	for _, bad := range []string{"step_s=0", "step_s=600", "step_s=x", "quantile=85", "quantile=NaN", "threshold_mps=-1", "tz=x", "days=x", "hours=7", "group_by=x"} {
		response := r.request("GET", span+"&"+bad, "")
		var problem api.Problem
		name, _, _ := strings.Cut(bad, "=")
		if r.must(json.NewDecoder(response.Body).Decode(&problem)); problem.Status != http.StatusUnprocessableEntity || !strings.Contains(problem.Detail, name) {
			t.Errorf("%s gives %+v", bad, problem)
		}
	}
	r.files.Before = func(string, string) error { return errors.New("no such disk") }
	if response := r.request("GET", span, ""); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(r.text(response), "no such disk") {
		t.Errorf("a failing store gives %s", response.Status)
	}
	r.must(r.client(0).DeleteQuery(t.Context(), "a"))
}

func TestARequestForHistoryIsRefusedIfTheGatewayLacksTheMemory(t *testing.T) {
	r := newHarness(t, 1)
	r.gateways[0].Memory = 4 << 20
	r.add("a")
	request := api.HistoryRequest{FromMS: hourAgo - 100*300_000, ToMS: hourAgo, StepS: 300}
	r.must(errorOf(r.client(0).History(t.Context(), request)))
	request.FromMS = hourAgo - 10_000*300_000
	r.refused(errorOf(r.client(0).History(t.Context(), request)), http.StatusUnprocessableEntity, "memory")
}

func TestAMalformedImportIsRefusedWhole(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	for _, b := range []api.ImportedBin{
		{StartMS: hourAgo + 1000}, {StartMS: 300_000}, {StartMS: testStart.Millis()},
		{StartMS: hourAgo, SpeedsCMPS: []uint16{5}},
		{StartMS: hourAgo, SpeedsCMPS: []uint16{5, 5}, Counts: []uint32{1, 1}},
		{StartMS: hourAgo, SpeedsCMPS: []uint16{16381}, Counts: []uint32{1}},
		{StartMS: hourAgo, SpeedsCMPS: []uint16{1, 2}, Counts: []uint32{1 << 31, 1 << 31}},
	} {
		bins := twoBins("a")
		bins.Queries[0].Bins = append(bins.Queries[0].Bins, b)
		r.refused(r.client(0).ImportHistory(t.Context(), bins), http.StatusUnprocessableEntity, "bins[2]")
	}
	if files := r.files.Files(); len(files) > 0 {
		t.Errorf("%d files were written", len(files))
	}
}

func TestOnlyItsOwnerChangesAQueryOrItsHistory(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	owner, other := r.tenant("owner", api.Limits{}), r.tenant("other", api.Limits{})
	r.must(errorOf(owner.PutQuery(ctx, "a", someQuery())))
	r.refused(other.ImportHistory(ctx, twoBins("a")), http.StatusForbidden, "another token")
	r.must(owner.ImportHistory(ctx, twoBins("a")))
	r.refused(errorOf(other.ChangeQuery(ctx, "a", api.Change{WindowS: new(5)})), http.StatusForbidden, "another token")
	changed, err := r.as("root").ChangeQuery(ctx, "a", api.Change{WindowS: new(5)})
	if r.must(err); changed.Owner != "owner" || changed.WindowS != 5 || changed.RefreshS != 1 {
		t.Errorf("%+v", changed)
	}
	r.refused(errorOf(owner.PutQuery(ctx, "a", someQuery())), http.StatusConflict, "PATCH")
	r.must(owner.DeleteQuery(ctx, "a"))
	r.refused(other.RemoveHistory(ctx, "a", changed.Generation), http.StatusForbidden, "another token")
	r.send(answer.Answer{End: testStart + 10}) // time passes
	r.must(owner.RemoveHistory(ctx, "a", changed.Generation))
	if files := r.files.Files(); len(files) != 1 || files[fmt.Sprint("test/_removed/g", changed.FirstGeneration)] == nil {
		t.Errorf("%d files are left, and not just a tombstone", len(files))
	}
}

func TestAQueryAndItsRuleAreChangedWithoutLosingHistory(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	c := r.client(0)
	r.add("a")
	r.must(c.ImportHistory(ctx, twoBins("a")))
	r.must(errorOf(c.PutRule(ctx, "jam", api.Rule{Query: "a", Quantile: 0.5, BelowMPS: new(3.0)})))
	r.refused(errorOf(c.ChangeQuery(ctx, "a", api.Change{Quantiles: &[]float64{1}})), http.StatusConflict, "jam")
	r.must(errorOf(c.ChangeQuery(ctx, "a", api.Change{Quantiles: &[]float64{0.5, 1}})))
	await(func() bool { q, _ := c.Query(ctx, "a"); return len(q.Quantiles) == 2 })
	rule := api.Rule{Query: "a", Quantile: 1, BelowMPS: new(3.0)}
	r.refused(errorOf(c.PutRule(ctx, "jam", rule)), http.StatusConflict, "replace")
	r.must(errorOf(c.ReplaceRule(ctx, "jam", rule)))
	r.must(errorOf(c.ChangeQuery(ctx, "a", api.Change{Quantiles: &[]float64{1}, RefreshS: new(2)})))
	answers, err := c.History(ctx, api.HistoryRequest{FromMS: hourAgo, ToMS: hourAgo + 600_000})
	if r.must(err); len(answers) != 1 || answers[0].Count != 4 || answers[0].Values[0].SpeedMPS != 20 {
		t.Errorf("%+v", answers)
	}
}

package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/compactor"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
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
			`"values":[{"quantile":0,"speed_mps":0.00,"low_mps":0.00,"high_mps":0.00},{"quantile":1,"speed_mps":20.00,`,
			`"count":4`, `"mean_mps":10`, `"share":0.25`, `"imported":1`, `"status":"empty"`, `"covered":0,`,
		},
		"&partial=true": {`"status":"ok"`, `"observed":0.666667`, `{"quantile":0.5,"speed_mps":10.00,`},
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
		r.must(json.NewDecoder(response.Body).Decode(&problem))
		if problem.Status != http.StatusUnprocessableEntity || !strings.Contains(problem.Detail, name) {
			t.Errorf("%s gives %+v", bad, problem)
		}
	}
	r.files.SetBefore(func(string, string) error { return errors.New("no such disk") })
	if response := r.request("GET", span, ""); response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(r.text(response), "no such disk") {
		t.Errorf("a failing store gives %s", response.Status)
	}
	r.must(r.client(0).DeleteQuery(t.Context(), "a"))
}

func TestARequestForHistoryIsRefusedIfTheGatewayLacksTheMemory(t *testing.T) {
	r := newHarness(t, 1)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 4 << 20 })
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
	if files := r.filesOfHistory(); len(files) > 0 {
		t.Errorf("%d files were written", len(files))
	}
}

// filesOfHistory leaves out the notes on the folder's owner, which a gateway writes by itself some time after its start.
func (r *harness) filesOfHistory() map[string][]byte {
	files := maps.Clone(r.files.Files())
	maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "test/_owner/") })
	return files
}

func TestOnlyItsOwnerChangesAQueryOrItsHistory(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	owner, other := r.tenant("owner", api.Limits{}), r.tenant("other", api.Limits{})
	r.must(errorOf(owner.PutQuery(ctx, "a", someQuery())))
	r.refused(other.ImportHistory(ctx, twoBins("a")), http.StatusForbidden, "another token")
	r.must(owner.ImportHistory(ctx, twoBins("a")))
	r.refused(errorOf(other.ChangeQuery(ctx, "a", api.Change{WindowS: new(5)})), http.StatusForbidden, "another token")
	changed, err := r.as("root").ChangeQuery(ctx, "a", api.Change{WindowS: new(5)})
	r.must(err)
	if changed.Owner != "owner" || changed.WindowS != 5 || changed.RefreshS != 1 {
		t.Errorf("%+v", changed)
	}
	r.refused(errorOf(owner.PutQuery(ctx, "a", someQuery())), http.StatusConflict, "PATCH")
	r.must(owner.DeleteQuery(ctx, "a"))
	r.refused(other.RemoveHistory(ctx, "a", changed.Generation), http.StatusForbidden, "another token")
	r.send(answer.Answer{End: testStart + 10}) // time passes
	r.must(owner.RemoveHistory(ctx, "a", changed.Generation))
	if files := r.filesOfHistory(); len(files) != 1 || files[fmt.Sprint("test/_removed/g", changed.FirstGeneration)] == nil {
		t.Errorf("%v are left, and not just a tombstone", slices.Sorted(maps.Keys(files)))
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
	r.must(err)
	if len(answers) != 1 || answers[0].Count != 4 || answers[0].Values[0].SpeedMPS != 20 {
		t.Errorf("%+v", answers)
	}
}

func TestAnImportNeverReachesAnotherQueryWithTheSameID(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	c := r.client(0)
	first, err := c.PutQuery(ctx, "a", someQuery())
	r.must(err)
	bins := twoBins("a")
	bins.Queries[0].FirstGeneration = first.FirstGeneration
	r.must(errorOf(c.ChangeQuery(ctx, "a", api.Change{WindowS: new(5)})))
	r.must(c.ImportHistory(ctx, bins))
	r.must(c.DeleteQuery(ctx, "a"))
	r.must(errorOf(c.PutQuery(ctx, "a", someQuery())))
	r.refused(c.ImportHistory(ctx, bins), http.StatusConflict, "made again")
}

func TestAGatewayThatReachesNoLeaderRefusesImports(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	r.must(r.client(0).ImportHistory(t.Context(), twoBins("a")))
	r.leader.Close()
	body, err := json.Marshal(twoBins("a"))
	r.must(err)
	if response := r.request("POST", "/v1/history/import", string(body)); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the import gets %s", response.Status)
	}
}

func TestAnEmptyBinThatIsAGuessReplacesNoReadings(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	r.add("a")
	r.must(r.client(0).ImportHistory(ctx, twoBins("a")))
	empty := api.Import{Queries: []api.ImportedQuery{{Query: "a", Bins: []api.ImportedBin{{StartMS: hourAgo - 300_000}, {StartMS: hourAgo}}}}}
	for i, want := range []uint64{4, 0} {
		r.send(answer.Answer{End: testStart + reading.Second(10+10*i)}) // time passes
		empty.KeepReadings = want > 0
		r.must(r.client(0).ImportHistory(ctx, empty))
		answers, err := r.client(0).History(ctx, api.HistoryRequest{FromMS: hourAgo - 300_000, ToMS: hourAgo + 300_000})
		r.must(err)
		if answers[0].Count != want || answers[0].Imported != 1 {
			t.Errorf("with keep_readings %v: %+v", empty.KeepReadings, answers[0])
		}
	}
}

func TestOneTokenHasOneTurnAtTheStore(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	greedy, other := r.tenant("greedy", api.Limits{}), r.tenant("other", api.Limits{})
	r.must(errorOf(other.PutQuery(ctx, "a", someQuery())))
	r.must(other.ImportHistory(ctx, twoBins("a")))
	slow := api.HistoryRequest{FromMS: hourAgo, ToMS: hourAgo + 300_000}
	var turns atomic.Int32
	done := make(chan struct{})
	r.files.SetBefore(func(call, _ string) error {
		if call == "read" {
			turns.Add(1)
			<-done
		}
		return nil
	})
	var requests sync.WaitGroup
	for range maxStoreUsers {
		requests.Go(func() { _, _ = greedy.History(ctx, slow) })
	}
	defer requests.Wait()
	defer close(done)
	await(func() bool { return turns.Load() > 0 })
	for range 10 { // by when the other slow ones have arrived too
		r.must(errorOf(other.History(ctx, api.HistoryRequest{FromMS: 0, ToMS: 300_000})))
	}
	if n := turns.Load(); n != 1 {
		t.Errorf("one token has %d turns", n)
	}
}

func TestSeveralTokensLeaveATurnAtTheStoreToOthers(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	other := r.tenant("other", api.Limits{})
	r.must(errorOf(other.PutQuery(ctx, "a", someQuery())))
	r.must(other.ImportHistory(ctx, twoBins("a")))
	var turns atomic.Int32
	done := make(chan struct{})
	r.files.SetBefore(func(call, _ string) error {
		if call == "read" {
			turns.Add(1)
			<-done
		}
		return nil
	})
	var requests sync.WaitGroup
	defer requests.Wait()
	defer close(done)
	for i := range maxStoreUsers {
		greedy := r.tenant(fmt.Sprint("greedy", i), api.Limits{})
		requests.Go(func() { _, _ = greedy.History(ctx, api.HistoryRequest{FromMS: hourAgo, ToMS: hourAgo + 300_000}) })
	}
	await(func() bool { return turns.Load() == maxStoreUsers })
	soon, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	r.must(errorOf(other.History(soon, api.HistoryRequest{FromMS: 0, ToMS: 300_000})))
}

func TestAReadThatFailsInTheBriefTurnGetsAFullOne(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	b := r.gateways[0].backend
	h := newHistoryHandlers(t.Context(), b, &compactor.Handle{Store: &r.files, Gateway: b.Gateway, Env: storeEnv{backend: b}})
	for range maxStoreUsers {
		h.users <- struct{}{}
	}
	var tries atomic.Int32
	router := access.NewRouter(r.gateways[0].tokens.keyring)
	router.HandleFunc("/", Read, func(_ http.ResponseWriter, request *http.Request) {
		r.must(errorOf(readStore(request.Context(), h, func(context.Context, *history.History) (int, error) {
			if tries.Add(1) > 1 {
				return 0, nil
			}
			<-h.users
			return 0, history.ErrTooLarge
		})))
	})
	router.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil))
	if tries.Load() != 2 {
		t.Errorf("it was tried %d times", tries.Load())
	}
}

func TestAnImportedBinSaysHowMuchOfItWasObserved(t *testing.T) {
	r := newHarness(t, 1)
	r.add("a")
	bins := twoBins("a")
	bins.Queries[0].Bins[1].Observed = new(1.5)
	r.refused(r.client(0).ImportHistory(t.Context(), bins), http.StatusUnprocessableEntity, "observed")
	bins.Queries[0].Bins[1].Observed = new(0.5)
	r.must(r.client(0).ImportHistory(t.Context(), bins))
	if got := r.text(r.request("GET", fmt.Sprintf("/v1/queries/a/history?from_ms=%d&to_ms=%d", hourAgo, hourAgo+600_000), "")); !strings.Contains(got, `"observed":0.75`) {
		t.Error(got)
	}
}

func TestDeletingAQueryChangesNoFigureOfItsHistory(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	c, q := r.client(0), someQuery()
	q.MinSpeedMPS, q.MinCount, q.Weight, q.ThresholdsMPS = 5, 2, api.ByDistance, []float64{15}
	registered, err := c.PutQuery(ctx, "a", q)
	r.must(err)
	bins := twoBins("a")
	bins.Queries[0].Bins[0].SpeedsCMPS[0] = 600
	r.must(c.ImportHistory(ctx, bins))
	request := api.HistoryRequest{Queries: []string{"a"}, Generation: registered.Generation, FromMS: hourAgo, ToMS: hourAgo + 600_000}
	before, err := c.History(ctx, request)
	r.must(err)
	r.must(c.DeleteQuery(ctx, "a"))
	after, err := c.History(ctx, request)
	r.must(err)
	if before[0].Count != 4 || !reflect.DeepEqual(before, after) {
		t.Errorf("%+v became %+v", before, after)
	}
}

package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// largeQuery has a body of 30 kB.
func largeQuery() api.Query {
	q := someQuery()
	q.Area.Coordinates = []byte("[[" + strings.Repeat("[0,0],", 5000) + "[0.01,0],[0,0.01],[0,0]]]")
	return q
}

func TestAChangeCountsAsIfTheWholeQueryHadBeenSent(t *testing.T) {
	r := newHarnessWithTokens(t)
	c := r.tenant("tenant", api.Limits{BytesInPerS: 30_000})
	r.must(errorOf(c.PutQuery(t.Context(), "q", largeQuery())))
	began := time.Now()
	for _, name := range []string{"a", "b"} {
		r.must(errorOf(c.ChangeQuery(t.Context(), "q", api.Change{Name: &name})))
	}
	if took := time.Since(began); took < 900*time.Millisecond { // a second's worth can be saved up
		t.Errorf("60 kB were stored in %v", took)
	}
}

func TestADeletedRuleWithNothingToSendIsFreed(t *testing.T) {
	r := newHarness(t, 2, "http://127.0.0.1:9/")
	r.add("q")
	r.must(errorOf(r.client(0).PutRule(t.Context(), "r", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(1.0)})))
	r.must(r.client(0).DeleteRule(t.Context(), "r"))
	r.catchUp()
	for _, h := range r.gateways {
		await(func() (free bool) {
			h.alerts.host.inspect(func(rules *ruler.Ruler) { all, _ := rules.Usage(""); free = all == ruler.Usage{} })
			return free
		})
	}
}

func TestDeletedRulesThatCannotSendTheirResolutionsAreLimited(t *testing.T) {
	const deaf = "http://127.0.0.1:9/hook"
	r, ctx := newHarnessWithTokens(t, deaf), t.Context()
	c := r.tenant("tenant", api.Limits{Rules: 1})
	rule := api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(100.0), Webhook: deaf}
	r.must(errorOf(c.PutQuery(ctx, "q", someQuery())))
	r.must(errorOf(c.PutRule(ctx, "r", rule)))
	r.send(r.ok("q", 1, 500))
	await(func() bool { a, _ := c.Alert(ctx, "r"); return a.State == api.Firing })
	r.must(c.DeleteRule(ctx, "r"))
	r.must(r.gateways[0].catchUp(ctx))
	r.refused(errorOf(c.PutRule(ctx, "r", rule)), http.StatusTooManyRequests, "still owe alerts")
	r.must(errorOf(r.tenant("other", api.Limits{}).PutRule(ctx, "r", rule)))
}

func TestTheLargeRulesOfAllTokensShareOneLimit(t *testing.T) {
	root, _ := newHarness(t, 1).gateways[0].tokens.keyring.Find(t.Context(), "")
	for label, fits := range map[string]bool{"short": true, strings.Repeat("long", 1000): false} {
		if err := checkRoom(root, &api.Rule{Labels: map[string]string{"a": label}}, false, ruler.Usage{Memory: maxRuleMemory}, ruler.Usage{}); (err == nil) != fits {
			t.Errorf("with a label of %d bytes: %v", len(label), err)
		}
	}
}

func TestTheDefinitionOfADeletedQueryIsSmallerThanWhatItsTokenWasCharged(t *testing.T) {
	r, ctx := newHarness(t, 1), t.Context()
	r.must(errorOf(r.client(0).PutQuery(ctx, "q", largeQuery())))
	r.must(r.client(0).DeleteQuery(ctx, "q"))
	r.release()
	stored := 0
	for _, data := range r.files.Files() {
		stored += len(data)
	}
	deleted, err := r.client(0).DeletedQueries(ctx, "q")
	r.must(err)
	if stored > len(largeQuery().Area.Coordinates)/2 || len(deleted) != 1 || len(deleted[0].Area.Coordinates) > 2 {
		t.Errorf("the store has %d bytes, and lists %.2000v", stored, deleted)
	}
}

type nearlyFullDisk struct{}

func (nearlyFullDisk) NearlyFull() bool { return true }

func TestNoTokenAddsToAStoreWhoseDiskIsNearlyFull(t *testing.T) {
	r, ctx := newHarnessWithTokens(t), t.Context()
	c := r.tenant("tenant", api.Limits{})
	r.must(errorOf(c.PutQuery(ctx, "a", someQuery())))
	once, cancel := context.WithCancel(ctx)
	cancel()
	r.gateways[0].watchDisk(once, nearlyFullDisk{})

	r.refused(c.ImportHistory(ctx, twoBins("a")), http.StatusTooManyRequests, "nearly full")
	r.refused(errorOf(c.PutQuery(ctx, "b", someQuery())), http.StatusTooManyRequests, "nearly full")
	withoutHistory := someQuery()
	withoutHistory.History = new(false)
	r.must(errorOf(c.PutQuery(ctx, "b", withoutHistory)))
	r.must(errorOf(r.as("root").PutQuery(ctx, "c", someQuery())))
	r.must(c.DeleteQuery(ctx, "a"))
}

func TestAStreamsBodyCountsForAsLongAsTheStreamLasts(t *testing.T) {
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 4 << 20 })
	body := fmt.Sprintf(`{"after_ms_of": {%q: 0}}`, strings.Repeat("x", 300_000))
	var statuses []int
	for _, name := range []string{"a", "b", "c"} {
		token, err := r.as("root").CreateToken(t.Context(), name, api.Grant{Rights: []string{api.RightRead}})
		r.must(err)
		statuses = append(statuses, r.request("POST", "/v1/answers", body, "Authorization", "Bearer "+token.Secret, "Content-Type", "application/json").StatusCode)
	}
	if got := fmt.Sprint(statuses); got != "[200 200 429]" {
		t.Errorf("three tokens got %s", got)
	}
}

func TestABodyWithMoreValuesThanCouldBeDecodedIsRefusedUnread(t *testing.T) {
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 10_000 * valueBytes })
	token, err := r.as("root").CreateToken(t.Context(), "tenant", api.Grant{Rights: []string{api.RightRead, api.RightManage}})
	r.must(err)
	for _, c := range []struct {
		path, value   string
		count, status int
	}{
		{"/v1/history", "0,", 9000, 422},
		{"/v1/history", "0,", 11_000, 413},
		{"/v1/history/import", "0,", 11_000, 422},
		{"/v1/history/import", "{},", 11_000, 413},
	} {
		body := `{"queries": [` + strings.Repeat(c.value, c.count) + "0]}"
		response := r.request("POST", c.path, body, "Authorization", "Bearer "+token.Secret, "Content-Type", "application/json")
		if text := r.text(response); response.StatusCode != c.status || text == "" {
			t.Errorf("%d of %s at %s: got %d %.100s", c.count, c.value, c.path, response.StatusCode, text)
		}
	}
}

// A stackWatcher notes the calls within which a reply is written.
type stackWatcher struct {
	*httptest.ResponseRecorder
	stack []byte
}

func (w *stackWatcher) Write(b []byte) (int, error) {
	w.stack = debug.Stack()
	return len(b), nil
}

func TestARefusalIsWrittenOnlyWhenTheValidatorHasLetGoOfItsErrors(t *testing.T) {
	r := newHarnessWithTokens(t)
	token, err := r.as("root").CreateToken(t.Context(), "deaf", api.Grant{Rights: []string{api.RightManage}})
	r.must(err)
	request, w := httptest.NewRequest(http.MethodPut, "/v1/queries/q", strings.NewReader("{}")), &stackWatcher{ResponseRecorder: httptest.NewRecorder()}
	request.Header.Set("Authorization", "Bearer "+token.Secret)
	r.gateways[0].web.Config.Handler.ServeHTTP(w, request)
	if w.stack == nil || strings.Contains(string(w.stack), "huma") {
		t.Errorf("it is written within %s", w.stack)
	}
}

func TestTheStreamsOfAllTokensShareOneLimit(t *testing.T) {
	r := newHarnessWithTokens(t)
	r.gateways[0].Do(func(node.Now) { r.gateways[0].Memory = 4 << 20 })
	open := func(name string, streams int) (accepted int) {
		token, err := r.as("root").CreateToken(t.Context(), name, api.Grant{Rights: []string{api.RightRead}})
		r.must(err)
		for range streams {
			if r.request("GET", "/v1/answers", "", "Authorization", "Bearer "+token.Secret).StatusCode == 200 {
				accepted++
			}
		}
		return accepted
	}
	if got := fmt.Sprint(open("a", 4), open("b", 4), open("c", 4)); got != "2 2 1" {
		t.Errorf("three tokens have %s streams", got)
	}
}

func TestAStreamHoldsLittleTextHoweverLongItsEventsAre(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.request("GET", "/v1/queries/q", "")
	q, _ := inspect(r.gateways[0].backend, func(node.Now) *gateway.Query { return r.gateways[0].Query("q") })
	w := httptest.NewRecorder()
	s := eventFormat{stream: &stream{feed: &feed{backend: r.gateways[0].backend}, w: w, control: http.NewResponseController(w)}}
	long := gateway.Event{Query: q, Answer: answer.Answer{Status: answer.Incomplete, Missing: make([]city.StationID, 4000)}}
	r.must(s.send(slices.Repeat([]gateway.Event{long}, maxRead), false))
	if events := strings.Count(w.Body.String(), "\ndata: "); events != maxRead || cap(s.text) > 2*maxText {
		t.Errorf("it wrote %d events, and holds %d bytes", events, cap(s.text))
	}
}

func TestATokenHasNoMoreRulesWithSelectorsThanItLeavesFree(t *testing.T) {
	r := newHarnessWithTokens(t)
	planner, rule := r.tenant("planner", api.Limits{}), api.Rule{Selector: "a=b", Quantile: 0.5, BelowMPS: new(3.0)}
	for i := range maxSelectorRules / 2 {
		r.must(errorOf(planner.PutRule(t.Context(), fmt.Sprint("r", i), rule)))
	}
	r.refused(errorOf(planner.PutRule(t.Context(), "more", rule)), http.StatusTooManyRequests, "leaves free")
	r.must(errorOf(r.as("root").PutRule(t.Context(), "roots", rule)))
	r.must(errorOf(planner.PutRule(t.Context(), "r0", rule)))
}

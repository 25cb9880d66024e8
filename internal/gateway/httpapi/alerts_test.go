package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAGatewayThatStartsLaterResolvesAnAlertUnderTheSameID(t *testing.T) {
	t.Parallel()
	notifications := make(chan alert.Notification, 100)
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		notifications <- list[0]
	}))
	defer hook.Close()
	r := newHarness(t, 1, hook.URL)
	r.add("q")
	_, err := r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), HoldS: 3, Webhook: hook.URL + "/api/v2/alerts"})
	r.must(err)
	for end := 1; end <= 4; end++ {
		r.send(r.ok("q", end, 300))
	}
	fired := <-notifications

	// The old gateway receives no more, and the new one comes too late to see the jam begin.
	r.mu.Lock()
	old := r.gateways[0]
	r.gateways = nil
	r.batches = nil
	r.mu.Unlock()
	old.stop()
	r.start()
	for end := 200; end <= 1000; end++ {
		r.send(r.ok("q", end, 300))
	}
	if a, err := r.client(0).Alert(t.Context(), "jam"); err != nil || a.State != api.Firing {
		t.Fatalf("got %+v, %v", a, err)
	}
	r.send(r.ok("q", 1001, 900))
	resolved := <-notifications
	for resolved.Status != "resolved" && (resolved.ID == fired.ID || resolved.Status == alert.NoticeStatus) { // Alertmanager gets repeats.
		resolved = <-notifications
	}
	if fired.Status != "firing" || resolved.Status != "resolved" || resolved.ID != fired.ID {
		t.Errorf("got %+v and then %+v", fired, resolved)
	}
	r.must(r.client(0).DeleteRule(t.Context(), "jam"))
	await(func() bool { return r.savedShards() == 0 })
}

func TestWindowsThatAQueryDidNotHaveCountTowardsNoHoldTime(t *testing.T) {
	rule := alert.Rule{Rule: api.Rule{Quantile: 0.5, BelowMPS: new(5.0), HoldS: 10}}
	q := &gateway.Query{Query: view.Query{Spec: view.Spec{Quantiles: []float64{0.5}, Refresh: 1}}}
	breach := func(end reading.Second) gateway.Event {
		return gateway.Event{Query: q, Answer: answer.Answer{End: testStart + end, Observed: 1, Values: []answer.Value{{}}}}
	}
	changed := gateway.Event{Query: q, Gap: gateway.Changed, GapFrom: testStart + 2, Answer: answer.Answer{End: testStart + 19}}
	for name, events := range map[string][]gateway.Event{"changed": {breach(1), changed, breach(20)}, "made again": {breach(1), breach(20)}} {
		state := rule.Start()
		for i := range events {
			state = rule.Judge(state, gateway.Place{Query: q}, new(answerOf(&events[i])), events[i].Answer.Flow)
			if state.Speed.Firing || state.Data.Firing {
				t.Errorf("%s: event %d raised an alert: %+v", name, i, state)
			}
		}
	}
}

func TestThreeGatewaysPostEachMessageToSlackOnce(t *testing.T) {
	t.Parallel()
	texts := make(chan string, 100)
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var message struct{ Text string }
		json.NewDecoder(r.Body).Decode(&message)
		texts <- message.Text
	}))
	defer hook.Close()
	r := newHarness(t, 3, hook.URL)
	r.add("q")
	_, err := r.client(0).PutRule(t.Context(), "<jam>", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL, WebhookFormat: api.SlackFormat})
	r.must(err)
	for end := 1; end <= 8; end += 2 {
		r.send(r.ok("q", end, 300), r.ok("q", end+1, 900))
		for _, want := range []string{"*&lt;jam&gt;* is firing: p50 of q is 10.8 km/h", "is resolved after 1s"} {
			if text := <-texts; !strings.Contains(text, want) {
				t.Fatalf("got %q, want %q", text, want)
			}
		}
	}
}

func TestABadRuleIsRefusedByField(t *testing.T) {
	r := newHarness(t, 1, "http://127.0.0.1:9/hooks")
	r.add("q")
	good := api.Rule{Query: "q", Quantile: 0.5, AboveMPS: new(0.0)}
	for range 2 {
		_, err := r.client(0).PutRule(t.Context(), "r", good)
		r.must(err)
	}
	for field, corrupt := range map[string]func(*api.Rule){
		"id":        func(r *api.Rule) { r.HoldS = 1 },
		"query":     func(r *api.Rule) { r.Query = "typo" },
		"quantile":  func(r *api.Rule) { r.Quantile = 0.85 },
		"below_mps": func(r *api.Rule) { r.BelowMPS = r.AboveMPS },
		"webhook":   func(r *api.Rule) { r.Webhook = "http://127.0.0.1:9/other" },
		"labels":    func(r *api.Rule) { r.Labels = map[string]string{"alertname": "mine"} },
	} {
		rule := good
		corrupt(&rule)
		if _, err := r.client(0).PutRule(t.Context(), "r", rule); err == nil || !strings.HasPrefix(err.Error(), field+":") {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func TestARuleIsRefusedIfVehiclesReportLessOftenThanItsWindowIsLong(t *testing.T) {
	r := newHarness(t, 1)
	q := someQuery()
	q.Labels = map[string]string{"kind": "route"}
	_, err := r.client(0).PutQuery(t.Context(), "q", q)
	r.must(err)
	r.must(r.gateways[0].catchUp(t.Context()))
	for id, rule := range map[string]api.Rule{"named": {Query: "q"}, "selected": {Selector: "kind=route"}} {
		rule.Quantile, rule.BelowMPS, rule.ReportS = 0.5, new(4.0), q.WindowS+1
		if _, err := r.client(0).PutRule(t.Context(), id, rule); err == nil || !strings.Contains(err.Error(), "report_s") {
			t.Errorf("%s: %v", id, err)
		}
		if Answers(&q, &rule) {
			t.Errorf("%s: a backup would not know that it needs leave to restore it", id)
		}
		rule.ReportS--
		if made, err := r.client(0).PutRule(t.Context(), id, rule); err != nil || made.ReportS != q.WindowS {
			t.Errorf("%s: %+v, %v", id, made, err)
		}
	}
}

func TestAnIdleRuleNamesNoIDWithControlCharacters(t *testing.T) {
	r := newHarness(t, 1)
	for _, rule := range []api.Rule{{Query: "q\x1b[2K"}, {Query: "q", Segments: []string{"a", "\x1b[2K"}}} {
		rule.Quantile, rule.BelowMPS = 0.5, new(5.0)
		if _, err := r.client(0).PutRuleWith(t.Context(), "jam", rule, client.RuleOptions{Idle: true}); err == nil || !strings.Contains(err.Error(), "control characters") {
			t.Errorf("%+v: got %v", rule, err)
		}
	}
}

func TestAGatewayWhoseRulerHasStoppedIsNotHealthyAndOffersItsDuties(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.send(r.ok("q", 1, 100))
	g := r.gateways[0]
	look := func() (h wire.Heartbeat, health error) {
		g.Do(func(now node.Now) {
			g.FillHeartbeat(now, &h)
			health = g.Healthy(now)
		})
		return h, health
	}
	await(func() bool { _, health := look(); return health == nil })
	host := g.alerts.host
	host.mu.Lock() // as a step that never ends would
	defer host.mu.Unlock()
	host.advancedAt.Add(-2 * int64(stalledAfter))
	if h, health := look(); health == nil || h.InTouch || h.AlertLagMS < stalledAfter.Milliseconds() {
		t.Errorf("its health is %v, and its heartbeat %+v", health, h)
	}
}

package httpapi

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
)

func TestARulePostsAfterTheOneThatItHasReplaced(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	statuses := make(chan string, 100)
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		if json.NewDecoder(r.Body).Decode(&list); list[0].Status == "resolved" && tries.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			statuses <- list[0].Status
		}
	}))
	defer hook.Close()
	r := newHarness(t, 1, hook.URL)
	r.add("q")
	rule := api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL + "/api/v2/alerts"}
	r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", rule)))
	r.send(r.ok("q", 1, 300))
	<-statuses
	r.must(r.client(0).DeleteRule(t.Context(), "jam"))
	r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", rule)))
	r.send(r.ok("q", 2, 300), r.ok("q", 3, 300))
	if first, second := <-statuses, <-statuses; first != "resolved" || second != "firing" {
		t.Errorf("got %s, and then %s", first, second)
	}
}

func TestAChangedQueryKeepsItsRankUntilItsNextWindow(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoad("q", "primary", 20)
	r.catchUp()
	jam := r.ok("q", 1, 300)
	jam.Standing = jam.Count
	r.send(jam)
	r.change("q", api.Change{Labels: map[string]string{"team": "roads"}})
	r.change("q", api.Change{Name: new("Quay"), Quantiles: &[]float64{0.85, 0.99}})
	r.catchUp()
	text := r.text(r.request("GET", "/v1/latest?order=share_of_limit", ""))
	if !strings.Contains(text, `"name":"Quay"`) || !strings.Contains(text, `"standstill":true`) {
		t.Error(text)
	}
	if a, err := r.client(0).Latest(t.Context(), "q"); err != nil || a.Generation != jam.Query || a.Values[0].Quantile != 0.5 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAMapCallsNoRoadEmptyWhileItsReadingsMayStillCome(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	r.catchUp()
	r.send(answer.Answer{Query: r.ok("q", 1, 0).Query, End: testStart + 1, Status: answer.Empty, Observed: 1, MayGrow: true})
	if text := r.text(r.request("GET", "/v1/latest?format=geojson", "")); !strings.Contains(text, `"no_data"`) || !strings.Contains(text, `"empty"`) {
		t.Error(text)
	}
}

func TestAGatewayLearnsOfAJamsEndWhileItIsStillCutOff(t *testing.T) {
	m := &monitor{relieved: new(atomic.Bool)}
	m.relieved.Store(true)
	m.state = alert.State{EndMS: 9000, Speed: alert.Episode{SinceMS: 1000, Firing: true}, Lapse: alert.Lapse{AfterMS: 2000}}
	if _, newer := m.merge(alert.Saved{State: alert.State{EndMS: 5000}}); newer || !m.state.Lapse.Ended {
		t.Errorf("it saves: %v, and has %+v", newer, m.state)
	}
}

func TestAGatewayThatCatchesUpResolvesNothingAtAlertmanagerDuringASecondJam(t *testing.T) {
	r := newJamTest(t, 2)
	r.add("q")
	jam, err := r.client(0).Alert(t.Context(), "jam")
	r.must(err)
	r.must(errorOf(r.client(0).PutRule(t.Context(), "one", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: jam.Webhook, WebhookFormat: api.AlertmanagerFormat})))
	r.catchUp()
	paused, windows := r.gateways[1], []answer.Answer{r.ok("q", 1, 300), r.ok("q", 2, 1900), r.ok("q", 3, 300)}
	paused.cut = true
	var second alert.Notification
	for _, w := range windows {
		r.send(w)
		second = <-r.posted
	}
	paused.Do(func(node.Now) { paused.cut, paused.later = false, 10*time.Second })
	r.send(windows...)
	for n := <-r.posted; n.ID != second.ID; n = <-r.posted {
		if n.Status == "resolved" {
			t.Errorf("got %+v, under the labels that the second jam fires with", n)
		}
	}
}

func TestAResolutionThatLayAtAlertmanagerEndsNoLaterJam(t *testing.T) {
	known.Bug(t, "a-resolution-in-flight-ends-a-later-jam")
	var paused atomic.Bool
	resume, read := make(chan struct{}), make(chan alert.Notification, 100)
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		if json.NewDecoder(r.Body).Decode(&list); list[0].Status == "resolved" && !paused.Swap(true) {
			<-resume
		}
		read <- list[0]
	}))
	defer hook.Close()
	r := newHarness(t, 2, hook.URL)
	r.add("q")
	r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL + "/api/v2/alerts"})))
	r.catchUp()
	r.send(r.ok("q", 1, 300))
	<-read
	<-read
	r.send(r.ok("q", 2, 1900))
	<-read
	r.send(r.ok("q", 3, 300))
	second := <-read
	close(resume)
	if n := <-read; n.Status == "resolved" {
		t.Errorf("%s is resolved under the labels that %s fires with", n.ID, second.ID)
	}
}

package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/gateway/alert/ruler"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// An outageTest has one gateway, a road "q", and a rule "jam" whose webhook can be down.
type outageTest struct {
	jamTest
	down    atomic.Bool
	refused atomic.Int32
}

func forBothKindsOfRule(t *testing.T, test func(*testing.T, *outageTest)) {
	t.Parallel()
	for name, rule := range map[string]api.Rule{"one query": {Query: "q"}, "selector": {Selector: "road=primary"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &outageTest{jamTest: jamTest{posted: make(chan alert.Notification, 1000)}}
			hook := mockserver.Start(http.HandlerFunc(r.serveHook))
			t.Cleanup(hook.Close)
			r.harness = newHarness(t, 1, hook.URL)
			r.addRoad("q", "primary", 20)
			rule.Quantile, rule.BelowMPS, rule.Webhook = 0.5, new(5.0), hook.URL
			r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", rule)))
			r.catchUp()
			test(t, r)
		})
	}
}

func (r *outageTest) serveHook(w http.ResponseWriter, request *http.Request) {
	if r.down.Load() {
		r.refused.Add(1)
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var list []alert.Notification
	json.NewDecoder(request.Body).Decode(&list)
	for _, n := range list {
		r.posted <- n
	}
}

// replaceGateway stops the gateway for good, and starts another that is given none of its answers.
func (r *outageTest) replaceGateway() {
	r.stopGateway()
	r.start()
}

func (r *outageTest) stopGateway() {
	r.mu.Lock()
	old := r.gateways[0]
	r.gateways, r.batches = nil, nil
	r.mu.Unlock()
	old.stop()
	r.send()
}

func TestAnAlertIsSavedBeforeItIsPosted(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		r.replaceGateway()
		if r.savedShards() == 0 {
			t.Fatal("the receiver has an alert that no other gateway could learn of")
		}
		r.send(r.ok("q", 1, 1900), r.ok("q", 2, 1900))
		if n := r.next(seen, "q resolved"); n.ID != fired.ID {
			t.Errorf("got %+v and then %+v", fired, n)
		}
	})
}

func (r *outageTest) jam() (a api.Alert) {
	r.gateways[0].alerts.host.inspect(func(rules *ruler.Ruler) { a, _ = rules.Alert("jam") })
	return a
}

// Whatever is lost with a gateway that reached no leader, the receiver has no alert that nobody could resolve.
func TestAnAlertIsNotPostedWithoutALeader(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		r.leaderAway.Store(true)
		r.send(r.ok("q", 1, 300))
		await(func() bool { return r.jam().State == api.Firing })
		time.Sleep(3 * time.Second) // Earlier versions gave the coordinators 2 s.
		if len(r.posted) > 0 {
			t.Fatalf("%+v is posted", <-r.posted)
		}
		r.leaderAway.Store(false)
		r.next(map[string]bool{}, "q firing")
	})
}

func TestWhatADeletedRuleOwesOutlastsItsGateway(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		r.down.Store(true)
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		await(func() bool { return r.refused.Load() > 0 })
		r.replaceGateway()
		r.down.Store(false)
		if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.Labels["road"] != "primary" || n.Annotations["reason"] == "" {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		await(func() bool { return r.savedShards() == 0 })
	})
}

func (r *outageTest) deleteRuleUnnoticed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.swap(&control.RecordWrite{Key: control.RulePrefix + "jam"})
}

func TestADeletedRuleIsResolvedThoughNoGatewayLivedToLearnOfThat(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		r.stopGateway()
		r.deleteRuleUnnoticed()
		r.start()
		if n := r.next(seen, "q resolved"); n.ID != fired.ID {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		await(func() bool { return r.savedShards() == 0 })
	})
}

func TestALongOutboxOutlastsItsGatewayAndItsRule(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		const jams = 40
		r.down.Store(true)
		for end := 1; end <= 2*jams; end++ {
			r.send(r.ok("q", end, reading.Speed(1900-end%2*1600)))
		}
		await(func() bool {
			pages, _ := r.files.List(t.Context(), "test/_outbox")
			return len(pages) > 0 && r.refused.Load() > 1
		})
		r.stopGateway()
		r.deleteRuleUnnoticed()
		r.start()
		r.down.Store(false)
		seen := map[string]bool{}
		for range jams {
			r.next(seen, "q firing")
			r.next(seen, "q resolved")
		}
		await(func() bool {
			pages, _ := r.files.List(t.Context(), "test/_outbox")
			return len(pages)+r.savedShards() == 0
		})
	})
}

func TestARulePostsAfterTheOneThatItHasReplaced(t *testing.T) {
	t.Parallel()
	var tries atomic.Int32
	statuses := make(chan string, 100)
	hook := mockserver.Start(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		if list[0].Status == "resolved" && tries.Add(1) == 1 {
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

func TestAResolutionThatLayAtAlertmanagerEndsNoLaterJam(t *testing.T) {
	t.Parallel()
	var paused atomic.Bool
	resume, read := make(chan struct{}), make(chan alert.Notification, 100)
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		if list[0].Status == "resolved" && !paused.Swap(true) {
			<-resume
		}
		read <- list[0]
	}))
	defer hook.Close()
	r := newHarness(t, 1, hook.URL)
	r.startAs("next")
	r.add("q")
	r.must(errorOf(r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), Webhook: hook.URL + "/api/v2/alerts"})))
	r.catchUp()
	r.send(r.ok("q", 1, 300))
	first := <-read
	r.send(r.ok("q", 2, 1900))
	await(paused.Load)
	r.mu.Lock()
	r.give(view.AlertDuty, "next")
	r.mu.Unlock()
	r.send(r.ok("q", 3, 300))
	second := <-read
	for second.ID == first.ID {
		second = <-read
	}
	close(resume)
	late := <-read
	for late.Status != "resolved" {
		late = <-read
	}
	if maps.Equal(late.Labels, second.Labels) || !maps.Equal(late.Labels, first.Labels) {
		t.Errorf("%v is resolved, after %v and %v have fired", late.Labels, first.Labels, second.Labels)
	}
	if !second.EndsAt.After(second.StartsAt.Add(3*time.Minute)) || !strings.Contains(second.Labels[alert.EpisodeLabel], second.ID) {
		t.Errorf("got %+v", second)
	}
}

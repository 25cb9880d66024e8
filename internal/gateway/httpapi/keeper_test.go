package httpapi

import (
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
)

// An outageTest has one gateway, a road "q", and a rule "jam" whose webhook can be down.
type outageTest struct {
	jamTest
	down      atomic.Bool
	refused   atomic.Int32
	connected atomic.Pointer[func()] // called when a connection to the webhook is opened
}

func forBothKindsOfRule(t *testing.T, test func(*testing.T, *outageTest)) {
	t.Parallel()
	for name, rule := range map[string]api.Rule{"one query": {Query: "q"}, "selector": {Selector: "road=primary"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &outageTest{jamTest: jamTest{posted: make(chan alert.Notification, 1000)}}
			hook := httptest.NewUnstartedServer(http.HandlerFunc(r.serveHook))
			hook.Config.ConnState = func(_ net.Conn, state http.ConnState) {
				if f := r.connected.Load(); f != nil && state == http.StateNew {
					(*f)()
				}
			}
			hook.Start()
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

// replaceGateway stops the gateway, and starts one with its name that is given none of its answers.
func (r *outageTest) replaceGateway() { r.startAs(r.stopGateway()) }

func (r *outageTest) stopGateway() (name string) {
	r.mu.Lock()
	old := r.gateways[0]
	r.gateways, r.batches = nil, nil
	r.mu.Unlock()
	old.stop()
	r.send()
	return old.alerts.name
}

func TestAnAlertIsSavedBeforeItIsPosted(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		if r.replaceGateway(); r.savedShards() == 0 {
			t.Fatal("the receiver has an alert that no other gateway could learn of")
		}
		r.send(r.ok("q", 1, 1900), r.ok("q", 2, 1900))
		if n := r.next(seen, "q resolved"); n.ID != fired.ID {
			t.Errorf("got %+v and then %+v", fired, n)
		}
	})
}

// postUnsaved has the gateway post an alert without a leader, and stop. It returns the gateway's name.
func (r *outageTest) postUnsaved(seen map[string]bool) (fired alert.Notification, gateway string) {
	r.leaderAway.Store(true)
	r.send(r.ok("q", 1, 300))
	fired = r.next(seen, "q firing")
	await(func() bool { return r.copies() > 0 })
	return fired, r.stopGateway()
}

func (r *outageTest) awaitNoNotes(gateway string) {
	folder, err := r.disk.Sub(gateway)
	r.must(err)
	await(func() bool { names, _ := folder.List(); return len(names) == 0 })
}

func TestAnAlertThatWasPostedWithoutALeaderOutlastsItsGateway(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		fired, gateway := r.postUnsaved(seen)
		r.startAs(gateway)
		r.leaderAway.Store(false)
		if n := <-r.posted; n.ID != fired.ID || n.Status != "firing" || n.Labels["road"] != "primary" {
			t.Errorf("it cannot know that %+v got through, and posts %+v", fired, n)
		}
		r.send(r.ok("q", 1, 1900), r.ok("q", 2, 1900), r.ok("q", 3, 300))
		if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.Labels["road"] != "primary" {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		r.awaitNoNotes(gateway)
	})
}

func TestAnAlertThatWasPostedWithoutALeaderIsResolvedIfItsRuleWentMeanwhile(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		fired, gateway := r.postUnsaved(seen)
		r.mu.Lock()
		r.swap(&control.RecordWrite{Key: ruleRecord + "jam"}) // and other gateways have removed all its records
		r.mu.Unlock()
		r.leaderAway.Store(false)
		r.startAs(gateway)
		if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.Annotations["reason"] == "" {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		r.awaitNoNotes(gateway)
	})
}

func (r *outageTest) copies() int {
	files, _ := r.files.List(r.t.Context(), "test/"+estateFolder)
	return len(files)
}

// expectResolvedByAnother starts a gateway that does not see the jam.
func (r *outageTest) expectResolvedByAnother(seen map[string]bool, fired alert.Notification) {
	r.start()
	r.leaderAway.Store(false)
	r.send(r.ok("q", 1, 1900), r.ok("q", 2, 1900))
	await(func() bool { return len(r.posted) > 0 || r.copies() == 0 })
	r.send(r.ok("q", 3, 1900), r.ok("q", 4, 300))
	if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.Labels["road"] != "primary" {
		r.t.Errorf("got %+v and then %+v", fired, n)
	}
	await(func() bool { return r.copies() == 0 })
}

func TestAnAlertThatWasPostedWithoutALeaderOutlastsItsGatewaysDisk(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		fired, _ := r.postUnsaved(seen)
		r.expectResolvedByAnother(seen, fired)
	})
}

func TestAnAlertThatWasPostedWithoutALeaderOrTheStoreOutlastsItsGatewaysDisk(t *testing.T) {
	known.Bug(t, "an-unsaved-alert-dies-with-its-gateway")
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		fired, _ := r.postUnsaved(seen)
		files, _ := r.files.List(t.Context(), "test/"+estateFolder)
		for _, f := range files { // as if the store had been out of reach
			r.must(r.files.Remove(t.Context(), "test/"+estateFolder+"/"+f.Name))
		}
		r.expectResolvedByAnother(seen, fired)
	})
}

func TestAnAlertThatIsInheritedDuringALaterJamEndsWhenTrafficMoved(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		fired, _ := r.postUnsaved(map[string]bool{})
		r.start()
		r.send(r.ok("q", 1, 1900), r.ok("q", 2, 1900), r.ok("q", 3, 300))
		later := <-r.posted
		r.leaderAway.Store(false)
		n := <-r.posted
		for n.ID != fired.ID {
			n = <-r.posted
		}
		for r.send(r.ok("q", 4, 300), r.ok("q", 5, 1900)); n.ID != fired.ID || n.Status != "resolved"; {
			n = <-r.posted
		}
		if n.EndsAt.After(later.StartsAt) {
			t.Errorf("it ends at %v, though the next jam began at %v", n.EndsAt, later.StartsAt)
		}
	})
}

func TestAnAlertThatWasPostedWithoutALeaderOutlastsItsGatewaysDiskAndItsRule(t *testing.T) {
	known.Bug(t, "an-unsaved-alert-dies-with-its-gateway")
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		r.postUnsaved(map[string]bool{})
		r.start()
		r.leaderAway.Store(false)
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		for {
			select {
			case n := <-r.posted:
				if n.Status == "resolved" {
					return
				}
			case <-time.After(2 * goneAfter):
				t.Fatal("it is not resolved")
			}
		}
	})
}

func TestTheNotesOfAGatewayThatIsThereAreLeftToIt(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		_, gateway := r.postUnsaved(map[string]bool{})
		r.mu.Lock()
		r.nodes = []api.NodeStatus{{Name: gateway, SilentMS: 3000}}
		r.mu.Unlock()
		h := r.start()
		r.leaderAway.Store(false)
		m := h.jamMonitor()
		r.must(h.alerts.inheritAll(map[string]*monitor{m.notebook.name: m}))
		if n := len(m.notebook.source.Notes()); n != 0 || r.copies() != 1 {
			t.Errorf("it has taken %d notes, and %d copies are left", n, r.copies())
		}
	})
}

func TestWhatADeletedRuleOwesOutlastsItsGateway(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		r.down.Store(true)
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		await(func() bool { return r.refused.Load() > 0 && r.countRecords(retiredRecord) == 1 })
		r.replaceGateway()
		r.down.Store(false)
		if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.Labels["road"] != "primary" || n.Annotations["reason"] == "" {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		await(func() bool { return r.countRecords(retiredRecord)+r.savedShards() == 0 })
	})
}

func TestADeletedRuleIsResolvedThoughNoGatewayLivedToLearnOfThat(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		old := r.gateways[0]
		r.deleteRuleUnnoticed()
		if old.stop(); r.countRecords(retiredRecord) == 0 {
			t.Fatal("the rule has left no record")
		}
		r.startAs(old.alerts.name)
		if n := r.next(seen, "q resolved"); n.ID != fired.ID {
			t.Errorf("got %+v and then %+v", fired, n)
		}
		await(func() bool { return r.countRecords(retiredRecord)+r.savedShards() == 0 })
	})
}

func TestAGatewayThatMissedAJamResolvesItBeforeItRemovesTheDeletedRulesRecords(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		r.start().cut = true
		seen := map[string]bool{}
		r.send(r.ok("q", 1, 300))
		fired := r.next(seen, "q firing")
		old := r.gateways[0]
		r.deleteRuleUnnoticed()
		old.stop()
		await(func() bool { return r.countRecords(retiredRecord)+r.savedShards() == 0 })
		if len(r.posted) == 0 || r.next(seen, "q resolved").ID != fired.ID {
			t.Error("the records are gone, and the alert is not resolved")
		}
	})
}

func TestAGatewayThatStillOwesPutsADeletedRulesRecordBack(t *testing.T) {
	forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
		r.send(r.ok("q", 1, 300))
		r.next(map[string]bool{}, "q firing")
		jam, err := r.client(0).Alert(t.Context(), "jam")
		r.must(err)
		r.down.Store(true)
		r.must(r.client(0).DeleteRule(t.Context(), "jam"))
		for range 2 { // The first removal may come before the gateway's own write.
			r.must(r.gateways[0].alerts.backend.control.PutRecord(t.Context(), retiredKey(&alert.Rule{ID: jam.ID, CreatedMS: jam.CreatedMS}), nil))
			await(func() bool { return r.countRecords(retiredRecord) == 1 })
		}
	})
}

// deleteRuleUnnoticed deletes the rule by way of the first gateway, which from then on gets no news.
func (r *outageTest) deleteRuleUnnoticed() {
	client := r.client(0)
	r.mu.Lock()
	r.gateways, r.batches = r.gateways[1:], nil
	r.mu.Unlock()
	r.must(client.DeleteRule(r.t.Context(), "jam"))
	r.send()
}

func TestAnUnpluggedGatewayPostsItsAlarmOnlyIfNoOtherStayedInTouch(t *testing.T) {
	for name, c := range map[string]struct {
		otherMS int64
		first   string
	}{"the other did": {3600_000, alert.SpeedAlert}, "the other was cut off too": {1, alert.NoDataAlert}} {
		t.Run(name, func(t *testing.T) {
			forBothKindsOfRule(t, func(t *testing.T, r *outageTest) {
				r.send(r.ok("q", 1, 1900))
				r.mu.Lock()
				r.nodes = []api.NodeStatus{{Name: "other", InTouch: true, InTouchMS: c.otherMS}}
				r.mu.Unlock()
				r.leaderAway.Store(true)
				r.connected.Store(new(func() { r.leaderAway.Store(false) })) // Both come within reach at once.
				h := r.gateways[0]
				for range 6 {
					h.cutOff()
				}
				await(func() bool { return !r.leaderAway.Load() })
				h.cut = false
				for end := 2; end <= 80; end++ {
					r.send(r.ok("q", end, 300))
				}
				h.Do(func(now node.Now) { h.Advance(now) })
				if n := <-r.posted; n.Labels["alertname"] != c.first || n.Status != "firing" {
					t.Errorf("the first post is %+v", n)
				}
			})
		})
	}
}

func TestWhatAGatewayLoadsAtItsStartHasNotWaitedThroughACut(t *testing.T) {
	h := newHarness(t, 1).gateways[0]
	c, loaded := newCuts(h.alerts.backend, "new"), time.Now()
	h.cutOff() // as it is until it first hears the mergers
	if from, _ := c.LastCut(); loaded.Before(from) {
		t.Error("the resolutions that it has taken over could be withdrawn")
	}
}

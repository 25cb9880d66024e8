package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/lab/mockserver"
	"github.com/gridline/gridline/internal/model/answer"
)

// A jamTest has a rule for primary roads below 40% of their limits.
type jamTest struct {
	*harness
	posted chan alert.Notification
}

func newJamTest(t *testing.T, gateways int) jamTest {
	t.Parallel()
	posted := make(chan alert.Notification, 20_000)
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var list []alert.Notification
		json.NewDecoder(r.Body).Decode(&list)
		for _, n := range list {
			posted <- n
		}
	}))
	t.Cleanup(hook.Close)
	r := newHarness(t, gateways, hook.URL)
	_, err := r.client(0).PutRule(t.Context(), "jam", api.Rule{Selector: "road=primary", Quantile: 0.5, BelowShareOfLimit: new(0.4), Webhook: hook.URL})
	r.must(err)
	return jamTest{r, posted}
}

// next returns the next notification with some query and status. Only repeats and notices may come before it.
func (r jamTest) next(seen map[string]bool, want string) alert.Notification {
	r.t.Helper()
	for n := range r.posted {
		if !seen[n.ID+n.Status] && n.Status != alert.NoticeStatus {
			seen[n.ID+n.Status] = true
			if n.Labels["query"]+" "+n.Status != want {
				r.t.Fatalf("want %s, got %+v", want, n)
			}
			return n
		}
	}
	panic("the channel is never closed")
}

func TestOneRuleFollowsEachQuerysLimitAndLabels(t *testing.T) {
	r, seen := newJamTest(t, 1), map[string]bool{}
	r.addRoad("fast", "primary", 20)
	r.addRoad("slow", "primary", 10)
	r.addRoad("minor", "minor", 20)
	r.catchUp()
	r.send(r.ok("minor", 1, 600), r.ok("slow", 1, 600), r.ok("fast", 1, 600))
	if n := r.next(seen, "fast firing"); !strings.HasSuffix(n.Annotations["summary"], "below 28.8 km/h (17.9 mph), which is 40% of its limit") {
		t.Error(n.Annotations)
	}
	a, err := r.client(0).Alert(t.Context(), "jam")
	r.must(err)
	if a.State != api.Firing || *a.Matches != (api.Matches{Firing: 1, Normal: 1}) || len(a.Queries) != 1 || a.Queries[0].Query != "fast" {
		t.Errorf("got %+v, %+v", a, a.Matches)
	}
	r.change("slow", api.Change{LimitMPS: new(20.0), ThresholdsMPS: &[]float64{}})
	r.send(r.ok("slow", 1, 600), r.ok("slow", 2, 600))
	r.next(seen, "slow firing")
	r.change("fast", api.Change{Labels: map[string]string{"road": "minor"}})
	if n := r.next(seen, "fast resolved"); n.Labels["road"] != "primary" {
		t.Errorf("it is resolved under other labels than it fired: %v", n.Labels)
	}
	r.change("minor", api.Change{Labels: map[string]string{"road": "primary"}})
	r.send(r.ok("minor", 1, 600))
	r.next(seen, "minor firing")
	r.must(r.client(0).DeleteQuery(t.Context(), "minor"))
	r.next(seen, "minor resolved")
	r.must(r.client(0).DeleteRule(t.Context(), "jam"))
	r.next(seen, "slow resolved")
	await(func() bool { return r.savedShards() == 0 })
}

// savedShards counts the records that have rules' states.
func (r *harness) savedShards() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for key := range r.view.Records {
		if strings.HasPrefix(key, "alerts/") && !strings.HasSuffix(key, "/sent") && !strings.HasSuffix(key, "/judged") {
			n++
		}
	}
	return n
}

func TestAMatchsJamOutlastsItsGatewayAndIsResolvedUnderTheSameID(t *testing.T) {
	long.Waits(t, "it waits for a jam to begin and end")
	r, seen := newJamTest(t, 1), map[string]bool{}
	r.addRoad("q", "primary", 20)
	r.send(r.ok("q", 1, 300))
	fired := r.next(seen, "q firing")
	await(func() bool { return r.savedShards() == 1 })
	r.mu.Lock()
	old := r.gateways[0]
	r.gateways, r.batches = nil, nil
	r.mu.Unlock()
	old.stop()
	r.start()
	for end := 200; end <= 1000; end++ {
		unobserved := r.ok("q", end, 1900)
		unobserved.Observed = 0.6
		r.send(unobserved)
	}
	r.send(r.ok("q", 1001, 1900))
	if n := r.next(seen, "q resolved"); n.ID != fired.ID || n.EndsAt.Unix() != int64(testStart+1001) {
		t.Errorf("got %+v and then %+v", fired, n)
	}
}

func TestAlertsHaveTheirQuerysLabelsFromAGatewaysStartAndSayWhenAChangeEndsThem(t *testing.T) {
	r := newJamTest(t, 1)
	r.addRoad("q", "primary", 20)
	r.change("q", api.Change{Labels: map[string]string{"area": "north", "mixed_with": "", "rule": "its own"}})
	jam, err := r.client(0).Alert(t.Context(), "jam")
	r.must(err)
	jam.WebhookFormat = api.AlertmanagerFormat
	_, err = r.client(0).PutRule(t.Context(), "all", jam.Rule)
	r.must(err)
	_, err = r.client(0).PutRule(t.Context(), "one", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(4.0), Webhook: jam.Webhook, Labels: map[string]string{"area": "south"}})
	r.must(err)
	hears := func(status, reason string) {
		want := map[string]string{
			"all": "map[alertname:GridlineSpeed area:north query:q road:primary rule:all]",
			"one": "map[alertname:GridlineSpeed area:south query:q road:primary rule:one]",
		}
		for heard := map[string]bool{}; len(heard) < len(want); {
			if n := <-r.posted; n.Status == status && n.Labels["rule"] != "jam" {
				delete(n.Labels, alert.EpisodeLabel)
				heard[n.Labels["rule"]] = true
				if fmt.Sprint(n.Labels) != want[n.Labels["rule"]] || !strings.HasSuffix(n.Annotations["reason"], reason) {
					t.Errorf("got %+v", n)
				}
			}
		}
	}
	r.send(r.ok("q", 1, 300))
	hears("firing", "")
	await(func() bool { return r.savedShards() == 3 })
	r.mu.Lock()
	old := r.gateways[0]
	r.gateways = nil
	r.mu.Unlock()
	old.stop()
	r.start()
	r.send(answer.Answer{Query: r.ok("q", 2, 0).Query, End: testStart + 2, Status: answer.Empty, Observed: 1})
	r.change("q", api.Change{MixedWith: new("the bridge")})
	r.send(r.ok("q", 1, 300), r.ok("q", 2, 300), r.ok("q", 3, 300))
	hears("resolved", "from another road")
}

func TestThousandsOfJamsAtOnceAreEachFiredAndThenResolved(t *testing.T) {
	const roads = 2500
	r := newJamTest(t, 3)
	all := make([]api.QueryWithID, roads)
	for i := range all {
		all[i] = api.QueryWithID{ID: fmt.Sprint(i), Query: someQuery()}
		all[i].LimitMPS, all[i].Labels = 20, map[string]string{"road": "primary"}
	}
	for some := range slices.Chunk(all, api.MaxEdits) {
		_, err := r.client(0).EditQueries(t.Context(), api.Edit{Put: some})
		r.must(err)
	}
	r.catchUp()
	var answers []answer.Answer
	for _, q := range all {
		answers = append(answers, r.ok(q.ID, 1, 300), r.ok(q.ID, 2, 1900))
	}
	r.send(answers...)
	for fired, resolved := map[string]bool{}, map[string]bool{}; len(resolved) < roads; {
		if n := <-r.posted; n.Status == "firing" {
			fired[n.ID] = true
		} else {
			resolved[n.ID] = true
			if !fired[n.ID] {
				t.Fatalf("%+v had not fired", n)
			}
		}
	}
}

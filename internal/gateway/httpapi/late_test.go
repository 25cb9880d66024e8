package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

func (r *harness) addGrace(ms int) {
	r.mu.Lock()
	cluster := r.view.Cluster
	cluster.AddedGraces = []view.AddedGraces{{GracesMS: []int{ms}}}
	r.commit(&view.Update{Cluster: &cluster})
	r.mu.Unlock()
	await(func() bool {
		c, _ := r.client(0).City(r.t.Context())
		return slices.Equal(c.LaterGracesMS, []int{ms})
	})
}

func waitingQuery(graceMS int) api.Query {
	return api.Query{Area: api.Box(0, 0, 1, 1), Quantiles: []float64{0.5}, WindowS: 60, RefreshS: 1, GraceMS: graceMS}
}

func TestAQueryWaitsForWholeSecondsUpToLateS(t *testing.T) {
	r := newHarness(t, 1)
	r.addGrace(30_500)
	for _, ms := range []int{100, 31_500, 30_000} {
		if _, err := r.client(0).PutQuery(t.Context(), "q", waitingQuery(ms)); err == nil || !strings.Contains(err.Error(), "grace_ms") || !strings.Contains(err.Error(), "late_s of 30") {
			t.Errorf("%d: %v", ms, err)
		}
	}
	for _, ms := range []int{500, 0} {
		if _, err := r.client(0).PutQuery(t.Context(), "q", waitingQuery(ms)); err != nil {
			t.Errorf("%d: %v", ms, err)
		}
	}
	if _, err := r.client(0).PutQuery(t.Context(), "q", waitingQuery(17_500)); client.StatusOf(err) != http.StatusConflict {
		t.Errorf("the same query with another grace: %v", err)
	}
}

func TestAQueryThatWaitsStatesItsCutoffAndItsAlertCountsFromThere(t *testing.T) {
	r := newHarness(t, 1)
	r.addGrace(30_500)
	_, err := r.client(0).PutQuery(t.Context(), "q", waitingQuery(30_500))
	r.must(err)
	r.send(answer.Answer{End: testStart + 30}) // of no query; it tells the time
	_, err = r.client(0).PutRule(t.Context(), "jam", api.Rule{Query: "q", Quantile: 0.5, BelowMPS: new(5.0), HoldS: 3})
	r.must(err)
	for end := 1; end <= 4; end++ { // They ended before the rule was made, but their cut-offs come after.
		r.send(r.ok("q", end, 300))
	}
	await(func() bool {
		a, _ := r.client(0).Alert(t.Context(), "jam")
		return a.State == api.Firing && a.CutoffMS == (testStart+4).Millis()+30_500
	})
	if a, err := r.client(0).Latest(t.Context(), "q"); err != nil || a.CutoffMS != a.EndMS+30_500 || !a.Final {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAQuestionTakesARecentCutoff(t *testing.T) {
	r := newHarness(t, 1)
	r.addGrace(600_500)
	go func() {
		await(func() bool { return r.asked().Once })
		r.send(r.ok(r.asked().ID, -900, 1234))
	}()
	// The window is older than retention_s, which counts from the end of late_s.
	a, err := r.client(0).Ask(t.Context(), api.Question{Area: api.Box(0, 0, 1, 1), Quantiles: []float64{0.5}, WindowS: 60, EndMS: (testStart - 900).Millis()})
	if err != nil || a.CutoffMS != testStart.Millis()+500 {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestAGatewayThatIsBehindTakesAWaitThatWasJustAllowed(t *testing.T) {
	r := newHarness(t, 1)
	r.mu.Lock()
	cluster, gateways := r.view.Cluster, r.gateways
	cluster.AddedGraces = []view.AddedGraces{{GracesMS: []int{30_500}}}
	added := &view.Update{Cluster: &cluster}
	r.gateways = nil
	r.commit(added)
	r.gateways = gateways
	r.arriving = func(*control.Request) { gateways[0].updates <- added; r.arriving = nil }
	r.mu.Unlock()
	r.must(errorOf(r.client(0).PutQuery(t.Context(), "q", waitingQuery(30_500))))
}

package httpapi

import (
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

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

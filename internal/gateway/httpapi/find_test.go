package httpapi

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

func TestQueriesAndTheirNewestAnswersAreFoundByBoxAndName(t *testing.T) {
	r := newHarness(t, 1)
	feature := func(id, name string, west, side float64) api.Feature {
		return api.Feature{ID: id, Geometry: api.Box(west, 0, west+side, side), Properties: map[string]any{"title": name, "posted": map[string]float64{"a": 10}[id]}}
	}
	made, err := r.client(0).PutCollection(t.Context(), api.Collection{
		NameProperty: "title", LimitProperty: "posted", Quantiles: []float64{0.5}, WindowS: 10, RefreshS: 1,
		Areas: api.FeatureCollection{Type: "FeatureCollection", Features: []api.Feature{
			feature("a", "Töölö\nbay", 0, 0.01), feature("b", "Market Square", 0.02, 0.03), feature("c-7", "Market Street", 0.06, 0.02),
		}},
	})
	r.must(err)
	if q := made[0]; q.Name != "Töölö bay" || q.LimitMPS != 10 || fmt.Sprint(q.ThresholdsMPS) != "[10]" {
		t.Errorf("registered %+v", q)
	}
	for parameters, want := range map[string]string{
		"":                               "a b c-7 of 3",
		"search=TOOLO":                   "a of 1",
		"search=str+mark":                "c-7 of 1",
		"search=c-7":                     "c-7 of 1",
		"bbox=0.01,0,0.02,0.1":           "a b of 2",
		"bbox=-400,-100,400,100&limit=1": "a of 3",
		"order=size&limit=2":             "b c-7 of 3",
		"order=size&limit=1&search=t":    "a of 3",
		"bbox=0,0,0.05,1&search=market":  "b of 1",
		"bbox=1,1,2,2":                   "of 0",
	} {
		var list api.QueryList
		r.must(json.NewDecoder(r.request("GET", "/v1/queries?"+parameters, "").Body).Decode(&list))
		got := ""
		for _, q := range list.Queries {
			got += q.ID + " "
		}
		got += fmt.Sprint("of ", list.Total)
		if got != want {
			t.Errorf("%s: got %s, want %s", parameters, got, want)
		}
	}
	for _, box := range []string{"1,2,3", "3,0,1,1", "NaN,0,1,1", "a,b,c,d"} {
		if response := r.request("GET", "/v1/streets?bbox="+box, ""); response.StatusCode != 422 || !strings.Contains(r.text(response), "bbox") {
			t.Errorf("bbox=%s: got %s", box, response.Status)
		}
	}

	r.send(r.ok("b", 1, 200), r.ok("b", 2, 300))
	latest, err := r.client(0).FindLatest(t.Context(), client.Search{Text: "market"})
	if err != nil || latest.Total != 2 || len(latest.Answers) != 1 || latest.Answers[0].Values[0].SpeedMPS != 3 {
		t.Errorf("got %+v, %v", latest, err)
	}
}

func TestAScrapeCanChooseItsQueriesByASearch(t *testing.T) {
	r := newHarness(t, 1)
	r.add("north-1", "south-1")
	r.request("GET", "/v1/queries", "") // waits until the gateway has seen them
	r.send(r.ok("north-1", 1, 1000), r.ok("south-1", 1, 1000))
	if metrics := r.text(r.request("GET", "/v1/metrics?search=NORTH", "")); !strings.Contains(metrics, "north-1") || strings.Contains(metrics, "south-1") {
		t.Error(metrics)
	}
	if response := r.request("GET", "/v1/metrics?search=north&query=south-1", ""); response.StatusCode != 422 {
		t.Errorf("with ids too: %s", response.Status)
	}
}

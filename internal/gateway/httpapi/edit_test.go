package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/streets"
)

func withID(id string, windowS int, quantile float64) api.QueryWithID {
	return api.QueryWithID{ID: id, Query: api.Query{Area: api.Box(0, 0, 0.001, 0.001), Quantiles: []float64{quantile}, WindowS: windowS, RefreshS: 60, Epsilon: 0.1}}
}

func TestEachQueryOfAnEditSucceedsOrIsRefusedByItself(t *testing.T) {
	r := newHarness(t, 2)
	_, err := r.client(0).EditQueries(t.Context(), api.Edit{Put: []api.QueryWithID{withID("old", 60, 0), withID("taken", 60, 0)}})
	r.must(err)
	edit := api.Edit{Delete: []string{"old", "absent"}, Put: []api.QueryWithID{withID("", 60, 0), withID("bad", 60, 85), withID("taken", 30, 0), withID("new", 60, 0)}}
	for range 2 {
		edited, err := r.client(0).EditQueries(t.Context(), edit)
		r.must(err)
		all, err := r.client(1).Queries(t.Context())
		r.must(err)
		got := ""
		for _, refusal := range edited.Refused {
			got += fmt.Sprintf("%q %d, ", refusal.ID, refusal.Status)
		}
		for _, q := range all {
			got += fmt.Sprint(q.ID, " ", q.WindowS, " s, ")
		}
		if got != `"" 422, "bad" 422, "taken" 409, new 60 s, taken 60 s, ` || !slices.Contains(edited.Absent, "absent") {
			t.Error(got, edited.Absent)
		}
	}
	_, err = r.client(0).EditQueries(t.Context(), api.Edit{Delete: []string{"new"}, Put: edit.Put})
	r.refused(err, http.StatusUnprocessableEntity, "comes twice")
}

func TestQueriesAreListedInPages(t *testing.T) {
	r := newHarness(t, 1)
	const queries = 11 * api.MaxEdits
	for n := 0; n < queries; {
		var edit api.Edit
		for ; len(edit.Put) < api.MaxEdits; n++ {
			edit.Put = append(edit.Put, withID(fmt.Sprintf("a&%05d", n), 60, 0))
		}
		_, err := r.client(0).EditQueries(t.Context(), edit)
		r.must(err)
	}
	var page api.QueryList
	r.must(json.Unmarshal([]byte(r.text(r.request("GET", "/v1/queries?limit=2&after=a%2600004", ""))), &page))
	if len(page.Queries) != 2 || page.Queries[0].ID != "a&00005" || page.Total != queries-5 {
		t.Errorf("%+v", page)
	}
	all, err := r.client(0).QueryList(t.Context())
	if err != nil || len(all.Queries) != queries || all.Total != queries || all.Queries[queries-1].ID != "a&10999" {
		t.Errorf("%d of %d, %v", len(all.Queries), all.Total, err)
	}
}

// BenchmarkRegisteringRoads includes the client, and a stand-in for the leader.
func BenchmarkRegisteringRoads(b *testing.B) {
	const roads = 2000
	r := newHarness(b, 1)
	stretches := make([]streets.Stretch, roads)
	for i := range stretches {
		lon, lat := 0.0012345*float64(i%50), 0.0012345*float64(i/50)
		line := streets.Line{{lon, lat}, {lon + 0.0010001, lat + 0.0000123}, {lon + 0.0020002, lat + 0.0010003}}
		stretches[i] = streets.Stretch{ID: fmt.Sprint("avenue-", i), Name: fmt.Sprint("Avenue ", i), LimitMPS: 13.89, Corridor: streets.Corridor{Parts: []streets.Line{line}, WidthM: 30}}
	}
	for n := 0; b.Loop(); n++ {
		template := api.Collection{IDPrefix: fmt.Sprint(n), Quantiles: []float64{0.5, 0.85}, WindowS: 300, RefreshS: 60, Epsilon: 0.01}
		_, err := r.client(0).PutCollection(b.Context(), streets.Collection(template, stretches))
		r.must(err)
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(roads*b.N), "µs/road")
}

package httpapi

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// addRoad registers a query of some class of road, with a limit in m/s.
func (r *harness) addRoad(id, class string, limit float64) {
	q := someQuery()
	q.LimitMPS, q.Labels = limit, map[string]string{"road": class, "area": `"area":{`, "mixed_with": "nothing"}
	_, err := r.client(0).PutQuery(r.t.Context(), id, q)
	r.must(err)
}

// change returns once every gateway knows of the change.
func (r *harness) change(id string, c api.Change) {
	_, err := r.client(0).ChangeQuery(r.t.Context(), id, c)
	r.must(err)
	r.catchUp()
}

func (r *harness) catchUp() {
	for _, h := range r.gateways {
		r.must(h.backend.catchUp(r.t.Context()))
	}
}

func TestEveryListTakesASelector(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoad("high-street", "primary", 10)
	r.addRoad("back-lane", "minor", 10)
	r.catchUp()
	r.send(r.ok("high-street", 1, 500), r.ok("back-lane", 1, 500))
	span := fmt.Sprintf(`"from_ms":%d,"to_ms":%d}`, testStart.Millis()-3600_000, testStart.Millis())
	for _, call := range [][3]string{
		{"GET", "/v1/queries?selector=S"}, {"GET", "/v1/latest?selector=S"}, {"GET", "/v1/metrics?selector=S"}, {"GET", "/v1/export?selector=S"},
		{"POST", "/v1/history", `{"selector":"S",` + span},
	} {
		ask := func(selector string) string {
			return r.text(r.request(call[0], strings.Replace(call[1], "S", selector, 1), strings.Replace(call[2], "S", selector, 1)))
		}
		if text := ask("road=~trunk|primary"); !strings.Contains(text, "high-street") || strings.Contains(text, "back-lane") || strings.Contains(text, "gridline_query_mixed{") {
			t.Errorf("%s: %s", call[1], text)
		}
		if text := ask("road=none"); strings.Contains(text, "high-street") || strings.Contains(text, "detail") {
			t.Errorf("%s, with no match: %s", call[1], text)
		}
		if text := ask("road"); !strings.Contains(text, "is not a selector") {
			t.Errorf("%s, with a mistake: %s", call[1], text)
		}
	}
	const series = `gridline_query_labels{label_area="\"area\":{",label_mixed_with="nothing",label_road="minor",query="back-lane"} 1`
	if text := r.text(r.request("GET", "/v1/metrics", "")); !strings.Contains(text, series) {
		t.Error(text)
	}
}

func TestAChangeSetsAndRemovesOnlyTheLabelsThatItNames(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoad("q", "minor", 0)
	q, err := r.client(0).ChangeQuery(t.Context(), "q", api.Change{Labels: map[string]string{"area": "", "district": "Neukölln"}})
	if want := map[string]string{"road": "minor", "mixed_with": "nothing", "district": "Neukölln"}; err != nil || !maps.Equal(q.Labels, want) {
		t.Errorf("got %v, %v", q.Labels, err)
	}
	if _, err := r.client(0).ChangeQuery(t.Context(), "q", api.Change{Labels: map[string]string{"a b": "c"}}); err == nil || !strings.HasPrefix(err.Error(), "labels:") {
		t.Errorf("got %v", err)
	}
}

func TestAStreamFollowsEachQueryWhileItsLabelsMatch(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoad("leaves", "primary", 0)
	r.addRoad("joins", "minor", 0)
	r.catchUp()
	s, err := r.client(0).Watch(t.Context(), client.WatchOptions{Selector: "road=primary"})
	r.must(err)
	expect := func(id string) {
		t.Helper()
		if a, err := s.Next(); err != nil || a.Query != id || a.Status != api.OK {
			t.Fatalf("want %s, got %+v, %v", id, a, err)
		}
	}
	r.send(r.ok("joins", 1, 500), r.ok("leaves", 1, 500))
	expect("leaves")
	r.change("leaves", api.Change{Labels: map[string]string{"road": "minor"}})
	r.change("joins", api.Change{Labels: map[string]string{"road": "primary"}})
	r.send(r.ok("leaves", 1, 500), r.ok("leaves", 2, 500), r.ok("joins", 1, 500))
	expect("joins")
	r.addRoad("later", "primary", 0)
	r.send(r.ok("later", 1, 500))
	expect("later")
}

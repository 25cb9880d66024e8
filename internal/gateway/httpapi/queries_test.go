package httpapi

import (
	"encoding/json"
	"flag"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/reading"
)

var update = flag.Bool("update", false, "write docs/openapi.yaml afresh")

func TestTheCommittedOpenAPIDocumentIsTheOneServed(t *testing.T) {
	const path = "../../../docs/openapi.yaml"
	r := newHarness(t, 1)
	served := r.text(r.request("GET", "/openapi.yaml", ""))
	if *update {
		r.must(os.WriteFile(path, []byte(served), 0o644))
	}
	if committed, _ := os.ReadFile(path); string(committed) != served {
		t.Error("docs/openapi.yaml is stale: go test ./internal/gateway/httpapi -run OpenAPI -update")
	}
}

const triangle = `{"type":"Polygon","coordinates":[[[0,0],[0.1,0],[0,0.1],[0,0]]]}`
const goodBody = `{"area":` + triangle + `,"quantiles":[0],"window_s":60,"refresh_s":1,"epsilon":0}`

func TestABadQueryIsRefusedWithAProblemThatNamesTheField(t *testing.T) {
	r := newHarness(t, 1)
	for _, c := range [][3]string{
		{`"epsilon":0`, `"epsilon":0.6`, "epsilon"},
		{`"epsilon":0`, `"epsilon":null`, "epsilon"},
		{`"epsilon":0`, `"epsilon":NaN`, "body"},
		{`,"epsilon":0`, ``, "epsilon"},
		{`"epsilon":0`, `"epsilon":0,"Refresh_S":0`, "Refresh_S"},
		{`"epsilon":0`, `"epsilon":0,"width_m":5`, "width_m"},
		{`"epsilon":0`, `"epsilon":0,"patience_s":-1`, "patience_s"},
		{`:[0],`, `:[],`, "quantiles"},
		{`:[0],`, `:[0.5,85],`, "quantiles[1]"},
		{`"window_s":60`, `"window_s":601`, "window_s"},
		{`"window_s":60`, `"window_s":1.5`, "window_s"},
		{`"refresh_s":1`, `"refresh_s":0`, "refresh_s"},
		{`Polygon`, `Point`, "area.type"},
		{`[0,0.1]`, `[0,0.1],[0.1,0.1]`, "area"},
		{triangle, `{"type":"LineString","coordinates":[[0,0],[0.1,0]]}`, "width_m"},
		{triangle, `{"type":"LineString","coordinates":[[0,null],[0.1,0]]},"width_m":9`, "area"},
		{triangle, `{"type":"MultiLineString","coordinates":[[[0,0],[0.1,0]],[[0,0]]]},"width_m":9`, "line 1"},
		{triangle, `{"type":"LineString","coordinates":[[0,0],[0.1,0]]},"width_m":9,"direction":"along","heading_deg":[0,9]`, "direction"},
		{`"epsilon":0`, `"epsilon":0,"direction":"along"`, "direction"},
		{`"epsilon":0`, `"epsilon":0,"classes":[]`, "classes"},
		{`"epsilon":0`, `"epsilon":0,"classes":["boat"]`, "classes"},
		{`"epsilon":0`, `"epsilon":0,"classes":[null]`, "classes"},
		{`"epsilon":0`, `"epsilon":0,"heading_deg":[]`, "heading_deg"},
		{`"epsilon":0`, `"epsilon":0,"heading_deg":[0,360]`, "heading_deg[1]"},
		{`"epsilon":0`, `"epsilon":0,"heading_deg":[0.5,9]`, "heading_deg"},
		{`"epsilon":0`, `"epsilon":0,"heading_deg":[null,9]`, "heading_deg"},
		{`"epsilon":0`, `"epsilon":0,"weight":"mass"`, "weight"},
		{`"epsilon":0`, `"epsilon":0,"thresholds_mps":[1,-1]`, "thresholds_mps[1]"},
		{`"epsilon":0`, `"epsilon":0,"thresholds_mps":[null]`, "thresholds_mps"},
		{goodBody, strings.Repeat(" ", maxQueryBytes+1), "too large"},
	} {
		response := r.request("PUT", "/v1/queries/q", strings.Replace(goodBody, c[0], c[1], 1))
		var p api.Problem
		r.must(json.NewDecoder(response.Body).Decode(&p))
		if p.Status/100 != 4 || p.Status != response.StatusCode || response.Header.Get("Content-Type") != "application/problem+json" || !strings.Contains(p.Detail, c[2]) {
			t.Errorf("%.80s: got %d %+v, want it to name %s", c[1], response.StatusCode, p, c[2])
		}
	}
}

func TestTheSameQueryAgainIsHarmlessAndAnotherIsAConflict(t *testing.T) {
	r := newHarness(t, 1)
	respelt := strings.NewReplacer("0.1", "1e-1", ",", " , ", `"epsilon"`, `"patience_s":5,"epsilon"`).Replace(goodBody)
	for _, c := range []struct {
		body string
		want int
	}{
		{goodBody, 201}, {goodBody, 200}, {respelt, 200}, {strings.Replace(goodBody, "60", "61", 1), 409},
		{`{"weight":"time",` + goodBody[1:], 200}, {`{"weight":"distance",` + goodBody[1:], 409}, {`{"thresholds_mps":[5],` + goodBody[1:], 409},
	} {
		response := r.request("PUT", "/v1/queries/q", c.body)
		if text := r.text(response); response.StatusCode != c.want || c.want < 300 && !strings.Contains(text, `"epsilon":0`) {
			t.Errorf("got %d %s, want %d", response.StatusCode, text, c.want)
		}
	}
}

func TestAQueryWithAnyIDIsSeenAtOnceThroughAnotherGateway(t *testing.T) {
	r := newHarness(t, 2)
	other := r.client(1)
	for _, id := range []string{"plain", "a/b", "..", "a b,c&d=e#f?", `"é\`, "%41", "latest"} {
		r.add(id)
		s, err := other.Watch(t.Context(), client.WatchOptions{Queries: []string{id}})
		r.must(err)
		r.send(r.ok(id, 1, 1000))
		a, err := s.Next()
		r.must(err)
		s.Close()
		if latest, err := other.Latest(t.Context(), id); err != nil || a.Query != id || latest.Query != id {
			t.Errorf("%q: got %+v and %+v, %v", id, a, latest, err)
		}
		r.must(r.client(0).DeleteQuery(t.Context(), id))
		if _, err := other.Query(t.Context(), id); client.StatusOf(err) != http.StatusNotFound {
			t.Errorf("%q after its deletion: %v", id, err)
		}
	}
}

func TestACollectionWithOneBadFeatureRegistersNothing(t *testing.T) {
	r := newHarness(t, 1)
	c := r.client(0)
	r.add("d/taken")
	collection := api.Collection{IDPrefix: "d/", WidthM: 20, Quantiles: []float64{0.85}, WindowS: 60, RefreshS: 5}
	good := []api.Feature{
		{ID: 7, Geometry: api.Box(0, 0, 0.1, 0.1)},
		{Properties: map[string]any{"name": "road"}, Geometry: api.LineString([][2]float64{{0, 0}, {0.1, 0.1}})},
	}
	for _, bad := range []api.Feature{{Geometry: good[0].Geometry}, good[0], {ID: "taken", Geometry: good[0].Geometry}, {ID: "flat", Geometry: api.Box(0, 0, 0, 0)}} {
		collection.Areas = api.FeatureCollection{Type: "FeatureCollection", Features: append(good, bad)}
		_, err := c.PutCollection(t.Context(), collection)
		if all, _ := c.Queries(t.Context()); err == nil || !strings.Contains(err.Error(), "features[2]") || len(all) != 1 {
			t.Errorf("got %v, and %d queries", err, len(all))
		}
	}
	collection.Areas.Features = good
	if made, err := c.PutCollection(t.Context(), collection); err != nil || made[0].ID != "d/7" || made[1].ID != "d/road" || made[1].WidthM != 20 {
		t.Errorf("got %+v, %v", made, err)
	}
}

func TestAQuestionIsAnsweredOnceAndLeavesNothingBehind(t *testing.T) {
	r := newHarness(t, 1)
	question := api.Question{Area: api.Box(0, 0, 1, 1), Quantiles: []float64{0.5}, WindowS: 60}
	for _, end := range []reading.Second{testStart + 60, testStart - 590} {
		question.EndMS = end.Millis()
		if _, err := r.client(0).Ask(t.Context(), question); err == nil || !strings.Contains(err.Error(), "end_ms") {
			t.Errorf("a window out of reach: %v", err)
		}
	}
	go func() {
		await(func() bool { return r.asked().Once })
		r.send(r.ok(r.asked().ID, -400, 1234))
	}()
	question.EndMS = (testStart - 400).Millis()
	if a, err := r.client(0).Ask(t.Context(), question); err != nil || a.EndMS != question.EndMS || a.CutoffMS != a.EndMS+500 || !a.Final || a.Values[0].SpeedMPS != 12.34 {
		t.Errorf("got %+v, %v", a, err)
	}
	await(func() bool { return !r.asked().Once })
}

func TestAMinimumSpeedLeavesOutExactlyTheSlowerReadings(t *testing.T) {
	for s := range reading.MaxSpeed {
		if minSpeedOf(s.MPS()) != s || minSpeedOf(s.MPS()+0.001) != s+1 {
			t.Fatalf("at %v", s.MPS())
		}
	}
}

func TestWithoutCoordinatorsAnswersGoOnAndTheStatusSaysSo(t *testing.T) {
	long.Waits(t, "it waits until the coordinators are missed")
	t.Parallel()
	r := newHarness(t, 1)
	c := r.client(0)
	r.add("q")
	if q, err := c.Query(t.Context(), "q"); err != nil || q.Stale {
		t.Fatalf("a query that the leader confirms: stale is %v, %v", q.Stale, err)
	}
	r.leader.Close()
	s, err := c.Watch(t.Context(), client.WatchOptions{Queries: []string{"q"}})
	r.must(err)
	r.send(r.ok("q", 1, 1000))
	_, err = s.Next()
	r.must(err)
	if status, err := c.Status(t.Context()); err != nil || status.Leader != "" || status.Queries != 1 {
		t.Errorf("got %+v, %v", status, err)
	}
	if q, err := c.Query(t.Context(), "q"); err != nil || !q.Stale {
		t.Errorf("a query that may have been deleted: stale is %v, %v", q.Stale, err)
	}
	if _, err := c.Latest(t.Context(), "unknown"); client.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("a query that may exist: %v", err)
	}
}

func FuzzNoBodyMakesAQueryThatANodeCannotRun(f *testing.F) {
	f.Add(goodBody)
	f.Add(strings.Replace(goodBody, triangle, `{"type":"LineString","coordinates":[[0,0],[0.1,0]]},"width_m":9`, 1))
	f.Fuzz(func(t *testing.T, body string) {
		r := newHarness(t, 1)
		w := httptest.NewRecorder()
		r.gateways[0].web.Config.Handler.ServeHTTP(w, httptest.NewRequest("PUT", "/v1/queries/q", strings.NewReader(body)))
		q := r.view.Queries["q"]
		sound := q != nil && q.Refresh >= 1 && q.Window >= 1 && len(q.Quantiles) > 0 && len(q.Area) > 0 && q.Epsilon >= 0 && q.Epsilon <= 0.5 && q.Patience >= 0
		if w.Code/100 != 4 && !sound {
			t.Fatalf("%d %s made %+v", w.Code, w.Body, q)
		}
	})
}

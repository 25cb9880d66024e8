package httpapi

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
)

func TestAMistakeIsRefusedWithWhatWasProbablyMeant(t *testing.T) {
	r := newHarness(t, 1)
	r.add("q")
	for _, c := range []struct{ method, path, body, want string }{
		{"GET", "/v1/answers?querry=q", "", `did you mean "query"?`},
		{"GET", "/v1/answers?query=q&after=0", "", `did you mean "after_ms"?`},
		{"GET", "/v1/answers?query=q;after_ms=0", "", "semicolon"},
		{"GET", "/v1/answers?query=", "", "no value"},
		{"GET", "/v1/queries?selector=team=roads&selector=stage=trial", "", "selector: it is given twice"},
		{"GET", "/v1/queries?bbox=0,0,1,1&bbox=0,0,2,2", "", "bbox: it is given twice"},
		{"GET", "/v1/queries?order=size&after=a", "", "only the order of id has pages"},
		{"GET", "/v1/latest?order=size&after=a", "", "only the order of id has pages"},
		{"GET", "/v1/export?fromat=parquet", "", `did you mean "format"?`},
		{"GET", "/v1/metrics?id=q", "", "query"},
		{"GET", "/v1/status?verbose=1", "", "verbose"},
		{"DELETE", "/v1/queries/q?dry_run=true", "", "dry_run"},
		{"GET", "/v1/answers?after_ms=1800000000", "", "in seconds"},
		{"GET", "/v1/export?after_ms=1800000000000000", "", "in microseconds"},
		{"POST", "/v1/answers", `{"after_ms_of":{"q":1800000000}}`, "in seconds"},
		{"POST", "/v1/ask", strings.Replace(goodBody, `"refresh_s":1`, `"end_ms":1800000000`, 1), "in seconds"},
		{"PUT", "/v1/queries/new", strings.Replace(goodBody, `"epsilon"`, `"patience":9,"epsilon"`, 1), `did you mean "patience_s"?`},
		{"PUT", "/v1/queries/new", strings.Replace(goodBody, triangle, `{"type":"Polygon","coordinates":[[[9,9],[10,9],[9,10],[9,9]]]}`, 1), "outside the city"},
		{"PUT", "/v1/alerts/a", `{"query":"q","quantile":0.5,"below_mps":4,"hold":60}`, `did you mean "hold_s"?`},
		{"PUT", "/v1/tokens/t", `{"rights":["read"],"limits":{"conections":5}}`, `did you mean "connections"?`},
	} {
		response := r.request(c.method, c.path, c.body, "Content-Type", "application/json")
		var p api.Problem
		if response.StatusCode == http.StatusUnprocessableEntity {
			r.must(json.NewDecoder(response.Body).Decode(&p))
		}
		if !strings.Contains(p.Detail, c.want) {
			t.Errorf("%s %s %s: got %d %q, want %q", c.method, c.path, c.body, response.StatusCode, p.Detail, c.want)
		}
	}
}

func TestABodyWithAKeyTwiceIsRefused(t *testing.T) {
	r := newHarness(t, 1)
	response := r.request("PUT", "/v1/queries/new", strings.Replace(goodBody, `"epsilon"`, `"min_count":30,"min_count":1,"epsilon"`, 1))
	if text := r.text(response); response.StatusCode/100 != 4 || !strings.Contains(text, "min_count") {
		t.Errorf("got %d: %s", response.StatusCode, text)
	}
}

func TestAnAreaMayReachBeyondTheCityButNotMissIt(t *testing.T) {
	c, err := city.New(city.File{BBox: []float64{5.1, 52, 5.2, 52.1}, Stations: []city.Station{{ID: 0}, {ID: 1}, {ID: 2}}})
	if err != nil {
		t.Fatal(err)
	}
	for box, want := range map[[4]float64]string{
		{-180, -90, 180, 90}:       "",
		{5.15, 52.05, 6, 53}:       "",
		{5.2, 52.1, 6, 53}:         "", // it shares one corner
		{52.02, 5.12, 52.04, 5.14}: "swapped",
		{6, 53, 7, 54}:             "outside the city",
	} {
		q := someQuery()
		q.Area = api.Box(box[0], box[1], box[2], box[3])
		_, err := compile("q", q, "body.area", c)
		if said, _ := json.Marshal(err); (err == nil) != (want == "") || !strings.Contains(string(said), want) {
			t.Errorf("%v: got %s, want %q", box, said, want)
		}
	}
}

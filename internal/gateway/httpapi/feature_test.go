package httpapi

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
)

func TestAFeatureIsRegisteredAsAGISMeantItOrRefusedWithTheCause(t *testing.T) {
	r := newHarness(t, 1)
	const (
		line    = `{"type": "LineString", "coordinates": [[0, 0], [0.01, 0]]}`
		polygon = `{"type": "Polygon", "coordinates": [[[0, 0], [0.01, 0], [0, 0.01], [0, 0]]]}`
	)
	road := func(id, properties string) string {
		return `{"id": ` + id + `, "geometry": ` + line + `, "properties": {` + properties + `}}`
	}
	collection := func(members ...string) string {
		return `{"id": "c", "properties": {"limit": null}, "geometry": {"type": "GeometryCollection", "geometries": [` + strings.Join(members, ",") + `]}}`
	}
	for i, c := range [][2]string{
		{road(`"a"`, `"limit": "13.89", "width_m": " 8"`), "a: LineString, 8 m, limit 13.89 [13.89]"},
		{road(`"a"`, `"limit": "", "WIDTH_M": 8`), "a: LineString, 8 m, limit 0 []"},
		{road(`7`, `"limit": null, "width_m": null`), "7: LineString, 40 m, limit 0 []"},
		{road(`617700169958293503`, `"limit": 10`), "617700169958293503: LineString"},
		{road(`null`, `"limit": 10, "name": 617700169958293503`), "617700169958293503: LineString"},
		{road(`"a"`, `"limit": 10, "mixed_with": "A1"`), "limit 10 []"},
		{`{"id": "none", "geometry": null, "properties": null}, ` + road(`"a"`, `"limit": 10`), "skipped [0]; a: LineString"},
		{collection(polygon, `{"type": "MultiPolygon", "coordinates": [[[[0, 0], [0.02, 0], [0, 0.02], [0, 0]]]]}`), "c: MultiPolygon"},
		{collection(line, line), "c: MultiLineString, 40 m"},

		{road(`"a"`, `"limit": "13,89"`), `features[0].properties.limit: "13,89" is not a number of m/s`},
		{road(`"a"`, `"limit": "50 km/h"`), `"50 km/h" is not a number`},
		{road(`"a"`, `"limit": "NaN"`), `"NaN" is not a number`},
		{road(`"a"`, `"limit": 1, "width_m": [8]`), `properties.width_m: [8] is not a number of metres`},
		{road(`"a"`, `"Limit": 10`), `no feature has the property "limit"; the first has "Limit"`},
		{`{"id": "none", "geometry": null, "properties": {"limit": 1}}`, "none has a geometry"},
		{`{"id": "a", "geometry": {"type": "Polygon"}, "properties": {"limit": 1}}`, "needs coordinates"},
		{collection(polygon, line), "both polygons and lines"},
		{collection(), "has no geometry"},
	} {
		prefix := fmt.Sprint(i, "/")
		response := r.request("POST", "/v1/queries", `{"id_prefix": "`+prefix+`", "limit_property": "limit", "width_m": 40, "quantiles": [0.5], "window_s": 10, "refresh_s": 1, "epsilon": 0,
			"areas": {"type": "FeatureCollection", "features": [`+c[0]+`]}}`, "Content-Type", "application/json")
		var reply struct {
			api.QueryList
			Detail string
		}
		r.must(json.Unmarshal([]byte(r.text(response)), &reply))
		got := fmt.Sprintf("%sskipped %v", reply.Detail, reply.Skipped)
		for _, q := range reply.Queries {
			got += fmt.Sprintf("; %s: %s, %v m, limit %v %v", strings.TrimPrefix(q.ID, prefix), q.Area.Type, q.WidthM, q.LimitMPS, q.ThresholdsMPS)
		}
		if !strings.Contains(got, c[1]) || response.StatusCode != 200 && response.StatusCode != 422 {
			t.Errorf("%s: got %s, %s; want %s", c[0], response.Status, got, c[1])
		}
	}
	if metrics := r.text(r.request("GET", "/v1/metrics", "")); strings.Count(metrics, "gridline_query_mixed{") != 1 || !strings.Contains(metrics, `gridline_query_mixed{query="5/a"} 1`) {
		t.Errorf("the metrics are %s", metrics)
	}
}

func TestTheThresholdAtTheLimitFollowsIt(t *testing.T) {
	for _, c := range []struct {
		thresholds []float64
		from, to   float64
		want       string
	}{
		{[]float64{8.3333}, 8.3333, 5.5556, "[5.5556]"},
		{[]float64{2, 8.33, 20}, 8.3333, 5, "[2 5 20]"},
		{[]float64{8, 5}, 8, 5, "[5]"},
		{[]float64{8}, 8, 8, "[8]"},
		{[]float64{8}, 8, 0, "[]"},
		{[]float64{0}, 0, 5, "[0 5]"},
	} {
		was := api.Query{LimitMPS: c.from, Measures: api.Measures{ThresholdsMPS: c.thresholds}}
		if got := changed(was, &api.Change{LimitMPS: &c.to}).ThresholdsMPS; fmt.Sprint(got) != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
	if got := changed(api.Query{}, &api.Change{LimitMPS: new(5.0), ThresholdsMPS: &[]float64{7}}).ThresholdsMPS; fmt.Sprint(got) != "[7]" {
		t.Errorf("thresholds that were given too became %v", got)
	}
}

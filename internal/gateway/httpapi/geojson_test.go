package httpapi

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"testing"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/platform/access"
)

// features returns the properties of a reply's features. A key that is there twice is an error.
func (r *harness) features(method, path, body string) (properties []map[string]any) {
	r.t.Helper()
	var collection struct {
		Features []struct {
			Geometry   api.Geometry   `json:"geometry"`
			Properties map[string]any `json:"properties"`
		} `json:"features"`
	}
	response := r.request(method, path, body, "Content-Type", "application/json")
	if response.Header.Get("Content-Type") != geoJSONType {
		r.t.Fatalf("%s gives %s", path, r.text(response))
	}
	r.must(jsonv2.UnmarshalRead(response.Body, &collection))
	for _, f := range collection.Features {
		want := someQuery().Area
		if strings.Contains(path, "generation=") { // a deleted query's is not kept
			want = api.Geometry{}
		}
		if !reflect.DeepEqual(f.Geometry, want) {
			r.t.Errorf("%s has the geometry %s", path, f.Geometry.Coordinates)
		}
		properties = append(properties, f.Properties)
	}
	return properties
}

func TestEveryPlaceIsAFeatureWithTheSameColumnsWhateverItsAnswer(t *testing.T) {
	r := newHarness(t, 1)
	r.addRoads()
	features, got := r.features("GET", "/v1/latest?format=geojson", ""), ""
	for _, f := range features {
		got += fmt.Sprintln(f["query"], f["traffic"], f["share_of_limit"], f["p50_low_mps"], f["count"])
		if !slices.Equal(slices.Sorted(maps.Keys(f)), slices.Sorted(maps.Keys(features[0]))) {
			t.Errorf("%v has other columns than %v", f, features[0])
		}
	}
	if want := `at-a-light standstill 0 0.95 30
by-time moving 0.5 0.95 200
free moving 1.1 0.95 100
gridlock standstill 0 <nil> 300
incomplete no_data <nil> <nil> <nil>
late-feed unobserved <nil> <nil> 0
motorway moving 0.3 0.95 100
no-limit moving <nil> 0.95 100
one-stop thin <nil> 0.95 10
only-moving no_data <nil> <nil> 0
outage unobserved <nil> 0.95 100
queue moving 0.25 0.95 100
quiet no_traffic <nil> <nil> 0
shed-jam unobserved 0.16 0.95 400
two-roads mixed <nil> 0.95 100
withheld no_data <nil> <nil> <nil>
`; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	if worst := r.features("GET", "/v1/latest?format=geojson&order=share_of_limit&limit=2", ""); len(worst) != 2 || worst[0]["name"] != `The "gridlock"` || worst[0]["label_area"] != "north" {
		t.Errorf("the worst are %v", worst)
	}
}

func TestHistoryIsFeaturesAlsoOfADeletedQuery(t *testing.T) {
	r := newHarness(t, 1)
	q := someQuery()
	q.Name, q.LimitMPS, q.ThresholdsMPS, q.Quantiles = "School Road", 10, []float64{10, 2.5, 10}, []float64{0.5, 0.999, 0.5}
	q.Epsilon = 0
	made, err := r.client(0).PutQuery(t.Context(), "a", q)
	r.must(err)
	q.History = new(false)
	_, err = r.client(0).PutQuery(t.Context(), "without", q)
	r.must(err)
	bins := twoBins("a")
	bins.Queries[0].Bins[0].Counts = []uint32{100, 200, 100}
	r.must(r.client(0).ImportHistory(t.Context(), bins))
	span := fmt.Sprintf("?format=geojson&from_ms=%d&to_ms=%d", hourAgo, hourAgo+900_000)
	check := func(method, path, body string) {
		got := ""
		for _, f := range r.features(method, path, body) {
			got += fmt.Sprintln(f["name"], f["start_time"], f["traffic"], f["share_of_limit"], f["p99_9_mps"], f["above_limit"], f["above_2_5_mps"])
		}
		if got != `School Road 2027-01-15T07:00:00Z moving 1 20 0.25 0.75
School Road 2027-01-15T07:05:00Z no_traffic <nil> <nil> <nil> <nil>
School Road 2027-01-15T07:10:00Z no_data <nil> <nil> <nil> <nil>
` {
			t.Errorf("%s gives\n%s", path, got)
		}
	}
	check("GET", "/v1/history"+span+"&step_s=300&search=school", "")
	check("POST", "/v1/history?format=geojson", fmt.Sprintf(`{"from_ms": %d, "to_ms": %d, "step_s": 300}`, hourAgo, hourAgo+900_000))
	if none := r.features("GET", "/v1/history"+span+"&search=elsewhere", ""); len(none) > 0 {
		t.Errorf("a search that finds nothing gives %v", none)
	}
	if part := r.features("GET", "/v1/history"+span+"&partial=true", ""); part[0]["traffic"] != "unobserved" {
		t.Errorf("two bins of three give %v", part)
	}
	if hours := r.features("GET", "/v1/history"+span+"&group_by=hour", ""); fmt.Sprint(hours[8]["hour"], " ", hours[8]["traffic"]) != "8 unobserved" {
		t.Errorf("an hour that the period lacks is %v", hours[8])
	}
	if f := r.features("GET", "/v1/history"+span+"&group_by=weekday_hour&partial=true", "")[4*24+7]; fmt.Sprint(f["weekday"], f["hour"], f["status"]) != "fri7ok" {
		t.Errorf("Friday at seven is %v", f)
	}
	r.must(r.client(0).DeleteQuery(t.Context(), "a"))
	deleted := fmt.Sprint("/v1/queries/a/history", span, "&step_s=300&generation=", made.Generation)
	await(func() bool { return r.request("GET", deleted, "").StatusCode != 404 })
	check("GET", deleted, "")
}

func TestGDALOpensTheAnswersByURLWithAToken(t *testing.T) {
	long.Only(t, "it needs GDAL")
	if _, err := exec.LookPath("ogrinfo"); err != nil {
		t.Skip("GDAL is NOT tested: there is no ogrinfo on PATH")
	}
	r := newHarness(t, 1)
	r.addRoads()
	r.must(r.client(0).ImportHistory(t.Context(), twoBins("free")))
	r.root = access.DigestOf("secret")
	guarded := r.start().web.URL
	for _, path := range []string{"/v1/latest?format=geojson", fmt.Sprintf("/v1/history?format=geojson&from_ms=%d&to_ms=%d", hourAgo, hourAgo+300_000)} {
		command := exec.Command("ogrinfo", "-ro", "-so", "-al", guarded+path)
		command.Env = append(os.Environ(), "GDAL_HTTP_HEADERS=Authorization: Bearer secret")
		out, err := command.CombinedOutput()
		for _, want := range []string{"Geometry: Polygon", "Feature Count: 14", "p50_mps: Real", "limit_mps: Real", "count: Integer", "end_time: DateTime", "final: Integer(Boolean)"} {
			if !strings.Contains(string(out), want) {
				t.Fatalf("%s has no %s: %v\n%s", path, want, err, out)
			}
		}
	}
}

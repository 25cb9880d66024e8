package main

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
)

// csvOf returns a table with one answer about a place, as CSV.
func csvOf(t *testing.T, out string, q api.Registered, a api.Answer) string {
	var f periodFlags
	f.Unit = "kmh"
	if out != "" {
		f.Out, f.Geometry = t.TempDir()+"/"+out, true
	}
	table, err := f.newTable([]api.Registered{q})
	if err != nil {
		t.Fatal(err)
	}
	table.addStep(&step{Answer: a})
	var text strings.Builder
	if err := table.writeCSV(&text); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestAShapeInATableHasNoHeights(t *testing.T) {
	q := api.Registered{ID: "hill"}
	q.Area = api.Geometry{Type: "Polygon", Coordinates: json.RawMessage("[[[0,0,9],[1,0,9],[1,1,9],[0,0,9]]]")}
	if got := csvOf(t, "a.csv", q, api.Answer{Query: "hill", Status: api.Empty}); !strings.Contains(got, "POLYGON ((0 0, 1 0, 1 1, 0 0))") {
		t.Errorf("got %s", got)
	}
}

func TestATableHasTheLimitOfTheAnswersTime(t *testing.T) {
	q := api.Registered{ID: "streets", Segment: "a-eastbound"}
	q.Name, q.LimitMPS = "A eastbound", 10
	got := csvOf(t, "a.csv", q, api.Answer{Query: "streets", Segment: "a-eastbound", Status: api.OK, Above: []api.Share{{SpeedMPS: 20}}})
	if !strings.Contains(got, "above_limit_percent") || !strings.Contains(got, ",72,") {
		t.Errorf("got %s", got)
	}
}

func TestADeletedQuerysSegmentsAreNamedAndASearchIsRefused(t *testing.T) {
	if got := csvOf(t, "", api.Registered{ID: "streets"}, api.Answer{Query: "streets", Segment: "a-eastbound", Status: api.Empty}); !strings.Contains(got, "a-eastbound") {
		t.Errorf("got %s", got)
	}
	f := binFlags{IDs: []string{"streets"}, Generation: 1, Search: "main"}
	if _, err := f.chooseQueries(t.Context(), nil); err == nil {
		t.Error("the search is ignored")
	}
}

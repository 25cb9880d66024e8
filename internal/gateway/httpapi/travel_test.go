package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestATravelTimeIsGivenOnlyWhereOneCanBeHad(t *testing.T) {
	r := newHarness(t, 1)
	n := r.addNetwork(6) // Each segment is 100 m long. Segments 4 and 5 have no limit, and the others 10 m/s.
	speeds := map[int]reading.Speed{0: 500, 1: 1000, 4: 1000, 6: 100}
	path := func(route ...int) string {
		var ids []string
		for _, s := range route {
			ids = append(ids, segmentID(s))
		}
		return "/v1/queries/roads/travel-time?segments=" + strings.Join(ids, ",")
	}
	expect := func(want string, route ...int) {
		t.Helper()
		var got api.TravelTime
		r.getJSON(path(route...), &got)
		outcome := strings.TrimSpace(got.Reason + " " + got.Segment)
		if got.EstimateS != nil {
			outcome += fmt.Sprintf("%.0f s", *got.EstimateS)
		}
		if text := fmt.Sprintf("%s, %.0f s free, %.0f m, %v", outcome, got.FreeFlowS, got.LengthM, got.LengthWithReadings); text != want {
			t.Errorf("%v: got %s, want %s", route, text, want)
		}
	}
	expect("no_data "+segmentID(0)+", 10 s free, 100 m, 0", 0)
	r.sendPieces(r.tableOf(n, 1, func(s int) reading.Speed { return speeds[s] }))
	expect("30 s, 20 s free, 200 m, 1", 1, 0)
	expect("40 s, 30 s free, 301 m, 0.67", 0, 1, 2)
	expect("10 s, 18 s free, 100 m, 1", 4)
	expect("few_readings, 30 s free, 301 m, 0.33", 1, 2, 3)
	expect("110 s, 20 s free, 200 m, 1", 6, 1)
	expect("blocked "+segmentID(7)+", 30 s free, 301 m, 0.67", 1, 6, 7) // nothing gets past the jam
	for bad, status := range map[string]int{
		path(): 422, path(0, 0): 422, path(99): 404, path(0) + "&step_s=300": 422, path(0) + "&from_ms=1800000000000": 422,
		"/v1/queries/none/travel-time?segments=a": http.StatusNotFound,
	} {
		if response := r.request("GET", bad, ""); response.StatusCode != status {
			t.Errorf("%s gives %d: %s", bad, response.StatusCode, r.text(response))
		}
	}
}

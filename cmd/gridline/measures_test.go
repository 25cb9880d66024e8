package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestQueriesChooseAndWeighReadingsAsTheDocumentsSay(t *testing.T) {
	t.Parallel()
	tc := harness.Up(t, "")
	c := tc.Connect(t)
	file := filepath.Join(t.TempDir(), "trips.csv")
	check(t, os.WriteFile(file, []byte(strings.Join([]string{
		"vehicle,t_ms,send_ms,lon,lat,speed_mps,heading_deg,class", // each is held until its second begins, however slow the machine
		"1,4000,0,-3.098,53.303,10,314.5,bus",
		"2,4000,0,-3.098,53.303,20,360,car",
		"3,4000,0,-3.098,53.303,30,45.5,",
		"4,4000,0,-3.098,53.303,0,,tram",
		"5,4000,0,-3.095,53.305,5,135,bus",
		"6,4000,0,-3.095,53.305,7,270,car",
		"7,4000,0,-3.09801,53.30503,1,0,", // outside the bend, as near to one segment as to the other
	}, "\n")), 0o600))
	var summary loadSummary
	harness.Launch(t, fmt.Sprintf("load --json --dir %s --replay %s", tc.Dir, file)).LastLine(t, &summary)
	if summary.Saved != 7 {
		t.Fatalf("%+v", summary.Outcomes)
	}

	northThenEast := api.LineString([][2]float64{{-3.098, 53.301}, {-3.098, 53.305}, {-3.092, 53.305}})
	for want, m := range map[string]api.Measures{
		"ok 7 7 10.429 [0.286]":  {},
		"ok 7 20 20.205 [0.685]": {Weight: api.ByDistance},
		"ok 3 10 10.333 [0.333]": {HeadingDeg: []int{315, 45}},
		"ok 3 1 10.333 [0.333]":  {Classes: []string{"other", "tram"}},
		"ok 4 5 9 [0.250]":       {Direction: api.Along},
		"ok 1 7 7 [0.000]":       {Direction: api.Against, Classes: []string{"car"}},
		"empty 1 0 0 []":         {Classes: []string{"tram"}, Weight: api.ByDistance},
	} {
		m.ThresholdsMPS = []float64{9.996}
		a, err := c.Ask(t.Context(), api.Question{Area: northThenEast, WidthM: 20, Quantiles: []float64{0.5}, WindowS: 1, EndMS: summary.OriginMS + 5000, Measures: m})
		check(t, err)
		var median float64
		var shares []float64
		for i := range a.Values {
			median, shares = a.Values[i].SpeedMPS, append(shares, a.Above[i].Share)
		}
		if got := fmt.Sprintf("%s %d %v %v %.3f", a.Status, a.Count, median, a.MeanMPS, shares); got != want {
			t.Errorf("%+v: got %s, want %s", m, got, want)
		}
	}
}

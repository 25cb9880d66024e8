package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestAPersonCanAskWatchAlertAndExport(t *testing.T) {
	t.Parallel()
	r := harness.Up(t, "")
	city, err := r.Connect(t).City(t.Context())
	check(t, err)
	files := t.TempDir()
	west := city.BBox[0]
	south := city.BBox[1]
	east := city.BBox[2]
	north := city.BBox[3]
	check(t, os.WriteFile(filepath.Join(files, "roads.geojson"), fmt.Appendf(nil, `{"type": "FeatureCollection", "features": [
		{"type": "Feature", "properties": {"name": "rising"}, "geometry": {"type": "LineString", "coordinates": [[%[1]v, %[2]v], [%[3]v, %[4]v]]}},
		{"type": "Feature", "id": 7, "properties": null, "geometry": {"type": "LineString", "coordinates": [[%[1]v, %[4]v], [%[3]v, %[2]v]]}}]}`,
		west, south, east, north), 0o600))
	harness.Launch(t, "load --rate 2000 --dir "+r.Dir)
	harness.Await(t, "readings are counted", func() bool {
		return strings.Contains(string(harness.Launch(t, "query ask -w 2 --dir "+r.Dir).MustSucceed(t)), "km/h")
	})

	for _, step := range [][2]string{
		{"query add all --box -180,-90,180,90 -p 50,99.9 --min-speed 5", "Registered all"},
		{"query add road/ --width 30 --area " + filepath.Join(files, "roads.geojson"), "road/rising  corridor of 30 m"},
		{"query add private --min-count 1000000000", "Registered private"},
		{"query add survey --heading north --class car,bus --weight distance --above 20,50", "Registered survey"},
		{"query add way/ --width 30 --direction against --area " + filepath.Join(files, "roads.geojson"), "all, against the line"},
		{"query list", "p50 p99.9"},
		{"query show survey", "car,bus, heading 315 to 45, weighted by distance"},
		{"alert add fast -q survey --share-over 20 --above 15", "the share of survey over 20.0 km/h is above 15%"},
		{"alert add slow -q survey --mean --below 15", "the mean of survey is below 15.0 km/h"},
		{"alert add jam -q survey --below 15", "the mean by time of survey is below 15.0 km/h for 50 s"},
		{"alert add moving -q all --above 1 --unit mph --hold 0", "above 1.0 mph"},
		{"watch all -n 5 --unit mph", " mph "},
		{"query ask -w 600 --class car --above 50", "over 50.0 km/h"},
		{"watch private -n 5", "withheld"},
		{"query show all --json", `"status":"ok"`},
		{"query ask -w 3 --end 1s", "km/h"},
		{"alert list", "firing since"},
		{"query add unseen -w 3600 --min-speed 580", "Registered unseen"}, // nearly all its window is before the cluster began
		{"alert add quiet -q unseen --below 10", "Rule quiet"},
		{"watch unseen -n 3", "% observed"},
		{"alert list", "no_verdict"},
		{"query rm unseen", "Deleted unseen"},
		{"alert list", "no_data since"},
		{"export all -n 3 -o " + filepath.Join(files, "answers.parquet"), "Wrote 3 answers"},
		{"query change private --name Quay --limit 36 --patience 9s --json", `"limit_mps":10`},
		{"status", "2 of 2 up"},
		{"plan --json", `"mode"`},
		{"alert rm moving", "Deleted moving"},
		{"query rm all road/7", "Deleted road/7"},
	} {
		run := func() string { return string(harness.Launch(t, step[0]+" --dir "+r.Dir).MustSucceed(t)) }
		if step[0] == "alert list" { // a rule may see an answer later than a subscriber does
			harness.Await(t, "a rule is "+step[1], func() bool { return strings.Contains(run(), step[1]) })
		} else if got := run(); !strings.Contains(got, step[1]) {
			t.Errorf("gridline %s printed no %q:\n%s", step[0], step[1], got)
		}
	}
}

func TestTheLeastSpeedIncludesTrafficAtExactlyThatSpeed(t *testing.T) {
	for kmh := 1.0; kmh <= 130; kmh++ {
		f := questionFlags{Box: &box{0, 0, 1, 1}, MinSpeed: kmh, unitFlag: unitFlag{Unit: "kmh"}}
		q, _, err := f.query(t.Context(), nil)
		saved, _ := reading.SpeedOf(kmh / 3.6)
		check(t, err)
		if q.MinSpeedMPS != saved.MPS() {
			t.Errorf("a least speed of %v km/h is %v m/s, and a reading of it %v", kmh, q.MinSpeedMPS, saved.MPS())
		}
	}
}

func TestABoxAcrossTheAntimeridianIsRefused(t *testing.T) {
	mustRefuse(t, "query ask --box=179.99,-17,-179.99,-16", "cannot cross the 180th meridian")
}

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

func TestAReplayReportsEachRowsStatusAndIsCountedOnce(t *testing.T) {
	t.Parallel()
	tc := harness.Up(t, "")
	w := &harness.Recorder{}
	c := tc.Connect(t)
	w.Register(t, c, "all", api.Query{Area: api.Box(-4, 53, -3, 54), Quantiles: []float64{1}, WindowS: 600, RefreshS: 1})
	file := filepath.Join(t.TempDir(), "trips.csv")
	unsaved := filepath.Join(t.TempDir(), "unsaved.csv")
	check(t, os.WriteFile(file, []byte(strings.Join([]string{
		"vehicle,t_ms,lon,lat,speed_mps,station,send_ms",
		"bus-7,3000,-3.095,53.305,13.88,0,0", // held until its second begins, however slow the machine
		"bus-7,3000,-3.095,53.305,13.88,2,300",
		"90817,3100,-3.091,53.301,2.5,,100",
		"90818,-9000,-3.091,53.301,40,,0",
		"90819,0,10,10,40,,",
		"90820,0,-3.091,53.301,,,",
	}, "\n")), 0o600))

	var summary loadSummary
	harness.Launch(t, fmt.Sprintf("load --json --dir %s --replay %s --unsaved %s", tc.Dir, file, unsaved)).LastLine(t, &summary)
	if summary.Readings != 6 || summary.Saved != 3 || summary.Late != 1 || summary.Invalid != 2 {
		t.Errorf("%+v", summary.Outcomes)
	}
	if listed, _ := os.ReadFile(unsaved); !strings.Contains(string(listed), fmt.Sprintf("90818,%d,-3.0910000,53.3010000,40.00,late", summary.OriginMS-9000)) {
		t.Errorf("the late reading is not in:\n%s", listed)
	}
	w.Listen(t, c, summary.OriginMS+3000, func(a api.Answer) bool {
		if a.Status == api.OK && (a.Count != 2 || a.Values[0].SpeedMPS != 13.88) {
			t.Errorf("%+v", a)
		}
		return a.Status == api.OK
	})
}

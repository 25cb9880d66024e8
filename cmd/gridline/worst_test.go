package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/change"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestTheCommandsClaimAQueueButNothingFromOneStop(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, besideAMotorway)
	run := func(command string) string {
		return string(harness.Launch(t, command+" --dir "+r.Dir).MustSucceed(t))
	}
	run("query add-streets")

	// In the first hour all is quiet. In the second, one car stops in School Street, and Jam Road has a queue in which one car reports.
	day := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -9)
	var rows strings.Builder
	rows.WriteString("vehicle,t_ms,lon,lat,speed_mps,heading_deg\n")
	add := func(vehicle string, second int, lat string, speed float64) {
		fmt.Fprintf(&rows, "%s,%d,5.102,%s,%v,90\n", vehicle, day.UnixMilli()+1000*int64(second), lat, speed)
	}
	const week = 7 * 86400
	add("passes", 100, "52.09967", 8)
	for second := range 40 {
		add("stops", week+280+second, "52.09967", 0)
	}
	for second := 0; second < 3600; second += 45 {
		add("free", second, "52.10400", 13)
		add("queued", week+second, "52.10400", 1.5)
		add("mixed", week+second, "52.10203", 0)
	}
	file := filepath.Join(t.TempDir(), "readings.csv")
	check(t, os.WriteFile(file, []byte(rows.String()), 0o600))
	at := func(second int) string { return day.Add(time.Duration(second) * time.Second).Format(time.RFC3339) }
	run("history import " + file + " --covers " + at(0) + ".." + at(week+3600))

	period := " --from " + at(week) + " --to " + at(week+3600)
	const ranking = `^1 place has a rank. 4 are left out: 1 with too few readings, 2 mixed with another road, 1 with no readings.\s+PLACE.*\nJam Road eastbound +0.0\d+ +11% of 50.0 km/h +80 +jam `
	if got := run("worst" + period); !regexp.MustCompile(ranking).MatchString(got) {
		t.Errorf("the ranking is\n%s", got)
	}
	if got := run("history --search school" + period); !strings.Contains(got, "thin") || strings.Contains(got, "standstill") {
		t.Errorf("one stop gives\n%s", got)
	}
	compare := " --before " + at(0) + ".." + at(3600) + " --after " + at(week) + ".." + at(week+3600)
	if got := run("history compare --search school" + compare); !strings.Contains(got, change.TooFew) {
		t.Errorf("one stop gives\n%s", got)
	}
	if got := run("history compare --search jam" + compare); strings.Contains(got, change.TooFew) || !strings.Contains(got, "-41.4") {
		t.Errorf("the queue gives\n%s", got)
	}

	mixed, err := r.Connect(t).FindQueries(t.Context(), client.Search{Text: "roof"})
	check(t, err)
	answers, err := r.Connect(t).History(t.Context(), api.HistoryRequest{Queries: []string{mixed.Queries[0].ID}, FromMS: day.UnixMilli(), ToMS: day.UnixMilli() + 300_000})
	if check(t, err); fmt.Sprint(answers[0].Doubt) != "[mixed]" {
		t.Errorf("a mixed street's answer is %+v", answers[0])
	}
	mustRefuse(t, "alert add buses -q "+mixed.Queries[0].ID+" --below 5 --report-every 6m --dir "+r.Dir, "at least 360 s")
}

func TestAComparisonEndsWhereNoLateReadingCanAdd(t *testing.T) {
	now := time.Date(2027, 3, 8, 10, 6, 0, 0, time.UTC)
	city := api.City{HistoryBinS: 300, GraceMS: 500, LaterGracesMS: []int{5500, 120_500}}
	for began, want := range map[time.Duration]string{24 * time.Hour: "10:00:00", 11 * time.Minute: "10:00:00", 6 * time.Minute: "10:05:50"} {
		var c historyCompareCommand
		c.Before.From, c.After.From = flags.At(now.Add(-48*time.Hour)), flags.At(now.Add(-began))
		if got := c.newestComparable(&city, now).Format(time.TimeOnly); got != want {
			t.Errorf("a period that began %v ago is compared up to %s", began, got)
		}
	}
}

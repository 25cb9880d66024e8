package main

import (
	"encoding/json"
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
	"github.com/gridline/gridline/internal/importer"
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
	const ranking = `^1 place has a rank. 4 are left out: 1 with too few readings, 1 mixed with another road, 2 with no readings.\s+PLACE.*\nJam Road eastbound +0.0\d+ +11% of 50.0 km/h +80 +jam (?s:.*)One vehicle that is parked`
	if got := run("worst" + period); !regexp.MustCompile(ranking).MatchString(got) {
		t.Errorf("the ranking is\n%s", got)
	}
	if got := run("history --search school" + period); !strings.Contains(got, "thin") || strings.Contains(got, "standstill") {
		t.Errorf("one stop gives\n%s", got)
	}
	if got := run("history --search tunnel" + period); !strings.Contains(got, "mixed") || strings.Contains(got, "standstill") {
		t.Errorf("a queue that may be on another road gives\n%s", got)
	}
	compare := " --before " + at(0) + ".." + at(3600) + " --after " + at(week) + ".." + at(week+3600)
	if got := run("history compare --search school" + compare); !strings.Contains(got, change.TooFew) {
		t.Errorf("one stop gives\n%s", got)
	}
	if got := run("history compare --search jam" + compare); strings.Contains(got, change.TooFew) || !strings.Contains(got, "-41.4") {
		t.Errorf("the queue gives\n%s", got)
	}

	mixed := must(r.Connect(t).FindPlaces(t.Context(), client.Search{Text: "tunnel"})).Queries[0]
	from := day.UnixMilli() + 1000*week
	answers, err := r.Connect(t).History(t.Context(), api.HistoryRequest{Queries: []string{mixed.ID}, Segments: []string{mixed.Segment}, FromMS: from, ToMS: from + 300_000})
	check(t, err)
	if fmt.Sprint(answers[0].Doubt) != "[mixed]" {
		t.Errorf("a mixed street's answer is %+v", answers[0])
	}
	mustRefuse(t, "alert add buses -q "+mixed.ID+" --below 5 --report-every 6m --dir "+r.Dir, "at least 360 s")
}

func TestAComparisonEndsWhereNoLateReadingCanAdd(t *testing.T) {
	now := time.Date(2027, 3, 8, 10, 6, 0, 0, time.UTC)
	city := api.City{HistoryBinS: 300, GraceMS: 500, LateS: 120}
	for began, want := range map[time.Duration]string{24 * time.Hour: "10:00:00", 11 * time.Minute: "10:00:00", 6 * time.Minute: "10:05:50"} {
		var c historyCompareCommand
		c.Before.From, c.After.From = flags.At(now.Add(-48*time.Hour)), flags.At(now.Add(-began))
		if got := c.newestComparable(&city, now).Format(time.TimeOnly); got != want {
			t.Errorf("a period that began %v ago is compared up to %s", began, got)
		}
	}
}

// importedWeeks imports eight days of Jam Road, each of whose rows is a vehicle, a time since the first midnight, a speed and a heading.
// It returns a function that runs a command, and one that writes a time for it.
func importedWeeks(t *testing.T, asCorridors bool, write func(row func(vehicle string, at time.Duration, speed, heading string))) (run func(string) string, at func(time.Duration) string) {
	r := upFromExtract(t, besideAMotorway)
	run = func(command string) string {
		return string(harness.Launch(t, command+" --dir "+r.Dir).MustSucceed(t))
	}
	day := time.Now().UTC().Truncate(oneDay).AddDate(0, 0, -9)
	at = func(since time.Duration) string { return day.Add(since).Format(time.RFC3339) }
	rows := []byte("vehicle,t_ms,lon,lat,speed_mps,heading_deg\n")
	write(func(vehicle string, at time.Duration, speed, heading string) {
		rows = fmt.Appendf(rows, "%s,%d,5.102,52.10400,%s,%s\n", vehicle, day.Add(at).UnixMilli(), speed, heading)
	})
	file := filepath.Join(t.TempDir(), "readings.csv")
	check(t, os.WriteFile(file, rows, 0o600))
	if asCorridors {
		check(t, harness.AddStreetCorridors(t.Context(), r.Connect(t), api.Collection{WindowS: 300, RefreshS: 10}))
	} else {
		run("query add-streets")
	}
	run("history import " + file + " --covers " + at(0) + ".." + at(8*oneDay))
	return run, at
}

func TestAFewImportedRowsWithoutAHeadingCostNoVerdictButUnreadableOnesDo(t *testing.T) {
	t.Parallel()
	run, at := importedWeeks(t, true, func(row func(string, time.Duration, string, string)) {
		for i := range 8 * 1440 {
			speed, heading := "13", "90"
			switch day := i / 1440; {
			case i%1440%30 == 0 && day != 2, i%4 == 0 && day == 1:
				heading = ""
			case i%30 == 0:
				speed = "x"
			}
			row(fmt.Sprint(i), time.Duration(i)*time.Minute, speed, heading)
		}
	})
	for day, want := range []string{"[]", "[without_heading]", "[unobserved]"} {
		from := time.Duration(day) * oneDay
		var got api.History
		check(t, json.Unmarshal([]byte(run("history jam*eastbound --json --from "+at(from)+" --to "+at(from+oneDay))), &got))
		if a := got.Answers[0]; fmt.Sprint(a.Doubt) != want || a.Observed > 0.99 {
			t.Errorf("day %d has observed %v and the doubt %v, want %s", day, a.Observed, a.Doubt, want)
		}
	}
	if got := run("history compare jam*eastbound --before " + at(0) + ".." + at(oneDay) + " --after " + at(7*oneDay) + ".." + at(8*oneDay)); !strings.Contains(got, change.Same) {
		t.Errorf("the comparison is\n%s", got)
	}
}

func TestOneStopOfACarThatReportsTenTimesASecondIsNoJam(t *testing.T) {
	t.Parallel()
	run, at := importedWeeks(t, false, func(row func(string, time.Duration, string, string)) {
		for i := range 300 {
			row("stops", time.Hour+time.Duration(i)*100*time.Millisecond, "0", "90")
		}
	})
	if got := run("worst --from " + at(0) + " --to " + at(oneDay)); strings.Contains(got, "Jam Road") {
		t.Errorf("a stop of 30 s gives\n%s", got)
	}
}

func TestOneParkedCarAmongOthersThatPassIsNoJam(t *testing.T) {
	t.Parallel()
	run, at := importedWeeks(t, false, func(row func(string, time.Duration, string, string)) {
		for since := time.Duration(0); since < 2*time.Hour; since += 5 * time.Second {
			row("parked", since, "0", "90")
			if passing := since < time.Hour; passing && since%time.Minute < 20*time.Second {
				row(fmt.Sprint("passes-", since/time.Minute), since, "13.5", "90")
			}
		}
	})
	if got := run("worst --from " + at(0) + " --to " + at(time.Hour)); strings.Contains(got, "Jam Road") {
		t.Errorf("a parked car that others pass gives\n%s", got)
	}
	if got := run("history --search jam --from " + at(0) + " --to " + at(time.Hour)); !regexp.MustCompile(`VEHICLES +P50 SAMPLING(?s:.*)eastbound.* \d+ +\d+ to \d+ `).MatchString(got) {
		t.Errorf("61 vehicles give\n%s", got)
	}
	if got := run("worst --from " + at(time.Hour) + " --to " + at(2*time.Hour)); !strings.Contains(got, "Jam Road") {
		t.Errorf("a car that stands for an hour where none passes gives\n%s", got)
	}
}

func TestAnImportSaysThatFrequentVehiclesOutweighTheOthersAndCanThinThem(t *testing.T) {
	t.Parallel()
	r := upFromExtract(t, besideAMotorway)
	run := func(command string) string {
		return string(harness.Launch(t, command+" --dir "+r.Dir).MustSucceed(t))
	}
	day := time.Now().UTC().Truncate(oneDay).AddDate(0, 0, -2)
	rows := []byte("vehicle,t_ms,lon,lat,speed_mps,heading_deg\n")
	for second := range 1800 {
		rows = fmt.Appendf(rows, "lorry,%d,5.102,52.10400,6,90\n", day.UnixMilli()+1000*int64(second))
		if second%3 == 0 {
			rows = fmt.Appendf(rows, "car-%d,%d,5.102,52.10400,13,90\n", second/3%10, day.UnixMilli()+1000*int64(second))
		}
	}
	file := filepath.Join(t.TempDir(), "readings.csv")
	check(t, os.WriteFile(file, rows, 0o600))
	run("query add-streets")
	from, to := day.Format(time.RFC3339), day.Add(30*time.Minute).Format(time.RFC3339)
	for _, c := range []struct{ flag, says, median string }{{"", "give --thin 30s", "21.6"}, {" --thin 30s", importer.Thinned, "46.8"}} {
		if got := run("history import " + file + " --trust-speeds --covers " + from + ".." + to + c.flag); !strings.Contains(got, c.says) || c.flag != "" && strings.Contains(got, "give --thin") {
			t.Errorf("with %q the import says\n%s", c.flag, got)
		}
		if got := run("history --search jam --from " + from + " --to " + to); !regexp.MustCompile(`eastbound.* ok +\d+ +` + c.median).MatchString(got) {
			t.Errorf("with %q its history is\n%s", c.flag, got)
		}
	}
}

package main

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestAComparisonWithTodaysRecordedAndLateReadingsHasItsVerdict(t *testing.T) {
	t.Parallel()
	const bin = 10 * time.Second
	zone, file := noonZone(t), harness.City(3)
	file.TimeZone, file.HistoryBinS, file.LateS = zone.String(), int(bin.Seconds()), 14
	v := startPlaceTest(t, file, "")
	home := v.cluster.Target.City.Stations[0]
	keepSending(t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) {
		report("late", 4*time.Second, home.Lon, home.Lat, 10)
		report("later", 8*time.Second, home.Lon, home.Lat, 10)
	})
	recordedFrom := time.UnixMilli(must(v.cluster.Gateways.Query(t.Context(), "place")).CreatedMS).Truncate(bin).Add(bin).In(zone)
	today := time.Date(recordedFrom.Year(), recordedFrom.Month(), recordedFrom.Day(), 0, 0, 0, 0, zone)
	importBins := func(from, to time.Time, cmps uint16) (readings int) {
		var bins []api.ImportedBin
		for at := from; at.Before(to); at = at.Add(bin) {
			bins = append(bins, api.ImportedBin{StartMS: at.UnixMilli(), SpeedsCMPS: []uint16{cmps}, Counts: []uint32{1}})
		}
		check(t, v.cluster.Gateways.ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "place", Bins: bins}}}))
		return len(bins)
	}
	importBins(today.AddDate(0, 0, -7), today.AddDate(0, 0, -6), 1400)
	time.Sleep(time.Until(recordedFrom.Add(bin))) // a younger bin may not have ended by the cluster's clock
	imported := importBins(today, recordedFrom, 1000)

	v.run(`location.hash = "view=history&query=place&period=today&show=change"`)
	v.sees("#zone", "^Etc/GMT")
	v.sees("#results .changes", `50\.4\s+36\.0\s+−14\.4\s+Slower`)
	ends := map[string]bool{}
	harness.Await(t, "three verdicts take in recorded bins", func() bool {
		rows := v.savedBy(func() { v.run(`document.querySelector("#results .download").click()`) }) // Each bin replaces the button.
		column := func(name string) string { return rows[1][slices.Index(rows[0], name)] }
		if column("verdict") != "slower" {
			t.Fatalf("the file has %q", rows)
		}
		if must(strconv.Atoi(column("readings_after"))) > imported {
			ends[column("after_end")] = true
		}
		time.Sleep(time.Second)
		return len(ends) == 3
	})
	v.click("#studies [value=ranking]")
	v.sees("#results", `Most delay.*place.*Most changed.*Slower`)
}

func TestMovingTheLastDayToTodayKeepsThePeriodBeforeAndFitsAPhone(t *testing.T) {
	t.Parallel()
	zone, file := noonZone(t), harness.City(3)
	file.TimeZone = zone.String()
	v := startPlaceTest(t, file, "")
	now := time.Now().In(zone)
	today := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, zone)
	v.importSpeeds(today.AddDate(0, 0, -14), today.AddDate(0, 0, -7), always(54))
	v.importSpeeds(today.AddDate(0, 0, -7), today.Add(11*time.Hour), always(36))
	v.run(`location.hash = "view=history&query=place&show=change"`)
	v.sees("#results .changes", "Slower")
	v.fill("#study [name=to]", today.Format(time.DateOnly))
	v.sees("#results", `against `+today.AddDate(0, 0, -14).Format("Mon 2 ")+`.*without today.*Slower`)

	v.do(chromedp.EmulateViewport(320, 640))
	const cutOff = `[...document.querySelectorAll(".changes td small")].filter((e) => {
		e.textContent = "rounding −119.0 to −118.1, 86%% recorded";
		return e.scrollWidth > e.clientWidth || e.getBoundingClientRect().right > 320;
	}).map((e) => JSON.stringify(e.getBoundingClientRect()))`
	harness.Await(t, "the window is narrow", func() bool { return v.run("innerWidth") == "320" })
	v.sees("#results .changes", "Slower")
	if boxes := v.run(cutOff); boxes != "" {
		t.Errorf("these ranges are cut off: %s", boxes)
	}
}

func TestOneReadingInEachWeekIsNoStandstillRankColourOrVerdict(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	day := time.Now().UTC().Truncate(oneDay).Add(-2 * oneDay)
	var bins []api.ImportedBin
	for at := day.Add(-7 * oneDay); at.Before(day.Add(oneDay)); at = at.Add(5 * time.Minute) {
		bins = append(bins, api.ImportedBin{StartMS: at.UnixMilli()})
	}
	bins[0].SpeedsCMPS, bins[0].Counts = []uint16{1500}, []uint32{1}
	bins[len(bins)-1].SpeedsCMPS, bins[len(bins)-1].Counts = []uint16{0}, []uint32{1}
	check(t, v.cluster.Gateways.ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "place", Bins: bins}}}))
	v.showHistory("change", day, day)
	v.sees("#results .changes", `^(?!.*(exact|sure|Standstill)).*54\.0\s+few readings\s+Perhaps one stop.*Too few readings`)
	v.showHistory("ranking", day, day)
	v.sees("#results", `0 of 1 place ranked\. Left out: 1 with too few readings.*Left out: 1 “too few readings”`)
	v.showHistory("week", day, day)
	v.sees("#results .heat", `0\*`)
	v.showHistory("map", day, day)
	harness.Await(t, "the map has its answer", func() bool {
		return v.run(`import("./page/colours.js").then(({past}) => past.value.answers.size)`) == "1"
	})
	v.paints(".leaflet-places-pane", grey)
	if v.painted(".leaflet-places-pane", red) {
		t.Error("the map is red")
	}
}

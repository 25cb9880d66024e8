package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

// These tests hold the page to comparing like with like, and to calling nothing current that is not.

// noonZone names a time zone in which it is now about noon, so that today has a morning, and does not end during a test.
func noonZone(t *testing.T) *time.Location {
	name := fmt.Sprintf("Etc/GMT%+d", time.Now().UTC().Hour()-12)
	zone, err := time.LoadLocation(strings.TrimSuffix(name, "+0"))
	check(t, err)
	return zone
}

func TestAPeriodThatHasNotEndedIsComparedWithTheSameHours(t *testing.T) {
	t.Parallel()
	zone, file := noonZone(t), harness.City(3)
	v := startPlaceTest(t, file, zone.String())
	now := time.Now().In(zone)
	today := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, zone)
	slowAfternoons := func(at time.Time) int { return 54 - 36*(at.In(zone).Hour()/15) }
	v.importSpeeds(today.AddDate(0, 0, -14), now.Truncate(5*time.Minute).Add(-5*time.Minute), slowAfternoons)
	v.holdHistoryAt(today.Add(11 * time.Hour))

	v.showHistory("change&measure=mean", today, today)
	v.sees("#results", `both up to 11:00.*54\.0\s+54\.0\s+0\.0\s+No change`)
	rows := v.download("#results .download")
	column := func(name string) string { return rows[1][slices.Index(rows[0], name)] }
	if column("verdict") != "no change" || column("readings_before") != column("readings_after") || !strings.Contains(column("before_end"), " 11:00:00") {
		t.Errorf("the file has %q", rows)
	}
	v.showHistory("ranking&measure=mean", today.AddDate(0, 0, -2), today.AddDate(0, 0, 4))
	v.sees("#results", `both up to 11:00 on day 3.*Left out: 1 “no change”.*No place shows a change`)
	before := against(today.AddDate(0, 0, -14), today.AddDate(0, 0, -8))
	v.showHistory("change&measure=mean"+before, today.AddDate(0, 0, -7), today)
	v.sees("#results", `without today.*No change`)
	v.showHistory("change&measure=mean"+before, today, today)
	v.sees("#results", `^Today has not ended`)

	// A change that does not show in the figures is none.
	day := today.AddDate(0, 0, -3)
	bin := api.ImportedBin{StartMS: day.UnixMilli(), SpeedsCMPS: []uint16{1600}, Counts: []uint32{10}}
	check(t, v.cluster.Gateways.ImportHistory(t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "place", Bins: []api.ImportedBin{bin}}}}))
	v.showHistory("change&measure=mean", day, day)
	v.sees("#results", `40\.5\s+40\.5\s+0\.0\s+No change`)
}

func TestTheFiguresAreLiveAgainWhenAFingerLeavesTheChart(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateTouch, chromedp.EmulateMobile))
	v.driveAtTheLimit()
	v.sees("#readout", `50\.0 km/h`)
	touch := func(kind input.DispatchTouchEventType, points ...*input.TouchPoint) {
		_, err := chromedp.Call(v.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: kind, TouchPoints: append([]*input.TouchPoint{}, points...)})
		check(t, err)
	}
	for _, swipe := range []float64{0, 60} {
		harness.Await(t, "a finger reads an earlier answer", func() bool {
			var at input.TouchPoint
			check(t, json.Unmarshal([]byte(v.run(`(document.getElementById("chart").scrollIntoView({block: "center"}),
				((box) => JSON.stringify({x: box.right - 0.05 * box.width, y: box.y + 20}))(document.querySelector("#chart .u-over").getBoundingClientRect()))`)), &at))
			touch(input.DispatchTouchEventTypeTouchStart, &at)
			at.Y += swipe
			if swipe > 0 {
				touch(input.DispatchTouchEventTypeTouchMove, &at)
			}
			defer touch(input.DispatchTouchEventTypeTouchEnd)
			return v.run(`new Promise((done) => setTimeout(() => done(/Not now/.test(document.getElementById("readout").innerText)), 100))`) == "true"
		})
		time.Sleep(time.Second) // for the mouse that a browser makes of a tap
		v.sees("#readout", `^85th percentile`)
	}
}

func TestNothingLooksCurrentWhileThePageIsCutOff(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.driveAtTheLimit()
	signal := func(s syscall.Signal) {
		for _, name := range []string{"gateway-0", "gateway-1"} {
			check(t, syscall.Kill(v.cluster.Node(name).PID, s))
		}
	}
	v.fill("#search", "place")
	v.sees("#list-head", "^1 FOUND")
	v.click("#show-cluster")
	v.sees("#roles", "3 of 3")
	signal(syscall.SIGSTOP)
	defer signal(syscall.SIGCONT)
	v.sees("#cluster", `^(\?\s+\w+\s+){4}ROADSIDE STATIONS\s+Unknown.*Unknown\.$`)
	if stations := v.run(`document.querySelectorAll(".station").length`); stations != "0" {
		t.Errorf("the map still shows the state of %s stations", stations)
	}
	v.click("#show-traffic")
	v.sees("#list-head", "^OUT OF DATE")
	v.fill("#search", "elsewhere")
	v.sees("#queries", `^\s*UNKNOWN\s+Nothing can be found`)
	signal(syscall.SIGCONT)
	v.sees("#list-head", "^0 FOUND")

	token, err := v.cluster.Gateways.CreateToken(t.Context(), "viewer", api.Grant{Rights: []string{api.RightRead}})
	check(t, err)
	v.run(`location.hash = "query=place&token=%s"`, token.Secret)
	v.sees("#query-list", `50\.0 km/h`)
	v.do(chromedp.Reload())
	v.sees("#health", "^Live")
	v.sees("#readout", `50\.0 km/h`)
	check(t, v.cluster.Gateways.RevokeToken(t.Context(), "viewer"))
	v.sees("#health", "^Not live: an access token")
	v.sees("#query-list", "Waiting")
	v.sees("#readout", "Waiting for data")
}

func TestARoadIsNotCalledEmptyWhenItsVehiclesMayBeHidden(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(4), "UTC")
	place, err := v.cluster.Gateways.Query(t.Context(), "place")
	check(t, err)
	place.MinSpeedMPS = 2
	_, err = v.cluster.Gateways.PutQuery(t.Context(), "moving", place.Query)
	check(t, err)
	v.sees("#readout", `No readings.*No vehicle reported`)
	v.choose("moving")
	v.sees("#readout", `Nothing moving.*either empty or jammed`)
	v.choose("place")
	check(t, syscall.Kill(v.cluster.Node("station-0").PID, syscall.SIGKILL))
	v.sees("#readout", `Out of touch.*1 station or feed here could not be reached`)
	v.sees("#query-list", `^(?!.*No readings).*place\s+Out of touch`)
}

func TestABookmarkAndTheBackButtonBringTheSameViewBack(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	place, err := v.cluster.Gateways.Query(t.Context(), "place")
	check(t, err)
	place.Classes = []string{"bus"}
	_, err = v.cluster.Gateways.PutQuery(t.Context(), "buses", place.Query)
	check(t, err)
	shows := func(want string) {
		t.Helper()
		const view = `[document.body.dataset.view, document.body.dataset.study, ...["colouring", "measure", "ranked-vehicles"].map((id) => document.getElementById(id).value)]`
		defer func() { t.Log("the page shows", v.run(view)) }()
		harness.Await(t, "the page shows "+want, func() bool { return v.run(view) == want })
	}
	v.sees("#vehicles", "Buses")
	v.click(".leaflet-control-zoom-out")
	harness.Await(t, "the address has the map's place", func() bool { return strings.Contains(v.run("location.hash"), "map=") })
	steps := []struct {
		act  func()
		view string
	}{
		{func() {}, "traffic,time,jams,0.85,"},
		{func() { v.fill("#colouring", "usual") }, "traffic,time,usual,0.85,"},
		{func() { v.fill("#measure", "mean") }, "traffic,time,usual,mean,"},
		{func() { v.click("#show-history") }, "history,time,usual,mean,"},
		{func() { v.click("#studies [value=ranking]") }, "history,ranking,usual,mean,"},
		{func() { v.fill("#ranked-vehicles", "bus") }, "history,ranking,usual,mean,bus"},
	}
	for _, step := range steps {
		step.act()
		shows(step.view)
		v.run(`new Promise((done) => setTimeout(done, 200))`)
	}
	bookmark := v.run("location.href")
	v.do(chromedp.Reload())
	v.sees("#results", "no figures")
	shows(steps[len(steps)-1].view)
	if v.run(`new URLSearchParams(location.hash).get("map").slice(-5)`) != bookmark[len(bookmark)-5:] {
		t.Errorf("%s became %s", bookmark, v.run("location.href"))
	}
	for _, step := range slices.Backward(steps[:len(steps)-1]) {
		v.run("history.back()")
		shows(step.view)
	}

	// A new place says when its history is due, and Enter does not wait for the search.
	v.click("#show-history")
	v.sees("#results", `grows by 5 min at a time\. (The first are due at \d\d:\d[05]|Try the period)`)
	v.run(`document.getElementById("search").focus()`)
	v.do(chromedp.KeyEvent("buses" + kb.Enter))
	v.click("#show-traffic")
	v.sees("#chosen-name", "buses")
}

// A town is a browser on the page of besideAMotorway, with a query for each street.
type town struct {
	browser
	*harness.Launcher
}

// openTown gives each street a corridor, as clusters have that began before there were networks.
func openTown(t *testing.T) town {
	v := town{openBrowser(t), upFromExtract(t, besideAMotorway)}
	check(t, harness.AddStreetCorridors(t.Context(), v.Connect(t), api.Collection{WindowS: 3, RefreshS: 1}))
	v.do(chromedp.Navigate(v.API[0] + "/#token=" + v.Token))
	v.sees("#query-list", "School Street")
	return v
}

func TestAStandstillIsTheWorstJamAndAMixedRoadGetsNoVerdict(t *testing.T) {
	t.Parallel()
	v := openTown(t)
	const school, roof, jam = 52.09967, 52.10203, 52.104
	keepSending(t, nodesOf(v.Launcher, "station")[0].HTTP, v.Token, func(report reportFunc) {
		for i := range 30 {
			report(fmt.Sprint("queue-", i), 0, 5.101+float64(i)*1e-4, school, 0)
		}
		report("in-the-tunnel", 0, 5.102, roof, 28)
		report("late", 20*time.Second, 5.102, jam, 10)
	})
	v.sees("#query-list", `^School Street eastbound\s+Standstill.*Jam Road eastbound\s+Readings refused.*Roof Street eastbound\s+100\.8 km/h\s+Mixed with Tunnel.*Of two roads`)
	v.choose("Jam Road")
	v.sees("#readout", `Readings refused.*too late`)
	v.choose("Roof Street")
	v.sees("#readout", `^This road cannot be told apart from Tunnel(?!.*Above the limit)`)
	queries, err := v.Connect(t).Queries(t.Context())
	check(t, err)
	mixed := queries[slices.IndexFunc(queries, func(q api.Registered) bool { return q.MixedWith == "Tunnel" })]
	rule, err := v.Connect(t).PutRule(t.Context(), "speeding", api.Rule{Query: mixed.ID, Quantile: 0.85, AboveMPS: new(10.0)})
	check(t, err)
	v.sees("#alert-list", rule.ID+`\s+No data`)
	v.choose("School Street")
	v.sees("#readout", `Standstill.*100% of \d+ readings are of standing vehicles`)
	v.paints(".leaflet-places-pane", red)
	if v.painted(".leaflet-places-pane", "#6a35ad") {
		t.Error("a mixed road is coloured as speeding")
	}

	// In history: School Street stands, Jam Road all but stands while one vehicle gets past, and the motorway crawls.
	apiClient, day := v.Connect(t), time.Now().UTC().Truncate(oneDay).Add(-2*oneDay)
	speeds := map[string][2]uint32{"school": {100, 0}, "jam": {95, 2500}, "motorway": {0, 50}, "roof": {0, 10}} // how many stand, and the speed of five more
	var bins api.Import
	for _, q := range queries {
		now, known := speeds[strings.Split(q.ID, "-")[0]]
		imported := api.ImportedQuery{Query: q.ID}
		for at := day.Add(-7 * oneDay); known && at.Before(day.Add(oneDay)); at = at.Add(5 * time.Minute) {
			bin := api.ImportedBin{StartMS: at.UnixMilli(), SpeedsCMPS: []uint16{1000}, Counts: []uint32{5}}
			if !at.Before(day) {
				bin.SpeedsCMPS[0] = uint16(now[1])
				if now[0] > 0 && now[1] > 0 {
					bin.SpeedsCMPS, bin.Counts = []uint16{0, uint16(now[1])}, []uint32{now[0], 5}
				} else {
					bin.Counts[0] += now[0]
				}
			}
			imported.Bins = append(imported.Bins, bin)
		}
		if known {
			bins.Queries = append(bins.Queries, imported)
		}
	}
	check(t, apiClient.ImportHistory(t.Context(), bins))
	v.run(`localStorage.setItem("zone", "UTC")`)
	v.do(chromedp.Reload())
	show := func(view string) {
		v.run(`location.hash = "view=history&period=dates&from=%[1]s&to=%[1]s&show=%s"`, day.Format(time.DateOnly), view)
	}
	show("ranking")
	v.sees("#results", `^(?!.*Roof).*2 mixed with another road.*School Street eastbound\s+Standstill.*Jam Road eastbound\s+Standstill.*Motorway eastbound\s+2%.*`+
		`Most changed.*Jam Road eastbound[^A-Z]+Standstill[^A-Z]+Slower.*Motorway`)
	if rows := v.download("#results .download"); rows[2][slices.Index(rows[0], "status")] != "standstill" || rows[2][slices.Index(rows[0], "standing_percent")] != "95.0" {
		t.Errorf("the file has %q", rows)
	}
	show("week")
	v.sees("#results .heat", `(■\s+){24}`)
	show("map")
	v.paints(".leaflet-places-pane", red)
	v.choose("Roof Street")
	v.click("#studies [value=change]")
	v.sees("#results .changes", `of two roads\s+Mixed with another road`)
}

func TestAQueueInTheTunnelIsNoStandstillOfTheStreetAboveIt(t *testing.T) {
	t.Parallel()
	v := openTown(t)
	const school, roof = 52.09967, 52.10203
	keepSending(t, nodesOf(v.Launcher, "station")[0].HTTP, v.Token, func(report reportFunc) {
		for i := range 30 {
			report(fmt.Sprint("in-the-tunnel-", i), 0, 5.101+float64(i)*1e-4, roof, 0)
		}
		for i := range 3 {
			report(fmt.Sprint("parked-", i), 0, 5.102, school, 0)
		}
	})
	v.choose("Roof Street")
	v.sees("#readout", `Standing on either road.*100% of \d{3,} readings`)
	v.sees("#query-list", `Roof Street eastbound\s+Standing on either road`)
	v.choose("School Street")
	v.sees("#readout", `Standstill.*One vehicle that is parked`)
}

func TestARoadThatIsAddedOnThePageKeepsTheMotorwayOut(t *testing.T) {
	t.Parallel()
	v := openTown(t)
	apiClient := v.Connect(t)
	registered := func(id string) (q api.Registered) {
		harness.Await(t, id+" is registered", func() bool { q, _ = apiClient.Query(t.Context(), id); return q.ID != "" })
		return q
	}
	// Enter draws a point in the middle of the map.
	v.click("#draw-road")
	for _, lon := range []string{"5.101", "5.104"} {
		v.run(`(location.hash = "map=52.09965,%s,17", new Promise((done) => setTimeout(done, 300)))`, lon)
		v.do(chromedp.KeyEvent(kb.Enter))
	}
	v.click("#query-form .primary")
	if q := registered("road-1"); q.WidthM != 13 || !strings.Contains(string(q.Area.Coordinates), ",52.09967]") {
		t.Errorf("registered %v m along %s", q.WidthM, q.Area.Coordinates)
	}

	file := filepath.Join(t.TempDir(), "roads.geojson")
	check(t, os.WriteFile(file, []byte("SQLite format 3\x00"), 0o600))
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#districts-file"), []string{file}))
	v.sees("#notice", "is a GeoPackage")
	check(t, os.WriteFile(file, []byte("\ufeff"+`{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": null},
		{"type": "Feature", "id": 617700169958293503, "geometry": {"type": "MultiLineString", "coordinates": [[[5.101, 52.10203], [5.104, 52.10203]]]}},
		{"type": "Feature", "id": 2, "properties": {"WIDTH_M": "8"}, "geometry": {"type": "LineString", "coordinates": [[5.101, 52.104], [5.104, 52.104]]}}]}`), 0o600))
	v.do(chromedp.SetUploadFiles(chromedp.CSS("#districts-file"), []string{file}))
	v.sees("#query-form", "2 places to watch. 1 other")
	v.click("#query-form .primary")
	if long, narrow := registered("617700169958293503"), registered("2"); long.MixedWith != "Tunnel" || narrow.WidthM != 8 {
		t.Errorf("registered %+v and %+v", long, narrow)
	}
}

// holdHistoryAt makes the page take a time for the end of the newest bin, so that a test is the same on any day and at any hour.
func (v placeTest) holdHistoryAt(end time.Time) {
	v.run(`import("./page/history/study.js").then(({Study}) => Object.defineProperty(Study.prototype, "endMS", {get: () => %d, set() {}, configurable: true}))`, end.UnixMilli())
}

func against(first, last time.Time) string {
	return "&before_from=" + first.Format(time.DateOnly) + "&before_to=" + last.Format(time.DateOnly)
}

package main

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
)

// These tests hold the page's figures, verdicts and colours to what the answers allow.

// A placeTest is a browser on the page of a small city, in which one road has a limit of 50 km/h.
type placeTest struct {
	browser
	cluster *harness.Cluster
}

const (
	limitMPS = 50 / 3.6
	oneDay   = 24 * time.Hour

	// The map's colours.
	grey, red, green, blue = "#aab4bf", "#c22f2a", "#3fae97", "#7fa8d1"
)

func startPlaceTest(t *testing.T, file city.File, zone string, gatewayFlags ...string) placeTest {
	v := placeTest{openBrowser(t), harness.Start(t, file, func(n cluster.Node) []string { return map[view.Role][]string{view.Gateway: gatewayFlags}[n.Role] })}
	v.addPlace()
	options := v.cluster.ClientOptions()
	v.do(chromedp.Navigate(options.API[0] + "/#query=place&token=" + options.Token))
	v.sees("#chosen-name", "place")
	v.run(`localStorage.setItem("zone", %q)`, zone)
	v.do(chromedp.Reload())
	v.sees("#chosen-name", "place")
	return v
}

func (v placeTest) addPlace() {
	home := v.cluster.Target.City.Stations[0]
	road := api.Geometry{Type: "LineString", Coordinates: fmt.Appendf(nil, "[[%v, %[3]v], [%[2]v, %[3]v]]", home.Lon-0.002, home.Lon+0.002, home.Lat)}
	q := api.Query{Area: road, WidthM: 40, Quantiles: []float64{0.5, 0.85}, WindowS: 2, RefreshS: 1, LimitMPS: limitMPS}
	_, err := v.cluster.Gateways.PutQuery(v.t.Context(), "place", q)
	check(v.t, err)
}

// importSpeeds gives the place every bin of a period, each with one speed in km/h.
func (v placeTest) importSpeeds(from, to time.Time, kmh func(time.Time) int) {
	var bins []api.ImportedBin
	for at := from; at.Before(to); at = at.Add(5 * time.Minute) {
		bins = append(bins, api.ImportedBin{StartMS: at.UnixMilli(), SpeedsCMPS: []uint16{uint16(kmh(at) * 1000 / 36)}, Counts: []uint32{10}})
	}
	check(v.t, v.cluster.Gateways.ImportHistory(v.t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "place", Bins: bins}}}))
}

func always(kmh int) func(time.Time) int { return func(time.Time) int { return kmh } }

// showHistory opens a view of the days from one to another.
func (v placeTest) showHistory(view string, first, last time.Time) {
	v.run(`location.hash = "view=history&query=place&period=dates&from=%s&to=%s&show=%s"`, first.Format(time.DateOnly), last.Format(time.DateOnly), view)
}

// readChart moves the chart's cursor with a key until its own key matches a pattern.
func (v placeTest) readChart(key, pattern string) {
	v.sees("#results .plot", "")
	harness.Await(v.t, "the chart's key shows "+pattern, func() bool {
		v.run(`document.querySelector("#results .plot").focus()`)
		v.do(chromedp.KeyEvent(key))
		return v.run(`new RegExp(%q, "s").test(document.querySelector(".plot-key").innerText)`, pattern) == "true"
	})
}

func (v placeTest) driveAtTheLimit() {
	home := v.cluster.Target.City.Stations[0]
	keepSending(v.t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) {
		for i := range 10 {
			report(fmt.Sprint("car-", i), 0, home.Lon, home.Lat, limitMPS)
		}
	})
}

// A reportFunc adds the reading of a vehicle that heads east, from some time ago.
type reportFunc func(vehicle string, ago time.Duration, lon, lat, mps float64)

// keepSending sends a station some readings five times a second, until the test ends.
func keepSending(t *testing.T, station, token string, traffic func(reportFunc)) {
	sender, err := client.NewSender([]string{station}, client.SendOptions{Token: token})
	check(t, err)
	var driving sync.WaitGroup
	t.Cleanup(func() { driving.Wait(); sender.Close() })
	driving.Go(func() {
		for ctx := t.Context(); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			var readings []client.Reading
			traffic(func(vehicle string, ago time.Duration, lon, lat, mps float64) {
				r, _ := client.NewReading(vehicle, time.Now().Add(-ago), lon, lat, mps)
				r.Attributes, _ = client.NewAttributes(90, "")
				readings = append(readings, r)
			})
			sender.Send(ctx, readings)
		}
	})
}

func TestThePageSaysWhereHistoryIsMissingAndGivesNoVerdictOnIt(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	day := time.Now().UTC().Truncate(oneDay).Add(-3 * oneDay)
	weekBefore := day.Add(-7 * oneDay)
	v.importSpeeds(weekBefore, weekBefore.Add(oneDay), always(45))
	v.importSpeeds(day.Add(8*time.Hour), day.Add(8*time.Hour+15*time.Minute), always(18))

	v.run(`document.querySelector("#draw-area").click()`) // A drawing that is left open does not hide History's list.
	v.showHistory("time&step=86400", day, day)
	v.sees("aside", "place")
	v.sees("#results", "data is missing, a ring")
	v.readChart(kb.ArrowRight, `18\.0 km/h\s*1% recorded`)

	v.showHistory("week", day, day)
	v.sees("#results .heat", `18\*`)
	if cell := v.run(`[...document.querySelectorAll(".heat [title]")].map((e) => e.title + e.style.background)`); cell != day.Weekday().String()+" 8:00: 18.0, 25% recorded" {
		t.Errorf("the heat map has %q", cell)
	}

	v.showHistory("map", weekBefore, weekBefore)
	v.paints(".leaflet-places-pane", green)
	v.showHistory("map", day, day)
	v.paints(".leaflet-places-pane", grey)

	v.showHistory("change", day, day)
	const change = `45\.0\s+18\.0\s+1% recorded\s+−27\.0\s+1% recorded\s+Data is missing`
	v.sees("#results .changes", change)
	rows := v.download("#results .download")
	column := func(name string) string { return rows[1][slices.Index(rows[0], name)] }
	if got := fmt.Sprintln(column("verdict"), column("recorded_percent_before"), column("recorded_percent_after")); got != "data is missing 100 1\n" {
		t.Errorf("the file has %q", rows)
	}
	v.do(chromedp.EmulateViewport(360, 740))
	v.sees("#results .changes", change)
}

func TestThePageComparesTheSameHoursAcrossAChangeOfTheClocks(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "Europe/Helsinki")
	zone, err := time.LoadLocation("Europe/Helsinki")
	check(t, err)
	change, _ := time.Now().AddDate(0, 0, -10).In(zone).ZoneBounds()
	day := time.Date(change.Year(), change.Month(), change.Day(), 0, 0, 0, 0, zone)
	weekAfter := day.AddDate(0, 0, 7)
	byHour := func(at time.Time) int { return 9 * at.In(zone).Hour() }
	v.importSpeeds(day, day.AddDate(0, 0, 1), byHour)
	v.importSpeeds(weekAfter, weekAfter.AddDate(0, 0, 1), byHour)

	v.showHistory("change&step=3600", weekAfter, weekAfter)
	v.readChart(kb.ArrowRight, `12:00`)
	v.sees(".plot-key", `12:00.*108\.0 km/h.*108\.0 km/h`)

	// Each day has just its own hours.
	v.importSpeeds(day.AddDate(0, 0, 1), day.AddDate(0, 0, 3), byHour)
	v.showHistory("time&step=86400", day, day.AddDate(0, 0, 2))
	v.sees("#results", day.AddDate(0, 0, 2).Format("Mon 2 Jan"))
	rows := v.download("#results .download")
	for i := range 3 {
		want := fmt.Sprint(day.AddDate(0, 0, i+1).Sub(day.AddDate(0, 0, i)).Hours() * 120)
		if len(rows) != 4 || rows[1+i][slices.Index(rows[0], "readings")] != want {
			t.Fatalf("day %d has %s readings, and the file has %q", i, want, rows)
		}
	}
}

func TestTheLiveTabKeepsUpWithALongGraceAndOverstatesNothing(t *testing.T) {
	t.Parallel()
	file := harness.City(3)
	file.GraceMS = 10_000
	v := startPlaceTest(t, file, "UTC")
	v.driveAtTheLimit()
	v.sees("#readout", `50\.0 km/h`)
	v.sees("#query-list", `50\.0 km/h`)
	v.sees("#health", "^Live")

	// Traffic at exactly the limit is not above it.
	v.fill("#colouring", "limit")
	v.sees("#key", "Of the posted limit")
	v.paints(".leaflet-places-pane", green)

	// A new place is not set against the history of an earlier one with its id.
	weekAgo := time.Now().Truncate(time.Hour).Add(-7 * oneDay)
	v.importSpeeds(weekAgo, weekAgo.Add(2*time.Hour), always(108))
	v.fill("#colouring", "usual")
	v.paints(".leaflet-places-pane", red)
	check(t, v.cluster.Gateways.DeleteQuery(t.Context(), "place"))
	v.addPlace()
	v.importSpeeds(weekAgo, weekAgo.Add(2*time.Hour), always(50))
	v.paints(".leaflet-places-pane", green)

	// The last speed does not stay in the list when no newer one can come.
	v.sees("#query-list", `50\.0 km/h`)
	v.cluster.Kill("gateway-0")
	v.cluster.Kill("gateway-1")
	v.sees("#query-list", "Waiting")
}

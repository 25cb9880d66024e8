package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
)

// A pageTest is a browser on the demo's page.
type pageTest struct {
	browser
	demo      *harness.Launcher
	apiClient *client.Client
}

func TestATrafficEngineerCanUseThePage(t *testing.T) {
	b := openBrowser(t)
	dir := filepath.Join(t.TempDir(), "data")
	v := pageTest{browser: b, demo: startDemo(t, dir, dir)}
	v.apiClient = v.demo.Connect(t)
	v.arrive()
	v.drawAnArea()
	v.drawARoadInMPH()
	v.loadDistricts()
	v.addAnAlertAndRemoveItsQuery()
	v.lookBackBeforeTheClusterBegan()
	v.emptyTheStadium()
	v.killTwoStations()
	if outside := v.run(`performance.getEntriesByType("resource").map((r) => r.name).filter((url) => !url.startsWith(location.origin))`); outside != "" {
		t.Errorf("the page fetched %s", outside)
	}
}

func (v pageTest) arrive() {
	v.do(chromedp.Navigate(v.demo.API[0]))
	v.sees("#token-dialog", "needs a token")
	v.fill("#token-dialog input", "a guess")
	v.click("#token-dialog .primary")
	v.sees("#token-dialog", "not accepted")
	v.do(chromedp.Navigate(v.demo.API[1] + "/#token=" + v.demo.Token))
	v.sees("#health", `Live · [1-9][\d,]+ readings`)
	if strings.Contains(v.run("location.href"), "token") {
		v.t.Error("the token is still in the address")
	}
	v.sees("#readout", `85th percentile.*km/h.*Median.*readings`)
	v.paints("#map", "")
	v.paints(".leaflet-names-pane", "#33404d")
	v.sees("#map", "OpenStreetMap contributors")
	v.run("window.confirm = () => true")
}

func (v pageTest) draw(button string, points ...[2]float64) {
	v.click(button)
	for _, p := range points {
		v.do(chromedp.MouseClickXY(p[0], p[1]))
	}
}

func (v pageTest) query(id string) api.Registered {
	v.t.Helper()
	q, err := v.apiClient.Query(v.t.Context(), id)
	check(v.t, err)
	return q
}

func (v pageTest) drawAnArea() {
	const name = "<img src=x> a/b?" // which must be neither markup nor part of a URL
	v.draw("#draw-area", [2]float64{700, 200}, [2]float64{900, 220}, [2]float64{720, 400}, [2]float64{880, 420})
	v.fill("#query-form [name=name]", name)
	v.fill("#query-form [name=others]", "0.999")
	v.click("#query-form .primary")
	v.sees("#query-form .problem", `Write 99\.9`)
	v.fill("#query-form [name=others]", "99.9")
	v.click("#query-form .primary")
	v.sees("#query-form .problem", "crosses itself")
	v.click("#query-form [name=undo]")
	v.click("#query-form .primary")
	v.sees("#chosen", `<img src=x> a/b.*99.9th percentile.*readings`)
	if q := v.query(name); q.Area.Type != "Polygon" || !slices.Equal(q.Quantiles, []float64{0.5, 0.85, 0.999}) || q.WindowS != 10 || q.Epsilon != 0.01 {
		v.t.Errorf("registered %+v", q)
	}
}

func (v pageTest) drawARoadInMPH() {
	v.click("#units button:last-child")
	v.sees("#readout", "mph")
	v.draw("#draw-road", [2]float64{700, 300}, [2]float64{900, 350})
	v.fill("#query-form [name=least_speed]", "10")
	v.fill("#query-form [name=least_count]", "100000000")
	v.click("#query-form .primary")
	v.sees("#chosen", "road-1.*over 10 mph.*Withheld")
	v.paints("#chart", "#7a5cc2")
	if q := v.query("road-1"); q.Area.Type != "LineString" || q.WidthM != 40 || math.Abs(q.MinSpeedMPS-4.47) > 0.01 {
		v.t.Errorf("registered %+v", q)
	}
}

func (v pageTest) loadDistricts() {
	load := func(text string) {
		file := filepath.Join(v.t.TempDir(), "wards.geojson")
		check(v.t, os.WriteFile(file, []byte(text), 0o600))
		v.do(chromedp.SetUploadFiles(chromedp.CSS("#districts-file"), []string{file}))
	}
	ward := func(name string, west, south float64) string {
		return fmt.Sprintf(`{"type": "Feature", "properties": {"code": 1, "ward_name": %q}, "geometry": {"type": "Polygon", "coordinates": %s}}`,
			name, api.Box(west, south, west+0.01, south+0.015).Coordinates)
	}
	load("ward,speed")
	v.sees("#notice", "not GeoJSON")
	load(ward("On a national grid", 330000, 380000))
	v.sees("#notice", "not in longitude and latitude")
	load(`{"type": "FeatureCollection", "features": [` + ward("West End", 24.935, 60.164) + "," + ward("East End", 24.945, 60.164) + "]}")
	v.sees("#query-form", "2 places")
	v.fill("#query-form [name=least_count]", "")
	v.click("#query-form .primary")
	v.sees("#query-list", `East End\s+[\d.]+ mph.*West End\s+[\d.]+ mph`)
}

func (v pageTest) addAnAlertAndRemoveItsQuery() {
	v.click("#add-alert")
	v.fill("#alert-dialog [name=speed]", "200")
	v.fill("#alert-dialog [name=hold]", "0")
	v.click("#alert-dialog .primary")
	v.sees("#alert-list li", "West End-slow.*Firing.*below 200 mph")
	v.click("#remove-query")
	v.sees("#query-list", "^(?!.*West End)")
	v.sees("#alert-list li", "West End-slow.*No data")
}

func (v pageTest) lookBackBeforeTheClusterBegan() {
	long := v.query("stadium").Query
	long.Name, long.WindowS = "", 900
	_, err := v.apiClient.PutQuery(v.t.Context(), "long", long)
	check(v.t, err)
	long.MinSpeedMPS = 160
	_, err = v.apiClient.PutQuery(v.t.Context(), "long-racing", long)
	check(v.t, err)
	v.sees("#query-list", `long\s+[\d.]+ mph.*\d+% observed.*long-racing\s+Not observed`)
	v.run(`location.hash = "query=long-racing"`)
	v.sees("#readout", `Not observed.*only \d+% observed`)
	v.paints("#chart", "#8a6d3b")
	for _, id := range []string{"long", "long-racing"} {
		check(v.t, v.apiClient.DeleteQuery(v.t.Context(), id))
	}
}

func (v pageTest) emptyTheStadium() {
	v.click("#surge")
	v.sees("#demo", `moved \d+ cells`)
	v.sees("#alert-list li", "stadium-jam.*Firing")
	v.click("#show-cluster")
	v.sees("#plan-table", `of station \d+.*\d+%`)
	v.click("#surge")
}

func (v pageTest) killTwoStations() {
	v.run(`location.hash = "view=cluster&query=stadium"`)
	v.sees("#chosen-name", "stadium")
	v.click("#kill")
	v.sees("#station-table", `Down \(\d+ stands in\)`)
	v.sees("#repairs", `Station \d+: It is down`)
	v.click("#kill")
	v.sees("#readout", `Incomplete.*Only \d+%.*Waiting for station`)
	v.paints("#chart", "#d98200")
	v.click("#restart")
	v.sees("#roles", "24 of 24")
	v.sees("#readout", "85th percentile")
}

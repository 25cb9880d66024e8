package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/cluster"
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
	v.clickAStreet()
	v.studyAStreet()
	v.studyABusRoute()
	v.useAPhone()
	v.planATrip()
	v.drawAPlaceWithAPast()
	v.drawAnArea()
	v.drawARoadInMPH()
	v.drawARoadForTrucksByKeyboard()
	v.loadDistricts()
	v.addAnAlertAndRemoveItsQuery()
	v.lookBackBeforeTheClusterBegan()
	v.followAQueryThatIsMadeAgain()
	v.emptyTheStadium()
	v.killTwoStations()
	if outside := v.run(`performance.getEntriesByType("resource").map((r) => r.name).filter((url) => !url.startsWith(location.origin))`); outside != "" {
		t.Errorf("the page fetched %s", outside)
	}
	v.loseTheGateway()
}

func (v pageTest) arrive() {
	v.do(chromedp.Navigate(v.demo.API[0]))
	v.sees("#token-dialog", "needs an access token")
	v.fill("#token-dialog input", "a guess")
	v.click("#token-dialog form .primary")
	v.sees("#token-dialog", "not accepted")
	v.do(chromedp.Navigate(v.demo.API[1] + "/#token=" + v.demo.Token))
	v.sees("#health", `Live · [1-9][\d,]+ readings`)
	if strings.Contains(v.run("location.href"), "token") {
		v.t.Error("the token is still in the address")
	}
	v.sees("#readout", `85th percentile.*km/h.*Median.*readings`)
	v.paints(".leaflet-places-pane", "#3fae97")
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

func (v pageTest) drawAPlaceWithAPast() {
	harness.Await(v.t, "the demo has filled its archive", func() bool { return v.demo.HasSaid("gets its past") })
	v.run(`location.hash = "query=stadium&map=60.17,24.945,15"`)
	v.sees("#chosen-name", "stadium")
	v.draw("#draw-area", [2]float64{800, 250}, [2]float64{1000, 250}, [2]float64{900, 450})
	v.fill("#query-form [name=name]", "drawn")
	v.click("#query-form .primary")
	v.sees("#chosen-past", `^Last 15 days: Median [\d.]+ km/h.*\d,\d{3} readings`)
	v.run(`location.hash = "view=history&show=week&query=drawn"`)
	v.sees("#results .heat", `Mon(\s+\d+\*?){24}\s+Tue`)
	v.click("#show-traffic")
	v.click("#remove-query")
	v.sees("#nothing-chosen", "")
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
	v.click("#query-form [name=alone]") // so that it stays as it is drawn, across the streets
	v.fill("#query-form [name=least_speed]", "10")
	v.fill("#query-form [name=least_count]", "100000000")
	v.click("#query-form .primary")
	v.sees("#chosen", "road-1.*over 10 mph.*Too few readings")
	v.paints("#chart", "#7a5cc2")
	if q := v.query("road-1"); q.Area.Type != "LineString" || q.WidthM != 40 || math.Abs(q.MinSpeedMPS-4.47) > 0.01 {
		v.t.Errorf("registered %+v", q)
	}
}

func (v pageTest) drawARoadForTrucksByKeyboard() {
	v.click("#draw-road")
	v.do(chromedp.KeyEvent(kb.Enter), chromedp.KeyEvent(kb.ArrowUp))
	harness.Await(v.t, "the map has moved", func() bool {
		return v.run(`document.querySelector(".vertex").getBoundingClientRect().y > 400 && !document.querySelector(".leaflet-pan-anim")`) == "true"
	})
	v.do(chromedp.KeyEvent(kb.Enter))
	for name, value := range map[string]string{"name": "trucks", "limit": "20", "direction": "along", "classes": "truck", "weight": "distance"} {
		v.fill("#query-form [name="+name+"]", value)
	}
	v.click("#query-form .primary")
	v.sees("#chosen", "Trucks only · limit 20 mph.*by distance driven")
	if q := v.query("trucks"); math.Abs(q.LimitMPS-8.94) > 0.01 || fmt.Sprint(q.Direction, " ", q.Classes, " ", q.Weight) != "along [truck] distance" {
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
	v.fill("#query-form [name=classes]", "")
	v.click("#query-form .primary")
	v.sees("#query-list", `East End\s+[\d.]+ mph.*West End\s+[\d.]+ mph`)
}

func (v pageTest) addAnAlertAndRemoveItsQuery() {
	v.click("#add-alert")
	v.fill("#alert-dialog [name=speed]", "200")
	v.fill("#alert-dialog [name=hold]", "0")
	v.click("#alert-dialog .primary")
	v.sees("#alert-list li", "West End-slow.*Triggered.*below 200 mph")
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
	v.sees("#query-list", `long\s+[\d.]+ mph.*\d+% recorded.*long-racing\s+Not recorded`)
	v.run(`location.hash = "query=long-racing"`)
	v.sees("#readout", `Not recorded.*only (under )?\d+% recorded`)
	v.paints("#chart", "#8a6d3b")
	for _, id := range []string{"long", "long-racing"} {
		check(v.t, v.apiClient.DeleteQuery(v.t.Context(), id))
	}
}

func (v pageTest) followAQueryThatIsMadeAgain() {
	q := v.query("downtown").Query
	put := func() {
		_, err := v.apiClient.PutQuery(v.t.Context(), "again", q)
		check(v.t, err)
	}
	put()
	v.run(`location.hash = "query=again"`)
	v.sees("#readout", "85th percentile.*readings")
	check(v.t, v.apiClient.DeleteQuery(v.t.Context(), "again"))
	q.Quantiles = []float64{0.25}
	put()
	v.sees("#readout", "^25th percentile.*readings")
	check(v.t, v.apiClient.DeleteQuery(v.t.Context(), "again"))
	v.sees("#detail", "again.* is not being watched")
	q.Tags = []string{"550", "acme"}
	put()
	v.sees("#chosen-terms", "^Tagged 550 or acme")
	v.sees("#readout", "had no tag")
	check(v.t, v.apiClient.DeleteQuery(v.t.Context(), "again"))
	v.sees("#detail", "again.* is not being watched")
	q.Tags = nil

	// No gateway has an answer of this one, so its chart comes from history.
	q.WindowS, q.RefreshS = 900, 3600
	put()
	end := time.Now().Add(-10 * time.Minute).Truncate(time.Hour).Add(-time.Hour)
	bin := api.ImportedBin{StartMS: end.Add(-15 * time.Minute).UnixMilli(), SpeedsCMPS: []uint16{1000}, Counts: []uint32{77}}
	check(v.t, v.apiClient.ImportHistory(v.t.Context(), api.Import{Queries: []api.ImportedQuery{{Query: "again", Bins: []api.ImportedBin{bin}}}}))
	v.sees("#chosen-terms", "updated every 1 h")
	v.do(chromedp.Reload())
	v.paints("#chart", "#0f8f83")
	v.run(`document.getElementById("chart").focus()`)
	v.do(chromedp.KeyEvent(kb.ArrowRight))
	v.sees("#readout", `22\.4 mph.*77 readings`)
}

// loseTheGateway freezes the gateway that served the page, and later kills the one to which the page went.
func (v pageTest) loseTheGateway() {
	signal := func(name string, s syscall.Signal) {
		i := slices.IndexFunc(v.demo.Nodes, func(n cluster.Node) bool { return n.Name == name })
		check(v.t, syscall.Kill(v.demo.Nodes[i].PID, s))
	}
	goesOn := func() {
		v.sees("#readout", `readings to \d`)
		for range 2 { // the first may have been on its way
			v.sees("#readout", `readings to (?!`+v.run(`/readings to ([\d:]+)/.exec(document.getElementById("readout").innerText)?.[1]`)+`)`)
		}
	}
	v.click("#show-traffic")
	signal("gateway-1", syscall.SIGSTOP)
	defer signal("gateway-1", syscall.SIGCONT)
	goesOn()
	v.fill("#search", "downtown")
	v.sees("#query-list", `^(?!.*stadium).*Downtown\s+[\d.]+ mph`)
	signal("gateway-1", syscall.SIGCONT)
	signal("gateway-0", syscall.SIGKILL)
	goesOn()
	v.sees("#health", "readings a second")
}

func (v pageTest) emptyTheStadium() {
	v.click("#surge")
	v.sees("#demo", `handed \d+ map squares`)
	v.sees("#alert-list li", "stadium-jam.*Triggered")
	v.sees("#worst-list li:first-child", `(Jam|Standstill).*\d readings`)
	v.paints(".leaflet-places-pane", red)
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
	v.sees("#demo", "say “incomplete”")
	v.click("#restart")
	v.sees("#roles", "24 of 24")
	v.sees("#readout", "85th percentile")
}

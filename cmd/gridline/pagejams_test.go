package main

import (
	"fmt"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

// These tests hold the default map and "Worst now" to showing jams, and nothing else as one.

// A probeRoad runs east. Vehicles enter it at a steady rate, and every twentieth reports.
type probeRoad struct {
	name, tags string
	perS       float64
	mps        func(sinceEntry int) float64
}

const probeRoadM, probeRoadWest, metresPerDegreeEast = 390, 5.1, 68_500

func probeRoadLat(i int) float64 { return 52 + 0.002*float64(i) }

// report sends the readings of one second. Each vehicle has its own interval, of 3 to 30 s.
func (r probeRoad) report(i, second int, send func(vehicle string, lon, lat, mps float64)) {
	const longestTripS = 900
	gapS := int(20 / r.perS)
	for n := (second - longestTripS) / gapS; n*gapS <= second; n++ {
		since, metres := second-n*gapS, 0.0
		for s := range since {
			metres += r.mps(s)
		}
		if since%[]int{3, 30, 5, 15, 10}[(n+i)%5] == 0 && metres > 5 && metres < probeRoadM-5 {
			send(fmt.Sprint(i, "-", n), probeRoadWest+metres/metresPerDegreeEast, probeRoadLat(i), r.mps(since))
		}
	}
}

func TestOnAFeedOfEveryTwentiethVehicleTheQueuesLeadAndAreRed(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	stopAndGo := func(mean float64) func(int) float64 {
		return func(s int) float64 { return max(0, math.Pi*mean*math.Sin(float64(s)/7)) }
	}
	oneRedLight := func(s int) float64 {
		if s > 10 && s < 70 {
			return 0
		}
		return 8
	}
	const street = `<tag k="highway" v="residential"/><tag k="maxspeed" v="30"/>`
	roads := []probeRoad{
		{"Queue on the northern motorway to the airport", `<tag k="highway" v="motorway"/>`, 0.8, stopAndGo(3)},
		{"Queue on the northern motorway to the harbour", `<tag k="highway" v="primary"/><tag k="maxspeed" v="50"/>`, 0.25, stopAndGo(1)},
		{"Free motorway", `<tag k="highway" v="motorway"/><tag k="maxspeed" v="100"/>`, 1, func(int) float64 { return 27 }},
	}
	for i := range 12 {
		roads = append(roads, probeRoad{fmt.Sprintf("Side street %c", 'A'+i), street, 0.02 + 0.004*float64(i), oneRedLight})
	}
	var nodes, ways string
	for i, r := range roads {
		nodes += fmt.Sprintf(`<node id="%d" lon="%f" lat="%f"/><node id="%d" lon="%f" lat="%[3]f"/>`, 2*i+1, probeRoadWest, probeRoadLat(i), 2*i+2, probeRoadWest+1.0*probeRoadM/metresPerDegreeEast)
		ways += fmt.Sprintf(`<way id="%d"><nd ref="%d"/><nd ref="%d"/><tag k="name" v="%s"/><tag k="oneway" v="yes"/>%s</way>`, i+1, 2*i+1, 2*i+2, r.name, r.tags)
	}
	town := upFromExtract(t, "<osm>"+nodes+ways+"</osm>")
	harness.Launch(t, "graces add 5s 30s --dir "+town.Dir).MustSucceed(t)
	harness.Launch(t, "query add-streets --dir "+town.Dir).MustSucceed(t)
	const firstSecond, late = 3000, 3 * time.Second
	began, sent := time.Now().Add(12*time.Second), 0 // once the graces have begun
	keepSending(t, nodesOf(town, "station")[0].HTTP, town.Token, func(report reportFunc) {
		for ; time.Since(began) > time.Duration(sent)*time.Second+late; sent++ {
			for i, r := range roads {
				r.report(i, firstSecond+sent, func(vehicle string, lon, lat, mps float64) {
					report(vehicle, time.Since(began)-time.Duration(sent)*time.Second, lon, lat, mps)
				})
			}
		}
	})
	b.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(town.API[0]+"/#token="+town.Token))
	b.sees("#worst-coverage", `^0 of 15 places ranked\. Left out: .*with too few readings`)

	// A queue cannot be told from one car's stop until it has outlasted that.
	for time.Since(began) < 110*time.Second {
		if claims := b.run(`["worst-list", "query-list"].flatMap((id) => document.getElementById(id).innerText.match(/(Side|Free).*\s+(Jam|Standstill)/g) ?? [])`); claims != "" {
			t.Fatal(claims)
		}
		time.Sleep(time.Second)
	}
	const queue = `Queue on the northern motorway to the (airport|harbour) eastbound\s+Jam\s+\d+% of (an assumed 80|50) km/h · \d\d+ readings[^\n]*\s*`
	b.sees("#worst-list", "^"+queue+queue+"(?!.*Jam)")
	b.sees("#query-list", `^Queue[^\n]*\s+Jam.*Queue[^\n]*\s+Jam(?!.*(Jam|Standstill))`)
	if cut := b.run(`[...document.querySelectorAll("#worst-list :is(b, small)")].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.innerText)`); cut != "" {
		t.Errorf("these are cut off: %s", cut)
	}
	for words, want := range map[string]bool{"airport": true, "harbour": true, "side street": false, "free": false} {
		b.fill("#search", words)
		b.sees("#queries", `FOUND.*(`+words+"|"+strings.ToUpper(words[:1])+words[1:]+`)`)
		b.run(`new Promise(requestAnimationFrame)`)
		if isRed := b.painted(".leaflet-places-pane", red); isRed != want {
			t.Errorf("%s is red: %v", words, isRed)
		}
	}
}

func TestAJamOnAShortStreetIsRedOnTheMapOfARegion(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	const longStreets = 1600 // of two segments each, which is more than the page loads
	var nodes, ways strings.Builder
	for i := range longStreets + 1 {
		lon, lat, length := 5+0.005*float64(i%40), 52+0.002*float64(i/40), 0.004
		if i == 0 {
			length = 0.003
		}
		fmt.Fprintf(&nodes, `<node id="%d" lon="%f" lat="%f"/><node id="%d" lon="%f" lat="%[3]f"/>`, 2*i+1, lon, lat, 2*i+2, lon+length)
		fmt.Fprintf(&ways, `<way id="%d"><nd ref="%d"/><nd ref="%d"/><tag k="name" v="Street %[1]d"/><tag k="highway" v="primary"/></way>`, i+1, 2*i+1, 2*i+2)
	}
	region := upFromExtract(t, "<osm>"+nodes.String()+ways.String()+"</osm>")
	harness.Launch(t, "query add-streets --window 10s --refresh 5s --dir "+region.Dir).MustSucceed(t)
	keepSending(t, nodesOf(region, "station")[0].HTTP, region.Token, func(report reportFunc) {
		for i := range 20 {
			report(fmt.Sprint("queue-", i), 0, 5.0015, 52, 1)
		}
	})
	b.do(chromedp.EmulateViewport(1280, 800), chromedp.Navigate(region.API[0]+"/#token="+region.Token))
	b.sees("#key", `Showing 3,001 of 3,202: the largest, and the worst jams`)
	b.sees("#query-list", `^Street 1 \w+bound\s+Jam`)
	b.run(`new Promise(requestAnimationFrame)`)
	if !b.painted(".leaflet-places-pane", red) {
		t.Error("nothing is red")
	}
}

// sendAJam has some vehicles crawl at the place, while one passes them. By distance, that one is most of the traffic.
func (v placeTest) sendAJam() {
	home := v.cluster.Target.City.Stations[0]
	keepSending(v.t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) {
		for i := range 9 {
			report(fmt.Sprint("queue-", i), 0, home.Lon, home.Lat, 0.5)
		}
		report("passing", 0, home.Lon, home.Lat, limitMPS)
	})
}

// pause stops some nodes until the function that it returns is called, or the test ends.
func (v placeTest) pause(names ...string) (resume func()) {
	signal := func(s syscall.Signal) {
		for _, name := range names {
			check(v.t, syscall.Kill(v.cluster.Node(name).PID, s))
		}
	}
	signal(syscall.SIGSTOP)
	resume = func() { signal(syscall.SIGCONT) }
	v.t.Cleanup(resume)
	return resume
}

func TestAJamStaysInTheListWhenReadingsAreMissingAndTheListSaysWhatItLeavesOut(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	q := must(v.cluster.Gateways.ChangeQuery(t.Context(), "place", api.Change{WindowS: new(60)})).Query
	q.Weight, q.Name, q.ThresholdsMPS = api.ByDistance, "Ring", []float64{limitMPS}
	must(v.cluster.Gateways.PutQuery(t.Context(), "ring-1", q))
	must(v.cluster.Gateways.PutQuery(t.Context(), "ring-2", q))
	q.Name, q.LimitMPS = "Lane", 2
	must(v.cluster.Gateways.PutQuery(t.Context(), "lane", q))
	v.sendAJam()
	v.sees("#worst-list", `Ring\s+Jam\s+ring-1 · 13% of 50 km/h.*Ring\s+Jam\s+ring-2`)
	v.fill("#search", "ring")
	v.sees("#list-head", "^2 FOUND")
	v.choose("Ring")
	v.paints(".leaflet-places-pane", red)
	v.sees("#readout", `A jam\. Mean by time 6\.\d km/h.*85th percentile.*50\.0 km/h`)
	v.fill("#search", "")

	resume := v.pause("station-0", "station-1", "station-2")
	v.click("#show-cluster")
	v.sees("#repairs", `^(?!.*seats go to).*It keeps its seats`)
	time.Sleep(10 * time.Second)
	resume()
	v.click("#show-traffic")
	const mark = `(\d+% recorded|some refused|a feed was silent)`
	v.sees("#worst", `3 of 4 places ranked\. Left out: 1 whose readings may be missing.*Jam[^J]*`+mark)
	v.sees("#query-list", `Ring\s+Jam[^J]*(\d+% recorded|[Ss]ome refused|feed was silent)`)

	// However many sentences there are, none is hidden.
	v.do(chromedp.EmulateViewport(1280, 800))
	v.sees("#readout", `(was only|too late|not be reached).*Above the limit`)
	if hidden := v.run(`((e) => e.scrollHeight > e.clientHeight + 1 || e.getBoundingClientRect().bottom > innerHeight)(document.getElementById("readout"))`); hidden != "false" {
		t.Error("part of the text under the map is hidden")
	}
}

func TestAllPartsOfThePageGoOutOfDateTogether(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.sendAJam()
	isLive := func() {
		for _, part := range []string{"#worst-list", "#query-list"} {
			v.sees(part, "Jam")
		}
		v.sees("#readout", "85th")
		v.paints(".leaflet-places-pane", red)
	}
	showsNothing := func(when string) {
		v.run(`new Promise(requestAnimationFrame).then(() => new Promise(requestAnimationFrame))`)
		shown := v.run(`["worst-list", "query-list", "readout"].filter((id) => /Jam|85th/.test(document.getElementById(id).innerText))`)
		if isRed := v.painted(".leaflet-places-pane", red); shown != "" || isRed {
			t.Errorf("%s, these have figures: %q. The map is red: %v", when, shown, isRed)
		}
	}
	isLive()
	if late := v.run(`Promise.all([import("./page/finder.js"), import("./page/state.js")]).then(([{overdue, isCurrent}, {now}]) =>
		[overdue({refresh_s: 1}, {cutoff_ms: now() - 9000}), overdue({refresh_s: 1}, {cutoff_ms: now() - 11_001}), !isCurrent(now() - 13_001)])`); late != "false,true,true" {
		t.Errorf("answers that are 8 s and 10 s overdue, and a list that is 13 s old, are out of date: %s", late)
	}
	resume := v.pause("merger-0", "merger-1")
	harness.Await(t, "some part is out of date", func() bool {
		return v.run(`["worst-list", "query-list", "readout"].some((id) => !/Jam|85th/.test(document.getElementById(id).innerText))`) == "true"
	})
	v.run(`Promise.all([import("./page/worst.js"), import("./page/finder.js")]).then(([{worst}, {inView}]) => Promise.all([worst, inView].map((signal) =>
		new Promise((done) => { let replies = 0; signal.watchers.add(() => ++replies === 2 && done()); }))))`)
	showsNothing("once each part has asked again")
	resume()
	isLive()
	v.pause("gateway-0", "gateway-1")
	v.sees("#health", "cannot be reached")
	showsNothing("when the header says that Gridline cannot be reached")
}

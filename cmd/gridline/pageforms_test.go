package main

import (
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/harness"
)

// part runs some steps as a subtest.
func (v placeTest) part(name string, steps func(placeTest)) {
	v.t.Run(name, func(t *testing.T) {
		v.t = t
		steps(v)
	})
}

func (v placeTest) drawATriangle() {
	v.do(chromedp.KeyEvent(kb.Escape))
	pageTest{browser: v.browser}.draw("#draw-area", [2]float64{850, 250}, [2]float64{950, 260}, [2]float64{900, 350})
}

func TestThePagesFormsSaveWhatWasMeant(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.part("mistakes are explained", func(v placeTest) {
		v.drawATriangle()
		for _, c := range [][3]string{{"name", "..", "cannot be called"}, {"name", "place", "Another place has"}, {"limit", "1000", "at most 589 km/h"}} {
			v.fill("#query-form [name="+c[0]+"]", c[1])
			v.click("#query-form .primary")
			v.sees("#query-form .problem", c[2])
		}
	})
	v.part("a speed outlasts a change of unit, but not its place", func(v placeTest) {
		v.drawATriangle()
		v.fill("#query-form [name=limit]", "32.5")
		v.fill("#query-form [name=least_speed]", "18")
		v.click("#units button:last-child")
		v.sees("#query-form", "mph")
		v.click("#query-form .primary")
		v.sees("#chosen-name", "area-1")
		v.drawATriangle()
		q, kept := must(v.cluster.Gateways.Query(t.Context(), "area-1")), v.run(`document.querySelector("[name=least_speed]").value`)
		if math.Abs(3.6*q.LimitMPS-32.5) > 0.01 || q.MinSpeedMPS != 5 || kept != "" {
			v.t.Errorf("the limit is %v and the least speed %v, and the next place begins with %q", q.LimitMPS, q.MinSpeedMPS, kept)
		}
		v.click("#show-cluster")
		v.sees("#roles", "3 of 3")
		v.do(chromedp.MouseClickXY(800, 300))
		if v.run(`document.querySelectorAll(".vertex").length`) != "3" {
			v.t.Error("a click in the System tab added a corner")
		}
		v.do(chromedp.KeyEvent(kb.Escape))
	})
	v.part("a link has its unit", func(v placeTest) {
		v.run(`location.hash = "query=area-1&unit=km/h"`)
		v.sees("#chosen-terms", `limit 32\.5 km/h`)
	})
	v.part("an alert", func(v placeTest) {
		defer v.run(`document.getElementById("alert-dialog").close()`)
		v.click("#add-alert")
		v.fill("#alert-dialog [name=side]", "above")
		if v.run(`document.querySelector("#alert-dialog [name=name]").value`) != "area-1-fast" {
			v.t.Error("an alert on speeding is called slow")
		}
		v.fill("#alert-dialog [name=side]", "below")
		v.fill("#alert-dialog [name=speed]", "0")
		v.click("#alert-dialog .primary")
		v.sees("#alert-dialog .problem", "never trigger")
	})
	v.part("a damaged bookmark, whose second place is then deleted", func(v placeTest) {
		day := time.Now().UTC().Truncate(oneDay).Add(-2 * oneDay)
		v.importSpeeds(day, day.Add(oneDay), always(36))
		v.showHistory("table&with=place&with=area-1&measure=0.15&days=never&start=99&before_from=x", day, day)
		v.sees("#results", `^2 places.*36\.0`)
		v.sees("aside", "^(?!.*WORST NOW)")
		check(v.t, v.cluster.Gateways.DeleteQuery(t.Context(), "area-1"))
		v.sees("#results", `^place.*36\.0`)
		v.click("#studies [value=map]")
		v.sees("#measure:has([value='0.15']:checked)", "")
	})
}

func TestThePageSaysWhatItsFiguresAreAndWhenTheyStop(t *testing.T) {
	t.Parallel()
	file := harness.City(3)
	file.LateS = 2
	v := startPlaceTest(t, file, "UTC")
	q := must(v.cluster.Gateways.Query(t.Context(), "place")).Query
	q.GraceMS, q.Weight = 3500, api.ByDistance
	must(v.cluster.Gateways.PutQuery(t.Context(), "waiting", q))
	home := v.cluster.Target.City.Stations[0]
	keepSending(t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) {
		for _, n := range []string{"1", "2", "3"} {
			report("moving-"+n, 0, home.Lon, home.Lat, limitMPS)
			report("standing-"+n, 0, home.Lon, home.Lat, 0)
		}
	})
	v.part("lists mark what has waited, and nothing else", func(v placeTest) {
		v.sees("#query-list", `^(?!.*so far).*place.*waiting.*3 s ago`)
		v.sees("#worst-list", `^(?!.*so far)(?=.*3 s ago)`)
	})
	v.part("a place shows the speed that it is ranked by", func(v placeTest) {
		v.choose("waiting")
		v.sees("#readout", `Mean by distance 50\.0.*Mean by time 25\.0 km/h, 50% of 50 km/h`)
	})
	v.choose("place")
	v.sees("#chosen", `^place.*85th percentile`)
	for _, name := range []string{"merger-0", "merger-1"} {
		pid := v.cluster.Node(name).PID
		check(t, syscall.Kill(pid, syscall.SIGSTOP))
		defer syscall.Kill(pid, syscall.SIGCONT)
	}
	v.part("no merger answers for another that is down too", func(v placeTest) {
		v.click("#show-cluster")
		v.sees("#health", "^No speeds are being worked out")
		v.sees("#repairs", `^(?!.*answers alone).*Merger 0.*Merger 1`)
	})
	v.part("nothing is called live without a coordinator", func(v placeTest) {
		words := v.run(`Promise.all([import("./page/health.js"), import("./page/state.js")]).then(([{health}, {status}]) => (status.set({...status.value, leader: ""}), health().words))`)
		if strings.Contains(words, "live") {
			v.t.Error(words)
		}
	})
}

func TestAChartOutlastsANewLimitAndItsLastFigureGrowsOld(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.driveAtTheLimit()
	v.sees("#readout", `50\.0 km/h`)
	first := v.download("#download")[1][3]
	must(v.cluster.Gateways.ChangeQuery(t.Context(), "place", api.Change{LimitMPS: new(10.0)}))
	v.sees("#chosen", `limit 36 km/h.*Above the limit`)
	if now := v.download("#download")[1][3]; now != first {
		t.Errorf("the chart began at %s, and now does at %s", first, now)
	}
	v.cluster.Kill("gateway-0")
	v.cluster.Kill("gateway-1")
	v.sees("#readout", "Waiting for data")
	// The chart follows the clock, so an answer stays under the cursor for a second at most. Each try begins again at the newest.
	harness.Await(t, "the last answer is shown as old", func() bool {
		v.run(`["blur", "focus"].map((act) => document.getElementById("chart")[act]())`)
		v.do(chromedp.KeyEvent(kb.ArrowLeft))
		return strings.HasPrefix(v.run(`new Promise(requestAnimationFrame).then(() => document.getElementById("readout").innerText)`), "Not now, but at")
	})
}

package main

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/mockserver"
)

func TestThePageNamesThePlacesAtWhichARuleWithASelectorFires(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.cluster.Command("alert add jam -l road=primary --below-share-of-limit 60 --hold 0").MustSucceed(t)
	v.sees("#alert-list", `No data\s+Mean by time below 60% of the limit, at any place with road=primary`)
	v.cluster.Command("query change place --name <b>Ring --limit 100 --label road=primary").MustSucceed(t)
	v.driveAtTheLimit()
	v.sees("#alert-list", `Triggered at 1 of 1 since \d`)
	v.run(`import("./page/state.js").then(({choose}) => choose())`)
	v.sees("#alert-list .place", "^<b>Ring$")
	v.cluster.Command("query change place --name Ringway").MustSucceed(t)
	v.sees("#alert-list .place", "^Ringway$")
	v.click("#alert-list .place")
	v.sees("#chosen-name", "Ringway")
}

func TestThePageOffersTheMeanByTimeForSlowTrafficOnAPlaceThatIsWeighedByDistance(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.cluster.Command("query add survey --weight distance -p 50").MustSucceed(t)
	v.run(`location.hash = "query=survey"`)
	v.sees("#chosen-name", "survey")
	for side, want := range map[string]string{"below": "Mean by time below", "above": "Median above"} {
		v.click("#add-alert")
		v.fill("#alert-dialog [name=side]", side)
		v.fill("#alert-dialog [name=speed]", "10")
		v.click("#alert-dialog .primary")
		v.sees("#alert-list", want)
	}
}

func TestAnAlertFromThePageCallsItsWebhookAndItsFormMisleadsNobody(t *testing.T) {
	t.Parallel()
	var called atomic.Bool
	hook := mockserver.Start(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "place-slow") && strings.Contains(string(body), `"firing"`) && !strings.Contains(string(body), "NoData") {
			called.Store(true)
		}
	}))
	t.Cleanup(hook.Close)
	v := startPlaceTest(t, harness.City(3), "UTC", "--webhook-allow", hook.URL)
	v.sendAJam()
	v.click("#add-alert")
	for name, value := range map[string]string{"speed": "60", "hold": "2", "report": "30", "webhook": hook.URL} {
		v.fill("#alert-dialog [name="+name+"]", value)
	}
	v.click("#alert-dialog .primary")
	v.sees("#alert-dialog .problem", "covers only the last 2 s.*Edit")
	v.fill("#alert-dialog [name=report]", "1")
	v.click("#alert-dialog .primary")
	v.sees("#alert-list", `place-slow\s+Triggered`)
	harness.Await(t, "the webhook is called", called.Load)
	if rule := must(v.cluster.Gateways.Alerts(t.Context()))[0]; rule.ReportS != 1 {
		t.Errorf("the rule is %+v", rule)
	}

	v.click("#units button:last-child")
	v.click("#add-alert")
	if mph := v.run(`document.querySelector("#alert-dialog [name=speed]").value`); mph != "37.282" {
		t.Errorf("60 km/h has become %s mph", mph)
	}
	check(t, v.cluster.Gateways.DeleteQuery(t.Context(), "place"))
	v.click("#alert-dialog .primary")
	v.sees("#alert-dialog .problem", "^“place” has been removed meanwhile")
}

func TestAlertsSayWhereTheyHaveNoDataAndLeaveRoomForTheList(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	for matches, want := range map[string]string{"normal: 0": "^warn No data; last triggered at 1$", "normal: 9": "^bad Triggered at 1; no data at 230$"} {
		v.run(`import("./page/alerts.js").then(({describeState}) => {
			const {tone, text} = describeState({id: "a", bottleneck: true, state: "firing", matches: {firing: 1, pending: 0, no_data: 230, ` + matches + `}});
			(document.querySelector("output#told") ?? document.querySelector("aside").appendChild(Object.assign(document.createElement("output"), {id: "told"}))).textContent = tone + " " + text;
		})`)
		v.sees("#told", want)
	}
	v.run(`document.querySelector("#told").remove()`)
	for _, id := range []string{"a", "b", "c"} {
		v.cluster.Command("alert add " + id + " -l road=primary --below-share-of-limit 60").MustSucceed(t)
	}
	v.do(chromedp.EmulateViewport(1366, 650))
	v.sees("#alert-list", "(No data.*){3}")
	if v.run(`document.querySelector("#queries").clientHeight > 200`) != "true" {
		t.Error("in a low window, the list of places has no room")
	}
}

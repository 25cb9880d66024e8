package main

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestThePageNamesThePlacesAtWhichARuleWithASelectorFires(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.cluster.Command("alert add jam -l road=primary --below-share-of-limit 60 --hold 0").MustSucceed(t)
	v.sees("#alert-list", `No data\s+Mean by time below 60% of the limit, at any place with road=primary`)
	v.cluster.Command("query change place --name <b>Ring --limit 100 --label road=primary").MustSucceed(t)
	v.driveAtTheLimit()
	v.sees("#alert-list", "Triggered at 1 of 1")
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

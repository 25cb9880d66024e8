package main

import (
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestThePageNamesThePlacesAtWhichARuleWithASelectorFires(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	v.cluster.Command("alert add jam -l road=primary --below-share-of-limit 60 --hold 0").MustSucceed(t)
	v.sees("#alert-list", `No data\s+Median below 60% of the limit, at any place with road=primary`)
	v.cluster.Command("query change place --name <b>Ring --limit 100 --label road=primary").MustSucceed(t)
	v.driveAtTheLimit()
	v.sees("#alert-list", "Triggered at 1 of 1")
	v.run(`import("./page/state.js").then(({choose}) => choose())`)
	v.sees("#alert-list .place", "^<b>Ring$")
	v.click("#alert-list .place")
	v.sees("#chosen-name", "Ring")
}

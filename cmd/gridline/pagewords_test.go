package main

import (
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestHistoryWithoutAShareIsNotSaidToHaveNoReadings(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	day := time.Now().UTC().Truncate(oneDay).Add(-2 * oneDay)
	v.importSpeeds(day, day.Add(oneDay), always(36))
	v.showHistory("time&measure=over", day, day)
	v.sees("#results", "^The share above the limit is not kept here")
}

func TestMergersThatANewLeaderHasYetToHearAreNotSaidToHaveStopped(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	words := v.run(`Promise.all([import("./page/health.js"), import("./page/state.js")]).then(([{health}, {status, reachable}]) =>
		(reachable.set(true), status.set({...status.value, leader: "a", groups: [], nodes: [{name: "merger-0", role: "merger", alive: false}]}), health().words))`)
	if strings.HasPrefix(words, "No speeds") {
		t.Error(words)
	}
}

func TestAFeedThatIsAllRefusedIsNotCalledLive(t *testing.T) {
	t.Parallel()
	v := startPlaceTest(t, harness.City(3), "UTC")
	home := v.cluster.Target.City.Stations[0]
	keepSending(t, v.cluster.Node("station-0").HTTP, v.cluster.ClientOptions().Token, func(report reportFunc) { report("car", 20*time.Second, home.Lon, home.Lat, 10) })
	v.sees("#health", `^\d+% of readings are refused\. “gridline status”`)
	v.sees("#query-list", "Readings refused")
}

package main

import (
	"testing"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/view"
)

func TestAStationWithAPartialViewSavesReadingsFromAnywhereEvenWithoutCoordinators(t *testing.T) {
	t.Parallel()
	tc := harness.Start(t, harness.City(12), func(n cluster.Node) []string {
		if n.Role == view.Coordinator {
			return []string{"--neighbourhood", "1"}
		}
		return nil
	})
	saveAll := func(station string) {
		tc.Await(station+" to save readings from every part of the city", func() bool {
			readings := readingsAtEveryStation(t, tc, 100)
			return len(savedBy(t, tc, station, readings)) == len(readings)
		})
	}
	saveAll("station-0")
	for _, name := range []string{"coordinator-0", "coordinator-1", "coordinator-2"} {
		tc.Kill(name)
	}
	saveAll("station-5")
	tc.Kill("station-0")
	restartEach(t, tc, append(coordinatorNames, "station-0")...)
	check(t, tc.AwaitHealthy(t.Context(), "station-0"))
	killEach(tc, coordinatorNames...)
	saveAll("station-0")
}

package main

import (
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestTheRoadsOfADeadBridgeAreNotCalledEmpty(t *testing.T) {
	long.Only(t, "it waits for a window to empty")
	t.Parallel()
	known.Bug(t, "a-dead-source-looks-like-an-empty-road")
	file := harness.SmallCity()
	file.GraceMS = 2500
	g := &graceTest{Cluster: harness.StartWith(t, file, cluster.Config{}), t: t}
	await := func(what string, holds func(api.Answer) bool) {
		g.Await(what, func() bool {
			a, err := g.Gateways.Ask(t.Context(), api.Question{Area: g.wholeCity(), Quantiles: []float64{0.5}, WindowS: 2})
			return err == nil && holds(a)
		})
	}
	buses := startAgency(g, 0)
	await("the buses are counted", func(a api.Answer) bool { return a.Count > 0 })
	check(t, buses.bridge.Process.Kill())
	const noticeMS, watchMS = 10_000, 15_000 // so many windows that a stall of the machine cannot mark them all
	from := time.Now().UnixMilli() + noticeMS
	await("the bridge has been dead for a while", func(a api.Answer) bool {
		if a.StartMS > from && a.Status == api.Empty && a.Observed == 1 && !a.MayLackTraffic() {
			t.Errorf("the buses still drive, and the answer is %+v", a)
		}
		return t.Failed() || a.StartMS > from+watchMS
	})
}

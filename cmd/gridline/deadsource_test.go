package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/lease"
)

func TestTheRoadsOfADeadBridgeAreNotCalledEmpty(t *testing.T) {
	long.Only(t, "it waits for a window to empty")
	t.Parallel()
	file := harness.SmallCity()
	file.GraceMS = 2500
	g := &lateTest{Cluster: harness.StartWith(t, file, cluster.Config{}), t: t}
	await := func(what string, holds func(api.Answer) bool) {
		g.Await(what, func() bool {
			a, err := g.Gateways.Ask(t.Context(), api.Question{Area: g.wholeCity(), Quantiles: []float64{0.5}, WindowS: 2})
			return err == nil && holds(a)
		})
	}
	buses := startAgency(g, 0)
	await("the buses are counted", func(a api.Answer) bool { return a.Count > 0 })
	source := awaitSource(g.Cluster, false)
	check(t, buses.bridge.Process.Kill())
	const noticeMS, watchMS = 10_000, 15_000 // so many windows that a stall of the machine cannot mark them all
	from := time.Now().UnixMilli() + noticeMS
	await("the bridge has been dead for a while", func(a api.Answer) bool {
		if a.StartMS > from && a.Status == api.Empty && a.Observed == 1 && !a.InDoubt() {
			t.Errorf("the buses still drive, and the answer is %+v", a)
		}
		return t.Failed() || a.StartMS > from+watchMS
	})
	check(t, g.Gateways.Forget(t.Context(), source))
	await("the roads are empty", func(a api.Answer) bool { return a.Status == api.Empty && !a.InDoubt() })
}

// awaitSource returns the name of the cluster's only source, once it is silent or is not.
func awaitSource(c *harness.Cluster, silent bool) string {
	s := c.AwaitStatus(fmt.Sprint("the source is silent: ", silent), func(s api.Status) bool { return len(s.Sources) == 1 && s.Sources[0].Silent == silent })
	return s.Sources[0].Name
}

func TestATopicIsSilentWhileItsBrokerOrItsSourceIsDown(t *testing.T) {
	long.Only(t, "it starts Kafka")
	t.Parallel()
	f := startBroker(t).newFeed(t, "readings", 500)
	expect := func(silent int) {
		t.Helper()
		awaitSource(f.cluster, silent > 0)
		f.cluster.Await(fmt.Sprint("an empty answer has silent_stations ", silent), func() bool {
			a, err := f.cluster.Gateways.Ask(t.Context(), api.Question{Area: api.Box(f.box[0], f.box[1], f.box[2], f.box[3]), Quantiles: []float64{0.5}, WindowS: 2})
			return err == nil && a.Status == api.Empty && a.SilentStations == silent
		})
	}
	source := f.source("")
	expect(0)
	f.kill()
	expect(1)
	f.start()
	expect(0)
	check(t, source.Process.Kill())
	expect(1)
}

func TestOneTokenLeavesRoomForTheSourcesOfOthers(t *testing.T) {
	t.Parallel()
	c := harness.StartWith(t, harness.SmallCity(), cluster.Config{})
	stations := []string{c.Node("station-0").HTTP}
	token := must(c.Gateways.CreateToken(t.Context(), "car", api.Grant{Rights: []string{api.RightSend}}))
	other := must(c.Gateways.CreateToken(t.Context(), "buses", api.Grant{Rights: []string{api.RightSend}}))
	car, buses := load.NewLeases(stations, token.Secret, nil), load.NewLeases(stations, other.Secret, nil)
	c.AwaitStatus("the token has all the sources that it can get", func(s api.Status) bool {
		for i := range lease.MaxSources {
			car.Renew(t.Context(), lease.Whole(fmt.Sprint("source-", i)))
		}
		return len(s.Sources) >= lease.MaxSources/2
	})
	c.AwaitStatus("the cluster knows of the buses' source, beside the token's", func(s api.Status) bool {
		buses.Renew(t.Context(), lease.Whole("source-buses"))
		return len(s.Sources) == lease.MaxSources/2+1 && s.Sources[0].Token == "car" && s.Sources[len(s.Sources)-1].Name == "source-buses"
	})
}

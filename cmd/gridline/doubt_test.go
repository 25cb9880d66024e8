package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/model/reading"
)

func TestAQueueThatStatesNoHeadingOrClassIsCountedAndPutsItsAnswersInDoubt(t *testing.T) {
	t.Parallel()
	file := harness.City(3)
	file.HistoryBinS = 5
	tc, lon, lat := harness.Start(t, file, nil), file.Stations[0].Lon, file.Stations[0].Lat
	box := api.Box(lon-1e-4, lat-1e-4, lon+1e-4, lat+1e-4)
	queries := map[string]struct {
		api.Measures
		count             uint64
		headless, unknown int64
		doubt             []string
	}{
		"all":        {api.Measures{}, 25, 0, 0, nil},
		"east":       {api.Measures{HeadingDeg: []int{45, 135}}, 2, 23, 0, []string{api.DoubtWithoutHeading}},
		"trams":      {api.Measures{Classes: []string{"tram"}}, 0, 0, 18, []string{api.DoubtWithoutClass}},
		"route":      {api.Measures{Tags: []string{"N55", "9"}}, 3, 0, 19, []string{api.DoubtWithoutTag}},
		"route-east": {api.Measures{HeadingDeg: []int{45, 135}, Classes: []string{"bus"}, Tags: []string{"n55"}}, 1, 2, 19, []string{api.DoubtWithoutHeading, api.DoubtWithoutTag}},
		"east-buses": {api.Measures{HeadingDeg: []int{45, 135}, Classes: []string{"bus"}}, 2, 5, 18, []string{api.DoubtWithoutHeading, api.DoubtWithoutClass}},
	}
	for id, q := range queries {
		must(tc.Gateways.PutQuery(t.Context(), id, api.Query{Area: box, Quantiles: []float64{0.5}, WindowS: 5, RefreshS: 5, Measures: q.Measures}))
	}
	sender := must(client.NewSender([]string{tc.Node("station-1").HTTP}, client.SendOptions{Token: tc.ClientOptions().Token}))
	defer sender.Close()
	send := func(at time.Time, want client.ReadingStatus) {
		var readings []client.Reading
		for i := range 25 {
			r := must(client.NewReading(fmt.Sprint(i), at, lon, lat, 0))
			if i < 7 {
				r.Attributes = must(client.NewAttributes(90, "bus"))
			}
			if i < 5 {
				r.Attributes = reading.AttributesOf(reading.NoHeading, reading.Bus)
			}
			if i < 6 {
				r.Tag = must(client.NewTag([]string{"550", "n55"}[i%2]))
			}
			readings = append(readings, r)
		}
		if statuses := must(sender.Send(t.Context(), readings)); slices.ContainsFunc(statuses, func(s client.ReadingStatus) bool { return s != want }) {
			t.Fatal(statuses)
		}
	}
	fromMS := nextBin()
	toMS := fromMS + 5000
	time.Sleep(time.Until(time.UnixMilli(fromMS)))
	send(time.UnixMilli(fromMS+4000), client.Saved)

	for id, q := range queries {
		check := func(way string, a api.Answer) {
			ofFilters := slices.DeleteFunc(a.Doubt, func(reason string) bool { return !strings.HasPrefix(reason, "without") })
			if a.Count != q.count || a.WithoutHeading != q.headless || a.WithoutClass+a.WithoutTag != q.unknown || !slices.Equal(ofFilters, q.doubt) {
				t.Errorf("%s, %s: %+v", id, way, a)
			}
		}
		stream := must(tc.Gateways.Watch(t.Context(), client.WatchOptions{Queries: []string{id}, AfterMS: fromMS}))
		check("live", must(stream.Next()))
		stream.Close()
		question := api.Question{Area: box, Quantiles: []float64{0.5}, WindowS: 5, EndMS: toMS, Measures: q.Measures}
		check("asked", must(tc.Gateways.Ask(t.Context(), question)))
		check("in history", (&street{Cluster: tc, t: t}).history(id, fromMS, toMS))
	}
	ask := fmt.Sprintf("query ask --box=%v,%v,%v,%v --window 5m --class tram", lon-1e-4, lat-1e-4, lon+1e-4, lat+1e-4)
	if said := string(tc.Command(ask).MustSucceed(t)); !strings.Contains(said, "no readings") || !strings.Contains(said, "18 without a class left out, so in doubt") {
		t.Errorf("the command says %s", said)
	}

	send(time.Now().Add(-20*time.Second), client.Late)
	var status string
	tc.Await("the status to show the late readings", func() bool {
		status = string(tc.Command("status").MustSucceed(t))
		return strings.Contains(status, "25 came late")
	})
	if !strings.Contains(status, "25 of 50 readings were refused") || !strings.Contains(status, "gridline late raise ") {
		t.Errorf("the status is\n%s", status)
	}
}

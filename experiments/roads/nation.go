package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/importer"
	"github.com/gridline/gridline/internal/lab/nation"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/readfile"
)

// serveNation runs a cluster with a million segments, two hours of history and live traffic until it is interrupted, so that requests can be timed on it.
// It prints how late the answers of a small query come meanwhile.
func serveNation(dir string) {
	const importedPerS, livePerS = 3000, 20_000
	ctx, _ := signal.NotifyContext(context.Background(), os.Interrupt)
	land := nation.New(1_000_000, 1)
	readingOf := func(vehicle uint64, second reading.Second) reading.Reading {
		r := land.Reading(vehicle, second)
		if land.StreetOf(vehicle, second)%200 < 3 { // so that there are queues
			r.Speed /= 8
		}
		return r
	}
	writeCity(dir, api.Streets{Type: "FeatureCollection", Features: land.Streets}, nil)
	gridline, c, stop := startCluster(dir, "--coordinators", "1", "--mergers", "1", "--gateways", "1")
	defer stop()
	gridline("query", "add-streets", "--refresh", "1m")
	corner := land.Streets[0].Geometry.Coordinates[0]
	fmt.Println("the first town begins at", corner)
	must(c.PutQuery(ctx, "prompt", api.Query{Area: api.Box(corner[0], corner[1], corner[0]+0.005, corner[1]+0.005), Quantiles: []float64{0.5}, WindowS: 60, RefreshS: 1, Epsilon: 0.01}))

	end := time.Now().Truncate(5 * time.Minute)
	im := must(importer.New(must(city.Load(dir+"/city.json")), []api.Registered{must(c.Query(ctx, "streets"))}))
	im.Zone, im.TrustSpeeds = time.UTC, true
	im.Cover(end.Add(-2*time.Hour), end)
	rows, sink := make([]readfile.Row, importedPerS), im.Sink()
	for second := reading.Second(end.Add(-2 * time.Hour).Unix()); second < reading.Second(end.Unix()); second++ {
		for i := range rows {
			rows[i] = readfile.Row{Reading: readingOf(uint64(second)*importedPerS+uint64(i), second)}
		}
		check(sink.Take(rows))
	}
	must(im.Send(ctx, client.Batches{Client: c}, func(float64) {}))
	fmt.Println("history is imported")

	sender := must(load.Dial(ctx, optionsIn(dir)))
	context.AfterFunc(ctx, sender.Close)
	go sender.Run(ctx, load.Load{First: reading.Second(time.Now().Unix() + 2), End: load.Forever, Stations: []int{0}, Source: func(s *load.StationSecond) {
		for vehicle := range uint64(livePerS) {
			s.Readings, s.ReceivedMS = append(s.Readings, readingOf(vehicle, s.Second)), append(s.ReceivedMS, uint32(nation.MillisecondOf(vehicle)))
		}
	}})
	answers := must(c.Watch(ctx, client.WatchOptions{Queries: []string{"prompt"}}))
	for a, err := answers.Next(); err == nil; a, err = answers.Next() {
		fmt.Println(time.Now().Format(time.TimeOnly), a.Status, time.Now().UnixMilli()-a.EndMS, "ms")
	}
}

package demo

import (
	"context"
	"fmt"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/importer"
	"github.com/gridline/gridline/internal/load/driving"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/readfile"
)

// archive makes up a thin feed for the archive, from which a new place gets its past. All the town's readings would be gigabytes.
func (p past) archive(ctx context.Context, apiClient *client.Client, from, to time.Time) error {
	im, err := importer.New(p.City, nil)
	if err != nil {
		return err
	}
	im.Zone, im.TrustSpeeds = from.Location(), true
	im.IntoArchive(client.Batches{Client: apiClient, Archive: true}, p.City.ArchiveDays)
	im.Cover(from, to)
	roads, sink := driving.NewRoads(p.stretches), im.Sink()
	var rows []readfile.Row
	for hour := from; hour.Before(to) && err == nil; hour = hour.Add(time.Hour) {
		rows = rows[:0]
		for at := hour; at.Sub(hour) < time.Hour && at.Before(to); at = at.Add(time.Second) {
			roads.Probe(at, p.random, func(name string, r reading.Reading) {
				r.Speed = reading.Speed(float64(r.Speed) * p.factor(name, at))
				r.Position = p.City.Grid.Box.Clamp(r.Position)
				rows = append(rows, readfile.Row{Reading: r})
			})
		}
		err = sink.Take(rows)
	}
	if err == nil {
		_, err = im.Send(ctx, client.Batches{Client: apiClient}, func(float64) {})
	}
	if err != nil {
		return fmt.Errorf("the made-up archive: %w", err)
	}
	return nil
}

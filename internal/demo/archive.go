package demo

import (
	"context"
	"fmt"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/importer"
	"github.com/gridline/gridline/internal/load/driving"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
	"github.com/gridline/gridline/internal/readfile"
	"github.com/gridline/gridline/internal/streets"
)

// archive makes up a thin feed for the archive, from which a new place gets its past. All the town's readings would be gigabytes.
func (p past) archive(ctx context.Context, apiClient *client.Client, from, to time.Time) error {
	im, err := importer.New(p.City, nil)
	if err == nil {
		im.IntoArchive(client.Batches{Client: apiClient, Archive: true}, p.City.ArchiveDays)
		err = p.importProbes(ctx, apiClient, im, 1, from, to)
	}
	if err != nil {
		return fmt.Errorf("the made-up archive: %w", err)
	}
	return nil
}

// streets makes up a feed for the network's query, which imports readings and not bins.
func (p past) streets(ctx context.Context, apiClient *client.Client, from, to time.Time) error {
	const probesPerS = 4
	q, err := apiClient.Query(ctx, streets.QueryID)
	var im *importer.Importer
	if err == nil {
		im, err = importer.New(p.City, []api.Registered{q})
	}
	if err == nil {
		err = p.importProbes(ctx, apiClient, im, probesPerS, from, to)
	}
	if err != nil {
		return fmt.Errorf("the streets' made-up history: %w", err)
	}
	return nil
}

func (p past) importProbes(ctx context.Context, apiClient *client.Client, im *importer.Importer, perS int, from, to time.Time) error {
	im.Zone, im.TrustSpeeds = from.Location(), true
	im.Cover(from, to)
	roads, lately, sink := driving.NewRoads(p.stretches), driving.NewRoads(p.withRoadworks()), im.Sink()
	var rows []readfile.Row
	for minute := from; minute.Before(to); minute = minute.Add(time.Minute) {
		rows = rows[:0]
		if !minute.Before(p.roadworks) {
			roads = lately
		}
		roads.Probe(minute, perS, p.random, func(name string, r reading.Reading) {
			r.Speed = reading.Speed(float64(r.Speed) * p.factor(name, minute))
			r.Position = p.City.Grid.Box.Clamp(r.Position)
			if r.Attributes.Heading() == track.North { // which may stand for none, so the importer would follow every vehicle to find out
				track.SetHeading(&r, track.North+1)
			}
			rows = append(rows, readfile.Row{Reading: r})
		})
		if err := sink.Take(rows); err != nil {
			return err
		}
	}
	_, err := im.Send(ctx, client.Batches{Client: apiClient}, func(float64) {})
	return err
}

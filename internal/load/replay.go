package load

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/readfile"
)

// A Recording is a file of readings, held in memory at about 30 bytes each so that its rows may
// come in any order. Its times are offsets from an origin that is chosen when it is replayed.
type Recording struct {
	readfile.Report                // the rows that it leaves out are never sent
	First, End      reading.Second // the offsets at which rows are sent

	city *city.City

	mu      sync.Mutex
	seconds map[secondKey][]recorded
}

type secondKey struct {
	station int
	second  reading.Second
}

// recorded is some of the readings of one station and second.
type recorded struct {
	readings   []client.Reading
	receivedMS []uint32
}

// ReadRecording reads a file or a folder, to be replayed in a city. A row
// without a station goes to the nearest, and one without send_ms is sent at its time.
func ReadRecording(ctx context.Context, path string, format readfile.Format, c *city.City) (r *Recording, err error) {
	r = &Recording{First: math.MaxInt64, End: math.MinInt64, city: c, seconds: map[secondKey][]recorded{}}
	format.ForReplay = true
	r.Report, err = readfile.Read(ctx, []string{path}, format, readfile.Sink{Take: r.add})
	return r, err
}

// add stores some rows by station and second. It is called concurrently.
func (r *Recording) add(rows []readfile.Row) error {
	seconds := map[secondKey]*recorded{}
	for _, row := range rows {
		if row.Unreadable {
			continue
		}
		station, err := r.stationFor(row.Station, row.Position)
		if err != nil {
			return err
		}
		key := secondKey{station, reading.SecondOf(row.SendMS)}
		s := seconds[key]
		if s == nil {
			s = &recorded{}
			seconds[key] = s
		}
		s.readings = append(s.readings, row.Reading)
		s.receivedMS = append(s.receivedMS, uint32(row.SendMS-key.second.Millis()))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for key, s := range seconds {
		r.seconds[key] = append(r.seconds[key], *s)
		r.First, r.End = min(r.First, key.second), max(r.End, key.second+1)
	}
	return nil
}

func (r *Recording) stationFor(id float64, at grid.Point) (int, error) {
	if math.IsNaN(id) {
		cell, _, _ := r.city.Grid.Locate(r.city.Grid.Box.Clamp(at))
		id = float64(r.city.Shard(cell))
	}
	station, known := r.city.Index(city.StationID(id))
	if !known || float64(city.StationID(id)) != id {
		return 0, fmt.Errorf("station %v is not in the cluster's city", id)
	}
	return station, nil
}

// Replay returns the load that sends the recording with its offset 0 at origin.
func (r *Recording) Replay(origin reading.Second) Load {
	return Load{First: origin + r.First, End: origin + r.End, Source: func(s *StationSecond) {
		for _, part := range r.seconds[secondKey{s.Station, s.Second - origin}] {
			s.Readings = append(s.Readings, part.readings...)
			s.ReceivedMS = append(s.ReceivedMS, part.receivedMS...)
		}
		for i := range s.Readings {
			s.Readings[i].Time += origin.Millis()
		}
	}}
}

package load

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// The columns of a recording. Those from the station on may be left out, or be empty in any row.
const (
	vehicleColumn = iota
	timeColumn
	lonColumn
	latColumn
	speedColumn
	stationColumn
	sendColumn
	headingColumn
	classColumn
	columnCount
)

var columnNames = [columnCount]string{"vehicle", "t_ms", "lon", "lat", "speed_mps", "station", "send_ms", "heading_deg", "class"}

// A row is one line of a recording. A number that is missing is NaN.
type row struct {
	vehicle   uint64
	numbers   [columnCount]float64
	malformed error // why the line cannot be parsed
}

// parseNumber parses a field's text. A time may also be given as in RFC 3339.
func parseNumber(column int, text string) (float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil && column == timeColumn {
		if t, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1)); err == nil {
			return float64(t.UnixMilli()), nil
		}
	}
	return number, err
}

// classNumber returns a class as a row holds it: -1 if the name is not one.
func classNumber(name string) float64 {
	if class, known := reading.ParseClass(name); known || name == "" {
		return float64(class)
	}
	return -1
}

// A Recording is a file of readings, held in memory at about 30 bytes each so that its rows may
// come in any order. Its times are offsets from an origin that is chosen when it is replayed.
type Recording struct {
	Rows       int            // in the file
	Unusable   int            // of those: with a field missing or out of range, and so never sent
	Reason     string         // why one of them is unusable
	First, End reading.Second // the offsets at which rows are sent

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
	receivedMS []uint16
}

// ReadRecording reads a CSV or Parquet file, to be replayed in a city. A row
// without a station goes to the nearest, and one without send_ms is sent at t_ms.
func ReadRecording(path string, c *city.City) (r *Recording, err error) {
	err = withFile(path, func(file *io.SectionReader) error {
		r, err = readRecording(file, c)
		return err
	})
	return r, err
}

func readRecording(file *io.SectionReader, c *city.City) (*Recording, error) {
	r := &Recording{First: math.MaxInt64, End: math.MinInt64, city: c, seconds: map[secondKey][]recorded{}}
	if err := scanFile(file, r.add); err != nil {
		return nil, err
	}
	if r.Rows == r.Unusable {
		return nil, errors.Join(errors.New("no row can be sent"), errors.New(r.Reason))
	}
	return r, nil
}

// findColumns returns where each column is among a file's, or -1.
func findColumns(names []string) (at [columnCount]int, err error) {
	for column, name := range columnNames {
		at[column] = -1
		for i := range names {
			if names[i] == name || column == timeColumn && at[column] < 0 && (names[i] == "time_ms" || names[i] == "time") {
				at[column] = i
			}
		}
		if at[column] < 0 && column < stationColumn {
			return at, fmt.Errorf("no column %q: want vehicle, t_ms, lon, lat and speed_mps, and perhaps heading_deg, class, station and send_ms", name)
		}
	}
	return at, nil
}

// add stores some rows by station and second. It is called concurrently.
func (r *Recording) add(rows []row) error {
	seconds := map[secondKey]*recorded{}
	unusable, reason := 0, ""
	for i := range rows {
		if err := rows[i].malformed; err != nil {
			return err
		}
		sent, sendMS, problem := rows[i].reading()
		if problem != "" {
			unusable++
			reason = problem
			continue
		}
		station, err := r.stationFor(rows[i].numbers[stationColumn], sent.Position)
		if err != nil {
			return err
		}
		key := secondKey{station, reading.SecondOf(sendMS)}
		s := seconds[key]
		if s == nil {
			s = &recorded{}
			seconds[key] = s
		}
		s.readings = append(s.readings, sent)
		s.receivedMS = append(s.receivedMS, uint16(sendMS-key.second.Millis()))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Rows += len(rows)
	r.Unusable += unusable
	r.Reason = max(r.Reason, reason)
	for key, s := range seconds {
		r.seconds[key] = append(r.seconds[key], *s)
		r.First, r.End = min(r.First, key.second), max(r.End, key.second+1)
	}
	return nil
}

// reading returns the row as it is sent and when, or else what is wrong with it.
func (r *row) reading() (sent client.Reading, sendMS int64, problem string) {
	const longest = 1e14 // milliseconds: three thousand years
	stamp, send := r.numbers[timeColumn], r.numbers[sendColumn]
	if math.IsNaN(send) {
		send = stamp
	}
	position, onGlobe := grid.PointAt(r.numbers[lonColumn], r.numbers[latColumn])
	speed, inRange := reading.SpeedOf(r.numbers[speedColumn])
	heading, isHeading := reading.HeadingOf(r.numbers[headingColumn])
	class := reading.Other
	if r.numbers[classColumn] > 0 {
		class = reading.Class(r.numbers[classColumn])
	}
	switch {
	case r.malformed != nil:
		problem = "the line has the wrong number of fields, or text in place of a number"
	case !(math.Abs(stamp) < longest && math.Abs(send) < longest):
		problem = "t_ms or send_ms is missing or out of range"
	case !onGlobe:
		problem = "lon or lat is missing or out of range"
	case !inRange:
		problem = "speed_mps is missing or out of range"
	case !isHeading && !math.IsNaN(r.numbers[headingColumn]):
		problem = "heading_deg is not from 0 to 360"
	case r.numbers[classColumn] < 0:
		problem = "class is not car, truck, bus, tram, motorcycle, bicycle or other"
	}
	sent = client.Reading{Vehicle: r.vehicle, Time: int64(math.Floor(stamp)), Position: position, Speed: speed, Attributes: reading.AttributesOf(heading, class)}
	return sent, int64(math.Floor(send)), problem
}

func (r *Recording) stationFor(id float64, at grid.Point) (int, error) {
	if math.IsNaN(id) {
		cell, _, _ := r.city.Grid.Locate(r.city.Grid.Box.Clamp(at))
		id = float64(r.city.Home(cell))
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

package streets

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
)

// ReadStations reads a CSV file with the columns lon and lat, and perhaps id. Without ids, the stations are numbered from 0.
// A title may stand above the line of names, whose separator is that of the file.
func ReadStations(file io.Reader) ([]city.Station, error) {
	text, err := io.ReadAll(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	if err != nil {
		return nil, err
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n")
	for i, line := range lines[:min(len(lines), 50)] {
		for _, separator := range ",;\t|" {
			titles, _ := newTable(line, separator).Read()
			column := func(names ...string) int {
				return slices.IndexFunc(titles, func(title string) bool { return slices.Contains(names, strings.ToLower(strings.TrimSpace(title))) })
			}
			if lon, lat := column("lon", "lng", "long", "longitude", "x"), column("lat", "latitude", "y"); lon >= 0 && lat >= 0 {
				return stationTable{newTable(strings.Join(lines[i+1:], "\n"), separator), i + 1, len(titles), column("id", "station_id"), lon, lat}.stations()
			}
		}
	}
	if strings.TrimSpace(string(text)) == "" {
		return nil, errors.New("the file is empty")
	}
	return nil, fmt.Errorf("want CSV with the columns lon and lat, but the first line is %.80q", lines[0])
}

func newTable(text string, separator rune) *csv.Reader {
	table := csv.NewReader(strings.NewReader(text))
	table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace = separator, -1, separator != '\t'
	return table
}

// A stationTable is the rows under a line of names.
type stationTable struct {
	*csv.Reader
	linesBefore, columns int
	id, lon, lat         int
}

func (t stationTable) stations() (stations []city.Station, _ error) {
	for {
		row, err := t.Read()
		if misquoted, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", t.linesBefore+misquoted.StartLine, misquoted.Err)
		} else if err != nil {
			return stations, nil
		} else if strings.TrimSpace(strings.Join(row, "")) == "" {
			continue
		}
		s, err := t.station(row, len(stations))
		if err != nil {
			line, _ := t.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", t.linesBefore+line, err)
		}
		stations = append(stations, s)
	}
}

func (t stationTable) station(row []string, index int) (s city.Station, _ error) {
	if len(row) <= max(t.id, t.lon, t.lat) || strings.TrimSpace(strings.Join(row[min(t.columns, len(row)):], "")) != "" {
		return s, fmt.Errorf("it has %d fields, for %d columns", len(row), t.columns)
	}
	number := func(text string) float64 {
		n, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
		if err != nil {
			return math.NaN()
		}
		return n
	}
	// No position has a thousand degrees, so a comma in one is a decimal comma.
	s = city.Station{ID: city.StationID(index), Lon: number(strings.Replace(row[t.lon], ",", ".", 1)), Lat: number(strings.Replace(row[t.lat], ",", ".", 1))}
	if _, ok := grid.PointAt(s.Lon, s.Lat); !ok {
		return s, fmt.Errorf("%q and %q are not a longitude and a latitude in degrees", row[t.lon], row[t.lat])
	} else if t.id < 0 {
		return s, nil
	}
	id := number(row[t.id])
	if id != math.Trunc(id) || math.Abs(id) > math.MaxInt32 {
		return s, fmt.Errorf("the id %q is not a whole number", row[t.id])
	}
	s.ID = city.StationID(id)
	return s, nil
}

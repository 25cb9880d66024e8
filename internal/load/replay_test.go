package load

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/readfile"
)

func read(t testing.TB, file []byte, c *city.City) (*Recording, error) {
	path := filepath.Join(t.TempDir(), "trips")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	return ReadRecording(t.Context(), path, readfile.Format{}, c)
}

const tripsCSV = `speed_mps,note,vehicle,lat,lon,t_ms,send_ms,station
13.88,"a, b",bus-7,53.305,-3.095,1250,2300,2
2.5,,90817,53.3001,-3.0999,-40,,
,,90818,53.301,-3.091,0,,
`

func tripsParquet(t testing.TB) []byte {
	type trip struct {
		Vehicle string   `parquet:"vehicle,dict"`
		Time    int32    `parquet:"t_ms"`
		Lon     float64  `parquet:"lon"`
		Lat     int64    `parquet:"lat,decimal(4:12)"`
		Speed   *float32 `parquet:"speed_mps,zstd"`
		Station *int32   `parquet:"station"`
		Send    *int64   `parquet:"send_ms"`
	}
	var file bytes.Buffer
	if err := parquet.Write(&file, []trip{
		{"bus-7", 1250, -3.095, 533050, new(float32(13.88)), new(int32(2)), new(int64(2300))},
		{"90817", -40, -3.0999, 533001, new(float32(2.5)), nil, nil},
		{"90818", 0, -3.091, 533010, nil, nil, nil},
	}); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestCSVAndParquetReplayTheSameReadings(t *testing.T) {
	for _, file := range [][]byte{[]byte(tripsCSV), tripsParquet(t)} {
		r, err := read(t, file, smallCity(t))
		if err != nil {
			t.Fatal(err)
		}
		replay := r.Replay(100)
		if r.Rows != 3 || r.RowsLeftOut() != 1 || replay.First != 99 || replay.End != 103 {
			t.Errorf("%d rows, %d unusable, sent from %d to %d", r.Rows, r.RowsLeftOut(), replay.First, replay.End)
		}
		for _, want := range []*StationSecond{
			{Station: 2, Second: 102, ReceivedMS: []uint32{300}, Readings: []client.Reading{
				{Vehicle: reading.VehicleID("bus-7"), Time: 101_250, Position: client.Position{X: -30_950_000, Y: 533_050_000}, Speed: 1388}}},
			{Station: 0, Second: 99, ReceivedMS: []uint32{960}, Readings: []client.Reading{
				{Vehicle: 90817, Time: 99_960, Position: client.Position{X: -30_999_000, Y: 533_001_000}, Speed: 250}}},
		} {
			got := &StationSecond{Station: want.Station, Second: want.Second}
			replay.Source(got)
			if !slices.Equal(got.Readings, want.Readings) || !slices.Equal(got.ReceivedMS, want.ReceivedMS) {
				t.Errorf("got %v at %v, want %v", got.Readings, got.ReceivedMS, want.Readings)
			}
		}
	}
}

func TestHeadingsAndClassesAreReplayed(t *testing.T) {
	type trip struct {
		Vehicle int64    `parquet:"vehicle"`
		Time    int64    `parquet:"t_ms"`
		Lon     float64  `parquet:"lon"`
		Lat     float64  `parquet:"lat"`
		Speed   float64  `parquet:"speed_mps"`
		Heading *float64 `parquet:"heading_deg"`
		Class   *string  `parquet:"class,dict"`
	}
	var table bytes.Buffer
	if err := parquet.Write(&table, []trip{{Heading: new(87.5), Class: new("bus")}, {}, {Heading: new(361.0)}, {Class: new("boat")}}); err != nil {
		t.Fatal(err)
	}
	const text = "vehicle,t_ms,lon,lat,speed_mps,heading_deg,class\n0,0,0,0,0,87.5,bus\n0,0,0,0,0,,\n0,0,0,0,0,361,\n0,0,0,0,0,,boat\n"
	for _, file := range [][]byte{[]byte(text), table.Bytes()} {
		r, err := read(t, file, smallCity(t))
		if err != nil {
			t.Fatal(err)
		}
		want := []client.Reading{{Attributes: reading.AttributesOf(89, reading.Bus)}, {}, {}, {}}
		for _, parts := range r.seconds {
			if r.RowsLeftOut() != 0 || !slices.Equal(parts[0].readings, want) {
				t.Errorf("got %v, and %d unusable", parts[0].readings, r.RowsLeftOut())
			}
		}
	}
}

func TestAStationThatTheCityLacksIsNamed(t *testing.T) {
	if _, err := read(t, []byte("vehicle,t_ms,lon,lat,speed_mps,station\n1,0,-3,53,1,77\n"), smallCity(t)); err == nil || !strings.Contains(err.Error(), "station 77") {
		t.Error(err)
	}
}

package city

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/gridline/gridline/internal/model/grid"
)

const threeStations = `"stations": [{"id": 0, "lon": 0, "lat": 0}, {"id": 1, "lon": 0.01, "lat": 0}, {"id": 7, "lon": 0, "lat": 0.01}]`

func TestTheErrorForABadCityFileSaysWhatIsWrong(t *testing.T) {
	for text, fault := range map[string]string{
		`{`:                       "not valid JSON",
		`{` + threeStations + `}`: "bbox",
		`{"bbox": [1, 0, 0, 1]}`:  "west must be less than east",
		`{"bbox": [0, 0, 1, 91]}`: "latitudes",
		`{"bbox": [0, 0, 1, 1]}`:  "stations",
		`{"bbox": [0, 0, 1, 1], "stations": [{"id": 1}, {"id": 1}, {"id": 2}]}`:   "stations[1].id",
		`{"bbox": [0, 0, 1, 1], "stations": [{"id": 0}, {"id": 1}, {"id": 2}]}`:   "lon and lat",
		`{"bbox": [0, 0, 1, 1], "cell_m": -5, ` + threeStations + `}`:             "cell_m",
		`{"bbox": [0, 0, 1, 1], "cell_m": 1, ` + threeStations + `}`:              "cells is more than",
		`{"bbox": [0, 0, 1, 1], "later_graces_ms": [400], ` + threeStations + `}`: "later_graces_ms: 400 is not above",
		`{"bbox": [0, 0, 1, 1], "shards": 2}`:                                     "shards: 2 is not from 3",
		`{"bbox": [0, 0, 1, 1], "shards": 4, ` + threeStations + `}`:              "not both",
		`{"bbox": [0, 0, 1, 1], "shards": 4, "uplink_mbit": -1}`:                  "uplink_mbit",
		`{"bbox": [0, 0, 1, 1], "grace_ms": 1, ` + threeStations + `}`:            "grace_ms",
		`{"bbox": [0, 0, 1, 1], "replication": "paxos", ` + threeStations + `}`:   "replication",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("%s: got %v, want a word on %q", text, err, fault)
		}
	}
}

func TestTheDefaultCommitIsAtMostHalfTheGrace(t *testing.T) {
	for settings, want := range map[string]int{
		``: 500, `"grace_ms": 50,`: 50, `"grace_ms": 201,`: 201, `"grace_ms": 30000,`: 500, `"grace_ms": 200, "commit_ms": 1000,`: 1000,
	} {
		if c, err := Parse([]byte(`{"bbox": [0, 0, 1, 1], ` + settings + threeStations + `}`)); err != nil || c.CommitMS != want {
			t.Errorf("%s: want a commit_ms of %d: %v", settings, want, err)
		}
	}
}

func TestEveryCellHasExactlyOneHome(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	f := File{BBox: []float64{-3.1, 53.3, -3, 53.4}}
	for id := range StationID(40) {
		f.Stations = append(f.Stations, Station{3 * id, -3.12 + 0.14*random.Float64(), 53.3 + 0.1*random.Float64()})
	}
	f.Stations = append(f.Stations, Station{1, f.Stations[0].Lon, f.Stations[0].Lat}) // a tie
	c, err := New(f)
	if err != nil {
		t.Fatal(err)
	}
	claimed := 0
	for _, s := range c.Stations {
		for _, cell := range c.CellsOf(s.ID) {
			claimed++
			if c.Shard(cell) != s.ID {
				t.Fatalf("station %d claims cell %d, whose home is %d", s.ID, cell, c.Shard(cell))
			}
		}
	}
	if claimed != c.Grid.Cells() {
		t.Errorf("%d of %d cells are claimed", claimed, c.Grid.Cells())
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`{"bbox": [0, 0, 0.02, 0.02], "cell_m": 100, ` + threeStations + `}`)
	f.Fuzz(func(t *testing.T, text string) {
		if c, err := Parse([]byte(text)); err == nil {
			for _, corner := range []grid.Point{c.Grid.Box.Min, c.Grid.Box.Max} {
				cell, _, _ := c.Grid.Locate(corner)
				c.Shard(cell)
			}
		}
	})
}

func TestAMistakeInACityFileIsRefusedWithWhatWasProbablyMeant(t *testing.T) {
	const good = `{"bbox": [5.1, 52, 5.2, 52.1], "cell_m": 100,
		"stations": [{"id": 0, "lon": 5.11, "lat": 52.01}, {"id": 1, "lon": 5.15, "lat": 52.05}, {"id": 2, "lon": 5.3, "lat": 52.2}]}`
	if _, err := Parse([]byte(good)); err != nil {
		t.Fatal("a station may stand outside the box:", err)
	}
	for _, c := range [][3]string{
		{`"cell_m": 100`, `"retention": "7d"`, `did you mean "retention_s"?`},
		{`"cell_m": 100`, `"retention_s": "7d"`, "retention_s: want a whole number"},
		{`"cell_m": 100`, `"colour": 1`, "grace_ms"},
		{`"cell_m": 100`, `"cell_m": 100, "cell_m": 200`, "duplicate"},
		{`}]}`, `}]} {"retention_s": 60}`, "not valid JSON"},
		{`"lon": 5.15`, `"longitude": 5.15`, `stations[1].longitude: unknown key; did you mean "lon"?`},
		{`"id": 0, `, ``, "stations[0]: id"},
		{`"lon": 5.15, "lat": 52.05`, `"lon": 52.05, "lat": 5.15`, "swapped"},
		{`[5.1, 52, 5.2, 52.1]`, `[52, 5.1, 52.1, 5.2]`, "swapped"},
	} {
		if _, err := Parse([]byte(strings.Replace(good, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s: got %v, want %q", c[1], err, c[2])
		}
	}
}

func TestACityFileMayHaveAByteOrderMarkButNoNullInItsBox(t *testing.T) {
	const rest = `, 52, 5.2, 52.1], "stations": [{"id": 0, "lon": 5.1, "lat": 52}, {"id": 1, "lon": 5.11, "lat": 52}, {"id": 2, "lon": 5.12, "lat": 52}]}`
	if c, err := Parse([]byte("\ufeff" + `{"bbox": [5` + rest)); err != nil || c.BBox[0] != 5 {
		t.Errorf("got %v, %v", c, err)
	}
	for _, west := range []string{"null", `"5"`} {
		if _, err := Parse([]byte(`{"bbox": [` + west + rest)); err == nil || !strings.HasPrefix(err.Error(), "bbox") {
			t.Errorf("%s: got %v", west, err)
		}
	}
}

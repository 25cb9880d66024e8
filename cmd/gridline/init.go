package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/streets"
	"github.com/gridline/gridline/internal/streets/osm"
)

type initCommand struct {
	Extract     string          `arg:"" type:"existingfile" help:"An OpenStreetMap extract, such as CITY.osm.pbf."`
	Out         string          `short:"o" default:"city.json" placeholder:"FILE" help:"The city file to write. The streets go beside it, in city.streets.geojson."`
	Box         *box            `placeholder:"W,S,E,N" help:"Take only this part of the extract."`
	Stations    int             `xor:"stations" placeholder:"N" help:"Propose so many stations. By default one for each 100 km of road, from 3 to 24."`
	Shards      int             `xor:"stations" placeholder:"N" help:"For a data centre: make so many shards, and no stations. That is the most groups that the cluster can have; 48 suit most."`
	StationsCSV string          `xor:"stations" type:"existingfile" placeholder:"FILE" help:"Take the stations from a file with the columns lon, lat and perhaps id."`
	Late        *flags.Duration `xor:"late" placeholder:"2m" help:"How late a reading may be: the city's late_s. It can be raised afterwards, but not lowered."`
	Graces      []graceSpan     `xor:"late" hidden:"" help:"Set late_s to the largest of these."`
	TZ          string          `name:"tz" placeholder:"ZONE" help:"The city's time zone, such as Europe/London. By default the one in which its roads lie."`
	Overwrite   bool            `help:"Replace the files if they exist."`
	jsonFlag
}

func (*initCommand) Help() string {
	return `The extract is a PBF or .osm file, which may be compressed with gzip or bzip2. Paths, driveways, car parks and private roads are left out.
A stretch of road runs from junction to junction for 100 to 500 m, and less where its name, kind or limit changes. No limit is guessed.
Stations are placed so that each has the same length of road.`
}

// An initSummary is what the init command prints.
type initSummary struct {
	City      string    `json:"city"`
	Streets   string    `json:"streets"`
	BBox      []float64 `json:"bbox"`
	TimeZone  string    `json:"time_zone"`
	Stations  int       `json:"stations"`
	Stretches int       `json:"stretches"`
	RoadKM    float64   `json:"road_km"`
	PostedKM  float64   `json:"posted_km"` // with a known limit
}

const initBanner = `Found %.0f km of road, in %d stretches. %.0f%% of it has a posted limit.
The city's time zone is %[7]s.%[8]s
Wrote %[4]s, with %[5]d %[9]s, and %[6]s. Next:

    gridline up --city %[4]s

and, in another terminal:

    gridline query add-streets
    gridline load               # made-up vehicles, until you have a feed of your own`

// lateS returns the city's late_s. --graces is how 0.9.0 asked for late readings, and stays as a hidden flag so that commands written for
// it still work. A grace counts from a second's end, and late_s from the end of the city's own grace, which is therefore subtracted.
func (c *initCommand) lateS() int {
	switch {
	case c.Late != nil:
		return int(*c.Late)
	case len(c.Graces) > 0:
		return max(0, slices.Max(c.Graces)-city.DefaultGraceMS).seconds()
	}
	return city.UsualLateS
}

func (c *initCommand) Run(ctx context.Context) error {
	told := initSummary{City: c.Out, Streets: streets.FileOf(c.Out)}
	for _, path := range []string{told.City, told.Streets} {
		if _, err := os.Stat(path); err == nil && !c.Overwrite {
			return fmt.Errorf("%s exists: add --overwrite, or choose another name with --out", path)
		}
	}
	roads, err := c.readExtract(ctx)
	if err != nil {
		return err
	}
	for _, s := range roads.Features {
		km := streets.Line(s.Geometry.Coordinates).Length() / 1000
		told.RoadKM += km
		if s.Properties.LimitMPS > 0 {
			told.PostedKM += km
		}
	}
	file := streets.City(roads.Features)
	file.LateS = c.lateS()
	file.TimeZone = c.TZ
	otherZone := ""
	if c.TZ == "" {
		if file.TimeZone, otherZone, err = zoneOfRoads(roads); err != nil {
			return err
		}
	}
	told.TimeZone = file.TimeZone
	if file.Stations, err = c.stations(roads, told.RoadKM); err != nil {
		return err
	}
	// A shard is the cells nearest to one point in the file's list of stations. So a data centre's file lists such points too, and Shards says
	// that they only divide the map. Without the list the shards would get equal areas, however little road some had.
	if c.Shards != 0 {
		file.Shards = len(file.Stations)
	}
	cityText, _ := json.MarshalIndent(file, "", "  ")
	if _, err := city.Parse(cityText); err != nil {
		return fmt.Errorf("that makes no valid city: %w", err)
	}
	if err := streets.Save(told.Streets, roads); err != nil {
		return err
	}
	if err := os.WriteFile(told.City, append(cityText, '\n'), 0o644); err != nil {
		return err
	}
	told.BBox, told.Stations, told.Stretches = file.BBox, len(file.Stations), roads.Total
	parts := "stations"
	if file.InDataCentre() {
		parts = "shards"
	}
	return c.say(told, initBanner, told.RoadKM, told.Stretches, 100*told.PostedKM/told.RoadKM, told.City, told.Stations, told.Streets, told.TimeZone, otherZone, parts)
}

func (c *initCommand) readExtract(ctx context.Context) (api.Streets, error) {
	var within *grid.Box
	if b := c.Box; b != nil {
		southWest, ok1 := grid.PointAt(b.west, b.south)
		northEast, ok2 := grid.PointAt(b.east, b.north)
		if !ok1 || !ok2 || b.west >= b.east || b.south >= b.north {
			return api.Streets{}, errors.New("--box: want west, south, east and north, in degrees")
		}
		within = &grid.Box{Min: southWest, Max: northEast}
	}
	file, err := os.Open(c.Extract)
	if err != nil {
		return api.Streets{}, err
	}
	defer file.Close()
	defer showWaiting("Reading the extract")()
	roads, err := osm.Read(ctx, file, within)
	if err != nil {
		return api.Streets{}, fmt.Errorf("%s: %w", c.Extract, err)
	} else if roads.Broken > 0 && within == nil {
		fmt.Fprintf(os.Stderr, "The file lacks nodes of %s, as at the edge of an extract. Those parts are left out.\n", counted(roads.Broken, "way", "ways"))
	}
	return roads.Streets, nil
}

// stations returns the city file's list of stations. With --shards its entries are the centres of the shards, and no machines. They are
// placed as stations are, so that each shard has the same length of road.
func (c *initCommand) stations(roads api.Streets, roadKM float64) ([]city.Station, error) {
	const most = 100_000
	switch {
	case c.StationsCSV != "":
		file, err := os.Open(c.StationsCSV)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		stations, err := streets.ReadStations(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", c.StationsCSV, err)
		}
		return stations, nil
	case c.Shards != 0 && (c.Shards < city.GroupSize || c.Shards > city.MaxShards):
		return nil, fmt.Errorf("--shards: want %d to %d", city.GroupSize, city.MaxShards)
	case c.Shards != 0:
		return streets.ProposeStations(roads.Features, c.Shards), nil
	case c.Stations == 0:
		return streets.ProposeStations(roads.Features, min(max(int(roadKM/100), city.GroupSize), 24)), nil
	case c.Stations < city.GroupSize || c.Stations > most:
		return nil, fmt.Errorf("--stations: want %d to %d", city.GroupSize, most)
	}
	return streets.ProposeStations(roads.Features, c.Stations), nil
}

package main

import (
	"archive/zip"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gtfs"
	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/streets"
)

// stretchFlags are what is asked about each of many stretches.
type stretchFlags struct {
	Percentiles []percentile `short:"p" default:"50,85" help:"Percentiles, each from 0 to 100."`
	Window      flags.Span   `short:"w" default:"5m" help:"Length of the window."`
	Refresh     flags.Span   `short:"r" default:"10s" help:"Time between answers."`
	Epsilon     float64      `default:"0.01" help:"Rank error allowed: 0.01 lets p85 be anything from p84 to p86. 0 is exact."`
	Width       float64      `placeholder:"METRES" help:"Width of the corridors. By default 20 to 40, by the kind of road."`
	MinCount    uint64       `placeholder:"N" help:"Withhold answers over fewer readings."`
	NoHeadings  bool         `help:"Count traffic whichever way it goes, for a feed that has no headings."`
	Prefix      string       `help:"Goes before each id, so that a stretch can have a second query."`
	jsonFlag
	flags.Cluster
}

// A stretchSummary is what the commands that register stretches print.
type stretchSummary struct {
	Registered int `json:"registered"`
	Existing   int `json:"existing"`
	Outside    int `json:"outside"`
}

// A stretchSet is stretches that are measured in the same way.
type stretchSet struct {
	stretches []streets.Stretch
	measures  api.Measures
}

// register leaves a stretch that has its query already as it is, so a run that was cut short can be repeated.
func (f *stretchFlags) register(ctx context.Context, apiClient *client.Client, sets ...stretchSet) error {
	const batch = 2000
	place, err := apiClient.City(ctx)
	if err != nil {
		return err
	}
	queries, err := apiClient.Queries(ctx)
	if err != nil {
		return err
	}
	exists := map[string]bool{}
	for _, q := range queries {
		exists[q.ID] = true
	}
	template := api.Collection{IDPrefix: f.Prefix, WidthM: f.Width, WindowS: int(f.Window), RefreshS: int(f.Refresh), Epsilon: f.Epsilon, MinCount: f.MinCount}
	template.Quantiles = quantilesOf(f.Percentiles)
	var told stretchSummary
	done := showWaiting("Registering the queries")
	defer done()
	for _, set := range sets {
		var fresh []streets.Stretch
		for _, s := range set.stretches {
			switch {
			case exists[f.Prefix+s.ID]:
				told.Existing++
			case !reachesInto(s.Line, place.BBox):
				told.Outside++
			default:
				fresh = append(fresh, s)
			}
		}
		template.Measures = set.measures
		for part := range slices.Chunk(fresh, batch) {
			collection := streets.Collection(template, part)
			if f.NoHeadings {
				collection.Direction = ""
			}
			if err := putPatiently(ctx, apiClient, collection); err != nil {
				return fmt.Errorf("after %d queries: %w", told.Registered, err)
			}
			told.Registered += len(part)
		}
	}
	if told.Registered+told.Existing == 0 && told.Outside > 0 {
		return fmt.Errorf("all %d stretches are outside the city, whose box is %v", told.Outside, place.BBox)
	}
	words := fmt.Sprintf("Registered %d queries, one for each stretch in each direction.", told.Registered)
	if told.Existing > 0 {
		words += fmt.Sprintf(" %d more were there already, and are unchanged.", told.Existing)
	}
	if told.Outside > 0 {
		words += fmt.Sprintf(" %d stretches are outside the city.", told.Outside)
	}
	return f.say(told, "%s To find one: gridline query list --search NAME", words)
}

// reachesInto looks at each segment, as a gateway does, since a line may bend round a corner of the box.
func reachesInto(line streets.Line, box [4]float64) bool {
	for i := 1; i < len(line); i++ {
		if b := line[i-1 : i+1].Bounds().Degrees(); b[0] <= box[2] && b[2] >= box[0] && b[1] <= box[3] && b[3] >= box[1] {
			return true
		}
	}
	return false
}

// putPatiently sends a collection again if there was no room for it, since new queries count with a generous estimate at first.
func putPatiently(ctx context.Context, apiClient *client.Client, collection api.Collection) error {
	for tries := 1; ; tries++ {
		_, err := apiClient.PutCollection(ctx, collection)
		if client.StatusOf(err) != http.StatusTooManyRequests || tries == 4 || !load.SleepUntil(ctx, time.Now().Add(2*time.Second)) {
			return err
		}
	}
}

type queryAddStreetsCommand struct {
	Search string   `placeholder:"NAME" help:"Only the streets whose name contains these words."`
	Box    *box     `placeholder:"W,S,E,N" help:"Only the streets that reach into this rectangle."`
	Kind   []string `enum:"motorway,trunk,primary,secondary,tertiary,minor" help:"Only these kinds of road: ${enum}."`
	Class  []string `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count only these classes of vehicle, such as car,truck."`
	Weight string   `default:"distance" enum:"time,distance" help:"By distance, percentiles compare with a roadside survey's. By time, each reading counts once."`
	stretchFlags
}

func (c *queryAddStreetsCommand) Run(ctx context.Context, apiClient *client.Client) error {
	found, err := apiClient.Streets(ctx, client.Search{Text: c.Search, BBox: c.Box.degrees()})
	if err != nil {
		return err
	}
	chosen := slices.DeleteFunc(found.Features, func(s api.Street) bool { return len(c.Kind) > 0 && !slices.Contains(c.Kind, s.Properties.Kind) })
	if len(chosen) == 0 && (c.Search != "" || c.Box != nil || len(c.Kind) > 0) {
		return errors.New("none of the city's streets matches")
	} else if len(chosen) == 0 {
		return errors.New(`this cluster has no streets: "gridline init" makes them, and "gridline up" looks for them beside the city file`)
	}
	return c.register(ctx, apiClient, stretchSet{streets.Stretches(chosen), api.Measures{Classes: c.Class, Weight: c.Weight}})
}

type queryAddRoutesCommand struct {
	Schedule string   `arg:"" type:"path" help:"A GTFS schedule: a zip file, or a folder."`
	Route    []string `help:"Only these routes, by route_short_name or route_id. By default all bus and tram routes."`
	Class    []string `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count these classes of vehicle. By default bus on a bus route, and tram on a tram route."`
	Weight   string   `default:"time" enum:"time,distance" help:"By time, the mean includes the time spent standing. By distance, percentiles compare with a roadside survey's."`
	stretchFlags
}

func (c *queryAddRoutesCommand) Run(ctx context.Context, apiClient *client.Client) error {
	routes, err := c.readRoutes()
	if err != nil {
		return fmt.Errorf("%s: %w", c.Schedule, err)
	}
	var sets []stretchSet
	straight := 0
	for _, route := range routes {
		classes := c.Class
		if len(classes) == 0 {
			classes = []string{route.Class.String()}
		}
		sets = append(sets, stretchSet{route.Stretches, api.Measures{Classes: classes, Weight: c.Weight}})
		straight += route.Straight
	}
	if straight > 0 {
		fmt.Fprintf(os.Stderr, "%d stretches have no usable line in shapes.txt. They run straight from stop to stop, and miss readings where the road bends.\n", straight)
	}
	return c.register(ctx, apiClient, sets...)
}

func (c *queryAddRoutesCommand) readRoutes() ([]gtfs.Route, error) {
	info, err := os.Stat(c.Schedule)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, errors.New("there is no such file")
	case err != nil:
		return nil, err
	case info.IsDir():
		return gtfs.ReadRoutes(os.DirFS(c.Schedule), c.Route)
	case info.Size() == 0:
		return nil, errors.New("the file is empty")
	}
	feed, err := zip.OpenReader(c.Schedule)
	if err != nil {
		return nil, fmt.Errorf("want a GTFS schedule, but this is no zip file, or is damaged or cut short (%w)", err)
	}
	defer feed.Close()
	defer showWaiting("Reading the schedule")()
	return gtfs.ReadRoutes(feed, c.Route)
}

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/cmd/internal/flags"
	"github.com/gridline/gridline/internal/gateway/httpapi"
	"github.com/gridline/gridline/internal/model/jsonfile"
)

type queryCommand struct {
	Add        queryAddCommand        `cmd:"" help:"Register a standing query, or one for each feature of a FeatureCollection."`
	AddStreets queryAddStreetsCommand `cmd:"" help:"Watch every stretch of road in each direction, by one query on a road network."`
	AddRoutes  queryAddRoutesCommand  `cmd:"" help:"Register a query for every stretch from stop to stop in a GTFS schedule."`
	List       queryListCommand       `cmd:"" aliases:"ls" help:"List the queries."`
	Show       queryShowCommand       `cmd:"" help:"Show a query and its newest answer."`
	Change     queryChangeCommand     `cmd:"" help:"Change a query's percentiles, times, name, labels or limit, and keep its history."`
	Rm         queryRemoveCommand     `cmd:"" help:"End queries."`
	Ask        queryAskCommand        `cmd:"" help:"Ask once, about now, a past window, or any period of the archive."`
}

// questionFlags are what is asked, whether once or again and again.
type questionFlags struct {
	Area        string          `xor:"area" placeholder:"FILE" help:"GeoJSON geometry, Feature or FeatureCollection; - reads standard input. By default the whole city."`
	Box         *box            `xor:"area" placeholder:"W,S,E,N" help:"A rectangle, in place of --area."`
	Width       float64         `placeholder:"METRES" help:"Width of the corridor along a line."`
	Percentiles []percentile    `short:"p" default:"50,85" help:"Percentiles, each from 0 to 100."`
	Window      flags.Duration  `short:"w" default:"60s" help:"Length of the window."`
	Epsilon     float64         `default:"0.01" help:"Rank error allowed: 0.01 lets p85 be anything from p84 to p86. 0 is exact."`
	Patience    *flags.Duration `placeholder:"5s" help:"How long to wait for missing data before answering incomplete."`
	MinSpeed    float64         `placeholder:"SPEED" help:"Leave out slower readings, such as those of standing vehicles."`
	MinCount    uint64          `placeholder:"N" help:"Withhold answers over fewer readings."`
	measureFlags
	unitFlag
}

type box struct{ west, south, east, north float64 }

func (b *box) UnmarshalText(text []byte) error {
	if _, err := fmt.Sscanf(string(text), "%g,%g,%g,%g\n", &b.west, &b.south, &b.east, &b.north); err != nil {
		return fmt.Errorf("%q is not four numbers: west, south, east, north", text)
	}
	if b.west > b.east || b.south > b.north {
		return fmt.Errorf("%q is not west, south, east and north, in that order; a box cannot cross the 180th meridian", text)
	}
	return nil
}

// degrees is nil for a flag that was not given.
func (b *box) degrees() *[4]float64 {
	if b == nil {
		return nil
	}
	return &[4]float64{b.west, b.south, b.east, b.north}
}

// query returns what the flags ask, and the features if the area is a collection.
func (f *questionFlags) query(ctx context.Context, c *client.Client) (q api.Query, features []api.Feature, err error) {
	q = api.Query{WidthM: f.Width, WindowS: int(f.Window), Epsilon: f.Epsilon, MinCount: f.MinCount}
	q.MinSpeedMPS = hundredths(f.toMPS(f.MinSpeed)) // rounded as readings are, so that a reading at exactly this speed counts
	q.Measures = f.measures(f.unitFlag)
	q.Quantiles = quantilesOf(f.Percentiles)
	if f.Patience != nil {
		q.PatienceS = new(float64(*f.Patience))
	}
	switch {
	case f.Area != "":
		var lone api.Feature
		if lone, features, err = readArea(f.Area); err == nil && len(features) <= 1 {
			err = httpapi.SetArea(&q, lone)
		}
	case f.Box != nil:
		q.Area = api.Box(f.Box.west, f.Box.south, f.Box.east, f.Box.north)
	default:
		var city api.City
		city, err = c.City(ctx)
		q.Area = api.Box(city.BBox[0], city.BBox[1], city.BBox[2], city.BBox[3])
	}
	return q, features, err
}

// readArea reads a GeoJSON file. It returns the file's area if there is just one, and the features if the file is a collection.
func readArea(path string) (api.Feature, []api.Feature, error) {
	text, err := os.ReadFile(path)
	if path == "-" {
		text, err = io.ReadAll(os.Stdin)
	}
	var file struct {
		api.Geometry
		Inner      api.Geometry `json:"geometry"`
		Properties map[string]any
		Features   []api.Feature
	}
	if err == nil {
		text, err = jsonfile.Text(text)
	}
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	switch {
	case err != nil:
		return api.Feature{}, nil, fmt.Errorf("--area %s: %w", path, err)
	case file.Type == "FeatureCollection" && len(file.Features) == 0:
		return api.Feature{}, nil, fmt.Errorf("--area %s: it has no features", path)
	case file.Type == "Feature":
		return api.Feature{Geometry: file.Inner, Properties: file.Properties}, nil, nil
	case len(file.Features) == 1: // as drawing tools save a single shape
		return file.Features[0], file.Features, nil
	}
	return api.Feature{Geometry: file.Geometry}, file.Features, nil
}

type queryAddCommand struct {
	ID string `arg:"" optional:"" help:"The query's id. For a collection of several features, what goes before each one's name."`
	questionFlags
	Network string         `xor:"area" placeholder:"NAME" help:"In place of an area: a road network, for each of whose segments there is an answer."`
	Refresh flags.Duration `short:"r" default:"1s" help:"Time between answers."`
	graceFlag
	History  *bool            `negatable:"" help:"Whether to keep its history. By default it is kept."`
	Backfill *flags.LocalTime `placeholder:"TIME" help:"Make its history from the archive, back to this time: 2027-03-01, or 30d."`
	zoneFlag
	NameBy string `placeholder:"PROPERTY" help:"The property that names each feature's query. By default its id, or else its name."`
	labelFlag
	LabelBy []string `placeholder:"PROPERTY" help:"The properties that give each feature's query labels of the same names."`
	jsonFlag
	flags.Cluster
}

func (*queryAddCommand) Help() string {
	return `Examples:

  gridline query add harbor --area harbor.geojson -p 50,99 --window 5m
  gridline query add ring-road --area road.geojson --width 30 -p 85 --min-speed 5
  gridline query add northbound --area road.geojson --width 30 -p 85 --heading north --weight distance --above 50
  gridline query add bus/ --area stretches.geojson --width 20 --direction along --class bus --wait 2m
  gridline query add roads --network city --window 5m --refresh 10s --weight distance
  gridline query add district/ --area districts.geojson --name-by NAME`
}

func (c *queryAddCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	q, features, err := c.query(ctx, apiClient)
	if err != nil {
		return err
	}
	if q.GraceMS, err = c.graceMS(ctx, apiClient); err != nil {
		return err
	}
	q.RefreshS, q.History, q.Labels = int(c.Refresh), c.History, c.Label
	if c.Network != "" {
		q.Network, q.Area = c.Network, api.Geometry{}
	}
	if c.Backfill != nil {
		zone, err := c.zone()
		if err != nil {
			return err
		}
		q.BackfillFromMS = c.Backfill.In(zone).UnixMilli()
	}
	if len(features) > 1 || len(features) == 1 && (c.ID == "" || c.NameBy != "" || c.LabelBy != nil) {
		return c.addCollection(ctx, apiClient, q, features)
	}
	if c.ID == "" {
		return errors.New("give the query an id: gridline query add ID")
	}
	r, err := apiClient.PutQuery(ctx, c.ID, q)
	if err != nil {
		return err
	}
	return c.say(r, "Registered %s. Its first window ends at %s. To see its answers: gridline watch %q", r.ID, timeOfDay(r.FirstEndMS), r.ID)
}

func (c *queryAddCommand) addCollection(ctx context.Context, apiClient *client.Client, q api.Query, features []api.Feature) error {
	done := showWaiting(fmt.Sprintf("Registering %d queries", len(features)))
	queries, err := apiClient.PutCollection(ctx, api.Collection{
		Areas: api.FeatureCollection{Type: "FeatureCollection", Features: features}, IDProperty: c.NameBy, IDPrefix: c.ID, History: q.History, BackfillFromMS: q.BackfillFromMS,
		WidthM: q.WidthM, Quantiles: q.Quantiles, WindowS: q.WindowS, RefreshS: q.RefreshS, Epsilon: q.Epsilon,
		GraceMS: q.GraceMS, PatienceS: q.PatienceS, MinSpeedMPS: q.MinSpeedMPS, MinCount: q.MinCount, Measures: q.Measures,
		Labels: q.Labels, LabelProperties: c.LabelBy,
	})
	done()
	if err != nil {
		return err
	}
	if unlocated := len(features) - len(queries); unlocated > 0 {
		fmt.Fprintf(os.Stderr, "Left out %s no geometry.\n", counted(unlocated, "feature that has", "features that have"))
	}
	return c.print(api.QueryList{Queries: queries, Total: len(queries)}, queryTable(queries...))
}

func queryTable(queries ...api.Registered) func(*tabwriter.Writer) {
	return func(w *tabwriter.Writer) {
		named := slices.ContainsFunc(queries, func(q api.Registered) bool { return q.Name != "" })
		identity := func(id, name string) string {
			if named {
				return id + "\t" + name
			}
			return id
		}
		lastHeading := ""
		if slices.ContainsFunc(queries, func(q api.Registered) bool { return len(q.Labels) > 0 }) {
			lastHeading = "\tLABELS"
		}
		fmt.Fprintln(w, identity("ID", "NAME")+"\tAREA\tVEHICLES\tPERCENTILES\tWINDOW\tREFRESH\tEPSILON\tCORES\tMEMORY\tSERVICE"+lastHeading)
		for _, q := range queries {
			var names []string
			for _, quantile := range q.Quantiles {
				names = append(names, percentileName(quantile))
			}
			shape := q.Area.Type
			if q.WidthM > 0 {
				shape = fmt.Sprintf("corridor of %g m", q.WidthM)
			}
			if q.Segment != "" {
				shape = "segment " + q.Segment
			} else if q.Network != "" {
				shape = "network " + q.Network
			}
			if q.MixedWith != "" {
				shape += ", mixed with " + q.MixedWith
			}
			last := usageColumns(q.Usage)
			if lastHeading != "" {
				last += "\t" + describeLabels(q.Labels)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d s\t%d s\t%g\t%s\n", identity(q.ID, q.Name), shape, describeMeasures(q.Measures),
				strings.Join(names, " "), q.WindowS, q.RefreshS, q.Epsilon, last)
		}
	}
}

func usageColumns(u *api.Usage) string {
	if u == nil {
		return "-\t-\t-"
	}
	return fmt.Sprintf("%.6f\t%.2f MB\t%s", u.Cores, float64(u.MemoryBytes)/1e6, u.Service)
}

type queryListCommand struct {
	Search   string `placeholder:"NAME" help:"Only the queries and segments whose name or id contains these words."`
	Box      *box   `placeholder:"W,S,E,N" help:"Only the queries and segments that reach into this rectangle."`
	Segments *bool  `negatable:"" help:"Whether to list a network's segments in the place of its query. By default they are with --search or --box, or if --selector matches only segments."`
	selectorFlag
	jsonFlag
	flags.Cluster
}

func (c *queryListCommand) Run(ctx context.Context, apiClient *client.Client) error {
	find := apiClient.FindQueries
	if *cmp.Or(c.Segments, new(c.Search != "" || c.Box != nil)) {
		find = apiClient.FindPlaces
	}
	search := client.Search{Text: c.Search, BBox: c.Box.degrees(), Selector: string(c.Selector)}
	list, err := find(ctx, search)
	if err == nil && list.Total == 0 && c.Selector != "" && c.Segments == nil { // Segments have labels that their query lacks.
		list, err = apiClient.FindPlaces(ctx, search)
	}
	switch {
	case err != nil:
		return err
	case list.Total > 0:
		return c.print(list, queryTable(list.Queries...))
	case c.Search != "" || c.Box != nil || c.Selector != "":
		return c.say(list, "No query matches.")
	}
	return c.say(list, "There are no queries. To make one: gridline query add ID")
}

type queryShowCommand struct {
	ID string `arg:"" help:"The query's id."`
	unitFlag
	zoneFlag
	jsonFlag
	flags.Cluster
}

func (c *queryShowCommand) Run(ctx context.Context, apiClient *client.Client) error {
	if err := c.chooseZone(ctx, apiClient); err != nil {
		return err
	}
	var shown struct {
		api.Registered
		Latest *api.Answer `json:"latest,omitempty"`
	}
	var err error
	if shown.Registered, err = apiClient.Query(ctx, c.ID); err != nil {
		return err
	}
	if shown.Network == "" {
		if a, err := apiClient.Latest(ctx, c.ID); err == nil {
			shown.Latest = &a
		}
	}
	return c.print(shown, func(w *tabwriter.Writer) {
		queryTable(shown.Registered)(w)
		if u := shown.Usage; u != nil && u.Reason != "" {
			fmt.Fprintf(w, "It is %s: %s.\n", u.Service, u.Reason)
		}
		if shown.GraceMS > 0 {
			fmt.Fprintf(w, "Each answer waits %v for late readings.\n", graceSpan(shown.GraceMS))
		}
		if shown.MinSpeedMPS > 0 {
			fmt.Fprintf(w, "Readings slower than %s are left out.\n", c.speed(shown.MinSpeedMPS))
		}
		if shown.MinCount > 0 {
			fmt.Fprintf(w, "Answers over fewer than %d readings are withheld.\n", shown.MinCount)
		}
		if shown.Network != "" {
			fmt.Fprintf(w, "\nIt has an answer for each segment. To see some: gridline watch %q --search NAME, or gridline worst\n", shown.ID)
		} else if shown.Latest == nil {
			fmt.Fprintf(w, "\nNo answer yet. Its first window ends at %s.\n", timeOfDay(shown.FirstEndMS))
		} else {
			fmt.Fprintf(w, "\n%s  %s\n", timeOfDay(shown.Latest.EndMS), c.describe(shown.Latest))
		}
	})
}

type queryChangeCommand struct {
	ID          string          `arg:"" help:"The query's id."`
	Percentiles []percentile    `short:"p" help:"Percentiles, each from 0 to 100."`
	Above       []float64       `placeholder:"SPEED" help:"Speeds, for the share of readings above each."`
	Window      *flags.Duration `short:"w" help:"Length of the window."`
	Refresh     *flags.Duration `short:"r" help:"Time between answers."`
	Patience    *flags.Duration `placeholder:"5s" help:"How long to wait for missing data before answering incomplete."`
	Name        *string         `help:"The name that people see."`
	Limit       *float64        `placeholder:"SPEED" help:"The posted limit, or 0 for none. The share above the limit follows it."`
	MixedWith   *string         `placeholder:"ROAD" help:"The road whose traffic its area takes in too, or \"\" for none."`
	labelFlag
	unitFlag
	jsonFlag
	flags.Cluster
}

func (c *queryChangeCommand) Run(ctx context.Context, apiClient *client.Client) error {
	change := api.Change{WindowS: (*int)(c.Window), RefreshS: (*int)(c.Refresh), Name: c.Name, MixedWith: c.MixedWith, Labels: c.Label}
	if c.Patience != nil {
		change.PatienceS = new(float64(*c.Patience))
	}
	if c.Limit != nil {
		change.LimitMPS = new(c.toMPS(*c.Limit))
	}
	if c.Percentiles != nil {
		change.Quantiles = new(quantilesOf(c.Percentiles))
	}
	if c.Above != nil {
		change.ThresholdsMPS = new(c.allToMPS(c.Above))
	}
	r, err := apiClient.ChangeQuery(ctx, c.ID, change)
	if err != nil {
		return err
	}
	return c.print(r, queryTable(r))
}

type queryRemoveCommand struct {
	IDs []string `arg:"" name:"id" optional:"" help:"The queries' ids."`
	selectorFlag
	jsonFlag
	flags.Cluster
}

func (c *queryRemoveCommand) Run(ctx context.Context, apiClient *client.Client) error {
	var queries []api.Registered
	for _, id := range c.IDs {
		queries = append(queries, api.Registered{ID: id})
	}
	if (c.Selector == "") == (len(c.IDs) == 0) {
		return errors.New("give either ids or --selector")
	} else if c.Selector != "" {
		list, err := apiClient.FindQueries(ctx, client.Search{Selector: string(c.Selector)})
		if err != nil || list.Total == 0 {
			return cmp.Or(err, errors.New("no query matches"))
		}
		queries = list.Queries
		if list.Stale {
			return errors.New("no coordinator leads, so the queries' labels may be out of date: try again")
		}
		for _, q := range queries {
			c.IDs = append(c.IDs, q.ID)
		}
	}
	edited, err := apiClient.DeleteListed(ctx, queries)
	left := map[string]bool{}
	for _, id := range edited.Absent {
		left[id] = true
	}
	for _, r := range edited.Refused {
		left[r.ID] = true
	}
	for i := 0; err == nil && i < len(c.IDs); i++ {
		if !left[c.IDs[i]] {
			err = c.sayDeleted(c.IDs[i])
		}
	}
	if err == nil && len(edited.Absent) > 0 {
		err = &api.Problem{Status: http.StatusNotFound, Detail: fmt.Sprintf("there is no query %q", edited.Absent[0])}
	}
	return cmp.Or(err, edited.Err())
}

func (f jsonFlag) sayDeleted(id string) error {
	return f.say(map[string]string{"deleted": id}, "Deleted %s.", id)
}

func (f jsonFlag) deleteEach(ctx context.Context, ids []string, remove func(context.Context, string) error) error {
	for _, id := range ids {
		if err := remove(ctx, id); err != nil {
			return err
		}
		if err := f.sayDeleted(id); err != nil {
			return err
		}
	}
	return nil
}

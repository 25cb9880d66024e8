package main

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gtfs"
	"github.com/gridline/gridline/internal/streets"
)

type queryAddRoutesCommand struct {
	Schedule  string   `arg:"" type:"path" help:"A GTFS schedule: a zip file, or a folder."`
	Route     []string `help:"Only these routes, by route_short_name or route_id. By default all bus and tram routes."`
	Class     []string `enum:"other,car,truck,bus,tram,motorcycle,bicycle" help:"Count these classes of vehicle. By default bus on a bus route, and tram on a tram route."`
	Weight    string   `default:"time" enum:"time,distance" help:"By time, the mean includes the time spent standing. By distance, percentiles estimate a roadside survey's, if all vehicles report equally often."`
	AnyRoute  bool     `help:"Count every vehicle of those classes, whatever its route: for a feed that names no routes."`
	TagPrefix string   `help:"As that of gridline gtfs."`
	stretchFlags
}

func (*queryAddRoutesCommand) Help() string {
	return `Each query follows the route's shape, and includes both stops. Without shapes.txt, the lines between stops are straight.
Several ways between two stops get a query each, and so does each leg of a way that goes up a road and comes back.
If a newer schedule moves a way by over 10 m, it gets a new query, and the old one is kept for its history. Flawed rows are quoted and skipped.`
}

func (c *queryAddRoutesCommand) Run(ctx context.Context, apiClient *client.Client) error {
	routes, flaws, err := c.readRoutes()
	if flaws.Count > 0 {
		fmt.Fprintf(os.Stderr, "Left out %s:\n  %s\n", counted(flaws.Count, "flawed part of the schedule", "flawed parts of the schedule, beginning with"), strings.Join(flaws.First, "\n  "))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.Schedule, err)
	}
	if !c.AnyRoute {
		if err := gtfs.GiveTags(routes, c.TagPrefix); err != nil {
			return fmt.Errorf("%s: %w; give --any-route, or choose others with --route", c.Schedule, err)
		}
	}
	existing, err := c.existing(ctx, apiClient)
	if err != nil {
		return err
	}
	lines := map[string]streets.Line{}
	for id, q := range existing {
		if parts := linesOf(q); len(parts) == 1 {
			lines[id] = parts[0]
		}
	}
	untagged := countUntagged(routes, existing)
	kept, outdated := gtfs.KeepNew(routes, lines)
	told := stretchSummary{Existing: kept, Outdated: len(outdated)}
	var sets []stretchSet
	straight := 0
	for _, route := range routes {
		classes := c.Class
		if len(classes) == 0 {
			classes = []string{route.Class.String()}
		}
		title, measures := route.Title(classes...), api.Measures{Classes: classes, Weight: c.Weight}
		if !c.AnyRoute {
			title, measures.Tags = route.Title(), []string{route.Tag.String()}
		}
		for i, s := range route.Stretches {
			route.Stretches[i].Name = title + strings.TrimPrefix(s.Name, route.Title(route.Class.String()))
			route.Stretches[i].WidthM = cmp.Or(c.Width, route.Stretches[i].WidthM)
		}
		sets = append(sets, stretchSet{route.Stretches, measures, route.Labels()})
		straight += len(route.Straight)
	}
	if straight > 0 {
		fmt.Fprintf(os.Stderr, "%d stretches have no usable line in shapes.txt. They run straight from stop to stop, and miss readings where the road bends.\n", straight)
	}
	if err := c.register(ctx, apiClient, &told, sets...); err != nil {
		return err
	}
	notes := []string{"Each counts the vehicles whose tag is its route's id, as gridline gtfs sends them."}
	if c.AnyRoute {
		notes[0] = "Each counts every vehicle of its classes that goes that way, whatever its route."
	} else if untagged > 0 {
		notes = append(notes, fmt.Sprintf("%d earlier queries count the vehicles of every route, and keep their history. For queries beside them that count their own, add --prefix own-", untagged))
	}
	renamed, err := renameRoutes(ctx, apiClient, routes, existing)
	if err != nil {
		return err
	}
	if renamed > 0 {
		notes = append(notes, fmt.Sprintf("%d earlier queries were named for one route's vehicles, and now say what they count.", renamed))
	}
	if len(outdated) > 0 {
		notes = append(notes, "Between their stops the buses no longer follow these earlier queries, whose way has changed. They are kept for their history:\n  "+
			c.Prefix+strings.Join(outdated, "\n  "+c.Prefix))
	}
	return c.report(told, notes)
}

// countUntagged returns how many of the routes' stretches have a query that counts other routes' vehicles too.
func countUntagged(routes []gtfs.Route, existing map[string]api.Registered) (n int) {
	for _, route := range routes {
		for _, s := range route.Stretches {
			if q, found := existing[s.ID]; found && q.Tags == nil {
				n++
			}
		}
	}
	return n
}

// renameRoutes gives a true name to each of the routes' queries that still has one such as "Bus 1, stop 3".
func renameRoutes(ctx context.Context, apiClient *client.Client, routes []gtfs.Route, existing map[string]api.Registered) (int, error) {
	titled := map[string]*gtfs.Route{}
	for i, route := range routes {
		titled["Bus "+route.Name], titled["Tram "+route.Name] = &routes[i], &routes[i]
	}
	var changes []api.ChangeWithID
	for _, q := range existing {
		title, rest, found := strings.Cut(q.Name, ", stop ")
		if route := titled[title]; found && route != nil && len(q.Classes) > 0 && q.Tags == nil {
			name := fmt.Sprintf("%.300s", route.Title(q.Classes...)+rest)
			changes = append(changes, api.ChangeWithID{ID: q.ID, Change: api.Change{Name: &name}})
		}
	}
	return len(changes), changeAll(ctx, apiClient, changes)
}

func (c *queryAddRoutesCommand) readRoutes() ([]gtfs.Route, gtfs.Flaws, error) {
	info, err := os.Stat(c.Schedule)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, gtfs.Flaws{}, errors.New("there is no such file")
	case err != nil:
		return nil, gtfs.Flaws{}, err
	case info.IsDir():
		return gtfs.ReadRoutes(os.DirFS(c.Schedule), c.Route)
	case info.Size() == 0:
		return nil, gtfs.Flaws{}, errors.New("the file is empty")
	}
	feed, err := zip.OpenReader(c.Schedule)
	if err != nil {
		return nil, gtfs.Flaws{}, fmt.Errorf("want a GTFS schedule, but this is no zip file, or is damaged or cut short (%w)", err)
	}
	defer feed.Close()
	defer showWaiting("Reading the schedule")()
	return gtfs.ReadRoutes(feed, c.Route)
}

// changeAll makes changes in as few requests as it can.
func changeAll(ctx context.Context, apiClient *client.Client, changes []api.ChangeWithID) error {
	for some := range slices.Chunk(changes, api.MaxEdits) {
		edited, err := apiClient.EditQueries(ctx, api.Edit{Change: some})
		if err != nil || edited.Err() != nil {
			return cmp.Or(err, edited.Err())
		}
	}
	return nil
}

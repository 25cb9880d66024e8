package gtfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

type stop struct {
	name string
	at   streets.Point
}

type trip struct {
	route, shape string
	stops        []numbered[string]
}

// A numbered is a row of a table whose rows may come in any order.
type numbered[T any] struct {
	number float64
	value  T
}

func inOrder[T any](rows []numbered[T]) (values []T) {
	slices.SortStableFunc(rows, func(a, b numbered[T]) int { return cmp.Compare(a.number, b.number) })
	for _, row := range rows {
		values = append(values, row.value)
	}
	return values
}

// A schedule is the parts of a feed that say where its vehicles go.
type schedule struct {
	feed   fs.FS
	routes map[string]*Route
	stops  map[string]stop
	trips  map[string]*trip
	shapes map[string][]numbered[streets.Point]
	flaws  Flaws
}

// Flaws are what was left out of a schedule.
type Flaws struct {
	Count int
	First []string // each says where it is, and what is wrong
}

func (f *Flaws) add(format string, args ...any) {
	const quoted = 10
	f.Count++
	if f.Count <= quoted {
		f.First = append(f.First, fmt.Sprintf(format, args...))
	}
}

func readSchedule(feed fs.FS, routeNames []string) (s *schedule, err error) {
	s = &schedule{routes: map[string]*Route{}, stops: map[string]stop{}, trips: map[string]*trip{}, shapes: map[string][]numbered[streets.Point]{}}
	if s.feed, err = folderOfTables(feed); err == nil {
		err = s.readRoutes(routeNames)
	}
	if err == nil {
		err = s.readTrips()
	}
	return s, err
}

// folderOfTables finds the tables of a feed that was zipped with folders around it.
func folderOfTables(feed fs.FS) (fs.FS, error) {
	for _, depth := range []string{".", "*", "*/*", "*/*/*", "*/*/*/*"} {
		// A zip file with backslashes opens its tables by their right names, but does not list them so.
		folders, _ := fs.Glob(feed, depth)
		switch found := slices.DeleteFunc(folders, func(folder string) bool { _, err := fs.Stat(feed, path.Join(folder, "routes.txt")); return err != nil }); {
		case len(found) == 1:
			return fs.Sub(feed, found[0])
		case len(found) > 1:
			return nil, fmt.Errorf("it has several schedules, in %s and %s; give one at a time", found[0], found[1])
		}
	}
	if zipped, _ := fs.Glob(feed, "*.zip"); len(zipped) > 0 {
		return nil, fmt.Errorf("it has no routes.txt, but has %s, which may be the schedule", zipped[0])
	}
	return feed, nil
}

func (s *schedule) readRoutes(names []string) error {
	unknown, allIDs := slices.Clone(names), map[string]bool{}
	err := s.readTable("routes.txt", []string{"route_id", "route_type"}, func(r *row) {
		id, kind := r.text("route_id"), r.number("route_type")
		route := &Route{Name: cmp.Or(r.text("route_short_name"), r.text("route_long_name"), id), id: id, allIDs: allIDs}
		allIDs[id] = true
		switch { // the hundreds are the extended route types
		case r.err != nil:
			return
		case kind == 0, kind >= 900 && kind < 1000:
			route.Class = reading.Tram
		case kind == 3, kind == 11, kind >= 200 && kind < 300, kind >= 700 && kind < 900:
			route.Class = reading.Bus
		default:
			return
		}
		if named := func(name string) bool { return name == id || name == route.Name }; len(names) == 0 || slices.ContainsFunc(names, named) {
			s.routes[id] = route
			unknown = slices.DeleteFunc(unknown, named)
		}
	})
	if err == nil && len(unknown) > 0 {
		return fmt.Errorf("routes.txt has no bus or tram route whose route_short_name or route_id is %q", unknown[0])
	}
	return err
}

func (s *schedule) readTrips() error {
	err := s.readTable("stops.txt", []string{"stop_id", "stop_lon", "stop_lat"}, func(r *row) {
		if id := r.text("stop_id"); r.text("stop_lon") != "" { // places inside a station may have none
			if at := r.point("stop_lon", "stop_lat"); r.err == nil {
				s.stops[id] = stop{cmp.Or(r.text("stop_name"), id), at}
			}
		}
	})
	if err != nil {
		return err
	}
	err = s.readTable("trips.txt", []string{"trip_id", "route_id"}, func(r *row) {
		if t := (&trip{route: r.text("route_id"), shape: r.text("shape_id")}); s.routes[t.route] != nil {
			s.trips[r.text("trip_id")] = t
			s.shapes[t.shape] = nil
		}
	})
	if err != nil {
		return err
	}
	unknown := map[string]bool{}
	err = s.readTable("stop_times.txt", []string{"trip_id", "stop_id", "stop_sequence"}, func(r *row) {
		t, id := s.trips[r.text("trip_id")], r.text("stop_id")
		if t == nil || id == "" || unknown[id] {
			return
		}
		if _, known := s.stops[id]; !known {
			unknown[id], r.err = true, fmt.Errorf("stop %q has no position in stops.txt, so no call there is used", id)
		} else if number := r.number("stop_sequence"); r.err == nil {
			t.stops = append(t.stops, numbered[string]{number, strings.Clone(id)})
		}
	})
	if err != nil {
		return err
	}
	err = s.readTable("shapes.txt", []string{"shape_id", "shape_pt_lon", "shape_pt_lat", "shape_pt_sequence"}, func(r *row) {
		if shape, used := s.shapes[r.text("shape_id")]; used {
			if point := (numbered[streets.Point]{r.number("shape_pt_sequence"), r.point("shape_pt_lon", "shape_pt_lat")}); r.err == nil {
				s.shapes[r.text("shape_id")] = append(shape, point)
			}
		}
	})
	if errors.Is(err, errNoTable) {
		return nil
	}
	return err
}

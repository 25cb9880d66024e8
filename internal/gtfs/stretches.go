package gtfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

const (
	corridorWidth = 30  // metres
	maxDetour     = 100 // metres from a stop to its trip's shape; beyond that, the shape is taken to be wrong
)

// A Route is a bus or tram route of a GTFS schedule.
type Route struct {
	Name      string
	Class     reading.Class
	Stretches []streets.Stretch // from each stop to the next, in both directions; those of the longest trips come first
	Straight  int               // how many of them are straight lines, for lack of a shape
}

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
	slices.SortFunc(rows, func(a, b numbered[T]) int { return cmp.Compare(a.number, b.number) })
	for _, row := range rows {
		values = append(values, row.value)
	}
	return values
}

// A schedule is the parts of a feed that say where its vehicles go.
type schedule struct {
	routes map[string]*Route
	stops  map[string]stop
	trips  map[string]*trip
	shapes map[string][]numbered[streets.Point]
}

// ReadRoutes reads a GTFS schedule, and returns the bus and tram routes that have the given names or ids. With none it returns all.
func ReadRoutes(feed fs.FS, names []string) (routes []Route, err error) {
	// Some feeds are zipped with a folder around them.
	if nested, _ := fs.Glob(feed, "*/routes.txt"); len(nested) == 1 {
		feed, _ = fs.Sub(feed, path.Dir(nested[0]))
	}
	s := schedule{map[string]*Route{}, map[string]stop{}, map[string]*trip{}, map[string][]numbered[streets.Point]{}}
	if err := s.readRoutes(feed, names); err != nil {
		return nil, err
	}
	if err := s.readTrips(feed); err != nil {
		return nil, err
	}
	trips := slices.SortedFunc(maps.Keys(s.trips), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(s.trips[b].stops), len(s.trips[a].stops)), strings.Compare(a, b))
	})
	made := map[[3]string]bool{}
	for _, id := range trips {
		if err := s.addStretches(s.trips[id], made); err != nil {
			return nil, fmt.Errorf("stop_times.txt: trip %q %w", id, err)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.routes)) {
		if len(s.routes[id].Stretches) > 0 {
			routes = append(routes, *s.routes[id])
		}
	}
	if len(routes) == 0 {
		return nil, errors.New("it has no bus or tram trips with two stops or more")
	}
	return routes, nil
}

func (s *schedule) readRoutes(feed fs.FS, names []string) error {
	unknown := slices.Clone(names)
	err := readTable(feed, "routes.txt", []string{"route_id", "route_type"}, func(r *row) {
		id, kind := r.text("route_id"), r.number("route_type")
		route := &Route{Name: cmp.Or(r.text("route_short_name"), r.text("route_long_name"), id)}
		switch { // the hundreds are the extended route types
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

func (s *schedule) readTrips(feed fs.FS) error {
	err := readTable(feed, "stops.txt", []string{"stop_id", "stop_lon", "stop_lat"}, func(r *row) {
		if id := r.text("stop_id"); r.text("stop_lon") != "" { // places inside a station may have none
			s.stops[id] = stop{cmp.Or(r.text("stop_name"), id), r.point("stop_lon", "stop_lat")}
		}
	})
	if err != nil {
		return err
	}
	err = readTable(feed, "trips.txt", []string{"trip_id", "route_id"}, func(r *row) {
		if t := (&trip{route: r.text("route_id"), shape: r.text("shape_id")}); s.routes[t.route] != nil {
			s.trips[r.text("trip_id")] = t
			s.shapes[t.shape] = nil
		}
	})
	if err != nil {
		return err
	}
	err = readTable(feed, "stop_times.txt", []string{"trip_id", "stop_id", "stop_sequence"}, func(r *row) {
		if t := s.trips[r.text("trip_id")]; t != nil && r.text("stop_id") != "" {
			t.stops = append(t.stops, numbered[string]{r.number("stop_sequence"), strings.Clone(r.text("stop_id"))})
		}
	})
	if _, missing := fs.Stat(feed, "shapes.txt"); err != nil || missing != nil {
		return err
	}
	return readTable(feed, "shapes.txt", []string{"shape_id", "shape_pt_lon", "shape_pt_lat", "shape_pt_sequence"}, func(r *row) {
		if shape, used := s.shapes[r.text("shape_id")]; used {
			s.shapes[r.text("shape_id")] = append(shape, numbered[streets.Point]{r.number("shape_pt_sequence"), r.point("shape_pt_lon", "shape_pt_lat")})
		}
	})
}

// addStretches gives a trip's route those stretches of the trip that it lacks.
func (s *schedule) addStretches(t *trip, made map[[3]string]bool) error {
	route, ids := s.routes[t.route], inOrder(t.stops)
	var places streets.Line
	for _, id := range ids {
		stop, known := s.stops[id]
		if !known {
			return fmt.Errorf("calls at stop %q, which has no position in stops.txt", id)
		}
		places = append(places, stop.at)
	}
	var shape streets.Line
	var along []float64
	for i := 1; i < len(ids); i++ {
		key := [3]string{t.route, ids[i-1], ids[i]}
		if made[key] || places[i-1] == places[i] {
			continue
		}
		made[key] = true
		if along == nil {
			shape = inOrder(s.shapes[t.shape])
			along = locate(places, shape)
		}
		line := places[i-1 : i+1]
		if along[i-1]+1 < along[i] { // never for a NaN
			line = shape.Cut(along[i-1], along[i]).Simplified()
		} else {
			route.Straight++
		}
		from, to := s.stops[ids[i-1]].name, s.stops[ids[i]].name
		route.Stretches = append(route.Stretches, streets.Stretch{
			ID: fmt.Sprintf("%v-%s-%s-%s-%06x", route.Class, streets.Slug(route.Name, "route"), streets.Slug(from, "stop"), streets.Slug(to, "stop"),
				xxhash.Sum64String(strings.Join(key[:], "\n"))>>40),
			Name: fmt.Sprintf("%s %s, stop %d: %s to %s", map[reading.Class]string{reading.Bus: "Bus", reading.Tram: "Tram"}[route.Class], route.Name, i, from, to),
			Line: line, WidthM: corridorWidth,
		})
	}
	return nil
}

// locate returns how many metres along a shape each stop is, or NaN for one that is far from it.
//
// A route may pass a place twice, so a stop's nearest segment can be the wrong one. Of all the ways to
// give the stops segments in order, this takes the one whose distances add up to the least.
func locate(stops, shape streets.Line) []float64 {
	along := slices.Repeat([]float64{math.NaN()}, len(stops))
	if len(shape) < 2 {
		return along
	}
	// A choice puts a stop on a segment.
	type choice struct {
		share, metres float64
		sum           float64 // the least, for this stop and those before it
		before        int     // the segment of the stop before it
	}
	choices := make([][]choice, len(stops))
	for i, p := range stops {
		earlier := -1 // the best segment before j for the stop before
		for j := range shape[1:] {
			c := choice{before: j}
			c.share, c.metres = streets.Nearest(shape[j], shape[j+1], p)
			if i > 0 {
				last := choices[i-1]
				if c.sum = last[j].sum; c.share < last[j].share {
					c.sum += maxDetour // it would be driving backwards
				}
				if earlier >= 0 && last[earlier].sum <= c.sum {
					c.sum, c.before = last[earlier].sum, earlier
				}
				if earlier < 0 || last[j].sum < last[earlier].sum {
					earlier = j
				}
			}
			c.sum += min(c.metres, maxDetour)
			choices[i] = append(choices[i], c)
		}
	}
	final := choices[len(stops)-1]
	j := slices.Index(final, slices.MinFunc(final, func(a, b choice) int { return cmp.Compare(a.sum, b.sum) }))
	for i := range slices.Backward(stops) {
		c := choices[i][j]
		if c.metres < maxDetour {
			along[i] = shape[:j+1].Length() + c.share*streets.Distance(shape[j], shape[j+1])
		}
		j = c.before
	}
	return along
}

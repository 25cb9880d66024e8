package gtfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

const (
	corridorWidth = 30   // metres
	misplaced     = 5000 // metres from a shape that fits its trip's other stops, beyond which it is the stop that is wrong
)

// A Route is a bus or tram route of a GTFS schedule.
type Route struct {
	Name      string
	Class     reading.Class
	Stretches []streets.Stretch // each way that its trips take from a stop to the next; the longest trips' stretches come first
	Straight  []string          // the ids of the stretches that are straight lines, for lack of a shape
	Tag       reading.Tag       // of its vehicles, after GiveTags

	id     string
	allIDs map[string]bool // of its schedule's routes, of any kind
}

// Title begins the name of each of the route's queries, up to the stop's number. Without classes it is that of a query for the route's own vehicles.
func (r *Route) Title(classes ...string) string {
	if len(classes) == 0 {
		return fmt.Sprintf("Route %s, stop ", r.Name)
	}
	plurals := make([]string, len(classes))
	for i, class := range classes {
		plurals[i] = cmp.Or(map[string]string{"bus": "buses", "other": "other vehicles"}[class], class+"s")
	}
	return fmt.Sprintf("Route %s, all %s, stop ", r.Name, strings.Join(plurals, " and "))
}

// Labels returns the labels for the route's queries.
func (r *Route) Labels() map[string]string {
	name := strings.Join(strings.FieldsFunc(r.Name, unicode.IsControl), " ")
	return map[string]string{"kind": "route", "route": fmt.Sprintf("%.*s", labels.MaxValueLength, name), "mode": r.Class.String()}
}

// A pattern is the trips of a route that have the same stops and shape.
type pattern struct {
	route, shape string
	stops        []string
	trips        int
}

// A hop is a pattern's way from one stop to the next.
type hop struct {
	route, from, to string
	number          int // of the first stop in its trip
	line            streets.Line
	straight        bool
}

func (h hop) key() string { return h.route + "\n" + h.from + "\n" + h.to }

// ReadRoutes reads a GTFS schedule, and returns the bus and tram routes that have the given names or ids. With none it returns all.
// It leaves out the rows that are flawed.
func ReadRoutes(feed fs.FS, names []string) (routes []Route, _ Flaws, _ error) {
	s, err := readSchedule(feed, names)
	if err != nil {
		return nil, s.flaws, err
	}
	var hops []hop
	shaped := map[string]bool{}
	// A short trip may have the whole route's shape, and too few stops to say on which pass it meets them. So the longest trip on a shape decides.
	decides := map[[2]string]*pattern{}
	for _, p := range s.patterns() {
		for _, h := range s.hopsOf(p) {
			if key := [2]string{h.key(), p.shape}; cmp.Or(decides[key], p) == p {
				hops, decides[key], shaped[h.key()] = append(hops, h), p, shaped[h.key()] || !h.straight
			}
		}
	}
	ways := map[string][]streets.Line{}
	for _, h := range hops {
		if known := ways[h.key()]; !(h.straight && shaped[h.key()]) && !slices.ContainsFunc(known, h.line.Follows) {
			s.addStretches(h, len(known))
			ways[h.key()] = append(known, h.line)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.routes)) {
		if len(s.routes[id].Stretches) > 0 {
			routes = append(routes, *s.routes[id])
		}
	}
	if len(routes) == 0 {
		return nil, s.flaws, errors.New("it has no bus or tram trips with two stops or more")
	}
	return routes, s.flaws, nil
}

// patterns returns the schedule's distinct sequences of stops. Patterns with the most stops come first, and among them the patterns with the most trips.
func (s *schedule) patterns() (all []*pattern) {
	byKey := map[string]*pattern{}
	for _, id := range slices.Sorted(maps.Keys(s.trips)) {
		t := s.trips[id]
		stops := inOrder(t.stops)
		key := t.route + "\n" + t.shape + "\n" + strings.Join(stops, "\n")
		if byKey[key] == nil {
			byKey[key] = &pattern{route: t.route, shape: t.shape, stops: stops}
			all = append(all, byKey[key])
		}
		byKey[key].trips++
	}
	slices.SortStableFunc(all, func(a, b *pattern) int { return cmp.Or(len(b.stops)-len(a.stops), b.trips-a.trips) })
	return all
}

func (s *schedule) hopsOf(p *pattern) (hops []hop) {
	if len(p.stops) < 2 {
		return nil
	}
	var places streets.Line
	for _, id := range p.stops {
		places = append(places, s.stops[id].at)
	}
	shape := streets.Line(slices.Compact(inOrder(s.shapes[p.shape])))
	along := locate(places, shape)
	fits := 2*len(slices.DeleteFunc(slices.Clone(along), math.IsNaN)) > len(along)
	from := -1
	for to, place := range places {
		if fits && math.IsNaN(along[to]) && shape.DistanceTo(place) > misplaced {
			s.flaws.add("stops.txt: stop %q is %.0f km from the shape %q of its trips", p.stops[to], shape.DistanceTo(place)/1000, p.shape)
			continue
		}
		if from >= 0 {
			h := hop{p.route, p.stops[from], p.stops[to], from + 1, streets.Line{places[from], place}, true}
			if along[from]+1 < along[to] { // never for a NaN
				h.line, h.straight = shape.Cut(along[from], along[to]).Simplified(), false
			}
			if h.line.Length() > 1 {
				hops = append(hops, h)
			}
		}
		from = to
	}
	return hops
}

// addStretches gives a hop's route a stretch for each leg of it. others is how many other ways the route has between the same stops.
func (s *schedule) addStretches(h hop, others int) {
	route, from, to := s.routes[h.route], s.stops[h.from].name, s.stops[h.to].name
	legs := h.line.Legs(corridorWidth / 2)
	for i, leg := range legs {
		stretch := streets.Stretch{
			ID:   fmt.Sprintf("%v-%s-%s-%s-%06x", route.Class, streets.Slug(route.Name, "route"), streets.Slug(from, "stop"), streets.Slug(to, "stop"), xxhash.Sum64String(h.key())>>40),
			Name: fmt.Sprintf("%s%d: %s to %s", route.Title(route.Class.String()), h.number, from, to),
			Line: leg, Corridor: streets.Corridor{Parts: []streets.Line{leg}, WidthM: corridorWidth},
		}
		if others > 0 {
			stretch.Name += fmt.Sprintf(", way %d", others+1)
		}
		if len(legs) > 1 {
			stretch.Name += fmt.Sprintf(", part %d of %d", i+1, len(legs))
		}
		if others+i > 0 {
			stretch.ID = idByLine(stretch)
		}
		if h.straight {
			route.Straight = append(route.Straight, stretch.ID)
		}
		// Two ways can have a leg in common.
		if others == 0 || !slices.ContainsFunc(route.Stretches, func(o streets.Stretch) bool { return stopsOf(o.ID) == stopsOf(stretch.ID) && o.Line.Follows(leg) }) {
			route.Stretches = append(route.Stretches, stretch)
		}
	}
}

// stopsOf is the part of a stretch's id that stands for its route and its stops. The first stretch between them has no more.
func stopsOf(id string) string {
	stops, _, _ := strings.Cut(id, ".")
	return stops
}

func idByLine(s streets.Stretch) string {
	return fmt.Sprintf("%s.%06x", stopsOf(s.ID), xxhash.Sum64(fmt.Append(nil, s.Line))>>40)
}

// KeepNew takes out of some routes the stretches that have been registered, whose lines are given by their ids, and gives the rest ids that are free.
// It returns how many it took out, and the ids of the earlier stretches between the same stops whose way no trip takes any more.
//
// Lines are compared, and not ids, so that a stretch keeps its history when a new schedule draws it slightly differently.
func KeepNew(routes []Route, registered map[string]streets.Line) (known int, outdated []string) {
	earlier := map[string][]string{}
	for id := range registered {
		earlier[stopsOf(id)] = append(earlier[stopsOf(id)], id)
	}
	followed := map[string]bool{} // has an entry for each that is between the stops of some stretch
	for r, route := range routes {
		routes[r].Stretches = nil
		for _, s := range route.Stretches {
			isKnown := false
			for _, id := range earlier[stopsOf(s.ID)] {
				follows := registered[id].Follows(s.Line) || slices.Contains(route.Straight, s.ID) // which says nothing of the way
				followed[id], isKnown = followed[id] || follows, isKnown || follows
			}
			if isKnown {
				known++
				continue
			} else if registered[s.ID] != nil {
				s.ID, s.Name = idByLine(s), s.Name+", new way"
			}
			routes[r].Stretches = append(routes[r].Stretches, s)
		}
	}
	maps.DeleteFunc(followed, func(_ string, still bool) bool { return still })
	return known, slices.Sorted(maps.Keys(followed))
}

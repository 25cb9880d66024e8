package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/roads/travel"
)

// shownVertexBytes is the memory of a vertex in a reply, as numbers and as text.
const shownVertexBytes = 64

// RouteChoice is the part of a URL that names a route on a query's network.
type RouteChoice struct {
	Named
	Segments    []string `query:"segments" minItems:"1" doc:"Their ids in the order of travel, with commas between them. The URL and the headers must fit in 16 KiB together. Give these, or an origin and a destination."`
	Origin      string   `query:"origin" doc:"A longitude and latitude such as 24.95,60.17; a junction such as Main Street & Quay; a street, for its nearest junction; or a segment's id."`
	Via         []string `query:"via,explode" doc:"At most 20 places of that kind which it passes, in order."`
	Destination string   `query:"destination" doc:"Like origin."`
}

type routeKey struct {
	travel.Roads
	ends string
}

func (in *RouteChoice) check() error {
	switch byEnds := in.Origin != "" || in.Destination != "" || len(in.Via) > 0; {
	case byEnds == (len(in.Segments) > 0) || byEnds && (in.Origin == "" || in.Destination == ""):
		return invalid("query.segments", "give either segments, or an origin and a destination")
	case len(in.Via) > 20:
		return invalid("query.via", "a route may pass at most 20 places")
	case len(slices.Compact(slices.Sorted(slices.Values(in.Segments)))) < len(in.Segments):
		return invalid("query.segments", "a segment comes twice")
	}
	return nil
}

// routeOn returns the route on one version of a map.
func (h *travelHandlers) routeOn(ctx context.Context, in *RouteChoice, q *gateway.Query, m *gateway.Map) (route travel.Route, err error) {
	if err := in.check(); err != nil {
		return nil, err
	}
	on := q.RoadsOf(m)
	for _, id := range in.Segments {
		s, found := m.Find(id)
		if !found {
			return nil, unknownSegment("query.segments", id)
		}
		route = append(route, on.WholeLeg(s))
	}
	if len(route) > 0 {
		return route, nil
	}
	key := routeKey{on, fmt.Sprintf("%q %q %q", in.Origin, in.Via, in.Destination)}
	if found, kept := h.routes.get(key); kept {
		return found, nil
	}
	access.PrincipalOf(ctx).RunExpensive(func() { route, err = in.between(meterFor(ctx, "query.destination", "finding the route"), on) })
	if err == nil {
		h.routes.put(key, route)
	}
	return route, err
}

func (in *RouteChoice) between(meter *workMeter, on travel.Roads) (travel.Route, error) {
	var ends []travel.End
	fields := slices.Concat([]string{"query.origin"}, slices.Repeat([]string{"query.via"}, len(in.Via)), []string{"query.destination"})
	for i, text := range slices.Concat([]string{in.Origin}, in.Via, []string{in.Destination}) {
		end, err := travel.FindEnd(meter.take, on.Map, text, i == 0)
		if err != nil {
			return nil, cmp.Or(meter.err, refuse(http.StatusNotFound, fields[i], "%v", err))
		}
		ends = append(ends, end)
	}
	route, err := on.Route(meter.take, ends...)
	if err != nil {
		return nil, cmp.Or(meter.err, refuse(http.StatusNotFound, "query.destination", "%v", err))
	}
	return route, nil
}

func (h *travelHandlers) describe(ctx context.Context, in *RouteChoice) (*reply[api.Route], error) {
	n, _, err := h.backend.network(ctx, in.ID)
	if err != nil {
		return nil, err
	}
	route, err := h.routeOn(ctx, in, n.Query, cmp.Or(n.NextMap, n.Map))
	if err == nil {
		err = meterFor(ctx, "query.destination", "the route's line").take(shownVertexBytes * route.Vertices())
	}
	if err != nil {
		return nil, err
	}
	return &reply[api.Route]{route.Describe()}, nil
}

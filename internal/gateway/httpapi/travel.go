package httpapi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/wallclock"
	"github.com/gridline/gridline/internal/platform/access"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/roads/travel"
)

// travelHandlers find routes, and estimate their travel times from the answers of segments.
type travelHandlers struct {
	backend *backend
	history *historyHandlers
	routes  recent[routeKey, travel.Route] // A page asks for the same one every few seconds, and a long one takes a second to find.
}

func (h *travelHandlers) register(rs *routes) {
	notFound := []int{http.StatusNotFound}
	register(rs, operation{
		route: "GET /v1/queries/{id}/route", right: Read, compress: true, id: "route", summary: "Find the route between two ends",
		details: "It is the quickest at the limits, whatever the traffic. The map has no turn restrictions. " +
			"Streets meet where they share a vertex. Where a name fits several places, the nearest is taken. A route may have 2,000 segments.", refusals: notFound,
	}, h.describe)
	register(rs, operation{
		route: "GET /v1/queries/{id}/travel-time", right: Read, compress: true, id: "travel-time", summary: "Estimate a route's travel time",
		details: "It is that of the newest window. With from_ms and to_ms the reply is a list, which has one for each step of history that days and hours choose. " +
			"Its steps times its segments may be ten million.",
		refusals: notFound, replies: map[string]*huma.Response{"200": content[api.TravelTime](rs, "OK", "application/json")},
	}, h.estimate)
	register(rs, operation{
		route: "GET /v1/queries/{id}/reliability", right: Read, id: "reliability", summary: "Estimate how a route's travel time varies",
		details: "It goes by the whole quarter hours of a period of at most 400 days.", refusals: notFound,
	}, h.reliability)
}

// LocalHours is the part of a URL that chooses a period by the local clock.
type LocalHours struct {
	Days  string `query:"days" maxLength:"100" doc:"Only these days, such as mon,tue or mon-fri."`
	Hours string `query:"hours" maxLength:"100" doc:"Only these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."`
	TZ    string `query:"tz" maxLength:"100" doc:"The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none."`
}

// request returns a request for the whole steps that lie between two times.
func (s LocalHours) request(id string, fromMS, toMS, stepS int64) (*historyRequest, error) {
	const longestMS = 400 * 24 * 3600 * 1000
	stepMS := 1000 * stepS
	fromMS, toMS = (fromMS+stepMS-1)/stepMS*stepMS, toMS/stepMS*stepMS
	if toMS <= fromMS || toMS-fromMS > longestMS {
		return nil, invalid("query.to_ms", "the period must have a whole step of %d s, and at most 400 days", stepS)
	}
	return (&Bins{FromMS: fromMS, ToMS: toMS, Steps: Steps{StepS: stepS, Days: s.Days, Hours: s.Hours, TZ: s.TZ}}).request([]string{id}, "path.id", Output{}), nil
}

// network returns a query that gives travel times and bottlenecks, once its map is loaded, and the cluster's time.
func (b *backend) network(ctx context.Context, id string) (_ *gateway.Network, nowMS int64, _ error) {
	if err := b.requireQueries(ctx, "path.id", id); err != nil {
		return nil, 0, err
	}
	_, loading := b.mapsOf(ctx, []string{id})
	now, err := b.catalogue()
	switch i := slices.IndexFunc(now.networks, func(n *gateway.Network) bool { return n.Query.ID == id }); {
	case err != nil:
		return nil, 0, err
	case i < 0:
		return nil, 0, invalid("path.id", "query %q is on no network, so it has no segments", id)
	case now.networks[i].Query.MinSpeed > 0:
		return nil, 0, invalid("path.id", "query %q leaves out slow readings, so it shows no queues and gives no travel times", id)
	case now.networks[i].Map == nil:
		return nil, 0, cmp.Or[error](loading, huma.Error503ServiceUnavailable("this gateway is still loading the map"))
	default:
		return now.networks[i], now.millis, nil
	}
}

// isCurrent reports whether a network has a newest window that still stands.
func isCurrent(n *gateway.Network, nowMS int64) bool {
	return n.Newest.Query != nil && !isStale(n.Newest.Query, n.Newest.CutoffMS(), nowMS)
}

func (h *travelHandlers) estimate(ctx context.Context, in *struct {
	RouteChoice
	FromMS int64 `query:"from_ms" minimum:"0" maximum:"7258118400000"`
	ToMS   int64 `query:"to_ms" minimum:"0" maximum:"7258118400000"`
	Steps
}) (*huma.StreamResponse, error) {
	var body any
	var err error
	switch ofHistory := in.FromMS != 0 || in.ToMS != 0; {
	case ofHistory && (in.FromMS == 0 || in.ToMS == 0), !ofHistory && in.Steps != Steps{}:
		err = invalid("query.from_ms", "history needs both from_ms and to_ms")
	case ofHistory:
		_, body, err = h.past(ctx, &in.RouteChoice, (&Bins{FromMS: in.FromMS, ToMS: in.ToMS, Steps: in.Steps}).request([]string{in.ID}, "path.id", Output{}), false)
	default:
		body, err = h.newest(ctx, &in.RouteChoice)
	}
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		_ = marshal(ctx.BodyWriter(), body) // it fails only if the client has gone
	}}, nil
}

func (h *travelHandlers) newest(ctx context.Context, in *RouteChoice) (t api.TravelTime, _ error) {
	const apartS = 10
	n, nowMS, err := h.backend.network(ctx, in.ID)
	if err != nil {
		return t, err
	}
	route, err := h.routeOn(ctx, in, n.Query, n.Map)
	if isNotFound(err) && n.NextMap != nil { // A new street has no data until a window is on its map.
		route, err = h.routeOn(ctx, in, n.Query, n.NextMap)
		return route.Time(func(int) travel.Traffic { return travel.Traffic{} }), err
	} else if err != nil {
		return t, err
	}
	earlier, err := inspect(h.backend, func(node.Now) []gateway.Event { return h.backend.Earlier(n, travel.RecentS, apartS) })
	traffic := make([]travel.Traffic, len(route))
	if isCurrent(n, nowMS) {
		access.PrincipalOf(ctx).RunExpensive(func() { traffic = gateway.ReadRoute(route, &n.Newest, earlier) })
	}
	t = route.Time(func(leg int) travel.Traffic { return traffic[leg] })
	if n.Newest.Query != nil {
		t.StartMS, t.EndMS = n.Newest.Start().Millis(), n.Newest.Answer.End.Millis()
	}
	return t, err
}

const (
	// answersAtOnce bounds the memory of a route's history, which is read a part of its period at a time.
	answersAtOnce = 100_000
	// mostRouteAnswers take about a minute. They are a year of quarter hours for 280 segments.
	mostRouteAnswers = 10_000_000
)

// past returns a route, and its travel time in each selected step of the period. A summary may have more steps than a list.
// A step has today's route if the map of its time has that, and otherwise that map's route between the same ends. The last is returned.
func (h *travelHandlers) past(ctx context.Context, in *RouteChoice, r *historyRequest, summary bool) (route travel.Route, times []travel.Step, _ error) {
	n, _, err := h.backend.network(ctx, in.ID)
	if err = cmp.Or(err, in.check()); err != nil {
		return nil, nil, err
	}
	queries, periodOf, err := h.history.prepare(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	if !summary { // The reply has each step, so there may be no more of them than in history's.
		if _, err := periodOf(&r.HistoryRequest); err != nil {
			return nil, nil, err
		}
	}
	q, newest := &queries[0], cmp.Or(n.NextMap, n.Map)
	r.Segments, r.fields.segments = in.Segments, "query.segments"
	var named []gateway.Place // which may belong to older maps
	var lost error
	if len(in.Segments) > 0 {
		named, err = h.history.placesOf(ctx, r, queries)
	} else {
		route, err = h.routeOn(ctx, in, n.Query, newest)
		if isNotFound(err) { // An earlier map may have it.
			lost, err = err, nil
		}
	}
	if err != nil {
		return nil, nil, err
	}
	maps := map[*roads.Map]*gateway.Map{newest.Map: newest} // of the route
	for _, p := range named {
		route, maps[p.Map.Map] = append(route, q.RoadsOf(p.Map).WholeLeg(p.Segment)), p.Map
	}
	times = []travel.Step{}
	today := route
	var ends *RouteChoice
	err = h.history.eachMap(ctx, q, r.HistoryRequest, newest, func(part api.HistoryRequest, m *gateway.Map) (err error) {
		then, hasIt := today.On(q.RoadsOf(m))
		if !hasIt && len(named) == 0 && m != newest {
			access.PrincipalOf(ctx).RunExpensive(func() {
				meter := meterFor(ctx, "query.destination", "finding the route")
				if ends == nil {
					ends, err = in.pinnedTo(meter, today)
				}
				if err == nil {
					then, err = ends.between(meter, q.RoadsOf(m))
				}
			})
		}
		switch {
		case err != nil && !isNotFound(err):
			return err
		case then == nil && route == nil:
			return lost
		case then != nil:
			route, maps = then, map[*roads.Map]*gateway.Map{m.Map: m}
		} // Otherwise this map has no such route, and the steps have no data.
		if r.StepS > 0 && (r.ToMS-r.FromMS)/1000/r.StepS*int64(len(route)) > mostRouteAnswers {
			return invalid("query.from_ms", "the route's %d segments have over %d steps in that period; give a shorter one", len(route), mostRouteAnswers)
		}
		more, err := h.timesOf(ctx, r, q, route, maps, part, periodOf)
		times = append(times, more...)
		return err
	})
	return route, times, err
}

// pinnedTo returns the choice with the points at which its route passes its ends, since on another map a name may stand for another
// street, or for none. Without a route it stays as it is.
func (in *RouteChoice) pinnedTo(meter *workMeter, route travel.Route) (*RouteChoice, error) {
	texts, err := route.Pin(meter.take, slices.Concat([]string{in.Origin}, in.Via, []string{in.Destination}))
	if err != nil {
		return nil, cmp.Or(meter.err, err)
	}
	last := len(texts) - 1
	return &RouteChoice{Origin: texts[0], Via: texts[1:last], Destination: texts[last]}, nil
}

func isNotFound(err error) bool {
	refusal, isRefusal := errors.AsType[huma.StatusError](err)
	return isRefusal && refusal.GetStatus() == http.StatusNotFound
}

// timesOf returns a route's travel time in each selected step of a part of a request's period.
func (h *travelHandlers) timesOf(
	ctx context.Context, r *historyRequest, q *gateway.Query, route travel.Route, maps map[*roads.Map]*gateway.Map,
	whole api.HistoryRequest, periodOf func(*api.HistoryRequest) (*history.Period, error),
) (times []travel.Step, _ error) {
	var places []gateway.Place
	placeOf := make([]int, len(route))
	for i, leg := range route {
		p := gateway.Place{Query: q, Map: maps[leg.Roads.Map], Segment: leg.Segment}
		if !slices.Contains(places, p) { // A route may pass a segment twice.
			places = append(places, p)
		}
		placeOf[i] = slices.Index(places, p)
	}
	for part := range partsOf(whole, min(answersAtOnce/len(places), history.MaxSteps)) {
		period, err := periodOf(&part)
		if err != nil {
			return nil, err
		}
		events, err := h.history.read(ctx, r, places, period, false)
		if err != nil {
			return nil, err
		}
		for step := range period.Steps() {
			if period.Selects(step) {
				t := route.Step(func(leg int) travel.Traffic { return events[placeOf[leg]*period.Steps()+step].Traffic() })
				start, end := period.Span(step)
				t.StartMS, t.EndMS = start.Millis(), end.Millis()
				times = append(times, t)
			}
		}
	}
	return times, nil
}

// partsOf divides a request into parts of at most the given number of steps. A part ends at a midnight in UTC if it can, as the store's files do.
func partsOf(whole api.HistoryRequest, steps int) func(func(api.HistoryRequest) bool) {
	const dayMS = 24 * 3600 * 1000
	return func(yield func(api.HistoryRequest) bool) {
		for part := whole; part.FromMS < whole.ToMS; part.FromMS = part.ToMS {
			if stepMS := 1000 * whole.StepS; stepMS > 0 {
				part.ToMS = min(part.FromMS+stepMS*min(int64(steps), (whole.ToMS-part.FromMS)/stepMS), whole.ToMS)
				if midnight := part.ToMS / dayMS * dayMS; part.ToMS < whole.ToMS && midnight > part.FromMS && (midnight-part.FromMS)%stepMS == 0 {
					part.ToMS = midnight
				}
			}
			if !yield(part) {
				return
			}
		}
	}
}

func (h *travelHandlers) reliability(ctx context.Context, in *struct {
	RouteChoice
	FromMS int64 `query:"from_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	ToMS   int64 `query:"to_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	LocalHours
}) (*reply[api.Reliability], error) {
	r, err := in.request(in.ID, in.FromMS, in.ToMS, travel.QuarterHourS)
	if err != nil {
		return nil, err
	}
	route, times, err := h.past(ctx, &in.RouteChoice, r, true)
	if err != nil {
		return nil, err
	}
	zone, err := wallclock.Zone(r.TZ)
	if err != nil {
		return nil, err
	}
	reliability := route.Reliability(times, zone)
	reliability.StartMS, reliability.EndMS = r.FromMS, r.ToMS
	return &reply[api.Reliability]{reliability}, nil
}

package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/platform/node"
)

// travelHandlers estimate travel times from the answers of segments.
type travelHandlers struct {
	backend *backend
	history *historyHandlers
}

func (h *travelHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/queries/{id}/travel-time", right: Read, compress: true, id: "travel-time", summary: "Estimate the travel time along some segments",
		details:  "It is that of the newest window. With from_ms and to_ms the reply is a list, which has one for each step of history.",
		refusals: []int{http.StatusNotFound}, replies: map[string]*huma.Response{"200": content[api.TravelTime](rs, "OK", "application/json")},
	}, h.estimate)
}

type travelRequest struct {
	Named
	Route  []string `query:"segments" required:"true" minItems:"1" maxItems:"2000" doc:"Their ids in the order of travel, with commas between them."`
	FromMS int64    `query:"from_ms" minimum:"0" maximum:"7258118400000"`
	ToMS   int64    `query:"to_ms" minimum:"0" maximum:"7258118400000"`
	Steps
}

func (h *travelHandlers) estimate(ctx context.Context, in *travelRequest) (*huma.StreamResponse, error) {
	if err := h.backend.requireQueries(ctx, "path.id", in.ID); err != nil {
		return nil, err
	}
	q, err := inspect(h.backend, func(node.Now) *gateway.Query { return h.backend.standingQuery(in.ID) })
	var body any
	switch ofHistory := in.FromMS != 0 || in.ToMS != 0; {
	case err != nil:
	case q == nil || q.Network == "":
		err = invalid("path.id", "query %q is on no network, so it has no segments", in.ID)
	case q.MinSpeed > 0:
		err = invalid("path.id", "query %q leaves out slow readings, so its speeds give no travel time", in.ID)
	case len(slices.Compact(slices.Sorted(slices.Values(in.Route)))) < len(in.Route):
		err = invalid("query.segments", "a segment comes twice")
	case ofHistory && (in.FromMS == 0 || in.ToMS == 0), !ofHistory && in.Steps != Steps{}:
		err = invalid("query.from_ms", "history needs both from_ms and to_ms")
	case ofHistory:
		body, err = h.past(ctx, in)
	default:
		body, err = h.newest(ctx, in)
	}
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		_ = marshal(ctx.BodyWriter(), body) // it fails only if the client has gone
	}}, nil
}

func (h *travelHandlers) newest(ctx context.Context, in *travelRequest) (t api.TravelTime, _ error) {
	if err := h.backend.requireSegments(ctx, "query.segments", []string{in.ID}, in.Route); err != nil {
		return t, err
	}
	search := QuerySearch{Places: Places{QueryIDs: QueryIDs{[]string{in.ID}}, SegmentIDs: SegmentIDs{in.Route}}}
	search.Limit = len(in.Route)
	places, _, err := h.backend.find(ctx, &search, false)
	if err != nil {
		return t, err
	}
	route := make([]found, len(in.Route))
	for i, id := range in.Route {
		at := slices.IndexFunc(places, func(p found) bool { return p.SegmentID() == id })
		if at < 0 {
			return t, refuse(http.StatusNotFound, "query.segments", "segment %q is of a newer map than the newest window has", id)
		}
		route[i] = places[at]
	}
	reader := latestReader{backend: h.backend}
	if err := reader.read(route); err != nil {
		return t, err
	}
	var converter gateway.Converter
	return travelTimeOf(len(route), func(i int) (shown, answer.Flow) {
		return reader.shown(i, &converter), reader.events[i].Answer.Flow
	}), nil
}

func (h *travelHandlers) past(ctx context.Context, in *travelRequest) ([]api.TravelTime, error) {
	r := (&Bins{FromMS: in.FromMS, ToMS: in.ToMS, Steps: in.Steps}).request([]string{in.ID}, "path.id", Output{})
	r.Segments, r.fields.segments = in.Route, "query.segments"
	events, err := h.history.answers(ctx, r)
	if err != nil {
		return nil, err
	}
	var converter gateway.Converter
	times := make([]api.TravelTime, len(events)/len(in.Route))
	for step := range times {
		times[step] = travelTimeOf(len(in.Route), func(i int) (shown, answer.Flow) {
			e := &events[i*len(times)+step]
			return shownPeriod(e, &converter), e.Answer.Flow
		})
	}
	return times, nil
}

// travelTimeOf adds up the segments of a route, whose answers are of one window or step.
func travelTimeOf(segments int, answerOf func(int) (shown, answer.Flow)) (t api.TravelTime) {
	var seconds, withReadings, thin float64
	afterJam := false
	for i := range segments {
		s, flow := answerOf(i)
		metres, limit := s.LengthM(), s.LimitMPS()
		if limit == 0 {
			limit, t.AssumedLimit = lowestLimits[s.Labels().Get("road")], true
		}
		mps, whyNot := s.speedOfTravel(flow, afterJam)
		if whyNot != "" && t.Reason == "" {
			t.Reason, t.Segment = whyNot, s.SegmentID()
		}
		t.LengthM, t.FreeFlowS, afterJam = t.LengthM+metres, t.FreeFlowS+metres/limit, s.jam
		seconds += metres / cmp.Or(mps, limit)
		if a := s.answer; a != nil {
			t.StartMS, t.EndMS = a.StartMS, a.EndMS
			if a.Count > 0 && !a.IsMixed() {
				withReadings += metres
			}
			if a.Thin && !a.IsMixed() {
				thin += metres
			}
			t.Doubt = append(t.Doubt, a.Doubt...)
		}
	}
	slices.Sort(t.Doubt)
	t.Doubt, t.Thin = slices.Compact(t.Doubt), 2*thin > t.LengthM
	t.LengthWithReadings = math.Round(100*withReadings/max(t.LengthM, 0.01)) / 100
	if t.Reason == "" && t.LengthWithReadings < 0.5 {
		t.Reason = api.TravelFewReadings
	} else if t.Reason == "" {
		t.EstimateS = new(inTenths(seconds))
	}
	t.LengthM, t.FreeFlowS = inTenths(t.LengthM), inTenths(t.FreeFlowS)
	return t
}

func inTenths(x float64) float64 { return math.Round(10*x) / 10 }

// speedOfTravel returns a segment's mean by time, or 0 if it has no readings of its own. Or it says why its route has no travel time.
func (s shown) speedOfTravel(flow answer.Flow, afterJam bool) (mps float64, whyNot string) {
	a := s.answer
	switch {
	case a == nil || s.traffic == api.TrafficStale || a.Status == api.Incomplete || a.Status == api.Gap:
		return 0, api.TravelNoData
	case a.IsMixed() || a.Status == api.Withheld:
		return 0, ""
	case a.ReadingsStand(), a.Count == 0 && afterJam: // An empty road behind a queue is more likely closed than free.
		return 0, api.TravelBlocked
	case a.Count == 0:
		return 0, ""
	}
	return s.Query.MeanByTime(a, flow), ""
}

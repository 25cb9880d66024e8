package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// maxAskedSegments bounds the work of one question. For more, a query with backfill_from_ms keeps what it has counted.
const maxAskedSegments = 10_000

// A question is an ask.Question with what its answers are shown with.
type question struct {
	ask.Question
	shown    *gateway.Query
	segments *gateway.Map // nil unless it is about a network
}

// places is how many answers each step has.
func (q *question) places() int {
	if q.Segments == nil {
		return 1
	}
	return len(q.Segments.Chosen)
}

// newQuestion chooses the segments of one that is about a network, from the newest version, and charges the caller's token.
func (h *questionHandlers) newQuestion(ctx context.Context, in api.Question, compiled *view.Query) (q question, _ error) {
	q.Query, q.Partial = compiled, in.Partial
	q.shown = new(gateway.Query{Query: *compiled, Digest: area.Digest(compiled.Area), BBox: area.Bounds(compiled.Area).Degrees()}.Asking(nil, nil))
	if in.Network == "" {
		if len(in.Segments)+len(in.Search)+len(in.BBox) > 0 {
			return q, invalid("body.network", "segments, search and bbox choose among a network's segments, so name one in place of the area")
		}
		return q, h.backend.chargeHistory(ctx, *compiled)
	}
	if !h.backend.archive().On() {
		return q, invalid("body.network", "a question about a network is answered from the archive, and this cluster keeps none; set archive_days in the city file")
	}
	networks, err := h.backend.networks()
	if err != nil {
		return q, err
	}
	network := networks[in.Network]
	if len(network.Versions) == 0 || network.Deleted {
		return q, refuse(http.StatusUnprocessableEntity, "body.network", "there is no network %q", in.Network)
	}
	choice, err := choiceOf("body.", in.BBox, in.Search)
	if err == nil {
		q.segments, err = h.history.mapOf(ctx, network.Newest().Version)
	}
	if err != nil {
		return q, err
	}
	if i := slices.IndexFunc(in.Segments, func(id string) bool { _, found := q.segments.Find(id); return !found }); i >= 0 {
		return q, invalid("body.segments", "network %q has no segment %q", in.Network, in.Segments[i])
	}
	choice.IDs = in.Segments
	q.shown.SetLabels(nil)
	chosen := choice.Among(q.shown, q.segments)
	if len(chosen) == 0 || len(chosen) > maxAskedSegments {
		return q, invalid("body.segments", "%d segments are chosen, and a question takes from 1 to %d; choose them by segments, search or bbox", len(chosen), maxAskedSegments)
	}
	q.Segments = &ask.Segments{Map: q.segments.Map, Chosen: chosen}
	box, charged := q.segments.Bounds(chosen[0]), *compiled
	for _, s := range chosen {
		box = box.Union(q.segments.Bounds(s))
	}
	charged.Area = area.Area{{[]grid.Point{box.Min, box.Max}}} // Only its bounds count.
	return q, h.backend.chargeHistory(ctx, charged)
}

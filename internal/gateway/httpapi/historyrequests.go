package httpapi

import (
	"context"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// Bins is an api.HistoryRequest without its queries, as the parameters of a URL.
type Bins struct {
	FromMS     int64     `query:"from_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	ToMS       int64     `query:"to_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	StepS      int64     `query:"step_s" minimum:"1" maximum:"7258118400" doc:"By default there is one answer for the whole span."`
	GroupBy    string    `query:"group_by" enum:"hour,weekday_hour" doc:"In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."`
	Days       string    `query:"days" maxLength:"100" doc:"Only the bins that start on these days, such as mon,tue or mon-fri."`
	Hours      string    `query:"hours" maxLength:"100" doc:"Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."`
	TZ         string    `query:"tz" maxLength:"100" doc:"The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none."`
	Partial    bool      `query:"partial" doc:"Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete."`
	Quantiles  []float64 `query:"quantile,explode" maxItems:"128" doc:"By default the query's own."`
	Thresholds []float64 `query:"threshold_mps,explode" maxItems:"128" doc:"By default the query's own."`
}

func (in *Bins) of(ids []string, generation uint64) *api.HistoryRequest {
	return &api.HistoryRequest{
		Queries: ids, Generation: generation, FromMS: in.FromMS, ToMS: in.ToMS, StepS: in.StepS, GroupBy: in.GroupBy,
		Days: in.Days, Hours: in.Hours, TZ: in.TZ, Partial: in.Partial, Quantiles: in.Quantiles, ThresholdsMPS: in.Thresholds,
	}
}

func (h *historyHandlers) getHistory(ctx context.Context, in *struct {
	Named
	Generation uint64 `query:"generation" doc:"Which of the queries that have had this id. By default the one that exists now."`
	Bins
	Output
}) (*huma.StreamResponse, error) {
	return h.answer(ctx, in.of([]string{in.ID}, in.Generation), fieldNames{"query.", "path.id", "query.quantile", "query.threshold_mps"}, in.Output)
}

func (h *historyHandlers) findHistory(ctx context.Context, in *struct {
	Search
	Page
	Bins
	Output
}) (*huma.StreamResponse, error) {
	_ = h.backend.catchUp(ctx) // without a leader, those that this gateway knows are found
	in.keepsHistory = true
	queries, _, err := h.backend.find(&querySearch{Search: in.Search, Page: in.Page})
	if err != nil {
		return nil, err
	} else if len(queries) == 0 { // in a request, that would mean all
		return historyEvents{}.reply(in.Output, "")
	}
	ids := make([]string, len(queries))
	for i, q := range queries {
		ids[i] = q.ID
	}
	return h.answer(ctx, in.of(ids, 0), fieldNames{"query.", "query.search", "query.quantile", "query.threshold_mps"}, in.Output)
}

func (h *historyHandlers) postHistory(ctx context.Context, in *struct {
	Output
	Body api.HistoryRequest
}) (*huma.StreamResponse, error) {
	return h.answer(ctx, &in.Body, fieldNames{"body.", "body.queries", "body.quantiles", "body.thresholds_mps"}, in.Output)
}

func (events historyEvents) reply(format Output, groupBy string) (*huma.StreamResponse, error) {
	if !format.wantsGeoJSON() {
		return &huma.StreamResponse{Body: func(ctx huma.Context) {
			ctx.SetHeader("Content-Type", "application/json")
			_ = marshal(ctx.BodyWriter(), events) // it fails only if the client has gone
		}}, nil
	}
	var converter converter
	features := featureWriter{groupBy: groupBy}
	return asGeoJSON(streamItems(featureCollection(len(events)), events, func(out *listWriter, e gateway.Event) error {
		a := converter.answer(&e)
		return features.write(out, shown{e.Query, a, judge(e.Query, a, e.Answer.Flow, wholePeriod)})
	}))
}

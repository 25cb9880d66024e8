package httpapi

import (
	"cmp"
	"context"
	"math"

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
	return h.answer(ctx, in.of([]string{in.ID}, in.Generation), fieldNames{"query.", "path.id", "query.quantile", "query.threshold_mps"}, in.Output, nil)
}

func (h *historyHandlers) findHistory(ctx context.Context, in *struct {
	Places
	Page
	Bins
	RankOrder
	Output
}) (*huma.StreamResponse, error) {
	ranked, err := in.ranking(in.Limit, in.Page)
	if err != nil {
		return nil, err
	}
	if ranked != nil {
		in.Limit = math.MaxInt // it is the ranking's
	}
	_ = h.backend.catchUp(ctx) // without a leader, those that this gateway knows are found
	in.keepsHistory = true
	queries, _, err := h.backend.find(ctx, &QuerySearch{Places: in.Places, Page: in.Page}, true)
	if err != nil {
		return nil, err
	} else if len(queries) == 0 { // in a request, that would mean all
		return historyEvents{}.reply(ctx, in.Output, "", ranked)
	}
	ids := make([]string, len(queries))
	for i, q := range queries {
		ids[i] = q.Query.ID
	}
	return h.answer(ctx, in.of(ids, 0), fieldNames{"query.", "query.search", "query.quantile", "query.threshold_mps"}, in.Output, ranked)
}

func (h *historyHandlers) postHistory(ctx context.Context, in *struct {
	RankOrder
	Limit int `query:"limit" minimum:"1" doc:"With an order: how many to give."`
	Output
	Body api.HistoryRequest
}) (*huma.StreamResponse, error) {
	ranked, err := in.ranking(cmp.Or(in.Limit, math.MaxInt), Page{})
	if err != nil {
		return nil, err
	}
	return h.answer(ctx, &in.Body, fieldNames{"body.", "body.queries", "body.quantiles", "body.thresholds_mps"}, in.Output, ranked)
}

// RankOrder is the part of a URL that asks for history as a ranking.
type RankOrder struct {
	Order string `query:"order" enum:"delay,share_of_limit" doc:"Rank the queries over the whole period, as GET /v1/latest does for now. The limit is then by default 100, and at most 10,000."`
}

// ranking returns an empty ranking, or nil if none is asked for.
func (in RankOrder) ranking(limit int, page Page) (*ranking, error) {
	if in.Order == "" {
		return nil, nil
	}
	return newRanking(in.Order, limit, page)
}

// reply gives the answers in their order, or else in a ranking.
func (events historyEvents) reply(ctx context.Context, format Output, groupBy string, ranked *ranking) (*huma.StreamResponse, error) {
	var scratch gateway.Converter
	switch {
	case ranked != nil:
		for i := range events {
			ranked.add(shownPeriod(&events[i], new(gateway.Converter)))
		}
		return ranked.reply(ctx, format)
	case format.wantsGeoJSON():
		features := featureWriter{groupBy: groupBy}
		return asGeoJSON(streamItems(featureCollection(len(events)), events, func(out *listWriter, e gateway.Event) error {
			return features.write(out, shownPeriod(&e, &scratch))
		}))
	case format.Verdicts:
		var text []byte
		return streamItems(api.History{Answers: []api.Answer{}}, events, func(out *listWriter, e gateway.Event) error {
			text = shownPeriod(&e, &scratch).addTo(e.AppendJSON(text[:0]))
			return out.add(text)
		})
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		_ = marshal(ctx.BodyWriter(), events) // it fails only if the client has gone
	}}, nil
}

// shownPeriod judges an answer from history.
func shownPeriod(e *gateway.Event, c *gateway.Converter) shown {
	a := c.Answer(e)
	return shown{e.Place(), a, judge(e, a)}
}

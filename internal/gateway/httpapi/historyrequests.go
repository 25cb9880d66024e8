package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// Bins is an api.HistoryRequest without its queries, as the parameters of a URL.
type Bins struct {
	FromMS int64 `query:"from_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	ToMS   int64 `query:"to_ms" required:"true" minimum:"0" maximum:"7258118400000"`
	Steps
	Quantiles  []float64 `query:"quantile,explode" maxItems:"128" doc:"By default the query's own."`
	Thresholds []float64 `query:"threshold_mps,explode" maxItems:"128" doc:"By default the query's own."`
}

// Steps say which bins of a span count, and how they are grouped.
type Steps struct {
	StepS   int64  `query:"step_s" minimum:"1" maximum:"7258118400" doc:"By default there is one answer for the whole span."`
	GroupBy string `query:"group_by" enum:"hour,weekday_hour" doc:"In place of steps: an answer for each of the 24 hours of the day, or of the 168 of the week from Monday 0:00."`
	Days    string `query:"days" maxLength:"100" doc:"Only the bins that start on these days, such as mon,tue or mon-fri."`
	Hours   string `query:"hours" maxLength:"100" doc:"Only the bins that start in these hours: 7-10 is from 7:00 to before 10:00, and 20-6 wraps."`
	TZ      string `query:"tz" maxLength:"100" doc:"The IANA name of the zone of the days and hours. By default the city's, or UTC if it has none."`
	Partial bool   `query:"partial" doc:"Answer from the bins that are there. A missing one then counts 0 in observed. A step that has none is still incomplete."`
}

// request is for the queries that some field of the URL names.
func (in *Bins) request(ids []string, field string, format Output) *historyRequest {
	fields := fieldNames{"query.", field, "query.segment", "query.quantile", "query.threshold_mps"}
	return &historyRequest{fields: fields, format: format, HistoryRequest: api.HistoryRequest{
		Queries: ids, FromMS: in.FromMS, ToMS: in.ToMS, StepS: in.StepS, GroupBy: in.GroupBy,
		Days: in.Days, Hours: in.Hours, TZ: in.TZ, Partial: in.Partial, Quantiles: in.Quantiles, ThresholdsMPS: in.Thresholds,
	}}
}

func (h *historyHandlers) getHistory(ctx context.Context, in *struct {
	Named
	Generation uint64 `query:"generation" doc:"Which of the queries that have had this id. By default the one that exists now."`
	SegmentChoice
	Bins
	Output
}) (*huma.StreamResponse, error) {
	r := in.request([]string{in.ID}, "path.id", in.Output)
	r.Generation, r.Segments, r.Selector = in.Generation, in.Segments, in.Selector
	var err error
	if r.choice, err = choiceOf("query.", in.BBox, in.Search); err != nil {
		return nil, err
	}
	if (len(in.BBox) > 0 || in.Search != "") && !h.backend.namesNetwork(r.Queries, true) {
		return nil, invalid("path.id", "query %q is on no network, so it has no segments to choose from", in.ID)
	}
	return h.answer(ctx, r)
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
		in.Limit = math.MaxInt // the limit applies to the ranking, not to the search
	}
	_ = h.backend.catchUp(ctx) // without a leader, the queries that this gateway knows are searched
	in.keepsHistory = true
	places, _, err := h.backend.find(ctx, &QuerySearch{Places: in.Places, Page: in.Page}, false)
	if err != nil {
		return nil, err
	} else if len(places) == 0 { // in a request, that would mean all
		return historyEvents{}.reply(ctx, in.Output, "", ranked)
	}
	r := in.request(nil, "query.search", in.Output)
	r.ranked, r.found = ranked, map[string][]gateway.Place{}
	for i, p := range places {
		if i == 0 || p.Query != places[i-1].Query {
			r.Queries = append(r.Queries, p.Query.ID)
		}
		if p.Map != nil {
			r.found[p.Query.ID] = append(r.found[p.Query.ID], p.Place)
		} else if p.Query.Network != "" {
			return nil, fmt.Errorf("this gateway has not loaded the map of network %q", p.Query.Network)
		}
	}
	return h.answer(ctx, r)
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
	fields := fieldNames{"body.", "body.queries", "body.segments", "body.quantiles", "body.thresholds_mps"}
	return h.answer(ctx, &historyRequest{HistoryRequest: in.Body, fields: fields, format: in.Output, ranked: ranked})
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
		events.rank(ranked)
		return ranked.reply(ctx, format)
	case format.wantsGeoJSON():
		features := featureWriter{ofHistory: true, groupBy: groupBy}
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

func (events historyEvents) rank(r *ranking) {
	c := new(gateway.Converter)
	for i := range events {
		s := shownPeriod(&events[i], c)
		r.add(s)
		if s.ranked { // It may be kept.
			c = new(gateway.Converter)
		}
	}
}

// shownPeriod judges an answer from history.
func shownPeriod(e *gateway.Event, c *gateway.Converter) shown {
	a := c.Answer(e)
	return shown{e.Place(), a, judge(e, a)}
}

package httpapi

import (
	"context"
	"math"
	"runtime"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/node"
)

// A latestReader reads the newest answers of one chunk of queries after another.
type latestReader struct {
	backend *backend
	queries []*gateway.Query
	keys    []uint64
	events  []gateway.Event // one for each query; its Query is nil if there is no answer
	firstMS int64           // when the cluster began
	nowMS   int64
}

func (r *latestReader) read(queries []*gateway.Query) error {
	r.queries, r.keys = queries, r.keys[:0]
	for _, q := range queries { // these cache misses need no lock
		r.keys = append(r.keys, q.Key)
	}
	if cap(r.events) < len(queries) {
		r.events = make([]gateway.Event, len(queries))
	}
	r.events = r.events[:len(queries)]
	defer runtime.Gosched() // or a goroutine that waits for the lock may not run before this one has taken it again
	return r.backend.do(func(now node.Now) error {
		r.firstMS, r.nowMS = r.backend.View().Cluster.First.Millis(), r.backend.Millis(now)
		r.backend.ReadLatestOf(queries, r.keys, r.events)
		return nil
	})
}

// shown judges one of the answers that were read.
func (r *latestReader) shown(i int, c *converter) shown {
	e := &r.events[i]
	if e.Query == nil {
		return shown{query: r.queries[i], verdict: verdict{traffic: noData}}
	}
	a := c.answer(e)
	return shown{e.Query, a, judgeLatest(e.Query, a, e.Answer.Flow, r.firstMS, r.nowMS)}
}

type latestSearch struct {
	Search
	Page
	Order string `query:"order" enum:"id,size,share_of_limit" doc:"As for GET /v1/queries, or by share_of_limit: the worst jams first, by default 100 and at most 10,000."`
	Output
}

func (h *findHandlers) listLatest(ctx context.Context, in *latestSearch) (*huma.StreamResponse, error) {
	if in.Order == "share_of_limit" {
		return h.listWorst(ctx, in)
	}
	queries, total, err := h.backend.find(&querySearch{in.Search, in.Page, in.Order})
	if err != nil {
		return nil, err
	}
	reader := latestReader{backend: h.backend}
	if in.wantsGeoJSON() {
		var converter converter
		var features featureWriter
		return asGeoJSON(streamList(ctx, featureCollection(total), queries, func(out *listWriter, some []*gateway.Query) error {
			err := reader.read(some)
			for i := 0; err == nil && i < len(some); i++ {
				err = features.write(out, reader.shown(i, &converter))
			}
			return err
		}))
	}
	var text []byte
	return streamList(ctx, api.LatestAnswers{Answers: []api.Answer{}, Total: total}, queries, func(out *listWriter, some []*gateway.Query) error {
		err := reader.read(some)
		for i := 0; err == nil && i < len(some); i++ {
			if e := &reader.events[i]; e.Query != nil {
				text = e.AppendJSON(text[:0])
				err = out.add(text)
			}
		}
		return err
	})
}

func (h *findHandlers) listWorst(ctx context.Context, in *latestSearch) (*huma.StreamResponse, error) {
	limit := in.Limit
	switch {
	case in.After != "":
		return nil, invalid("query.after", "a ranking has no pages")
	case limit == math.MaxInt:
		limit = defaultRanked
	case limit > maxRanked:
		return nil, invalid("query.limit", "a ranking has at most %d", maxRanked)
	}
	worst, total, err := h.ranker.worst(&in.Search, limit)
	if err != nil {
		return nil, err
	}
	queries, ranks := make([]*gateway.Query, len(worst)), make([]api.Rank, len(worst))
	for i := range worst {
		queries[i], ranks[i] = worst[i].query, worst[i].rank()
	}
	if err := reserveList(ctx, queries, func(q *gateway.Query) int { return len(q.Request) + figureBytes(q) }); err != nil {
		return nil, err
	}
	if in.wantsGeoJSON() {
		return asGeoJSON(streamItems(featureCollection(total), worst, new(featureWriter).write))
	}
	frame := api.LatestAnswers{Answers: []api.Answer{}, Ranking: ranks, Total: total}
	return streamItems(frame, worst, func(out *listWriter, s shown) error { return out.marshal(s.answer) })
}

package httpapi

import (
	"context"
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
		r.nowMS = r.backend.Millis(now)
		r.backend.ReadLatestOf(queries, r.keys, r.events)
		return nil
	})
}

// shown judges one of the answers that were read.
func (r *latestReader) shown(i int, c *gateway.Converter) shown {
	e := &r.events[i]
	if e.Query == nil {
		return shown{query: r.queries[i], verdict: verdict{traffic: api.TrafficNoData}}
	}
	a := c.Answer(e)
	return shown{e.Query, a, judgeLatest(e, a, r.nowMS)}
}

type latestSearch struct {
	Search
	Page
	Order string `query:"order" enum:"id,size,delay,share_of_limit" doc:"As for GET /v1/queries. Or a ranking, by default of 100 and at most of 10,000: the greatest delay first, or standstills and then the least share of the limit."`
	Output
}

func (h *findHandlers) listLatest(ctx context.Context, in *latestSearch) (*huma.StreamResponse, error) {
	if in.Order == api.ByDelay || in.Order == api.ByShareOfLimit {
		return h.listWorst(ctx, in)
	}
	queries, total, err := h.backend.find(&querySearch{in.Search, in.Page, in.Order})
	if err != nil {
		return nil, err
	}
	reader := latestReader{backend: h.backend}
	var converter gateway.Converter
	if in.wantsGeoJSON() {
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
				if in.Verdicts {
					text = reader.shown(i, &converter).addTo(text)
				}
				err = out.add(text)
			}
		}
		return err
	})
}

func (h *findHandlers) listWorst(ctx context.Context, in *latestSearch) (*huma.StreamResponse, error) {
	r, err := newRanking(in.Order, in.Limit, in.Page)
	if err != nil {
		return nil, err
	}
	if err := h.ranker.fill(r, &in.Search); err != nil {
		return nil, err
	}
	return r.reply(ctx, in.Output)
}

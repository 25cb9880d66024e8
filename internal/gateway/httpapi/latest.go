package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"runtime"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/node"
)

// A latestReader reads the newest answer of each place (a query, or a segment of a network), a chunk of places at a time.
type latestReader struct {
	backend *backend
	places  []found
	events  []gateway.Event // one for each place; its Query is nil if there is no answer
	nowMS   int64

	queries []*gateway.Query
	keys    []uint64
	rows    gateway.RowReader
	order   []int
}

func (r *latestReader) read(places []found) error {
	r.places, r.queries, r.keys, r.order = places, r.queries[:0], r.keys[:0], r.order[:0]
	for i, p := range places { // The cache misses of this loop are taken before the lock.
		r.queries, r.keys = append(r.queries, p.Query), append(r.keys, p.Query.Key)
		if p.Map != nil {
			r.order = append(r.order, i)
		}
	}
	if cap(r.events) < len(places) {
		r.events = make([]gateway.Event, len(places))
	}
	r.events = r.events[:len(places)]
	if len(r.order) < len(places) || r.nowMS == 0 {
		if err := r.readQueries(); err != nil {
			return err
		}
	}
	slices.SortFunc(r.order, func(i, j int) int { return places[i].Compare(places[j].Place) })
	for _, i := range r.order { // Each segment is read from the window with which it was found.
		if newest := &places[i].network.Newest; newest.Query != nil {
			r.rows.Read(newest, places[i].Segment, &r.events[i])
		} else {
			r.events[i].Query = nil
		}
	}
	for i := range r.events {
		if e := &r.events[i]; e.Table != nil && e.Gap == "" { // A whole table, not a row: the query was found before its map was loaded.
			e.Query = nil
		}
	}
	return nil
}

func (r *latestReader) readQueries() error {
	defer runtime.Gosched() // or a goroutine that waits for the lock may not run before this one has taken it again
	return r.backend.do(func(now node.Now) error {
		r.nowMS = r.backend.Millis(now)
		r.backend.ReadLatestOf(r.queries, r.keys, r.events)
		return nil
	})
}

// shown returns the i-th answer that was read, with its verdict on the traffic.
func (r *latestReader) shown(i int, c *gateway.Converter) shown {
	e := &r.events[i]
	if e.Query == nil {
		return shown{Place: r.places[i].Place, verdict: verdict{traffic: api.TrafficNoData}}
	}
	a := c.Answer(e)
	return shown{e.Place(), a, judgeLatest(e, a, r.nowMS)}
}

type latestSearch struct {
	Places
	Page
	Order string `query:"order" enum:"id,size,delay,share_of_limit" doc:"As for GET /v1/queries. Or a ranking, by default of 100 and at most of 10,000: the greatest delay first, or standstills and then the least share of the limit."`
	Output
}

func (h *findHandlers) listLatest(ctx context.Context, in *latestSearch) (*huma.StreamResponse, error) {
	if in.Order == api.ByDelay || in.Order == api.ByShareOfLimit {
		return h.listWorst(ctx, in)
	}
	places, total, err := h.backend.find(ctx, &QuerySearch{in.Places, in.Page, in.Order}, false)
	if err != nil {
		return nil, err
	}
	reader := latestReader{backend: h.backend}
	var converter gateway.Converter
	if in.wantsGeoJSON() {
		var features featureWriter
		return asGeoJSON(streamList(ctx, featureCollection(total), places, func(out *listWriter, some []found) error {
			err := reader.read(some)
			for i := 0; err == nil && i < len(some); i++ {
				err = features.write(out, reader.shown(i, &converter))
			}
			return err
		}))
	}
	var text []byte
	return streamList(ctx, api.LatestAnswers{Answers: []api.Answer{}, Total: total}, places, func(out *listWriter, some []found) error {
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
	if err := h.backend.checkPlaces(ctx, &in.Places); err != nil {
		return nil, err
	}
	if err := h.ranker.fill(r, &in.Places); err != nil {
		return nil, err
	}
	return r.reply(ctx, in.Output)
}

// latest serves one query's newest answer. For a query on a network it serves the answer of the one segment
// that the request names, or else a list for all the segments that the request selects.
func (h *findHandlers) latest(ctx context.Context, in *struct {
	Named
	SegmentIDs
	Search
}) (*huma.StreamResponse, error) {
	if err := h.backend.requireQueries(ctx, "path.id", in.ID); err != nil {
		return nil, err
	}
	places := Places{QueryIDs{[]string{in.ID}}, in.SegmentIDs, in.Search}
	q, err := inspect(h.backend, func(node.Now) *gateway.Query { return h.backend.standingQuery(in.ID) })
	one := []found{{Place: gateway.Place{Query: q}}}
	switch {
	case q == nil:
		return nil, cmp.Or(err, unknownQuery("path.id", in.ID))
	case q.Network == "" && (len(in.Segments) > 0 || in.narrows()):
		return nil, invalid("path.id", "query %q is on no network, so it has no segments to choose from", in.ID)
	case q.Network != "" && len(in.Segments) != 1:
		return h.listLatest(ctx, &latestSearch{Places: places})
	case q.Network != "":
		if one, _, err = h.backend.find(ctx, &QuerySearch{Places: places}, false); err != nil {
			return nil, err
		}
	}
	reader := latestReader{backend: h.backend}
	if err := reader.read(one); err != nil {
		return nil, err
	}
	if len(one) == 0 || reader.events[0].Query == nil {
		return nil, refuse(http.StatusNotFound, "path.id", "query %q has no answer yet", in.ID)
	}
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		ctx.SetHeader("Content-Type", "application/json")
		_ = marshal(ctx.BodyWriter(), answerOf(&reader.events[0])) // it fails only if the client has gone
	}}, nil
}

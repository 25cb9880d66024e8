package httpapi

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/streets"
)

// findHandlers list what is in a box or has a name, so that a map need load only what it shows.
//
// They have no index: they scan every box, without the node's lock.
type findHandlers struct {
	backend *backend
	streets *streets.Map
}

func (h *findHandlers) register(rs *routes) {
	register(rs, operation{route: "GET /v1/queries", right: Read, compress: true, id: "list-queries", summary: "List the queries"}, h.listQueries)
	register(rs, operation{
		route: "GET /v1/latest", right: Read, compress: true, id: "list-latest", summary: "Show the newest answers of many queries",
		details: "The queries are those that GET /v1/queries lists for the same parameters. One that has no answer yet is left out.",
	}, h.listLatest)
	register(rs, operation{
		route: "GET /v1/streets", right: Read, compress: true, id: "list-streets", summary: "List the streets, as GeoJSON",
		details: "There are none unless the gateway was given a streets file.",
	}, h.listStreets)
	register(rs, operation{
		route: "POST /v1/streets/fit", right: Manage, id: "fit-roads", summary: "Make corridors that keep the streets beside them out",
		details: "It registers nothing. A road with no other beside it comes back as it is.", maxBody: maxQueryBytes,
	}, h.fitRoads)
}

// Search is the part of a URL that narrows a list.
type Search struct {
	BBox  []float64 `query:"bbox" minItems:"4" maxItems:"4" doc:"West, south, east, north: only those whose own box touches this one."`
	Text  string    `query:"search" maxLength:"200" doc:"Only those whose name (or id, for a query) contains each of these words, whatever the case and accents."`
	Limit int       `query:"limit" minimum:"1" doc:"At most so many. By default all."`

	box grid.Box
}

// Resolve checks the box, and fills in what was left out.
func (s *Search) Resolve(huma.Context) []error {
	b := s.BBox
	if len(b) != 4 {
		b = []float64{-180, -90, 180, 90}
	}
	if !(b[0] <= b[2] && b[1] <= b[3]) {
		return []error{&huma.ErrorDetail{Location: "query.bbox", Message: "want west, south, east and north, in that order"}}
	}
	// A map that is zoomed far out shows more than the globe.
	corner := func(lon, lat float64) grid.Point {
		p, _ := grid.PointAt(min(max(lon, -180), 180), min(max(lat, -90), 90))
		return p
	}
	s.box = grid.Box{Min: corner(b[0], b[1]), Max: corner(b[2], b[3])}
	s.Limit = cmp.Or(s.Limit, math.MaxInt)
	return nil
}

type querySearch struct {
	Search
	After string `query:"after" maxLength:"200" doc:"Only those whose id comes later. Give the last id of one page to get the next."`
	Order string `query:"order" enum:"id,size" doc:"By id, which is the default, or with the largest boxes first, as suits a map that cannot show all. Names that begin with the search then come before the other matches."`
}

// find returns the queries that a search chooses, and how many match it.
func (h *findHandlers) find(in *querySearch) (found []*gateway.Query, total int, err error) {
	all, err := inspect(h.backend, func(node.Now) []*gateway.Query { return h.backend.Queries() })
	size := func(q *gateway.Query) float64 { return q.BBox[2] - q.BBox[0] + q.BBox[3] - q.BBox[1] }
	prefix := search.ParsePrefix(in.Text)
	rank := func(q *gateway.Query) int {
		if prefix.Begins(q.SearchName) {
			return 0
		}
		return 1
	}
	compare := func(a, b *gateway.Query) int {
		if in.Order == "size" {
			if order := cmp.Or(rank(a)-rank(b), cmp.Compare(size(b), size(a))); order != 0 {
				return order
			}
		}
		return strings.Compare(a.ID, b.ID)
	}
	terms, box := search.Parse(in.Text), in.box.Degrees()
	// Sorting all that match would take most of the time, so the list is cut back whenever it has grown to twice the limit.
	var last *gateway.Query // of those that the last cut kept
	for _, q := range all {
		if q.ID <= in.After || q.BBox[0] > box[2] || q.BBox[2] < box[0] || q.BBox[1] > box[3] || q.BBox[3] < box[1] || !terms.Match(q.SearchText) {
			continue
		}
		if total++; last == nil || compare(q, last) < 0 {
			found = append(found, q)
		}
		if len(found)/2 >= in.Limit {
			slices.SortFunc(found, compare)
			found, last = found[:in.Limit], found[in.Limit-1]
		}
	}
	slices.SortFunc(found, compare)
	return found[:min(len(found), in.Limit)], total, err
}

func (h *findHandlers) listQueries(ctx context.Context, in *querySearch) (*reply[api.QueryList], error) {
	stale := h.backend.catchUp(ctx)
	queries, total, err := h.find(in)
	if err == nil {
		err = reserveList(ctx, queries, func(q *gateway.Query) int { return len(q.Request) })
	}
	if err != nil {
		return nil, err
	}
	list := api.QueryList{Queries: make([]api.Registered, len(queries)), Total: total, Stale: stale != nil}
	for i, q := range queries {
		if list.Queries[i], err = registered(&q.Query, q.Digest); err != nil {
			return nil, err
		}
	}
	err = h.backend.inChunks(queries, func(i int) { list.Queries[i].Usage = usageOf(h.backend.Usage(queries[i].ID)) })
	return &reply[api.QueryList]{list}, err
}

func (h *findHandlers) listLatest(ctx context.Context, in *querySearch) (*reply[api.LatestAnswers], error) {
	queries, total, err := h.find(in)
	if err != nil {
		return nil, err
	}
	answers, err := h.backend.latestOf(ctx, queries)
	return &reply[api.LatestAnswers]{api.LatestAnswers{Answers: answers, Total: total}}, err
}

// latestOf returns the newest answers of those of some queries that have one.
func (b *backend) latestOf(ctx context.Context, queries []*gateway.Query) ([]api.Answer, error) {
	const perValue = 80
	if err := reserveList(ctx, queries, func(q *gateway.Query) int { return perValue * (len(q.Quantiles) + len(q.Thresholds)) }); err != nil {
		return nil, err
	}
	answers := make([]api.Answer, 0, len(queries))
	events := make([]gateway.Event, 0, listChunk)
	for some := range slices.Chunk(queries, listChunk) {
		events = events[:0]
		err := b.inChunks(some, func(i int) {
			if e, ok := b.Latest(some[i].ID); ok {
				events = append(events, e)
			}
		})
		if err != nil {
			return nil, err
		}
		for i := range events {
			answers = append(answers, answerOf(&events[i]))
		}
	}
	return answers, nil
}

// reserveList reserves the memory for a reply with an item for each query, given the part of its text that varies.
func reserveList(ctx context.Context, queries []*gateway.Query, varying func(*gateway.Query) int) error {
	const fixed, copies = 400, 3 // the item, and its text in a buffer that has grown by doubling
	bytes := 0
	for _, q := range queries {
		bytes += fixed + varying(q)
	}
	return reserve(ctx, copies*bytes)
}

const listChunk = 500

// inChunks calls f for each query with the node's lock held. It lets go of the lock often, so that a long list delays no answers.
func (b *backend) inChunks(queries []*gateway.Query, f func(i int)) (err error) {
	for first := 0; first < len(queries) && err == nil; first += listChunk {
		err = b.do(func(node.Now) error {
			for i := first; i < min(first+listChunk, len(queries)); i++ {
				f(i)
			}
			return nil
		})
	}
	return err
}

func (h *findHandlers) listStreets(ctx context.Context, in *Search) (*reply[api.Streets], error) {
	const perStreet = 1000
	found := h.streets.Find(in.box, search.Parse(in.Text), in.Limit)
	return &reply[api.Streets]{found}, reserve(ctx, perStreet*len(found.Features))
}

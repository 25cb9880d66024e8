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
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/streets"
)

// findHandlers list what is in a box or has a name, so that a map need load only what it shows.
//
// They have no index: they scan every box, without the node's lock.
type findHandlers struct {
	backend *backend
	streets *streets.Map
	ranker  *ranker
}

func (h *findHandlers) register(rs *routes) {
	register(rs, operation{
		route: "GET /v1/queries", right: Read, compress: true, id: "list-queries", summary: "List the queries",
		replies: map[string]*huma.Response{"200": content[api.QueryList](rs, "OK", "application/json")},
	}, h.listQueries)
	register(rs, operation{
		route: "GET /v1/latest", right: Read, compress: true, id: "list-latest", summary: "Show the newest answers of many queries",
		details: "The queries are those that GET /v1/queries lists for the same parameters. One that has no answer yet is left out, except from GeoJSON.",
		replies: orGeoJSON[api.LatestAnswers](rs),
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

	Selector string `query:"selector" maxLength:"1000" doc:"Only the queries whose labels match, such as road=~primary|trunk,district!=Mitte."`

	box          grid.Box
	selector     labels.Selector
	keepsHistory bool // only queries that do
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
	var err error
	if s.selector, err = labels.ParseSelector(s.Selector); err != nil {
		return []error{&huma.ErrorDetail{Location: "query.selector", Message: err.Error()}}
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

func (s *Search) narrows() bool {
	return len(s.BBox) > 0 || s.Text != "" || s.selector != nil || s.Limit < math.MaxInt
}

// matcher returns a function that reports whether a query matches.
func (s *Search) matcher() func(*gateway.Listed) bool {
	terms := search.Parse(s.Text)
	return func(row *gateway.Listed) bool {
		return row.Box.Overlaps(s.box) && terms.Match(row.Text) && s.selector.Matches(row.Labels) && (!s.keepsHistory || row.KeepsHistory())
	}
}

// Page is the part of a URL that continues a list of queries.
type Page struct {
	After string `query:"after" maxLength:"200" doc:"Only those whose id comes later. Give the last id of one page to get the next."`
}

type querySearch struct {
	Search
	Page
	Order string `query:"order" enum:"id,size" doc:"By id, which is the default, or with the largest boxes first, as suits a map that cannot show all. Names that begin with the search then come before the other matches."`
}

// find returns the queries that a search chooses, and how many match it.
func (b *backend) find(in *querySearch) (queries []*gateway.Query, total int, err error) {
	if in.After != "" && in.Order == "size" {
		return nil, 0, invalid("query.after", "only the order of id has pages")
	}
	listing, err := b.listing()
	prefix, matches, found := search.ParsePrefix(in.Text), in.matcher(), shortlist{limit: in.Limit}
	for row := range listing.All() {
		if in.After != "" && row.ID <= in.After || !matches(row) {
			continue
		}
		m := match{Listed: row}
		if in.Order == "size" {
			m.rank = rankBySize(row, prefix)
		}
		found.add(m)
	}
	return found.queries(), found.total, err
}

// A shortlist keeps the first of many matches. Sorting them all would take most of the time, so it is cut back whenever it has grown to twice the limit.
type shortlist struct {
	limit, total int
	found        []match
	last         match // of those that the last cut kept
}

func (s *shortlist) add(m match) {
	if s.total++; s.last.Listed == nil || m.compare(s.last) < 0 {
		s.found = append(s.found, m)
	}
	if len(s.found)/2 >= s.limit {
		slices.SortFunc(s.found, match.compare)
		s.found, s.last = s.found[:s.limit], s.found[s.limit-1]
	}
}

func (s *shortlist) queries() (queries []*gateway.Query) {
	slices.SortFunc(s.found, match.compare)
	for _, m := range s.found[:min(len(s.found), s.limit)] {
		queries = append(queries, m.Query)
	}
	return queries
}

// Matches are listed by rank, and then by id.
type match struct {
	*gateway.Listed
	rank int64
}

func (m match) compare(other match) int {
	if m.rank != other.rank {
		return cmp.Compare(m.rank, other.rank)
	}
	return strings.Compare(m.ID, other.ID)
}

func rankBySize(row *gateway.Listed, prefix search.Prefix) int64 {
	const beyondAnySize = 1 << 40
	rank := int64(row.Box.Min.X) - int64(row.Box.Max.X) + int64(row.Box.Min.Y) - int64(row.Box.Max.Y)
	if prefix.Begins(row.Name()) {
		rank -= beyondAnySize
	}
	return rank
}

func (h *findHandlers) listQueries(ctx context.Context, in *querySearch) (*huma.StreamResponse, error) {
	stale := h.backend.catchUp(ctx)
	queries, total, err := h.backend.find(in)
	if err != nil {
		return nil, err
	}
	return streamList(ctx, api.QueryList{Queries: []api.Registered{}, Total: total, Stale: stale != nil}, queries, func(out *listWriter, some []*gateway.Query) error {
		usages := make([]*api.Usage, len(some))
		err := h.backend.inChunks(some, func(i int) { usages[i] = usageOf(h.backend.Usage(some[i].ID)) })
		for i := 0; err == nil && i < len(some); i++ {
			var q api.Registered
			if q, err = control.RegisteredOf(&some[i].Query, some[i].Digest); err == nil {
				q.Usage = usages[i]
				err = out.marshal(&q)
			}
		}
		return err
	})
}

func (h *findHandlers) listStreets(ctx context.Context, in *Search) (*reply[api.Streets], error) {
	const perStreet = 1000
	if in.selector != nil {
		return nil, invalid("query.selector", "only queries have labels")
	}
	found := h.streets.Find(in.box, search.Parse(in.Text), in.Limit)
	return &reply[api.Streets]{found}, reserve(ctx, perStreet*len(found.Features))
}

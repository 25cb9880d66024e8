package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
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
		refusals: []int{http.StatusNotFound}, replies: map[string]*huma.Response{"200": content[api.QueryList](rs, "OK", "application/json")},
	}, h.listQueries)
	register(rs, operation{
		route: "GET /v1/latest", right: Read, compress: true, id: "list-latest", summary: "Show the newest answers of many queries",
		details: "The places are those that GET /v1/queries lists for the same parameters, with segments=true. One that has no answer yet is left out, except from GeoJSON. " +
			"With over 500 queries, a new jam may take 5 s longer to enter a ranking.",
		refusals: []int{http.StatusNotFound}, replies: orGeoJSON[api.LatestAnswers](rs),
	}, h.listLatest)
	register(rs, operation{
		route: "GET /v1/queries/{id}/latest", right: Read, compress: true, id: "latest", summary: "Show a query's newest answer",
		details:  "For a query on a network, name one segment. Otherwise the reply is that of GET /v1/latest, for its segments.",
		refusals: []int{http.StatusNotFound}, replies: map[string]*huma.Response{"200": content[api.Answer](rs, "OK", "application/json")},
	}, h.latest)
	register(rs, operation{
		route: "GET /v1/streets", right: Read, compress: true, id: "list-streets", summary: "List the streets, as GeoJSON",
		details: "There are none unless the gateway was given a streets file.",
	}, h.listStreets)
	register(rs, operation{
		route: "POST /v1/streets/fit", right: Manage, id: "fit-roads", summary: "Make corridors that keep the streets beside them out",
		details: "It registers nothing. A road with no other beside it comes back as it is. " +
			"A corridor is narrowed to end half-way to a road that goes the same way, and has a gap where that road is under 10 to 14 m away. It stays 10 to 30 m from a faster road, " +
			"which suits position errors of about 5 m. If a road is too close for three quarters of its length, it is mixed_with that road. A request may have 1,000 km of road, up to 100 m wide.", maxBody: maxQueryBytes,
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
	var ok bool
	s.box, ok = boxOf(s.BBox)
	if !ok {
		return []error{&huma.ErrorDetail{Location: "query.bbox", Message: boxOrder}}
	}
	var err error
	if s.selector, err = labels.ParseSelector(s.Selector); err != nil {
		return []error{&huma.ErrorDetail{Location: "query.selector", Message: err.Error()}}
	}
	s.Limit = cmp.Or(s.Limit, math.MaxInt)
	return nil
}

const boxOrder = "want west, south, east and north, in that order"

// boxOf reads a request's bbox. Without one it is the globe.
func boxOf(b []float64) (_ grid.Box, ok bool) {
	if len(b) != 4 {
		b = []float64{-180, -90, 180, 90}
	}
	// A map that is zoomed far out shows more than the globe.
	corner := func(lon, lat float64) grid.Point {
		p, _ := grid.PointAt(min(max(lon, -180), 180), min(max(lat, -90), 90))
		return p
	}
	return grid.Box{Min: corner(b[0], b[1]), Max: corner(b[2], b[3])}, b[0] <= b[2] && b[1] <= b[3]
}

func (s *Search) narrows() bool {
	return len(s.BBox) > 0 || s.Text != "" || s.selector != nil || s.Limit < math.MaxInt
}

// matchers returns functions that report whether a query may have places that match, and whether it is itself one.
func (p *Places) matchers() (named, matches func(*gateway.Listed) bool) {
	terms, ids := search.Parse(p.Text), map[string]bool{}
	for _, id := range p.Queries {
		ids[id] = true
	}
	named = func(row *gateway.Listed) bool {
		return (len(ids) == 0 || ids[row.ID]) && (!p.keepsHistory || row.KeepsHistory())
	}
	return named, func(row *gateway.Listed) bool {
		return len(p.Segments) == 0 && row.Box.Overlaps(p.box) && terms.Match(row.Text) && p.selector.Matches(row.Labels) && named(row)
	}
}

// Page is the part of a URL that continues a list of queries.
type Page struct {
	After        string `query:"after" maxLength:"200" doc:"Only those whose id comes later. Give the last id of one page to get the next."`
	AfterSegment string `query:"after_segment" maxLength:"220" doc:"With after: the last segment of that page, if it had one."`
}

// QuerySearch is the part of a URL that chooses and orders a list.
type QuerySearch struct {
	Places
	Page
	Order string `query:"order" enum:"id,size" doc:"By id, which is the default, or with the largest boxes first, as suits a map that cannot show all. Names that begin with the search then come before the other matches."`
}

// find returns the places that a search chooses, and how many match it. A query on a network stands for its segments, unless it is wanted whole.
func (b *backend) find(ctx context.Context, in *QuerySearch, whole bool) (places []found, total int, err error) {
	if in.After != "" && in.Order == "size" {
		return nil, 0, invalid("query.after", "only the order of id has pages")
	}
	if err := b.checkPlaces(ctx, &in.Places); err != nil {
		return nil, 0, err
	}
	if !whole {
		_, _ = b.mapsOf(ctx, in.Queries) // A query whose map is not there is listed whole.
	}
	all, err := b.catalogue()
	prefix, choice, first := search.ParsePrefix(in.Text), in.choice(), shortlist{limit: in.Limit}
	named, matches := in.matchers()
	var text []byte
	for row := range all.listing.All() {
		n := all.networkOf(row)
		if n == nil || whole {
			if row.ID > in.After && matches(row) {
				m := match{Listed: row}
				if in.Order == "size" {
					m.rank = rankBySize(row.Box, prefix.Begins(row.Name()))
				}
				first.add(m)
			}
			continue
		}
		if row.ID < in.After || !named(row) {
			continue
		}
		segments, err := segmentsAfter(n, choice.Among(n.Query, n.Map), in.Page)
		if err != nil {
			return nil, 0, err
		}
		if in.Order != "size" && len(segments) > in.Limit {
			first.total, segments = first.total+len(segments)-in.Limit, segments[:in.Limit]
		}
		for _, s := range segments {
			m, nameAt := match{Listed: row, network: n, segment: s}, len(text)
			if in.Order == "size" && len(prefix) > 0 {
				text, nameAt = n.Map.AppendFolded(text[:0], s)
			}
			if in.Order == "size" {
				m.rank = rankBySize(n.Map.Bounds(s), len(prefix) > 0 && prefix.Begins(string(text[nameAt:])))
			}
			first.add(m)
		}
	}
	return first.places(), first.total, err
}

// A shortlist keeps the first of many matches. Sorting them all would take most of the time, so it is cut back whenever it has grown to twice the limit.
type shortlist struct {
	limit, total int
	found        []match
	last         match // the last match that the latest cut kept
}

func (s *shortlist) add(m match) {
	s.total++
	if s.last.Listed == nil || m.compare(s.last) < 0 {
		s.found = append(s.found, m)
	}
	if len(s.found)/2 >= s.limit {
		slices.SortFunc(s.found, match.compare)
		s.found, s.last = s.found[:s.limit], s.found[s.limit-1]
	}
}

func (s *shortlist) places() []found {
	slices.SortFunc(s.found, match.compare)
	places := make([]found, min(len(s.found), s.limit))
	for i := range places {
		m := &s.found[i]
		places[i] = found{gateway.Place{Query: m.Query, Segment: m.segment}, m.network}
		if m.network != nil {
			places[i].Map = m.network.Map
		}
	}
	return places
}

// Matches are listed by rank, then by id, and then in their network's order.
type match struct {
	*gateway.Listed
	rank    int64
	network *gateway.Network // nil unless it is a segment
	segment roads.Segment
}

func (m match) compare(other match) int {
	switch {
	case m.rank != other.rank:
		return cmp.Compare(m.rank, other.rank)
	case m.Listed == other.Listed:
		return cmp.Compare(m.segment, other.segment)
	}
	return strings.Compare(m.ID, other.ID)
}

func rankBySize(box grid.Box, beginsWithSearch bool) int64 {
	const beyondAnySize = 1 << 40
	rank := int64(box.Min.X) - int64(box.Max.X) + int64(box.Min.Y) - int64(box.Max.Y)
	if beginsWithSearch {
		rank -= beyondAnySize
	}
	return rank
}

func (h *findHandlers) listQueries(ctx context.Context, in *struct {
	QuerySearch
	BySegment bool `query:"segments" doc:"List a query on a network as one entry for each of its segments, which the other parameters then choose among."`
}) (*huma.StreamResponse, error) {
	stale := h.backend.catchUp(ctx)
	places, total, err := h.backend.find(ctx, &in.QuerySearch, !in.BySegment && len(in.Segments) == 0)
	if err != nil {
		return nil, err
	}
	var list describer
	return streamList(ctx, api.QueryList{Queries: []api.Registered{}, Total: total, Stale: stale != nil}, places, func(out *listWriter, some []found) error {
		usages := make([]*api.Usage, len(some))
		err := h.backend.do(func(node.Now) error {
			for i, p := range some {
				if p.Map == nil {
					usages[i] = usageOf(h.backend.Usage(p.Query.ID))
				}
			}
			return nil
		})
		for i := 0; err == nil && i < len(some); i++ {
			var q api.Registered
			if q, err = list.describe(some[i].Place); err == nil {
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

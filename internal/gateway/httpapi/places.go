package httpapi

import (
	"context"
	"net/http"
	"slices"

	"github.com/danielgtaylor/huma/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/search"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/roads"
)

// SegmentIDs is the part of a URL that names segments.
type SegmentIDs struct {
	Segments []string `query:"segment,explode" doc:"Only the segments with these ids, of the queries that are on a network. The URL and the headers must fit in 16 KiB together."`
}

// Places is the part of a URL that chooses queries and, for queries on a network, their segments.
type Places struct {
	QueryIDs
	SegmentIDs
	Search
}

func (p *Places) choice() gateway.Choice {
	c := gateway.Choice{IDs: p.Segments, Terms: search.Parse(p.Text), Selector: p.selector}
	if len(p.BBox) > 0 {
		c.Box = &p.box
	}
	return c
}

// A found is a place that a search has found.
type found struct {
	gateway.Place
	network *gateway.Network // of a segment
}

// A catalogue is the places at one moment.
type catalogue struct {
	listing  gateway.Listing
	networks []*gateway.Network
	millis   int64
}

func (b *backend) catalogue() (catalogue, error) {
	return inspect(b, func(now node.Now) catalogue { return catalogue{b.Listing(), b.Networks(), b.Millis(now)} })
}

// networkOf returns the road network of a listed query, or nil if it is on none or the map is not loaded yet. Until the map is loaded the
// query counts as one place, which has no answer or a gap.
func (c *catalogue) networkOf(row *gateway.Listed) *gateway.Network {
	if !row.OnNetwork {
		return nil
	}
	if i := slices.IndexFunc(c.networks, func(n *gateway.Network) bool { return n.Query == row.Query && n.Map != nil }); i >= 0 {
		return c.networks[i]
	}
	return nil
}

// checkPlaces refuses a query or a segment that is named and does not exist.
func (b *backend) checkPlaces(ctx context.Context, in *Places) error {
	if err := b.requireQueries(ctx, "query.query", in.Queries...); err != nil {
		return err
	}
	return b.requireSegments(ctx, "query.segment", in.Queries, in.Segments)
}

// requireSegments fails unless each segment is on the network of one of some queries, or of any query if none is named.
func (b *backend) requireSegments(ctx context.Context, field string, queries, segments []string) error {
	if len(segments) == 0 {
		return nil
	}
	check := func() error {
		maps, err := b.mapsOf(ctx, queries)
		for _, id := range segments {
			if err == nil && !slices.ContainsFunc(maps, func(m *gateway.Map) bool { _, has := m.Find(id); return has }) {
				err = unknownSegment(field, id)
			}
		}
		return err
	}
	if check() == nil {
		return nil
	}
	_ = b.catchUp(ctx) // Without a leader, the networks that this gateway knows decide.
	return check()
}

func unknownSegment(field, id string) error {
	return refuse(http.StatusNotFound, field, "no network of these queries has a segment %q; GET /v1/queries?segments=true lists them", id)
}

// mapsOf returns the maps that the given queries (all, if none is given) are on or are about to be on. It waits briefly for maps that are being loaded.
func (b *backend) mapsOf(ctx context.Context, queries []string) (maps []*gateway.Map, _ error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	for {
		var loading, failure error
		maps = nil
		err := b.do(func(node.Now) error {
			for _, n := range b.Networks() {
				if len(queries) > 0 && !slices.Contains(queries, n.Query.ID) {
					continue
				}
				if n.Map == nil || n.NextMap == nil {
					loading, failure = huma.Error503ServiceUnavailable("this gateway is still loading the map of network "+n.Query.Network), n.Failure
				}
				maps = append(maps, n.Map, n.NextMap)
			}
			return nil
		})
		switch {
		case err != nil || loading == nil:
			return maps, err
		case failure != nil:
			return nil, failure
		case !sleep(ctx, mapPoll):
			return nil, loading
		}
	}
}

// A describer shows places as the list of queries does.
type describer struct {
	query *gateway.Query
	own   api.Registered
}

func (d *describer) describe(p gateway.Place) (r api.Registered, err error) {
	if p.Query != d.query {
		if d.own, err = control.RegisteredOf(&p.Query.Query, p.Query.Digest); err != nil {
			return r, err
		}
		d.query = p.Query
	}
	r = d.own
	if p.Map == nil {
		return r, nil
	}
	r.Segment, r.Name, r.LimitMPS, r.Area = p.SegmentID(), p.Name(), p.LimitMPS(), api.Geometry{Type: "LineString", Coordinates: p.AppendVertices(nil)}
	r.OSMWayIDs, r.Labels, r.ThresholdsMPS = p.Map.Ways(p.Segment), map[string]string{}, nil
	for name, value := range p.Labels().All() {
		r.Labels[name] = value
	}
	for _, speed := range p.Thresholds(new([1]reading.Speed)) {
		r.ThresholdsMPS = append(r.ThresholdsMPS, speed.MPS())
	}
	return r, nil
}

// segmentsAfter returns the query's segments that come after the page's starting point.
func segmentsAfter(n *gateway.Network, segments []roads.Segment, page Page) ([]roads.Segment, error) {
	if n.Query.ID != page.After {
		return segments, nil
	}
	if page.AfterSegment == "" {
		return nil, nil
	}
	last, known := n.Map.Find(page.AfterSegment)
	if !known {
		return nil, invalid("query.after_segment", "the network has no segment %q; it may have a new version, so start again", page.AfterSegment)
	}
	first, _ := slices.BinarySearch(segments, last+1)
	return segments[first:], nil
}

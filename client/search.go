package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/gridline/gridline/api"
)

// A Search narrows a list. The zero Search matches everything.
type Search struct {
	Text  string      // words that the name must contain
	BBox  *[4]float64 // west, south, east, north
	Limit int

	Queries  []string // only the queries with these ids
	Segments []string // only these segments, for queries on a network

	Selector string // that a query's labels must match, such as road=~primary|trunk
	Order    string // of a ranking: api.ByDelay, the default, or api.ByShareOfLimit
}

func (s Search) parameters() string { return "?" + s.values().Encode() }

func (s Search) values() url.Values {
	v := url.Values{"query": s.Queries, "segment": s.Segments}
	if s.Text != "" {
		v.Set("search", s.Text)
	}
	if s.Selector != "" {
		v.Set("selector", s.Selector)
	}
	if b := s.BBox; b != nil {
		v.Set("bbox", fmt.Sprintf("%v,%v,%v,%v", b[0], b[1], b[2], b[3]))
	}
	if s.Limit > 0 {
		v.Set("limit", fmt.Sprint(s.Limit))
	}
	return v
}

// FindQueries returns the queries that match, in order of id.
func (c *Client) FindQueries(ctx context.Context, s Search) (list api.QueryList, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries"+s.parameters(), nil, &list)
	return list, err
}

// FindPlaces is FindQueries, but lists the segments that match in the place of a query that is on a network.
func (c *Client) FindPlaces(ctx context.Context, s Search) (list api.QueryList, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/queries"+s.parameters()+"&segments=true", nil, &list)
	return list, err
}

// FindLatest returns the newest answers of the queries and segments that match.
func (c *Client) FindLatest(ctx context.Context, s Search) (latest api.LatestAnswers, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/latest"+s.parameters(), nil, &latest)
	return latest, err
}

// Worst returns the worst jams among the queries that match, by default a hundred, with a Rank for each answer.
func (c *Client) Worst(ctx context.Context, s Search) (worst api.LatestAnswers, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/latest"+s.parameters()+"&order="+url.QueryEscape(cmp.Or(s.Order, api.ByDelay)), nil, &worst)
	return worst, err
}

// WorstIn is Worst for a period of history, which has no steps.
func (c *Client) WorstIn(ctx context.Context, s Search, p api.Period) (worst api.LatestAnswers, err error) {
	v := url.Values{"order": {cmp.Or(s.Order, api.ByDelay)}, "from_ms": {fmt.Sprint(p.FromMS)}, "to_ms": {fmt.Sprint(p.ToMS)}, "partial": {fmt.Sprint(p.Partial)}}
	for name, value := range map[string]string{"days": p.Days, "hours": p.Hours, "tz": p.TZ} {
		if value != "" {
			v.Set(name, value)
		}
	}
	err = c.call(ctx, http.MethodGet, "/v1/history"+s.parameters()+"&"+v.Encode(), nil, &worst)
	return worst, err
}

// Streets returns the streets that match, main roads first.
func (c *Client) Streets(ctx context.Context, s Search) (streets api.Streets, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/streets"+s.parameters(), nil, &streets)
	return streets, err
}

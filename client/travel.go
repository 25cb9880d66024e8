package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/gridline/gridline/api"
)

// A Trip names a route on the network of a query: by its segments, or else by its ends.
// An end is "longitude,latitude", a junction such as "Main Street & Quay", a street's name, or a segment's id.
type Trip struct {
	Query    string
	Segments []string

	Origin, Destination string
	Via                 []string
}

// pathOnNetwork returns the URL path of a request about a query's network. Empty parameters are left out, and the period may be nil.
func pathOnNetwork(query, what string, v url.Values, p *api.Period) string {
	if p != nil {
		for name, value := range map[string]any{"from_ms": p.FromMS, "to_ms": p.ToMS, "step_s": p.StepS, "group_by": p.GroupBy, "days": p.Days, "hours": p.Hours, "tz": p.TZ, "partial": p.Partial} {
			if value != int64(0) && value != false {
				v.Set(name, fmt.Sprint(value))
			}
		}
	}
	for name := range v {
		if v.Get(name) == "" {
			v.Del(name)
		}
	}
	return "/v1/queries/" + segment(query) + "/" + what + "?" + v.Encode()
}

func (t Trip) path(what string, p *api.Period) string {
	return pathOnNetwork(t.Query, what, url.Values{"segments": {strings.Join(t.Segments, ",")}, "origin": {t.Origin}, "destination": {t.Destination}, "via": t.Via}, p)
}

// Route returns the way that a trip takes, which is the quickest at the limits.
func (c *Client) Route(ctx context.Context, t Trip) (route api.Route, err error) {
	err = c.call(ctx, http.MethodGet, t.path("route", nil), nil, &route)
	return route, err
}

// TravelTime estimates how long a trip takes now. If there is no estimate, its Reason says why.
func (c *Client) TravelTime(ctx context.Context, t Trip) (estimate api.TravelTime, err error) {
	err = c.call(ctx, http.MethodGet, t.path("travel-time", nil), nil, &estimate)
	return estimate, err
}

// TravelTimes is TravelTime for each step of a period.
func (c *Client) TravelTimes(ctx context.Context, t Trip, p api.Period) (estimates []api.TravelTime, err error) {
	err = c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodGet, t.path("travel-time", &p), nil, &estimates)
	return estimates, err
}

// Reliability says how a trip's travel time has varied over the quarter hours of a period, which has no steps.
func (c *Client) Reliability(ctx context.Context, t Trip, p api.Period) (r api.Reliability, err error) {
	err = c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodGet, t.path("reliability", &p), nil, &r)
	return r, err
}

// Bottlenecks ranks the bottlenecks on a query's network: the current ones if the period is nil, and otherwise over the
// whole period, which must have no steps. The search chooses segments by their Text, BBox and Selector.
func (c *Client) Bottlenecks(ctx context.Context, query string, s Search, p *api.Period) (list api.Bottlenecks, err error) {
	err = c.callWithin(ctx, c.options.Timeout+historyTimeout, http.MethodGet, pathOnNetwork(query, "bottlenecks", s.values(), p), nil, &list)
	return list, err
}

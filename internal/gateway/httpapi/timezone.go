package httpapi

import (
	"context"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/wallclock"
	"github.com/gridline/gridline/internal/platform/node"
)

// zoneHandlers show and set the city's time zone.
type zoneHandlers struct{ backend *backend }

func (h *zoneHandlers) register(rs *routes) {
	register(rs, operation{route: "GET /v1/time-zone", right: Read, id: "show-time-zone", summary: "Show the city's time zone"}, h.show)
	register(rs, operation{
		route: "PUT /v1/time-zone", right: Administer, changes: true, id: "set-time-zone", summary: "Give the city a time zone, or another",
		details: "Nothing that is stored changes. Requests without tz take their days and hours in it.", maxBody: 1 << 10,
	}, h.set)
}

func (h *zoneHandlers) show(context.Context, *struct{}) (*reply[api.TimeZone], error) {
	name, err := h.backend.timeZone("")
	return &reply[api.TimeZone]{api.TimeZone{TimeZone: name}}, err
}

func (h *zoneHandlers) set(ctx context.Context, in *struct{ Body api.TimeZone }) (*reply[api.TimeZone], error) {
	if in.Body.TimeZone == "" {
		return nil, invalid("body.time_zone", "give an IANA name, such as Europe/London or UTC")
	}
	if _, err := wallclock.Zone(in.Body.TimeZone); err != nil {
		return nil, invalid("body.time_zone", "%v", err)
	}
	if _, err := h.backend.control.Call(ctx, &control.Request{SetTimeZone: in.Body.TimeZone}); err != nil {
		return nil, err
	}
	return &reply[api.TimeZone]{in.Body}, h.backend.catchUp(ctx)
}

// timeZone returns the zone that a request names, or else the city's.
func (b *backend) timeZone(named string) (string, error) {
	if named != "" {
		return named, nil
	}
	return inspect(b, func(node.Now) string { return b.View().Cluster.TimeZone })
}

package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// Status returns the state of the cluster.
func (c *Client) Status(ctx context.Context) (s api.Status, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/status", nil, &s)
	return s, err
}

// Plan returns the cells that are split and the forms of delivery, and why.
func (c *Client) Plan(ctx context.Context) (p api.Plan, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/plan", nil, &p)
	return p, err
}

// City returns the city's box, stations and settings.
func (c *Client) City(ctx context.Context) (city api.City, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/city", nil, &city)
	return city, err
}

// TimeZone returns the IANA name of the zone of the city's clocks, or "" if it has none.
func (c *Client) TimeZone(ctx context.Context) (string, error) {
	var zone api.TimeZone
	err := c.call(ctx, http.MethodGet, "/v1/time-zone", nil, &zone)
	if StatusOf(err) == http.StatusNotFound { // The gateway is of a version in which no city has one.
		return "", nil
	}
	return zone.TimeZone, err
}

// Finalize ends an upgrade by raising the cluster version. Programs that do not know that version then cannot come back.
func (c *Client) Finalize(ctx context.Context, version int) error {
	return c.change(ctx, http.MethodPut, "/v1/cluster-version", api.ClusterVersion{Version: version}, nil)
}

// SetTimeZone gives the city a time zone, or another.
func (c *Client) SetTimeZone(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodPut, "/v1/time-zone", api.TimeZone{TimeZone: name}, nil)
}

// Cells returns the current speeds, for a map.
func (c *Client) Cells(ctx context.Context) (cells api.Cells, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/cells", nil, &cells)
	return cells, err
}

// Drain starts moving a node's work to others. Its status says when that is done.
func (c *Client) Drain(ctx context.Context, node string) error {
	return c.change(ctx, http.MethodPut, "/v1/nodes/"+segment(node)+"/drain", nil, nil)
}

// Remove has a node drained, and then stopped and forgotten. It returns at once, and the node leaves the status when all that is done.
func (c *Client) Remove(ctx context.Context, node string) error {
	return c.change(ctx, http.MethodPut, "/v1/nodes/"+segment(node)+"/removal", nil, nil)
}

// Undrain gives a node work again.
func (c *Client) Undrain(ctx context.Context, node string) error {
	return c.change(ctx, http.MethodDelete, "/v1/nodes/"+segment(node)+"/drain", nil, nil)
}

// AbandonDisks says that the disks which a running station had before its present one will not return.
func (c *Client) AbandonDisks(ctx context.Context, station string) error {
	return c.change(ctx, http.MethodDelete, "/v1/nodes/"+segment(station)+"/earlier-disks", nil, nil)
}

// Forget removes a node that has been drained and stopped.
func (c *Client) Forget(ctx context.Context, node string) error {
	return c.change(ctx, http.MethodDelete, "/v1/nodes/"+segment(node), nil, nil)
}

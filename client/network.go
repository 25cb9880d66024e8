package client

import (
	"context"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
)

// mapTimeout is added to the time of a call that carries a whole map.
const mapTimeout = 10 * time.Minute

// PutNetwork makes a road network, or gives it a new version. Doing so again is harmless.
func (c *Client) PutNetwork(ctx context.Context, name string, m api.NetworkMap) (n api.Network, err error) {
	err = c.changeWithin(ctx, c.options.Timeout+mapTimeout, http.MethodPut, "/v1/networks/"+segment(name), m, &n)
	return n, err
}

// Network returns one network. A network that does not exist is a Problem with status 404.
func (c *Client) Network(ctx context.Context, name string) (n api.Network, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/networks/"+segment(name), nil, &n)
	return n, err
}

// Networks returns every network, in order of name.
func (c *Client) Networks(ctx context.Context) ([]api.Network, error) {
	var list api.Networks
	err := c.call(ctx, http.MethodGet, "/v1/networks", nil, &list)
	return list.Networks, err
}

// NetworkMap returns the map of a network's newest version.
func (c *Client) NetworkMap(ctx context.Context, name string) (m api.NetworkMap, err error) {
	err = c.callWithin(ctx, c.options.Timeout+mapTimeout, http.MethodGet, "/v1/networks/"+segment(name)+"/map", nil, &m)
	return m, err
}

// DeleteNetwork deletes a network. While a query is on it, that is a Problem with status 409.
func (c *Client) DeleteNetwork(ctx context.Context, name string) error {
	return c.change(ctx, http.MethodDelete, "/v1/networks/"+segment(name), nil, nil)
}

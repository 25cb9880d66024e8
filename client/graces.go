package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// Graces returns the city's graces in which a status counts, from the first to the last. They may lack one that has no first second yet.
func (c *Client) Graces(ctx context.Context) ([]api.Grace, error) {
	all, err := c.AllGraces(ctx)
	return api.ListGraces(all).Graces, err
}

// AllGraces is [Client.Graces] with all that are being added.
func (c *Client) AllGraces(ctx context.Context) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodGet, "/v1/graces", nil, &all)
	return all.All(), err
}

// AddGraces gives a running cluster further later graces, and returns all that it then has. They can never be removed.
// If some group is slow to take one up, its FromMS is 0 until [Client.Graces] states it.
func (c *Client) AddGraces(ctx context.Context, gracesMS ...int) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodPost, "/v1/graces", api.NewGraces{GracesMS: gracesMS}, &all)
	return all.All(), err
}

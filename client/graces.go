package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// Graces returns the city's graces, from the first to the last.
func (c *Client) Graces(ctx context.Context) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodGet, "/v1/graces", nil, &all)
	return all.Graces, err
}

// AddGraces gives a running cluster further later graces, and returns all that it then has. They can never be removed.
// If some group is slow to take one up, its FromMS is 0 until [Client.Graces] states it.
func (c *Client) AddGraces(ctx context.Context, gracesMS ...int) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodPost, "/v1/graces", api.NewGraces{GracesMS: gracesMS}, &all)
	return all.Graces, err
}

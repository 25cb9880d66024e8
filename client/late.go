package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// Late returns how late a reading may be.
func (c *Client) Late(ctx context.Context) (late api.Late, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/late", nil, &late)
	return late, err
}

// RaiseLate raises a running cluster's late_s, unless it is that long already, and returns the resulting setting. late_s can
// never be lowered. If some group is slow to adopt the new value, FromMS is 0, and [Client.Late] reports it later.
func (c *Client) RaiseLate(ctx context.Context, seconds int) (late api.Late, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/late", api.NewLate{LateS: seconds}, &late)
	return late, err
}

// Graces returns the city's grace and, if it has a late_s, the two together.
func (c *Client) Graces(ctx context.Context) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodGet, "/v1/graces", nil, &all)
	return all.Graces, err
}

// AddGraces is [Client.RaiseLate] for the largest of some lengths, which count from a second's end.
func (c *Client) AddGraces(ctx context.Context, gracesMS ...int) ([]api.Grace, error) {
	var all api.Graces
	err := c.call(ctx, http.MethodPost, "/v1/graces", api.NewGraces{GracesMS: gracesMS}, &all)
	return all.Graces, err
}

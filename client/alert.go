package client

import (
	"context"
	"net/http"

	"github.com/gridline/gridline/api"
)

// PutRule makes an alert rule. Doing so again is harmless; another rule under the same id is a Problem with status 409.
func (c *Client) PutRule(ctx context.Context, id string, r api.Rule) (a api.Alert, err error) {
	err = c.call(ctx, http.MethodPut, "/v1/alerts/"+segment(id), r, &a)
	return a, err
}

// Alert returns one rule and its state.
func (c *Client) Alert(ctx context.Context, id string) (a api.Alert, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/alerts/"+segment(id), nil, &a)
	return a, err
}

// ReplaceRule is PutRule, but changes a rule that exists with other settings.
func (c *Client) ReplaceRule(ctx context.Context, id string, rule api.Rule) (a api.Alert, err error) {
	err = c.call(ctx, http.MethodPut, "/v1/alerts/"+segment(id)+"?replace=true", rule, &a)
	return a, err
}

// Alerts returns every rule and its state.
func (c *Client) Alerts(ctx context.Context) ([]api.Alert, error) {
	var list api.AlertList
	err := c.call(ctx, http.MethodGet, "/v1/alerts", nil, &list)
	return list.Alerts, err
}

// DeleteRule removes a rule, and resolves its alerts.
func (c *Client) DeleteRule(ctx context.Context, id string) error {
	return c.call(ctx, http.MethodDelete, "/v1/alerts/"+segment(id), nil, nil)
}

package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/gridline/gridline/api"
)

// PutRule makes an alert rule. Doing so again is harmless; another rule under the same id is a Problem with status 409.
func (c *Client) PutRule(ctx context.Context, id string, r api.Rule) (api.Alert, error) {
	return c.PutRuleWith(ctx, id, r, RuleOptions{})
}

// RuleOptions say what does not keep a rule from being made, and where it comes from.
type RuleOptions struct {
	Replace bool // another rule has the id
	Idle    bool // its query is gone, or lacks what it is on

	BackupMS int64 // when the backup was taken, if the rule is restored from one
}

// PutRuleWith is PutRule with options.
func (c *Client) PutRuleWith(ctx context.Context, id string, r api.Rule, o RuleOptions) (a api.Alert, err error) {
	path := fmt.Sprintf("/v1/alerts/%s?replace=%t&idle=%t", segment(id), o.Replace, o.Idle)
	if o.BackupMS != 0 { // A gateway refuses a parameter that it does not know, and may be the last to be upgraded.
		path += fmt.Sprint("&backup_ms=", o.BackupMS)
	}
	err = c.change(ctx, http.MethodPut, path, r, &a)
	return a, err
}

// Alert returns one rule and its state.
func (c *Client) Alert(ctx context.Context, id string) (a api.Alert, err error) {
	err = c.call(ctx, http.MethodGet, "/v1/alerts/"+segment(id), nil, &a)
	return a, err
}

// ReplaceRule is PutRule, but changes a rule that exists with other settings.
func (c *Client) ReplaceRule(ctx context.Context, id string, rule api.Rule) (api.Alert, error) {
	return c.PutRuleWith(ctx, id, rule, RuleOptions{Replace: true})
}

// Alerts returns every rule and its state.
func (c *Client) Alerts(ctx context.Context) ([]api.Alert, error) {
	var list api.AlertList
	err := c.call(ctx, http.MethodGet, "/v1/alerts", nil, &list)
	return list.Alerts, err
}

// DeleteRule removes a rule, and resolves its alerts.
func (c *Client) DeleteRule(ctx context.Context, id string) error {
	return c.change(ctx, http.MethodDelete, "/v1/alerts/"+segment(id), nil, nil)
}

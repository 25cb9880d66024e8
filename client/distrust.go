package client

import (
	"context"
	"fmt"
	"net/http"
)

// Ban refuses a station's name, as after a theft. Other stations take its seats.
func (c *Client) Ban(ctx context.Context, station string) error {
	return c.change(ctx, http.MethodPut, "/v1/nodes/"+segment(station)+"/ban", nil, nil)
}

// Unban accepts a station's name again.
func (c *Client) Unban(ctx context.Context, station string) error {
	return c.change(ctx, http.MethodDelete, "/v1/nodes/"+segment(station)+"/ban", nil, nil)
}

// Mask makes a group's seconds from one time up to another incomplete. Nothing is deleted.
func (c *Client) Mask(ctx context.Context, group int, fromMS, toMS int64) error {
	return c.change(ctx, http.MethodPut, maskPath(group, fromMS, toMS), nil, nil)
}

// Unmask has those seconds counted again.
func (c *Client) Unmask(ctx context.Context, group int, fromMS, toMS int64) error {
	return c.change(ctx, http.MethodDelete, maskPath(group, fromMS, toMS), nil, nil)
}

func maskPath(group int, fromMS, toMS int64) string {
	return fmt.Sprintf("/v1/groups/%d/mask?from_ms=%d&to_ms=%d", group, fromMS, toMS)
}

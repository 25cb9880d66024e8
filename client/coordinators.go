package client

import (
	"context"
	"net/http"
	"time"

	"github.com/gridline/gridline/api"
)

// ChangeCoordinators adds, moves and removes coordinators, and returns the resulting list. It waits
// until the change is made, or ctx ends. An added coordinator gets its vote when it runs.
func (c *Client) ChangeCoordinators(ctx context.Context, change api.CoordinatorChange) ([]api.Coordinator, error) {
	for {
		err := c.call(ctx, http.MethodPatch, "/v1/coordinators", change, nil)
		if err != nil && StatusOf(err) != http.StatusServiceUnavailable {
			return nil, err
		}
		for range 10 { // A leader that is replaced before it has started the change forgets it.
			if s, _ := c.Status(ctx); change.IsDone(s.Coordinators) {
				return s.Coordinators, nil
			}
			select {
			case <-time.After(time.Second):
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
	}
}

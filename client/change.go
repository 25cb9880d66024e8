package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/gridline/gridline/api"
)

// Revision returns the revision of the queries and rules, for AsOf. It needs the right to manage.
func (c *Client) Revision(ctx context.Context) (int64, error) {
	return c.revision(ctx, c.options.Timeout, "/v1/revision")
}

func (c *Client) revision(ctx context.Context, timeout time.Duration, path string) (int64, error) {
	var r api.Revision
	err := c.callWithin(ctx, timeout, http.MethodGet, path, nil, &r)
	return r.Revision, err
}

type asOfKey struct{}

// AsOf returns a context for changes that were decided on at a revision. A change whose subject has changed since that
// revision is a Problem with status 409. Otherwise a change is meant for the revision at which it is called.
func AsOf(ctx context.Context, revision int64) context.Context {
	return context.WithValue(ctx, asOfKey{}, revision)
}

// change is call for a request that changes what the coordinators keep. Every try names a revision from before the first,
// so one that was given up, and that a gateway runs later, cannot undo what has been done since.
func (c *Client) change(ctx context.Context, method, path string, in, out any) error {
	return c.changeWithin(ctx, c.options.Timeout, method, path, in, out)
}

func (c *Client) changeWithin(ctx context.Context, timeout time.Duration, method, path string, in, out any) (err error) {
	const mostRounds = 10
	var body []byte
	if in != nil {
		if body, err = json.Marshal(in); err != nil {
			return err
		}
	}
	// The cluster changes nodes and groups by itself, and doing the same to one twice loses nothing.
	ofCluster := strings.HasPrefix(path, "/v1/nodes/") || strings.HasPrefix(path, "/v1/groups/")
	source, separator := "/v1/revision", "?"
	if ofCluster || strings.HasPrefix(path, "/v1/tokens/") {
		source = "/v1/admin/revision"
	}
	if strings.Contains(path, "?") {
		separator = "&"
	}
	revision, fixed := ctx.Value(asOfKey{}).(int64)
	for range mostRounds {
		if !fixed {
			if revision, err = c.revision(ctx, timeout, source); err != nil {
				return err
			}
		}
		tries := 0
		err = c.anyGateway(ctx, func(gatewayURL string) error {
			tries++
			return c.callOnce(ctx, timeout, method, fmt.Sprint(gatewayURL, path, separator, "revision=", revision), body, out)
		})
		// After a try without a reply, the newer change may be an answer to this one.
		if !overtaken(err) || fixed || tries > 1 && !ofCluster {
			break
		}
	}
	return err
}

// overtaken reports whether a request was refused because its subject had changed since its revision.
func overtaken(err error) bool {
	p, ok := errors.AsType[*api.Problem](err)
	return ok && len(p.Errors) == 1 && p.Errors[0].Location == api.RevisionField
}

package cluster

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// stragglersAfter is how long no further node must become healthy before a tolerant cluster stops waiting for the rest.
const stragglersAfter = 15 * time.Second

// AwaitServing waits until every node is healthy, and then writes the manifest. It fails if a node dies.
//
// A tolerant cluster needs only one healthy node of each role other than coordinator. It waits for
// the rest while they are running and keep arriving, and fails only if all of a role have died, or too many coordinators.
func (c *Cluster) AwaitServing(ctx context.Context) error {
	if err := c.await(ctx, c.Nodes(), c.tolerant); err != nil {
		return err
	}
	if err := c.keepNames(); err != nil {
		return err
	}
	return writeJSON(filepath.Join(c.dir, ManifestFile), c.Manifest())
}

// AwaitHealthy waits until a node's /healthz says 200. It fails if the node dies.
func (c *Cluster) AwaitHealthy(ctx context.Context, name string) error {
	return c.await(ctx, []Node{c.Node(name)}, false)
}

func (c *Cluster) await(ctx context.Context, nodes []Node, tolerant bool) error {
	pending := slices.Clone(nodes)
	served := map[view.Role]bool{} // by a healthy node
	reasons := map[string]error{}
	running := func(n Node) bool { return c.Running(n.Name) }
	lastArrival, lastReport := time.Now(), time.Now()
	for {
		pending = slices.DeleteFunc(pending, func(n Node) bool {
			reasons[n.Name] = c.health(ctx, n)
			if reasons[n.Name] != nil {
				return false
			}
			served[n.Role] = true
			lastArrival = time.Now()
			return true
		})
		if len(pending) == 0 {
			return nil
		}
		for _, n := range nodes {
			if running(n) {
				continue
			}
			reasons[n.Name] = fmt.Errorf("%s stopped: %s (see %s)", n.Name, exitLine(n.Log), n.Log)
			if !tolerant || c.lacksTooMany(n.Role, nodes) {
				return reasons[n.Name]
			}
		}
		canServe := len(served) > 0 && !slices.ContainsFunc(nodes, func(n Node) bool { return n.Role != view.Coordinator && !served[n.Role] })
		if tolerant && canServe && (time.Since(lastArrival) > stragglersAfter || !slices.ContainsFunc(pending, running)) {
			return nil
		}
		// A node that has stopped is the likeliest reason why the others are not ready.
		first := pending[max(0, slices.IndexFunc(pending, func(n Node) bool { return !running(n) }))].Name
		if c.waiting != nil && time.Since(lastReport) > progressInterval {
			c.waiting(first, reasons[first])
			lastReport = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %v: %w", first, reasons[first], ctx.Err())
		case <-time.After(50*time.Millisecond + time.Duration(len(pending))*time.Millisecond):
		}
	}
}

// lacksTooMany reports whether the cluster cannot start without the nodes of a role that have died. Of five coordinators one may have.
func (c *Cluster) lacksTooMany(role view.Role, nodes []Node) bool {
	all := slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Role != role })
	running := len(slices.DeleteFunc(slices.Clone(all), func(n Node) bool { return !c.Running(n.Name) }))
	if role == view.Coordinator {
		return len(all) > 1 && running < len(all)-len(all)/5 // A single one may have peers on other machines.
	}
	return running == 0
}

package cluster

import (
	"context"
	"errors"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/coordinator/etcd/quorum"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

const minRestartDelay, maxRestartDelay = 250 * time.Millisecond, 30 * time.Second

// Superseded reports whether a node has stopped because another process has taken its name.
func (c *Cluster) Superseded(name string) bool {
	var exit *exec.ExitError
	return !c.Running(name) && errors.As(c.child(name).exit, &exit) && exit.ExitCode() == node.ExitSuperseded
}

// Supervise restarts nodes that die until ctx ends or all are superseded or removed, more slowly when one keeps dying.
func (c *Cluster) Supervise(ctx context.Context, log *slog.Logger) {
	ctx, stop := context.WithCancel(ctx)
	var watchers, following sync.WaitGroup
	for _, n := range c.Nodes() {
		watchers.Go(func() { c.supervise(ctx, n, log) })
	}
	if c.config.Part != nil {
		following.Go(func() { c.followCoordinators(ctx, log) })
		following.Go(func() {
			defer stop()
			c.awaitRemoval(ctx, log)
		})
	}
	watchers.Wait()
	stop()
	following.Wait()
}

// awaitRemoval returns when ctx ends, or the machine's only node that is left is a coordinator that has been removed too.
// Such a coordinator does not stop by itself, since it may have been started in order to be added again.
// So where it is the only node, it must first have been healthy, and gets no mark.
func (c *Cluster) awaitRemoval(ctx context.Context, log *slog.Logger) {
	for served := false; ; {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
		all := c.Nodes()
		left := slices.DeleteFunc(slices.Clone(all), func(n Node) bool { return c.Superseded(n.Name) })
		if len(left) != 1 || left[0].Role != view.Coordinator {
			continue
		}
		if err := c.health(ctx, left[0]); err == nil {
			served = true
		} else if (served || len(all) > 1) && strings.Contains(err.Error(), quorum.Removed) {
			if len(all) > 1 {
				c.markRemoved(left[0].Name, quorum.Removed, log)
			}
			return
		}
	}
}

func (c *Cluster) supervise(ctx context.Context, n Node, log *slog.Logger) {
	for pause := minRestartDelay; ; pause = min(2*pause, maxRestartDelay) {
		started := time.Now()
		select {
		case <-c.child(n.Name).ended:
		case <-ctx.Done():
		}
		if c.Superseded(n.Name) {
			why := exitLine(n.Log)
			log.Error("not restarting a node that was removed, or whose name another process has taken", "node", n.Name, "last_output", why)
			if strings.Contains(why, node.Removed) {
				c.markRemoved(n.Name, why, log)
			}
			return
		}
		if ctx.Err() != nil {
			return
		}
		if time.Since(started) > maxRestartDelay {
			pause = minRestartDelay
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		log.Warn("restarting a node that stopped", "node", n.Name, "last_output", exitLine(n.Log))
		if err := c.Restart(n.Name); err != nil {
			log.Error("cannot restart a node", "error", err)
		}
	}
}

package cluster

import (
	"context"
	"errors"
	"log/slog"
	"os/exec"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
)

const minRestartDelay, maxRestartDelay = 250 * time.Millisecond, 30 * time.Second

// Superseded reports whether a node has stopped because another process has taken its name.
func (c *Cluster) Superseded(name string) bool {
	var exit *exec.ExitError
	return !c.Running(name) && errors.As(c.child(name).exit, &exit) && exit.ExitCode() == node.ExitSuperseded
}

// Supervise restarts nodes that die until ctx ends or all are superseded, more slowly when one keeps dying.
func (c *Cluster) Supervise(ctx context.Context, log *slog.Logger) {
	ctx, stop := context.WithCancel(ctx)
	var watchers, following sync.WaitGroup
	for _, n := range c.Nodes() {
		watchers.Go(func() { c.supervise(ctx, n, log) })
	}
	if c.config.Part != nil {
		following.Go(func() { c.followCoordinators(ctx, log) })
	}
	watchers.Wait()
	stop()
	following.Wait()
}

func (c *Cluster) supervise(ctx context.Context, n Node, log *slog.Logger) {
	for pause := minRestartDelay; ; pause = min(2*pause, maxRestartDelay) {
		started := time.Now()
		select {
		case <-c.child(n.Name).ended:
		case <-ctx.Done():
			return
		}
		if c.Superseded(n.Name) {
			log.Error("not restarting a node that was removed, or whose name another process has taken", "node", n.Name, "last_output", exitLine(n.Log))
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

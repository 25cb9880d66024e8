package cluster

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

const firstRestartAfter, slowestRestartAfter = 250 * time.Millisecond, 30 * time.Second

// Supervise restarts nodes that die until ctx ends, more slowly when one keeps dying.
func (c *Cluster) Supervise(ctx context.Context, log *slog.Logger) {
	var watchers sync.WaitGroup
	for _, n := range c.Nodes() {
		watchers.Go(func() { c.supervise(ctx, n, log) })
	}
	watchers.Wait()
}

func (c *Cluster) supervise(ctx context.Context, n Node, log *slog.Logger) {
	for pause := firstRestartAfter; ; pause = min(2*pause, slowestRestartAfter) {
		started := time.Now()
		select {
		case <-c.child(n.Name).ended:
		case <-ctx.Done():
			return
		}
		if time.Since(started) > slowestRestartAfter {
			pause = firstRestartAfter
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		log.Warn("restarting a node that stopped", "node", n.Name, "said", lastWords(n.Log))
		if err := c.Restart(n.Name); err != nil {
			log.Error("cannot restart a node", "error", err)
		}
	}
}

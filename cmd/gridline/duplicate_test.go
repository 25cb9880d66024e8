package main

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/gridline/gridline/internal/cluster"
	"github.com/gridline/gridline/internal/lab/harness"
)

func TestASupersededMergerOrGatewayStopsAndNoWindowIsMissed(t *testing.T) {
	t.Parallel()
	town := harness.StartUnderLoad(t)
	for _, name := range []string{"merger-0", "gateway-1"} {
		town.Signal(name, syscall.SIGSTOP)
		address, release, err := cluster.ReserveAddress()
		check(t, err)
		t.Cleanup(release)
		successor, err := town.Duplicate(name, map[string]string{"--dir": t.TempDir(), "--http": address, "--listen": "127.0.0.1:0"})
		check(t, err)
		t.Cleanup(func() { successor.Kill(name) })
		check(t, successor.AwaitHealthy(t.Context(), name))

		town.Signal(name, syscall.SIGCONT)
		town.Await("the old process to stop", func() bool { return !town.Running(name) })
		if words := town.ExitReason(name); !strings.Contains(words, "superseded") || !town.Superseded(name) {
			t.Errorf("the old %s said: %s", name, words)
		}
		check(t, successor.AwaitHealthy(t.Context(), name))
	}
	var supervising sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	supervising.Go(func() { town.Supervise(ctx, slog.New(slog.DiscardHandler)) })
	town.Kill("gateway-0")
	town.Await("a node that died to be restarted", func() bool { return town.Running("gateway-0") })
	town.AwaitAnswers()
	stop()
	if supervising.Wait(); town.Running("merger-0") || town.Running("gateway-1") {
		t.Error("the supervisor restarted a superseded node")
	}

	town.Kill("merger-1") // so that the answers must come from the new merger
	town.CheckAnswers()
}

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
	tc := harness.StartUnderLoad(t)
	for _, name := range []string{"merger-0", "gateway-1"} {
		tc.Signal(name, syscall.SIGSTOP)
		address, release, err := cluster.ReserveAddress()
		check(t, err)
		t.Cleanup(release)
		successor, err := tc.Duplicate(name, map[string]string{"--dir": t.TempDir(), "--http": address, "--listen": "127.0.0.1:0"})
		check(t, err)
		t.Cleanup(func() { successor.Kill(name) })
		check(t, successor.AwaitHealthy(t.Context(), name))

		tc.Signal(name, syscall.SIGCONT)
		tc.Await("the old process to stop", func() bool { return !tc.Running(name) })
		if reason := tc.ExitReason(name); !strings.Contains(reason, "superseded") || !tc.Superseded(name) {
			t.Errorf("the old %s said: %s", name, reason)
		}
		check(t, successor.AwaitHealthy(t.Context(), name))
	}
	var supervising sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	supervising.Go(func() { tc.Supervise(ctx, slog.New(slog.DiscardHandler)) })
	tc.Kill("gateway-0")
	tc.Await("a node that died to be restarted", func() bool { return tc.Running("gateway-0") })
	tc.AwaitAnswers()
	stop()
	supervising.Wait()
	if tc.Running("merger-0") || tc.Running("gateway-1") {
		t.Error("the supervisor restarted a superseded node")
	}

	tc.Kill("merger-1") // so that the answers must come from the new merger
	tc.CheckAnswers()
}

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
	testCluster := harness.StartUnderLoad(t)
	for _, name := range []string{"merger-0", "gateway-1"} {
		testCluster.Signal(name, syscall.SIGSTOP)
		address, release, err := cluster.ReserveAddress()
		check(t, err)
		t.Cleanup(release)
		successor, err := testCluster.Duplicate(name, map[string]string{"--dir": t.TempDir(), "--http": address, "--listen": "127.0.0.1:0"})
		check(t, err)
		t.Cleanup(func() { successor.Kill(name) })
		check(t, successor.AwaitHealthy(t.Context(), name))

		testCluster.Signal(name, syscall.SIGCONT)
		testCluster.Await("the old process to stop", func() bool { return !testCluster.Running(name) })
		if reason := testCluster.ExitReason(name); !strings.Contains(reason, "superseded") || !testCluster.Superseded(name) {
			t.Errorf("the old %s said: %s", name, reason)
		}
		check(t, successor.AwaitHealthy(t.Context(), name))
	}
	var supervising sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	supervising.Go(func() { testCluster.Supervise(ctx, slog.New(slog.DiscardHandler)) })
	testCluster.Kill("gateway-0")
	testCluster.Await("a node that died to be restarted", func() bool { return testCluster.Running("gateway-0") })
	testCluster.AwaitAnswers()
	stop()
	if supervising.Wait(); testCluster.Running("merger-0") || testCluster.Running("gateway-1") {
		t.Error("the supervisor restarted a superseded node")
	}

	testCluster.Kill("merger-1") // so that the answers must come from the new merger
	testCluster.CheckAnswers()
}

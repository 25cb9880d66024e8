package main

import (
	"strings"
	"syscall"
	"testing"

	"github.com/gridline/gridline/internal/cluster"
)

func TestASupersededMergerOrGatewayStopsAndNoWindowIsMissed(t *testing.T) {
	t.Parallel()
	town := startBusyTown(t)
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
		town.await("the old process to stop", func() bool { return !town.Running(name) })
		if words := town.LastWords(name); !strings.Contains(words, "superseded") || !strings.Contains(words, "exit status 1") {
			t.Errorf("the old %s said: %s", name, words)
		}
		check(t, successor.AwaitHealthy(t.Context(), name))
	}
	town.Kill("merger-1") // so that the answers must come from the new merger
	town.checkAnswers()
}

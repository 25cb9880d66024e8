package main

import (
	"syscall"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/harness"
)

func TestAStationHeedsSIGTERMAtAnyMomentOfItsStart(t *testing.T) {
	t.Parallel()
	for delay := time.Millisecond; delay < 200*time.Millisecond; delay += delay / 8 {
		p := harness.Launch(t, "station --id 0 --http 127.0.0.1:0 --listen 127.0.0.1:0 --coordinators c=127.0.0.1:1 --dir "+t.TempDir())
		time.Sleep(delay)
		check(t, p.Process.Signal(syscall.SIGTERM))
		select {
		case <-p.Ended:
		case <-time.After(30 * time.Second):
			t.Fatalf("it ignored a signal %v after its start", delay)
		}
	}
}

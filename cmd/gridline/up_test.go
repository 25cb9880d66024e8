package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/lab/long"
)

func TestUpServesWithoutNodesThatCannotStartAndSaysWhatIsDown(t *testing.T) {
	long.Waits(t, "it waits until nodes are given up")
	t.Parallel()
	tc := harness.Up(t, "--coordinators 5")
	tc.Process.Signal(syscall.SIGTERM)
	<-tc.Ended
	for _, broken := range []string{"coordinator-0", "merger-1"} {
		check(t, os.WriteFile(filepath.Join(tc.Dir, broken, "format-99"), nil, 0o600))
	}
	tc.Up(t)
	c := tc.Connect(t)
	harness.Await(t, "a leader", func() bool {
		s, _ := c.Status(t.Context())
		return s.Leader != ""
	})
	for _, n := range tc.Nodes {
		if n.Name == "station-2" {
			syscall.Kill(n.PID, syscall.SIGKILL)
		}
	}
	for _, news := range []string{"coordinator-0: It has stopped", "merger-1: It is down", "station-2: It has stopped", "station-2: It is down"} {
		harness.Await(t, news, func() bool { return tc.HasSaid(news) })
	}
}

func TestUpSaysAtOnceWhyOneOfThreeCoordinatorsCannotStart(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	check(t, os.Mkdir(filepath.Join(dir, "coordinator-1"), 0o700))
	check(t, os.WriteFile(filepath.Join(dir, "coordinator-1", "format-99"), nil, 0o600))
	up := harness.Launch(t, "up --city "+harness.WriteCity(t, harness.City(3))+" --dir "+dir)
	harness.Await(t, "up to give up", func() bool { return up.HasSaid("error: coordinator-1 stopped") })
}

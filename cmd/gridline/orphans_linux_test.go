package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/gridline/gridline/internal/lab/harness"
	"github.com/gridline/gridline/internal/load/traffic"
)

func TestNoNodeOutlivesAKilledLauncher(t *testing.T) {
	t.Parallel()
	tc := &harness.Launcher{Dir: t.TempDir(), CityFile: harness.WriteCity(t, traffic.NewCity(16, 1))}
	tc.Up(t)
	check(t, tc.Process.Kill())
	t.Cleanup(func() {
		for _, n := range tc.Nodes {
			if t.Failed() && alive(n.PID) {
				syscall.Kill(n.PID, syscall.SIGKILL)
			}
		}
	})
	for _, n := range tc.Nodes {
		harness.Await(t, n.Name+" has ended", func() bool { return !alive(n.PID) })
	}
}

// alive is false also for a process that has ended, and that nobody has waited for.
func alive(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !strings.Contains(string(status), "State:\tZ")
}

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestNoNodeOutlivesAKilledLauncher(t *testing.T) {
	t.Parallel()
	town := &running{dir: t.TempDir(), cityFile: filepath.Join(t.TempDir(), "city.json")}
	check(t, os.WriteFile(town.cityFile, launch(t, "bench city-file --seed 1 --stations 16").output(t), 0o600))
	town.up(t)
	check(t, town.Process.Kill())
	t.Cleanup(func() {
		for _, n := range town.Nodes {
			if t.Failed() && alive(n.PID) {
				syscall.Kill(n.PID, syscall.SIGKILL)
			}
		}
	})
	for _, n := range town.Nodes {
		await(t, n.Name+" has ended", func() bool { return !alive(n.PID) })
	}
}

// alive is false also for a process that has ended, and that nobody has waited for.
func alive(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && !strings.Contains(string(status), "State:\tZ")
}

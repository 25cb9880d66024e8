package cgroup

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestTheLowestQuotaAboveAProcessIsItsLimit(t *testing.T) {
	const self, top = "proc/self/cgroup", mount + "/"
	for name, c := range map[string]struct {
		files map[string]string
		want  float64
	}{
		"no control groups":         {nil, math.Inf(1)},
		"version 2 without a quota": {map[string]string{self: "0::/a\n", top + "a/cpu.max": "max 100000\n"}, math.Inf(1)},
		"version 2, on the slice": {map[string]string{
			self: "0::/a/b\n", top + "a/cpu.max": "25000 100000\n", top + "a/b/cpu.max": "50000 100000\n"}, 0.25},
		"version 1 beside an empty version 2": {map[string]string{
			self: "3:cpuset:/\n1:cpu,cpuacct:/a\n0::/\n", top + "cpu/a/cpu.cfs_quota_us": "2000\n", top + "cpu/a/cpu.cfs_period_us": "20000\n"}, 0.1},
		"version 1 in a container that sees its group as the root": {map[string]string{
			self: "1:cpu:/docker/4f2a\n", top + "cpu/cpu.cfs_quota_us": "50000\n", top + "cpu/cpu.cfs_period_us": "100000\n"}, 0.5},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := cores(root); got != c.want {
			t.Errorf("%s: %v cores, want %v", name, got, c.want)
		}
	}
}

func TestALimitedProcessReadsTheQuotaThatItWasGiven(t *testing.T) {
	for _, version := range []struct{ controller, folder, marker string }{{"1:cpu:", "cpu", "tasks"}, {"0::", "", "cgroup.controllers"}} {
		root := t.TempDir()
		write := func(name, text string) {
			os.MkdirAll(filepath.Dir(filepath.Join(root, name)), 0o755)
			os.WriteFile(filepath.Join(root, name), []byte(text), 0o644)
		}
		write(filepath.Join(mount, version.folder, version.marker), "")
		write("proc/self/cgroup", version.controller+"/")
		limiter, err := newLimiter(root)
		if err == nil {
			err = limiter.Limit("station-1", 42, 0.125)
		}
		if err != nil {
			t.Fatal(err)
		}
		write("proc/self/cgroup", version.controller+"/"+filepath.Base(limiter.dir)+"/station-1")
		if got := cores(os.DirFS(root)); got != 0.125 {
			t.Errorf("%s has %v cores, want 0.125", version.controller, got)
		}
	}
}

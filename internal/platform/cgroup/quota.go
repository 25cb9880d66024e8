// Package cgroup reads and sets the CPU quotas of Linux's control groups, of version 1 or 2.
//
// A station reads its quota, so that the planner knows its capacity when systemd or a
// container runtime has given it part of a core. The benchmark sets quotas, to imitate small
// roadside computers on a server. On a system without control groups there are no quotas.
package cgroup

import (
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
)

const mount = "sys/fs/cgroup"

// Cores returns how many cores this process may use by its quota, or infinity if it has no quota.
func Cores() float64 { return cores(os.DirFS("/")) }

// cores takes the lowest quota of the process's cgroup and its ancestors: a systemd slice's quota applies to all
// its services, and a container may see its own cgroup as the root.
func cores(root fs.FS) float64 {
	least := math.Inf(1)
	for dir := ownCgroup(root, "cpu"); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
		var words []string // the quota and its period
		for _, name := range []string{"cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"} {
			text, _ := fs.ReadFile(root, path.Join(dir, name))
			words = append(words, strings.Fields(string(text))...)
		}
		if len(words) == 2 {
			allowed, _ := strconv.ParseFloat(words[0], 64)
			period, _ := strconv.ParseFloat(words[1], 64)
			if allowed > 0 && period > 0 {
				least = min(least, allowed/period)
			}
		}
	}
	return least
}

// ownCgroup returns the folder of the cgroup that governs this process under a controller. Where both versions are mounted, that is version 1's.
func ownCgroup(root fs.FS, controller string) (dir string) {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case slices.Contains(strings.Split(fields[1], ","), controller):
			return path.Join(mount, controller, fields[2])
		case fields[1] == "":
			dir = path.Join(mount, fields[2])
		}
	}
	return dir
}

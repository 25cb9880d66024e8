package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

const (
	// A short period makes a quota feel like a slow core, and not like a fast one that stops for long periods.
	shortPeriod = 20_000 // microseconds
	minQuota    = 1000   // that the kernel accepts
)

// A Limiter is a control group that this program has created. Each process that it limits has a group of its own inside.
type Limiter struct {
	dir     string
	unified bool // version 2
}

// NewLimiter creates the control group, which usually only root may do. It must be closed.
func NewLimiter() (*Limiter, error) { return newLimiter("/") }

func newLimiter(root string) (*Limiter, error) {
	// In version 2 a group with processes can have no limited groups inside it, so this one goes at the top.
	parent := filepath.Join(root, mount)
	_, err := os.Stat(filepath.Join(parent, "cgroup.controllers"))
	l := &Limiter{unified: err == nil}
	if !l.unified {
		parent = filepath.Join(root, ownCgroup(os.DirFS(root), "cpu"))
	}
	if l.dir, err = os.MkdirTemp(parent, "gridline-"); err == nil && l.unified {
		if err = errors.Join(set(parent, "cgroup.subtree_control", "+cpu"), set(l.dir, "cgroup.subtree_control", "+cpu")); err != nil {
			l.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make a control group, which needs Linux and usually root: %w", err)
	}
	return l, nil
}

// Limit limits a process to some cores. A name that is used again is the same group.
func (l *Limiter) Limit(name string, pid int, cores float64) error {
	dir := filepath.Join(l.dir, name)
	period := max(shortPeriod, int(minQuota/cores)+1)
	quota := int(cores * float64(period))
	err := os.MkdirAll(dir, 0o755)
	if l.unified {
		err = errors.Join(err, set(dir, "cpu.max", fmt.Sprint(quota, period)))
	} else {
		err = errors.Join(err, set(dir, "cpu.cfs_period_us", strconv.Itoa(period)), set(dir, "cpu.cfs_quota_us", strconv.Itoa(quota)))
	}
	if err = errors.Join(err, set(dir, "cgroup.procs", strconv.Itoa(pid))); err != nil {
		return fmt.Errorf("limiting %s to %g cores: %w", name, cores, err)
	}
	return nil
}

// Close removes the control group. Its processes must have ended.
func (l *Limiter) Close() error {
	entries, _ := os.ReadDir(l.dir)
	for _, e := range entries {
		if e.IsDir() {
			os.Remove(filepath.Join(l.dir, e.Name()))
		}
	}
	return os.Remove(l.dir)
}

func set(dir, file, value string) error {
	return os.WriteFile(filepath.Join(dir, file), []byte(value), 0o644)
}

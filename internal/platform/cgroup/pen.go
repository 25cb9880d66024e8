package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

const (
	// A short period makes a quota feel like a slow core, and not like a fast one that stops for long spells.
	shortPeriod = 20_000 // microseconds
	leastQuota  = 1000   // that the kernel takes
)

// A Limiter is a control group of this program's making. Each process that it holds has a group of its own inside.
type Limiter struct {
	dir     string
	unified bool // version 2
}

// NewLimiter makes a pen, which usually only root may do. It must be closed.
func NewLimiter() (*Limiter, error) { return newPen("/") }

func newPen(root string) (*Limiter, error) {
	// In version 2 a group with processes can have no limited groups inside it, so the pen goes at the top.
	parent := filepath.Join(root, mount)
	_, err := os.Stat(filepath.Join(parent, "cgroup.controllers"))
	p := &Limiter{unified: err == nil}
	if !p.unified {
		parent = filepath.Join(root, ownGroup(os.DirFS(root)))
	}
	if p.dir, err = os.MkdirTemp(parent, "gridline-"); err == nil && p.unified {
		if err = errors.Join(set(parent, "cgroup.subtree_control", "+cpu"), set(p.dir, "cgroup.subtree_control", "+cpu")); err != nil {
			p.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot make a control group, which takes Linux and as a rule root: %w", err)
	}
	return p, nil
}

// Limit limits a process to some cores. A name that is used again is the same group.
func (p *Limiter) Limit(name string, pid int, cores float64) error {
	dir := filepath.Join(p.dir, name)
	period := max(shortPeriod, int(leastQuota/cores)+1)
	quota := int(cores * float64(period))
	err := os.MkdirAll(dir, 0o755)
	if p.unified {
		err = errors.Join(err, set(dir, "cpu.max", fmt.Sprint(quota, period)))
	} else {
		err = errors.Join(err, set(dir, "cpu.cfs_period_us", strconv.Itoa(period)), set(dir, "cpu.cfs_quota_us", strconv.Itoa(quota)))
	}
	if err = errors.Join(err, set(dir, "cgroup.procs", strconv.Itoa(pid))); err != nil {
		return fmt.Errorf("limiting %s to %g cores: %w", name, cores, err)
	}
	return nil
}

// Close removes the pen. Its processes must have ended.
func (p *Limiter) Close() error {
	entries, _ := os.ReadDir(p.dir)
	for _, e := range entries {
		if e.IsDir() {
			os.Remove(filepath.Join(p.dir, e.Name()))
		}
	}
	return os.Remove(p.dir)
}

func set(dir, file, value string) error {
	return os.WriteFile(filepath.Join(dir, file), []byte(value), 0o644)
}

package bench

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/gridline/gridline/internal/cluster"
)

// divideCores gives a cluster's nodes the first n of this process's cores, and keeps the others for the senders and subscribers.
func divideCores(c *cluster.Config, n int) (release func(), err error) {
	var all, nodes unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, err
	}
	if all.Count() <= n {
		return nil, fmt.Errorf("--node-cores: the nodes are to have %d cores and the senders others, but there are only %d", n, all.Count())
	}
	rest := all
	for core := 0; nodes.Count() < n; core++ {
		if all.IsSet(core) {
			nodes.Set(core)
			rest.Clear(core)
		}
	}
	enter := c.Enter
	c.Enter = func(name string) error {
		if err := unix.SchedSetaffinity(0, &nodes); err != nil || enter == nil {
			return err
		}
		return enter(name)
	}
	moveThreads(&rest)
	return func() { moveThreads(&all) }, nil
}

func moveThreads(to *unix.CPUSet) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, t := range threads {
		if id, err := strconv.Atoi(t.Name()); err == nil {
			_ = unix.SchedSetaffinity(id, to) // it may have ended
		}
	}
}

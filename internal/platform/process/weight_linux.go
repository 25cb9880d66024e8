package process

import (
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// Weigher returns a function that asks the kernel for weight times the share of busy cores with which the
// process began. It needs the privilege to raise a priority, and does nothing without it.
func Weigher() func(weight float64) {
	// Each step of niceness is worth stepWeight. Mergers that share the machine stay ahead.
	const stepWeight, mostSteps = 1.25, 9
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0)
	first, steps := 20-priority, 0.0
	return func(weight float64) {
		wanted := min(math.Log(max(weight, 1))/math.Log(stepWeight), mostSteps)
		if math.Abs(wanted-steps) < 1 {
			return
		}
		steps = math.Round(wanted)
		threads, _ := os.ReadDir("/proc/self/task")
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				_ = unix.Setpriority(unix.PRIO_PROCESS, id, first-int(steps))
			}
		}
	}
}

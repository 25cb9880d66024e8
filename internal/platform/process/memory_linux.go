package process

import (
	"fmt"
	"math"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// systemMemoryLimit allows half of the machine's memory, since nothing says that the process has it to itself.
func systemMemoryLimit() int {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return defaultMemoryLimit
	}
	return int(uint64(machine.Totalram) * uint64(machine.Unit) / 2)
}

// dataLimit is the resource limit on the heap and the stacks.
func dataLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt}
	_ = unix.Getrlimit(unix.RLIMIT_DATA, &limit) // then there is none
	return int(min(limit.Cur, math.MaxInt))
}

// fitResourceLimits returns how many bytes the resource limits leave for the heap. They count mappings, among them
// each thread's whole stack, so it also lowers GOMAXPROCS until the stacks take about a quarter.
func fitResourceLimits() int {
	var mapped, data, other uint64 // pages
	statm, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(statm), &mapped, &other, &other, &other, &other, &data)
	left := uint64(math.MaxInt)
	for resource, pages := range map[int]uint64{unix.RLIMIT_AS: mapped, unix.RLIMIT_DATA: data} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil {
			left = min(left, limit.Cur-min(limit.Cur, pages*uint64(os.Getpagesize())))
		}
	}
	const stack, otherThreads = 8 << 20, 4
	procs := runtime.GOMAXPROCS(0)
	if fit := max(int(left/4/stack)-otherThreads, 2); fit < procs {
		procs = fit
		runtime.GOMAXPROCS(procs)
	}
	left -= min(left/2, uint64(procs+otherThreads)*stack)
	return int(left - left/8) // the heap is mapped in large pieces, and never unmapped
}

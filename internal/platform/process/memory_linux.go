package process

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// systemMemoryLimit allows half of the machine's memory, since nothing says that the process has it to itself.
func systemMemoryLimit() int {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return defaultMemoryLimit
	}
	least := uint64(machine.Totalram) * uint64(machine.Unit) / 2

	// Resource limits count mappings, and the Go runtime has mapped much that it will never use.
	var mapped, data, other uint64 // pages
	statm, _ := os.ReadFile("/proc/self/statm")
	fmt.Sscan(string(statm), &mapped, &other, &other, &other, &other, &data)
	for resource, pages := range map[int]uint64{unix.RLIMIT_AS: mapped, unix.RLIMIT_DATA: data} {
		var limit unix.Rlimit
		if unix.Getrlimit(resource, &limit) == nil {
			left := limit.Cur - min(limit.Cur, pages*uint64(os.Getpagesize()))
			least = min(least, left-left/8) // the heap is mapped in large pieces, and never unmapped
		}
	}
	return int(least)
}

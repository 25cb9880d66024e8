package process

import (
	"cmp"
	"runtime/debug"

	"github.com/gridline/gridline/internal/platform/cgroup"
)

// defaultMemoryLimit is assumed where the system does not say.
const defaultMemoryLimit = 2000 << 20

// MemoryLimit returns how many bytes this process may use: the least that its control group, its resource limits and the machine allow.
func MemoryLimit() int { return min(cgroup.Memory(), systemMemoryLimit()) }

// LimitMemory has the garbage collector keep the process within so many megabytes, or within MemoryLimit if that is 0. It returns the limit in bytes.
func (p *Process) LimitMemory(megabytes int) int {
	limit := cmp.Or(megabytes<<20, MemoryLimit())
	// The runtime's limit leaves out the program's code and the kernel's buffers.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(limit/100*85)))
	p.Log.Info("memory is limited", "mb", limit>>20)
	return limit
}

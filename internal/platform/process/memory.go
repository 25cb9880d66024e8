package process

import (
	"cmp"
	"runtime/debug"

	"github.com/gridline/gridline/internal/platform/cgroup"
)

// defaultMemoryLimit is assumed where the system does not say.
const defaultMemoryLimit = 2000 << 20

// LimitMemory has the garbage collector keep the process within so many megabytes or, if that is 0, within what its control
// group and the machine allow. The resource limits apply in either case. It returns the limit in bytes.
func (p *Process) LimitMemory(megabytes int) int {
	limit := min(cmp.Or(megabytes<<20, min(cgroup.Memory(), systemMemoryLimit())), fitResourceLimits())
	// The runtime's limit leaves out the program's code and the kernel's buffers.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(limit/100*85)))
	p.Log.Info("memory is limited", "mb", limit>>20)
	return limit
}

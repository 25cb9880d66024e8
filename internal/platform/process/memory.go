package process

import (
	"runtime/metrics"

	"github.com/gridline/gridline/internal/platform/cgroup"
)

// defaultMemoryLimit is assumed where the system does not say.
const defaultMemoryLimit = 2000 << 20

// MemoryLimit returns how many bytes this process may use: the least that its control group, its resource limits and the machine allow.
func MemoryLimit() int { return min(cgroup.Memory(), systemMemoryLimit()) }

// LiveHeap returns the bytes that were in use at the last garbage collection.
func LiveHeap() int {
	sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

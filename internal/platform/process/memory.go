package process

import (
	"github.com/gridline/gridline/internal/platform/cgroup"
)

// defaultMemoryLimit is assumed where the system does not say.
const defaultMemoryLimit = 2000 << 20

// MemoryLimit returns how many bytes this process may use: the least that its control group, its resource limits and the machine allow.
func MemoryLimit() int { return min(cgroup.Memory(), systemMemoryLimit()) }

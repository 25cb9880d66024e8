package process

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"github.com/gridline/gridline/internal/platform/cgroup"
)

// defaultMemoryLimit is assumed where the system does not say.
const defaultMemoryLimit = 2000 << 20

// LimitMemory has the garbage collector keep the process within so many megabytes or, if that is 0, within what its control
// group and the machine allow. The resource limits apply in either case. It limits the clients' connections to match,
// and returns the limit in bytes.
func (p *Process) LimitMemory(megabytes int) int {
	limit := min(cmp.Or(megabytes<<20, min(cgroup.Memory(), systemMemoryLimit())), fitResourceLimits())
	p.memory = limit
	collectWithin(limit)
	p.Mux.Keyring().LimitConnections(limit)
	p.Log.Info("memory is limited", "mb", limit>>20)
	return limit
}

// The least memory with which a role can hold all that it may be sent. The figures are a machine's nominal size, of which the kernel keeps a part.
const (
	LeastStationMB     = 512
	LeastCoordinatorMB = 1024
)

// FitMemory is LimitMemory for a station or a coordinator, which is told no limit, and may use all that there is.
// It refuses a process with too little, which would work only until it is busy.
func (p *Process) FitMemory(leastMB int) (int, error) {
	if err := checkMemory(min(availableMemory(), dataLimit()), leastMB); err != nil {
		return 0, fmt.Errorf("a %s %w", p.Self.Role, err)
	}
	available := min(availableMemory(), fitResourceLimits())
	p.fitMemory(available)
	return available, nil
}

func checkMemory(bytes, leastMB int) error {
	if bytes < leastMB<<20/8*7 {
		return fmt.Errorf("needs %d MB of memory, and its machine, control group or resource limits allow %d", leastMB, bytes>>20)
	}
	return nil
}

func (p *Process) fitMemory(available int) {
	collectWithin(available)
	p.Mux.Keyring().LimitConnections(connectionMemory(available))
}

func collectWithin(limit int) {
	// The runtime's limit leaves out the program's code and the kernel's buffers.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(limit/100*85)))
}

// availableMemory returns the memory of the process's cgroup, or of the whole machine.
func availableMemory() int { return min(cgroup.Memory(), 2*systemMemoryLimit()) }

// connectionMemory is what a node that is told no limit gives to connections.
func connectionMemory(available int) int {
	const most = 6400 << 20
	return min(available/2, most)
}

// EarlyCollector returns a function to call once a second, at a moment when nothing waits for the process. The function begins a garbage
// collection if the runtime might otherwise begin one before the next call.
//
// Its argument says that a rush, a burst of work that needs all cores, is near or under way. So that no collection takes those cores, it
// collects once before the rush and once after it. Until the second collection has ended it returns true, and the caller should let garbage
// grow: if the heap passed the collector's goal, all work would wait for a collection.
func EarlyCollector() func(rush bool) (lenient bool) {
	// The runtime starts no collection before the heap has grown this part of the way from its live size to its goal.
	const leastRunway = 0.7
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var allocated float64
	var rushed bool
	var tidying atomic.Bool
	return func(rush bool) bool {
		metrics.Read(samples)
		value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
		live, goal, used, perSecond := value(0), value(1), value(2), value(3)-allocated
		allocated += perSecond
		switch {
		case rushed && !rush:
			tidying.Store(true)
			go func() { runtime.GC(); tidying.Store(false) }()
		case used+perSecond > live+leastRunway*(goal-live) || rush && !rushed && used > live+(goal-live)/8:
			go runtime.GC()
		}
		rushed = rush
		return rush || tidying.Load()
	}
}

// GarbageLimiter returns a function to call now and then, which tunes the garbage collector. It lets garbage grow to a
// percentage of the heap. The percentage is lower for a heap that is mostly buffers without pointers, since such buffers
// add nothing to the cost of a collection. In a rush it lets the heap treble. GOGC overrides it.
func GarbageLimiter(percent int) func(rush bool) {
	if os.Getenv("GOGC") != "" {
		return func(bool) {}
	}
	current := percent
	debug.SetGCPercent(current)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	return func(rush bool) {
		metrics.Read(samples)
		wanted := garbagePercent(percent, int(samples[0].Value.Uint64()), int(samples[1].Value.Uint64()))
		if rush {
			wanted = 200
		}
		if wanted != current {
			current = wanted
			debug.SetGCPercent(current)
		}
	}
}

// LimitGarbage runs a GarbageLimiter after each collection.
func LimitGarbage(percent int) {
	limit := GarbageLimiter(percent)
	var again func(rush bool)
	again = func(rush bool) {
		limit(rush)
		runtime.AddCleanup(new(*int), again, false)
	}
	again(false)
}

// garbagePercent returns the GOGC value for a heap with the given live bytes, and bytes that
// must be scanned. It moves in steps, since each change stops the world.
func garbagePercent(most, live, scanned int) int {
	const (
		ofBuffers, step = 15, 5
		fixed           = 3 << 20 // for what even the least collection costs
		mostGarbage     = 3 << 30 // which makes collections rare enough
	)
	live = max(live, 1)
	return max(10, min(most, ofBuffers+(2*most*scanned+100*fixed)/live, 100*mostGarbage/live)/step*step)
}

package process

import (
	"cmp"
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
	collectWithin(limit)
	p.Mux.Keyring().LimitConnections(limit)
	p.Log.Info("memory is limited", "mb", limit>>20)
	return limit
}

// FitMemory is LimitMemory for a station, which is told no limit, and may use all that there is.
func (p *Process) FitMemory() { p.fitMemory(min(availableMemory(), fitResourceLimits())) }

func (p *Process) fitMemory(available int) {
	collectWithin(available)
	p.Mux.Keyring().LimitConnections(connectionMemory(available))
}

func collectWithin(limit int) {
	// The runtime's limit leaves out the program's code and the kernel's buffers.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(limit/100*85)))
}

// availableMemory is that of the control group, or of the whole machine.
func availableMemory() int { return min(cgroup.Memory(), 2*systemMemoryLimit()) }

// connectionMemory is what a node that is told no limit gives to connections. The least leaves room for one from each of 5,000 vehicles.
func connectionMemory(available int) int {
	const least, most = 512 << 20, 6400 << 20
	return max(least, min(available/2, most))
}

// EarlyCollector returns a function to call once a second, at a moment when nothing waits for the process.
// It begins a garbage collection if the runtime might otherwise begin one before the next call.
//
// A collection would take the cores that a rush of work needs, so there is one when a rush is near, and one when it is over. The function
// reports whether garbage should be let grow, which is until that second one has ended: with a goal that the heap has passed, all work would wait for it.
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
		switch allocated += perSecond; {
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

// GarbageLimiter returns a function that is told now and then how much of the heap is a cache without pointers. It lets garbage
// grow to a percentage of the rest alone, since such a cache adds nothing to the cost of a collection. In a rush it lets the heap treble. GOGC overrides it.
func GarbageLimiter(percent int) func(cached int, rush bool) {
	if os.Getenv("GOGC") != "" {
		return func(int, bool) {}
	}
	current := percent
	debug.SetGCPercent(current)
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	return func(cached int, rush bool) {
		metrics.Read(samples)
		wanted := percentOfAll(percent, int(samples[0].Value.Uint64()), cached)
		if rush {
			wanted = 200
		}
		if wanted != current {
			current = wanted
			debug.SetGCPercent(current)
		}
	}
}

// percentOfAll turns a percentage of what is not cached into one of all that is live. A tenth is left for the cache's own turnover.
// A large heap is mostly queries that seldom change, and gets no more garbage than makes collections rare.
func percentOfAll(percent, live, cached int) int {
	const mostGarbage = 3 << 30
	return max(min(percent-percent*cached/max(live, 1), 100*mostGarbage/max(live, 1)), 10)
}

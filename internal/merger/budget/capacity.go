package budget

import "time"

const (
	// Queries may be given this part of the cores. The rest is for receiving frames, collecting garbage and catching up.
	queryShare = 0.7

	// A merger is behind when its logic is busy for more than behindAt of the time. Work on the past then gives way.
	// Capacity is cut, to aim for busyTarget, only if the live seconds alone take that much.
	behindAt   = 0.85
	busyTarget = 0.7
	// It must also have been so at this many plans in a row. A pause, frames that come late and all at once, or a sudden rise in traffic passes sooner.
	patience = 3
	// While other programs take the cores, suspending queries helps little, and late answers are better than gaps.
	starvedPatience = 20
	// Capacity is never cut below this. A merger that is behind with so little work is starved, and suspending would not help.
	leastWork = 100 * time.Millisecond

	// The live heap may take this part of the memory limit. The rest is the garbage collector's room.
	heapShare = 0.75
)

// A load is an amount of each resource that queries use.
type load struct {
	prompt, deferred time.Duration // of one core, each second
	bytes            int
}

// capacity is how much load the merger can carry. It starts from the configuration. Counts can be wrong and a machine
// can be slow or shared, so it is cut whenever the merger is really behind or its heap is really full, and then grows back.
type capacity struct {
	load
	most   load
	behind bool

	promptBehind, deferredBehind streak

	sampledAt, wasBusy, wasPassing time.Duration
	lastHeap                       int
}

func newCapacity(c *Config) capacity {
	cores := time.Duration(queryShare * c.Cores * float64(time.Second))
	most := load{prompt: cores, deferred: cores / 2, bytes: c.QueryBytes}
	return capacity{load: most, most: most}
}

// adjustPrompt takes the work that is being served, for how long in all the logic has been busy, and how much of that was passing work.
func (c *capacity) adjustPrompt(served, now, busy, passing time.Duration, starved bool) {
	elapsed := now - c.sampledAt
	if elapsed < 500*time.Millisecond {
		return
	}
	c.behind = float64(busy-c.wasBusy) > behindAt*float64(elapsed)
	live := max(float64(busy-c.wasBusy-(passing-c.wasPassing))/float64(elapsed), 0.01)
	sustainable := time.Duration(float64(served) * busyTarget / live)
	switch {
	case c.promptBehind.lasts(live > behindAt, starved):
		c.prompt = min(c.prompt, sustainable)
	case live < busyTarget:
		c.prompt = max(grown(c.prompt), sustainable)
	}
	c.prompt = min(max(c.prompt, leastWork), c.most.prompt)
	c.sampledAt = now
	c.wasBusy = busy
	c.wasPassing = passing
}

// adjustDeferred takes the work that is being served, and how many of its seconds wait to be built.
func (c *capacity) adjustDeferred(served time.Duration, waiting int, starved bool) {
	switch {
	case c.deferredBehind.lasts(waiting >= 2, starved):
		c.deferred = min(c.deferred, served*2/3)
	case waiting == 0:
		c.deferred = grown(c.deferred)
	}
	c.deferred = min(max(c.deferred, leastWork), c.most.deferred)
}

func grown(work time.Duration) time.Duration { return work + work/5 }

// A streak counts the plans in a row at which the merger was behind, and the last of those at which it was not starved.
type streak struct{ behind, unstarved int }

// lasts counts one plan, and reports whether the merger has been behind for too long.
func (s *streak) lasts(behind, starved bool) bool {
	switch {
	case !behind:
		*s = streak{}
	case starved:
		*s = streak{behind: s.behind + 1}
	default:
		*s = streak{s.behind + 1, s.unstarved + 1}
	}
	return s.unstarved >= patience || s.behind >= starvedPatience
}

// adjustMemory takes the bytes that queries hold, and the live heap. That changes only at a collection, and a
// figure from before the last cut must not cause another.
func (c *capacity) adjustMemory(held, heap, limit int) {
	switch excess := heap - int(heapShare*float64(limit)); {
	case excess > 0 && heap != c.lastHeap:
		c.bytes = max(0, min(c.bytes, held-excess-limit/20))
	case excess < -limit/10:
		c.bytes = min(c.bytes+limit/50, c.most.bytes)
	}
	c.lastHeap = heap
}

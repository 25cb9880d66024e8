package budget

import "time"

const (
	// Queries may be given this part of the cores. The rest is for receiving frames, collecting garbage and catching up.
	queryShare = 0.7

	// A merger is behind when its logic is busy for more than behindAt of the time. It then aims for busyTarget.
	behindAt   = 0.85
	busyTarget = 0.6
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

	sampledAt, wasBusy time.Duration
	lastHeap           int
}

func newCapacity(c *Config) capacity {
	cores := time.Duration(queryShare * c.Cores * float64(time.Second))
	most := load{prompt: cores, deferred: cores / 2, bytes: c.QueryBytes}
	return capacity{load: most, most: most}
}

// adjustPrompt takes the work that is being served, and for how long in all the logic has been busy.
func (c *capacity) adjustPrompt(served, now, busy time.Duration) {
	elapsed := now - c.sampledAt
	if elapsed < 500*time.Millisecond {
		return
	}
	fraction := max(float64(busy-c.wasBusy)/float64(elapsed), 0.01)
	sustainable := time.Duration(float64(served) * busyTarget / fraction)
	switch {
	case fraction < busyTarget:
		c.prompt = max(c.prompt+c.prompt/10, sustainable)
	case fraction > behindAt && c.behind: // the first time, only work on the past gives way; it may also have been a pause
		c.prompt = min(c.prompt, sustainable)
	}
	c.prompt = min(max(c.prompt, leastWork), c.most.prompt)
	c.behind = fraction > behindAt
	c.sampledAt = now
	c.wasBusy = busy
}

// adjustDeferred takes the work that is being served, and how many of its seconds wait to be built.
func (c *capacity) adjustDeferred(served time.Duration, waiting int) {
	if waiting >= 2 {
		c.deferred = min(c.deferred, served*2/3)
	} else if waiting == 0 {
		c.deferred += c.deferred / 20
	}
	c.deferred = min(max(c.deferred, leastWork), c.most.deferred)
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

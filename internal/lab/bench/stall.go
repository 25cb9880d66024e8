package bench

import (
	"sync"
	"sync/atomic"
	"time"
)

// stallingDisks holds up the reads, writes and syncs of some processes' files. The
// processes are not changed for it, and go on with their other work, as with a real disk.
type stallingDisks struct {
	until sync.Map     // of a time.Time for each node's name
	held  atomic.Int64 // system calls
}

func (d *stallingDisks) stall(name string, span time.Duration) {
	d.until.Store(name, time.Now().Add(span))
}

// await returns once a node's disk is not stalled.
func (d *stallingDisks) await(name string) {
	if until, ok := d.until.Load(name); ok && time.Now().Before(until.(time.Time)) {
		d.held.Add(1)
		time.Sleep(time.Until(until.(time.Time)))
	}
}

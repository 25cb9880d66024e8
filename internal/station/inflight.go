package station

import (
	"time"

	"github.com/gridline/gridline/internal/station/admission"
)

// inflight limits the bytes that a leader has proposed and not yet seen committed, as a congestion window does.
//
// A seal cannot overtake what is before it in the log. So when more is offered than the group's
// links, disks or cores can take, the excess must wait outside the log, where it can be refused.
// The limit shrinks to what is committed in about targetDelay, and grows when commits are quick.
type inflight struct {
	limit int
	bytes int
}

// An inflightEntry is one entry's bytes, and all the bytes that it had to wait for, its own among them.
type inflightEntry struct{ own, all int }

const (
	targetDelay = 200 * time.Millisecond
	minInflight = 64 << 10
	maxInflight = 8 << 20
)

func newInflight() inflight { return inflight{limit: maxInflight / 8} }

func (f *inflight) hasRoom() bool {
	if xWindow {
		return f.bytes < f.limit
	}
	return f.bytes < xPlain
}

var xPlain = int(admission.X("PLAIN", 1024)) << 10

func (f *inflight) add(bytes int) inflightEntry {
	f.bytes += bytes
	return inflightEntry{bytes, f.bytes}
}

func (f *inflight) remove(e inflightEntry, took time.Duration) {
	f.bytes -= e.own
	switch {
	case took < targetDelay/2:
		f.limit = min(f.limit+e.own, maxInflight)
	case took > targetDelay && e.all > minInflight: // fewer bytes than that are not why it was slow
		f.limit = max(min(f.limit, int(int64(e.all)*int64(targetDelay)/int64(took))), minInflight)
	}
}

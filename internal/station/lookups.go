package station

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/rounds"
)

const (
	// maxLookupBytes bounds the batches that wait for a lookup. It is apart from maxBacklog, so resends never crowd out live readings.
	maxLookupBytes = 16 << 20
	// A read that takes longer than slowLoad is followed by a pause of the same length, up to maxLoadPause.
	// A flood of resends then leaves a slow disk, or a busy core, to the commits for half of the time.
	slowLoad     = 10 * time.Millisecond
	maxLoadPause = 200 * time.Millisecond
)

// lookups are the batches that came too late for their second's seal. Logging them would change nothing, so their statuses
// are looked up in the ledger. They wait here until the seal is applied, or until their second has been read from the log.
type lookups struct {
	waiting []pendingLookup // oldest first
	bytes   int

	loading  bool          // one second is read at a time
	resumeAt time.Duration // no read starts before this
}

type pendingLookup struct {
	from  origin
	batch packed.Batch
	since time.Duration
}

// lookUp answers a batch of a closed second, at once if it can.
func (l *leader) lookUp(now node.Now, from origin, b packed.Batch) {
	switch {
	case l.answer(from, b):
	case l.lookups.bytes+len(b) > maxLookupBytes:
		l.refuse(from)
	default:
		l.lookups.waiting = append(l.lookups.waiting, pendingLookup{from, slices.Clone(b), now.Mono})
		l.lookups.bytes += len(b)
	}
}

// answer reports false if the ledger cannot tell yet.
func (l *leader) answer(from origin, b packed.Batch) bool {
	if b.Second() > l.ledger.Sealed() {
		return false
	}
	statuses, ok := l.ledger.Lookup(b)
	if ok {
		l.ack(from, b, statuses)
	}
	return ok
}

// retryLookups answers those that it can, and drops those that their routers have given up on.
func (l *leader) retryLookups(now node.Now) {
	l.lookups.waiting = slices.DeleteFunc(l.lookups.waiting, func(p pendingLookup) bool {
		if !l.answer(p.from, p.batch) {
			if now.Mono-p.since < limits.RoutingTimeout {
				return false
			}
			l.refuse(p.from)
		}
		l.lookups.bytes -= len(p.batch)
		return true
	})
}

// loadForLookups starts to read the evicted second that has been awaited longest.
func (l *leader) loadForLookups(now node.Now) {
	if l.lookups.loading || now.Mono < l.lookups.resumeAt {
		return
	}
	i := slices.IndexFunc(l.lookups.waiting, func(p pendingLookup) bool { return l.ledger.Evicted(p.batch.Second()) != nil })
	if i < 0 {
		return
	}
	second := l.lookups.waiting[i].batch.Second()
	started := now.Mono
	l.lookups.loading = true
	indexes := l.ledger.Evicted(second)
	g := &l.ledger.City.Grid
	l.log.Read(indexes, func(now node.Now, entries [][]byte) {
		if entries == nil {
			l.lookups.loading = false
			l.lookups.resumeAt = now.Mono + maxLoadPause
			return
		}
		var x *ledger.Excerpt
		var err error
		l.station.Env.Background(func() { x, err = ledger.ReadExcerpt(g, second, indexes, entries) }, func(now node.Now) {
			if err != nil {
				l.station.Env.Fail(fmt.Errorf("group %d, second %d: %w", l.log.ID, second, err))
			} else if l.member.leader == l {
				l.loaded(now, x, now.Mono-started)
			}
		})
	})
}

func (l *leader) loaded(now node.Now, x *ledger.Excerpt, took time.Duration) {
	l.lookups.loading = false
	if took > slowLoad {
		l.lookups.resumeAt = now.Mono + min(took, maxLoadPause)
	}
	l.ledger.Load(x)
	l.retryLookups(now)
}

// lookupsDue returns when a pause between reads ends, if any lookup waits for that.
func (l *leader) lookupsDue(now node.Now) time.Duration {
	if len(l.lookups.waiting) > 0 && l.lookups.resumeAt > now.Mono {
		return l.lookups.resumeAt
	}
	return rounds.Never
}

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
func (m *member) lookUp(now node.Now, from origin, b packed.Batch) {
	switch {
	case m.answer(from, b):
	case m.lookups.bytes+len(b) > maxLookupBytes:
		m.station.refuse(from)
	default:
		m.lookups.waiting = append(m.lookups.waiting, pendingLookup{from, slices.Clone(b), now.Mono})
		m.lookups.bytes += len(b)
	}
}

// answer reports false if the ledger cannot tell yet.
func (m *member) answer(from origin, b packed.Batch) bool {
	if b.Second() > m.ledger.Sealed() {
		return false
	}
	statuses, ok := m.ledger.Lookup(b)
	if ok {
		m.ack(from, b, statuses)
	}
	return ok
}

// retryLookups answers those that it can, and drops those that their routers have given up on.
func (m *member) retryLookups(now node.Now) {
	m.lookups.waiting = slices.DeleteFunc(m.lookups.waiting, func(p pendingLookup) bool {
		if !m.answer(p.from, p.batch) {
			if now.Mono-p.since < limits.RoutingTimeout {
				return false
			}
			m.station.refuse(p.from)
		}
		m.lookups.bytes -= len(p.batch)
		return true
	})
}

// loadForLookups starts to read the evicted second that has been awaited longest.
func (m *member) loadForLookups(now node.Now) {
	if m.lookups.loading || now.Mono < m.lookups.resumeAt {
		return
	}
	i := slices.IndexFunc(m.lookups.waiting, func(p pendingLookup) bool { return m.ledger.Evicted(p.batch.Second()) != nil })
	if i < 0 {
		return
	}
	second := m.lookups.waiting[i].batch.Second()
	started := now.Mono
	m.lookups.loading = true
	indexes := m.ledger.Evicted(second)
	g := &m.ledger.City.Grid
	m.log.Read(indexes, func(now node.Now, entries [][]byte) {
		if entries == nil {
			m.lookups.loading = false
			m.lookups.resumeAt = now.Mono + maxLoadPause
			return
		}
		var x *ledger.Excerpt
		var err error
		m.station.Env.Background(func() { x, err = ledger.ReadExcerpt(g, second, indexes, entries) }, func(now node.Now) {
			switch m.lookups.loading = false; {
			case err != nil:
				m.station.Env.Fail(fmt.Errorf("group %d, second %d: %w", m.log.ID, second, err))
			case slices.Equal(m.ledger.Evicted(second), indexes): // unless a snapshot has replaced the ledger
				m.loaded(now, x, now.Mono-started)
			}
		})
	})
}

func (m *member) loaded(now node.Now, x *ledger.Excerpt, took time.Duration) {
	if took > slowLoad {
		m.lookups.resumeAt = now.Mono + min(took, maxLoadPause)
	}
	m.ledger.Load(x)
	m.retryLookups(now)
}

// lookupsDue returns when a pause between reads ends, if any lookup waits for that.
func (m *member) lookupsDue(now node.Now) time.Duration {
	if len(m.lookups.waiting) > 0 && m.lookups.resumeAt > now.Mono {
		return m.lookups.resumeAt
	}
	return rounds.Never
}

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
	// After a search a group pauses for searchPause for each entry that it read, which keeps searches to a fraction of what
	// writing the log costs. Entries that are small cost little, so it need not read less than minSearchRate bytes a second.
	searchPause   = 100 * time.Millisecond
	minSearchRate = 256 << 10
	// searchEntries is about one dictionary's.
	searchEntries = 20
	// minSearchGap lets lookups gather, so that they share a search.
	minSearchGap = 100 * time.Millisecond
	// A leader keeps this many older seconds in memory, which covers the resends that follow a routing timeout.
	olderInMemory = 4
)

// lookups are the batches that came too late for their second's seal. Logging them would change nothing, so their statuses
// are looked up in the ledger. They wait here until the seal is applied, or until the log has been searched for them.
type lookups struct {
	waiting []*pendingLookup // oldest first
	bytes   int

	searching bool
	resumeAt  time.Duration // no search starts before this
}

type pendingLookup struct {
	from   origin
	batch  packed.Batch
	since  time.Duration
	search *ledger.Search // that has been run for it
}

// behind reports whether a further lookup would probably time out.
func (ls *lookups) behind(now node.Now) bool {
	return len(ls.waiting) > 0 && max(ls.resumeAt, now.Mono)-ls.waiting[0].since > limits.RoutingTimeout/2
}

// lookUp answers a batch of a closed second, at once if it can.
func (m *member) lookUp(now node.Now, from origin, b packed.Batch) {
	switch {
	case m.answer(from, b, nil):
	case m.lookups.bytes+len(b) > maxLookupBytes:
		m.station.refuse(from)
	default:
		m.lookups.waiting = append(m.lookups.waiting, &pendingLookup{from: from, batch: slices.Clone(b), since: now.Mono})
		m.lookups.bytes += len(b)
	}
}

// answer reports false if the ledger cannot tell yet.
func (m *member) answer(from origin, b packed.Batch, search *ledger.Search) bool {
	if b.Second() > m.ledger.Sealed() {
		return false
	}
	statuses, ok := m.ledger.Lookup(b, search)
	if ok {
		m.ack(from, b, statuses)
		if m.leader != nil {
			m.leader.noteLate(statuses)
		}
	}
	return ok
}

// retryLookups answers those that it can, and drops those that their routers have given up on.
func (m *member) retryLookups(now node.Now) {
	m.lookups.waiting = slices.DeleteFunc(m.lookups.waiting, func(p *pendingLookup) bool {
		if !m.answer(p.from, p.batch, p.search) {
			if now.Mono-p.since < limits.RoutingTimeout {
				return false
			}
			m.station.refuse(p.from)
		}
		m.lookups.bytes -= len(p.batch)
		return true
	})
}

// searchForLookups starts to search the log for the lookups that have waited longest.
func (m *member) searchForLookups(now node.Now) {
	ls := &m.lookups
	if len(ls.waiting) == 0 || ls.searching || now.Mono < ls.resumeAt || !m.station.admission.HasRoomForThePast() {
		return
	}
	searched := m.ledger
	search := searched.NewSearch()
	var included []*pendingLookup
	for _, p := range ls.waiting {
		if searched.Evicted(p.batch.Second()) && searched.Include(search, p.batch, searchEntries) {
			included = append(included, p)
		}
	}
	if len(included) == 0 {
		return
	}
	ls.searching = true
	m.log.Read(search.Indexes(), func(now node.Now, entries [][]byte) {
		bytes := 0
		for _, entry := range entries {
			bytes += len(entry)
		}
		ls.resumeAt = now.Mono + max(minSearchGap, min(time.Duration(len(entries))*searchPause, time.Duration(bytes)*time.Second/minSearchRate))
		if entries == nil {
			ls.searching = false
			return
		}
		var err error
		m.station.Env.Background(func() { err = search.Run(entries) }, func(now node.Now) {
			switch ls.searching = false; {
			case err != nil:
				m.station.Env.Fail(fmt.Errorf("searching the log of group %d: %w", m.log.ID, err))
			case m.ledger == searched: // unless a snapshot has replaced it
				for _, p := range included {
					p.search = search
				}
				m.retryLookups(now)
			}
		})
	})
}

// lookupsDue returns when a pause between searches ends, if any lookup waits for that.
func (m *member) lookupsDue(now node.Now) time.Duration {
	if len(m.lookups.waiting) > 0 && m.lookups.resumeAt > now.Mono {
		return m.lookups.resumeAt
	}
	return rounds.Never
}

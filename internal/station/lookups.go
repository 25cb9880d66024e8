package station

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/acks"
	"github.com/gridline/gridline/internal/station/ledger"
	"github.com/gridline/gridline/internal/station/lookups"
)

// Without a late_s, a reading that comes after its second's seal was either saved before, or is late. This file tells which, by
// looking the reading up in the second's entries. Any log that leads to the seal's digest gives the same answer (ledger/term.go).
//
// Few readings come so late, so a sealed second soon leaves memory, and has to be read back from the log. But a sender that has
// asked about old seconds usually goes on doing so. Seconds therefore stay until they are older than any that was lately asked
// about, and a stream of resends has the log read only at its start.

const (
	// Sealed seconds stay in memory until they are askedAgainWithin seconds older than when they were asked
	// about, which is longer than a sender pauses before it asks about the same second again.
	askedAgainWithin = 10
	// Unless an older second has been asked about within resendsLast, only the newest second stays.
	resendsLast = time.Minute
	// maxCached bounds the readings that stay in memory for that reason, unless one second alone has more.
	maxCached = 1 << 21
)

// A sealedSecond is a sealed second that is in memory.
type sealedSecond struct {
	*ledger.Second // nil if the log has turned out to lack some of it
	keptAt         time.Duration
	askedAtAge     reading.Second
}

func (g *group) remember(now node.Now, second *ledger.Second) {
	second.Seal()
	g.sealed[second.At] = &sealedSecond{Second: second, keptAt: now.Mono}
}

// logOf returns a seat whose log may have all the entries of a sealed second, or nil.
func (g *group) logOf(second reading.Second) *seat {
	for _, seat := range g.seats {
		if seat.Vouches(second) && seat.mayHave(second) {
			return seat
		}
	}
	return nil
}

func (g *group) canLookUp(second reading.Second) bool {
	if kept := g.sealed[second]; kept != nil {
		return kept.Second != nil
	}
	return g.isOnlyInLog(second)
}

// isOnlyInLog reports whether a sealed second is not in memory, but may be loaded from a log, a copied second or a third copy.
func (g *group) isOnlyInLog(second reading.Second) bool {
	return g.sealed[second] == nil && (g.hasCopied(second) || g.logOf(second) != nil || g.hasThirdCopy(second))
}

// readsAtOnce reports whether a second is loaded without the random wait that spreads stations' reads. That is so if it was just
// sealed, or is a copied second, which is read without the rest of its period.
func (g *group) readsAtOnce(now node.Now, second reading.Second) bool {
	s := g.station
	return g.hasCopied(second) || second >= s.schedule.Sealable(s.schedule.Clock(now))-lookups.OlderInMemory
}

// lookUp replies to a batch of a closed second, or passes it to another station. It reports false if the batch must wait, since
// the second has yet to be sealed, or to be read from the log.
func (g *group) lookUp(now node.Now, from acks.Origin, b packed.Batch) bool {
	s, at := g.station, b.Second()
	kept := g.sealed[at]
	switch w := g.writerOf(at); {
	case kept != nil && kept.Second != nil:
		kept.askedAtAge = s.schedule.Sealable(s.schedule.Clock(now)) - at
		if kept.askedAtAge > 0 {
			g.resendsUntil = now.Mono + resendsLast
		}
		statuses := kept.Lookup(b)
		s.replies.Statuses(from, statuses, g.loansOf(kept.Second, b.CellsWith(&s.view.City.Grid, statuses, ownership.NotOwner)))
	case g.isOnlyInLog(at) || w != nil && at > w.finished:
		return false
	case g.newestWriter() == nil && kept == nil: // The station has stopped writing, and the next writer may still save the batch.
		s.replies.Return(from)
	case kept != nil: // The log has turned out to lack some of the second, and another may have it all.
		s.passOn(now, &wire.Lookup{Router: from.Router, Batch: wire.ForwardedBatch{ID: from.ID, Group: g.id, Batch: b}, Untried: g.holders(now, at)})
	default:
		s.replies.Unknown(from)
	}
	return true
}

// load brings a sealed second into memory, from a copied second, the log or a third copy. From the log it also takes the other
// seconds of the period, which have to be decoded anyway.
func (g *group) load(at reading.Second, done func(node.Now, [][]byte)) {
	if g.hasCopied(at) {
		g.loadCopy(at, done)
		return
	}
	isEvicted := func(at reading.Second) bool { return g.sealed[at] == nil }
	seat := g.logOf(at)
	if seat == nil {
		g.loadThirdCopy(at, done)
		return
	}
	wanted := func(at reading.Second) bool { return isEvicted(at) && seat.Vouches(at) }
	seat.readBack(at, wanted, func(now node.Now, seconds map[reading.Second]*ledger.Second, entries [][]byte, _ bool) {
		for at, second := range seconds {
			if second != nil {
				g.remember(now, second)
			} else if isEvicted(at) {
				g.sealed[at] = &sealedSecond{keptAt: now.Mono}
			}
		}
		done(now, append(entries, nil))
	})
}

// evict drops from memory the sealed seconds that are unlikely to be asked about, and the seconds for which there is no room.
func (g *group) evict(now node.Now) {
	s, seconds := g.station, g.sealed
	g.forgetThirdCopies(s.horizon(now))
	newest, keep := s.schedule.Sealable(s.schedule.Clock(now)), reading.Second(0)
	if now.Mono < g.resendsUntil {
		keep = lookups.OlderInMemory
	}
	for _, kept := range seconds {
		if kept.askedAtAge > lookups.OlderInMemory {
			keep = max(keep, kept.askedAtAge+askedAgainWithin)
		}
	}
	oldest, readings := max(newest-keep, s.horizon(now)), 0
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(seconds))) {
		kept := seconds[at]
		if kept.Second == nil { // The log lacks this second. Forgetting that would have the log read again, and the batch never passed on.
			if at < s.horizon(now) {
				delete(seconds, at)
			}
			continue
		}
		if at < newest-lookups.OlderInMemory {
			readings += kept.Len()
		}
		justRead := now.Mono-kept.keptAt < time.Second
		if !justRead && (at < oldest || readings > maxCached) {
			delete(seconds, at)
			kept.Release()
		}
	}
}

package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

const (
	linger      = 15 * time.Millisecond   // how long a write waits for the other groups' entries of the same round, to share a sync
	roundSpread = 100 * time.Millisecond  // entries that came this recently belong to the current round
	roundGap    = 1200 * time.Millisecond // a group that has had no entries for this long is not waited for

	segmentSpan  = 3900 * time.Millisecond
	idleBatch    = 2 * time.Second // an idle store writes this often, since a segment file can be deleted only after a write has ended it
	maxCallbacks = 4096
)

// A store holds the station's copies of its logs, and saves their changes in the
// write-ahead log. One batch is on its way to the disk at a time, while the next gathers.
type store struct {
	env    node.Env
	wal    *wal.Log
	runs   func() []wire.StationRun // each station's highest run number, by which its older processes are fenced off (fencing.go)
	signed func() []wire.SignedRun
	fail   func(error)

	copies      []*logCopy // in order of group and epoch; one for each log that the station is or was in
	runsUnsaved bool

	dirty, urgent bool
	dirtySince    time.Duration
	afterNext     []func(node.Now) // called when the next batch is durable

	writing      bool
	startedAt    time.Duration
	afterCurrent []func(node.Now) // called when the batch that is being written is durable

	segmentAt time.Duration
}

func (s *store) find(group city.StationID, epoch uint32) (int, bool) {
	return slices.BinarySearchFunc(s.copies, group, func(c *logCopy, id city.StationID) int {
		return cmp.Or(cmp.Compare(c.group, id), cmp.Compare(c.epoch, epoch))
	})
}

// copy returns the station's copy of a log, or nil if it was never a member of that epoch of the group.
func (s *store) copy(group city.StationID, epoch uint32) *logCopy {
	if i, ok := s.find(group, epoch); ok {
		return s.copies[i]
	}
	return nil
}

// hasLater reports whether the station has been in a later epoch of a group.
func (s *store) hasLater(group city.StationID, epoch uint32) bool {
	return slices.ContainsFunc(s.copies, func(c *logCopy) bool { return c.group == group && c.epoch > epoch })
}

// put adds a copy, in place of any other of the same log.
func (s *store) put(c *logCopy) {
	c.baseUnsaved, c.unsaved = true, true
	if i, ok := s.find(c.group, c.epoch); ok {
		s.copies[i] = c
	} else {
		s.copies = slices.Insert(s.copies, i, c)
	}
}

// markDirty says that a copy has changed. An urgent change does not wait for the rest of a round.
func (s *store) markDirty(now node.Now, urgent bool) {
	if !s.dirty {
		s.dirty, s.dirtySince = true, now.Mono
	}
	s.urgent = s.urgent || urgent
}

// saveRuns calls then once the current run numbers are durable.
func (s *store) saveRuns(now node.Now, then func(node.Now)) {
	s.runsUnsaved = true
	s.markDirty(now, true)
	s.whenDurable(now, then)
}

// whenDurable calls f once all changes so far are durable. Calls keep their order.
func (s *store) whenDurable(now node.Now, f func(node.Now)) {
	switch {
	case s.dirty:
		s.afterNext = append(s.afterNext, f)
	case s.writing:
		s.afterCurrent = append(s.afterCurrent, f)
	default:
		f(now)
	}
}

func (s *store) overloaded() bool { return len(s.afterNext)+len(s.afterCurrent) > maxCallbacks }

// stuck reports whether one batch has taken the disk longer than limit.
func (s *store) stuck(now node.Now, limit time.Duration) bool {
	return s.writing && now.Mono-s.startedAt > limit
}

// save starts writing a batch if one is due, and returns when it should next be called.
func (s *store) save(now node.Now) time.Duration {
	due := s.startedAt + idleBatch
	switch {
	case s.writing:
		return now.Mono + idleBatch
	case s.dirty && !s.urgent && s.roundIsOpen(now):
		due = s.dirtySince + linger
	case s.dirty:
		due = now.Mono
	}
	if now.Mono < due {
		return due
	}
	s.startBatch(now)
	return now.Mono + idleBatch
}

// roundIsOpen reports whether some active group has yet to append this round's entries.
func (s *store) roundIsOpen(now node.Now) bool {
	return slices.ContainsFunc(s.copies, func(c *logCopy) bool {
		age := now.Mono - c.appendedAt
		return c.exists() && age > roundSpread && age < roundGap
	})
}

func (s *store) startBatch(now node.Now) {
	checkpoint := s.wal.WantsCheckpoint()
	if checkpoint {
		s.segmentAt = now.Mono
	}
	var records []wal.Record
	var copies []*logCopy // copies[i] is the source of records[i]
	for _, c := range s.copies {
		if c.unsaved || checkpoint {
			records = append(records, c.record(checkpoint))
			copies = append(copies, c)
		}
	}
	if s.runsUnsaved || checkpoint {
		s.runsUnsaved = false
		records = append(records, wal.Record{Runs: s.runs(), Signed: s.signed()})
	}
	s.dirty, s.urgent = false, false
	s.writing, s.startedAt = true, now.Mono
	s.afterCurrent, s.afterNext = s.afterNext, nil

	var err error
	end := now.Mono-s.segmentAt >= segmentSpan
	s.env.Background(func() { err = s.wal.Append(records, end) }, func(now node.Now) {
		if err == nil {
			for i, c := range copies {
				c.noteDurable(&records[i], s.wal.Last())
			}
		}
		s.finishBatch(now, err)
	})
}

func (s *store) finishBatch(now node.Now, err error) {
	if err != nil {
		// The writing flag stays set, so nothing is ever reported as durable again.
		s.fail(fmt.Errorf("writing the write-ahead log: %w", err))
		return
	}
	for i := 0; i < len(s.afterCurrent); i++ { // A callback may add another.
		s.afterCurrent[i](now)
	}
	s.writing = false
	s.afterCurrent = nil
}

package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

const (
	linger      = 15 * time.Millisecond   // the longest that a batch waits for the rest of its round
	roundSpread = 100 * time.Millisecond  // entries that came this recently belong to the present round
	roundGap    = 1200 * time.Millisecond // a group that has had none for so long is not waited for

	segmentSpan = 3900 * time.Millisecond
	idleBatch   = 2 * time.Second // segments must go on ending when there is nothing to save, or old entries would stay
	maxPromises = 4096
)

// A saver has one batch on its way to the disk at a time, and gathers the next.
type saver struct {
	log *wal.Log

	dirty, urgent bool
	dirtySince    time.Duration
	waiting       []func(node.Now) // for the next batch

	busy      bool
	startedAt time.Duration
	promised  []func(node.Now) // for the batch that is on its way

	segmentAt time.Duration
}

// touch says that a copy has changed. An urgent change is not part of a round.
func (s *saver) touch(now node.Now, urgent bool) {
	if !s.dirty {
		s.dirty, s.dirtySince = true, now.Mono
	}
	s.urgent = s.urgent || urgent
}

// afterwards calls f once all changes so far are durable. Calls keep their order.
func (s *saver) afterwards(now node.Now, f func(node.Now)) {
	switch {
	case s.dirty:
		s.waiting = append(s.waiting, f)
	case s.busy:
		s.promised = append(s.promised, f)
	default:
		f(now)
	}
}

func (s *saver) swamped() bool { return len(s.waiting)+len(s.promised) > maxPromises }

// stuck reports whether the disk has been at one batch for longer than limit.
func (s *saver) stuck(now node.Now, limit time.Duration) bool {
	return s.busy && now.Mono-s.startedAt > limit
}

// save starts a batch if one is due, and returns when to look again.
func (h *Host) save(now node.Now) time.Duration {
	s := &h.saver
	due := s.startedAt + idleBatch
	switch {
	case s.busy:
		return now.Mono + idleBatch
	case s.dirty && !s.urgent && h.roundIsOpen(now):
		due = s.dirtySince + linger
	case s.dirty:
		due = now.Mono
	}
	if now.Mono < due {
		return due
	}
	h.startBatch(now)
	return now.Mono + idleBatch
}

// roundIsOpen reports whether some group that takes part in rounds has yet to bring its entries.
func (h *Host) roundIsOpen(now node.Now) bool {
	return slices.ContainsFunc(h.groups, func(g *Group) bool {
		age := now.Mono - g.appendedAt
		return age > roundSpread && age < roundGap
	})
}

func (h *Host) startBatch(now node.Now) {
	s := &h.saver
	checkpoint := s.log.WantsCheckpoint()
	if checkpoint {
		s.segmentAt = now.Mono
	}
	var records []wal.Record
	for _, c := range h.copies {
		if c.unsaved || checkpoint {
			records = append(records, c.record(checkpoint))
		}
	}
	if h.fence.unsaved || checkpoint {
		h.fence.unsaved = false
		records = append(records, wal.Record{Runs: h.knownRuns()})
	}
	s.dirty, s.urgent, s.busy, s.startedAt = false, false, true, now.Mono
	s.promised, s.waiting = s.waiting, nil

	var err error
	end := now.Mono-s.segmentAt >= segmentSpan
	h.Env.Background(func() { err = s.log.Append(records, end) }, func(now node.Now) { h.finishBatch(now, err) })
}

func (h *Host) finishBatch(now node.Now, err error) {
	s := &h.saver
	if err != nil {
		// The saver stays busy for good, so nothing is ever promised again.
		h.stop(fmt.Errorf("writing the write-ahead log: %w", err))
		return
	}
	for i := 0; i < len(s.promised); i++ { // It may grow meanwhile.
		s.promised[i](now)
	}
	s.busy, s.promised = false, nil
}

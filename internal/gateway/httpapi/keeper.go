package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
)

// A monitor saves its rule's states from time to time, and as their alert.Keeper also before each alert is posted.

// savedPerSecond is the bytes of states that a rule with a selector may write. The coordinators keep every version for a while.
const savedPerSecond = 100 << 10

// An absence remembers that the coordinators have just failed to answer, so that they delay few posts.
type absence struct {
	mu sync.Mutex
	at time.Time
}

func (a *absence) note(err error) {
	if errors.Is(err, control.ErrUnavailable) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.at = time.Now()
	}
}

// call gives a request a short time, or none while they are absent.
func (a *absence) call(ctx context.Context, request func(context.Context) error) error {
	a.mu.Lock()
	absent := time.Since(a.at) < 2*receiptTimeout
	a.mu.Unlock()
	if absent {
		return control.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	err := request(ctx)
	a.note(err)
	return err
}

// rewrite replaces a record by what next makes of it, unless that is nil. If insisted on, it tries again after another gateway was first.
func (m *monitor) rewrite(ctx context.Context, key string, insist bool, next func(old []byte) []byte) (saved bool, _ error) {
	m.saving.Lock()
	defer m.saving.Unlock()
	const tries = 3
	old := m.backend.records(key)[0]
	for range tries {
		record := next(old)
		if record == nil {
			return false, nil
		}
		m.shelf.Flush()
		err := m.receipts.absence.call(ctx, func(ctx context.Context) error {
			err := m.backend.control.SwapRecord(ctx, key, old, record)
			if saved = err == nil; !errors.Is(err, control.ErrConflict) || !insist {
				return err
			}
			if old, err = m.backend.control.GetRecord(ctx, key); errors.Is(err, control.ErrNotFound) {
				return nil
			}
			return err
		})
		if saved || err != nil {
			return saved, err
		}
	}
	return false, nil
}

func (m *monitor) CatchUp(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	return m.backend.catchUp(ctx)
}

// A queue is a rule's alert.Notifier or alert.Batcher.
type queue interface {
	Doubt() bool
	Withdraw(coveredSince time.Time) []alert.Alarm
	Idle() bool
}

func (m *monitor) review(ctx context.Context, q queue, forget func(alert.Alarm)) error {
	if !q.Doubt() {
		return nil
	}
	covered, err := m.coveredSince(ctx)
	if err != nil || covered.IsZero() {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, alarm := range q.Withdraw(covered) {
		forget(alarm)
	}
	return nil
}

func (m *monitor) Review(ctx context.Context) error {
	return m.review(ctx, m.notifier, func(a alert.Alarm) { m.state = m.state.Without(a) })
}

func (s *selectorMonitor) Review(ctx context.Context) error {
	return s.review(ctx, s.batcher, s.matches.Forget)
}

// Save writes nothing for a rule that is gone, whose record would outlive it.
func (m *monitor) Save(ctx context.Context, _ int) (bool, error) {
	saved, err := m.save(ctx, true)
	return saved || m.isDeleted(), err
}

func (s *selectorMonitor) Save(ctx context.Context, shard int) (bool, error) {
	saved, err := s.save(ctx, shard, true)
	return saved || s.isDeleted(), err
}

// keepSaved saves the state when it changes. It has its own goroutine, because evaluation must not wait for a coordinator.
func (m *monitor) keepSaved(ctx context.Context) {
	for m.sleep(ctx, checkEvery) {
		m.shelf.Tidy()
		if m.notebook.tidy(); m.Review(ctx) == nil { // or others would adopt a false alarm
			_, _ = m.save(ctx, false) // if it fails, another gateway was first, or the next iteration tries again
		}
	}
}

func (s *selectorMonitor) keepSaved(ctx context.Context) {
	for next := 0; s.sleep(ctx, checkEvery); {
		s.shelf.Tidy()
		if s.notebook.tidy(); s.Review(ctx) != nil {
			continue
		}
		for n := 0; n < alert.Shards && s.mayWrite(); n, next = n+1, (next+1)%alert.Shards {
			_, _ = s.save(ctx, next, false)
		}
	}
}

// save writes the state if it is news. If insisted on, it does so unless the saved one is ahead.
func (m *monitor) save(ctx context.Context, insist bool) (bool, error) {
	return m.rewrite(ctx, stateRecord+m.rule.ID, insist, func(old []byte) []byte {
		if m.isDeleted() {
			return nil
		}
		saved := m.saved(old)
		state, newer := m.merge(saved)
		if !newer && (!insist || state.EndMS < saved.EndMS) {
			return nil
		}
		record, _ := json.Marshal(state)
		return record
	})
}

// merge adopts the episodes and debts of the saved state, and returns what should take its place, if anything.
func (m *monitor) merge(saved alert.Saved) (next alert.Saved, newer bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.relieved.Load() {
		m.state = m.rule.NoteEnd(m.state, saved.State) // ahead of the windows that come all at once when it is back
		return next, false
	}
	m.notifier.Assume(m.rule.OwedBeside(m.state, saved))
	var adopted []alert.Notification
	m.state, adopted = m.rule.Adopt(m.state, saved.State)
	m.notifier.Send(adopted)
	next = alert.Saved{State: m.state, Debt: m.notifier.Debt()}
	return next, next.Supersedes(saved)
}

func (s *selectorMonitor) save(ctx context.Context, shard int, insist bool) (bool, error) {
	return s.rewrite(ctx, s.keys[shard], insist, func(old []byte) []byte {
		if s.isDeleted() || !s.mayWrite() {
			return nil
		}
		return s.recordAfter(shard, old, insist)
	})
}

// mayWrite reports whether the rule is within savedPerSecond, give or take a few seconds' worth.
func (s *selectorMonitor) mayWrite() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Until(s.writtenUntil) < 2*checkEvery
}

// recordAfter returns what should take the place of a shard's record, or nil.
func (s *selectorMonitor) recordAfter(shard int, old []byte, insist bool) []byte {
	encode := s.merge(shard, old, insist)
	if encode == nil {
		return nil
	}
	record := encode()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.adopted[shard] = record
	s.writtenUntil = time.Now().Add(max(0, time.Until(s.writtenUntil)) + time.Duration(len(record))*time.Second/savedPerSecond)
	return record
}

func (s *selectorMonitor) merge(shard int, old []byte, insist bool) (encode func() []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.relieved.Load() {
		s.matches.NoteEnds(shard, old)
		return nil
	}
	if !bytes.Equal(old, s.adopted[shard]) {
		s.batcher.Assume(s.matches.OwedBeside(shard, old))
		events, done := s.matches.Adopt(shard, old)
		if s.batcher.Send(events); done {
			s.adopted[shard] = old
		}
	}
	if !insist && !s.matches.Supersedes(shard, old, s.batcher.Debts) {
		return nil
	}
	if s.matches.Trails(shard) { // It would write over episodes that it has yet to adopt.
		return nil
	}
	return s.matches.Record(shard, s.batcher.Debts(shard))
}

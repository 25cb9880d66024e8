package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// A rule that is deleted or replaced may still owe notifications. So it leaves a record, by which any gateway can go on with them.
// The first gateway to finish removes the rule's records. So each first takes on all that those hold.

const (
	retiredRecord = "rule-retired/"
	// A deleted rule's notifications are tried for keepRetired. That is cut to resolveTimeout if its room is needed,
	// or if the receiver goes by labels, and could take them for those of a later rule.
	keepRetired    = 24 * time.Hour
	resolveTimeout = time.Minute
)

func retiredKey(r *alert.Rule) string { return fmt.Sprint(retiredRecord, r.CreatedMS, "-", r.ID) }

func leavesRecord(r *alert.Rule) bool { return r.Webhook != "" && !r.Repeats() }

// keysToRetire returns what the leader needs to write that record, or nil if a saved rule leaves none.
func keysToRetire(record []byte) *control.RuleKeys {
	var r alert.Rule
	if json.Unmarshal(record, &r) != nil || !leavesRecord(&r) {
		return nil
	}
	return &control.RuleKeys{State: stateRecord + r.ID, Retirement: retiredKey(&r)}
}

func (m *monitor) isDeleted() bool {
	select {
	case <-m.deleted:
		return true
	default:
		return false
	}
}

// retire ends a monitor's evaluation. The node's lock must be held.
func (h *alertHandlers) retire(m *monitor) {
	h.retiring[m] = time.Now()
	close(m.deleted)
}

// resumeRetired starts a monitor for each deleted rule that has a record and none. The node's lock must be held.
func (h *alertHandlers) resumeRetired(u *view.Update) {
	var running map[string]bool
	for key, record := range u.Records.Put {
		var r control.Retirement
		if !strings.HasPrefix(key, retiredRecord) || json.Unmarshal(record, &r) != nil {
			continue
		}
		if running == nil {
			running = map[string]bool{}
			for m := range h.retiring {
				running[retiredKey(&m.rule)] = true
			}
		}
		if running[key] {
			continue
		}
		if m := h.newMonitor(r.Rule, r.Saved); m != nil {
			m.retiredMS = r.AtMS
			h.retire(m)
			h.start(m)
		}
	}
}

// evictRetired gives up on some deleted rules that have had their resolveTimeout. The node's lock must be held.
func (h *alertHandlers) evictRetired(which func(*monitor) bool) {
	for m, at := range h.retiring {
		if time.Since(at) > resolveTimeout && which(m) {
			m.evicted.Store(true)
		}
	}
}

// resolveAll ends a deleted rule's alerts, and those that only other gateways have seen.
func (m *monitor) resolveAll() {
	labels := m.current().Labels
	m.settleNotes(nil)
	m.move(alert.State.Retired)
	var r control.Retirement
	if json.Unmarshal(m.backend.records(retiredKey(&m.rule))[0], &r) == nil {
		saved := m.saved(r.Saved)
		saved.Labels = labels
		m.notifier.Assume(append(m.rule.Owed(saved), m.rule.Changes(saved.State, saved.Retired())...))
	}
}

func (s *selectorMonitor) resolveAll() {
	if s.dropUnless(func(watched) bool { return false }); !leavesRecord(&s.rule) {
		return
	}
	saved, owed := s.load()
	millis, _ := inspect(s.backend, s.backend.Millis)
	for id := range saved.All() {
		owed = saved.Drop(owed, id, millis)
	}
	s.batcher.Assume(owed)
}

// payOff waits until a deleted rule owes nothing or is given up on, and reports false if the gateway stops first.
// Saved returns what its record is to hold, and crowded whether its room is needed.
func (m *monitor) payOff(ctx context.Context, q queue, saved func() []byte, crowded func() bool) bool {
	began, checkedAt, recorded := time.Now(), time.Now(), m.retiredMS != 0
	for pause := 100 * time.Millisecond; !q.Idle() && ctx.Err() == nil; time.Sleep(pause) {
		m.shelf.Tidy()
		millis, _ := inspect(m.backend, m.backend.Millis)
		if m.retiredMS == 0 {
			m.retiredMS = millis
		}
		if time.Since(began) > resolveTimeout {
			if pause = checkEvery; m.rule.Repeats() || m.evicted.Load() || crowded() || millis-m.retiredMS > keepRetired.Milliseconds() {
				break
			}
		}
		// Another gateway may have finished just as this one wrote. Later on, it has given up instead.
		if recorded && time.Since(checkedAt) > checkEvery && time.Since(began) < resolveTimeout {
			recorded, checkedAt = m.backend.records(retiredKey(&m.rule))[0] != nil, time.Now()
		}
		if !recorded && leavesRecord(&m.rule) {
			record := control.Retirement{Rule: json.RawMessage(m.record), AtMS: m.retiredMS, Saved: saved()}.Encode()
			m.shelf.Flush()
			recorded = m.receipts.absence.call(ctx, func(ctx context.Context) error { return m.backend.control.PutRecord(ctx, retiredKey(&m.rule), record) }) == nil
		}
	}
	if ctx.Err() != nil {
		return false
	}
	if leavesRecord(&m.rule) {
		_ = m.backend.control.PutRecord(ctx, retiredKey(&m.rule), nil) // if it fails, the next gateway to start does it
	}
	return true
}

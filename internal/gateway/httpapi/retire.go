package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/model/view"
)

// A rule that is deleted or replaced may still owe notifications. It then leaves a record, by which any gateway can go on with them.

const (
	retiredRecord = "rule-retired/"
	// A deleted rule's notifications are tried for keepRetired. That is cut to resolveTimeout if its room is needed,
	// or if the receiver goes by labels, and could take them for those of a later rule.
	keepRetired    = 24 * time.Hour
	resolveTimeout = time.Minute
)

// A retirement is that record.
type retirement struct {
	Rule  json.RawMessage `json:"rule"`
	AtMS  int64           `json:"at_ms"`
	Saved json.RawMessage `json:"saved,omitempty"` // with a selector, the shards' records stay instead
}

func (m *monitor) retiredKey() string {
	return fmt.Sprint(retiredRecord, m.rule.CreatedMS, "-", m.rule.ID)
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
		var r retirement
		if !strings.HasPrefix(key, retiredRecord) || json.Unmarshal(record, &r) != nil {
			continue
		}
		if running == nil {
			running = map[string]bool{}
			for m := range h.retiring {
				running[m.retiredKey()] = true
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

// payOff waits until a deleted rule owes nothing or is given up on, and reports false if the gateway stops first.
// Saved returns what its record is to hold, and crowded whether its room is needed.
func (m *monitor) payOff(ctx context.Context, q queue, saved func() []byte, crowded func() bool) bool {
	began, recorded, owed := time.Now(), m.retiredMS != 0, !q.Idle()
	for pause := 100 * time.Millisecond; !q.Idle() && ctx.Err() == nil; time.Sleep(pause) {
		millis, _ := inspect(m.backend, m.backend.Millis)
		if m.retiredMS == 0 {
			m.retiredMS = millis
		}
		if time.Since(began) > resolveTimeout {
			if pause = checkEvery; m.rule.Repeats() || m.evicted.Load() || crowded() || millis-m.retiredMS > keepRetired.Milliseconds() {
				break
			}
		}
		if !recorded && !m.rule.Repeats() {
			record, _ := json.Marshal(retirement{json.RawMessage(m.record), m.retiredMS, saved()})
			recorded = m.receipts.absence.call(ctx, func(ctx context.Context) error { return m.backend.control.PutRecord(ctx, m.retiredKey(), record) }) == nil
		}
	}
	if ctx.Err() != nil {
		return false
	}
	if recorded || owed && !m.rule.Repeats() {
		_ = m.backend.control.PutRecord(ctx, m.retiredKey(), nil) // if it fails, the next gateway to start does it
	}
	return true
}

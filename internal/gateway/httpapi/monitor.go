package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// The kinds of record. A rule's state is saved now and then, by whichever gateway is first.
const (
	ruleRecord     = control.RulePrefix
	stateRecord    = "rule-state/"
	receiptsRecord = "rule-receipts/"
)

const (
	// checkEvery is how often a monitor looks for what no answer announces: a deleted query, or a state that is still to be saved.
	checkEvery = 2 * time.Second
	// resolveTimeout is how long a monitor keeps trying to deliver the resolutions of a deleted rule's alerts.
	resolveTimeout = time.Minute
)

// A monitor subscribes to one rule's query, and evaluates the rule against each answer.
type monitor struct {
	backend  *backend
	record   string // the rule as it is saved
	rule     alert.Rule
	memory   int // the bytes that the rule takes
	notifier *alert.Notifier
	receipts receipts
	deleted  chan struct{}
	finished chan struct{}    // closed once it has sent its last notification
	earlier  []chan struct{}  // the same of the rules that had its id and webhook
	relieved *atomic.Bool     // its gateway's
	many     *selectorMonitor // which takes its place, if the rule has a selector

	mu    sync.Mutex
	state alert.State
}

// updateMonitors starts and stops monitors to match the rules in the view. The node's lock must be held.
func (h *alertHandlers) updateMonitors(v *view.View, u *view.Update) {
	if len(u.Records.Put) == 0 && len(u.Records.Drop) == 0 {
		return
	}
	for id, m := range h.monitors {
		if m.record != string(v.Records[ruleRecord+id]) {
			close(m.deleted)
			delete(h.monitors, id)
			h.retiring[m] = true
		}
	}
	for key, record := range u.Records.Put {
		id, isRule := strings.CutPrefix(key, ruleRecord)
		if !isRule || h.monitors[id] != nil {
			continue
		}
		m := &monitor{backend: h.backend, record: string(record), deleted: make(chan struct{}), finished: make(chan struct{}), relieved: &h.relieved}
		if err := json.Unmarshal(record, &m.rule); err != nil {
			h.log.Error("cannot read an alert rule", "rule", id, "error", err)
			continue
		}
		m.receipts = receipts{h.backend, fmt.Sprint(receiptsRecord, m.rule.CreatedMS, "-", id), h.name}
		m.notifier = alert.NewNotifier(m.rule.Rule, h.webhooks, m.receipts)
		saved := m.saved(v.Records[stateRecord+id])
		if q := h.backend.standingQuery(m.rule.Query); q != nil {
			saved.Labels = q.Labels
		}
		m.state = saved.State
		m.notifier.Send(m.rule.Owed(saved))
		for old := range h.retiring {
			if old.rule.ID == id && old.rule.Webhook == m.rule.Webhook {
				m.earlier = append(m.earlier, old.finished)
			}
		}
		m.memory = memoryOfRule(&m.rule.Rule)
		run := m.run
		if m.rule.Selector != "" {
			var err error
			if m.many, err = newSelectorMonitor(m, h.webhooks, &h.backlog); err != nil {
				h.log.Error("cannot read an alert rule's selector", "rule", id, "error", err)
				continue
			}
			run = m.many.run
		}
		h.monitors[id] = m
		go func() {
			run(h.ctx)
			close(m.finished)
			h.backend.host.Do(func(node.Now) { delete(h.retiring, m) })
		}()
	}
}

// saved reads a state's record. One that belongs to an earlier rule of the same id counts as none.
func (m *monitor) saved(record []byte) (state alert.Saved) {
	if json.Unmarshal(record, &state) != nil || state.CreatedMS != m.rule.CreatedMS {
		return alert.Saved{State: m.rule.Start()}
	}
	return state
}

func (m *monitor) current() alert.State {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.state
}

func (m *monitor) move(step func(alert.State) alert.State) {
	m.mu.Lock()
	defer m.mu.Unlock()
	next := step(m.state)
	m.notifier.Send(m.rule.Changes(m.state, next))
	m.state = next
}

func (m *monitor) run(life context.Context) {
	ctx, stop := context.WithCancel(life)
	defer stop()
	go m.deliver(ctx, m.notifier.Run)
	var saver sync.WaitGroup
	saver.Go(func() { m.keepSaved(ctx) })
	for m.watch(ctx) != nil && m.sleep(ctx, checkEvery) {
	}
	if ctx.Err() != nil {
		return // a gateway that stops resolves nothing: the others go on
	}
	m.move(alert.State.Retired)
	saver.Wait()
	if m.rule.Webhook != "" {
		m.receipts.removeAfter(life, resolveTimeout) // by when every gateway has finished with them
	}
	for began := time.Now(); !m.notifier.Idle() && time.Since(began) < resolveTimeout && ctx.Err() == nil; {
		time.Sleep(100 * time.Millisecond)
	}
}

// deliver posts after the rules that this one has replaced. Alertmanager knows an alert by its labels, so a late resolution of theirs would end this one's alert.
func (m *monitor) deliver(ctx context.Context, run func(context.Context)) {
	for _, finished := range m.earlier {
		<-finished
	}
	run(ctx)
}

// sleep reports whether the monitor is still wanted after a time.
func (m *monitor) sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-m.deleted:
	case <-ctx.Done():
	}
	return false
}

// watch evaluates answers until the rule is deleted or the gateway stops.
func (m *monitor) watch(ctx context.Context) error {
	after := gateway.Position{After: reading.SecondOf(m.current().EndMS)}
	evaluate := func(events []gateway.Event, _ gateway.Offset) {
		for i := range events {
			m.evaluate(&events[i])
		}
	}
	repeat := func() { m.notifier.Send(m.rule.Firing(m.current())) }
	return m.follow(ctx, gateway.Subscription{Queries: []string{m.rule.Query}, Offset: gateway.Offset{Position: after}}, evaluate, m.checkQueryExists, repeat)
}

// follow hands on a subscription's events, with how far it had been read before them. In between it calls onCheck and onRepeat when they are due.
func (m *monitor) follow(ctx context.Context, sub gateway.Subscription, evaluate func([]gateway.Event, gateway.Offset), onCheck, onRepeat func()) error {
	f, err := m.backend.subscribe(sub)
	if err != nil {
		return err
	}
	defer f.close()
	check := time.NewTicker(checkEvery)
	repeat := time.NewTicker(alert.RepeatEvery)
	defer check.Stop()
	defer repeat.Stop()
	for {
		events, err := f.read()
		if err != nil {
			return err
		}
		for i := 0; i < len(events) && m.relieved.Load(); i++ {
			if events[i].Gap == gateway.Unanswered {
				events[i].Gap = alert.LeftToOthers
			}
		}
		if evaluate(events, f.offset); f.full(events) {
			continue
		}
		select {
		case <-f.wake:
		case <-check.C:
			onCheck()
		case <-repeat.C:
			if m.rule.Repeats() && !m.relieved.Load() {
				onRepeat()
			}
		case <-m.deleted:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (m *monitor) evaluate(e *gateway.Event) {
	m.move(func(s alert.State) alert.State { return m.rule.Judge(s, e.Query, new(answerOf(e)), e.Answer.Flow) })
}

// checkQueryExists counts the time for which a rule's query does not exist as a gap.
func (m *monitor) checkQueryExists() {
	millis, _ := inspect(m.backend, func(now node.Now) int64 {
		if m.backend.standingQuery(m.rule.Query) != nil {
			return 0
		}
		return m.backend.Millis(now)
	})
	if millis != 0 {
		m.move(func(s alert.State) alert.State { return m.rule.Absent(s, millis) })
	}
}

// keepSaved saves the state when it changes. It has its own goroutine, because evaluation must not wait for a coordinator.
func (m *monitor) keepSaved(ctx context.Context) {
	key := stateRecord + m.rule.ID
	for m.sleep(ctx, checkEvery) {
		old, _ := inspect(m.backend, func(node.Now) []byte { return m.backend.View().Records[key] })
		if state, newer := m.merge(m.saved(old)); newer {
			record, _ := json.Marshal(state)
			_ = m.backend.control.SwapRecord(ctx, key, old, record) // if it fails, another gateway was first, or the next iteration tries again
		}
	}
	// Each gateway does this after its own last write, so no state outlives its rule.
	if old, err := m.backend.control.GetRecord(ctx, key); err == nil && m.saved(old).State != m.rule.Start() {
		_ = m.backend.control.SwapRecord(ctx, key, old, nil)
	}
}

// merge adopts the episodes of the saved state, and returns what should take its place, if anything.
func (m *monitor) merge(saved alert.Saved) (next alert.Saved, newer bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.relieved.Load() {
		m.state = m.state.NoteEnd(saved.State) // ahead of the windows that come all at once when it is back
		return next, false
	}
	var adopted []alert.Notification
	m.state, adopted = m.rule.Adopt(m.state, saved.State)
	m.notifier.Send(adopted)
	next = alert.Saved{State: m.state, Debt: m.notifier.Debt()}
	return next, next.Supersedes(saved)
}

func (m *monitor) describe() api.Alert {
	a := api.Alert{ID: m.rule.ID, CreatedMS: m.rule.CreatedMS, Owner: m.rule.Owner, Rule: m.rule.Rule}
	if m.many != nil {
		m.many.describe(&a)
		return a
	}
	state := m.current()
	if a.State, a.SinceMS = state.Name(); a.State == api.Pending || a.State == api.Firing {
		a.CutoffMS = state.CutoffMS
	}
	if err := m.notifier.Failure(); err != nil {
		a.DeliveryError = err.Error()
	}
	return a
}

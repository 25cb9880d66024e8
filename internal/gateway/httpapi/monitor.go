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

// checkEvery is how often a monitor looks for what no answer announces: a deleted query, or a state that is still to be saved.
const checkEvery = 2 * time.Second

// A monitor subscribes to one rule's query, and evaluates the rule against each answer.
type monitor struct {
	*cuts    // its gateway's
	backend  *backend
	record   string // the rule as it is saved
	rule     alert.Rule
	memory   int // the bytes that the rule takes
	notifier *alert.Notifier
	receipts receipts
	notebook *notebook
	shelf    *alert.Shelf
	deleted  chan struct{}
	finished chan struct{}    // closed once it has sent its last notification
	earlier  []chan struct{}  // the same of the rules that had its id and webhook
	relieved *atomic.Bool     // its gateway's
	many     *selectorMonitor // which takes its place, if the rule has a selector

	retiredMS int64       // when the rule was deleted, once that is known
	evicted   atomic.Bool // it is to give up on what it owes
	saving    sync.Mutex  // held while a state is written

	mu        sync.Mutex
	state     alert.State
	inherited []alert.Note // from another process, and not yet over
}

// updateMonitors starts and stops monitors to match the rules in the view. The node's lock must be held.
func (h *alertHandlers) updateMonitors(v *view.View, u *view.Update) {
	if len(u.Records.Put) == 0 && len(u.Records.Drop) == 0 {
		return
	}
	for id, m := range h.monitors {
		if m.record != string(v.Records[ruleRecord+id]) {
			delete(h.monitors, id)
			h.retire(m)
		}
	}
	h.resumeRetired(u)
	for key, record := range u.Records.Put {
		id, isRule := strings.CutPrefix(key, ruleRecord)
		if !isRule || h.monitors[id] != nil {
			continue
		}
		m := h.newMonitor(record, v.Records[stateRecord+id])
		if m == nil {
			continue
		}
		for old := range h.retiring {
			if old.rule.ID == id && old.rule.Webhook == m.rule.Webhook {
				m.earlier = append(m.earlier, old.finished)
			}
		}
		h.monitors[id] = m
		h.start(m)
	}
}

// newMonitor goes on from the records of a rule and of its state. It returns nil if it cannot read the rule. The node's lock must be held.
func (h *alertHandlers) newMonitor(record, state []byte) *monitor {
	m := &monitor{backend: h.backend, cuts: h.cuts, record: string(record), deleted: make(chan struct{}), finished: make(chan struct{}), relieved: &h.relieved}
	err := json.Unmarshal(record, &m.rule)
	m.receipts = receipts{h.backend, fmt.Sprint(receiptsRecord, m.rule.CreatedMS, "-", m.rule.ID), h.name, new(absence)}
	if err == nil && m.rule.Selector != "" {
		m.many, err = newSelectorMonitor(m, h.webhooks, &h.backlog)
	}
	if err != nil {
		h.log.Error("cannot read an alert rule", "rule", m.rule.ID, "error", err)
		return nil
	}
	m.notifier = alert.NewNotifier(&m.rule, h.webhooks, m.receipts)
	m.notebook = &notebook{folder: h.folder, estate: &h.estate, name: notePageName(record), rule: record, log: h.log, source: m.notifier}
	m.notifier.Keeper, m.notifier.Pace, m.notifier.Notebook, m.memory = m, m, m.notebook, memoryOfRule(&m.rule.Rule)
	page := h.pages[m.notebook.name]
	m.inherited, m.notebook.stored = page.Notes, page.Copy
	delete(h.pages, m.notebook.name)
	if m.shelf = h.shelves.Of(record); m.many != nil {
		m.many.batcher.Notebook, m.many.batcher.Shelf, m.notebook.source = m.notebook, m.shelf, m.many.batcher
	} else {
		m.notifier.Shelf = m.shelf
		m.notifier.Inherit(&m.rule, m.inherited)
	}
	saved := m.saved(state)
	if q := h.backend.standingQuery(m.rule.Query); q != nil {
		saved.Labels = q.Labels
	}
	m.state, saved.Unsent = saved.State, saved.Unsent || m.shelfMayEndJams()
	m.notifier.Send(m.rule.Owed(saved))
	return m
}

// shelfMayEndJams reports whether the alerts that fire must be queued at the start. Old resolutions are then left out for them.
func (m *monitor) shelfMayEndJams() bool { return m.rule.Repeats() && !m.shelf.Empty() }

func (h *alertHandlers) start(m *monitor) {
	run := m.run
	if m.many != nil {
		run = m.many.run
	}
	go func() {
		if run(h.ctx); h.ctx.Err() == nil {
			m.notebook.discard()
			m.shelf.Discard()
		}
		close(m.finished)
		h.backend.host.Do(func(node.Now) { delete(h.retiring, m) })
	}()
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
	for !m.isDeleted() && m.watch(ctx) != nil && m.sleep(ctx, checkEvery) {
	}
	if ctx.Err() != nil {
		return // a gateway that stops resolves nothing: the others go on
	}
	m.resolveAll()
	saver.Wait()
	m.removeState(ctx)
	saved := func() []byte {
		record, _ := json.Marshal(alert.Saved{State: m.rule.Start(), Debt: m.notifier.Debt()})
		return record
	}
	if m.payOff(ctx, m.notifier, saved, func() bool { return false }) && m.rule.Webhook != "" {
		m.receipts.removeAfter(life, resolveTimeout) // by when every gateway has finished with them
	}
}

// removeState is called by each gateway after its own last write, so no state outlives its rule.
func (m *monitor) removeState(ctx context.Context) {
	m.saving.Lock()
	defer m.saving.Unlock()
	key := stateRecord + m.rule.ID
	if old, err := m.backend.control.GetRecord(ctx, key); err == nil && m.saved(old).State != m.rule.Start() {
		_ = m.backend.control.SwapRecord(ctx, key, old, nil)
	}
}

// deliver posts after the rules that this one has replaced. Alertmanager knows an alert by its labels, so a late resolution of theirs would end this one's alert.
// Those have given up by the time that it stops waiting. Others go on, and may be refused for good.
func (m *monitor) deliver(ctx context.Context, run func(context.Context)) {
	patience, cancel := context.WithTimeout(ctx, resolveTimeout+resolveTimeout/2)
	defer cancel()
	for _, finished := range m.earlier {
		select {
		case <-finished:
		case <-patience.Done():
		}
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
	a := new(answerOf(e))
	m.move(func(s alert.State) alert.State { return m.rule.Judge(s, e.Query, a, e.Answer.Flow) })
	m.settleNotes(a)
}

// settleNotes resolves the inherited alerts that the newest answer ends, or without one all.
func (m *monitor) settleNotes(a *api.Answer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var resolutions []alert.Notification
	m.inherited, resolutions = m.rule.SettleNotes(m.inherited, m.state, a)
	m.notifier.Send(resolutions)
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

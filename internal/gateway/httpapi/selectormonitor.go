package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/labels"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// A selectorMonitor does the work of a monitor whose rule has a selector. One subscription brings the answers of all its matches.
type selectorMonitor struct {
	*monitor
	selector labels.Selector
	keys     []string // of the shards' records
	logbook  *logbook
	batcher  *alert.Batcher
	matches  *alert.Matches // guarded by mu
	loaded   chan struct{}  // closed once matches is set
	backlog  *alert.Backlog
	unswept  atomic.Bool // notes have added matches, whose queries may be gone

	// Guarded by mu:
	adopted      [alert.Shards][]byte // the records that have no episode which this gateway lacks
	writtenUntil time.Time            // how long what it has saved would take at savedPerSecond
}

func newSelectorMonitor(m *monitor, allowed alert.Allowlist, backlog *alert.Backlog) (s *selectorMonitor, err error) {
	s = &selectorMonitor{monitor: m, logbook: newLogbook(m.receipts), loaded: make(chan struct{}), backlog: backlog}
	s.keys = numbered(fmt.Sprint(stateRecord, m.rule.CreatedMS, "-", m.rule.ID), alert.Shards)
	s.batcher = alert.NewBatcher(&m.rule, allowed, s.logbook, backlog)
	s.batcher.Keeper, s.batcher.Pace = s, s
	s.selector, err = labels.ParseSavedSelector(m.rule.Selector)
	return s, err
}

func (s *selectorMonitor) run(life context.Context) {
	ctx, stop := context.WithCancel(life)
	defer stop()
	var unsent []alert.Event
	s.matches, unsent = s.load()
	s.batcher.Inherit(s.matches, s.inherited)
	if s.shelfMayEndJams() {
		unsent = append(unsent, s.matches.Firing()...)
	}
	close(s.loaded)
	s.batcher.Send(unsent)
	defer s.batcher.Close()
	go s.deliver(ctx, s.batcher.Run)
	var saver sync.WaitGroup
	saver.Go(func() { s.keepSaved(ctx) })
	for !s.isDeleted() && s.watch(ctx) != nil && s.sleep(ctx, checkEvery) {
	}
	if ctx.Err() != nil {
		return // a gateway that stops resolves nothing: the others go on
	}
	s.resolveAll()
	saver.Wait()
	if s.payOff(ctx, s.batcher, func() []byte { s.saveDebts(ctx); return nil }, s.backlog.Crowded) {
		s.remove(ctx, s.keys)
		time.AfterFunc(resolveTimeout, func() { s.remove(life, s.logbook.keys) }) // by when every gateway has finished with them
	}
}

// load returns the saved states, and the events that had not been delivered.
func (s *selectorMonitor) load() (*alert.Matches, []alert.Event) {
	return alert.NewMatches(&s.rule, [alert.Shards][]byte(s.backend.records(s.keys...)), s.lookUp)
}

// saveDebts brings the records of a deleted rule up to date, where it owes anything.
func (s *selectorMonitor) saveDebts(ctx context.Context) {
	for i, key := range s.keys {
		if len(s.batcher.Debts(i)) > 0 {
			_, _ = s.rewrite(ctx, key, true, func(old []byte) []byte { return s.recordAfter(i, old, true) }) // or the older record serves
		}
	}
}

func (s *selectorMonitor) lookUp(id string) (name string, set labels.Set) {
	s.backend.host.Do(func(node.Now) {
		if q := s.backend.standingQuery(id); q != nil {
			name, set = q.Name, q.Labels
		}
	})
	return name, set
}

// remove is called by each gateway after its own last write, so no record outlives its rule.
func (s *selectorMonitor) remove(ctx context.Context, keys []string) {
	s.saving.Lock()
	defer s.saving.Unlock()
	_ = s.backend.catchUp(ctx)
	for i, old := range s.backend.records(keys...) {
		if old != nil {
			_ = s.backend.control.SwapRecord(ctx, keys[i], old, nil)
		}
	}
}

// watch evaluates answers until the rule is deleted or the gateway stops. Only this goroutine drops matches.
func (s *selectorMonitor) watch(ctx context.Context) error {
	var converter converter
	swept := int64(-1)
	evaluate := func(events []gateway.Event, read gateway.Offset) {
		s.mu.Lock()
		defer s.mu.Unlock()
		var raised []alert.Event
		for i := range events {
			raised = s.matches.Step(raised, events[i].Query, converter.answer(&events[i]), events[i].Answer.Flow)
		}
		s.matches.Advance(read.After.Millis())
		s.batcher.Send(raised)
	}
	// The answers of a query that has left may still have been unread at one sweep, so a second follows.
	again := false
	sweep := func() {
		revision, _ := inspect(s.backend, func(node.Now) int64 { return s.backend.QueriesRevision() })
		if s.unswept.Swap(false) || revision != swept || again {
			s.dropUnless(s.stillMatches)
		}
		swept, again = revision, revision != swept
	}
	after := gateway.Position{After: reading.SecondOf(s.matches.ThroughMS())}
	return s.follow(ctx, gateway.Subscription{Selector: s.selector, Offset: gateway.Offset{Position: after}}, evaluate, sweep, s.repeat)
}

func (s *selectorMonitor) repeat() {
	s.mu.Lock()
	defer s.mu.Unlock()
	firing := s.matches.Firing()
	if waiting, _ := s.batcher.Waiting(); waiting <= 2*len(firing) { // or they would pile up while the receiver is down
		s.batcher.Send(firing)
	}
}

// A watched names the query of a match. Its key is 0 until a window has been judged.
type watched struct {
	id       string
	firstKey uint64
}

// stillMatches must be called with the node's lock held.
func (s *selectorMonitor) stillMatches(m watched) bool {
	q := s.backend.standingQuery(m.id)
	return q != nil && s.selector.Matches(q.Labels) && (m.firstKey == 0 || m.firstKey == q.FirstKey())
}

// dropUnless resolves the alerts of the queries that do not stay. It asks with the node's lock held.
func (s *selectorMonitor) dropUnless(stays func(watched) bool) {
	var all []watched
	s.mu.Lock()
	for id, state := range s.matches.All() {
		all = append(all, watched{id, state.FirstKey})
	}
	s.mu.Unlock()
	for some := range slices.Chunk(all, listChunk) {
		var gone []watched
		millis, _ := inspect(s.backend, func(now node.Now) int64 {
			gone = slices.DeleteFunc(some, stays)
			return s.backend.Millis(now)
		})
		s.mu.Lock()
		for _, m := range gone {
			s.batcher.Send(s.matches.Drop(nil, m.id, millis))
		}
		s.mu.Unlock()
	}
}

func (s *selectorMonitor) describe(a *api.Alert) {
	<-s.loaded
	s.mu.Lock()
	defer s.mu.Unlock()
	a.Matches, a.State = new(s.matches.Counts()), api.NoData
	for state, n := range a.Matches.ByState() {
		if n > 0 {
			a.State = state
			break
		}
	}
	if _, err := s.batcher.Waiting(); err != nil {
		a.DeliveryError = err.Error()
	}
}

// troubled lists the first few of the queries that fire, are pending, or have no data or verdict, in that order and then by id.
func (s *selectorMonitor) troubled(limit int) (found []api.Match) {
	order := []string{api.Firing, api.Pending, api.NoData, api.NoVerdict}
	<-s.loaded
	s.mu.Lock()
	for id, state := range s.matches.All() {
		if name, since := state.Name(); slices.Contains(order, name) {
			found = append(found, api.Match{Query: id, State: name, SinceMS: since})
		}
	}
	s.mu.Unlock()
	slices.SortFunc(found, func(a, b api.Match) int {
		return cmp.Or(slices.Index(order, a.State)-slices.Index(order, b.State), cmp.Compare(a.Query, b.Query))
	})
	return slices.Clone(found[:min(len(found), limit)])
}

//go:build linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
)

// A steadySubscriber receives every standing query's answers, from a run's start to its end.
type steadySubscriber struct {
	mu       sync.Mutex
	arrivals []arrival // in order of arrival
	newest   map[string]api.Answer
}

type arrival struct {
	api.Answer
	at time.Time
}

func (h arrival) delay() time.Duration { return h.at.Sub(time.UnixMilli(h.EndMS)) }

func complete(a *api.Answer) bool { return a.Status != api.Incomplete && a.Status != api.Gap }

func (t *workload) newSteadySubscriber(c *client.Client) *steadySubscriber {
	r := &steadySubscriber{newest: map[string]api.Answer{}}
	t.present.Go(func() {
		t.listenToAll(c, 0, func(a *api.Answer) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.arrivals = append(r.arrivals, arrival{*a, time.Now()})
			r.newest[a.Query] = *a
			return true
		})
	})
	return r
}

func (t *workload) listenToAll(c *client.Client, afterMS int64, more func(*api.Answer) bool) {
	var queries []*audit.Query
	for _, s := range t.standing {
		queries = append(queries, s.Query)
	}
	if err := t.listen(c, queries, afterMS, more); err != nil && t.clientContext.Err() == nil {
		t.run.violation(LostQuery, "%v", err)
	}
}

// resubscribeRepeatedly is a subscriber that keeps starting afresh, on either gateway, from a recent window.
func (t *workload) resubscribeRepeatedly() {
	for sleep(t.clientContext, 100*time.Millisecond) {
		now := time.Now().UnixMilli()
		t.listenToAll(t.clients[rand.IntN(len(t.clients))], now-rand.Int64N(5000), func(a *api.Answer) bool { return a.EndMS < now+4000 })
	}
}

// receivedSince returns what the steady subscribers received from a time on.
func (t *workload) receivedSince(from time.Time) (all []arrival) {
	for _, r := range t.steady {
		r.mu.Lock()
		i, _ := slices.BinarySearchFunc(r.arrivals, from, func(h arrival, from time.Time) int { return h.at.Compare(from) })
		all = append(all, r.arrivals[i:]...)
		r.mu.Unlock()
	}
	return all
}

// answered returns an error unless every steady subscriber has, for every query, an acceptable answer for a window that ends after a
// time.
func (t *workload) answered(after time.Time, acceptable func(*api.Answer) bool) error {
	for _, r := range t.steady {
		for _, q := range t.standing {
			r.mu.Lock()
			a := r.newest[q.ID]
			r.mu.Unlock()
			if a.EndMS <= after.UnixMilli() || !acceptable(&a) {
				return fmt.Errorf("the newest answer of query %s is %q for the window ending %d, missing %v", q.ID, a.Status, a.EndMS, a.Missing)
			}
		}
	}
	return nil
}

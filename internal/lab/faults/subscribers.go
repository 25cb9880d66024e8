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

// A regular is a subscriber to every standing query, from a run's start to its end.
type regular struct {
	mu     sync.Mutex
	heard  []heard // in order of arrival
	newest map[string]api.Answer
}

type heard struct {
	api.Answer
	at time.Time
}

func (h heard) delay() time.Duration { return h.at.Sub(time.UnixMilli(h.EndMS)) }

func complete(a *api.Answer) bool { return a.Status != api.Incomplete && a.Status != api.Gap }

func (t *town) newRegular(c *client.Client) *regular {
	r := &regular{newest: map[string]api.Answer{}}
	t.present.Go(func() {
		t.listenToAll(c, 0, func(a *api.Answer) bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.heard, r.newest[a.Query] = append(r.heard, heard{*a, time.Now()}), *a
			return true
		})
	})
	return r
}

func (t *town) listenToAll(c *client.Client, afterMS int64, more func(*api.Answer) bool) {
	var queries []*audit.Query
	for _, s := range t.standing {
		queries = append(queries, s.Query)
	}
	if err := t.listen(c, queries, afterMS, more); err != nil && t.leave.Err() == nil {
		t.run.breach(LostQuery, "%v", err)
	}
}

// comeAndGo is a subscriber that keeps starting afresh, on either gateway, from a little way back.
func (t *town) comeAndGo() {
	for sleep(t.leave, 100*time.Millisecond) {
		now := time.Now().UnixMilli()
		t.listenToAll(t.clients[rand.IntN(len(t.clients))], now-rand.Int64N(5000), func(a *api.Answer) bool { return a.EndMS < now+4000 })
	}
}

// heardSince returns what reached the regulars from a time on.
func (t *town) heardSince(from time.Time) (all []heard) {
	for _, r := range t.regulars {
		r.mu.Lock()
		i, _ := slices.BinarySearchFunc(r.heard, from, func(h heard, from time.Time) int { return h.at.Compare(from) })
		all = append(all, r.heard[i:]...)
		r.mu.Unlock()
	}
	return all
}

// answered says which regular still lacks an answer of a window that ends after a time, and whose status will do.
func (t *town) answered(after time.Time, willDo func(*api.Answer) bool) error {
	for _, r := range t.regulars {
		for _, q := range t.standing {
			r.mu.Lock()
			a := r.newest[q.ID]
			r.mu.Unlock()
			if a.EndMS <= after.UnixMilli() || !willDo(&a) {
				return fmt.Errorf("the newest answer of query %s is %q for the window ending %d, missing %v", q.ID, a.Status, a.EndMS, a.Missing)
			}
		}
	}
	return nil
}

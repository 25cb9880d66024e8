//go:build linux

package faults

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/faults/network"
	"github.com/gridline/gridline/internal/model/view"
)

// loseMergersForLong kills every merger for over a minute. Queries whose patience outlasts that must
// get every window complete, and be up to date again long before their patience ends.
func loseMergersForLong(s *injection) {
	const outage = 75 * time.Second
	queries := []*audit.Query{
		s.ask(s.single[0], s.newID("patient"), 1, 1, 240),
		s.ask(s.single[0], s.newID("most-patient"), 8, 3, 3600),
	}
	if s.stuck {
		return
	}
	var subscribers []*atomic.Int64
	lastMS := time.Now().Add(outage + 3*time.Second).UnixMilli()
	for i, q := range queries {
		subscribers = append(subscribers, s.recordAnswers(s.clients[i%len(s.clients)], []*audit.Query{q}, lastMS, func(a *api.Answer) {
			if !complete(a) {
				s.violation(audit.Missing, "query %s is %s for the window ending %d, within its patience", a.Query, a.Status, a.EndMS)
			}
		}))
	}
	sleep(s.ctx, 3*time.Second)
	s.kill(s.named(view.Merger)...)
	s.say("%s are killed for %v", list(s.named(view.Merger)), outage)
	sleep(s.ctx, outage)
	s.restart(s.named(view.Merger)...)
	restarted := time.Now()
	if s.awaitSubscribers(lastMS, subscribers...) {
		s.say("the patient queries have caught up after %.1f s", time.Since(restarted).Seconds())
		s.remove(s.single[0], queries...)
	}
}

// missDeletion cuts a gateway from the coordinators while one query is deleted and another is replaced under its id.
// A subscriber of the deleted one must move to that gateway without a hole. A subscriber of the
// replaced one stays on that gateway, and must get the new query from its first window.
func missDeletion(s *injection) {
	const current, behind = 0, 1
	gateways := s.named(view.Gateway)
	deleted := s.ask(s.single[current], s.newID("deleted"), 1, 1, 1)
	replaced := s.ask(s.single[current], s.newID("replaced"), 1, 1, 1)
	if s.stuck {
		return
	}
	lastMS := time.Now().Add(20 * time.Second).UnixMilli()
	mover := s.recordAnswers(s.clients[current], []*audit.Query{deleted, s.standing[0].Query}, lastMS, func(*api.Answer) {})
	answers, err := s.single[behind].Watch(s.clientContext, client.WatchOptions{Queries: []string{replaced.ID}, AfterMS: 1})
	s.must(err)
	if s.stuck {
		return
	}
	defer answers.Close()
	sleep(s.ctx, 3*time.Second)

	var restores []func()
	for _, rule := range bothWays(network.Rule{From: []string{gateways[behind]}, To: s.named(view.Coordinator), Loss: 1}) {
		restores = append(restores, s.network.Impose(rule))
	}
	s.remove(s.single[current], deleted, replaced)
	again := s.ask(s.single[current], replaced.ID, 2, 1, 5)
	s.say("%s has not learnt that %s is deleted and %s made again", gateways[behind], deleted.ID, replaced.ID)
	sleep(s.ctx, 3*time.Second)
	s.kill(gateways[current])
	s.say("%s is killed", gateways[current])
	sleep(s.ctx, 12*time.Second) // by when the other gives gaps for the old queries
	s.restart(gateways[current])
	for _, restore := range restores {
		restore()
	}
	if !s.stuck && s.awaitSubscribers(lastMS, mover, s.recordReplacement(answers, again)) {
		s.remove(s.single[behind], again)
	}
}

func (s *injection) newID(name string) string { return fmt.Sprintf("%s-%d", name, s.random.Uint32()) }

// ask registers a query of the whole city through one gateway.
func (s *injection) ask(gateway *client.Client, id string, window, refresh int, patienceS float64) (q *audit.Query) {
	asked := api.Query{Area: geometryOf(s.run.city.Grid.Box), Quantiles: []float64{0.5}, WindowS: window, RefreshS: refresh, PatienceS: &patienceS}
	s.require(s.await(s.ctx, func(ctx context.Context) error {
		ack, err := gateway.PutQuery(ctx, id, asked)
		if err == nil {
			q, err = audit.NewQuery(asked, ack)
		}
		return err
	}))
	return q
}

func (s *injection) remove(gateway *client.Client, queries ...*audit.Query) {
	for _, q := range queries {
		s.require(s.await(s.ctx, func(ctx context.Context) error {
			if err := gateway.DeleteQuery(ctx, q.ID); client.StatusOf(err) != http.StatusNotFound {
				return err
			}
			return nil
		}))
	}
}

// recordAnswers records some queries' answers up to a time, and returns the end of the newest so far.
func (s *injection) recordAnswers(c *client.Client, queries []*audit.Query, lastMS int64, check func(*api.Answer)) *atomic.Int64 {
	newest := new(atomic.Int64)
	s.present.Go(func() {
		err := s.listen(c, queries, 0, func(a *api.Answer) bool {
			check(a)
			newest.Store(max(newest.Load(), a.EndMS))
			return a.EndMS < lastMS
		})
		if err != nil && s.clientContext.Err() == nil {
			s.violation(LostQuery, "%v", err)
		}
	})
	return newest
}

// recordReplacement is like recordAnswers, for a subscription that begins with an earlier query of the same id.
func (s *injection) recordReplacement(answers *client.Subscription, q *audit.Query) *atomic.Int64 {
	newest := new(atomic.Int64)
	stream := s.record.Subscribe(q, 0)
	s.present.Go(func() {
		var earlier uint64
		for a, err := answers.Next(); err == nil; a, err = answers.Next() {
			earlier = cmp.Or(earlier, a.Generation)
			if a.Generation != earlier {
				stream.Got(a)
				newest.Store(a.EndMS)
			}
		}
	})
	return newest
}

func (s *injection) awaitSubscribers(lastMS int64, subscribers ...*atomic.Int64) bool {
	return s.require(s.await(s.ctx, func(context.Context) error {
		if i := slices.IndexFunc(subscribers, func(newest *atomic.Int64) bool { return newest.Load() < lastMS }); i >= 0 {
			return fmt.Errorf("a subscriber has no window after %d", subscribers[i].Load())
		}
		return nil
	}))
}

//go:build linux

package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/view"
)

// episode plays some cards at once, and reports whether the cluster came out of it whole.
func (r *run) episode(ctx context.Context, cards []card) bool {
	e := Episode{Began: time.Now()}
	status, _ := r.status(ctx)
	var scenes []*scene
	var taken []string
	for _, c := range cards {
		s := &scene{run: r, ctx: ctx, before: status, random: rand.New(rand.NewPCG(r.random.Uint64(), 0))}
		if c.role != "" {
			s.victim = s.choose(c.role, taken)
		}
		scenes, taken, e.Faults = append(scenes, s), append(taken, s.victim), append(e.Faults, c.name)
	}
	r.report.Faults += len(cards)
	r.tell("[%d/%d] %s", r.report.Faults, r.Faults, strings.Join(e.Faults, " + "))
	var playing sync.WaitGroup
	for i, s := range scenes {
		playing.Go(func() {
			// Faults strike at every phase of a second, and do not all begin together.
			if sleep(ctx, between(s.random, 0, time.Duration(len(cards))*time.Second)) {
				cards[i].play(s)
			}
		})
	}
	playing.Wait()
	lifted := time.Now()
	whole := !slices.ContainsFunc(scenes, func(s *scene) bool { return s.stuck }) && r.awaitWhole(ctx)
	e.RecoveryMS = time.Since(lifted).Milliseconds()
	if r.reckon(&e); whole {
		r.tell("  whole after %.1f s. Of %d answers, %d incomplete, %d gaps, the slowest after %d ms.",
			float64(e.RecoveryMS)/1000, e.Answers, e.Incomplete, e.Gaps, e.SlowestMS)
	}
	if len(e.Missing) > 0 {
		r.tell("  The incomplete ones lacked stations %v.", e.Missing)
	}
	if r.Timed && len(cards) == 1 {
		r.holdToTime(&e, cards[0])
	}
	r.report.Episodes = append(r.report.Episodes, e)
	return whole
}

// reckon notes what an episode cost the regular subscribers.
func (r *run) reckon(e *Episode) {
	for _, h := range r.heardSince(e.Began) {
		e.Answers++
		e.SlowestMS = max(e.SlowestMS, h.delay().Milliseconds())
		switch h.Status {
		case api.Incomplete:
			e.Incomplete++
			e.Missing = slices.Compact(slices.Sorted(slices.Values(append(e.Missing, h.Missing...))))
		case api.Gap:
			e.Gaps++
		}
	}
	r.town.mu.Lock()
	e.Loans = r.lastLoan.After(e.Began)
	r.town.mu.Unlock()
}

// usualMS is the median time from a window's end to its answer.
func (r *run) usualMS() int64 {
	delays := []int64{0}
	for _, h := range r.heardSince(r.began) {
		if complete(&h.Answer) { // a long outage's gaps would raise it, and with it every limit
			delays = append(delays, h.delay().Milliseconds())
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// holdToTime checks what is promised of a fault that comes alone.
func (r *run) holdToTime(e *Episode, c card) {
	if c.within == nil {
		return
	}
	if limit := c.within(r.usualMS()); e.SlowestMS > limit || e.Incomplete+e.Gaps > 0 {
		r.breach(Slow, "%s made %d answers incomplete, %d gaps, and one take %d ms; none and %d ms are allowed", c.name, e.Incomplete, e.Gaps, e.SlowestMS, limit)
	}
}

func (r *run) status(ctx context.Context) (s api.Status, err error) {
	for _, c := range r.single {
		if s, err = c.Status(ctx); err == nil && s.Leader != "" {
			return s, nil
		}
	}
	return s, errors.Join(errors.New("no coordinator leads"), err)
}

// awaitWhole waits until every node but those that are away is at work, every log has its three copies, and every query is answered in full.
func (r *run) awaitWhole(ctx context.Context, away ...string) bool {
	from := time.Now()
	whole := r.await(ctx, func(ctx context.Context) error {
		for _, name := range without(r.names, away...) {
			if !r.cluster.Running(name) {
				r.breach(Crash, "%s stopped: %s", name, r.cluster.ExitReason(name))
			}
		}
		for _, name := range without(r.names, away...) {
			if err := r.cluster.Health(ctx, name); err != nil {
				return fmt.Errorf("%s is not healthy: %w", name, err)
			}
		}
		if err := r.answered(from.Add(500*time.Millisecond), complete); err != nil {
			return err
		}
		status, err := r.status(ctx)
		if err != nil {
			return err
		}
		return wanting(status, without(r.names, away...), time.Since(from))
	})
	if whole {
		r.town.mu.Lock()
		r.owedMS = from.UnixMilli()
		r.town.mu.Unlock()
	}
	return whole
}

// wanting says what a status lacks, if only the present nodes are to have work, and only recent reports count.
func wanting(s api.Status, present []string, recent time.Duration) error {
	for _, name := range present {
		if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
			return n.Name == name && n.Alive && (n.SilentMS < recent.Milliseconds() || n.Role == view.Coordinator)
		}) {
			return fmt.Errorf("the leader does not hear %s", name)
		}
	}
	for _, g := range s.Groups {
		if !settled(g) || slices.ContainsFunc(namesOf(g.Members), func(name string) bool { return !slices.Contains(present, name) }) {
			return fmt.Errorf("group %d is to be %v, but is %v, led by %q", g.Group, g.Members, g.Voting, g.Leader)
		}
	}
	for _, layout := range s.Layouts {
		for _, t := range layout.Territories {
			if len(s.Layouts) > 1 || len(without(t.Mergers, present...)) > 0 {
				return fmt.Errorf("the mergers are not settled: %+v", s.Layouts)
			}
		}
	}
	return nil
}

func settled(g api.GroupStatus) bool {
	return g.Leader != "" && slices.Equal(slices.Sorted(slices.Values(g.Members)), slices.Sorted(slices.Values(g.Voting)))
}

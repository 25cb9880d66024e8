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

// episode injects some faults at once, and reports whether the cluster recovered from them.
func (r *run) episode(ctx context.Context, faults []faultType) bool {
	e := Episode{Began: time.Now()}
	status, _ := r.status(ctx)
	var injections []*injection
	var taken []string
	for _, c := range faults {
		s := &injection{run: r, ctx: ctx, before: status, random: rand.New(rand.NewPCG(r.random.Uint64(), 0))}
		if c.role != "" {
			s.victim = s.choose(c.role, taken)
		}
		injections = append(injections, s)
		taken = append(taken, s.victim)
		e.Faults = append(e.Faults, c.name)
	}
	r.report.Faults += len(faults)
	r.logf("[%d/%d] %s", r.report.Faults, r.Faults, strings.Join(e.Faults, " + "))
	var injecting sync.WaitGroup
	for i, s := range injections {
		injecting.Go(func() {
			// Faults strike at every phase of a second, and do not all begin together.
			if sleep(ctx, between(s.random, 0, time.Duration(len(faults))*time.Second)) {
				faults[i].execute(s)
			}
		})
	}
	injecting.Wait()
	removedAt := time.Now()
	recovered := !slices.ContainsFunc(injections, func(s *injection) bool { return s.stuck }) && r.awaitRecovery(ctx)
	e.RecoveryMS = time.Since(removedAt).Milliseconds()
	r.measureCost(&e)
	if recovered {
		r.logf("  recovered after %.1f s. Of %d answers, %d incomplete, %d gaps, the slowest after %d ms.",
			float64(e.RecoveryMS)/1000, e.Answers, e.Incomplete, e.Gaps, e.SlowestMS)
	}
	if len(e.Missing) > 0 {
		r.logf("  The incomplete ones were missing stations %v.", e.Missing)
	}
	if r.Timed && len(faults) == 1 {
		r.checkLatency(&e, faults[0])
	}
	r.report.Episodes = append(r.report.Episodes, e)
	return recovered
}

// measureCost records how an episode affected the steady subscribers.
func (r *run) measureCost(e *Episode) {
	for _, h := range r.receivedSince(e.Began) {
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
	r.workload.mu.Lock()
	e.Transfers = r.lastTransfer.After(e.Began)
	r.workload.mu.Unlock()
}

// medianMS is the median time from a window's end to its answer.
func (r *run) medianMS() int64 {
	delays := []int64{0}
	for _, h := range r.receivedSince(r.began) {
		if complete(&h.Answer) { // a long outage's gaps would raise it, and with it every limit
			delays = append(delays, h.delay().Milliseconds())
		}
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}

// checkLatency checks the latency guarantee of a fault that was injected alone.
func (r *run) checkLatency(e *Episode, c faultType) {
	if c.latencyLimit == nil {
		return
	}
	if limit := c.latencyLimit(r.medianMS()); e.SlowestMS > limit || e.Incomplete+e.Gaps > 0 {
		r.violation(Slow, "%s made %d answers incomplete, %d gaps, and one take %d ms; none and %d ms are allowed", c.name, e.Incomplete, e.Gaps, e.SlowestMS, limit)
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

// awaitRecovery waits until every node but those that are away is healthy, every log has its three copies, and every query has a
// complete answer.
func (r *run) awaitRecovery(ctx context.Context, away ...string) bool {
	from := time.Now()
	recovered := r.await(ctx, func(ctx context.Context) error {
		for _, name := range without(r.names, away...) {
			if !r.cluster.Running(name) {
				r.violation(Crash, "%s stopped: %s", name, r.cluster.ExitReason(name))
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
		return checkRecovered(status, without(r.names, away...), time.Since(from))
	})
	if recovered {
		r.workload.mu.Lock()
		r.dueMS = from.UnixMilli()
		r.workload.mu.Unlock()
	}
	return recovered
}

// checkRecovered returns an error unless a status shows the present nodes alive, by recent heartbeats, and all work assigned to them.
func checkRecovered(s api.Status, present []string, recent time.Duration) error {
	for _, name := range present {
		if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool {
			return n.Name == name && n.Alive && (n.SilentMS < recent.Milliseconds() || view.Role(n.Role) == view.Coordinator)
		}) {
			return fmt.Errorf("the leader has no recent heartbeat from %s", name)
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

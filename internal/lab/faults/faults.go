//go:build linux

// Package faults breaks a cluster of real processes under load, and checks that it kept its promises.
//
// The nodes are the program as it ships, and cannot tell that they are being tested. Each has a network
// namespace (package network) and a disk (package drive) of its own, and its clock is moved from outside
// (package clock). All of that needs no privileges, since a run first enters a user namespace.
//
// A run is a series of episodes. In each, a few faults are drawn from a shuffled schedule and injected together; then they are
// removed, and the cluster must recover fully. Meanwhile vehicles send and resend readings, recurring surges cause slot transfers,
// queries are created and deleted, and subscribers receive answers. These clients use only the public API, and all that they send and
// receive is recorded. The result comes from that record alone (package audit). The seed fixes the traffic and the schedule, though
// not how processes interleave.
//
// docs/guarantees.md says what is promised, and under which faults.
package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
)

// Options describe a run.
type Options struct {
	Seed     uint64
	Faults   int      // how many to inject
	Together int      // the most that strike at once
	Only     []string // patterns of the faults' names; none means all
	// Timed also checks the latency guarantees, which needs a machine with cores to spare.
	Timed bool
	// Calm holds the surges off while a district's links fail. They are more than the uplinks can carry, and so leave no room for a backlog.
	Calm bool

	Stations, Mergers int
	Coordinators      int // 3 or 5; 0 for 3
	Rate              int // readings a second, without the surge
	LateS             int
	TLS               bool
	Archive           bool
	Binary            string
	Dir               string // where to make the folder for the nodes' logs
	Keep              bool   // the logs, even of a run that finds nothing
	Progress          io.Writer
}

// A run is the cluster, its clients, and what has been found so far.
type run struct {
	Options
	*testCluster
	*workload
	random *rand.Rand
	began  time.Time

	movedAClock atomic.Bool

	mu     sync.Mutex
	report Report
}

// Run makes one run. It must be called in the process that Isolate starts.
// The error says that the run could not be made; broken promises are in the report.
func Run(ctx context.Context, o Options) (*Report, error) {
	r := &run{Options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), began: time.Now(), report: Report{Seed: o.Seed}}
	schedule, err := newSchedule(o.Only)
	if err != nil {
		return nil, err
	}
	if r.Dir, err = os.MkdirTemp(o.Dir, "gridline-faults-"); err != nil {
		return nil, err
	}
	if err = r.execute(ctx, schedule); err == nil {
		r.logf("Checking the record.")
		r.checkRecord(ctx)
	}
	if err == nil && r.report.Wrong == 0 && !o.Keep || ctx.Err() != nil {
		os.RemoveAll(r.Dir)
	} else {
		r.report.Logs = filepath.Join(r.Dir, "logs")
	}
	return &r.report, errors.Join(err, ctx.Err())
}

func (r *run) execute(ctx context.Context, schedule *schedule) (err error) {
	r.testCluster, err = newTestCluster(ctx, r.Options)
	defer r.testCluster.close()
	if err != nil {
		return err
	}
	r.logf("Seed %d: %d nodes serve %d readings/s. Their logs are in %s.", r.Seed, len(r.names), r.Rate, r.Dir)
	r.workload = newWorkload(r)
	defer r.workload.close()
	if err := r.workload.open(ctx); err != nil {
		return err
	}
	recovered := r.awaitRecovery(ctx)
	for recovered && r.report.Faults < r.Faults {
		recovered = r.episode(ctx, schedule.draw(r.random, min(1+r.random.IntN(r.Together), r.Faults-r.report.Faults)))
	}
	if recovered && r.awaitObserved(ctx) {
		r.auditHistory(ctx)
	}
	return nil
}

// logf prints one line of the run's progress.
func (r *run) logf(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// violation records a broken guarantee that is seen during the run.
func (r *run) violation(kind audit.Kind, format string, args ...any) {
	fault := &audit.Violation{Kind: kind, Detail: fmt.Sprintf(format, args...)}
	r.mu.Lock()
	r.report.Add(fault)
	amongFirst := r.report.Kinds[kind] <= 3
	r.mu.Unlock()
	if amongFirst {
		r.logf("  BROKEN %v", fault)
	}
}

// hasFailed reports whether a guarantee other than latency is broken, so that there is no point in going on.
func (r *run) hasFailed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.report.Wrong > r.report.Kinds[Slow]
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

// recoveryTimeout is how long a cluster without faults is given for anything. It is far more than even an overloaded machine needs.
const recoveryTimeout = 90 * time.Second

// await repeats a test until it passes, and otherwise notes that the cluster is stuck.
func (r *run) await(ctx context.Context, test func(context.Context) error) bool {
	for giveUp := time.Now().Add(recoveryTimeout); ; {
		try, cancel := context.WithTimeout(ctx, recoveryTimeout/3)
		err := test(try)
		cancel()
		switch {
		case err == nil || r.hasFailed():
			return !r.hasFailed()
		case time.Now().After(giveUp):
			r.violation(Stuck, "after %v, %v", recoveryTimeout, err)
			r.dumpStacks(ctx)
			return false
		case !sleep(ctx, 200*time.Millisecond):
			return false
		}
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least))).Round(time.Millisecond)
}

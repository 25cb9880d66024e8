//go:build linux

// Package faults breaks a cluster of real processes under load, and checks that it kept its promises.
//
// The nodes are the program as it ships, and cannot tell that they are being tested. Each has a network
// namespace (package network) and a disk (package drive) of its own, and its clock is moved from outside
// (package clock). All of that needs no privileges, since a run first enters a user namespace.
//
// A run is a series of episodes. In each, faults are dealt from a shuffled deck and strike together; then
// they are lifted, and the cluster must become whole again. Meanwhile vehicles report and resend, a stadium
// empties again and again so that slots are on loan, queries come and go, and subscribers listen. They use
// only the public API, and all that they send and are told is written down. The verdict comes from that record
// alone (package audit). The seed fixes the traffic and the deck, though not how processes interleave.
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
	"time"

	"github.com/gridline/gridline/internal/lab/audit"
)

// Options describe a run.
type Options struct {
	Seed     uint64
	Faults   int      // how many to inject
	Together int      // the most that strike at once
	Only     []string // patterns of the faults' names; none means all
	// Timed also holds the cluster to its promises of speed, which only a machine with cores to spare can show.
	Timed bool

	Stations, Mergers int
	Rate              int // readings a second, without the surge
	TLS               bool
	Binary            string
	Dir               string // where to make the folder for the nodes' logs
	Keep              bool   // the logs, even of a run that finds nothing
	Story             io.Writer
}

// A run is the cluster, its clients, and what has been found so far.
type run struct {
	Options
	*rig
	*town
	random *rand.Rand
	began  time.Time

	mu     sync.Mutex
	report Report
}

// Run makes one run. It must be called in the process that Isolate starts.
// The error says that the run could not be made; broken promises are in the report.
func Run(ctx context.Context, o Options) (*Report, error) {
	r := &run{Options: o, random: rand.New(rand.NewPCG(o.Seed, 0)), began: time.Now(), report: Report{Seed: o.Seed}}
	deck, err := newDeck(o.Only)
	if err != nil {
		return nil, err
	}
	if r.Dir, err = os.MkdirTemp(o.Dir, "gridline-faults-"); err != nil {
		return nil, err
	}
	if err = r.play(ctx, deck); err == nil {
		r.tell("Checking the record.")
		r.judge(ctx)
	}
	if err == nil && r.report.Wrong == 0 && !o.Keep || ctx.Err() != nil {
		os.RemoveAll(r.Dir)
	} else {
		r.report.Logs = filepath.Join(r.Dir, "logs")
	}
	return &r.report, errors.Join(err, ctx.Err())
}

func (r *run) play(ctx context.Context, deck *deck) (err error) {
	r.rig, err = newRig(ctx, r.Options)
	defer r.rig.close()
	if err != nil {
		return err
	}
	r.tell("Seed %d: %d nodes serve %d readings/s. Their logs are in %s.", r.Seed, len(r.names), r.Rate, r.Dir)
	r.town = newTown(r)
	defer r.town.close()
	if err := r.town.open(ctx); err != nil {
		return err
	}
	whole := r.awaitWhole(ctx)
	for whole && r.report.Faults < r.Faults {
		whole = r.episode(ctx, deck.deal(r.random, min(1+r.random.IntN(r.Together), r.Faults-r.report.Faults)))
	}
	if whole && r.awaitObserved(ctx) {
		r.auditHistory(ctx)
	}
	return nil
}

// tell adds a line to the story.
func (r *run) tell(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Story, "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// breach notes a broken promise that is seen while the run goes on.
func (r *run) breach(kind audit.Kind, format string, args ...any) {
	fault := &audit.Fault{Kind: kind, Detail: fmt.Sprintf(format, args...)}
	r.mu.Lock()
	r.report.Add(fault)
	news := r.report.Kinds[kind] <= 3
	r.mu.Unlock()
	if news {
		r.tell("  BROKEN %v", fault)
	}
}

// spoilt reports whether something has gone so wrong that there is no point in going on.
func (r *run) spoilt() bool {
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

// patience is how long a cluster without faults is given for anything. It is far more than even a starved machine needs.
const patience = 90 * time.Second

// await repeats a test until it passes, and otherwise notes that the cluster is stuck.
func (r *run) await(ctx context.Context, test func(context.Context) error) bool {
	for giveUp := time.Now().Add(patience); ; {
		try, cancel := context.WithTimeout(ctx, patience/3)
		err := test(try)
		cancel()
		switch {
		case err == nil || r.spoilt():
			return !r.spoilt()
		case time.Now().After(giveUp):
			r.breach(Stuck, "after %v, %v", patience, err)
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

// Package compactor looks after the store of history. One gateway at a time does that, for a term that the leading coordinator gives it.
//
// Mergers only add bins and pieces of the archive. The Compactor's one loop compares what should exist with what does, task by task,
// and starts the work that closes the gap: it merges and expires files, makes missing and backfilled bins, and keeps the store's
// definitions, masks and audit log in step with the coordinators.
//
// A bucket cannot refuse a late write, so the term only saves work. Each task must stay right if a former holder runs it at the same time,
// or stops at any point. The packages that own the files promise that.
package compactor

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"time"

	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A Pace says how often things are done.
type Pace struct {
	Release time.Duration // between two releases of deleted queries' rows
	Masks   time.Duration // between two comparisons of unchanged masks, since the store may be put back to a backup
	Bins    time.Duration // between two compactions of bins
	Settle  time.Duration // for which a file is left alone, so that few readers meet its removal
	Archive time.Duration // between two looks at how far the archive has got

	Span reading.Second // of the archive, that is tidied and mended at a time; a divisor of an hour and a multiple of the bin
}

// UsualPace is the pace of a real gateway. A bucket charges for each listing, so little is done often.
var UsualPace = Pace{Release: time.Second, Masks: 30 * time.Second, Bins: 5 * time.Minute, Settle: time.Minute, Archive: time.Minute, Span: 3600}

const (
	// tick is how often a task without work is asked again.
	tick = 200 * time.Millisecond
	// probeAfter is how long an urgent task may run before the store is suspected, and how long a probe may take.
	probeAfter = 5 * time.Second
)

// A Compactor is a gateway's logic for the duty. Its methods need the node's lock.
type Compactor struct {
	handle *Handle
	pace   Pace
	ctx    context.Context // ends all work
	term   *term           // nil while another gateway has the duty

	probe   runner
	suspect bool // a task has failed or hangs, and the store has not passed a probe since
}

// A term is one period for which this gateway is the compactor. No state outlives it, so a new holder starts from the store and the
// view alone.
type term struct {
	number  int64
	ctx     context.Context
	cancel  func()
	runners []*runner
}

// A task is one kind of thing that the store should have.
type task interface {
	// plan compares by the view alone, and returns the work that is due, or nil. It has the node's lock, and is never called while its last work runs.
	plan(now node.Now) work
}

// A work runs in the background, and returns the pause before its task is planned again.
type work func(context.Context) (pause time.Duration, _ error)

// A runner runs the work of one task, one at a time.
type runner struct {
	task
	goal   string // for the log
	urgent bool   // others wait for it, and it normally takes a moment

	running, ended bool
	beganAt, dueAt time.Duration
	pause          time.Duration
	failure        error // of the last work
}

// New returns a compactor that does nothing until the view gives its gateway the duty.
func New(ctx context.Context, h *Handle, pace Pace) *Compactor {
	return &Compactor{handle: h, pace: pace, ctx: ctx, probe: runner{task: probeTask{h}, goal: "use the store of history"}}
}

func (c *Compactor) newTerm(now node.Now, number int64) *term {
	h := c.handle
	t := &term{number: number, runners: []*runner{
		{task: &masksTask{Handle: h, every: c.pace.Masks}, goal: "store the masks", urgent: true},
		{task: &sharedBinsTask{Handle: h}, goal: "mask the bins that lack an earlier cluster's readings"},
		{task: auditTask{h}, goal: "copy the audit log to the store of history; the coordinators hold it meanwhile"},
		{task: &releaseTask{Handle: h, every: c.pace.Release}, goal: "release the rows of deleted queries"},
		{task: newBackfillTask(h), goal: "backfill history"},
		{task: &binsTask{Handle: h, pace: c.pace}, goal: "compact history", dueAt: now.Mono + c.pace.Bins},
		{task: &archiveTask{Handle: h, pace: c.pace}, goal: "tidy the archive", dueAt: now.Mono + c.pace.Archive},
		{task: &catchUpTask{Handle: h, pace: c.pace}, goal: "make the bins that waited for the archive"},
	}}
	t.ctx, t.cancel = context.WithCancel(c.ctx)
	return t
}

// Advance starts the work that is due, and returns when it wants to be called again. It is the compactor's only source of time for pauses.
func (c *Compactor) Advance(now node.Now) time.Duration {
	v := c.handle.Gateway.View()
	if v == nil || c.handle.Store == nil {
		return tick
	}
	c.followTerm(now, v.TermOf(view.CompactorDuty, c.handle.Name))
	if c.term != nil {
		for _, r := range c.term.runners {
			failed := c.collect(now, r) && r.failure != nil
			c.suspect = c.suspect || failed || r.urgent && r.running && now.Mono-r.beganAt >= probeAfter
			c.start(c.term.ctx, now, r)
		}
	}
	if c.collect(now, &c.probe) {
		c.suspect = c.probe.failure != nil
	}
	if c.suspect {
		c.start(c.ctx, now, &c.probe)
	}
	return tick
}

func (c *Compactor) followTerm(now node.Now, number int64) {
	if c.term != nil && c.term.number != number {
		c.term.cancel()
		c.term = nil
	}
	if c.term == nil && number != 0 {
		c.term = c.newTerm(now, number)
	}
}

func (c *Compactor) start(ctx context.Context, now node.Now, r *runner) {
	if r.running || now.Mono < r.dueAt {
		return
	}
	run := r.plan(now)
	if run == nil {
		return
	}
	var pause time.Duration
	var err error
	r.running, r.beganAt = true, now.Mono
	c.handle.Env.Go(func() { pause, err = run(ctx) }, func() {
		if err != nil && ctx.Err() == nil && (r.failure == nil || r.failure.Error() != err.Error()) {
			c.log(r, err)
		}
		r.ended, r.pause, r.failure = true, pause, err
	})
}

// log logs a task's failure. It is only a warning if the work waits for a leading coordinator.
func (c *Compactor) log(r *runner, err error) {
	level := slog.LevelError
	if errors.Is(err, control.ErrUnavailable) {
		level = slog.LevelWarn
	}
	c.handle.Log.Log(c.ctx, level, "the compactor cannot "+r.goal, "error", err)
}

// collect reports whether a runner's work has ended since the last call.
func (c *Compactor) collect(now node.Now, r *runner) bool {
	if !r.ended {
		return false
	}
	r.running, r.ended, r.dueAt = false, false, now.Mono+r.pause
	return true
}

// StoreFails reports whether this gateway is known not to reach the store. The leader then prefers any other for the duty.
func (c *Compactor) StoreFails() bool { return c.handle.Store == nil || c.probe.failure != nil }

// A probeTask writes and removes a small file. It runs after another task has failed or hung, to find out whether the store is at
// fault, or only that task, as with a damaged file or a missing leader.
type probeTask struct{ *Handle }

func (t probeTask) plan(node.Now) work {
	name := path.Join(t.Gateway.View().Cluster.ID, "_probe", t.Name)
	return func(ctx context.Context) (time.Duration, error) {
		ctx, cancel := context.WithTimeoutCause(ctx, 2*probeAfter, errors.New("it does not answer"))
		defer cancel()
		if err := t.Store.Write(ctx, name, nil); err != nil {
			return probeAfter, err
		}
		return probeAfter, t.Store.Remove(ctx, name)
	}
}

// pauseAfter returns the longer pause after a failure.
func pauseAfter(err error, usual, afterFailure time.Duration) (time.Duration, error) {
	if err != nil {
		return afterFailure, err
	}
	return usual, nil
}

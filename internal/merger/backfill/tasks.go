package backfill

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/coverage"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/merger/timeline"
	"github.com/gridline/gridline/internal/model/reading"
)

// A task is the backfill of one query, or of a crowd of them that need the same seconds. Scheduling then takes no time for each.
type task struct {
	queries   []*query.State
	cadence   reading.Second
	footprint coverage.Footprint
	todo      timeline.Timeline // set for the seconds that the queries need, and for which they are in no span
	crowd     bool
}

// A request is a call of Add.
type request struct {
	query    *query.State
	from, to reading.Second
}

// A crowdKey is what the queries of a crowd have in common.
type crowdKey struct{ from, to, cadence reading.Second }

// minCrowding is how many requests must come at once for them to form crowds.
const minCrowding = 512

// query returns one of the task's queries, which stands for all of them.
func (t *task) query() *query.State { return t.queries[0] }

// end returns the second after the newest that is left to do.
func (t *task) end() reading.Second {
	run, _ := t.todo.Newest()
	return run.To
}

// isHeavy reports whether a query must be backfilled alone: its builds are slow, or its area is so large that describing it to each
// station would hold up the merger.
func isHeavy(q *query.State) bool { return q.Account.Heavy() || q.Account.Large() }

// isHeavy is never true of a crowd. A build leaves out a member that has become heavy, which then gets a task of its own.
func (t *task) isHeavy() bool { return !t.crowd && isHeavy(t.query()) }

// work is about what one second takes in a build that cannot be divided.
func (t *task) work() time.Duration {
	if t.cadence > 1 || t.crowd {
		return 0
	}
	return t.query().Account.Work()
}

func byKey(x, y *task) int { return query.ByKey(x.query(), y.query()) }

// Add schedules some seconds for a query, which must be in no span for any of them.
func (b *Scheduler) Add(q *query.State, from, to reading.Second) {
	from = max(from, q.Oldest(), b.config.View.Cluster.First)
	if q.Once {
		_, to = q.Needed(to)
	}
	if from < to && !q.Done() && !q.Footprint.Empty() {
		b.requests = append(b.requests, request{q, from, to})
		b.changed = true
	}
}

// makeTasks turns the requests into tasks.
func (b *Scheduler) makeTasks() {
	var grown []*task
	footprints := map[*task][]coverage.Footprint{}
	for _, r := range b.requests {
		if q := r.query; len(b.requests) < minCrowding && len(b.crowds) == 0 || q.Once || isHeavy(q) {
			b.taskOf(q).todo.Set(r.from, r.to, timeline.Missing{})
			continue
		}
		t := b.crowdOf(crowdKey{r.from, r.to, r.query.Cadence})
		if footprints[t] == nil {
			grown = append(grown, t)
		}
		t.queries, footprints[t] = append(t.queries, r.query), append(footprints[t], r.query.Footprint)
	}
	b.requests = nil
	for _, t := range grown {
		t.footprint = b.config.Territory.Around(append(footprints[t], t.footprint))
	}
}

func (b *Scheduler) taskOf(q *query.State) *task {
	t := b.tasks[q]
	if t == nil {
		t = &task{queries: []*query.State{q}, footprint: q.Footprint}
		b.tasks[q] = t
		b.single = append(b.single, t)
	}
	t.cadence = q.Cadence
	return t
}

func (b *Scheduler) crowdOf(key crowdKey) *task {
	t := b.crowds[key]
	if t == nil {
		t = &task{cadence: key.cadence, crowd: true}
		t.todo.Set(key.from, key.to, timeline.Missing{})
		b.crowds[key] = t
		b.scan = append(b.scan, t)
	}
	return t
}

// prune removes the tasks that have nothing left to do.
func (b *Scheduler) prune(tasks []*task) []*task {
	return slices.DeleteFunc(tasks, func(t *task) bool {
		first := t.query()
		t.todo.Forget(b.oldestRetained)
		if !t.crowd {
			t.todo.Forget(first.Oldest())
		}
		for _, q := range slices.Backward(t.queries) {
			if t.end() == 0 {
				break
			}
			if !q.Done() && q.Oldest() < t.end() {
				return false
			}
			t.queries = slices.Clip(t.queries[:len(t.queries)-1])
		}
		if t.crowd {
			clear(b.crowds)
		} else {
			delete(b.tasks, first)
		}
		return true
	})
}

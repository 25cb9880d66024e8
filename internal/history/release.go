package history

import (
	"context"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A Releaser finds the deleted queries whose rows the coordinators no longer need to keep: those whose definitions and last bins are
// in the store. Several Releasers may run at once without agreeing on anything.
type Releaser struct {
	defined map[string]bool // by row id: the definitions that it has stored, so that a query which waits for its bins is not stored again and again
	idle    progress        // of the last view in which there was nothing to do
}

// progress summarizes a view. While neither field changes, no deleted query has been added or finished, so a node with a million of
// them need not look at each every second.
type progress struct {
	rows     int
	recorded reading.Second
}

// A Release is one round of a Releaser's work.
type Release struct {
	deleted  []view.Deleted
	finished []string // the row ids of the deleted queries whose bins are all stored
}

// Empty reports whether there is nothing to do.
func (r Release) Empty() bool { return len(r.deleted) == 0 }

// Next chooses a round's work. It does not use the store.
func (r *Releaser) Next(v *view.View) (round Release) {
	const mostRows = 10_000 // in one request
	at := progress{len(v.Deleted), v.Cluster.Recorded}
	if at == r.idle {
		return round
	}
	maps.DeleteFunc(r.defined, func(id string, _ bool) bool { return v.Deleted[id].Query == nil })
	for id, d := range v.Deleted {
		if len(round.deleted) == mostRows {
			break
		}
		finished := !v.AwaitsBins(d)
		if finished {
			round.finished = append(round.finished, id)
		}
		if finished || !r.defined[id] { // The store may have been put back since the first time.
			round.deleted = append(round.deleted, d)
		}
	}
	r.idle = progress{}
	if round.Empty() {
		r.idle = at
	}
	slices.Sort(round.finished)
	return round
}

// Store writes a round's definitions, and returns the ids of the rows that may now be released.
func (r *Releaser) Store(ctx context.Context, h *History, round Release) (rowIDs []string, _ error) {
	if err := h.DefineDeleted(ctx, round.deleted); err != nil {
		return nil, err
	}
	if r.defined == nil {
		r.defined = map[string]bool{}
	}
	for _, d := range round.deleted {
		r.defined[d.RowID()] = true
	}
	return round.finished, nil
}

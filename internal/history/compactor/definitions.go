package compactor

import (
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// rows returns the standing queries and the deleted ones that still have a row, as of one revision, and the cluster's time.
func (h *Handle) rows() (standing iter.Seq[*view.Query], deleted []view.Deleted, millis int64, err error) {
	err = h.Env.Locked(func(now node.Now) error {
		standing, deleted, millis = h.Gateway.Standing(false), slices.Collect(maps.Values(h.Gateway.View().Deleted)), h.Gateway.Millis(now)
		return nil
	})
	return standing, deleted, millis, err
}

func keysOf(queries iter.Seq[*view.Query]) map[uint64]bool {
	keys := map[uint64]bool{}
	for q := range queries {
		keys[q.HistoryKey()] = true
	}
	return keys
}

// StandingKeys returns the first key of each query that exists. The store may have such a query as deleted, if the coordinators were restored.
func (h *Handle) StandingKeys() (map[uint64]bool, error) {
	standing, _, _, err := h.rows()
	if err != nil {
		return nil, err
	}
	return keysOf(standing), nil
}

// Census is a history.Census.
func (h *Handle) Census(ctx context.Context) (map[uint64]bool, int64, error) {
	if err := h.Env.CatchUp(ctx); err != nil {
		return nil, 0, err
	}
	standing, deleted, millis, err := h.rows()
	if err != nil {
		return nil, 0, err
	}
	keys := keysOf(standing)
	for _, d := range deleted {
		keys[d.HistoryKey()] = true
	}
	return keys, millis, nil
}

// NoteDeletions makes the store's definitions say which queries are deleted, and returns the others that keep history.
// Without a leader it goes by the view alone.
func (h *Handle) NoteDeletions(ctx context.Context, kept *history.History, hasLeader bool) ([]*view.Query, error) {
	standing, deleted, _, err := h.rows()
	if err != nil {
		return nil, err
	}
	kept.Standing = keysOf(standing)
	if err := h.Migrate(ctx, kept); err != nil {
		return nil, err
	}
	err = kept.DefineDeleted(ctx, deleted)
	if err == nil && hasLeader {
		err = kept.NoteGone(ctx, h.Census)
	}
	return slices.DeleteFunc(slices.Collect(standing), func(q *view.Query) bool { return !q.KeepsHistory() }), err
}

// A releaseTask stores the definitions of deleted queries, and has the coordinators release their rows once their bins are stored too.
type releaseTask struct {
	*Handle
	every    time.Duration
	releaser history.Releaser
}

func (t *releaseTask) plan(node.Now) work {
	round := t.releaser.Next(t.Gateway.View())
	if round.Empty() {
		return nil
	}
	kept := t.history()
	return func(ctx context.Context) (time.Duration, error) {
		return pauseAfter(t.release(ctx, kept, round), t.every, 10*t.every)
	}
}

func (t *releaseTask) release(ctx context.Context, kept *history.History, round history.Release) error {
	if err := t.Migrate(ctx, kept); err != nil {
		return err
	}
	rowIDs, err := t.releaser.Store(ctx, kept, round)
	if len(rowIDs) == 0 {
		return err
	}
	return t.call(ctx, control.Request{ReleaseDeleted: rowIDs})
}

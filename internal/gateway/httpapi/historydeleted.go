package httpapi

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// rows returns the standing queries and the deleted ones that still have a row, as of one revision.
func (h *historyHandlers) rows() (standing gateway.Listing, deleted []view.Deleted, err error) {
	err = h.backend.do(func(node.Now) error {
		standing, deleted = h.backend.Listing(), slices.Collect(maps.Values(h.backend.View().Deleted))
		return nil
	})
	return standing, deleted, err
}

// census is a history.Census.
func (h *historyHandlers) census(ctx context.Context) (map[uint64]bool, int64, error) {
	if err := h.backend.catchUp(ctx); err != nil {
		return nil, 0, err
	}
	millis, _ := inspect(h.backend, h.backend.Millis)
	standing, deleted, err := h.rows()
	keys := historyKeysOf(standing)
	for _, d := range deleted {
		keys[d.HistoryKey()] = true
	}
	return keys, millis, err
}

func historyKeysOf(listing gateway.Listing) map[uint64]bool {
	keys := map[uint64]bool{}
	for row := range listing.All() {
		keys[row.Query.HistoryKey()] = true
	}
	return keys
}

// noteDeletions makes the store's definitions say which queries are deleted, and returns the others that keep history.
// Without a leader it goes by the view alone.
func (h *historyHandlers) noteDeletions(ctx context.Context, kept *history.History, hasLeader bool) ([]*view.Query, error) {
	standing, deleted, err := h.rows()
	if err != nil {
		return nil, err
	}
	kept.Standing = historyKeysOf(standing)
	if err := h.migrate(ctx, kept); err != nil {
		return nil, err
	}
	if err = kept.DefineDeleted(ctx, deleted); err == nil && hasLeader {
		err = kept.NoteGone(ctx, h.census)
	}
	return rowsOf(standing.Where((*gateway.Listed).KeepsHistory)), err
}

// migrate comes before each use of the definitions as a whole, since the store may be put back to a backup that 0.9.0 wrote.
func (h *historyHandlers) migrate(ctx context.Context, kept *history.History) error {
	c, err := h.backend.city()
	if err != nil {
		return err
	}
	return format8.MigrateDefinitions(ctx, kept, c.Schedule)
}

// keepReleasing stores the definitions of deleted queries, and has the coordinators release their rows once their bins are stored too.
func (h *historyHandlers) keepReleasing(every time.Duration) {
	const afterFailure = 10 * time.Second
	var releaser history.Releaser
	for wait := every; sleep(h.ctx, wait); {
		wait = every
		err := h.release(&releaser)
		if err != nil && h.ctx.Err() == nil {
			h.log.Warn("deleted queries keep their rows for now", "error", err)
			wait = afterFailure
		}
	}
}

func (h *historyHandlers) release(releaser *history.Releaser) error {
	kept, _, noStore := h.open()
	if noStore != nil {
		return nil
	}
	round, _ := inspect(h.backend, func(node.Now) history.Release { return releaser.Next(h.backend.View()) })
	if round.Empty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, storeTimeout)
	defer cancel()
	if err := h.migrate(ctx, kept); err != nil {
		return err
	}
	rowIDs, err := releaser.Store(ctx, kept, round)
	if len(rowIDs) > 0 {
		_, err = h.backend.control.Call(ctx, &control.Request{ReleaseDeleted: rowIDs})
	}
	return err
}

// defineAll adds the descriptions of new and changed queries to the store. Mergers write the rest of a definition, but are not sent those.
func (h *historyHandlers) defineAll(kept *history.History) error {
	standing, err := h.noteDeletions(h.ctx, kept, h.backend.catchUp(h.ctx) == nil)
	if err != nil {
		return err
	}
	return kept.Define(h.ctx, standing)
}

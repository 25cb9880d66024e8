package history

import (
	"context"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// GenerationsAt returns the first generations of the queries that had some ids at a time, as far as they had bins by then.
func (h *History) GenerationsAt(ctx context.Context, ids []string, ms int64, deleted []*Deleted) (map[string]uint64, error) {
	gone, wanted, found := map[uint64]bool{}, map[string]bool{}, map[string]uint64{}
	for _, d := range deleted {
		gone[d.FirstGeneration] = d.DeletedMS <= ms
	}
	for _, id := range ids {
		wanted[id] = true
	}
	before := selection{to: reading.SecondOf(ms)}
	midnights, err := h.days(ctx, before.from, before.to)
	for i := len(midnights) - 1; i >= 0 && err == nil && len(found) < len(wanted); i-- {
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			return h.scan(ctx, f, &before, func(b *Bin) {
				if wanted[b.Query] && !gone[b.Generation] && b.ImportedMS <= ms {
					found[b.Query] = max(found[b.Query], b.Generation)
				}
			})
		})
	}
	return found, err
}

// HasAny reports whether there is a bin or a definition of any of some generations, which are in order.
func (h *History) HasAny(ctx context.Context, generations []uint64) (found bool, _ error) {
	if len(generations) == 0 {
		return false, nil
	}
	defined, err := h.Defined(ctx)
	if err != nil || slices.ContainsFunc(generations, func(first uint64) bool { return defined[first] }) {
		return err == nil, err
	}
	want := selection{to: everything.to, generations: generations, keysOnly: true}
	midnights, err := h.days(ctx, want.from, want.to)
	for i := 0; i < len(midnights) && !found && err == nil; i++ {
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			return h.scan(ctx, f, &want, func(*Bin) { found = true })
		})
	}
	return found, err
}

// BinSeconds returns the length of the bins on the last day, or 0 if there is none.
func (h *History) BinSeconds(ctx context.Context) (seconds int, _ error) {
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := len(midnights) - 1; i >= 0 && seconds == 0 && err == nil; i-- {
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			if seconds != 0 {
				return nil
			}
			return h.scan(ctx, f, &everyKey, func(b *Bin) { seconds = int(b.Seconds) })
		})
	}
	return seconds, err
}

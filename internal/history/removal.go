package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// A tombstone is a file that says that the bins of a generation are being removed.
const (
	tombstoneFolder = "_removed"
	tombstoneName   = "g%d"
)

// Remove removes all the bins of a deleted query. Its definition goes last, so a removal that was cut short can be repeated.
//
// A compaction may have read those bins already, and be about to write them to a new file. So Remove first writes a tombstone, and
// whoever writes files looks for tombstones afterwards. Either the writer finds the tombstone and purges its own file, or its file is
// there in time for Remove to find it.
func (h *History) Remove(ctx context.Context, d *Deleted) error {
	if err := h.Store.Write(ctx, path.Join(h.Cluster, tombstoneFolder, fmt.Sprintf(tombstoneName, d.FirstGeneration)), []byte(d.ID)); err != nil {
		return err
	}
	if err := h.purgeAll(ctx, time.UnixMilli(d.DeletedMS)); err != nil {
		return err
	}
	c, err := h.catalog(ctx, everything.from, everything.to)
	if err == nil {
		err = h.removeStaleSums(ctx, c, time.Unix(lastDate, 0))
	}
	if err != nil {
		return err
	}
	if h.Standing[d.FirstGeneration] {
		return nil
	}
	return h.forget(ctx, []uint64{d.FirstGeneration})
}

// Tombstones returns the generations that are being removed, in order. It leaves out a
// generation that stands again, as after the coordinators were restored.
func (h *History) Tombstones(ctx context.Context) (generations []uint64, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, tombstoneFolder))
	for _, e := range entries {
		var generation uint64
		if _, malformed := fmt.Sscanf(e.Name, tombstoneName, &generation); malformed == nil && !h.Standing[generation] {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations, err
}

func (h *History) purgeAll(ctx context.Context, notesBefore time.Time) error {
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := 0; err == nil && i < len(midnights); i++ {
		err = errors.Join(h.purge(ctx, midnights[i]), h.sweepNotes(ctx, midnights[i], notesBefore))
	}
	return err
}

// purge rewrites those files of a day that have bins with a tombstone, until it finds none.
func (h *History) purge(ctx context.Context, midnight reading.Second) error {
	for clean := false; !clean; {
		removed, err := h.Tombstones(ctx)
		if err != nil || len(removed) == 0 {
			return err
		}
		if err := h.purgeSegments(ctx, midnight, removed); err != nil {
			return err
		}
		clean = true
		want := selection{to: everything.to, generations: removed, keysOnly: true}
		err = h.eachFile(ctx, midnight, func(f file) error {
			found := false
			if err := h.scan(ctx, f, &want, func(*Bin) { found = true }); err != nil || !found {
				return err
			}
			clean = false
			return h.replace(ctx, []file{f}, want.has)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// PurgeWritten must be called after writing bins of deleted queries, with the bins' starts by generation. If a user has removed such a
// query's history meanwhile, it removes the new bins and the definition again.
func (h *History) PurgeWritten(ctx context.Context, starts map[uint64][]reading.Second) error {
	removed, err := h.Tombstones(ctx)
	own, midnights := *h, map[reading.Second]bool{}
	own.Standing = map[uint64]bool{}
	for _, generation := range removed {
		own.Standing[generation] = starts[generation] == nil // for all that the caller knows
		for _, start := range starts[generation] {
			midnights[start/day*day] = true
		}
	}
	for midnight := range midnights {
		err = errors.Join(err, own.purge(ctx, midnight))
	}
	if err != nil {
		return err
	}
	return h.forget(ctx, slices.DeleteFunc(removed, func(generation uint64) bool { return starts[generation] == nil }))
}

// expireTombstones removes the tombstones that are an hour old, after a last look for what a node wrote just before it crashed.
func (h *History) expireTombstones(ctx context.Context, settled time.Time) error {
	if end := time.Unix(int64(h.FirstUnreleased), 0); h.FirstUnreleased != 0 && end.Before(settled) {
		settled = end
	}
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, tombstoneFolder))
	entries = slices.DeleteFunc(entries, func(e store.Entry) bool { return e.Modified.After(settled.Add(-time.Hour)) })
	if err == nil && len(entries) > 0 {
		err = h.finishRemovals(ctx, settled.Add(-longestImport))
	}
	for i := 0; err == nil && i < len(entries); i++ {
		err = h.Store.Remove(ctx, path.Join(h.Cluster, tombstoneFolder, entries[i].Name))
	}
	return err
}

func (h *History) finishRemovals(ctx context.Context, notesBefore time.Time) error {
	removed, err := h.Tombstones(ctx)
	if err == nil {
		err = h.purgeAll(ctx, notesBefore)
	}
	if err != nil {
		return err
	}
	return h.forget(ctx, removed)
}

// expireDeleted removes the definitions of deleted queries whose last bins have expired. The date of a deletion comes from a clock,
// which may have been wrong, so a definition stays for as long as the store has any bin of it.
func (h *History) expireDeleted(ctx context.Context, expired time.Time) error {
	old := map[uint64]bool{} // by first generation
	err := h.withWholeIndex(ctx, func(x *index) error {
		for d := range x.all() {
			if e := d.newest; e.DeletedMS != 0 && e.DeletedMS < expired.Add(-24*time.Hour).UnixMilli() && !h.Standing[e.First] {
				old[e.First] = true
			}
		}
		return nil
	})
	if err != nil || len(old) == 0 {
		return err
	}
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := 0; err == nil && i < len(midnights) && len(old) > 0; i++ {
		want := selection{to: everything.to, generations: slices.Sorted(maps.Keys(old)), keysOnly: true}
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			return h.scan(ctx, f, &want, func(b *Bin) { delete(old, b.Generation) })
		})
		segments, failure := h.segmentFiles(ctx, midnights[i], midnights[i]+day)
		for _, f := range segments {
			delete(old, f.generation)
		}
		err = errors.Join(err, failure)
	}
	if err != nil {
		return err
	}
	return h.forget(ctx, slices.Collect(maps.Keys(old)))
}

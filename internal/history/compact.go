package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// Compact merges the files that end in each past hour, and then those of each day that can get no more additions, so that a query's
// bins come to lie in one file a day. It leaves alone what has ended or was written after the time settled. It removes the days that
// ended before the time expired, as far as confirmExpiry allows.
//
// Two nodes may compact at once. That wastes work, and leaves copies for the next time.
func (h *History) Compact(ctx context.Context, settled, expired time.Time) error {
	days, err := h.listDays(ctx, h.Cluster, h.TendFrom, everything.to)
	if err != nil {
		return err
	}
	expired, err = h.confirmExpiry(ctx, days, settled, expired)
	failures := []error{err}
	for _, midnight := range slices.Sorted(maps.Keys(days)) {
		failures = append(failures, h.compactDay(ctx, midnight, days[midnight], settled, expired))
	}
	return errors.Join(append(failures, h.compactDefinitions(ctx, settled), h.expireRest(ctx, expired), h.expireTombstones(ctx, settled))...)
}

// expireRest removes the expired definitions and notes of suspension. Only a call that covers all days does that, since a bucket
// charges for each listing.
func (h *History) expireRest(ctx context.Context, expired time.Time) error {
	if h.TendFrom != 0 || expired.Unix() < int64(day) {
		return nil
	}
	return errors.Join(h.expireDeleted(ctx, expired), h.expireSuspended(ctx, expired))
}

// RemoveDay removes a day's bins, and their notes.
func (h *History) RemoveDay(ctx context.Context, midnight reading.Second) error {
	entries, err := h.Store.List(ctx, h.folderOf(midnight))
	return cmp.Or(err, h.compactDay(ctx, midnight, entries, time.Unix(lastDate, 0), time.Unix(lastDate, 0)))
}

func (h *History) compactDay(ctx context.Context, midnight reading.Second, entries []store.Entry, settled, expired time.Time) (err error) {
	gone := midnight+day <= reading.Second(expired.Unix())
	if gone {
		if err := h.removeSegmentSums(ctx, midnight, nil); err != nil {
			return err
		}
	}
	for _, e := range entries {
		if gone || strings.HasPrefix(e.Name, store.Unfinished) && e.Modified.Before(settled.Add(-time.Hour)) {
			err = errors.Join(err, h.Store.Remove(ctx, path.Join(h.folderOf(midnight), e.Name)))
		}
	}
	if gone {
		return errors.Join(err, h.sweepNotes(ctx, midnight, settled), h.removeClaims(ctx, midnight))
	}
	ended, span := reading.Second(settled.Unix()), day
	if midnight+day+h.GrowsFor > ended {
		span = hour
	}
	files := h.parse(midnight, entries)
	rewritten, failure := h.compactSegments(ctx, midnight, entries, settled, span)
	err = errors.Join(err, failure)
	for from := midnight; from+span <= min(ended, midnight+day); from += span {
		within := slices.DeleteFunc(slices.Clone(files), func(f file) bool {
			return f.aside || f.to <= from || f.to > from+span || f.Modified.After(settled)
		})
		for _, group := range overlapping(within) {
			for _, batch := range batches(group) {
				rewritten = true
				if failure := h.mergeSound(ctx, batch); !errors.Is(failure, fs.ErrNotExist) { // another node was first
					err = errors.Join(err, failure)
				}
			}
		}
	}
	if rewritten { // perhaps with bins that were removed meanwhile
		err = errors.Join(err, h.purge(ctx, midnight), h.sweepNotes(ctx, midnight, settled.Add(-longestImport)))
	}
	return err
}

// mergeSound merges the given files. If some are damaged it merges the others, and returns the damage. Damaged files stay: one may
// hold the copy that replaced an imported row, and readers must know not to trust the older copy.
func (h *History) mergeSound(ctx context.Context, files []file) error {
	damage := h.replace(ctx, files, nil)
	if !errors.Is(damage, errDamaged) {
		return damage
	}
	files = slices.DeleteFunc(files, func(f file) bool {
		return h.merge(ctx, []file{f}, &everything, false, func(*Bin) error { return nil }) != nil
	})
	for _, group := range overlapping(files) {
		for _, batch := range batches(group) {
			if err := h.replace(ctx, batch, nil); err != nil {
				return err
			}
		}
	}
	return damage
}

// overlapping divides files into groups whose ranges of generations do not meet.
func overlapping(files []file) (groups [][]file) {
	slices.SortStableFunc(files, func(a, b file) int { return cmp.Compare(a.first, b.first) })
	var last uint64
	for i, f := range files {
		if i == 0 || f.first > last {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], f)
		last = max(last, f.last)
	}
	return groups
}

// mostOpenFiles bounds the memory of a compaction, since each open file holds a row group. What that leaves is merged the next time.
const mostOpenFiles = 32

// batches divides files, which are in order of their first generation, so that at most mostOpenFiles of a batch cover any one generation.
// It leaves out a file that has no other to be merged with.
func batches(files []file) (batches [][]file) {
	var lanes []uint64 // the last generation in each; the files of a lane are open one after another
	for _, f := range files {
		lane := slices.IndexFunc(lanes, func(last uint64) bool { return last < f.first })
		if lane < 0 {
			lane, lanes = len(lanes), append(lanes, 0)
		}
		lanes[lane] = f.last
		if lane/mostOpenFiles == len(batches) {
			batches = append(batches, nil)
		}
		batches[lane/mostOpenFiles] = append(batches[lane/mostOpenFiles], f)
	}
	return slices.DeleteFunc(batches, func(batch []file) bool { return len(batch) == 1 })
}

// replace writes the bins of some files to new files, except for the bins that leftOut names, and
// then removes the old files. The files must either all be set aside, or none.
func (h *History) replace(ctx context.Context, files []file, leftOut func(*Bin) bool) error {
	w := writer{History: h}
	for _, f := range files {
		w.replaced += f.Name
		w.aside = f.aside
		// Damage that showed only after some new files were written would leave more copies at each attempt.
		if err := h.merge(ctx, []file{f}, &everyKey, false, func(*Bin) error { return nil }); err != nil {
			return err
		}
	}
	err := h.merge(ctx, files, &everything, false, func(b *Bin) error {
		if leftOut != nil && leftOut(b) {
			return nil
		}
		return w.add(ctx, b)
	})
	if err == nil {
		err = w.finish(ctx)
	}
	for i := 0; err == nil && i < len(files); i++ {
		err = h.Store.Remove(ctx, files[i].path)
	}
	return err
}

package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// Compact merges the files of each hour that has ended, and then of each day, so that a query's bins come to lie in one file
// a day. It leaves alone what has ended or was written after the time settled, and removes what ended before the time expired.
//
// Two nodes may compact at once. That wastes work, and leaves copies for the next time.
func (h *History) Compact(ctx context.Context, settled, expired time.Time) error {
	midnights, err := h.days(ctx, everything.from, everything.to)
	failures := []error{err, h.expireDeleted(ctx, expired)}
	for _, midnight := range midnights {
		failures = append(failures, h.compactDay(ctx, midnight, settled, expired))
	}
	return errors.Join(failures...)
}

func (h *History) compactDay(ctx context.Context, midnight reading.Second, settled, expired time.Time) error {
	entries, err := h.Store.List(ctx, h.folderOf(midnight))
	gone := midnight+day <= reading.Second(expired.Unix())
	for _, e := range entries {
		if gone || strings.HasPrefix(e.Name, store.Unfinished) && e.Modified.Before(settled.Add(-time.Hour)) {
			err = errors.Join(err, h.Store.Remove(ctx, path.Join(h.folderOf(midnight), e.Name)))
		}
	}
	if gone {
		return err
	}
	ended, span := reading.Second(settled.Unix()), day
	if midnight+day > ended {
		span = hour
	}
	files := h.parse(midnight, entries)
	for from := midnight; from+span <= min(ended, midnight+day); from += span {
		within := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return f.from < from || f.to > from+span || f.Modified.After(settled) })
		for _, group := range overlapping(within) {
			if len(group) > 1 {
				if failure := h.replace(ctx, group, 0); !errors.Is(failure, fs.ErrNotExist) { // another node was first
					err = errors.Join(err, failure)
				}
			}
		}
	}
	return err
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

// replace writes the bins of some files to new ones, but for those of one generation, and then removes the old files.
func (h *History) replace(ctx context.Context, files []file, without uint64) error {
	w := writer{History: h}
	for _, f := range files {
		w.replaced += f.Name
	}
	err := h.merge(ctx, files, &everything, false, func(b *Bin) error {
		if b.Generation == without {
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

// removeBins rewrites the files that have bins of a generation, until it finds none.
func (h *History) removeBins(ctx context.Context, generation uint64) error {
	want := selection{to: everything.to, generations: []uint64{generation}, keysOnly: true}
	midnights, err := h.days(ctx, want.from, want.to)
	for err == nil && len(midnights) > 0 {
		var files []file
		files, err = h.files(ctx, midnights[0])
		clean := true
		for i := 0; err == nil && i < len(files); i++ {
			found := false
			err = h.merge(ctx, files[i:i+1], &want, true, func(*Bin) error { found = true; return nil })
			if err == nil && found {
				clean, err = false, h.replace(ctx, files[i:i+1], generation)
			}
		}
		if errors.Is(err, fs.ErrNotExist) { // a compaction has moved the bins
			err = nil
		} else if clean {
			midnights = midnights[1:]
		}
	}
	return err
}

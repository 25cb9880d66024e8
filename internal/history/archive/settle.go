package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/past"
)

// A fileError says which file could not be read.
type fileError struct {
	path string
	err  error
}

func (e *fileError) Error() string { return e.path + ": " + e.err.Error() }
func (e *fileError) Unwrap() error { return e.err }

// settle turns some pieces of a home's hour, and what its day's folder has of that hour, into published files that do not overlap. It goes around a
// damaged file, which it leaves in place and reports. The error matches fs.ErrNotExist if another gateway has moved a file meanwhile.
func (a *Archive) settle(ctx context.Context, hour past.Extent, pieces []file) (damage error) {
	for unusable := map[string]bool{}; ; {
		ofDay, err := a.listAndSweep(ctx, a.dayFolder(hour.Home, hour.From))
		if err != nil {
			return err
		}
		err = a.rearrange(ctx, hour, append(overlapping(hour, ofDay), pieces...), unusable)
		if err == nil {
			return damage
		}
		bad, ok := errors.AsType[*fileError](err)
		if !ok || !errors.Is(err, errDamaged) {
			return err
		}
		unusable[bad.path], damage = true, err
	}
}

// rearrange writes the files that an hour should have, then removes all other files, and
// only then publishes the new files that would have overlapped them.
func (a *Archive) rearrange(ctx context.Context, hour past.Extent, all []file, unusable map[string]bool) error {
	files := slices.DeleteFunc(slices.Clone(all), func(f file) bool { return unusable[f.path] })
	var wanted []file
	for chosen, _ := choose(hour, files); len(chosen) > 0; {
		extent, inputs := nextFile(chosen)
		f := inputs[0]
		chosen = chosen[len(inputs):]
		if f.stage == piece || f.whole() != extent {
			f = a.beside(files, extent, f.rank)
			if err := a.merge(ctx, &f, inputs); err != nil {
				return err
			}
		}
		wanted = append(wanted, f)
	}
	for _, f := range files {
		if !slices.ContainsFunc(wanted, func(other file) bool { return other.path == f.path }) {
			if err := a.Store.Remove(ctx, f.path); err != nil {
				return err
			}
		}
	}
	for _, f := range wanted {
		// What stands in for a part of a damaged file stays staged, since other programs may still read that.
		if f.stage != staged || slices.ContainsFunc(overlapping(f.Extent, all), func(other file) bool {
			return unusable[other.path] && other.stage == published && other.rank == f.rank
		}) {
			continue
		}
		if err := store.Copy(ctx, a.Store, f.path, a.fileOf(f.Extent, f.rank, published).path, f.size); err != nil {
			return err
		}
		if err := a.Store.Remove(ctx, f.path); err != nil {
			return err
		}
	}
	return nil
}

// nextFile returns the extent of the file that has the first of some choices, and the files of the choices that go into it.
func nextFile(chosen []choice) (extent past.Extent, inputs []file) {
	first := chosen[0].file
	extent, inputs, size := chosen[0].Extent, []file{first}, first.size
	for _, c := range chosen[1:] {
		size += c.file.size
		if first.stage != piece || c.file.stage != piece || c.file.rank != first.rank || c.From != extent.To || size > fileBytes {
			break
		}
		if last := inputs[len(inputs)-1]; last.whole().To != c.file.From { // They have other seconds in common, which would count twice.
			break
		}
		extent.To, inputs = c.To, append(inputs, c.file)
	}
	return extent, inputs
}

// beside returns the file, yet to be written, that has an extent in its day's folder. The file is staged if it would overlap a
// published one among others, since a program that read both would count readings twice.
func (a *Archive) beside(others []file, e past.Extent, r rank) file {
	f := a.fileOf(e, r, published)
	if slices.ContainsFunc(overlapping(e, others), func(other file) bool { return other.stage == published && other.path != f.path }) {
		return a.fileOf(e, r, staged)
	}
	return f
}

// isSettled reports whether the files of a home's hour are all published, and do not overlap.
func isSettled(hour past.Extent, files []file) bool {
	chosen, _ := choose(hour, files)
	return len(chosen) == len(files) && !slices.ContainsFunc(chosen, func(c choice) bool { return c.file.stage != published || c.Extent != c.file.Extent })
}

// listAndSweep is list, and also removes what crashed writers have left in the folder.
func (a *Archive) listAndSweep(ctx context.Context, folder string) ([]file, error) {
	entries, err := a.Store.List(ctx, folder)
	for _, e := range entries {
		if strings.HasPrefix(e.Name, store.Unfinished) && time.Since(e.Modified) > time.Hour {
			_ = a.Store.Remove(ctx, path.Join(folder, e.Name)) // It is in nobody's way, and is tried again the next time.
		}
	}
	return a.filesAmong(folder, entries), err
}

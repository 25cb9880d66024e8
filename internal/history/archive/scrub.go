package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Scrubber looks for lost and damaged files while they can still be written again. It is not safe for concurrent use.
//
// It reads a file when that is new or has changed, and once more shortly before the stations drop its first frames.
type Scrubber struct {
	*Archive
	sound map[scrubbed]bool
}

// scrubbed names one check of a file. A file that has changed, or has begun to expire, has another name here, and is checked again.
type scrubbed struct {
	path           string
	size, modified int64
	expiring       bool
}

// Rewritable are the seconds of arrival that have been archived, and that the stations still keep.
type Rewritable struct {
	From     reading.Second
	To       func(home city.StationID) reading.Second
	Expiring reading.Second // the next search may come too late for earlier seconds

	// Held, if set, returns the seconds before From that the stations keep all the same.
	Held func(home city.StationID) []past.Extent
}

// scrubBytes is about the most that one search reads of a home, oldest first. A merger that starts may have days to read.
const scrubBytes = 4 * fileBytes

// Gaps returns the seconds of some homes that no file has, or that readers would take from a damaged one.
func (s *Scrubber) Gaps(ctx context.Context, homes []city.StationID, span Rewritable) (all []past.Extent, _ error) {
	l, err := s.List(ctx)
	if err != nil {
		return nil, err
	}
	sound := map[scrubbed]bool{}
	for _, home := range homes {
		kept := []past.Extent{{From: span.From, To: span.To(home)}}
		if span.Held != nil {
			kept = append(past.Common(span.Held(home), []past.Extent{{To: min(span.From, span.To(home))}}), kept...)
		}
		var chosen []choice
		for _, e := range slices.DeleteFunc(kept, func(e past.Extent) bool { return e.To <= e.From }) {
			some, gaps, failure := l.chooseOverDays(ctx, home, e.From, e.To)
			if failure != nil {
				return nil, failure
			}
			chosen, all = append(chosen, some...), append(all, gaps...)
		}
		var read int64
		for _, c := range chosen {
			f := c.file
			key := scrubbed{f.path, f.size, f.modified.UnixNano(), f.From < span.Expiring}
			sound[key] = sound[key] || s.sound[key]
			if sound[key] || f.imported() || read >= scrubBytes {
				continue
			}
			read += f.size
			failure := s.unlessRewritten(ctx, f, s.verify(ctx, f))
			sound[key] = failure == nil
			if errors.Is(failure, errDamaged) {
				s.Log.Error("a file of the archive is damaged", "file", f.path, "error", failure)
				all = append(all, c.Extent)
			} else if failure != nil && !errors.Is(failure, fs.ErrNotExist) {
				err = cmp.Or(err, failure)
			}
		}
	}
	s.sound = sound
	return all, err
}

// verify compares all that a reader could need of a file with its checksums.
func (a *Archive) verify(ctx context.Context, f file) error {
	x, tail, err := a.readIndex(ctx, f, usualTail)
	if err != nil {
		return err
	}
	var buffer []byte
	return a.readGroups(ctx, f, tail, x.Groups, &buffer, func(g *rowGroup, data []byte) error {
		if err := pagesOf(g, data).err; err != nil {
			return damaged("%v", err)
		}
		return nil
	})
}

// WriteAgain is Write for a whole piece whose seconds may be in a damaged file.
//
// Readers prefer a day's file to any piece, so a new piece alone would not be used. The block is therefore also written into the day's
// folder, where it counts because it is shorter than the damaged file. That file stays until all of it has been replaced, since its
// other row groups may be the only copy of their readings.
func (a *Archive) WriteAgain(ctx context.Context, b *past.Block) error {
	files, err := a.list(ctx, a.dayFolder(b.Home, b.From))
	if err == nil && slices.ContainsFunc(overlapping(b.Extent, files), func(f file) bool { return f.rank == recorded }) {
		err = a.write(ctx, a.beside(files, b.Extent, recorded), b)
	}
	if err != nil {
		return err
	}
	return a.Write(ctx, b) // which has the next compaction look at its hour
}

package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Want is what a reader needs of an extent.
type Want struct {
	past.Extent
	Cells []grid.Cell // in order; nil for all
	// Needs, if set, asks for Columns in place of rows. It returns the fields that are needed of some readings.
	Needs    func(past.Extent, past.Reach) past.Fields
	AllTimes bool // their times are needed too, if anything is
	// Elsewhere, if set, says which seconds can be had from another source if their file is damaged.
	Elsewhere *Elsewhere
}

// Elsewhere is the seconds that a reader can also get from the stations, and the files of them that it has found damaged.
type Elsewhere struct {
	From    reading.Second
	damaged []string
}

// knows reports whether an earlier read has found a file damaged.
func (e *Elsewhere) knows(c choice) bool { return e != nil && slices.Contains(e.damaged, c.file.path) }

// takes notes a damaged file, and reports whether some of its seconds can be had.
func (e *Elsewhere) takes(c choice) bool {
	if e == nil || c.To <= e.From || c.file.imported() {
		return false
	}
	e.damaged = append(e.damaged, c.file.path)
	return true
}

func (w *Want) hasAnyCell(first, last grid.Cell) bool {
	i, _ := slices.BinarySearch(w.Cells, first)
	return w.Cells == nil || i < len(w.Cells) && w.Cells[i] <= last
}

// fieldsOf returns what is needed of a row group of a file.
func (w *Want) fieldsOf(f file, g *rowGroup) (fields past.Fields) {
	if !w.hasAnyCell(g.First, g.Last) {
		return 0
	} else if w.Needs == nil {
		return allFields
	}
	fields = w.Needs(w.Extent, g.reach())
	if fields != 0 && (w.AllTimes || w.Extent != f.whole()) {
		fields |= past.Times
	}
	return fields
}

// A Listing is the files that the archive had at some time, or has had since. It is safe for concurrent use.
type Listing struct {
	archive *Archive
	recent  map[city.StationID][]file
	days    sync.Map // by folder: a func that lists it once
	others  sync.Map // the same, for Entries
}

// List lists the pieces. Each day's files are listed later, when they are needed. A compaction writes the day's file before it removes
// the pieces, so in this order it cannot hide any second.
func (a *Archive) List(ctx context.Context) (*Listing, error) {
	files, err := a.list(ctx, a.recentFolder())
	l := &Listing{archive: a, recent: map[city.StationID][]file{}}
	for _, f := range files {
		l.recent[f.Home] = append(l.recent[f.Home], f)
	}
	return l, err
}

// filesOf returns the files that have any of an extent.
func (l *Listing) filesOf(ctx context.Context, e past.Extent) ([]file, error) {
	folder := l.archive.dayFolder(e.Home, e.From)
	list, _ := l.days.LoadOrStore(folder, sync.OnceValues(func() ([]file, error) { return l.archive.list(ctx, folder) }))
	ofDay, err := list.(func() ([]file, error))()
	return append(overlapping(e, ofDay), overlapping(e, l.recent[e.Home])...), err
}

// Entries lists any folder of the store, once for each Listing.
func (l *Listing) Entries(ctx context.Context, folder string) ([]store.Entry, error) {
	list, _ := l.others.LoadOrStore(folder, sync.OnceValues(func() ([]store.Entry, error) { return l.archive.Store.List(ctx, folder) }))
	return list.(func() ([]store.Entry, error))()
}

// NotesIn returns the notes on a want from all of a folder's files, and whether any file is of the want's hour. A damaged file lacks everything.
func (l *Listing) NotesIn(ctx context.Context, folder string, want Want) (notes []past.Note, found bool, _ error) {
	entries, err := l.Entries(ctx, folder)
	if err != nil {
		return nil, false, err
	}
	files := overlapping(hourOf(want.Extent), l.archive.filesAmong(folder, entries))
	for _, f := range files {
		f.rank = recorded
		err := l.archive.read(ctx, f, &want, func(b *past.Block) { notes = append(notes, b.Notes...) })
		if errors.Is(err, errDamaged) {
			l.archive.Log.Error("passed over a file of the archive", "file", f.path, "error", err)
			notes = append(notes, past.Note{From: want.From, To: want.To, Fact: past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 1, Group: want.Home}})
		} else if err != nil {
			return nil, false, err
		}
	}
	return notes, len(files) > 0, nil
}

// Imported returns, in order, the ranges of a home's seconds between from and to that are taken from imports.
//
// An import has all readings of its seconds, whenever they arrived. So the delayed readings that
// other files have for those seconds must not be counted, and do not count as missing.
func (l *Listing) Imported(ctx context.Context, home city.StationID, from, to reading.Second) ([]past.Extent, error) {
	chosen, _, err := l.chooseOverDays(ctx, home, from, to)
	return extentsOf(chosen, file.imported), err
}

// chooseOverDays is choose for a span of any length.
func (l *Listing) chooseOverDays(ctx context.Context, home city.StationID, from, to reading.Second) ([]choice, []past.Extent, error) {
	var files []file
	for midnight := from / day * day; midnight < to; midnight += day {
		ofDay, err := l.filesOf(ctx, past.Extent{Home: home, From: max(from, midnight), To: min(to, midnight+day)})
		if err != nil {
			return nil, nil, err
		}
		files = append(files, ofDay...)
	}
	chosen, gaps := choose(past.Extent{Home: home, From: from, To: to}, files)
	return chosen, gaps, nil
}

// HasPiece reports whether a piece has been written whole, and not yet compacted.
func (l *Listing) HasPiece(e past.Extent) bool {
	return slices.ContainsFunc(l.recent[e.Home], func(f file) bool { return f.rank != lacking && within(e, f.Extent) })
}

// Read gives take what the archive has of a want, in several blocks that it must not keep. It returns the extents that the archive lacks.
// A damaged file is logged, and counts as out of reach.
//
// The error matches fs.ErrNotExist if a file has been compacted since it was listed, or is damaged and has seconds of want.Elsewhere. The
// caller must then begin again with a new listing. Those seconds are then among the ones that the archive lacks.
func (l *Listing) Read(ctx context.Context, want Want, take func(*past.Block)) (gaps []past.Extent, _ error) {
	files, err := l.filesOf(ctx, want.Extent)
	if err != nil {
		return nil, err
	}
	a := l.archive
	chosen, gaps := choose(want.Extent, files)
	var again error
	for _, c := range chosen {
		want.Extent = c.Extent
		if want.Elsewhere.knows(c) {
			from := max(c.From, want.Elsewhere.From)
			if before := (past.Extent{Home: c.Home, From: c.From, To: min(from, c.To)}); before.Valid() {
				take(past.OutOfReach(before, a.City.Schedule))
			}
			if from < c.To {
				gaps = append(gaps, past.Extent{Home: c.Home, From: from, To: c.To})
			}
		} else if err := a.unlessRewritten(ctx, c.file, a.read(ctx, c.file, &want, take)); errors.Is(err, errDamaged) {
			a.Log.Error("passed over a file of the archive", "file", c.file.path, "error", err)
			take(past.OutOfReach(want.Extent, a.City.Schedule))
			if want.Elsewhere.takes(c) {
				again = fs.ErrNotExist
			}
		} else if err != nil {
			return nil, err
		}
	}
	if again != nil {
		return nil, again
	}
	return gaps, nil
}

// unlessRewritten returns the error of reading a file, or fs.ErrNotExist if the file seemed damaged and has been written again since
// it was listed. Two nodes may write the same readings in different bytes, and a read that got some of each must not pass for damage.
func (a *Archive) unlessRewritten(ctx context.Context, f file, failure error) error {
	if !errors.Is(failure, errDamaged) {
		return failure
	}
	files, err := a.list(ctx, path.Dir(f.path))
	if err == nil && !slices.ContainsFunc(files, func(now file) bool { return now.path == f.path && now.size == f.size && now.modified.Equal(f.modified) }) {
		return fs.ErrNotExist
	}
	return cmp.Or(err, failure)
}

const (
	// usualTail is how much of a file's end is read to find its index. It is the whole of many a quiet station's file.
	usualTail = 64 << 10
	// Row groups are read with one request, up to a size, if so little lies between them that a bucket would take longer over another.
	mostSkipped, mostRead = 256 << 10, 2 << 20
)

func (a *Archive) read(ctx context.Context, f file, want *Want, take func(*past.Block)) error {
	x, tail, err := a.readIndex(ctx, f, usualTail)
	if err != nil {
		return err
	}
	notes, err := x.notes(want)
	if err != nil {
		return err
	}
	if f.rank > overIdle { // An import has nothing of earlier seconds, though their delayed readings arrived in it.
		notes = append(notes, slices.DeleteFunc(past.Throughout(want.Extent, a.City.Schedule, past.Missing), func(n past.Note) bool { return n.Age == 0 })...)
	}
	take(&past.Block{Extent: want.Extent, Notes: notes, Later: x.Later})
	groups := slices.DeleteFunc(x.Groups, func(g rowGroup) bool { return want.fieldsOf(f, &g) == 0 })
	d, hour := decoders.Get().(*decoder), past.HourOf(f.From)
	defer decoders.Put(d)
	if want.Needs == nil {
		return a.readGroups(ctx, f, tail, groups, &d.buffer, func(g *rowGroup, data []byte) error {
			cells, err := d.decode(&a.City.Grid, hour, g, data)
			take(&past.Block{Extent: want.Extent, Cells: cells})
			return err
		})
	}
	take(&past.Block{Extent: want.Extent, Columns: func(take func(*past.Columns)) {
		err = a.readGroups(ctx, f, tail, groups, &d.buffer, func(g *rowGroup, data []byte) error {
			return d.decodeColumns(&a.City.Grid, hour, g, data, want.fieldsOf(f, g), take)
		})
	}})
	return err
}

// readGroups gives take the bytes of each of some row groups, given the end of their file.
func (a *Archive) readGroups(ctx context.Context, f file, tail []byte, groups []rowGroup, buffer *[]byte, take func(*rowGroup, []byte) error) error {
	for len(groups) > 0 && ctx.Err() == nil {
		start, end, n := nextRequest(groups)
		var data []byte
		if inTail := start - (f.size - int64(len(tail))); inTail >= 0 {
			data = tail[inTail:]
		} else {
			*buffer = past.Resized(*buffer, int(end-start))
			data = *buffer
			if err := a.Store.ReadAt(ctx, f.path, data, start); err != nil {
				return err
			}
		}
		for i := range groups[:n] {
			if err := take(&groups[i], data[groups[i].Offset-start:][:groups[i].Size]); err != nil {
				return err
			}
		}
		groups = groups[n:]
	}
	return ctx.Err()
}

// nextRequest returns the bytes that hold the first n of some row groups.
func nextRequest(groups []rowGroup) (start, end int64, n int) {
	start, end = groups[0].Offset, groups[0].Offset
	for ; n < len(groups) && groups[n].Offset-end <= mostSkipped && end-start < mostRead; n++ {
		end = groups[n].Offset + groups[n].Size
	}
	return start, end, n
}

package archive

import (
	"context"
	"encoding/binary"
	"math"
	"path"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// The archive has no vehicle ids, so it cannot tell whether it already has an imported reading. Imports therefore go first to a
// history of their own, as the imports of one special query whose parts keep their rows. That history counts each reading once, as
// any query's does. An hour's archive files are then made from the parts, which can be done again at any time.

// Imports returns that history.
func (a *Archive) Imports() *history.History {
	return &history.History{Store: a.Store, Cluster: path.Join(a.Cluster, Folder, "_imports"), Log: a.Log}
}

// ImportsQuery is the special query of the Imports. It never records a bin itself.
var ImportsQuery = &view.Query{ID: "archive", Key: 1, Created: math.MaxInt64 / 2}

const (
	// ImportedRowBytes is the size of a row in a part.
	ImportedRowBytes = 14
	// MaxImportedRows is the most that a bin may have. It bounds the memory that making its files takes.
	MaxImportedRows = 4 << 20
	// MaxTaggedRows is the most if any has a tag. A tag takes fewer bytes than a row, and the bytes are what is checked.
	MaxTaggedRows = MaxImportedRows / 2
	// A row with tagsMark for its speed is no reading. It begins with a number of the rows before it, and is followed by their tags.
	tagsMark = math.MaxUint16
	// UnknownClass stands in an imported reading for an Other that may be any class. It takes the one code that classes leave free.
	UnknownClass = reading.Class(1<<reading.ClassBits - 1)
)

// AppendRows adds the readings of a bin to a part's rows, with cohorts in place of vehicle ids. The rows are stored, so their form must not change.
func AppendRows(to []byte, readings []reading.Reading, start reading.Second) []byte {
	le := binary.LittleEndian
	for i := range readings {
		r := &readings[i]
		to = le.AppendUint32(le.AppendUint32(to, uint32(r.Position.X)), uint32(r.Position.Y))
		to = le.AppendUint16(le.AppendUint16(le.AppendUint16(to, uint16(r.Speed)), uint16(r.Attributes)), uint16(r.Second()-start))
	}
	if !slices.ContainsFunc(readings, func(r reading.Reading) bool { return r.Tag != reading.NoTag }) {
		return to
	}
	tags := make([]reading.Tag, len(readings))
	for i := range readings {
		tags[i] = readings[i].Tag
	}
	return bitpack.AppendDistinct(le.AppendUint32(le.AppendUint16(le.AppendUint64(to, uint64(len(tags))), tagsMark), 0), tags)
}

// readTags gives the last of the readings the tags that follow a marked row, and returns the bytes after the tags.
func readTags(rows []byte, readings []reading.Reading) (rest []byte, _ error) {
	n, r := binary.LittleEndian.Uint64(rows), bitpack.Reader{Rest: rows[ImportedRowBytes:]}
	if n == 0 || n > uint64(len(readings)) {
		return nil, history.ErrMalformed
	}
	tags := make([]reading.Tag, n)
	bitpack.ReadDistinct(&r, tags)
	if r.Err != nil || !slices.Max(tags).Valid() {
		return nil, history.ErrMalformed
	}
	for i, tag := range tags {
		readings[len(readings)-len(tags)+i].Tag = tag
	}
	return r.Rest, nil
}

// ReadRows is the inverse of AppendRows.
func ReadRows(ctx context.Context, notes history.Notes, c *city.City, readings []reading.Reading, part *api.Part, start reading.Second) ([]reading.Reading, error) {
	rows, err := history.RowsOf(ctx, notes, part, start)
	if err != nil {
		return nil, err
	}
	for le, first := binary.LittleEndian, len(readings); len(rows) >= ImportedRowBytes; {
		if le.Uint16(rows[8:]) == tagsMark {
			if rows, err = readTags(rows, readings[first:]); err != nil {
				return nil, err
			}
			continue
		}
		second := le.Uint16(rows[12:])
		r := reading.Reading{
			Position: grid.Point{X: int32(le.Uint32(rows)), Y: int32(le.Uint32(rows[4:]))}, Speed: reading.Speed(le.Uint16(rows[8:])),
			Attributes: reading.Attributes(le.Uint16(rows[10:])), Time: (start + reading.Second(second)).Millis(),
		}
		if !c.Grid.Box.Contains(r.Position) || r.Speed > reading.MaxSpeed || int(second) >= c.HistoryBinS || !withKnownClass(r.Attributes).ValidSaved() {
			return nil, history.ErrMalformed
		}
		readings, rows = append(readings, r), rows[ImportedRowBytes:]
	}
	return readings, nil
}

func withKnownClass(a reading.Attributes) reading.Attributes {
	if a.Class() == UnknownClass {
		return reading.AttributesOf(a.Heading(), reading.Other).With(a.Cohort())
	}
	return a
}

// ImportBatch adds a batch to the Imports. It leaves out, and returns, the bins that the cluster has archived itself, and the bins
// that end after the second by, which the cluster may still archive.
func (a *Archive) ImportBatch(ctx context.Context, batch api.Batch, to *history.Destination, by reading.Second) (recorded []history.Bin, bytes int, _ error) {
	first := reading.SecondOf(batch.Bins[0].StartMS)
	files, err := a.list(ctx, a.recentFolder())
	if err != nil {
		return nil, 0, err
	}
	ofDay, err := a.filesOfDay(ctx, first)
	if err != nil {
		return nil, 0, err
	}
	imported, err := a.Imports().ImportedBins(ctx, ImportsQuery, first, reading.SecondOf(batch.Bins[len(batch.Bins)-1].StartMS)+1)
	files = append(files, ofDay...)
	batch.Bins = slices.DeleteFunc(batch.Bins, func(b api.BatchBin) bool {
		start := reading.SecondOf(b.StartMS)
		archived := slices.ContainsFunc(files, func(f file) bool { return f.From < start+to.Bin && start < f.To })
		if _, byImport := imported[start]; start+to.Bin <= by && (byImport || !archived) {
			return false
		}
		recorded = append(recorded, history.Bin{Query: ImportsQuery.ID, StartMS: b.StartMS})
		return true
	})
	if err == nil && len(batch.Bins) > 0 {
		_, bytes, err = a.Imports().ImportBatch(ctx, &batch, to)
	}
	return recorded, bytes, err
}

// filesOfDay returns all homes' files for the day that contains a second.
func (a *Archive) filesOfDay(ctx context.Context, s reading.Second) (files []file, _ error) {
	parent := path.Dir(a.dayFolder(0, s))
	folders, err := store.ListFolders(ctx, a.Store, parent, "", "~")
	for name, entries := range folders {
		files = append(files, a.filesAmong(path.Join(parent, name), entries)...)
	}
	return files, err
}

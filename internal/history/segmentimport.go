package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
	"github.com/gridline/gridline/internal/roads/tally"
)

// An import into a network query first goes the way of any other import, as ordinary rows that have only a count. So each reading counts once, however
// the files overlap. Its parts keep their readings as matched rows, without positions, and the files of segments are then made from those rows.
//
// A part's rows begin with the length of the network's version in a byte, and that version. The store holds the rows, so their form must not change.

// SegmentRowBytes is the size of one imported row: its segment, its speed, and a byte with its cohort above its mark.
const SegmentRowBytes = 4 + 2 + 1

// BeginSegmentRows returns the rows of a part that has no readings yet.
func BeginSegmentRows(version string, room int) []byte {
	return append(append(make([]byte, 0, 1+len(version)+SegmentRowBytes*room), byte(len(version))), version...)
}

// AppendSegmentRow adds a reading to a part's rows.
func AppendSegmentRow(rows []byte, segment uint32, speed reading.Speed, cohort reading.Cohort, mark keyed.Mark) []byte {
	return append(le.AppendUint16(le.AppendUint32(rows, segment), uint16(speed)), byte(cohort)<<4|byte(mark))
}

// ErrRowsLost matches the error of a part whose rows cannot be had.
var ErrRowsLost = errors.New("the rows of an earlier import are lost or damaged; import that time again with --covers")

// Notes reads a history's notes, either directly or through a gateway.
type Notes interface {
	ReadNote(ctx context.Context, dayMS int64, e api.Extent) ([]byte, error)
}

// RowsOf returns the rows that a part of the bin at some second keeps.
func RowsOf(ctx context.Context, notes Notes, part *api.Part, start reading.Second) (rows []byte, _ error) {
	for _, e := range part.Rows {
		data, err := notes.ReadNote(ctx, start.Millis(), e)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return nil, err
		}
		rows = append(rows, data...)
	}
	if xxhash.Sum64(rows) != part.RowsChecksum {
		return nil, lostIn(start)
	}
	return rows, nil
}

func lostIn(start reading.Second) error {
	return fmt.Errorf("in the bin at %s, %w", time.Unix(int64(start), 0).UTC().Format(time.RFC3339), ErrRowsLost)
}

// mostSegmentRowBytes bounds the memory that making one bin takes.
const mostSegmentRowBytes = 256 << 20

// WriteImportedSegments makes the files of all that has been imported into a network query in a span of one day, as matched with some version.
// It can be repeated at any time, and returns the bytes that it has stored.
func (h *History) WriteImportedSegments(ctx context.Context, c *city.City, q *view.Query, version view.NetworkVersion, from, to reading.Second) (bytes int, _ error) {
	bins, err := h.ImportedBins(ctx, q, from, to)
	if err != nil || len(bins) == 0 {
		return 0, err
	}
	region, length := tally.Unmapped(version.Version, version.Segments), reading.Second(c.HistoryBinS)
	var files []*SegmentFile
	for _, start := range slices.Sorted(maps.Keys(bins)) {
		b := bins[start]
		run, err := h.stageParts(ctx, b.Parts, version, start)
		if err != nil {
			return bytes, err
		}
		span := CountedSpan{VersionSpan{version.Version, start, start}, region, []*tally.Lot{{Source: keyed.Source{Step: start, Run: run}}}, func() *tally.Conditions {
			conditions := new(tally.Conditions)
			conditions.Everywhere.Unobserved = (1 - b.Observed) * float64(length)
			return conditions
		}}
		binner := NewSegmentBinner(c, q, start, b.ImportedMS, []CountedSpan{span})
		binner.MakeAll()
		file, err := binner.File(Everywhere, AllSegments)
		if err != nil {
			return bytes, err
		}
		// Consecutive bins go into one file, since a day may have thousands.
		if _, next := bins[start+length]; next && sizeOfFiles(files)+len(file.data) < mostCompactedSegments {
			files = append(files, file)
			continue
		}
		if file, err = h.joinSegments(ctx, append(files, file)); err == nil {
			err = h.WriteSegments(ctx, file)
		}
		if err != nil {
			return bytes, err
		}
		bytes, files = bytes+max(len(file.data), LeastFileBytes), nil
	}
	return bytes, nil
}

func sizeOfFiles(files []*SegmentFile) (bytes int) {
	for _, f := range files {
		bytes += len(f.data)
	}
	return bytes
}

// joinSegments joins several files, which have not been stored, into one.
func (h *History) joinSegments(ctx context.Context, files []*SegmentFile) (*SegmentFile, error) {
	opened := make([]*openSegmentFile, len(files))
	for i, file := range files {
		opened[i] = &openSegmentFile{segmentFile: file.name, start: file.data}
		opened[i].Size = int64(len(file.data))
		if err := opened[i].readHeader(ctx); err != nil {
			return nil, err
		}
	}
	return mergedSegments(ctx, opened)
}

func (h *History) stageParts(ctx context.Context, parts []api.Part, version view.NetworkVersion, start reading.Second) (*keyed.Run, error) {
	var stager keyed.Stager
	size, first := 0, BeginSegmentRows(version.Version, 0)
	for _, part := range parts {
		for _, e := range part.Rows {
			size += min(max(e.Size, 0), mostSegmentRowBytes)
		}
		if size > mostSegmentRowBytes {
			return nil, fmt.Errorf("%w: a bin of a network takes at most %d imported readings", ErrMalformed, mostSegmentRowBytes/SegmentRowBytes)
		}
		all, err := RowsOf(ctx, h, &part, start)
		if err != nil {
			return nil, err
		}
		rows, ofVersion := bytes.CutPrefix(all, first)
		if !ofVersion || len(rows)%SegmentRowBytes != 0 {
			return nil, lostIn(start)
		}
		for row := range slices.Chunk(rows, SegmentRowBytes) {
			segment, speed, mark := le.Uint32(row), reading.Speed(le.Uint16(row[4:])), keyed.Mark(row[6]%16)
			if int64(segment) >= int64(version.Segments) || speed > reading.MaxSpeed || mark > keyed.Classless {
				return nil, ErrMalformed
			}
			stager.Add(segment, speed, reading.Cohort(row[6]>>4), mark)
		}
	}
	return stager.Run(), nil
}

// recordedSegments visits the bins between from and to that an import into a network's query must leave alone. These are the bins that the cluster has
// recorded and, unless the import is whole, the backfilled bins, since nothing shows whether they have the same vehicles as the import.
func (h *History) recordedSegments(ctx context.Context, q *view.Query, from, to reading.Second, whole bool, visit func(start reading.Second)) error {
	files, err := h.segmentFiles(ctx, from, to)
	best := map[reading.Second]uint64{}
	for i := 0; err == nil && i < len(files); i++ {
		if files[i].generation != q.HistoryKey() || files[i].to <= from || files[i].from >= to {
			continue
		}
		var f *openSegmentFile
		f, err = h.openSegments(ctx, files[i], 4<<10)
		for n := 0; err == nil && n < len(f.Batches); n++ {
			if b := &f.Batches[n]; b.Newest == b.Arrival && (b.Observed || b.ImportedMS == 0) {
				best[b.Arrival] = max(best[b.Arrival], b.precedence())
			}
		}
		if errors.Is(err, errDamaged) {
			err = nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = ErrChanged // a compaction has removed the file
		}
	}
	for start, precedence := range best {
		if importedMS := int64(precedence + 1); importedMS == 0 || importedMS == Backfilled && !whole {
			visit(start)
		}
	}
	return err
}

package history

import (
	"bytes"
	"context"
	"encoding/hex"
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
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/table"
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
var ErrRowsLost = errors.New("the rows of an earlier import are lost or damaged; import the files of all its fleets again, together and with --covers")

// ErrMixedMaps is the error of a bin whose parts were matched with different maps, as an earlier version could leave it.
var ErrMixedMaps = errors.New("imports of this time were matched with different maps; import the later files again with --add, and with this version's program")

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

// MapOfRows returns the version of the map that a part's rows were matched with. Whatever is added to its bin must have the same.
func MapOfRows(ctx context.Context, notes Notes, part *api.Part, start reading.Second) (string, error) {
	const mostBytes = 256
	var first []byte
	for _, e := range part.Rows {
		e.Size = min(e.Size, mostBytes-len(first))
		data, err := notes.ReadNote(ctx, start.Millis(), e)
		if errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return "", err
		}
		first = append(first, data...)
		if len(first) == 0 || len(first) <= int(first[0]) {
			continue
		}
		version := string(first[1 : 1+int(first[0])])
		if _, err := hex.DecodeString(version); err == nil {
			return version, nil
		}
		break
	}
	return "", lostIn(start)
}

func lostIn(start reading.Second) error {
	return fmt.Errorf("in the bin at %s, %w", time.Unix(int64(start), 0).UTC().Format(time.RFC3339), ErrRowsLost)
}

// mostSegmentRowBytes bounds the memory that making one bin takes.
const mostSegmentRowBytes = 256 << 20

// WriteImportedSegments makes the files of all that has been imported into a network query in a span of one day. Each bin has the map
// that its rows were matched with, or else the first. segmentsOf says how many segments another map has.
// It can be repeated at any time, and returns the bytes that it has stored.
func (h *History) WriteImportedSegments(ctx context.Context, c *city.City, q *view.Query, first view.NetworkVersion, segmentsOf func(version string) (int, error), from, to reading.Second) (bytes int, _ error) {
	bins, err := h.ImportedBins(ctx, q, from, to)
	if err != nil || len(bins) == 0 {
		return 0, err
	}
	length, regions := reading.Second(c.HistoryBinS), map[string]*tally.Region{first.Version: tally.Unmapped(first.Version, first.Segments)}
	var files []*SegmentFile
	for _, start := range slices.Sorted(maps.Keys(bins)) {
		b := bins[start]
		version := first.Version
		if len(b.Parts) > 0 {
			version, err = MapOfRows(ctx, h, &b.Parts[0], start)
		}
		if err == nil && regions[version] == nil {
			var segments int
			segments, err = segmentsOf(version)
			regions[version] = tally.Unmapped(version, segments)
		}
		if err != nil {
			return bytes, err
		}
		region := regions[version]
		run, err := h.stageParts(ctx, b.Parts, version, region.Segments, start)
		if err != nil {
			return bytes, err
		}
		span := CountedSpan{VersionSpan{version, start, start}, region, []*tally.Lot{{Source: keyed.Source{Step: start, Run: run}}}, func() *tally.Conditions {
			conditions := new(tally.Conditions)
			conditions.Everywhere.Unobserved = (1 - b.Observed) * float64(length)
			return conditions
		}}
		binner := NewSegmentBinner(c, q, start, b.ImportedMS, []CountedSpan{span})
		binner.header.Batches[0].Replaces = b.Replaces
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

func (h *History) stageParts(ctx context.Context, parts []api.Part, version string, segments int, start reading.Second) (*keyed.Run, error) {
	const copies = 3 // the rows, the stager's readings and their run
	var stager keyed.Stager
	size, first := 0, BeginSegmentRows(version, 0)
	for _, part := range parts {
		for _, e := range part.Rows {
			size += min(max(e.Size, 0), mostSegmentRowBytes)
		}
		if size > mostSegmentRowBytes {
			return nil, fmt.Errorf("%w: a bin of a network takes at most %d imported readings", ErrMalformed, mostSegmentRowBytes/SegmentRowBytes)
		} else if h.MaxBytes > 0 && copies*size > h.MaxBytes {
			return nil, ErrTooLarge
		}
		all, err := RowsOf(ctx, h, &part, start)
		if err != nil {
			return nil, err
		}
		rows, ofVersion := bytes.CutPrefix(all, first)
		if !ofVersion {
			return nil, ErrMixedMaps
		} else if len(rows)%SegmentRowBytes != 0 {
			return nil, lostIn(start)
		}
		for row := range slices.Chunk(rows, SegmentRowBytes) {
			segment, speed, mark := le.Uint32(row), reading.Speed(le.Uint16(row[4:])), keyed.Mark(row[6]%16)
			if int64(segment) >= int64(segments) || speed > reading.MaxSpeed || mark > keyed.Classless {
				return nil, ErrMalformed
			}
			stager.Add(segment, speed, reading.Cohort(row[6]>>4), mark)
		}
	}
	return stager.Run(), nil
}

// recordedSegments visits the rows that the cluster has recorded of a network query's bins between from and to. Unless the import is whole,
// backfilled bins count too, since nothing shows whether they have the same vehicles as the import. Only the rows of a whole import's bins
// have their counts, which takes reading their files.
func (h *History) recordedSegments(ctx context.Context, q *view.Query, from, to reading.Second, whole bool, visit func(*Bin)) error {
	files, err := h.segmentFiles(ctx, from, to+schedule.MaxDelay)
	rows, best := map[Row]*Bin{}, map[reading.Second]uint64{}
	counts := map[Row]map[table.Source]uint64{}
	for i := 0; err == nil && i < len(files); i++ {
		if files[i].generation != q.HistoryKey() || files[i].to <= from || files[i].oldest >= to {
			continue
		}
		var f *openSegmentFile
		f, err = h.openSegments(ctx, files[i], 4<<10)
		recorded := false
		for n := 0; err == nil && n < len(f.Batches); n++ {
			b := &f.Batches[n]
			if b.Newest == b.Arrival && (b.Observed || b.ImportedMS == 0) {
				best[b.Arrival] = max(best[b.Arrival], b.precedence())
			}
			for start := max(b.Oldest, from/f.Seconds*f.Seconds); b.ImportedMS == 0 && start <= b.Newest && start < to; start += f.Seconds {
				row := Row{start, b.Arrival}
				rows[row], recorded = new(row.Bin(q.ID, q.HistoryKey(), f.Seconds, 0)), true
				if start >= b.Growing {
					rows[row].NextArrivalMS = (b.Arrival + f.Seconds).Millis()
				}
			}
		}
		if err == nil && recorded && whole {
			err = f.countRecorded(ctx, counts)
		}
		if errors.Is(err, errDamaged) {
			err = nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = ErrChanged // a compaction has removed the file
		}
	}
	for row, b := range rows {
		for _, count := range counts[row] {
			b.Count += count
		}
		visit(b)
	}
	for start, precedence := range best {
		if precedence == Backfilled && !whole {
			visit(&Bin{Generation: q.HistoryKey(), StartMS: start.Millis()})
		}
	}
	return err
}

// countRecorded notes how many readings the file's recorded rows have, by their territories. Of copies it keeps the greatest.
func (f *openSegmentFile) countRecorded(ctx context.Context, counts map[Row]map[table.Source]uint64) error {
	const chunksAtOnce = 256
	type part struct {
		batch int
		start reading.Second
	}
	sums, all := map[part]uint64{}, make([]int, f.Chunks)
	for i := range all {
		all[i] = i
	}
	for some := range slices.Chunk(all, chunksAtOnce) {
		chunks, err := f.readChunks(ctx, some)
		for i := 0; err == nil && i < len(chunks); i++ {
			var sections []section
			sections, err = f.sectionsOf(chunks[i])
			for n, s := range sections {
				for parts := (sectionReader{rest: s.parts}); len(parts.rest) > 0; {
					start, encoded, _ := f.Batches[n].Arrival-reading.Second(parts.number())*f.Seconds, parts.bytes(), parts.bytes()
					var records [chunkSegments][]byte
					if parts.bad || !keyed.SplitRecords(encoded, records[:]) {
						return f.damaged("record")
					}
					for _, record := range records {
						if record != nil {
							sums[part{n, start}] += keyed.SampleOf(record, f.Weight).Count
						}
					}
				}
			}
		}
		if err != nil {
			return err
		}
	}
	for p, sum := range sums {
		if b := &f.Batches[p.batch]; b.ImportedMS == 0 {
			row, source := Row{p.start, b.Arrival}, table.Source{Layout: b.Layout, Territory: b.Territory, Territories: b.Territories}
			if counts[row] == nil {
				counts[row] = map[table.Source]uint64{}
			}
			counts[row][source] = max(counts[row][source], sum)
		}
	}
	return nil
}

package history

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
)

// A network query has a bin for each segment. Those are not rows of the Parquet files, but lie in files of their own in the same
// folders. Such a file has all that arrived in some bins: the bins themselves, and the additions to earlier ones (segmentformat.go).
// It may lack segments that are another territory's, or were near a missing station. The package's three rules hold for each segment.
//
// A file's name has the query's first generation, the seconds of arrival within the day, how long before those its oldest bin begins,
// the territory that made it, its Extent and a hash. DuckDB skips the file because of its extension, and pandas because of the
// underscore.
const segmentFileName = "_n%d_s%05d-%05d_o%d_l%d-t%d-of%d_%c_%016x.segments"

// An Extent says how many of its territory's segments a file has. The letters are stored.
type Extent rune

const (
	AllSegments  Extent = 'w'
	SomeSegments Extent = 'p' // or only the additions to a deleted query's bins, so that a query which continues it makes the rest
	RestSegments Extent = 'r' // the segments that the files with SomeSegments lack
)

// Everywhere is the source of a file that no single territory has made.
var Everywhere = table.Source{Territories: 1}

// A segmentFile is a stored file of a network query's bins, as its name describes it.
type segmentFile struct {
	store.Entry
	path       string
	generation uint64
	from, to   reading.Second // of arrival
	oldest     reading.Second
	source     table.Source
	extent     Extent
	hash       uint64
}

func (h *History) pathOf(f *segmentFile) string {
	midnight := f.from / day * day
	name := fmt.Sprintf(segmentFileName, f.generation, f.from-midnight, f.to-midnight, f.from-f.oldest, f.source.Layout, f.source.Territory, f.source.Territories, f.extent, f.hash)
	return path.Join(h.folderOf(midnight), name)
}

// parseSegmentFiles leaves out the entries that are no such files.
func (h *History) parseSegmentFiles(midnight reading.Second, entries []store.Entry) (files []segmentFile) {
	for _, e := range entries {
		if path.Ext(e.Name) != path.Ext(segmentFileName) {
			continue
		}
		f := segmentFile{Entry: e, path: path.Join(h.folderOf(midnight), e.Name)}
		_, err := fmt.Sscanf(e.Name, segmentFileName, &f.generation, &f.from, &f.to, &f.oldest, &f.source.Layout, &f.source.Territory, &f.source.Territories, &f.extent, &f.hash)
		if err == nil {
			f.from, f.to, f.oldest = midnight+f.from, midnight+f.to, midnight+f.from-f.oldest
			files = append(files, f)
		}
	}
	return files
}

// segmentFiles returns all queries' files of segments, for the days that overlap the arrivals from from to to.
func (h *History) segmentFiles(ctx context.Context, from, to reading.Second) ([]segmentFile, error) {
	days, err := h.listBins(ctx, from, to)
	return h.segmentFilesIn(days), err
}

// segmentFilesIn returns the files of segments in a listing, in order of day.
func (h *History) segmentFilesIn(days map[reading.Second][]store.Entry) (files []segmentFile) {
	for _, midnight := range slices.Sorted(maps.Keys(days)) {
		files = append(files, h.parseSegmentFiles(midnight, days[midnight])...)
	}
	return files
}

// StoredSegments says which bins of arrival the store has of some network queries.
type StoredSegments struct {
	extents map[storedBin]map[table.Source]extents
}

type storedBin struct {
	generation uint64
	arrival    reading.Second
}

// extents says which kinds of Extent one territory's files have.
type extents struct{ all, some, rest bool }

func (e extents) whole() bool { return e.all || e.some && e.rest }

// StoredSegments lists what has arrived in a span, in a city whose bins have some length.
func (h *History) StoredSegments(ctx context.Context, from, to, length reading.Second) (*StoredSegments, error) {
	files, err := h.segmentFiles(ctx, from, to)
	return storedIn(files, from, to, length), err
}

func storedIn(files []segmentFile, from, to, length reading.Second) *StoredSegments {
	s := &StoredSegments{map[storedBin]map[table.Source]extents{}}
	for _, f := range files {
		for arrival := max(f.from, from/length*length); arrival < min(f.to, to); arrival += length {
			bin := storedBin{f.generation, arrival}
			if s.extents[bin] == nil {
				s.extents[bin] = map[table.Source]extents{}
			}
			e := s.extents[bin][f.source]
			s.extents[bin][f.source] = extents{e.all || f.extent == AllSegments, e.some || f.extent == SomeSegments, e.rest || f.extent == RestSegments}
		}
	}
	return s
}

// Has reports whether a bin of arrival has all the segments of a territory.
func (s *StoredSegments) Has(generation uint64, arrival reading.Second, territory table.Source) bool {
	wholeOf := map[int64]int{} // territories, by layout
	for source, e := range s.extents[storedBin{generation, arrival}] {
		if !e.whole() {
			continue
		}
		wholeOf[source.Layout]++
		if source == territory || wholeOf[source.Layout] == source.Territories {
			return true
		}
	}
	return false
}

// HasSome reports whether a territory has stored a bin of arrival with SomeSegments.
func (s *StoredSegments) HasSome(generation uint64, arrival reading.Second, territory table.Source) bool {
	return s.extents[storedBin{generation, arrival}][territory].some
}

// purgeSegments removes a day's files and sums of some generations, which are in order.
func (h *History) purgeSegments(ctx context.Context, midnight reading.Second, generations []uint64) error {
	entries, err := h.listWhole(ctx, h.folderOf(midnight))
	for _, f := range h.parseSegmentFiles(midnight, entries) {
		if _, removed := slices.BinarySearch(generations, f.generation); removed {
			err = errors.Join(err, h.Store.Remove(ctx, f.path))
		}
	}
	return errors.Join(err, h.removeSegmentSums(ctx, midnight, generations))
}

// secondsOfSegments is secondsOf for a day's files of segments.
func (h *History) secondsOfSegments(ctx context.Context, files []segmentFile, readBins bool) (reading.Second, error) {
	var spans []timeRange
	for _, file := range files {
		if !readBins {
			spans = append(spans, timeRange{file.from, file.to})
			continue
		}
		f, err := h.openSegments(ctx, file, 4<<10)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
			continue
		} else if err != nil {
			return 0, err
		}
		for _, b := range f.Batches {
			if b.Observed {
				spans = append(spans, timeRange{b.Arrival, b.Arrival + f.Seconds})
			}
		}
	}
	return covered(spans), nil
}

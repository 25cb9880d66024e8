package history

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
)

// segmentRows reads bins from the files of a query on a road network. A row is a bin, or a later addition to it.
// All segments have the same rows, and a file stores nothing for a segment without readings. So the rows are
// sorted once, and a segment takes memory only for the rows in which it has readings.
type segmentRows struct {
	*History
	files []*rowsOfFile
	rows  []storedRow // in order, with the best copy of each first

	isWanted func(generation uint64, start reading.Second) bool // nil for all
}

type storedRow struct {
	Bin  // without a generation and readings. Its manifest is its version of the network.
	file *rowsOfFile
	used bool // it has been visited for some segment
}

// rowsOfFile is one file's part in a segmentRows.
type rowsOfFile struct {
	openSegmentFile
	damage error
	places []map[reading.Second]int // indexes into the rows, by batch and start
	found  []foundRow               // by the last read
}

// A foundRow is what one segment has in a row.
type foundRow struct {
	record []byte
	facts  *observation.Facts // nil if all was normal
}

// What a segment has in a row: no row, an empty row, or else firstFound plus an index into its file's found rows.
const noRow, emptyRow, firstFound = 0, 1, 2

// openRows reads the headers of the files that have a selected bin.
func (h *History) openRows(ctx context.Context, files []segmentFile, q *view.Query, selected func(reading.Second) bool) (*segmentRows, error) {
	const readAhead = 16 << 10
	s := &segmentRows{History: h}
	for _, f := range files {
		s.files = append(s.files, &rowsOfFile{openSegmentFile: openSegmentFile{segmentFile: f}})
	}
	err := s.eachFile(ctx, func(ctx context.Context, f *rowsOfFile) error {
		opened, err := h.openSegments(ctx, f.segmentFile, readAhead)
		if err == nil {
			f.openSegmentFile = *opened
		}
		return err
	})
	var order []*storedRow
	batchOf := map[*storedRow]int{}
	for _, f := range s.files {
		for i, batch := range f.Batches {
			f.places = append(f.places, map[reading.Second]int{})
			for start := batch.Oldest; start <= batch.Newest; start += f.Seconds {
				if !selected(start) || f.Until != 0 && start+f.Seconds > reading.Second(f.Until) {
					continue
				}
				row := &storedRow{Bin: Row{start, batch.Arrival}.Bin(q.ID, 0, f.Seconds, 0), file: f}
				row.ImportedMS, row.Manifest, row.Observed = batch.ImportedMS, batch.Version, 1
				if batch.Replaces {
					row.Replaces = 1
				}
				if start >= batch.Growing {
					row.NextArrivalMS = (batch.Arrival + f.Seconds).Millis()
				}
				order, batchOf[row] = append(order, row), i
			}
		}
	}
	network := h.Networks[q.Network]
	offItsMap := func(row *storedRow) int {
		if row.ImportedMS == 0 && network.Outdates(q, row.Start(), row.Manifest) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(order, func(a, b *storedRow) int {
		if a.key() != b.key() || a.ImportedMS != b.ImportedMS {
			return compareBins(&a.Bin, &b.Bin)
		}
		return cmp.Or(offItsMap(a)-offItsMap(b), compareBins(&a.Bin, &b.Bin))
	})
	s.rows = make([]storedRow, len(order))
	for i, row := range order {
		s.rows[i], row.file.places[batchOf[row]][row.Start()] = *row, i
	}
	return s, err
}

// eachFile calls work for the files that are not known to be damaged, several at a time, and notes any damage that shows.
func (s *segmentRows) eachFile(ctx context.Context, work func(context.Context, *rowsOfFile) error) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(min(2, runtime.GOMAXPROCS(0)))
	if store.IsRemote(s.Store) {
		reads.SetLimit(8)
	}
	for _, f := range s.files {
		reads.Go(func() error {
			if f.damage != nil || ctx.Err() != nil {
				return ctx.Err()
			}
			err := work(ctx, f)
			if !errors.Is(err, errDamaged) {
				return err
			}
			s.Log.Error("skipped a file of history", "error", err)
			f.damage = err
			return nil
		})
	}
	return reads.Wait()
}

// read visits the best copy of each row of some segments, in order. Rows that a damaged file holds are missing. Each segment's rows get the
// matching element of generations, and numbers returns the segments' numbers in the same order. A row is valid only during its visit.
func (s *segmentRows) read(ctx context.Context, generations []uint64, numbers SegmentNumbers, memory *allowance, visit func(*Bin)) error {
	has := make([]int32, len(generations)*len(s.rows)) // by segment and row
	charged := make(chan int, len(s.files))
	err := s.eachFile(ctx, func(ctx context.Context, f *rowsOfFile) error {
		bytes, err := f.find(ctx, numbers, has, len(s.rows))
		memory.add(bytes)
		charged <- bytes
		return err
	})
	summer := keyed.NewSummer()
	defer summer.Release()
	// Recorded copies are all alike. But a damaged file may have held the copy that replaced an imported one.
	damaged := slices.DeleteFunc(slices.Clone(s.files), func(f *rowsOfFile) bool { return f.damage == nil })
	for i := 0; len(damaged) > 0 && i < len(s.rows); i++ {
		row := &s.rows[i]
		if row.file.damage != nil || row.ImportedMS != 0 && slices.ContainsFunc(damaged, func(f *rowsOfFile) bool { return f.from <= row.Start() && row.Start() < f.to }) {
			for at := i; at < len(has); at += len(s.rows) {
				has[at] = noRow
			}
		}
	}
	var b Bin
	for i := 0; err == nil && i < len(generations); i++ {
		b.Generation = generations[i]
		s.visitBest(has[i*len(s.rows):][:len(s.rows)], summer, &b, visit)
	}
	for len(charged) > 0 {
		memory.add(-<-charged)
	}
	return err
}

// visitBest visits one copy of each of a segment's rows, reusing b, which has the segment's generation. A merger whose view was stale may
// have matched a bin with an older version of the network. So a bin takes the copy of an addition that has its own version, and failing
// that, what the segment with the same id has in another.
func (s *segmentRows) visitBest(has []int32, summer *keyed.Summer, b *Bin, visit func(*Bin)) {
	var last, bin *storedRow
	for i, found := range has {
		row := &s.rows[i]
		if found == noRow || last != nil && row.key() == last.key() || s.isWanted != nil && !s.isWanted(b.Generation, row.Start()) {
			continue
		}
		if row.ArrivalMS == 0 {
			bin = row
		}
		if bin == nil || bin.StartMS != row.StartMS || row.Manifest != bin.Manifest && s.hasCopyAfter(i, has, bin.Manifest) {
			continue
		}
		last, row.used = row, true
		generation, speeds, weights, cohorts := b.Generation, b.Speeds[:0], b.Weights[:0], b.Cohorts[:0]
		*b = row.Bin
		b.Generation, b.Speeds, b.Weights, b.Cohorts = generation, speeds, weights, cohorts
		if found == emptyRow || b.fillFound(summer, &row.file.found[found-firstFound], row.file.Weight) {
			visit(b)
		}
	}
}

// hasCopyAfter reports whether a segment has a later copy of a row with some version.
func (s *segmentRows) hasCopyAfter(row int, has []int32, version string) bool {
	for i := row + 1; i < len(has) && s.rows[i].key() == s.rows[row].key(); i++ {
		if has[i] != noRow && s.rows[i].Manifest == version {
			return true
		}
	}
	return false
}

// fillFound fills the bin from a segment's record, and reports false if the record is malformed.
func (b *Bin) fillFound(summer *keyed.Summer, found *foundRow, weight reading.Weight) bool {
	if found.facts != nil {
		facts := *found.facts
		facts.Unobserved *= float64(b.Seconds)
		b.Observe(facts)
	}
	sum, ok := summer.Read(found.record, weight)
	if !ok {
		return false
	}
	b.Count, b.Standing, b.Weight, b.Sum, b.Slack = sum.Count, int64(sum.Standing), sum.Weight, sum.Sum, sum.Slack
	b.WithoutClass, b.Cohorts, b.closeCalls = int64(sum.Unjudged.Class), sum.Cohorts.Append(b.Cohorts), sum.CloseCalls
	var before uint64
	for i, speed := range sum.Speeds {
		b.Speeds, b.Weights, before = append(b.Speeds, int32(speed)), append(b.Weights, int64(sum.Running[i]-before)), sum.Running[i]
	}
	return true
}

// An askedSegment is a segment that is to be read from a chunk.
type askedSegment struct {
	first  int // the index of its first entry in the table of what each segment has
	offset int
}

// find notes what the asked segments have in the file's rows. has is a table with the
// given number of rows for each segment. find returns the bytes that it keeps.
func (f *rowsOfFile) find(ctx context.Context, numbers SegmentNumbers, has []int32, rows int) (bytes int, _ error) {
	f.found = f.found[:0]
	asked := map[int]map[string][]askedSegment{} // by chunk and version
	for i, batch := range f.Batches {
		if slices.ContainsFunc(f.Batches[:i], func(b segmentBatch) bool { return b.Version == batch.Version }) {
			continue
		}
		numbers, err := numbers(batch.Version)
		if err != nil {
			return 0, err
		}
		for at, number := range numbers {
			if n := int(number); 0 <= n && n < batch.Segments {
				if asked[n/chunkSegments] == nil {
					asked[n/chunkSegments] = map[string][]askedSegment{}
				}
				asked[n/chunkSegments][batch.Version] = append(asked[n/chunkSegments][batch.Version], askedSegment{at * rows, n % chunkSegments})
			}
		}
	}
	wanted := slices.Sorted(maps.Keys(asked))
	chunks, err := f.readChunks(ctx, wanted)
	for i := 0; err == nil && i < len(chunks); i++ {
		var sections []section
		sections, err = f.sectionsOf(chunks[i])
		for n := 0; err == nil && n < len(sections); n++ {
			segments := slices.DeleteFunc(slices.Clone(asked[wanted[i]][f.Batches[n].Version]), func(s askedSegment) bool { return sections[n].absent&(1<<s.offset) != 0 })
			err = f.findInSection(n, sections[n].parts, segments, has)
		}
	}
	// The records are copied, or each would keep its whole chunk.
	const foundBytes = 32
	for _, row := range f.found {
		bytes += len(row.record)
	}
	kept := make([]byte, 0, bytes)
	for i, row := range f.found {
		kept = append(kept, row.record...)
		f.found[i].record = kept[len(kept)-len(row.record):]
	}
	return bytes + foundBytes*len(f.found), err
}

func (f *rowsOfFile) findInSection(batch int, encoded []byte, segments []askedSegment, has []int32) error {
	if len(segments) == 0 {
		return nil
	}
	for _, place := range f.places[batch] {
		for _, s := range segments {
			has[s.first+place] = emptyRow
		}
	}
	for parts := (sectionReader{rest: encoded}); len(parts.rest) > 0; {
		place, selected := f.places[batch][f.Batches[batch].Arrival-reading.Second(parts.number())*f.Seconds]
		encodedRecords, encodedFacts := parts.bytes(), parts.bytes()
		if parts.bad {
			return f.damaged("part")
		} else if !selected {
			continue
		}
		var records [chunkSegments][]byte
		facts, ok := readFacts(encodedFacts)
		if !ok || !keyed.SplitRecords(encodedRecords, records[:]) {
			return f.damaged("record")
		}
		for _, s := range segments {
			found := foundRow{record: records[s.offset]}
			if s.offset < len(facts) {
				found.facts = new(facts[s.offset])
			}
			if found.record != nil || found.facts != nil {
				has[s.first+place], f.found = firstFound+int32(len(f.found)), append(f.found, found)
			}
		}
	}
	return nil
}

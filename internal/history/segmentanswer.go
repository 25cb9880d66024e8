package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
)

// A SegmentAsk is one segment whose history is asked for.
type SegmentAsk struct {
	Thresholds []reading.Speed // in place of the query's
}

// SegmentNumbers returns the number that each segment which is asked for has in a version of the network, or -1 if that lacks it.
// It is called once for each version that the bins have.
type SegmentNumbers func(version string) ([]int32, error)

// AnswerSegments is Answer for some segments of one network query. An answer's Query is its segment's index among them.
// A bin whose version of the network lacks a segment is missing for that.
func (h *History) AnswerSegments(ctx context.Context, q *view.Query, asks []SegmentAsk, numbers SegmentNumbers, p *Period, emit func(*Answer)) error {
	files, err := h.segmentFiles(ctx, p.from, p.to+schedule.MaxDelay)
	if err != nil {
		return err
	}
	r := &segmentReader{History: h, query: q, numbers: numbers, byVersion: map[string][]int32{}}
	r.files = r.own(files)
	// Each segment stands in for a query, whose generation is its index plus 1.
	queries := make([]*view.Query, len(asks))
	for i, ask := range asks {
		queries[i] = &view.Query{ID: q.ID, Key: uint64(i + 1), Spec: q.Spec}
		queries[i].Thresholds = ask.Thresholds
	}
	own := *h
	own.segments = r
	return own.answerAtBestCutoffs(ctx, queries, p, emit)
}

// A segmentReader gives one request the bins of segments, as rows.
type segmentReader struct {
	*History
	query   *view.Query
	files   []segmentFile
	numbers SegmentNumbers

	mu        sync.Mutex
	byVersion map[string][]int32
}

func (r *segmentReader) own(files []segmentFile) []segmentFile {
	return slices.DeleteFunc(files, func(f segmentFile) bool { return f.generation != r.query.HistoryKey() })
}

// plan returns the days that have a selected bin.
func (r *segmentReader) plan(p *Period) (sources []source) {
	midnights := map[reading.Second]bool{}
	for _, f := range r.files {
		midnights[f.from/day*day] = true
	}
	for _, midnight := range slices.Sorted(maps.Keys(midnights)) {
		if p.reads(dayAt(midnight)) && p.stepOfAll(dayAt(midnight)) != noStep {
			sources = append(sources, source{span: dayAt(midnight)})
		}
	}
	return sources
}

func (r *segmentReader) numbersIn(version string) (numbers []int32, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byVersion[version] == nil {
		r.byVersion[version], err = r.numbers(version)
	}
	return r.byVersion[version], err
}

// read visits the best copy of each selected row of a day, in order. It lists the files again if one has been compacted.
func (r *segmentReader) read(ctx context.Context, midnight reading.Second, p *Period, want selection, visit func(*Bin)) error {
	want.from, want.to = max(want.from, midnight), min(want.to, midnight+day)
	files := r.files
	for listings := 1; ; listings++ {
		rows, bytes, err := r.rowsOf(ctx, files, p, &want)
		if err == nil {
			visitBest(rows, visit)
		}
		want.memory.add(-bytes)
		if !errors.Is(err, fs.ErrNotExist) || listings == mostListings {
			return err
		}
		if files, err = r.segmentFiles(ctx, want.from, want.to+schedule.MaxDelay); err != nil {
			return err
		}
		files = r.own(files)
	}
}

// visitBest visits one copy of each row, in order. A merger whose view was stale may have matched a bin with an older version of the network,
// so a bin takes only the additions that have its own. The rows carry their version as their manifest.
func visitBest(rows []*Bin, visit func(*Bin)) {
	slices.SortFunc(rows, compareBins)
	var last, bin *Bin
	for _, b := range rows {
		isCopy := last != nil && b.key() == last.key()
		if b.ArrivalMS == 0 && !isCopy {
			bin = b
		}
		if !isCopy && bin != nil && b.Manifest == bin.Manifest {
			last = b
			visit(b)
		}
	}
}

// rowsOf returns the selected rows of some files, and the bytes that it has charged for them. What a damaged file holds is missing.
func (r *segmentReader) rowsOf(ctx context.Context, files []segmentFile, p *Period, want *selection) (rows []*Bin, bytes int, _ error) {
	var mu sync.Mutex
	var damaged []segmentFile
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(min(2, runtime.GOMAXPROCS(0)))
	if store.IsRemote(r.Store) {
		reads.SetLimit(8)
	}
	selected := func(start reading.Second) bool {
		_, selected := p.StepOf(start)
		return selected && want.from <= start && start < want.to
	}
	for _, f := range files {
		start := max(f.oldest, want.from)
		for start < min(f.to, want.to) && !selected(start) {
			start += p.bin
		}
		if start >= min(f.to, want.to) {
			continue
		}
		reads.Go(func() error {
			own, err := r.rowsIn(ctx, f, want.generations, selected)
			mu.Lock()
			defer mu.Unlock()
			if errors.Is(err, errDamaged) {
				r.Log.Error("skipped a file of history", "error", err)
				damaged = append(damaged, f)
				return nil
			}
			size := 0
			for _, b := range own {
				size += b.Bytes()
			}
			want.memory.add(size)
			rows, bytes = append(rows, own...), bytes+size
			return cmp.Or(err, ctx.Err())
		})
	}
	err := reads.Wait()
	// Recorded copies are all alike. But a damaged file may have held the copy that replaced an imported one.
	return slices.DeleteFunc(rows, func(b *Bin) bool {
		return b.ImportedMS != 0 && slices.ContainsFunc(damaged, func(f segmentFile) bool { return f.from <= b.Start() && b.Start() < f.to })
	}), bytes, err
}

// An askedSegment is one that is read from a chunk.
type askedSegment struct {
	generation uint64
	offset     int
}

func (r *segmentReader) rowsIn(ctx context.Context, file segmentFile, generations []uint64, selected func(reading.Second) bool) (rows []*Bin, _ error) {
	const readAhead = 16 << 10
	f, err := r.openSegments(ctx, file, readAhead)
	if err != nil {
		return nil, err
	}
	asked := map[int]map[string][]askedSegment{} // by chunk and version
	for i, batch := range f.Batches {
		if slices.ContainsFunc(f.Batches[:i], func(b segmentBatch) bool { return b.Version == batch.Version }) {
			continue
		}
		numbers, err := r.numbersIn(batch.Version)
		if err != nil {
			return nil, err
		}
		for _, generation := range generations {
			if n := int(numbers[generation-1]); 0 <= n && n < batch.Segments {
				if asked[n/chunkSegments] == nil {
					asked[n/chunkSegments] = map[string][]askedSegment{}
				}
				asked[n/chunkSegments][batch.Version] = append(asked[n/chunkSegments][batch.Version], askedSegment{generation, n % chunkSegments})
			}
		}
	}
	wanted := slices.Sorted(maps.Keys(asked))
	chunks, err := f.readChunks(ctx, wanted)
	summer := keyed.NewSummer()
	defer summer.Release()
	for i := 0; err == nil && i < len(chunks); i++ {
		var sections []section
		sections, err = f.sectionsOf(chunks[i])
		for n := 0; err == nil && n < len(sections); n++ {
			segments := slices.DeleteFunc(slices.Clone(asked[wanted[i]][f.Batches[n].Version]), func(s askedSegment) bool { return sections[n].absent&(1<<s.offset) != 0 })
			rows, err = r.appendRows(rows, summer, f, &f.Batches[n], sections[n].parts, segments, selected)
		}
	}
	return rows, err
}

// appendRows appends those of some segments in one section.
func (r *segmentReader) appendRows(rows []*Bin, summer *keyed.Summer, f *openSegmentFile, batch *segmentBatch, encoded []byte, segments []askedSegment, selected func(reading.Second) bool) ([]*Bin, error) {
	parts := sectionReader{rest: encoded}
	for start := batch.Oldest; start <= batch.Newest && len(segments) > 0; start += f.Seconds {
		var records, encodedFacts []byte
		if next := parts; len(next.rest) > 0 && batch.Arrival-reading.Second(next.number())*f.Seconds == start {
			records, encodedFacts = next.bytes(), next.bytes()
			parts = next
		}
		if !selected(start) || f.Until != 0 && start+f.Seconds > reading.Second(f.Until) {
			continue
		}
		facts, ok := readFacts(encodedFacts)
		for _, s := range segments {
			b := Row{start, batch.Arrival}.Bin(r.query.ID, s.generation, f.Seconds, 0)
			b.ImportedMS, b.Manifest = batch.ImportedMS, batch.Version
			if start >= batch.Growing {
				b.NextArrivalMS = (batch.Arrival + f.Seconds).Millis()
			}
			facts[s.offset].Unobserved *= float64(f.Seconds)
			b.Observe(facts[s.offset])
			sum, wellFormed := summer.Read(records, s.offset, f.Weight)
			if !ok || !wellFormed || parts.bad {
				return nil, f.damaged("record")
			}
			b.fillRanked(sum)
			rows = append(rows, &b)
		}
	}
	if len(parts.rest) > 0 && len(segments) > 0 {
		return nil, f.damaged("part")
	}
	return rows, nil
}

func (b *Bin) fillRanked(sum *keyed.Sum) {
	b.Count, b.Standing, b.Weight, b.Sum, b.Slack = sum.Count, int64(sum.Standing), sum.Weight, sum.Sum, sum.Slack
	b.WithoutClass, b.Cohorts, b.closeCalls = int64(sum.Unjudged.Class), sum.Cohorts.Append(nil), sum.CloseCalls
	b.Speeds, b.Weights = make([]int32, len(sum.Speeds)), make([]int64, len(sum.Speeds))
	var before uint64
	for i, speed := range sum.Speeds {
		b.Speeds[i], b.Weights[i], before = int32(speed), int64(sum.Running[i]-before), sum.Running[i]
	}
}

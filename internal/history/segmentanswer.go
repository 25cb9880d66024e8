package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// A SegmentAsk is one segment whose history is asked for.
type SegmentAsk struct {
	Thresholds []reading.Speed // in place of the query's
	Steps      []int32         // unless it is nil, the other steps may be left out; in order, and not of a period that is grouped by hour
}

func (a *SegmentAsk) has(step int) bool {
	_, found := slices.BinarySearch(a.Steps, int32(step))
	return found || a.Steps == nil
}

// SegmentNumbers returns the number that each segment which is asked for has in a version of the network, or -1 if that lacks it.
// It is called once for each version that the bins have.
type SegmentNumbers func(version string) ([]int32, error)

// AnswerSegments is Answer for some segments of one network query. An answer's Query is its segment's index
// among them. A bin whose version of the network lacks a segment is missing for that segment.
// It returns, by step, the version to which all of the step's readings were matched, or "" if there are several or none.
func (h *History) AnswerSegments(ctx context.Context, q *view.Query, asks []SegmentAsk, numbers SegmentNumbers, p *Period, emit func(*Answer)) (versions []string, _ error) {
	r := &segmentReader{History: h, query: q, period: p, asks: asks, numbers: numbers, byVersion: map[string][]int32{}, ofStep: map[int]string{}}
	// Each segment stands in for a query, whose generation is its index plus 1.
	queries := make([]*view.Query, len(asks))
	for i, ask := range asks {
		queries[i] = &view.Query{ID: q.ID, Key: uint64(i + 1), Spec: q.Spec}
		queries[i].Thresholds = ask.Thresholds
	}
	own := *h
	own.segments = r
	err := own.answerAtBestCutoffs(ctx, queries, p, emit)
	versions = make([]string, p.Steps())
	for step, version := range r.ofStep {
		versions[step] = version
	}
	return versions, err
}

// A segmentReader gives one request the bins of segments, as rows, and their sums.
type segmentReader struct {
	*History
	query   *view.Query
	period  *Period
	asks    []SegmentAsk
	numbers SegmentNumbers

	mu        sync.Mutex
	byVersion map[string][]int32
	ofStep    map[int]string // the version of the bins that have been read, or "" if they have several
}

// noteVersion notes that a bin or sum with some start and version has been read.
func (r *segmentReader) noteVersion(start reading.Second, version string) {
	step, selected := r.period.StepOf(start)
	if !selected {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if other, known := r.ofStep[step]; known && other != version {
		version = ""
	}
	r.ofStep[step] = version
}

// catalog lists all files that can have rows of the days that overlap a span.
func (r *segmentReader) catalog(ctx context.Context, from, to reading.Second) (*catalog, error) {
	end := to
	if to-from >= hour { // The name of a day's sums depends on all of its files.
		end = (to + day - 1) / day * day
	}
	days, err := r.listBins(ctx, from, end+schedule.MaxDelay)
	if err != nil {
		return nil, err
	}
	catalogs, err := r.segmentCatalogs(ctx, days, from, to)
	return cmp.Or(catalogs[r.query.HistoryKey()], new(catalog)), err
}

// numbersOf returns the numbers of the segments with some generations in a version.
func (r *segmentReader) numbersOf(version string, generations []uint64) (numbers []int32, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byVersion[version] == nil {
		r.byVersion[version], err = r.numbers(version)
	}
	for i := 0; err == nil && i < len(generations); i++ {
		numbers = append(numbers, r.byVersion[version][generations[i]-1])
	}
	return numbers, err
}

// read visits the best copy of each selected row of a day, in order. It lists the day's files again if one has been compacted.
func (r *segmentReader) read(ctx context.Context, midnight reading.Second, files []segmentFile, p *Period, want selection, visit func(*Bin)) error {
	from, to := max(want.from, midnight), min(want.to, midnight+day)
	selected := func(start reading.Second) bool {
		_, selected := p.StepOf(start)
		return selected && from <= start && start < to
	}
	hasNone := func(f segmentFile) bool {
		start := max(f.oldest, from)
		for start < min(f.to, to) && !selected(start) {
			start += p.bin
		}
		return start >= min(f.to, to)
	}
	numbers := func(version string) ([]int32, error) { return r.numbersOf(version, want.generations) }
	for listings := 1; ; listings++ {
		rows, err := r.openRows(ctx, slices.DeleteFunc(slices.Clone(files), hasNone), r.query, selected)
		if err == nil {
			rows.isWanted = func(generation uint64, start reading.Second) bool {
				return r.asks[generation-1].has(int((start - p.from) / p.step))
			}
			err = rows.read(ctx, want.generations, numbers, want.memory, visit)
			for i := range rows.rows {
				if row := &rows.rows[i]; row.used {
					r.noteVersion(row.Start(), row.Manifest)
				}
			}
		}
		if !errors.Is(err, fs.ErrNotExist) || listings == mostListings {
			return err
		}
		c, err := r.catalog(ctx, from, to)
		if err != nil {
			return err
		}
		files = c.segments[midnight]
	}
}

package history

import (
	"context"
	"errors"
	"io/fs"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/keyed"
)

// A search for bottlenecks wants a few steps of a few segments, out of millions. So the files are first screened by their records' totals alone.
// The screen takes no notice of copies, replaced imports or cut-offs. That can only let more through, since a mean is below a speed
// only if the mean of some record is. AnswerSegments then says what those steps really have.

// A Screening is what the screen has let through.
type Screening struct {
	Steps [][]int32 // by segment, in order
	// Stored of the segments' Selected bins are in the store.
	Stored, Selected int

	screen     *screen
	leastCount int
}

// A mark is what the screen has seen of one segment in one bin: whether the bin is stored, whether some record of it was slow, and a
// count of readings that stops at mostMarked.
type mark uint8

const (
	isStored, isSlow mark = 1 << 7, 1 << 6
	mostMarked            = isSlow - 1
)

// ScreenSlow finds the steps in which each of some segments of a network query may be slow: it may have at least leastCount readings,
// and a mean by time under its element of below. It takes a byte for each segment and bin. The period must not be grouped by hour.
func (h *History) ScreenSlow(ctx context.Context, q *view.Query, below []answer.Mean, leastCount int, numbers SegmentNumbers, p *Period) (*Screening, error) {
	s := &screen{History: h, query: q, period: p, numbers: numbers, below: below, asked: map[string][]int32{}}
	for listings := 1; ; listings++ {
		err := s.readAll(ctx)
		if err == nil {
			r := &Screening{screen: s, leastCount: leastCount}
			r.Steps = r.StepsOf(p)
			r.Stored, r.Selected = s.countBins()
			return r, nil
		} else if !errors.Is(err, fs.ErrNotExist) || listings == mostListings { // or else a file has been compacted
			return nil, err
		}
	}
}

type screen struct {
	*History
	query   *view.Query
	period  *Period
	numbers SegmentNumbers
	below   []answer.Mean
	asked   map[string][]int32 // by version and number: the segment's index, or -1
	marks   [][]mark           // by bin and index; nil for a bin that is not selected
}

func (s *screen) readAll(ctx context.Context) error {
	p := s.period
	s.marks = make([][]mark, (p.to-p.from)/p.bin)
	for bin := range s.marks {
		if _, selected := p.StepOf(p.from + reading.Second(bin)*p.bin); selected {
			s.marks[bin] = make([]mark, len(s.below))
		}
	}
	files, err := s.segmentFiles(ctx, p.from, p.to+schedule.MaxDelay)
	for _, f := range files {
		start := max(f.oldest, p.from)
		for start < min(f.to, p.to) && !s.selects(start) {
			start += p.bin
		}
		if err == nil && f.generation == s.query.HistoryKey() && start < min(f.to, p.to) {
			err = s.readFile(ctx, f)
		}
		if errors.Is(err, errDamaged) {
			s.Log.Error("skipped the rest of a file of history", "error", err)
			err = nil
		}
	}
	return err
}

func (s *screen) marksAt(start reading.Second) []mark {
	return s.marks[(start-s.period.from)/s.period.bin]
}

func (s *screen) selects(start reading.Second) bool {
	return s.period.from <= start && start < s.period.to && s.marksAt(start) != nil
}

// askedIn returns the index of each segment of a batch's version, in whole chunks.
func (s *screen) askedIn(batch *segmentBatch) ([]int32, error) {
	if s.asked[batch.Version] != nil {
		return s.asked[batch.Version], nil
	}
	numbers, err := s.numbers(batch.Version)
	asked := slices.Repeat([]int32{-1}, (batch.Segments+chunkSegments-1)/chunkSegments*chunkSegments)
	for i, n := range numbers {
		if 0 <= n && int(n) < batch.Segments {
			asked[n] = int32(i)
		}
	}
	s.asked[batch.Version] = asked
	return asked, err
}

func (s *screen) readFile(ctx context.Context, file segmentFile) error {
	const readAhead, chunksAtOnce = 16 << 10, 256
	f, err := s.openSegments(ctx, file, readAhead)
	if err != nil {
		return err
	}
	asked, isWanted := make([][]int32, len(f.Batches)), make([]bool, f.Chunks)
	for i := range f.Batches {
		if asked[i], err = s.askedIn(&f.Batches[i]); err != nil {
			return err
		}
		for chunk := 0; chunk < min(f.Chunks, len(asked[i])/chunkSegments); chunk++ {
			isWanted[chunk] = isWanted[chunk] || slices.Max(asked[i][chunk*chunkSegments:][:chunkSegments]) >= 0
		}
	}
	var wanted []int
	for chunk := range isWanted {
		if isWanted[chunk] {
			wanted = append(wanted, chunk)
		}
	}
	for some := range slices.Chunk(wanted, chunksAtOnce) {
		chunks, err := f.readChunks(ctx, some)
		for i := 0; err == nil && i < len(chunks); i++ {
			var sections []section
			sections, err = f.sectionsOf(chunks[i])
			for n := 0; err == nil && n < len(sections); n++ {
				if first := some[i] * chunkSegments; first < len(asked[n]) {
					err = s.readSection(f, &f.Batches[n], sections[n], asked[n][first:first+chunkSegments])
				}
			}
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (s *screen) readSection(f *openSegmentFile, batch *segmentBatch, section section, asked []int32) error {
	counts := func(start reading.Second) bool {
		end, times := start+f.Seconds, &s.period.times
		arrivedBy := end
		if batch.ImportedMS == 0 { // The bin is masked with any of its additions.
			arrivedBy += (times.LateOf(end-1) + f.Seconds - 1) / f.Seconds * f.Seconds
		}
		return s.selects(start) && (f.Until == 0 || end <= reading.Second(f.Until)) && !s.hides(batch.ImportedMS, timeRange{start, end}, timeRange{start, arrivedBy}, times)
	}
	if batch.Newest == batch.Arrival && counts(batch.Arrival) {
		marks := s.marksAt(batch.Arrival)
		for offset, i := range asked {
			if i >= 0 && section.absent&(1<<offset) == 0 {
				marks[i] |= isStored
			}
		}
	}
	for parts := (sectionReader{rest: section.parts}); len(parts.rest) > 0; {
		start, encoded, _ := batch.Arrival-reading.Second(parts.number())*f.Seconds, parts.bytes(), parts.bytes()
		if !parts.bad && !counts(start) {
			continue
		}
		var records [chunkSegments][]byte
		if parts.bad || !keyed.SplitRecords(encoded, records[:]) {
			return f.damaged("record")
		}
		marks := s.marksAt(start)
		for offset, i := range asked {
			if i < 0 || records[offset] == nil {
				continue
			}
			sample, m := keyed.SampleOf(records[offset], f.Weight), &marks[i]
			*m = *m&^mostMarked | mark(min(uint64(*m&mostMarked)+sample.Count, uint64(mostMarked)))
			if sample.Sum <= sample.Count*uint64(s.below[i]) {
				*m |= isSlow
			}
		}
	}
	return nil
}

func (s *screen) countBins() (stored, selected int) {
	for _, marks := range s.marks {
		selected += len(marks)
		for _, m := range marks {
			stored += int(m / isStored)
		}
	}
	return stored, selected
}

// StepsOf is like Steps, for a part of the screened period that may have longer steps.
func (r *Screening) StepsOf(p *Period) [][]int32 {
	s := r.screen
	steps, first, binsInStep := make([][]int32, len(s.below)), int((p.from-s.period.from)/p.bin), int(p.step/p.bin)
	for step := range p.Steps() {
		bins := slices.DeleteFunc(slices.Clone(s.marks[first+step*binsInStep:][:binsInStep]), func(marks []mark) bool { return marks == nil })
		for i := range s.below {
			count, slow := 0, false
			for _, marks := range bins {
				count, slow = count+int(marks[i]&mostMarked), slow || marks[i]&isSlow != 0
			}
			if slow && count >= min(r.leastCount, int(mostMarked)) {
				steps[i] = append(steps[i], int32(step))
			}
		}
	}
	return steps
}

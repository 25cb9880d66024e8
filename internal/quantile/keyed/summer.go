package keyed

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Source is one input of a sum: raw readings (a Run) or summed records (a Block), with the time at which they were taken.
type Source struct {
	Step  reading.Second // the start of the readings' step. A block of several steps stores its times relative to Step.
	Run   *Run           // nil if the source is a Block
	Block Block
}

// Size estimates the source's memory, in bytes.
func (s *Source) Size() int {
	if s.Run != nil {
		return s.Run.Size()
	}
	return s.Block.Size()
}

// PieceSize returns the bytes of one piece of the source. A piece is table.PieceSegments consecutive segments.
func (s *Source) PieceSize(piece int) int {
	if s.Run != nil {
		return 4 * len(s.Run.piece(piece))
	}
	return len(s.Block.piece(piece))
}

// A Sum is one road segment's readings from all the sources, added up.
type Sum struct {
	sketch.Ranked
	CloseCalls uint64
	Lagging    bool // some reading was marked TooLate

	// Steps has a sample for each step with readings, in order. If OnlyEnds is set, steps between the first and the last may be missing.
	Steps    []answer.StepSample
	OnlyEnds bool

	weight reading.Weight
}

// note adds a sample to the entry of its step.
func (s *Sum) note(step reading.Second, sample answer.Sample) {
	i := len(s.Steps)
	for i > 0 && s.Steps[i-1].Start > step {
		i--
	}
	if i > 0 && s.Steps[i-1].Start == step {
		s.Steps[i-1].Add(sample)
	} else {
		s.Steps = slices.Insert(s.Steps, i, answer.StepSample{Start: step, Sample: sample})
	}
}

// A Summer adds up sources, segment by segment. It holds the scratch memory of one goroutine.
type Summer struct {
	sum Sum

	// The weight at each speed, a bitmap of the speeds with weight, and the least and greatest such speed. All are reset between two segments.
	weights         [speeds]uint64
	used            [speeds / 64]uint64
	least, greatest uint32

	// The memory of the sum's lists.
	ranked  [speeds]reading.Speed
	running [speeds]uint64

	// A piece's readings and records in order of segment, each with its source, and the index at which each segment's items end.
	readings             []sourcedReading
	records, unsorted    []record
	readingEnd, recorded [table.PieceSegments]uint32

	piece Records // the piece that is being written
}

type sourcedReading struct {
	staged
	source uint32
}

var summers = sync.Pool{New: func() any { return new(Summer) }}

// NewSummer takes a summer from the pool. Release puts it back.
func NewSummer() *Summer { return summers.Get().(*Summer) }

// Release keeps the summer's memory for another caller.
func (s *Summer) Release() { summers.Put(s) }

// Each calls visit, in order, for each segment of the piece that occurs in any source. The sum is valid only during the
// call. No reading may be in two sources, and the sources' blocks must have been summed with the given weight.
func (s *Summer) Each(sources []Source, piece int, weight reading.Weight, visit func(offset int, sum *Sum)) {
	if !slices.ContainsFunc(sources, func(source Source) bool { return source.PieceSize(piece) > 0 }) {
		return
	}
	s.sortReadings(sources, piece)
	s.sortRecords(sources, piece)
	var readings, records uint32
	for offset := range table.PieceSegments {
		if readings == s.readingEnd[offset] && records == s.recorded[offset] {
			continue
		}
		s.begin(weight)
		for ; records < s.recorded[offset]; records++ {
			r := &s.records[records]
			source := &sources[r.source]
			s.addRecord(source.Block[piece][r.start:r.end], source.Step)
		}
		s.addReadings(s.readings[readings:s.readingEnd[offset]], sources)
		readings = s.readingEnd[offset]
		s.rank()
		visit(offset, &s.sum)
	}
}

func (s *Summer) begin(weight reading.Weight) {
	s.sum = Sum{Steps: s.sum.Steps[:0], weight: weight}
	s.least, s.greatest = speeds-1, 0
}

// toStarts turns each segment's count into the index at which the segment begins, and returns the total. The
// caller advances an index as it places each item, so the array ends up holding the segments' ends.
func toStarts(counts *[table.PieceSegments]uint32) (total uint32) {
	for i, n := range counts {
		counts[i], total = total, total+n
	}
	return total
}

func (s *Summer) sortReadings(sources []Source, piece int) {
	next := &s.readingEnd
	clear(next[:])
	for i := range sources {
		if run := sources[i].Run; run != nil {
			for _, r := range run.piece(piece) {
				next[r.offset()]++
			}
		}
	}
	total := int(toStarts(next))
	sorted := slices.Grow(s.readings[:0], total)[:total]
	for i := range sources {
		if run := sources[i].Run; run != nil {
			for _, r := range run.piece(piece) {
				sorted[next[r.offset()]] = sourcedReading{r, uint32(i)}
				next[r.offset()]++
			}
		}
	}
	s.readings = sorted
}

func (s *Summer) sortRecords(sources []Source, piece int) {
	next := &s.recorded
	clear(next[:])
	s.unsorted = s.unsorted[:0]
	for i := range sources {
		s.unsorted, _ = appendRecords(s.unsorted, sources[i].Block.piece(piece), uint32(i))
	}
	for i := range s.unsorted {
		next[s.unsorted[i].offset]++
	}
	total := int(toStarts(next))
	s.records = slices.Grow(s.records[:0], total)[:total]
	for _, r := range s.unsorted {
		s.records[next[r.offset]] = r
		next[r.offset]++
	}
}

func (s *Summer) add(speed uint32, weight uint64) {
	s.weights[speed%speeds] += weight
	s.used[speed%speeds/64] |= 1 << (speed % 64)
}

// addReadings adds one segment's readings to the sum. The readings of each source must be adjacent.
func (s *Summer) addReadings(readings []sourcedReading, sources []Source) {
	sum, byDistance := &s.sum, s.sum.weight == reading.ByDistance
	for len(readings) > 0 {
		step := sources[readings[0].source].Step
		var count, standing, closeCalls, total, squares uint64
		least, greatest, taken := s.least, s.greatest, 0
		for _, r := range readings {
			if sources[r.source].Step != step {
				break
			}
			taken++
			if r.mark() >= Classless {
				sum.Unjudged.Class += uint64(TooLate - r.mark())
				sum.Lagging = sum.Lagging || r.mark() == TooLate
				continue
			}
			speed, weight := r.speed(), uint64(1)
			if byDistance {
				weight = uint64(speed)
			}
			s.add(speed, weight)
			sum.Cohorts.Note(r.cohort(), reading.Speed(speed))
			least, greatest = min(least, speed), max(greatest, speed)
			count, standing, closeCalls = count+1, standing+uint64((speed-1)>>31), closeCalls+uint64(r.mark())
			total, squares = total+uint64(speed), squares+uint64(speed*speed)
		}
		s.least, s.greatest, readings = least, greatest, readings[taken:]
		totals := sketch.Totals{Count: count, Standing: standing, Weight: count, Sum: total}
		if byDistance {
			totals.Weight, totals.Sum = total, squares
		}
		if count > 0 {
			sum.Add(totals)
			sum.CloseCalls += closeCalls
			sum.note(step, totals.Sample(sum.weight))
		}
	}
}

// rank turns the weights into the sum's sorted speeds and running totals, and clears the weights.
func (s *Summer) rank() {
	if s.sum.weight == reading.ByDistance {
		s.used[0] &^= 1 // a standing vehicle weighs nothing
	}
	var n, total uint64
	for word := s.least / 64; word <= s.greatest/64; word++ {
		for set := s.used[word]; set != 0; set &= set - 1 {
			speed := (64*word + uint32(bits.TrailingZeros64(set))) % speeds
			total += s.weights[speed]
			s.weights[speed] = 0
			s.ranked[n%speeds], s.running[n%speeds] = reading.Speed(speed), total
			n++
		}
		s.used[word] = 0
	}
	s.sum.Speeds, s.sum.Running = s.ranked[:n], s.running[:n]
}

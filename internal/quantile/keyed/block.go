package keyed

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Block is a pane for each segment that has readings, by piece. Files of history hold bare records, so those must stay readable.
//
// A piece is a record for each such segment, in order. All numbers are varints. A record is the segments that are passed over before it,
// its length, its flags, the totals, what the flags name, and its entries. An entry is twice the step from the speed before, plus 1 if a multiple
// less 2 follows. Otherwise the multiple is 1. Unless the record is rounded, the multiple is the number of readings at that speed.
type Block [][]byte

const (
	// The slack, the unit and the least and greatest speed follow the totals. Those two speeds weigh 1 each, and an entry weighs its multiple of the unit.
	// The entries' weight is cut off at the total, and what they leave of it lies at the greatest speed.
	isRounded = 1 << iota
	hasCloseCalls
	hasUnjudged
	hasHighSum
	isLagging
	hasCohorts // their length, and their encoding
	hasSteps   // how many, doubled and plus 1 with OnlyEnds, and each one's start and sample
)

// Size is about the memory that it takes.
func (b Block) Size() int {
	size := 24 * len(b)
	for _, piece := range b {
		size += len(piece)
	}
	return size
}

func (b Block) piece(i int) []byte {
	if i >= len(b) {
		return nil
	}
	return b[i]
}

// A Rounding says how sums become a block.
type Rounding struct {
	Weight  reading.Weight
	Epsilon float64        // the error bound of each pane, unless its sources already have more slack
	Step    reading.Second // as in the block's Source; no source's is earlier
	Bare    bool           // it keeps only what history needs
}

// Round sums one piece of some sources, and returns it as a piece of a block.
func (s *Summer) Round(sources []Source, piece int, r Rounding) []byte {
	s.piece.Bytes, s.piece.next = s.piece.Bytes[:0], 0
	s.Each(sources, piece, r.Weight, func(offset int, sum *Sum) { s.piece.Add(offset, sum, r) })
	return slices.Clone(s.piece.Bytes)
}

// Records holds the records of consecutive segments, as in a piece of a block. The zero value is empty.
type Records struct {
	Bytes  []byte
	next   int
	record []byte // a buffer
}

// Add appends the record of a segment, which is counted from the first.
func (rs *Records) Add(offset int, sum *Sum, r Rounding) {
	rs.record = sum.appendRecord(rs.record[:0], r)
	rs.Bytes = append(put(rs.Bytes, uint64(offset-rs.next), uint64(len(rs.record))), rs.record...)
	rs.next = offset + 1
}

// SplitRecords puts each of some records from a file at its segment's place, and reports false if they are malformed.
func SplitRecords(records []byte, bySegment [][]byte) (ok bool) {
	var room [64]record
	list, ok := appendRecords(room[:0], records, 0)
	for _, r := range list {
		if int(r.offset) >= len(bySegment) {
			return false
		}
		bySegment[r.offset] = records[r.start:r.end]
	}
	return ok
}

// Read returns what one record from a file has, or false if it is malformed. An empty one has no readings. The sum holds until the next call.
func (s *Summer) Read(record []byte, weight reading.Weight) (_ *Sum, ok bool) {
	s.begin(weight)
	s.addRecord(record, 0)
	s.rank()
	sum, n := &s.sum, len(s.sum.Speeds)
	ok = sum.Slack <= sum.Weight && sum.Standing <= sum.Count && slices.IsSorted(sum.Running) && sum.Sum/uint64(reading.MaxSpeed) <= sum.Weight && sum.SumHigh == 0 &&
		(n == 0 && sum.Weight == 0 || n > 0 && sum.Running[n-1] == sum.Weight && sum.Speeds[n-1] <= reading.MaxSpeed)
	if !ok {
		*s = Summer{} // Some weights may lie outside the range that was cleared.
	}
	return sum, ok
}

// SampleOf returns the count and the sum of the speeds of a record from a file. It reads no entries, so it is far quicker than Read.
func SampleOf(record []byte, weight reading.Weight) answer.Sample {
	_, totals := (&numbers{bytes: record}).head(weight)
	return totals.Sample(weight)
}

func put(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func (s *Sum) appendRecord(b []byte, r Rounding) []byte {
	spare := max(sketch.Budget(s.Weight, r.Epsilon), s.Slack) - s.Slack
	unit := 2*spare + 1
	var flags byte
	// An exact pane stays so unless rounding would leave clearly fewer entries.
	if s.Slack > 0 || spare > 0 && s.Weight/unit+8 < uint64(len(s.Speeds)) {
		flags |= isRounded
	}
	b = put(append(b, 0), s.Count, s.Standing, s.Sum)
	if r.Weight == reading.ByDistance {
		b = put(b, s.Weight)
	}
	if s.CloseCalls > 0 {
		flags, b = flags|hasCloseCalls, put(b, s.CloseCalls)
	}
	if s.Unjudged.Class > 0 {
		flags, b = flags|hasUnjudged, put(b, s.Unjudged.Class)
	}
	if s.SumHigh > 0 {
		flags, b = flags|hasHighSum, put(b, s.SumHigh)
	}
	var room [reading.MaxCohortsSize]byte
	if cohorts := s.Cohorts.Append(room[:0]); len(cohorts) > 0 {
		flags, b = flags|hasCohorts, append(put(b, uint64(len(cohorts))), cohorts...)
	}
	if n := len(s.Steps); n > 0 && s.Steps[n-1].Start != r.Step && !r.Bare {
		flags, b = flags|hasSteps, s.appendSteps(b, r.Step)
	}
	if s.Lagging && !r.Bare {
		flags |= isLagging
	}
	b[0] = flags
	if flags&isRounded == 0 {
		return s.appendExact(b)
	}
	return s.appendRounded(put(b, s.Slack+spare, unit, uint64(s.Speeds[0]), uint64(s.Speeds[len(s.Speeds)-1])), unit)
}

// appendSteps leaves out the steps between the ends where there are many, and too many readings for one vehicle's stop to matter.
func (s *Sum) appendSteps(b []byte, first reading.Second) []byte {
	const fewSteps = 8
	steps, onlyEnds := s.Steps, uint64(0)
	if n := len(steps); s.OnlyEnds || n > fewSteps && s.Count >= answer.DenseCount && s.Count > 5*slices.MaxFunc(s.Cohorts[:], byCount).Count {
		steps, onlyEnds = []answer.StepSample{steps[0], steps[n-1]}, 1
	}
	b = put(b, uint64(len(steps))<<1|onlyEnds)
	for _, step := range steps {
		b = put(b, uint64(step.Start-first), step.Count, step.Sum)
	}
	return b
}

func byCount(a, b reading.Moments) int { return cmp.Compare(a.Count, b.Count) }

func appendEntry(b []byte, step reading.Speed, multiple uint64) []byte {
	switch {
	case multiple > 1:
		return put(b, uint64(step)<<1|1, multiple-2)
	case step < 64:
		return append(b, byte(step<<1))
	}
	return put(b, uint64(step)<<1)
}

func (s *Sum) appendExact(b []byte) []byte {
	var last reading.Speed
	var before uint64
	for i, speed := range s.Speeds {
		readings := s.Running[i] - before
		if s.weight == reading.ByDistance && readings == uint64(speed) {
			readings = 1
		} else if s.weight == reading.ByDistance {
			readings /= uint64(speed)
		}
		b, last, before = appendEntry(b, speed-last, readings), speed, s.Running[i]
	}
	return b
}

// appendRounded rounds the running weight, without the slowest reading, to the nearest multiple of an odd unit.
func (s *Sum) appendRounded(b []byte, unit uint64) []byte {
	last, next := s.Speeds[0], unit/2+2 // the running weight at which the rounded one next rises
	for i, speed := range s.Speeds[:len(s.Speeds)-1] {
		if s.Running[i] < next {
			continue
		}
		units := uint64(1)
		if over := s.Running[i] - next; over >= unit {
			units += over / unit
		}
		b, last, next = appendEntry(b, speed-last, units), speed, next+units*unit
	}
	return b
}

// A record locates one segment's encoded sketch: the segment's offset in its piece, the index of its source, and its bytes there.
type record struct{ offset, source, start, end uint32 }

// appendRecords lists a piece's records, as far as they are well formed.
func appendRecords(records []record, piece []byte, source uint32) (_ []record, ok bool) {
	var offset uint64
	for r := (numbers{bytes: piece}); r.more(); offset++ {
		passed, length := r.next(), r.next()
		if r.at > len(piece) || passed >= table.PieceSegments-offset || length > uint64(len(piece)-r.at) {
			return records, false
		}
		offset += passed
		records = append(records, record{uint32(offset), source, uint32(r.at), uint32(r.at) + uint32(length)})
		r.at += int(length)
	}
	return records, true
}

// numbers reads varints. After the last it gives zeros, and is past its end.
type numbers struct {
	bytes []byte
	at    int
}

func (r *numbers) more() bool { return r.at < len(r.bytes) }

func (r *numbers) next() (v uint64) {
	for shift := uint(0); r.at < len(r.bytes); shift += 7 {
		b := r.bytes[r.at]
		r.at++
		v |= uint64(b&0x7f) << (shift % 64)
		if b < 0x80 {
			return v
		}
	}
	r.at = len(r.bytes) + 1
	return 0
}

func (r *numbers) take(n uint64) []byte {
	first := min(r.at, len(r.bytes))
	r.at = first + int(min(n, uint64(len(r.bytes)-first)))
	return r.bytes[first:r.at]
}

// head reads what each record begins with.
func (r *numbers) head(weight reading.Weight) (flags uint64, t sketch.Totals) {
	flags, t.Count, t.Standing, t.Sum = r.next(), r.next(), r.next(), r.next()
	t.Weight = t.Count
	if weight == reading.ByDistance {
		t.Weight = r.next()
	}
	return flags, t
}

func (s *Summer) addRecord(record []byte, step reading.Second) {
	r, sum := numbers{bytes: record}, &s.sum
	flags, t := r.head(sum.weight)
	if flags&hasCloseCalls != 0 {
		sum.CloseCalls += r.next()
	}
	if flags&hasUnjudged != 0 {
		sum.Unjudged.Class += r.next()
	}
	if flags&hasHighSum != 0 {
		t.SumHigh = r.next()
	}
	sum.Add(t)
	sum.Lagging = sum.Lagging || flags&isLagging != 0
	if flags&hasCohorts != 0 {
		sum.Cohorts.AddEncoded(r.take(r.next()))
	}
	if flags&hasSteps != 0 {
		n := r.next()
		sum.OnlyEnds = sum.OnlyEnds || n&1 != 0
		for n >>= 1; n > 0 && r.more(); n-- {
			sum.note(step+reading.Second(r.next()), answer.Sample{Count: r.next(), Sum: r.next()})
		}
	} else if t.Count > 0 {
		sum.note(step, t.Sample(sum.weight))
	}
	if flags&isRounded != 0 {
		s.addRounded(r, t.Weight)
	} else if r.more() {
		s.addExact(record[r.at:])
	}
}

// longEntry masks the bits of an entry's first byte that say that more bytes follow. Few entries have more, so the loops below decode
// the others inline.
const longEntry = 0x81

// entryAt returns the entry at an index, and the index after it.
func entryAt(entries []byte, at int) (step uint32, multiple uint64, next int) {
	r := numbers{entries, at}
	first, multiple := r.next(), 1
	if first&1 != 0 {
		multiple = r.next() + 2
	}
	return uint32(first >> 1), multiple, r.at
}

func (s *Summer) addExact(entries []byte) {
	least, _, _ := entryAt(entries, 0)
	var speed uint32
	ofSpeed, ofOne := uint64(0), uint64(1) // what a reading weighs
	if s.sum.weight == reading.ByDistance {
		ofSpeed, ofOne = speeds-1, 0
	}
	for at := 0; at < len(entries); {
		step, multiple, next := uint32(entries[at]>>1), uint64(1), at+1
		if entries[at]&longEntry != 0 {
			step, multiple, next = entryAt(entries, at)
		}
		speed, at = speed+step, next
		s.add(speed, multiple*(uint64(speed)&ofSpeed|ofOne))
	}
	s.include(least, speed)
}

func (s *Summer) addRounded(r numbers, weight uint64) {
	slack, unit, least, greatest := r.next(), r.next(), uint32(r.next()), uint32(r.next())
	s.sum.Slack += slack
	s.include(least, greatest)
	s.add(least, 1)
	left, entries, speed := weight-2, r.bytes, least
	for at := r.at; at < len(entries) && left > 0; {
		step, units, next := uint32(entries[at]>>1), uint64(1), at+1
		if entries[at]&longEntry != 0 {
			step, units, next = entryAt(entries, at)
		}
		part := min(units*unit, left)
		speed, at, left = speed+step, next, left-part
		s.add(speed, part)
	}
	s.add(greatest, left+1)
}

func (s *Summer) include(least, greatest uint32) {
	s.least, s.greatest = min(s.least, least%speeds), max(s.greatest, greatest%speeds)
}

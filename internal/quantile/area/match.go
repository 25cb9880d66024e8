package area

import (
	"cmp"
	"math"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Match says which headings and classes count. It is in the form in which vector instructions test them.
type Match struct {
	classes uint16 // a bit for each; 0 only in the zero Match, which takes all readings without looking
	least   uint16 // 1 if a reading needs a heading

	// A heading h can count only if h-first is at most span, in 16-bit arithmetic. It counts anywhere in the cell if the same holds for
	// sureFirst and sureSpan. For a heading that passes only the first test, the course decides by the reading's position.
	first, span         uint16
	sureFirst, sureSpan uint16
	course              *Course
	bend                *Bend
}

// classBits is how many of the low bits of reading.Attributes are the class, and cohortBits how many of the high ones are the cohort.
//
//lint:ignore U1000 only the assembly reads them
const classBits, cohortBits = reading.ClassBits, reading.CohortBits

// Set makes m the match for a filter's classes, and for its headings or, unless bend is nil, those of a course in that bend.
// It works in place, since copying a match that was just written stalls the processor.
func (m *Match) Set(f *reading.Filter, course *Course, bend *Bend) {
	maybe, sure := f.Headings, f.Headings
	if bend != nil {
		maybe, sure = bend.Maybe, bend.Sure
	}
	m.classes, m.least, m.course, m.bend = uint16(cmp.Or(f.Classes, math.MaxUint8)), 1, course, bend
	m.first, m.span = uint16(maybe.First), uint16(maybe.Last-maybe.First)
	m.sureFirst, m.sureSpan = uint16(sure.First), uint16(sure.Last-sure.First)
	if maybe.First == reading.NoHeading {
		m.classes, m.least, m.span, m.sureSpan = uint16(f.Classes), 0, math.MaxUint16, math.MaxUint16
	}
}

// maybe returns 1 if a reading with these attributes may count, and otherwise 0. It has no branch to mispredict.
func (m *Match) maybe(a reading.Attributes) uint32 {
	h := uint32(a.Heading())
	outside := ((uint32(m.span) - uint32(uint16(h)-m.first)) | (h - uint32(m.least))) >> 31
	return uint32(m.classes) >> a.Class() & 1 &^ outside
}

// counts reports whether a reading for which maybe returned 1 does count. It asks the course if the heading is not among the sure
// ones.
func (m *Match) counts(a reading.Attributes, x, y uint16, box *timebox.Box) bool {
	h := a.Heading()
	return uint16(h)-m.sureFirst <= m.sureSpan || box.Spend(m.bend.Steps()) && m.course.Headings(m.bend, x, y).Has(h)
}

// Append appends the speeds of a share's readings that have some tags and match. The match must not be by a course. The list must have room for all.
func (m *Match) Append(list []reading.Speed, s *frame.Share, tags reading.Tags) []reading.Speed {
	speeds, attributes := s.Speeds, s.Attributes
	if !tags.IsZero() {
		least, greatest := tags.Range()
		for i, tag := range s.Tags {
			if tag-least <= greatest-least && tags.Has(tag) && (m.classes == 0 || m.maybe(s.AttributesAt(i)) == 1) {
				list = append(list, speeds[i])
			}
		}
		return list
	}
	if len(attributes) == 0 {
		return append(list, speeds[:len(speeds)*int(m.maybe(0))]...)
	}
	n := len(list)
	list, speeds = list[:n+len(attributes)], speeds[:len(attributes)]
	for i, a := range attributes {
		list[n] = speeds[i]
		n += int(m.maybe(a))
	}
	return list[:n]
}

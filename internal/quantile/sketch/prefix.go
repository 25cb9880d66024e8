package sketch

import (
	"encoding/binary"

	"github.com/gridline/gridline/internal/model/reading"
)

// A pane may also count the readings that its query's filter could not judge, and have its readings' moments by cohort. The panes of
// large areas have neither, so both are a prefix: prefixMark, the two counts, the length of the cohorts' encoding and that
// encoding. The encoding of the pane without them follows, which may be the empty one.
//
// The mark is a count of 0 in two bytes, with which no other pane begins.
const prefixMark = "\x80\x00"

// A prefix is the unjudged readings and the cohorts that precede one pane's entries. It aliases the pane's bytes.
type prefix struct {
	unjudged reading.Unjudged
	cohorts  []byte
}

// Prefixes is the sum of some panes' prefixes.
type Prefixes struct {
	Unjudged reading.Unjudged
	Cohorts  reading.Cohorts
}

func (p Pane) hasPrefix() bool { return len(p.data) >= 2 && p.data[:2] == prefixMark }

// Unjudged returns the counts of the readings that the filter could not judge. They are in none of the pane's other figures.
func (p Pane) Unjudged() reading.Unjudged {
	x, _ := p.split()
	return x.unjudged
}

// Cohorts returns the encoding of the moments of those readings whose cohorts were counted. It must not be changed.
func (p Pane) Cohorts() []byte {
	x, _ := p.split()
	return x.cohorts
}

// With returns the pane with a prefix of some unjudged readings and of its readings' cohorts, which may be nil. The pane must have no
// prefix yet.
func (p Pane) With(unjudged reading.Unjudged, cohorts *reading.Cohorts) Pane {
	if unjudged == (reading.Unjudged{}) && cohorts == nil {
		return p
	}
	var room [mostPrefix]byte
	prefix := appendPrefix(room[:0], unjudged, cohorts)
	if len(prefix) == 0 {
		return p
	}
	return paneAt(p.Append(append(make([]byte, 0, len(prefix)+max(len(p.data), 1)), prefix...)))
}

// WithCohorts returns the pane, which must have no cohorts, with the given cohorts of its readings.
func (p Pane) WithCohorts(cohorts *reading.Cohorts) Pane {
	x, rest := p.split()
	return rest.With(x.unjudged, cohorts)
}

const mostPrefix = len(prefixMark) + 3*binary.MaxVarintLen64 + reading.MaxCohortsSize

// appendPrefix appends nothing if there is nothing to say.
func appendPrefix(b []byte, unjudged reading.Unjudged, cohorts *reading.Cohorts) []byte {
	var room [reading.MaxCohortsSize]byte
	encoded := room[:0]
	if cohorts != nil {
		encoded = cohorts.Append(encoded)
	}
	if unjudged == (reading.Unjudged{}) && len(encoded) == 0 {
		return b
	}
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, prefixMark...), unjudged.Heading), unjudged.Class)
	return append(binary.AppendUvarint(b, uint64(len(encoded))), encoded...)
}

// take adds a pane's prefix, and returns the rest of it.
func (s *Prefixes) take(p Pane) Pane {
	x, rest := p.split()
	s.Unjudged.Add(x.unjudged)
	s.Cohorts.AddEncoded(x.cohorts)
	return rest
}

// withPrefixesOf returns the pane, which must have no prefix, with the sum of some other panes' prefixes.
func (p Pane) withPrefixesOf(panes []Pane) Pane {
	for i := range panes {
		if panes[i].hasPrefix() {
			var sum Prefixes
			for _, other := range panes[i:] {
				sum.take(other)
			}
			return p.With(sum.Unjudged, &sum.Cohorts)
		}
	}
	return p
}

// split returns the prefix, and the pane without it.
func (p Pane) split() (x prefix, rest Pane) {
	if !p.hasPrefix() {
		return x, p
	}
	x, size := parsePrefix(p.bytes())
	if p.data[size] == 0 {
		return x, Pane{}
	}
	return x, Pane{p.data[size:]}
}

func (p Pane) withoutPrefix() Pane {
	if p.hasPrefix() {
		_, p = p.split()
	}
	return p
}

// parsePrefix takes bytes that begin with the mark. It returns the size of the prefix: 0 if that is cut short, or nothing follows it.
func parsePrefix(b []byte) (x prefix, size int) {
	const short = len(prefixMark) + 3
	if len(b) > short && b[2]|b[3]|b[4] < 0x80 && short+int(b[4]) < len(b) { // as most are
		return prefix{reading.Unjudged{Heading: uint64(b[2]), Class: uint64(b[3])}, b[short:][:b[4]]}, short + int(b[4])
	}
	size = len(prefixMark)
	var length uint64
	for _, number := range [...]*uint64{&x.unjudged.Heading, &x.unjudged.Class, &length} {
		v, n := binary.Uvarint(b[size:])
		if n <= 0 || v > maxWeight {
			return x, 0
		}
		*number, size = v, size+n
	}
	if length >= uint64(len(b)-size) {
		return x, 0
	}
	x.cohorts = b[size:][:length]
	return x, size + int(length)
}

// checkedPrefixSize is parsePrefix for bytes that may be malformed.
func checkedPrefixSize(b []byte) int {
	x, size := parsePrefix(b)
	if !new(reading.Cohorts).AddEncoded(x.cohorts) {
		return 0
	}
	return size
}

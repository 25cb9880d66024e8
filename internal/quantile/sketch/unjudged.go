package sketch

import (
	"encoding/binary"

	"github.com/gridline/gridline/internal/model/reading"
)

// A pane also counts the readings that its query's filter could not judge. Few panes have any, so the counts are a prefix:
// unjudgedMark, the two numbers, and then the encoding of the pane without them, which may be the empty one.
//
// The mark is a count of 0 in two bytes, with which no other pane begins.
const unjudgedMark = "\x80\x00"

func (p Pane) hasUnjudged() bool { return len(p.data) >= 2 && p.data[:2] == unjudgedMark }

// Unjudged returns the counts of the readings that the filter could not judge. They are in none of the pane's other figures.
func (p Pane) Unjudged() reading.Unjudged {
	u, _ := p.split()
	return u
}

// With returns the pane with more of those.
func (p Pane) With(more reading.Unjudged) Pane {
	if more == (reading.Unjudged{}) {
		return p
	}
	u, judged := p.split()
	u.Add(more)
	b := make([]byte, 0, 2*binary.MaxVarintLen64+len(unjudgedMark))
	b = binary.AppendUvarint(binary.AppendUvarint(append(b, unjudgedMark...), u.Heading), u.Class)
	if judged.data == "" {
		return Pane{string(judged.Append(b))}
	}
	return Pane{string(b) + judged.data}
}

// split returns those counts, and the pane without them.
func (p Pane) split() (u reading.Unjudged, judged Pane) {
	if !p.hasUnjudged() {
		return u, p
	}
	u, size := parseUnjudged(p.bytes())
	if p.data[size] == 0 {
		return u, Pane{}
	}
	return u, Pane{p.data[size:]}
}

func (p Pane) judged() Pane {
	if p.hasUnjudged() {
		_, p = p.split()
	}
	return p
}

// parseUnjudged takes bytes that begin with the mark. It returns the size of the prefix: 0 if that is malformed, or nothing follows it.
func parseUnjudged(b []byte) (u reading.Unjudged, size int) {
	size = len(unjudgedMark)
	for _, count := range [...]*uint64{&u.Heading, &u.Class} {
		v, n := binary.Uvarint(b[size:])
		if n <= 0 || v > maxWeight || size+n == len(b) {
			return u, 0
		}
		*count, size = v, size+n
	}
	return u, size
}

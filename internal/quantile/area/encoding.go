package area

import (
	"encoding/binary"
	"errors"

	"github.com/gridline/gridline/internal/model/grid"
)

// An encoded clip is its cell's corner and sides, the number of its terms, and the terms with their edges.
type encodedHeader struct {
	Corner        grid.Point
	Width, Height int32
	Terms         uint32
}

type encodedTerm struct {
	Low, High   grid.Point
	Bottom, Top uint16
	Closing     uint8
	HasEdge     bool
}

const encodedTermSize = 22

var errMalformed = errors.New("malformed clip")

// Append adds the clip's encoding to b, for a reader who has neither the area nor the grid.
func (c Clip) Append(b []byte) []byte {
	terms := make([]encodedTerm, len(c.terms))
	for i, t := range c.terms {
		terms[i] = encodedTerm{Bottom: t.bottom, Top: t.top, Closing: uint8(t.closing), HasEdge: t.edge != noEdge}
		if terms[i].HasEdge {
			terms[i].Low, terms[i].High = c.cover.edges[t.edge].low, c.cover.edges[t.edge].high
		}
	}
	// Append fails only for types of no fixed size.
	b, _ = binary.Append(b, binary.LittleEndian, encodedHeader{c.corner(), c.cover.grid.Width, c.cover.grid.Height, uint32(len(terms))})
	b, _ = binary.Append(b, binary.LittleEndian, terms)
	return b
}

// ReadClip decodes the first clip in b, and returns the bytes after it.
func ReadClip(b []byte) (c Clip, rest []byte, err error) {
	var header encodedHeader
	n, err := binary.Decode(b, binary.LittleEndian, &header)
	if b = b[n:]; err != nil || header.Terms == 0 || int64(header.Terms) > int64(len(b)/encodedTermSize) {
		return Clip{}, nil, errMalformed
	}
	terms := make([]encodedTerm, header.Terms)
	if n, err = binary.Decode(b, binary.LittleEndian, terms); err != nil {
		return Clip{}, nil, errMalformed
	}
	// The clip is the one border cell of a grid that has no other.
	g := &grid.Grid{Box: grid.Box{Min: header.Corner, Max: header.Corner}, Width: header.Width, Height: header.Height, Cols: 1, Rows: 1}
	cover := &Cover{grid: g, scaleBits: scaleBitsOf(g), border: []grid.Cell{0}, starts: []uint32{0, header.Terms}}
	for _, encoded := range terms {
		t := flipTerm(0)
		if encoded.HasEdge {
			cover.edges = append(cover.edges, edgeOf(encoded.Low, encoded.High))
			t = cover.lineTerm(uint32(len(cover.edges)-1), header.Corner)
		}
		t.bottom = encoded.Bottom
		t.top = encoded.Top
		t.closing = uint16(encoded.Closing)
		if t.closing > endOfInvertedPart {
			return Clip{}, nil, errMalformed
		}
		cover.terms = append(cover.terms, t)
	}
	if header.Width < 1 || header.Height < 1 || cover.terms[len(terms)-1].closing == 0 {
		return Clip{}, nil, errMalformed
	}
	cover.addIndexes()
	return cover.Clip(0), b[n:], nil
}

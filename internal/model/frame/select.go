package frame

import (
	"sort"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Peek returns the group and second of the encoded frame b, without decoding the rest of it.
func Peek(b []byte) (group city.StationID, second reading.Second, ok bool) {
	if len(b) < headerSize || le.Uint16(b) != version {
		return 0, 0, false
	}
	return city.StationID(le.Uint32(b[4:])), reading.Second(le.Uint64(b[8:])), true
}

// PeekDelay returns the delay of the encoded frame b, or 0 if it is none.
func PeekDelay(b []byte) reading.Second {
	if h, _, err := split(b); err == nil && h.flags&gracesFlag != 0 {
		return reading.Second(le.Uint16(h.graces))
	}
	return 0
}

// Select appends to dst the frame b with only the shares, transfers and refusals of the given cells, which
// are in order. It copies bytes and looks at no reading. It appends nothing if b is not a frame.
func Select(dst, b []byte, cells []grid.Span) []byte {
	h, rows, err := split(b)
	shares, transfers := h.shares, h.transfers
	if err != nil || len(rows)/rowSize < shares+transfers {
		return dst
	}
	shareRows := rows[:rowSize*shares]
	transferRows := rows[rowSize*shares:][:rowSize*transfers]
	columns := rows[rowSize*(shares+transfers):]

	start := len(dst)
	dst = append(dst, h.bytes[:len(h.bytes)-len(h.refusalRows)]...)
	if countAt := len(dst) - 4; h.flags&refusedFlag != 0 {
		var kept uint32
		if dst, kept = selectRows(dst, h.refusalRows, cells); kept > 0 {
			le.PutUint32(dst[countAt:], kept)
		} else {
			dst, dst[start+2] = dst[:countAt], h.flags&^refusedFlag
		}
	}
	punctual := sort.Search(shares, func(i int) bool { return shape(le.Uint32(rows[rowSize*i+4:]))&hasAges != 0 })
	sections := [...][]byte{shareRows[:rowSize*punctual], shareRows[rowSize*punctual:]}
	dst, keptPunctual := selectRows(dst, sections[0], cells)
	dst, keptDelayed := selectRows(dst, sections[1], cells)
	dst, keptTransfers := selectRows(dst, transferRows, cells)
	le.PutUint32(dst[start+16:], keptPunctual+keptDelayed)
	le.PutUint32(dst[start+20:], keptTransfers)

	for _, section := range sections {
		for wanted := spans(cells); len(section) > 0; section = section[rowSize:] {
			cell, word, _ := readRow(section)
			size := shape(word).size()
			if len(columns) < size {
				return dst[:start]
			}
			if wanted.advanceTo(cell) {
				dst = append(dst, columns[:size]...)
			}
			columns = columns[size:]
		}
	}
	return dst
}

func selectRows(dst, rows []byte, wanted spans) (_ []byte, kept uint32) {
	for ; len(rows) > 0; rows = rows[rowSize:] {
		if cell, _, _ := readRow(rows); wanted.advanceTo(cell) {
			dst = append(dst, rows[:rowSize]...)
			kept++
		}
	}
	return dst, kept
}

type spans []grid.Span

// advanceTo drops the spans that end before cell, and reports whether the next one holds it.
func (s *spans) advanceTo(cell grid.Cell) bool {
	for len(*s) > 0 && (*s)[0].Last < cell {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && (*s)[0].First <= cell
}

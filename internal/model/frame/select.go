package frame

import (
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Peek returns whose frame b is, and of which second, without looking at the rest of it.
func Peek(b []byte) (group city.StationID, second reading.Second, ok bool) {
	if len(b) < headerSize || le.Uint16(b) != version {
		return 0, 0, false
	}
	return city.StationID(le.Uint32(b[4:])), reading.Second(le.Uint64(b[8:])), true
}

// Select appends to dst the frame b with only the shares and loans of the given cells, which
// are in order. It copies bytes and looks at no reading. It reports false if b is not a frame.
func Select(dst, b []byte, cells []grid.Span) ([]byte, bool) {
	if _, _, ok := Peek(b); !ok {
		return dst, false
	}
	shares, loans := int(le.Uint32(b[16:])), int(le.Uint32(b[20:]))
	rows := b[headerSize:]
	if len(rows)/rowSize < shares+loans {
		return dst, false
	}
	shareRows, loanRows, columns := rows[:rowSize*shares], rows[rowSize*shares:][:rowSize*loans], rows[rowSize*(shares+loans):]

	start := len(dst)
	dst = append(dst, b[:headerSize]...)
	dst, keptShares := selectRows(dst, shareRows, cells)
	dst, keptLoans := selectRows(dst, loanRows, cells)
	le.PutUint32(dst[start+16:], keptShares)
	le.PutUint32(dst[start+20:], keptLoans)

	for wanted := spans(cells); len(shareRows) > 0; shareRows = shareRows[rowSize:] {
		cell, count, _ := readRow(shareRows)
		size := ReadingSize * int(count)
		if len(columns) < size {
			return dst[:start], false
		}
		if wanted.reach(cell) {
			dst = append(dst, columns[:size]...)
		}
		columns = columns[size:]
	}
	return dst, true
}

func selectRows(dst, rows []byte, wanted spans) (_ []byte, kept uint32) {
	for ; len(rows) > 0; rows = rows[rowSize:] {
		if cell, _, _ := readRow(rows); wanted.reach(cell) {
			dst = append(dst, rows[:rowSize]...)
			kept++
		}
	}
	return dst, kept
}

type spans []grid.Span

// reach drops the spans that end before cell, and reports whether the next one holds it.
func (s *spans) reach(cell grid.Cell) bool {
	for len(*s) > 0 && (*s)[0].Last < cell {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && (*s)[0].First <= cell
}

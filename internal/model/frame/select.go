package frame

import (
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

// Select appends to dst the frame b with only the shares and transfers of the given cells, which
// are in order. It copies bytes and looks at no reading. It appends nothing if b is not a frame.
func Select(dst, b []byte, cells []grid.Span) []byte {
	if _, _, ok := Peek(b); !ok {
		return dst
	}
	shares, transfers := int(le.Uint32(b[16:])), int(le.Uint32(b[20:]))
	rows := b[headerSize:]
	if len(rows)/rowSize < shares+transfers {
		return dst
	}
	shareRows := rows[:rowSize*shares]
	transferRows := rows[rowSize*shares:][:rowSize*transfers]
	columns := rows[rowSize*(shares+transfers):]

	start := len(dst)
	dst = append(dst, b[:headerSize]...)
	dst, keptShares := selectRows(dst, shareRows, cells)
	dst, keptTransfers := selectRows(dst, transferRows, cells)
	le.PutUint32(dst[start+16:], keptShares)
	le.PutUint32(dst[start+20:], keptTransfers)

	for wanted := spans(cells); len(shareRows) > 0; shareRows = shareRows[rowSize:] {
		cell, word, _ := readRow(shareRows)
		size := shape(word).size()
		if len(columns) < size {
			return dst[:start]
		}
		if wanted.advanceTo(cell) {
			dst = append(dst, columns[:size]...)
		}
		columns = columns[size:]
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

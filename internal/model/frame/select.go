package frame

import (
	"slices"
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

// Select appends to dst the frame b with only what it says of the given cells, which
// are in order. It copies bytes and looks at no reading. It appends nothing if b is not a frame.
func Select(dst, b []byte, cells []grid.CellRange) []byte {
	h, rows, err := split(b)
	shares, transfers := h.shares, h.transfers
	if err != nil || len(rows)/rowSize < shares+transfers {
		return dst
	}
	shareRows := rows[:rowSize*shares]
	transferRows := rows[rowSize*shares:][:rowSize*transfers]
	columns := rows[rowSize*(shares+transfers):]

	start := len(dst)
	dst, ok := h.appendSelected(dst, cells)
	if !ok {
		return dst
	}
	punctual := sort.Search(shares, func(i int) bool { return shape(le.Uint32(rows[rowSize*i+4:]))&hasAges != 0 })
	sections := [...][]byte{shareRows[:rowSize*punctual], shareRows[rowSize*punctual:]}
	dst, keptPunctual := selectRows(dst, sections[0], cells)
	dst, keptDelayed := selectRows(dst, sections[1], cells)
	dst, keptTransfers := selectRows(dst, transferRows, cells)
	le.PutUint32(dst[start+16:], keptPunctual+keptDelayed)
	le.PutUint32(dst[start+20:], keptTransfers)

	for _, section := range sections {
		for wanted := Spans(cells); len(section) > 0; section = section[rowSize:] {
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

// appendSelected appends the head without what it says of other cells, but with its counts of rows. It reports false if the head is malformed.
func (h *head) appendSelected(dst []byte, cells []grid.CellRange) ([]byte, bool) {
	whole, err := readSpans(h.whole)
	if err != nil {
		return dst, false
	}
	start := len(dst)
	dst = append(dst, h.bytes[:h.lists]...)
	dst[start+2] &^= wholeFlag | refusedFlag
	if kept := whole.common(cells); len(kept) > 0 {
		dst[start+2] |= wholeFlag
		dst = kept.append(dst)
	}
	if kept, n := selectRows(nil, h.refusalRows, cells); n > 0 {
		dst[start+2] |= refusedFlag
		dst = append(le.AppendUint32(dst, n), kept...)
	}
	return dst, true
}

// Sections selects a frame's shares of punctual readings, its shares of delayed readings, or both.
type Sections uint8

const (
	PunctualSection Sections = 1 << iota
	DelayedSection
	BothSections = PunctualSection | DelayedSection
)

// SelectCompressed is Select from a compressed frame to a compressed one, with the shares of only some sections. It also returns how many readings it has kept of each.
// A new query's window needs a few cells of each of a hub's frames, and to decompress them all would take twenty times as long.
func SelectCompressed(dst, compressed []byte, cells []grid.CellRange, sections Sections) (_ []byte, punctualReadings, delayedReadings int) {
	h, rest, err := split(compressed)
	if err != nil {
		return dst, 0, 0
	}
	start, rows := len(dst), newRowReader(rest, h.shares)
	end := rows
	for i := 0; i < h.shares && end.Err == nil; i++ {
		end.next()
	}
	transferRows := end.Bytes(rowSize * h.transfers)
	dst, ok := h.appendSelected(dst, cells)
	if !ok || end.Err != nil {
		return dst[:start], 0, 0
	}
	var columns [][2]int // runs of columns to keep, by their distance from the end
	var previous grid.Cell
	punctual, delayed, r, kept := Spans(cells), Spans(cells), &end.Reader, 0
	for i := 0; i < h.shares && len(delayed) > 0; i++ {
		cell, sh, slots := rows.next()
		wanted, section, readings := &punctual, PunctualSection, &punctualReadings
		if sh&hasAges != 0 {
			wanted, section, readings = &delayed, DelayedSection, &delayedReadings
		}
		if section > sections {
			break
		}
		before := len(r.Rest)
		skipColumns(r, sh)
		if section&sections == 0 || !wanted.advanceTo(cell) {
			continue
		}
		dst = appendCompressedRow(dst, kept == 0, cell-previous, sh, slots)
		previous, kept, *readings = cell, kept+1, *readings+sh.readings()
		if n := len(columns); n > 0 && columns[n-1][1] == before {
			columns[n-1][1] = len(r.Rest)
		} else {
			columns = append(columns, [2]int{before, len(r.Rest)})
		}
	}
	if r.Err != nil {
		return dst[:start], 0, 0
	}
	dst, keptTransfers := selectRows(dst, transferRows, cells)
	le.PutUint32(dst[start+16:], uint32(kept))
	le.PutUint32(dst[start+20:], keptTransfers)
	for _, c := range columns {
		dst = append(dst, compressed[len(compressed)-c[0]:len(compressed)-c[1]]...)
	}
	return dst, punctualReadings, delayedReadings
}

// ReopenCells is Reopen of what Select would return, but the columns alias b.
func ReopenCells(b []byte, cells Spans) Frame {
	f, _, _ := openSome(b, new(shareBuffer), cells)
	f.Whole = f.Whole.common(cells)
	f.Transfers = slices.DeleteFunc(f.Transfers, func(t Transfer) bool { return !cells.Has(t.Cell) })
	f.Refused = slices.DeleteFunc(f.Refused, func(r Refusal) bool { return !cells.Has(r.Cell) })
	return f
}

func selectRows(dst, rows []byte, wanted Spans) (_ []byte, kept uint32) {
	for ; len(rows) > 0; rows = rows[rowSize:] {
		if cell, _, _ := readRow(rows); wanted.advanceTo(cell) {
			dst = append(dst, rows[:rowSize]...)
			kept++
		}
	}
	return dst, kept
}

// advanceTo drops the spans that end before cell, and reports whether the next one holds it.
func (s *Spans) advanceTo(cell grid.Cell) bool {
	for len(*s) > 0 && (*s)[0].Last < cell {
		*s = (*s)[1:]
	}
	return len(*s) > 0 && (*s)[0].First <= cell
}

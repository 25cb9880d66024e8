package frame

import (
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Share is all the saved readings in some slots of one cell, with a column for each field of a reading.
// The columns are of equal length and sorted by speed. This file is the one place that knows how they are encoded.
type Share struct {
	Cell   grid.Cell
	Slots  reading.Slots
	Speeds []reading.Speed
	X, Y   []uint16 // offsets from the cell's south-west corner
}

// ReadingSize is the bytes that one reading takes in a frame, over all columns.
const ReadingSize = 2 + 2 + 2

// Size is the bytes that the share's readings take in a frame.
func (s *Share) Size() int { return ReadingSize * len(s.Speeds) }

// appendColumns appends the share's columns to b, one after the other.
func (s *Share) appendColumns(b []byte) []byte {
	return append(append(append(b, bytesOf(s.Speeds)...), bytesOf(s.X)...), bytesOf(s.Y)...)
}

// aliasColumns points the share's columns at the n readings that appendColumns wrote to b.
func (s *Share) aliasColumns(b []byte, n int) {
	s.Speeds = column[reading.Speed](b, n)
	s.X = column[uint16](b[2*n:], n)
	s.Y = column[uint16](b[4*n:], n)
}

// Without returns the readings that were added to the share since an earlier state of it.
// It reports false unless the share has all of the earlier readings, in the same order.
func (s *Share) Without(earlier *Share) (rest Share, ok bool) {
	rest = Share{Cell: s.Cell, Slots: s.Slots}
	if n := len(s.Speeds); n == len(earlier.Speeds) && (n == 0 || &s.Speeds[0] == &earlier.Speeds[0]) {
		return rest, true
	}
	next := 0
	for i, speed := range s.Speeds {
		if next < len(earlier.Speeds) && earlier.Speeds[next] == speed && earlier.X[next] == s.X[i] && earlier.Y[next] == s.Y[i] {
			next++
		} else {
			rest.Speeds = append(rest.Speeds, speed)
			rest.X, rest.Y = append(rest.X, s.X[i]), append(rest.Y, s.Y[i])
		}
	}
	return rest, next == len(earlier.Speeds)
}

// Columns are read and written without copying, which needs a little-endian machine that allows unaligned loads.

func bytesOf[T ~uint16](column []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(column))), 2*len(column))
}

func column[T ~uint16](b []byte, n int) []T {
	if n == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
}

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

	// Attributes is nil if no reading of the share has any, and then takes no bytes.
	Attributes []reading.Attributes
}

// ReadingSize is the bytes that one reading takes in a frame, over all columns but the attributes.
const ReadingSize = 2 + 2 + 2

// A shape is what a share's row says of its columns: their length, and in the top bit whether there are attributes.
type shape uint32

const hasAttributes shape = 1 << 31

func (s *Share) shape() shape {
	if len(s.Attributes) > 0 {
		return shape(len(s.Speeds)) | hasAttributes
	}
	return shape(len(s.Speeds))
}

func (sh shape) readings() int { return int(sh &^ hasAttributes) }

func (sh shape) size() int {
	if sh&hasAttributes != 0 {
		return (ReadingSize + 2) * sh.readings()
	}
	return ReadingSize * sh.readings()
}

// AttributesAt returns the attributes of one reading, whether or not the share has that column.
func (s *Share) AttributesAt(i int) reading.Attributes {
	if len(s.Attributes) == 0 {
		return 0
	}
	return s.Attributes[i]
}

// Size is the bytes that the share's readings take in a frame.
func (s *Share) Size() int { return s.shape().size() }

// appendColumns appends the share's columns to b, one after the other.
func (s *Share) appendColumns(b []byte) []byte {
	b = append(append(append(b, bytesOf(s.Speeds)...), bytesOf(s.X)...), bytesOf(s.Y)...)
	return append(b, bytesOf(s.Attributes)...)
}

// aliasColumns points the share's columns at the readings that appendColumns wrote to b.
func (s *Share) aliasColumns(b []byte, sh shape) {
	n := sh.readings()
	s.Speeds = column[reading.Speed](b, n)
	s.X = column[uint16](b[2*n:], n)
	s.Y = column[uint16](b[4*n:], n)
	if sh&hasAttributes != 0 {
		s.Attributes = column[reading.Attributes](b[6*n:], n)
	}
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
		if next < len(earlier.Speeds) && earlier.Speeds[next] == speed && earlier.X[next] == s.X[i] && earlier.Y[next] == s.Y[i] &&
			earlier.AttributesAt(next) == s.AttributesAt(i) {
			next++
		} else {
			rest.Speeds = append(rest.Speeds, speed)
			rest.X, rest.Y = append(rest.X, s.X[i]), append(rest.Y, s.Y[i])
			if len(s.Attributes) > 0 {
				rest.Attributes = append(rest.Attributes, s.Attributes[i])
			}
		}
	}
	return rest, next == len(earlier.Speeds)
}

// With returns the share with more readings merged in. Among equal speeds, the share's own come first.
func (s *Share) With(more *Share) Share {
	sum := Share{Cell: s.Cell, Slots: s.Slots}
	take := func(from *Share, i int) {
		sum.Speeds = append(sum.Speeds, from.Speeds[i])
		sum.X, sum.Y = append(sum.X, from.X[i]), append(sum.Y, from.Y[i])
		if len(s.Attributes)+len(more.Attributes) > 0 {
			sum.Attributes = append(sum.Attributes, from.AttributesAt(i))
		}
	}
	next := 0
	for i, speed := range more.Speeds {
		for ; next < len(s.Speeds) && s.Speeds[next] <= speed; next++ {
			take(s, next)
		}
		take(more, i)
	}
	for ; next < len(s.Speeds); next++ {
		take(s, next)
	}
	return sum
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

package frame

import (
	"bytes"
	"math/bits"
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

	// Tags is nil if no reading of the share has one, and then takes no bytes.
	Tags []reading.Tag

	// Ages says by how many seconds each reading is older than its frame. Only a share of delayed readings has that column.
	Ages []uint16
}

// ReadingSize is the bytes that one reading takes in a frame, over the columns that every share has.
const ReadingSize = 2 + 2 + 2

// A shape is what a share's row says of its columns: their length, and in the top bits which of the optional ones there are.
type shape uint32

const (
	hasAttributes shape = 1 << 31
	hasAges       shape = 1 << 30
	hasTags       shape = 1 << 29

	optionalColumns = hasAttributes | hasAges | hasTags
)

func (s *Share) shape() shape {
	sh := shape(len(s.Speeds))
	if len(s.Attributes) > 0 {
		sh |= hasAttributes
	}
	if len(s.Ages) > 0 {
		sh |= hasAges
	}
	if len(s.Tags) > 0 {
		sh |= hasTags
	}
	return sh
}

func (sh shape) readings() int { return int(sh &^ optionalColumns) }

func (sh shape) size() int {
	return (ReadingSize + 2*bits.OnesCount32(uint32(sh&(hasAttributes|hasAges))) + 8*bits.OnesCount32(uint32(sh&hasTags))) * sh.readings()
}

// AttributesAt returns the attributes of one reading, whether or not the share has that column.
func (s *Share) AttributesAt(i int) reading.Attributes {
	if len(s.Attributes) == 0 {
		return 0
	}
	return s.Attributes[i]
}

// TagAt returns the tag of one reading, whether or not the share has that column.
func (s *Share) TagAt(i int) reading.Tag {
	if len(s.Tags) == 0 {
		return reading.NoTag
	}
	return s.Tags[i]
}

// Size is the bytes that the share's readings take in a frame.
func (s *Share) Size() int { return s.shape().size() }

// Memory returns the bytes that the share takes once it is decoded. On a thin feed the struct takes more than the readings.
func (s *Share) Memory() int { return int(unsafe.Sizeof(*s)) + s.Size() }

// appendColumns appends the share's columns to b, one after the other.
func (s *Share) appendColumns(b []byte) []byte {
	b = append(append(append(b, bytesOf(s.Speeds)...), bytesOf(s.X)...), bytesOf(s.Y)...)
	return append(append(append(b, bytesOf(s.Attributes)...), bytesOf(s.Tags)...), bytesOf(s.Ages)...)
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
	if sh&hasTags != 0 {
		s.Tags = column[reading.Tag](b[(sh&^(hasTags|hasAges)).size():], n)
	}
	if sh&hasAges != 0 {
		s.Ages = column[uint16](b[sh.size()-2*n:], n)
	}
}

// Equal reports whether two shares have the same slots and readings, in the same order.
func (s Share) Equal(other Share) bool {
	return s.Cell == other.Cell && s.Slots == other.Slots && s.shape() == other.shape() && equal(s.Speeds, other.Speeds) && equal(s.X, other.X) && equal(s.Y, other.Y) &&
		equal(s.Attributes, other.Attributes) && equal(s.Tags, other.Tags) && equal(s.Ages, other.Ages)
}

func equal[T ~uint16 | ~uint64](a, b []T) bool { return bytes.Equal(bytesOf(a), bytesOf(b)) }

// Same is Equal, but quick for a copy of the share that points to the same columns.
func (s *Share) Same(other *Share) bool {
	return len(s.Speeds) == len(other.Speeds) && len(s.Speeds) > 0 && &s.Speeds[0] == &other.Speeds[0] || s.Equal(*other)
}

// Without returns the readings that were added to the share since an earlier state of it. It reports false unless the share has all of the
// earlier readings, in the same order. Neither Without nor With keeps ages, so both are only for punctual readings.
func (s *Share) Without(earlier *Share) (rest Share, ok bool) {
	rest = Share{Cell: s.Cell, Slots: s.Slots}
	if n := len(s.Speeds); n == len(earlier.Speeds) && (n == 0 || &s.Speeds[0] == &earlier.Speeds[0]) {
		return rest, true
	}
	rest = s.withRoom(max(0, len(s.Speeds)-len(earlier.Speeds)), s.shape())
	next := 0
	for i := 0; i < len(s.Speeds); i++ {
		alike := s.alike(i, earlier, next)
		i, next = i+alike, next+alike
		if i < len(s.Speeds) {
			rest.appendRun(s, i, i+1)
		}
	}
	return rest, next == len(earlier.Speeds)
}

// alike returns how many readings in a row are the same, from a place in each of two shares on.
func (s *Share) alike(i int, other *Share, j int) int {
	n := commonPrefix(s.X[i:], other.X[j:])
	n = commonPrefix(s.Y[i:i+n], other.Y[j:])
	n = commonPrefix(s.Speeds[i:i+n], other.Speeds[j:])
	if len(s.Attributes) > 0 && len(other.Attributes) > 0 && len(s.Tags)+len(other.Tags) == 0 {
		return commonPrefix(s.Attributes[i:i+n], other.Attributes[j:])
	}
	for k := 0; k < n && len(s.Attributes)+len(other.Attributes)+len(s.Tags)+len(other.Tags) > 0; k++ {
		if s.AttributesAt(i+k) != other.AttributesAt(j+k) || s.TagAt(i+k) != other.TagAt(j+k) {
			return k
		}
	}
	return n
}

func commonPrefix[T ~uint16](a, b []T) (n int) {
	most := min(len(a), len(b))
	for n+4 <= most && [4]T(a[n:]) == [4]T(b[n:]) {
		n += 4
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}

// With returns the share with more readings merged in. Among equal speeds, the share's own come first.
func (s *Share) With(more *Share) Share {
	sum, next := s.withRoom(len(s.Speeds)+len(more.Speeds), s.shape()|more.shape()), 0
	for i, speed := range more.Speeds {
		end := next
		for end < len(s.Speeds) && s.Speeds[end] <= speed {
			end++
		}
		sum.appendRun(s, next, end)
		sum.appendRun(more, i, i+1)
		next = end
	}
	sum.appendRun(s, next, len(s.Speeds))
	return sum
}

// withRoom returns an empty share of the same slots, with room for n readings and a shape's attributes and tags.
func (s *Share) withRoom(n int, sh shape) Share {
	room := make([]byte, 3*2*n)
	empty := Share{Cell: s.Cell, Slots: s.Slots, Speeds: column[reading.Speed](room, n)[:0], X: column[uint16](room[2*n:], n)[:0], Y: column[uint16](room[4*n:], n)[:0]}
	if sh&hasTags != 0 {
		empty.Tags = make([]reading.Tag, 0, n)
	}
	if sh&hasAttributes != 0 {
		empty.Attributes = make([]reading.Attributes, 0, n)
	}
	return empty
}

// appendRun appends some readings of another share to one that withRoom has made.
func (s *Share) appendRun(from *Share, start, end int) {
	s.Speeds = append(s.Speeds, from.Speeds[start:end]...)
	s.X, s.Y = append(s.X, from.X[start:end]...), append(s.Y, from.Y[start:end]...)
	for i := start; i < end && s.Attributes != nil; i++ {
		s.Attributes = append(s.Attributes, from.AttributesAt(i))
	}
	for i := start; i < end && s.Tags != nil; i++ {
		s.Tags = append(s.Tags, from.TagAt(i))
	}
}

// Columns are read and written without copying, which needs a little-endian machine that allows unaligned loads.

func bytesOf[T ~uint16 | ~uint64](column []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(column))), int(unsafe.Sizeof(T(0)))*len(column))
}

func column[T ~uint16 | ~uint64](b []byte, n int) []T {
	if n == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), n)
}

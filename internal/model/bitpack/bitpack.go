// Package bitpack stores short columns of integers in as few bits as most of them need.
//
// All of a column's values get the same number of bits, so that reading them takes no branches. The few that need more
// are exceptions, whose high bits follow the column. The method is known as patched frame of reference.
// A column is stored as:
//
//	the width in bits, plus 128 if there are exceptions
//	the low bits of each value, least significant first, up to a whole byte
//	if there are exceptions, their number, and for each its position and its high bits as a varint
package bitpack

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
)

// MaxLen is the most values in a column. A longer one is cut into several, each with the width that suits it.
const MaxLen = 128

// A Column has room for the values of the longest column.
type Column [MaxLen]uint32

const (
	hasExceptions = 128
	// narrow is the greatest width at which one eight-byte load holds four values, whatever bit of a byte they start at.
	narrow = 14
)

var le = binary.LittleEndian

// Zigzag maps differences near zero, of either sign, to small numbers.
func Zigzag(difference uint32) uint32 { return difference<<1 ^ uint32(int32(difference)>>31) }

// Unzigzag is the inverse of Zigzag.
func Unzigzag(z uint32) uint32 { return z>>1 ^ -(z & 1) }

// Append appends a column of at most MaxLen values. An empty one takes no bytes.
func Append(b []byte, values []uint32) []byte {
	if len(values) == 0 {
		return b
	}
	width, exceptions := bestWidth(values)
	if exceptions == 0 {
		return appendLowBits(append(b, byte(width)), values, width)
	}
	b = appendLowBits(append(b, byte(width|hasExceptions)), values, width)
	b = append(b, byte(exceptions))
	for i, v := range values {
		if high := v >> (width & 31); high != 0 {
			b = binary.AppendUvarint(append(b, byte(i)), uint64(high))
		}
	}
	return b
}

func widest(values []uint32) uint {
	var all uint32
	for _, v := range values {
		all |= v
	}
	return uint(bits.Len32(all))
}

// bestWidth returns the width that gives the shortest column, by an estimate, and how many values do not fit it.
func bestWidth(values []uint32) (width uint, exceptions int) {
	width = widest(values)
	if width == 0 {
		return 0, 0
	}
	// Adjacent values often have the same bit length. With four histograms, the CPU need not wait for one increment before the next.
	var lengths [4][64]uint8
	for i, v := range values {
		lengths[i&3][bits.Len32(v)&63]++
	}
	const exceptionBits = 24 // the cost of an exception: a little over its usual size, since it is slow to read
	least := int(width) * len(values)
	longer := 0
	for w := width; w > 0 && longer*exceptionBits < least; w-- {
		longer += int(lengths[0][w] + lengths[1][w] + lengths[2][w] + lengths[3][w])
		if size := int(w-1)*len(values) + longer*exceptionBits; size < least {
			least = size
			width, exceptions = w-1, longer
		}
	}
	return width, exceptions
}

func appendLowBits(b []byte, values []uint32, width uint) []byte {
	if width == 0 {
		return b
	}
	start, size := len(b), (len(values)*int(width)+7)/8
	b = slices.Grow(b, size+8)
	out := b[start : start+size+8]
	mask := uint64(1)<<width - 1
	var pending uint64
	var used, at uint
	put := func(v uint64, width uint) {
		pending |= v << (used & 63)
		used += width
		le.PutUint64(out[at:], pending)
		at += used / 8
		pending >>= used & 56
		used %= 8
	}
	for step := mask + 1; width <= narrow && len(values) >= 4; values = values[4:] {
		low := uint64(values[0])&mask + uint64(values[1])&mask*step
		high := uint64(values[2])&mask + uint64(values[3])&mask*step
		put(low+high*step*step, 4*width)
	}
	for _, v := range values {
		put(uint64(v)&mask, width)
	}
	return b[:start+size]
}

// ErrMalformed is the error of a Reader whose bytes are cut short or make no sense.
var ErrMalformed = errors.New("packed columns are malformed")

// A Reader reads columns, varints and raw bytes from the front of a buffer.
// After its first error it returns zeros, so the caller need only check now and then.
type Reader struct {
	Rest []byte
	Err  error
}

// Fail stops the reader.
func (r *Reader) Fail() {
	r.Rest = nil
	r.Err = ErrMalformed
}

// Bytes returns the next n bytes, or nil if there are fewer.
func (r *Reader) Bytes(n int) []byte {
	if n > len(r.Rest) {
		r.Fail()
		return nil
	}
	b := r.Rest[:n]
	r.Rest = r.Rest[n:]
	return b
}

// Byte returns the next byte.
func (r *Reader) Byte() byte {
	if b := r.Bytes(1); b != nil {
		return b[0]
	}
	return 0
}

// Uvarint returns the next varint.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.Rest = r.Rest[n:]
	return v
}

// Varint returns the next signed varint.
func (r *Reader) Varint() int64 {
	z := r.Uvarint()
	return int64(z>>1 ^ -(z & 1))
}

// Column reads a column into values, whose length must be the one that was written.
func (r *Reader) Column(values []uint32) {
	if len(values) == 0 {
		return
	}
	first := r.Byte()
	width := uint(first &^ hasExceptions)
	low := r.Bytes((len(values)*int(width) + 7) / 8)
	if width > 32 {
		r.Fail()
	}
	if width == 0 || r.Err != nil {
		clear(values)
	} else {
		unpack(values, low, width)
	}
	if first&hasExceptions == 0 {
		return
	}
	for range r.Byte() {
		if i := int(r.Byte()); i < len(values) {
			values[i] |= uint32(r.Uvarint() << width)
		} else {
			r.Fail()
		}
	}
}

// SkipColumns skips the columns that hold the given number of values, MaxLen in each but the last.
func (r *Reader) SkipColumns(values int) {
	for ; values > 0 && r.Err == nil; values -= MaxLen {
		first := r.Byte()
		r.Bytes((min(values, MaxLen)*int(first&^hasExceptions) + 7) / 8)
		if first&hasExceptions != 0 {
			for range r.Byte() {
				r.Byte()
				r.Uvarint()
			}
		}
	}
}

func unpack(values []uint32, low []byte, width uint) {
	// Each value is read with a load of eight bytes, which must have room beyond the last one.
	var padded [4*MaxLen + 8]byte
	copy(padded[:], low)
	mask := uint32(1)<<width - 1
	var bit uint
	for ; width <= narrow && len(values) >= 4; values = values[4:] {
		at := bit / 8 % (4 * MaxLen)
		four := spread(le.Uint64(padded[at:at+8])>>(bit%8), width)
		values[0], values[1], values[2], values[3] = uint32(uint16(four)), uint32(four)>>16, uint32(uint16(four>>32)), uint32(four>>48)
		bit += 4 * width
	}
	for i := range values {
		at := bit / 8 % (4 * MaxLen)
		values[i] = uint32(le.Uint64(padded[at:at+8])>>(bit%8)) & mask
		bit += width
	}
}

package bitpack

import (
	"math/bits"
	"slices"
)

// Values that are spread evenly have no exceptions worth looking for, and those of 16 bits can be moved four at a time.
// Such a column is a byte with its width, which is even so that four values fill whole bytes, and then each four.
// If the values have only their top four bits, that byte has onlyTop too, and they are shifted down.

const (
	lowOfEachPair = 0x0000ffff_0000ffff
	lowPair       = 0xffffffff

	onlyTop, topShift = 0x80, 12
)

// AppendEven appends a column of any length, given as little-endian values of 16 bits.
func AppendEven(b, values []byte) []byte {
	if len(values) == 0 {
		return b
	}
	whole := len(values) &^ 7
	var last [8]byte
	copy(last[:], values[whole:])
	all := le.Uint64(last[:])
	for rest := values; len(rest) >= 8; rest = rest[8:] {
		all |= le.Uint64(rest)
	}
	all |= all >> 32
	used := uint16(all | all>>16)
	var mark, shift uint
	if used != 0 && bits.TrailingZeros16(used) >= topShift {
		mark, shift = onlyTop, topShift
	}
	width := uint(max(2, bits.Len16(used>>shift)+1)) &^ 1
	b = slices.Grow(append(b, byte(mark|width)), len(values)+16)
	at, out := len(b), b[:cap(b)]
	for rest := values; len(rest) >= 8; rest = rest[8:] {
		le.PutUint64(out[at:], squeeze(le.Uint64(rest)>>shift, width))
		at += int(width / 2)
	}
	if whole < len(values) {
		le.PutUint64(out[at:], squeeze(le.Uint64(last[:])>>shift, width))
		at += int(width / 2)
	}
	return out[:at]
}

// Even fills values from a column that AppendEven made of as many.
func (r *Reader) Even(values []byte) {
	if len(values) == 0 {
		return
	}
	first := uint(r.Byte())
	width, shift := first&^onlyTop, first/onlyTop*topShift
	if width == 0 || width+shift > 16 || width%2 != 0 {
		r.Fail()
		return
	}
	in := r.Bytes((len(values) + 7) / 8 * int(width/2))
	for ; len(in) >= 8 && len(values) >= 8; in, values = in[width/2:], values[8:] {
		le.PutUint64(values, spread(le.Uint64(in), width)<<shift)
	}
	for ; len(in) > 0; in = in[width/2:] {
		var four [8]byte
		copy(four[:], in)
		le.PutUint64(four[:], spread(le.Uint64(four[:]), width)<<shift)
		values = values[copy(values, four[:]):]
	}
}

// SkipEven skips a column of the given number of values, at least one, as AppendEven wrote it.
func (r *Reader) SkipEven(values int) { r.Bytes((values + 3) / 4 * int(r.Byte()&^onlyTop/2)) }

// squeeze moves four values of 16 bits together, until each has the given width.
func squeeze(four uint64, width uint) uint64 {
	pairs := four&lowOfEachPair | four>>16&lowOfEachPair<<(width&31)
	return pairs&lowPair | pairs>>32<<(2*width&63)
}

// spread is the inverse of squeeze. It ignores the bits above the four values.
func spread(four uint64, width uint) uint64 {
	pair := uint64(1)<<(2*width&63) - 1
	pairs := four&pair | four>>(2*width&63)&pair<<32
	mask := (uint64(1)<<(width&31) - 1) * (1<<32 + 1)
	return pairs&mask | pairs>>(width&31)&mask<<16
}

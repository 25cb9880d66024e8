package archive

import (
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"
)

// Within one cell and hour every column fits in 16 bits. The Parquet library would unpack its differences into 32 or 64 bits, and add
// them up in another pass. This file does both at once, in 16 bits, which is several times as fast.

// A deltaBlock is a part of a page in Parquet's DELTA_BINARY_PACKED, in the sizes that the library writes.
type deltaBlock struct {
	packed []byte
	widths [miniBlocks]uint8 // in bits, of each mini-block's differences
	least  uint16            // is added to each difference
	shift  uint16
	last   uint16 // the value before the block
}

const miniBlocks, miniBlockValues, blockValues = 4, 32, 128

var errDeltas = errors.New("a page's differences are malformed")

// appendDeltas appends the values of a page, less an origin and shifted left, modulo 2^16.
func appendDeltas[T ~uint16](values []T, page []byte, origin int64, shift uint16) ([]T, error) {
	const mostWidth = 32
	var header [3]uint64
	for i := range header {
		value, n := binary.Uvarint(page)
		header[i], page = value, page[max(n, 0):]
	}
	first, n := binary.Varint(page)
	if n <= 0 || header[0] != blockValues || header[1] != miniBlocks || header[2] == 0 || header[2] > mostGroupRows {
		return nil, errDeltas
	}
	b, end := deltaBlock{shift: shift, last: uint16(first-origin) << shift}, len(values)+int(header[2])
	values, page = append(slices.Grow(values, int(header[2])+blockValues), T(b.last)), page[n:]
	for at := len(values); at < end; at += blockValues {
		least, n := binary.Varint(page)
		if n <= 0 || len(page) < n+miniBlocks {
			return nil, errDeltas
		}
		b.least, b.widths, page = uint16(least), [miniBlocks]uint8(page[n:]), page[n+miniBlocks:]
		size, widest := 0, uint8(0)
		for _, width := range b.widths {
			size, widest = size+int(width)*miniBlockValues/8, max(widest, width)
		}
		if size > len(page) || widest > mostWidth {
			return nil, errDeltas
		}
		b.packed, page = page[:size], page[size:]
		if out := (*[blockValues]uint16)(unsafe.Pointer(&values[at : at+blockValues][0])); widest <= 16 && hasVectors {
			unpackVectors(&b, out)
		} else {
			b.unpack(out)
		}
		b.last = uint16(values[:at+blockValues][at+blockValues-1])
	}
	return values[:end], nil
}

func (b *deltaBlock) unpack(out *[blockValues]uint16) {
	var padded [1024]byte
	copy(padded[:], b.packed)
	bit, value, least, shift := uint(0), b.last, b.least, b.shift%16
	for m, width := range b.widths {
		mask := uint16(1)<<width - 1
		for i := range miniBlockValues {
			value += (uint16(binary.LittleEndian.Uint32(padded[bit/8%512:])>>(bit%8))&mask + least) << shift
			out[m*miniBlockValues+i], bit = value, bit+uint(width)
		}
	}
}

package packed

import (
	"slices"

	"github.com/gridline/gridline/internal/model/bitpack"
)

// Late vehicles often report seldom or in bursts, so many of their records are the vehicle's first in a period, and have no
// earlier record to be coded against. When there are at least leastNewRows such new rows, they are written in columns: the
// two halves of the difference from the previous row's vehicle id, and then each field unchanged.

const leastNewRows = 16

// newColumns gives, for each column, the 64-bit word of the row that holds the value, and the value's bits in that word.
var newColumns = [...]struct{ word, shift, bits uint8 }{
	{0, 32, 32}, {0, 0, 32},
	{1, PlaceShift, 8}, {1, XShift, 16}, {1, YShift, 16}, {1, SpeedBits, YShift - SpeedBits}, {1, 0, SpeedBits},
	{2, 0, 16}, {2, 16, 16},
}

// appendNewRows appends delayed rows that are in order of vehicle.
func appendNewRows[R row](dst, rows []byte) []byte {
	if len(rows) < leastNewRows*sizeOf[R]() {
		return append(dst, rows...)
	}
	var previous uint64
	var values bitpack.Column
	for part := range slices.Chunk(rowsIn[R](rows), bitpack.MaxLen) {
		for _, c := range newColumns {
			before := previous
			for i := range part {
				r := &part[i]
				words := [...]uint64{vehicleOf(r) - before, fieldsOf(r), uint64(attributesOf(r)) | uint64(ageOf(r))<<16}
				values[i], before = uint32(words[c.word]>>c.shift&(1<<c.bits-1)), vehicleOf(r)
			}
			dst = bitpack.Append(dst, values[:len(part)])
		}
		previous = vehicleOf(&part[len(part)-1])
	}
	return appendTags(dst, rows, sizeOf[R]())
}

// readNewRows decodes n rows that appendNewRows wrote, and appends them to dst.
func readNewRows(dst []byte, r *bitpack.Reader, n, size int) []byte {
	if n < leastNewRows {
		return append(dst, r.Bytes(n*size)...)
	}
	start := len(dst)
	var vehicle uint64
	var values bitpack.Column
	for ; n > 0 && r.Err == nil; n -= bitpack.MaxLen {
		var words [bitpack.MaxLen][3]uint64
		part := words[:min(n, bitpack.MaxLen)]
		for _, c := range newColumns {
			r.Column(values[:len(part)])
			for i := range part {
				part[i][c.word] |= uint64(values[i]) & (1<<c.bits - 1) << c.shift
			}
		}
		for _, w := range part {
			vehicle += w[0]
			dst = le.AppendUint32(le.AppendUint64(le.AppendUint64(dst, vehicle), w[1]), uint32(w[2]))
			dst = append(dst, make([]byte, size-DelayedRecordSize)...)
		}
	}
	readTags(r, dst[start:], size)
	return dst
}

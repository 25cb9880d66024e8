package frame

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A compressed frame takes about two thirds of the bytes, and is for disks and links. Sorted speeds differ little from
// each other, and the readings of a cell seldom need all sixteen bits for their offsets.
//
//	the frame's head; for each share its row; the transfers' rows as they are; for each share its columns; and any trailer
//	row:     varints of the cell less the previous row's, the shape, and the slots that are absent
//	         if the first varint is rotatedShapes, the rows follow that, and each shape is rotated to have its flags in the low bits
//	columns: the gaps between speeds, and the ages, in chunks of bitpack.MaxLen; tags as bitpack.AppendDistinct, and the others as bitpack.AppendEven makes them

// rotatedShapes begins the rows of a frame whose shapes are rotated, so that the top shapeFlags bits come last and the varints are short.
// It is too large for a cell, so older frames without it can still be read. The flag for tags is not rotated down, since a third low bit
// would lengthen the shapes of all shares without tags.
const rotatedShapes, shapeFlags = 1 << 32, 2

// Compress appends to dst the compressed form of an encoded frame. Peek can read that too.
func Compress(dst, encoded []byte) ([]byte, error) {
	buffer := newShareBuffer()
	defer buffer.release()
	f, trailer, err := openWithTrailer(encoded, buffer)
	if err != nil {
		return dst, err
	}
	h, rows, _ := split(encoded)
	dst = append(dst, h.bytes...)
	start := len(dst)
	var previous grid.Cell
	for s := range f.AllShares {
		dst = appendCompressedRow(dst, len(dst) == start, s.Cell-previous, s.shape(), s.Slots)
		previous = s.Cell
	}
	dst = append(dst, rows[rowSize*h.shares:][:rowSize*len(f.Transfers)]...)
	var values bitpack.Column
	for s := range f.AllShares {
		dst = appendGaps(dst, s.Speeds, &values)
		dst = bitpack.AppendEven(dst, bytesOf(s.X))
		dst = bitpack.AppendEven(dst, bytesOf(s.Y))
		dst = bitpack.AppendEven(dst, bytesOf(s.Attributes))
		dst = bitpack.AppendDistinct(dst, s.Tags)
		dst = appendAges(dst, s.Ages, &values)
	}
	return append(dst, trailer...), nil
}

func appendCompressedRow(dst []byte, first bool, gap grid.Cell, sh shape, slots reading.Slots) []byte {
	if first {
		dst = binary.AppendUvarint(dst, rotatedShapes)
	}
	dst = binary.AppendUvarint(dst, uint64(gap))
	dst = binary.AppendUvarint(dst, uint64(bits.RotateLeft32(uint32(sh), shapeFlags)))
	return binary.AppendUvarint(dst, uint64(^slots))
}

// A rowReader reads the rows of a compressed frame's shares.
type rowReader struct {
	bitpack.Reader
	cell     grid.Cell
	rotation int
}

func newRowReader(rows []byte, shares int) rowReader {
	if first, n := binary.Uvarint(rows); shares > 0 && first == rotatedShapes {
		return rowReader{Reader: bitpack.Reader{Rest: rows[n:]}, rotation: -shapeFlags}
	}
	return rowReader{Reader: bitpack.Reader{Rest: rows}}
}

func (r *rowReader) next() (grid.Cell, shape, reading.Slots) {
	r.cell += grid.Cell(r.Uvarint())
	return r.cell, shape(bits.RotateLeft32(uint32(r.Uvarint()), r.rotation)), ^reading.Slots(r.Uvarint())
}

// skipColumns skips the columns of one share.
func skipColumns(r *bitpack.Reader, sh shape) {
	n := sh.readings()
	if n == 0 {
		return
	}
	r.SkipColumns(n)
	r.SkipEven(n)
	r.SkipEven(n)
	if sh&hasAttributes != 0 {
		r.SkipEven(n)
	}
	if sh&hasTags != 0 {
		r.SkipDistinct(n)
	}
	if sh&hasAges != 0 {
		r.SkipColumns(n)
	}
}

func appendGaps(dst []byte, speeds []reading.Speed, values *bitpack.Column) []byte {
	var previous reading.Speed
	for chunk := range slices.Chunk(speeds, bitpack.MaxLen) {
		for i, speed := range chunk {
			values[i] = uint32(speed - previous)
			previous = speed
		}
		dst = bitpack.Append(dst, values[:len(chunk)])
	}
	return dst
}

func appendAges(dst []byte, ages []uint16, values *bitpack.Column) []byte {
	for chunk := range slices.Chunk(ages, bitpack.MaxLen) {
		for i, age := range chunk {
			values[i] = uint32(age)
		}
		dst = bitpack.Append(dst, values[:len(chunk)])
	}
	return dst
}

// maxExpansion bounds the ratio of decompressed to compressed columns, so that a damaged frame cannot ask for much memory. A compressed
// reading takes at least two bits for each offset and one for an age, and its tag may take none.
const maxExpansion = 2 * (ReadingSize + 1 + 8)

// Decompress appends to dst the encoded frame that Compress was given. Damage may give another frame, and no error.
func Decompress(dst, compressed []byte) ([]byte, error) {
	h, rest, err := split(compressed)
	if err != nil {
		return dst, err
	}
	rows, b, size := newRowReader(rest, h.shares), append(dst, h.bytes...), 0
	for i := 0; i < h.shares && rows.Err == nil; i++ {
		cell, sh, slots := rows.next()
		b, size = appendRow(b, cell, uint32(sh), slots), size+sh.size()
	}
	r := rows.Reader
	b = append(b, r.Bytes(rowSize*h.transfers)...)
	if r.Err != nil || size > maxExpansion*len(r.Rest) {
		return dst, bitpack.ErrMalformed
	}
	b = slices.Grow(b, size)[:len(b)+size]
	buffer := newShareBuffer()
	defer buffer.release()
	f, _, err := openWithTrailer(b[len(dst):], buffer) // its columns are b's own memory, and are filled in place
	if err != nil {
		return dst, err
	}
	var values bitpack.Column
	for s := range f.AllShares {
		readGaps(&r, s.Speeds, &values)
		r.Even(bytesOf(s.X))
		r.Even(bytesOf(s.Y))
		r.Even(bytesOf(s.Attributes))
		bitpack.ReadDistinct(&r, s.Tags)
		readAges(&r, s.Ages, &values)
	}
	if r.Err != nil || !f.mayEndWith(r.Rest) {
		return dst, bitpack.ErrMalformed
	}
	return append(b, r.Rest...), nil
}

func readGaps(r *bitpack.Reader, speeds []reading.Speed, values *bitpack.Column) {
	var speed reading.Speed
	for chunk := range slices.Chunk(speeds, bitpack.MaxLen) {
		r.Column(values[:len(chunk)])
		for i := range chunk {
			speed += reading.Speed(values[i])
			chunk[i] = speed
		}
	}
}

func readAges(r *bitpack.Reader, ages []uint16, values *bitpack.Column) {
	for chunk := range slices.Chunk(ages, bitpack.MaxLen) {
		r.Column(values[:len(chunk)])
		for i := range chunk {
			chunk[i] = uint16(values[i])
		}
	}
}

package packed

import (
	"errors"
	"slices"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Decoder undoes the work of an Encoder.
type Decoder struct {
	dictionaries
	perWidth, perHeight reciprocal
}

// A reciprocal divides a position in a block by a cell's side, exactly, with a multiplication.
type reciprocal uint64

func reciprocalOf(side int32) reciprocal    { return 1<<40/reciprocal(side) + 1 }
func (r reciprocal) divide(n uint32) uint32 { return uint32(uint64(n) * uint64(r) >> 40) }

// NewDecoder returns a decoder with empty dictionaries.
func NewDecoder(g *grid.Grid) *Decoder {
	return &Decoder{newDictionaries(g), reciprocalOf(g.Width), reciprocalOf(g.Height)}
}

// StandsAlone reports whether compressed batches can be decoded without the batches that came before them.
func StandsAlone(compressed []byte) bool { return len(compressed) > 0 && compressed[0] == 0 }

// Append appends to dst the batches of one call of Encoder.Append, end to end, and fails if they take more than limit bytes.
// After an error the decoder is of use only for what stands alone.
func (d *Decoder) Append(dst, compressed []byte, second reading.Second, limit int) ([]byte, error) {
	r, end := bitpack.Reader{Rest: compressed}, len(dst)+limit
	if r.Byte() == 0 {
		d.empty()
	}
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	dst = slices.Grow(dst, min(limit, 4*len(compressed)))
	for previous := int64(-1); len(r.Rest) > 0 && len(dst) <= end; { // twice the last block's number, and one more after its last pass
		block, size := Block(r.Uvarint()), RecordSize+int(r.Byte())
		pass := 2 * int64(block)
		if !hasAge(size) || pass == previous {
			pass++
		}
		if !isRowSize(size) || pass <= previous {
			return nil, bitpack.ErrMalformed
		}
		previous = pass
		kept, start, known, place := d.of(block), len(dst), 0, uint64(0)
		dst = append(dst, make([]byte, HeaderSize)...)
		for length := r.Uvarint(); length > 0 && len(dst) <= end; length = r.Uvarint() {
			n := int(min(length, chunkLen))
			for i := range s.chunk.columns(size) {
				r.Ranked(s.chunk[i][:n])
			}
			for i, gap := range s.chunk[gapColumn][:n] {
				place += uint64(gap)
				s.chunk[gapColumn][i] = uint32(place)
			}
			known += n
			if length > chunkLen || known > countMask || place >= uint64(len(kept.latest)) {
				return nil, bitpack.ErrMalformed
			}
			dst = d.appendRows(dst, &s.chunk, n, size, kept, uint32(second))
			readTags(&r, dst[len(dst)-n*size:], size)
		}
		AppendHeader(dst[:start], second, block, known, size)
		added := r.Uvarint()
		if added > countMask || int(added)*size > end-len(dst) {
			return nil, bitpack.ErrMalformed
		}
		dst = AppendHeader(dst, second, block, int(added), size)
		start = len(dst)
		if hasAge(size) {
			dst = readNewRows(dst, &r, int(added), size)
		} else {
			dst = append(dst, r.Bytes(int(added)*size)...)
		}
		rows := dst[start:]
		if r.Err != nil {
			return nil, bitpack.ErrMalformed
		}
		switch size {
		case sizeOf[agedRow]():
			insert(kept, rowsIn[agedRow](rows), d.cellSize, uint32(second), 0, 0)
		case sizeOf[agedTaggedRow]():
			insert(kept, rowsIn[agedTaggedRow](rows), d.cellSize, uint32(second), 0, 0)
		case sizeOf[taggedRow]():
			insert(kept, rowsIn[taggedRow](rows), d.cellSize, 0, 0, 0)
		case sizeOf[wideRow]():
			insert(kept, rowsIn[wideRow](rows), d.cellSize, 0, 0, 0)
		default:
			insert(kept, rowsIn[narrowRow](rows), d.cellSize, 0, 0, 0)
		}
	}
	if len(dst) > end {
		return nil, errors.New("it has too many readings")
	}
	return dst, r.Err
}

// appendRows appends the records of a chunk whose gaps have been made places, and remembers them.
func (d *Decoder) appendRows(dst []byte, c *chunk, n, size int, kept *dictionary, second uint32) []byte {
	dst = slices.Grow(dst, n*size+attributesSize+ageSize)
	rows := dst[len(dst):cap(dst)]
	for i, at := range c[gapColumn][:n] {
		l := &kept.latest[at]
		east := (l.east + bitpack.Unzigzag(c[eastColumn][i])) & positionMask
		north := (l.north + bitpack.Unzigzag(c[northColumn][i])) & positionMask
		millisecond := (l.east>>positionBits + bitpack.Unzigzag(c[millisecondColumn][i])) & millisecondMask
		moves, lastAge := uint32(-int32(c[speedColumn][i])>>31), l.ageIn(second)
		l.east, l.north = east|millisecond<<positionBits, north
		l.speed += uint16(bitpack.Unzigzag(c[speedColumn][i] + moves))

		col, line := d.perWidth.divide(east), d.perHeight.divide(north)
		x, y := east-col*d.width, north-line*d.height
		row := (*agedRow)(rows[i*size:])
		le.PutUint64(row[:], kept.vehicles[at])
		le.PutUint64(row[8:], uint64(line*blockSide+col)<<PlaceShift|uint64(x)<<XShift|uint64(y)<<YShift|uint64(millisecond<<SpeedBits|uint32(l.speed)&speedMask&moves))
		if size > RecordSize {
			heading := reading.Heading(l.attributes>>reading.ClassBits) + reading.Heading(bitpack.Unzigzag(c[headingColumn][i]))
			l.attributes = reading.AttributesOf(heading, l.attributes.Class()^reading.Class(c[classColumn][i]))
			le.PutUint16(row[RecordSize:], uint16(l.attributes))
		}
		if hasAge(size) {
			age := uint16(lastAge + bitpack.Unzigzag(c[ageColumn][i]))
			le.PutUint16(row[RecordSize+attributesSize:], age)
			l.north |= (second - uint32(age)) << positionBits
		}
	}
	return dst[:len(dst)+n*size]
}

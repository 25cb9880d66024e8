package oldlog

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// A decoder undoes the work of an encoder.
type decoder struct {
	dictionary
	perWidth, perHeight reciprocal
}

// A reciprocal divides a position in a block by a cell's side, exactly, with a multiplication.
type reciprocal uint64

func reciprocalOf(side int32) reciprocal    { return 1<<40/reciprocal(side) + 1 }
func (r reciprocal) divide(n uint32) uint32 { return uint32(uint64(n) * uint64(r) >> 40) }

// newDecoder returns a decoder with an empty dictionary.
func newDecoder(g *grid.Grid) *decoder {
	return &decoder{newDictionary(g), reciprocalOf(g.Width), reciprocalOf(g.Height)}
}

// maxExpansion is above the ratio of a chunk of records to a chunk in which nothing differs.
const maxExpansion = bitpack.MaxLen * packed.RecordSize / 4

// Append appends to dst the batches of one call of encoder.Append, end to end. After an error the decoder is of no more use.
func (d *decoder) Append(dst, compressed []byte) ([]byte, error) {
	r := bitpack.Reader{Rest: compressed}
	vehicles, size, err := readSizes(&r)
	if err != nil {
		return nil, err
	}
	if vehicles != 0 && vehicles != uint64(d.Len()) {
		return nil, fmt.Errorf("batches need a dictionary of %d vehicles, and this one has %d", vehicles, d.Len())
	}
	if vehicles == 0 {
		d.empty()
	}
	dst = slices.Grow(dst, int(size))
	out := dst[len(dst):][:size]
	var second reading.Second
	for len(out) > 0 {
		second += reading.Second(r.Varint())
		block, length := packed.Block(r.Uvarint()), r.Uvarint()
		if len(out) < packed.HeaderSize || length/2 >= 1<<24 {
			return nil, bitpack.ErrMalformed
		}
		packed.AppendHeader(out[:0], second, block, int(length/2), packed.RecordSize+2*int(length%2))
		b, rest, err := packed.CutBatch(out)
		if err != nil {
			return nil, err
		}
		d.readRecords(&r, b)
		if r.Err != nil {
			return nil, r.Err
		}
		out = rest
	}
	if len(r.Rest) > 0 {
		return nil, bitpack.ErrMalformed
	}
	return dst[:len(dst)+int(size)], nil
}

// readSizes reads what comes before the first batch.
func readSizes(r *bitpack.Reader) (vehicles, size uint64, err error) {
	limit := maxExpansion * uint64(len(r.Rest))
	vehicles, size = r.Uvarint(), r.Uvarint()
	if size > limit {
		r.Fail()
	}
	return vehicles, size, r.Err
}

// A chunk is up to bitpack.MaxLen records of a batch, as they were written.
type chunk struct {
	number  uint64 // of the batch's latest vehicle so far
	numbers bitpack.Column
	changes differences
	news    []byte // the records of the vehicles that are not in the dictionary
}

// read reads a batch's next chunk, which follows a dictionary with the given number of vehicles.
func (c *chunk) read(r *bitpack.Reader, count, rowSize int, vehicles uint64) {
	numbers, number, known := c.numbers[:count], c.number, vehicles
	r.Column(numbers)
	for i, gap := range numbers {
		number += uint64(gap)
		if number == known {
			known++
		} else if number > known {
			r.Fail()
		}
		numbers[i] = uint32(number)
	}
	added := int(known - vehicles)
	for field := range c.changes.columns(rowSize > packed.RecordSize) {
		r.Column(c.changes[field][:count-added])
	}
	c.number, c.news = number, r.Bytes(added*rowSize)
}

// readRecords fills a batch that has only its header.
func (d *decoder) readRecords(r *bitpack.Reader, b packed.Batch) {
	var c chunk
	for first := 0; first < b.Len(); first += bitpack.MaxLen {
		count := min(bitpack.MaxLen, b.Len()-first)
		c.read(r, count, b.RowSize(), uint64(d.Len()))
		if r.Err != nil {
			return
		}
		d.applyChunk(b[packed.HeaderSize+first*b.RowSize():], b.RowSize(), c.numbers[:count], &c.changes, c.news)
	}
}

// applyChunk writes a chunk's records to rows, and remembers them.
func (d *decoder) applyChunk(rows []byte, rowSize int, numbers []uint32, changes *differences, news []byte) {
	var changed uint
	for i, number := range numbers {
		row := rows[i*rowSize:][:rowSize]
		if int(number) == d.Len() {
			news = news[copy(row, news):]
			r := packed.RecordIn(row)
			d.vehicles = append(d.vehicles, d.latestOf(r))
			if rowSize > packed.RecordSize {
				*d.attributesOf(number) = r.Attributes
			}
			continue
		}
		at := changed % bitpack.MaxLen
		changed++
		v := &d.vehicles[number]
		east := (v.east() + bitpack.Unzigzag(changes[eastField][at])) & positionMask
		north := (v.north() + bitpack.Unzigzag(changes[northField][at])) & positionMask
		millisecond := (v.millisecond() + bitpack.Unzigzag(changes[millisecondField][at])) & millisecondMask
		speed := (v.speed() + bitpack.Unzigzag(changes[speedField][at])) & speedMask
		low := uint64(millisecond<<packed.SpeedBits | speed)
		v.fields = uint64(east)<<eastShift | uint64(north)<<northShift | low

		col, line := d.perWidth.divide(east), d.perHeight.divide(north)
		x, y := east-col*d.width, north-line*d.height
		binary.LittleEndian.PutUint64(row[8:], uint64(line*blockSide+col)<<packed.PlaceShift|uint64(x)<<packed.XShift|uint64(y)<<packed.YShift|low)
		binary.LittleEndian.PutUint64(row, v.vehicle)
		if rowSize > packed.RecordSize {
			kept := d.attributesOf(number)
			heading := reading.Heading(*kept>>reading.ClassBits) + reading.Heading(bitpack.Unzigzag(changes[headingField][at]))
			*kept = reading.AttributesOf(heading, kept.Class()^reading.Class(changes[classField][at]))
			binary.LittleEndian.PutUint16(row[packed.RecordSize:], uint16(*kept))
		}
	}
}

package columns

import (
	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// A column is an Arrow array in Go slices. Arrow's own builders would allocate anew for each batch.
type column interface {
	data() arrow.ArrayData // shares the slices
	load(arrow.ArrayData)  // shares the array's buffers
	reset()
}

func buffers(of ...[]byte) []*memory.Buffer {
	list := make([]*memory.Buffer, len(of))
	for i, b := range of {
		list[i] = memory.NewBufferBytes(b)
	}
	return list
}

func bytesOf(d arrow.ArrayData, buffer int) []byte {
	if b := d.Buffers()[buffer]; b != nil {
		return b.Bytes()
	}
	return nil
}

// A bitmap starts with all its bits set, so that a row with a value costs nothing. Only nulls clear a bit.
type bitmap struct {
	bits    []byte
	cleared int
}

func (b *bitmap) has(i int) bool { return i/8 >= len(b.bits) || bitutil.BitIsSet(b.bits, i) }

func (b *bitmap) clear(i int) {
	bitutil.ClearBit(b.first(i+1), i)
	b.cleared++
}

// first returns the bytes of the first n bits.
func (b *bitmap) first(n int) []byte {
	for 8*len(b.bits) < n {
		b.bits = append(b.bits, 0xff)
	}
	return b.bits
}

func (b *bitmap) reset() { *b = bitmap{bits: b.bits[:0]} }

type numbers[T int16 | int32 | int64 | uint64 | float64] struct {
	bitmap // of the rows that are not null
	values []T
}

func (c *numbers[T]) add(v T, present bool) {
	if !present {
		c.clear(len(c.values))
		v = 0
	}
	c.values = append(c.values, v)
}

func (c *numbers[T]) data() arrow.ArrayData {
	n := len(c.values)
	return array.NewData(arrow.GetDataType[T](), n, buffers(c.first(n), arrow.GetBytes(c.values)), nil, c.cleared, 0)
}

func (c *numbers[T]) load(d arrow.ArrayData) {
	c.bits, c.values = bytesOf(d, 0), arrow.GetValues[T](d, 1)
}
func (c *numbers[T]) reset() { c.bitmap.reset(); c.values = c.values[:0] }

// flags is an Arrow column of booleans that may be null.
type flags struct {
	present, values bitmap
	n               int
}

func (c *flags) add(v, present bool) {
	if !present {
		c.present.clear(c.n)
	}
	if !present || !v {
		c.values.clear(c.n)
	}
	c.n++
}

func (c *flags) data() arrow.ArrayData {
	return array.NewData(arrow.FixedWidthTypes.Boolean, c.n, buffers(c.present.first(c.n), c.values.first(c.n)), nil, c.present.cleared, 0)
}

func (c *flags) at(i int) bool          { return c.values.has(i) }
func (c *flags) load(d arrow.ArrayData) { c.values.bits = bytesOf(d, 1) }
func (c *flags) reset()                 { c.present.reset(); c.values.reset(); c.n = 0 }

// offsets says where each row of a column of texts or lists begins, and where the last one ends.
type offsets []int32

func (o *offsets) add(length int)           { *o = append(*o, (*o)[len(*o)-1]+int32(length)) }
func (o *offsets) reset()                   { *o = append((*o)[:0], 0) }
func (o offsets) rows() int                 { return len(o) - 1 }
func (o offsets) span(i int) (first, n int) { return int(o[i]), int(o[i+1] - o[i]) }

// texts is an Arrow column of strings that may be null.
type texts struct {
	present bitmap
	offsets
	text []byte
}

func (c *texts) add(v string, present bool) {
	if !present {
		c.present.clear(c.rows())
	}
	c.offsets.add(len(v))
	c.text = append(c.text, v...)
}

func (c *texts) data() arrow.ArrayData {
	n := c.rows()
	return array.NewData(arrow.BinaryTypes.String, n, buffers(c.present.first(n), arrow.GetBytes(c.offsets), c.text), nil, c.present.cleared, 0)
}

func (c *texts) load(d arrow.ArrayData) {
	c.offsets, c.text = arrow.GetData[int32](bytesOf(d, 1)), bytesOf(d, 2)
}
func (c *texts) at(i int) []byte { return c.text[c.offsets[i]:c.offsets[i+1]] }
func (c *texts) reset()          { c.present.reset(); c.offsets.reset(); c.text = c.text[:0] }

// lists are never null, only empty.
type lists struct {
	offsets
	items column
}

func (c *lists) data() arrow.ArrayData {
	items := c.items.data()
	return array.NewData(arrow.ListOf(items.DataType()), c.rows(), buffers(nil, arrow.GetBytes(c.offsets)), []arrow.ArrayData{items}, 0, 0)
}

func (c *lists) load(d arrow.ArrayData) {
	c.offsets = arrow.GetData[int32](bytesOf(d, 1))
	c.items.load(d.Children()[0])
}

func (c *lists) reset() { c.offsets.reset(); c.items.reset() }

type structs []struct {
	name string
	column
}

func (c structs) data() arrow.ArrayData {
	fields, children := make([]arrow.Field, len(c)), make([]arrow.ArrayData, len(c))
	for i, field := range c {
		children[i] = field.data()
		fields[i] = arrow.Field{Name: field.name, Type: children[i].DataType(), Nullable: true}
	}
	return array.NewData(arrow.StructOf(fields...), children[0].Len(), buffers(nil), children, 0, 0)
}

func (c structs) load(d arrow.ArrayData) {
	for i, field := range c {
		field.load(d.Children()[i])
	}
}

func (c structs) reset() {
	for _, field := range c {
		field.reset()
	}
}

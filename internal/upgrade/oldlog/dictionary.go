package oldlog

import (
	"github.com/gridline/gridline/internal/model/bitpack"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
)

// These logs have their batches compressed with a dictionary of vehicles. A record is one reading of a batch, and all of a batch's
// records lie in one second and one block of 16 by 16 cells. Half of a record is its vehicle's id, which may be a
// hash that nothing can shorten. But the same vehicles report again and again, and move little in between. So a vehicle's
// first record is written in full and gets the next number, and each later one is written as that number and its
// differences from the one before. An encoder and a decoder that have seen the same batches have the same dictionary.
//
// A batch's records are sorted by number, which leaves only small gaps to write. They go in chunks of bitpack.MaxLen.
// The encoding is:
//
//	all:   the number of vehicles in the dictionary so far (0 tells the decoder to empty it); the decoded size; the batches
//	batch: its second minus the previous batch's; its block; twice its length, plus 1 if it has attributes; and its chunks
//	chunk: a column of the gaps between numbers; for the known vehicles, a column of differences for each
//	       field; and then the records of the new vehicles
//
// Columns are those of package bitpack. Every other number outside a record is a varint.

// The fields that have a column of differences. The last two have one only in a batch with attributes.
const (
	eastField = iota
	northField
	millisecondField
	speedField
	headingField
	classField
	fieldCount
)

type differences [fieldCount]bitpack.Column

func (d *differences) columns(hasAttributes bool) []bitpack.Column {
	if hasAttributes {
		return d[:]
	}
	return d[:headingField]
}

// A dictionary holds each vehicle's latest record, under its number.
type dictionary struct {
	width, height uint32 // of a cell
	vehicles      []latest
	attributes    []reading.Attributes // by vehicle number too, but grown only when a batch has attributes
}

// A latest is a vehicle's most recent record. Its position is measured from the corner of the block, not of the cell,
// so that the difference stays small when the vehicle crosses into the next cell.
type latest struct {
	vehicle uint64
	fields  uint64 // from the top: east 20 bits, north 20, millisecond 10, speed 14
}

const (
	blockSide = 16

	eastShift  = 44
	northShift = packed.YShift

	positionMask    = 1<<20 - 1
	millisecondMask = 1<<(packed.YShift-packed.SpeedBits) - 1
	speedMask       = 1<<packed.SpeedBits - 1
)

func (l latest) east() uint32        { return uint32(l.fields >> eastShift) }
func (l latest) north() uint32       { return uint32(l.fields>>northShift) & positionMask }
func (l latest) millisecond() uint32 { return uint32(l.fields>>packed.SpeedBits) & millisecondMask }
func (l latest) speed() uint32       { return uint32(l.fields) & speedMask }

func newDictionary(g *grid.Grid) dictionary {
	return dictionary{width: uint32(g.Width), height: uint32(g.Height)}
}

// Len returns the number of vehicles in the dictionary.
func (d *dictionary) Len() int { return len(d.vehicles) }

// empty removes all vehicles. It keeps their memory for reuse, unless most of it was unused.
func (d *dictionary) empty() {
	if used := len(d.vehicles); used > 0 && used < cap(d.vehicles)/4 {
		d.vehicles, d.attributes = nil, nil
	}
	d.vehicles, d.attributes = d.vehicles[:0], d.attributes[:0]
}

func (d *dictionary) latestOf(r packed.Record) latest {
	place := uint32(r.Place())
	east := place%blockSide*d.width + uint32(uint16(r.Fields>>packed.XShift))
	north := place/blockSide*d.height + uint32(uint16(r.Fields>>packed.YShift))
	return latest{r.Vehicle, uint64(east)<<eastShift | uint64(north)<<northShift | r.Fields%(1<<packed.YShift)}
}

// attributesOf returns where a vehicle's attributes are kept. They are zero at first.
func (d *dictionary) attributesOf(number uint32) *reading.Attributes {
	if missing := int(number) + 1 - len(d.attributes); missing > 0 {
		d.attributes = append(d.attributes, make([]reading.Attributes, missing)...)
	}
	return &d.attributes[number]
}

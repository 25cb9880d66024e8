package packed

import (
	"math/bits"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Batches are compressed for a log with a dictionary of vehicles. Half of a record is its vehicle's id, which may be a
// hash that nothing can shorten. But the same vehicles report again and again, and move little in between. So a vehicle's
// first record in a block is written in full, and each later one as its place in the dictionary and its differences from the one before.
//
// A station wakes with cold caches, where one lookup in a hash table costs more than all the rest of the work on a reading.
// So a dictionary is in order of id, and is walked from end to end beside records that have been sorted likewise. The encoding is:
//
//	all:   1, or 0 if the decoder is to empty its dictionaries; and the blocks, each once and in order
//	block: its number; the size of its attributes; its chunks; a 0; the count of its new records; and those
//	chunk: its length; a column of the gaps between places; one for each field; and any tags
//
// Columns are bitpack's ranked ones. Every other number outside a record is a varint.

// Delayed batches have dictionaries of their own, and no repeats. A vehicle's readings often come many at once. So only its first is written in full,
// and the others follow in a second pass over the block.

// The columns of a chunk. The columns after the speed are only in a block with attributes, and the last is only in a delayed block.
const (
	gapColumn = iota
	eastColumn
	northColumn
	millisecondColumn
	speedColumn // 0 for a vehicle that stands, and otherwise one more than the difference from its last speed above 0
	headingColumn
	classColumn
	ageColumn // its difference from the age that the vehicle's latest record would have now
	columnCount
)

const chunkLen = 1024

type chunk [columnCount][chunkLen]uint32

func (c *chunk) columns(rowSize int) [][chunkLen]uint32 {
	switch {
	case hasAge(rowSize):
		return c[:]
	case rowSize > RecordSize:
		return c[:ageColumn]
	}
	return c[:headingColumn]
}

// A dictionary holds the latest record of each of a block's vehicles.
type dictionary struct {
	vehicles []uint64 // in order
	latest   []latest
}

// A latest has a position that is measured from the corner of the block, not of the cell,
// so that the difference stays small when the vehicle crosses into the next cell.
type latest struct {
	east       uint32 // and above that the millisecond
	north      uint32 // and above that the encoder's tally, or the low bits of a delayed record's second
	speed      uint16
	attributes reading.Attributes
}

const (
	positionBits    = 20
	positionMask    = 1<<positionBits - 1
	millisecondMask = 1<<(YShift-SpeedBits) - 1
	speedMask       = 1<<SpeedBits - 1
)

// ageIn returns the age that a delayed record has in a second, as far as the bits of its own second tell.
func (l *latest) ageIn(second uint32) uint32 {
	return (second - l.north>>positionBits) % (1 << (32 - positionBits))
}

// dictionaries are the same in an Encoder and a Decoder that have seen the same batches.
type dictionaries struct {
	cellSize
	blocks map[Block]*dictionary
}

type cellSize struct{ width, height uint32 }

func newDictionaries(g *grid.Grid) dictionaries {
	return dictionaries{cellSize{uint32(g.Width), uint32(g.Height)}, map[Block]*dictionary{}}
}

// Len returns the number of vehicles in the dictionaries.
func (d *dictionaries) Len() (vehicles int) {
	for _, block := range d.blocks {
		vehicles += len(block.vehicles)
	}
	return vehicles
}

// Bytes returns the memory that the dictionaries take.
func (d *dictionaries) Bytes() (bytes int) {
	const vehicleSize, latestSize = 8, 12
	for _, block := range d.blocks {
		bytes += cap(block.vehicles)*vehicleSize + cap(block.latest)*latestSize
	}
	return bytes
}

func (d *dictionaries) of(b Block) *dictionary {
	if d.blocks[b] == nil {
		d.blocks[b] = new(dictionary)
	}
	return d.blocks[b]
}

// empty removes all vehicles. It keeps their memory for reuse, unless most of it was unused.
func (d *dictionaries) empty() {
	for b, block := range d.blocks {
		if len(block.vehicles) <= cap(block.vehicles)/4 {
			delete(d.blocks, b)
		}
		block.vehicles, block.latest = block.vehicles[:0], block.latest[:0]
	}
}

func (c cellSize) positionOf(fields uint64) (east, north uint32) {
	place := uint32(fields >> PlaceShift)
	return place%blockSide*c.width + uint32(uint16(fields>>XShift)), place/blockSide*c.height + uint32(uint16(fields>>YShift))
}

// holds reports whether a record's offsets lie within a cell. That is true of every record that a router makes. Any other is written in
// full, since differences could not express it.
func (c cellSize) holds(fields uint64) bool {
	return uint32(uint16(fields>>XShift)) < c.width && uint32(uint16(fields>>YShift)) < c.height
}

// insert merges into the dictionary the last row of each vehicle, from rows that are sorted by vehicle. The vehicle's tally is set to the
// argument one if it has a single row, and to the argument more otherwise. For delayed rows the row's own second is stored instead.
func insert[R row](d *dictionary, rows []R, c cellSize, second, one, more uint32) {
	added := 0
	for i := range rows {
		if i == 0 || vehicleOf(&rows[i]) != vehicleOf(&rows[i-1]) {
			added++
		}
	}
	end := len(d.vehicles)
	vehicles, kept := slices.Grow(d.vehicles, added)[:end+added], slices.Grow(d.latest, added)[:end+added]
	for i := len(rows) - 1; i >= 0; i-- {
		r, tally := &rows[i], one
		vehicle, fields := vehicleOf(r), fieldsOf(r)
		for ; i > 0 && vehicleOf(&rows[i-1]) == vehicle; i-- {
			tally = more
		}
		if isAged[R]() {
			tally = second - ageOf(r)
		}
		if end > 0 {
			at := end
			for at > 8 && vehicles[at-8] >= vehicle {
				at -= 8
			}
			at = placeAmong(vehicles[:at], max(0, at-8), vehicle)
			copy(vehicles[at+added:], vehicles[at:end])
			copy(kept[at+added:], kept[at:end])
			end = at
		}
		added--
		east, north := c.positionOf(fields)
		l := latest{east: east | uint32(fields>>SpeedBits)&millisecondMask<<positionBits, north: north | tally<<positionBits, speed: uint16(fields) & speedMask}
		if sizeOf[R]() > RecordSize {
			l.attributes = attributesOf(r)
		}
		vehicles[end+added], kept[end+added] = vehicle, l
	}
	d.vehicles, d.latest = vehicles, kept
}

// placeAmong returns the first index, at most eight after from, whose vehicle is not less than the
// given vehicle. A branch would be mispredicted, so it counts the smaller vehicles instead.
func placeAmong(vehicles []uint64, from int, vehicle uint64) int {
	if from+8 > len(vehicles) {
		at, _ := slices.BinarySearch(vehicles[from:], vehicle)
		return from + at
	}
	v := (*[8]uint64)(vehicles[from:])
	before := func(i int) uint64 {
		_, borrow := bits.Sub64(v[i], vehicle, 0)
		return -borrow
	}
	return from - int(before(0)+before(1)+(before(2)+before(3))+(before(4)+before(5)+(before(6)+before(7))))
}

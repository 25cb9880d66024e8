// Package packed is the compact form in which readings travel between stations, and lie in logs and ledgers.
//
// A [Batch] is a header and then rows of a fixed size, each with one [Record]. The header names a second and a [Block] of cells,
// which the rows therefore need not repeat. For a log, an [Encoder] compresses batches further, against each vehicle's previous record (dictionary.go).
//
// A row is a record as it lies in a batch. A reading's place is its cell's number within the block. In the files on compression, a
// vehicle's place is its index in a dictionary.
package packed

import (
	"encoding/binary"
	"errors"
	"iter"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Block is a square of 16 by 16 cells, named by the cell in its south-west corner.
type Block grid.Cell

const (
	blockSide = 16
	// BlockCells is the number of cells in a block.
	BlockCells = blockSide * blockSide
)

// PlaceOf returns a cell's block, and its number within that block.
func PlaceOf(g *grid.Grid, cell grid.Cell) (Block, uint8) {
	col, row := g.ColRow(cell)
	return Block(g.At(col&^(blockSide-1), row&^(blockSide-1))), uint8(row%blockSide*blockSide + col%blockSide)
}

// Cell returns the cell that has a number within the block.
func (b Block) Cell(g *grid.Grid, place int) grid.Cell {
	return grid.Cell(b) + g.At(place%blockSide, place/blockSide)
}

// A Record is a reading without its second and its block, which many readings have in common.
type Record struct {
	Vehicle    uint64
	Fields     uint64 // from the top: place 8 bits, x 16, y 16, millisecond 10, speed 14
	Attributes reading.Attributes
	Tag        reading.Tag
}

const (
	// RecordSize is what a reading takes up in a message, in a log and in memory, if its batch has no attributes.
	RecordSize     = 16
	attributesSize = 2
	tagSize        = 8

	// The layout of Record.Fields.
	SpeedBits  = 14
	YShift     = 24
	XShift     = 40
	PlaceShift = 56
)

// Pack takes apart a reading of the given second. It must be in the grid's box, and its speed in range.
func Pack(g *grid.Grid, r *reading.Reading, second reading.Second) (grid.Cell, Block, Record) {
	dx, dy := uint32(r.Position.X-g.Box.Min.X), uint32(r.Position.Y-g.Box.Min.Y)
	width, height, cols := uint32(g.Width), uint32(g.Height), uint32(g.Cols)
	col, x, row, y := dx/width, dx%width, dy/height, dy%height
	cell := row*cols + col
	col, row = col%blockSide, row%blockSide
	fields := uint64(row*blockSide+col)<<PlaceShift | uint64(x)<<XShift | uint64(y)<<YShift |
		uint64(r.Time-second.Millis())<<SpeedBits | uint64(r.Speed)
	return grid.Cell(cell), Block(cell - row*cols - col), Record{r.Vehicle, fields, r.Attributes, r.Tag}
}

// Cell returns the cell of a record in the given block.
func (r Record) Cell(g *grid.Grid, b Block) grid.Cell { return b.Cell(g, int(r.Place())) }

// Place returns the number of the record's cell within its block.
func (r Record) Place() uint8 { return uint8(r.Fields >> PlaceShift) }

// Speed returns the reading's speed.
func (r Record) Speed() reading.Speed { return reading.Speed(r.Fields % (1 << SpeedBits)) }

// Valid reports whether the record's speed, attributes and tag are in range.
func (r Record) Valid() bool {
	return r.Speed() <= reading.MaxSpeed && r.Attributes.Valid() && r.Tag.Valid()
}

// Same reports whether two records of one second and block are the same reading.
func (r Record) Same(o Record) bool {
	return r.Vehicle == o.Vehicle && (r.Fields^o.Fields)>>SpeedBits == 0
}

// A Batch is readings of one block, and of one second unless it is delayed (delayed.go). The station that receives them packs it,
// and it goes unchanged through the owner's log and into the ledger, where it is read in place.
type Batch []byte

// A batch's header is its second, its block, its number of records in three bytes, and in one more the size of a
// record's attributes, age and tag, which follow its fields in that order. A batch with ages or tags has attributes too.
const (
	// HeaderSize is the bytes before the first record.
	HeaderSize       = 16
	countMask        = 1<<24 - 1
	attributesSizeAt = 15
)

var le = binary.LittleEndian

// NewBatch returns an empty batch, in buf if that has room.
func NewBatch(buf []byte, second reading.Second, b Block) Batch {
	return AppendHeader(buf[:0], second, b, 0, RecordSize)
}

// AppendHeader appends the header of a batch with the given number and size of rows.
func AppendHeader(dst []byte, second reading.Second, b Block, rows, rowSize int) []byte {
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(dst, uint64(second)), uint32(b)), uint32(rows|(rowSize-RecordSize)<<24))
}

// Append adds a record.
func (b Batch) Append(r Record) Batch { return b.AppendOf(b.Second(), r) }

// AppendOf adds a record of some second, which must be the batch's own unless that is delayed.
func (b Batch) AppendOf(second reading.Second, r Record) Batch {
	if size := rowSizeFor(r, b.RowSize()); size > b.RowSize() {
		b = b.widen(size)
	}
	le.PutUint32(b[12:], le.Uint32(b[12:])+1)
	b = le.AppendUint64(le.AppendUint64(b, r.Vehicle), r.Fields)
	if b.HasAttributes() {
		b = le.AppendUint16(b, uint16(r.Attributes))
	}
	if b.Delayed() {
		b = le.AppendUint16(b, uint16(b.Second()-second))
	}
	if b.HasTags() {
		b = le.AppendUint64(b, uint64(r.Tag))
	}
	return b
}

// rowSizeFor returns the size to which a batch's rows must grow to hold a record.
func rowSizeFor(r Record, size int) int {
	switch {
	case r.Tag != reading.NoTag && !isTagged(size):
		return max(size, len(wideRow{})) + tagSize
	case r.Attributes != 0:
		return max(size, len(wideRow{}))
	}
	return size
}

func isTagged(rowSize int) bool { return rowSize >= len(taggedRow{}) }

func hasAge(rowSize int) bool { return rowSize == len(agedRow{}) || rowSize == len(agedTaggedRow{}) }

func isRowSize(size int) bool {
	return size == len(narrowRow{}) || size == len(wideRow{}) || size == len(taggedRow{}) || hasAge(size)
}

// widen gives each record empty attributes or an empty tag, so that its row has a size.
func (b Batch) widen(size int) Batch {
	n, old := b.Len(), b.RowSize()
	b = append(b, make([]byte, (size-old)*n)...)
	b[attributesSizeAt] = byte(size - RecordSize)
	for i := n - 1; i >= 0; i-- {
		to := b[HeaderSize+size*i:][:size]
		clear(to[copy(to, b[HeaderSize+old*i:][:old]):])
	}
	return b
}

// HasTags reports false if no record has one.
func (b Batch) HasTags() bool { return isTagged(b.RowSize()) }

// HasAttributes reports false if no record has any.
func (b Batch) HasAttributes() bool { return b[attributesSizeAt] != 0 }

// Second returns the second of all the batch's readings.
func (b Batch) Second() reading.Second { return reading.Second(le.Uint64(b)) }

// Block returns the block of all the batch's readings.
func (b Batch) Block() Block { return Block(le.Uint32(b[8:])) }

// Len returns the number of records.
func (b Batch) Len() int { return int(le.Uint32(b[12:]) & countMask) }

// At returns one record.
func (b Batch) At(i int) Record { return RecordIn(b.row(i)) }

// All yields the records.
func (b Batch) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for at, size := HeaderSize, b.RowSize(); at+size <= len(b); at += size {
			row := unsafe.Add(unsafe.Pointer(unsafe.SliceData(b)), at)
			r := Record{Vehicle: *(*uint64)(row), Fields: (*[2]uint64)(row)[1]}
			if size > RecordSize {
				r.Attributes = *(*reading.Attributes)(unsafe.Add(row, RecordSize))
				if isTagged(size) {
					r.Tag = *(*reading.Tag)(unsafe.Add(row, size-tagSize))
				}
			}
			if !yield(r) {
				return
			}
		}
	}
}

func (b Batch) vehicleAt(i int) uint64 { return le.Uint64(b[HeaderSize+b.RowSize()*i:]) }

// RowSize returns the bytes of each record.
func (b Batch) RowSize() int { return RecordSize + int(b[attributesSizeAt]) }

func (b Batch) row(i int) []byte {
	size := b.RowSize()
	return b[HeaderSize+size*i:][:size]
}

// RecordIn reads one of a batch's rows.
func RecordIn(row []byte) Record {
	r := Record{Vehicle: le.Uint64(row), Fields: le.Uint64(row[8:])}
	if len(row) > RecordSize {
		r.Attributes = reading.Attributes(le.Uint16(row[RecordSize:]))
	}
	if isTagged(len(row)) {
		r.Tag = reading.Tag(le.Uint64(row[len(row)-tagSize:]))
	}
	return r
}

// Owned returns the length of the batch's longest prefix whose records are all valid and lie in the given slots. slots is indexed by place.
func (b Batch) Owned(slots *[BlockCells]reading.Slots) (n int) {
	Warm(b)
	for r := range b.All() {
		if slots[r.Place()]&reading.SlotOf(r.Vehicle) == 0 || !r.Valid() {
			break
		}
		n++
	}
	return n
}

// CellsWith returns, in order, the cells of the readings that have some status. Statuses has one for each record.
func (b Batch) CellsWith(g *grid.Grid, statuses []reading.Status, want reading.Status) (cells []grid.Cell) {
	for i, status := range statuses {
		if status == want {
			cell := b.At(i).Cell(g, b.Block())
			if at, found := slices.BinarySearch(cells, cell); !found {
				cells = slices.Insert(cells, at, cell)
			}
		}
	}
	return cells
}

var errLength = errors.New("batch is not as long as its header says")

// Check returns an error unless b is exactly one batch. The other methods assume that.
func (b Batch) Check() error {
	if _, rest, err := CutBatch(b); err != nil || len(rest) > 0 {
		return errLength
	}
	return nil
}

// CutBatch splits the first batch off b.
func CutBatch(b []byte) (Batch, []byte, error) {
	if len(b) < HeaderSize {
		return nil, nil, errLength
	}
	each := Batch(b).RowSize()
	size := HeaderSize + each*Batch(b).Len()
	if !isRowSize(each) || size > len(b) {
		return nil, nil, errLength
	}
	return Batch(b[:size:size]), b[size:], nil
}

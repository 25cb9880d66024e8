package ledger

import (
	"encoding/binary"
	"errors"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Block is a square of 16 by 16 cells, named by the cell in its south-west corner.
type Block grid.Cell

const (
	blockSide  = 16
	blockCells = blockSide * blockSide
)

// placeOf returns a cell's block, and its number within that block.
func placeOf(g *grid.Grid, cell grid.Cell) (Block, uint8) {
	col, row := g.ColRow(cell)
	return Block(g.At(col&^(blockSide-1), row&^(blockSide-1))), uint8(row%blockSide*blockSide + col%blockSide)
}

func (b Block) cell(g *grid.Grid, place int) grid.Cell {
	return grid.Cell(b) + g.At(place%blockSide, place/blockSide)
}

// A Record is a reading without its second and its block, which many readings have in common.
type Record struct {
	Vehicle uint64
	rest    uint64 // from the top: place 8 bits, x 16, y 16, millisecond 10, speed 14
}

const (
	// RecordSize is what a reading takes up in a message, in a log and in memory.
	RecordSize = 16

	speedBits  = 14
	yShift     = 24
	xShift     = 40
	placeShift = 56
)

// Pack takes apart a reading of the given second. It must be in the grid's box, and its speed in range.
func Pack(g *grid.Grid, r *reading.Reading, second reading.Second) (grid.Cell, Block, Record) {
	dx, dy := uint32(r.Position.X-g.Box.Min.X), uint32(r.Position.Y-g.Box.Min.Y)
	width, height, cols := uint32(g.Width), uint32(g.Height), uint32(g.Cols)
	col, x, row, y := dx/width, dx%width, dy/height, dy%height
	cell := row*cols + col
	col, row = col%blockSide, row%blockSide
	rest := uint64(row*blockSide+col)<<placeShift | uint64(x)<<xShift | uint64(y)<<yShift |
		uint64(r.Time-second.Millis())<<speedBits | uint64(r.Speed)
	return grid.Cell(cell), Block(cell - row*cols - col), Record{r.Vehicle, rest}
}

// Cell returns the cell of a record in the given block.
func (r Record) Cell(g *grid.Grid, b Block) grid.Cell { return b.cell(g, int(r.place())) }

func (r Record) place() uint8         { return uint8(r.rest >> placeShift) }
func (r Record) speed() reading.Speed { return reading.Speed(r.rest % (1 << speedBits)) }

// same reports whether two records of one second and block are the same reading.
func (r Record) same(o Record) bool { return r.Vehicle == o.Vehicle && (r.rest^o.rest)>>speedBits == 0 }

// A Batch is readings of one second and one block. The station that hears them packs it,
// and it goes unchanged through the owner's log and into the ledger, where it is read in place.
type Batch []byte

// A parcel's header is its second, its block, and its number of records.
const parcelHeader = 16

var le = binary.LittleEndian

// NewBatch returns an empty parcel, in buf if that has room.
func NewBatch(buf []byte, second reading.Second, b Block) Batch {
	return le.AppendUint32(le.AppendUint32(le.AppendUint64(buf[:0], uint64(second)), uint32(b)), 0)
}

// Append adds a record.
func (p Batch) Append(r Record) Batch {
	le.PutUint32(p[12:], le.Uint32(p[12:])+1)
	return le.AppendUint64(le.AppendUint64(p, r.Vehicle), r.rest)
}

// Second returns the second of all the parcel's readings.
func (p Batch) Second() reading.Second { return reading.Second(le.Uint64(p)) }

// Block returns the block of all the parcel's readings.
func (p Batch) Block() Block { return Block(le.Uint32(p[8:])) }

// Len returns the number of records.
func (p Batch) Len() int { return (len(p) - parcelHeader) / RecordSize }

// At returns one record.
func (p Batch) At(i int) Record {
	b := p[parcelHeader+RecordSize*i:][:RecordSize]
	return Record{le.Uint64(b), le.Uint64(b[8:])}
}

var errParcel = errors.New("parcel is not as long as its header says")

// Check returns an error unless p is exactly one parcel. The other methods take that for granted.
func (p Batch) Check() error {
	if _, rest, err := cutParcel(p); err != nil || len(rest) > 0 {
		return errParcel
	}
	return nil
}

// cutParcel splits the first parcel off b.
func cutParcel(b []byte) (Batch, []byte, error) {
	if len(b) < parcelHeader {
		return nil, nil, errParcel
	}
	size := parcelHeader + RecordSize*int64(le.Uint32(b[12:]))
	if size > int64(len(b)) {
		return nil, nil, errParcel
	}
	return Batch(b[:size:size]), b[size:], nil
}

// Package past defines the form in which readings of past seconds are handed around, wherever they come from.
//
// A frame is what one group saved in one second. To count from frames, one must know who owned each slot, and which seconds
// were closed without a frame. A Block has that settled: it is all that was saved in one station's cells over a span of time,
// each reading once, with notes on whatever was not normal. Mergers make blocks from frames, imports make them from files,
// the archive stores them, and a pane.Tally sums them into bins.
//
// A block's span is of seconds of arrival (see package schedule). So it never grows, and a cut-off is just the end of a span.
package past

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// Hour is the length of the hours, counted from the Unix epoch, of which no block spans two.
const Hour reading.Second = 3600

// HourOf returns the start of a second's hour.
func HourOf(s reading.Second) reading.Second { return s / Hour * Hour }

// An Extent is one home's cells in the seconds of arrival from From up to To, which lie in one hour.
type Extent struct {
	Home     city.StationID
	From, To reading.Second
}

// Valid reports whether the extent has some seconds, all of one hour.
func (e Extent) Valid() bool { return 0 <= e.From && e.From < e.To && e.To-HourOf(e.From) <= Hour }

// A Block is the readings of an extent, or of the extent's cells that were asked for. Rows and notes
// outside the extent are no part of the block, so narrowing the extent cuts the block.
type Block struct {
	Extent
	Cells []Cell // in order of Key; one without readings may be left out
	Notes []Note
	Later []schedule.Grace // each raise of late_s that its maker knew of

	// Columns, if set, gives further readings to a reader that has said which fields it
	// needs. The reader must call it once, and keep no reference to the columns.
	Columns func(take func(*Columns)) `cbor:"-"`
}

// LateOf returns the late_s of a second, as the block's maker knew it.
func (b *Block) LateOf(second reading.Second) (late reading.Second) {
	for _, raise := range b.Later {
		if raise.From <= second {
			late = max(late, raise.Delay)
		}
	}
	return late
}

// A Cell is the readings of one cell that have one tag, or none, in any order. So a row spends nothing on its tag.
type Cell struct {
	Cell grid.Cell
	Rows Rows
	Tag  reading.Tag `cbor:",omitempty"`

	// MayRepeat says that the readings were saved after their seconds were given up, so an earlier block may have them
	// too. No complete answer counts them. It is for people who read the archive's files themselves.
	MayRepeat bool `cbor:"-"`
}

// A Key tells the Cells of a block apart.
type Key struct {
	Cell      grid.Cell
	Tag       reading.Tag
	MayRepeat bool
}

// Key returns the cell's.
func (c *Cell) Key() Key { return Key{c.Cell, c.Tag, c.MayRepeat} }

// With returns the Cell that has a key and some rows.
func (k Key) With(rows Rows) Cell { return Cell{k.Cell, rows, k.Tag, k.MayRepeat} }

// Compare orders keys by cell, and then by tag. A key with MayRepeat comes after the same key without it.
func (k Key) Compare(other Key) int {
	order := cmp.Or(cmp.Compare(k.Cell, other.Cell), cmp.Compare(k.Tag, other.Tag))
	switch {
	case order != 0 || k.MayRepeat == other.MayRepeat:
		return order
	case k.MayRepeat:
		return 1
	}
	return -1
}

// A Row is a reading without its vehicle.
type Row struct {
	X, Y       uint16 // offsets from the cell's south-west corner
	Speed      reading.Speed
	Attributes reading.Attributes
	Arrival    uint16 // as a second of the block's hour
	Age        uint16 // its own second is Age seconds before Arrival
}

// Rows are sent as bytes, since there are millions.
type Rows []Row

// RowBytes is the size of a row, in memory and in a message.
const RowBytes = 12

// Second returns the reading's own second, given the start of its block's hour.
func (r *Row) Second(hour reading.Second) reading.Second {
	return hour + reading.Second(r.Arrival) - reading.Second(r.Age)
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (rows Rows) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, RowBytes*len(rows))
	for _, r := range rows {
		b = binary.LittleEndian.AppendUint64(b, uint64(r.X)|uint64(r.Y)<<16|uint64(r.Speed)<<32|uint64(r.Attributes)<<48)
		b = binary.LittleEndian.AppendUint32(b, uint32(r.Arrival)|uint32(r.Age)<<16)
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (rows *Rows) UnmarshalBinary(b []byte) error {
	if len(b)%RowBytes != 0 {
		return errors.New("rows are cut short")
	}
	*rows = make(Rows, 0, len(b)/RowBytes)
	for ; len(b) > 0; b = b[RowBytes:] {
		word, times := binary.LittleEndian.Uint64(b), binary.LittleEndian.Uint32(b[8:])
		*rows = append(*rows, Row{uint16(word), uint16(word >> 16), reading.Speed(word >> 32), reading.Attributes(word >> 48), uint16(times), uint16(times >> 16)})
	}
	return nil
}

// Blocks returns a block for each of the city's stations, in their order, as if the readings had all come on time.
// The readings must differ from each other, and lie in the city and in the span, which is within one hour.
func Blocks(c *city.City, from, to reading.Second, readings []reading.Reading) []*Block {
	byCell := map[Key]*Rows{}
	for i := range readings {
		r := &readings[i]
		cell, x, y := c.Grid.Locate(r.Position)
		rows := byCell[Key{Cell: cell, Tag: r.Tag}]
		if rows == nil {
			rows = new(Rows)
			byCell[Key{Cell: cell, Tag: r.Tag}] = rows
		}
		*rows = append(*rows, Row{X: x, Y: y, Speed: r.Speed, Attributes: r.Attributes, Arrival: uint16(r.Second() % Hour)})
	}
	blocks := make([]*Block, len(c.Stations))
	for i, s := range c.Stations {
		blocks[i] = &Block{Extent: Extent{s.ID, from, to}}
	}
	for _, key := range slices.SortedFunc(maps.Keys(byCell), Key.Compare) {
		i, _ := c.Index(c.Shard(key.Cell))
		blocks[i].Cells = append(blocks[i].Cells, key.With(*byCell[key]))
	}
	return blocks
}

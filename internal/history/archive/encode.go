package archive

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// A record is a row of a file. Its columns are delta-encoded and bit-packed, which leaves nothing for a compressor to find, so files
// are not compressed.
type record struct {
	Second  int64 `parquet:"second,delta"`
	Lon     int32 `parquet:"lon_e7,delta"`
	Lat     int32 `parquet:"lat_e7,delta"`
	Speed   int32 `parquet:"speed_cmps,delta"`
	Heading int32 `parquet:"heading_deg,delta"` // or -1
	Class   int32 `parquet:"class,delta"`
	Age     int32 `parquet:"delay_s,delta"`
	Cohort  int32 `parquet:"cohort,delta"`
}

// A taggedRecord is a row of a file in which any reading has a tag. Other files spend nothing on that column.
type taggedRecord struct {
	record
	Tag string `parquet:"tag,delta"` // or empty
}

// A markedRecord is a row of a file in which any reading may repeat an earlier one.
type markedRecord struct {
	taggedRecord
	MayRepeat int32 `parquet:"may_repeat,delta"` // 0 or 1
}

// A layout says how many optional columns a file has after the columns of a record.
type layout int

const (
	plain layout = iota
	tagged
	marked
)

// layoutOf returns the least layout that can hold some cells.
func layoutOf(cells []past.Cell) (l layout) {
	for _, c := range cells {
		if c.MayRepeat {
			return marked
		} else if c.Tag != reading.NoTag {
			l = tagged
		}
	}
	return l
}

const (
	// A row group is the smallest unit that is read. It ends with a cell or a sector of headings, unless it would then be too small or too large.
	leastGroupRows, mostGroupRows = 4 << 10, 32 << 10

	// A cell is cut into at most 16 by 16 tiles, and only as long as a tile has at least tileRows rows.
	maxTileBits, tileRows = 4, 512
)

// An encoder makes a file. It orders the rows by cell and tag. Within a busy cell it orders them by quarter of the cell, sector of
// heading and small tile, and last by their own second. So one direction of a street lies in few row groups, and neighbouring rows
// differ little in place, heading and time.
type encoder struct {
	city    *city.City
	index   index
	layout  layout
	data    bytes.Buffer
	parquet interface {
		Flush() error
		SetKeyValueMetadata(key, value string)
		Close() error
	}
	write func() error // the records
	err   error

	group   rowGroup
	records []record // of that group
	tags    []string // the records' tags, if the file has that column
	marks   []int32  // the records' marks, if the file has that column

	keys                    []uint8
	timed, sectored, sorted past.Rows
}

func newEncoder(c *city.City, extent past.Extent, l layout) *encoder {
	e := &encoder{city: c, index: index{Extent: extent, Places: placesOf(c)}, layout: l}
	switch l {
	case plain:
		writeAs(e, func() []record { return e.records })
	case tagged:
		writeWider(e, func(i int) taggedRecord { return taggedRecord{e.records[i], e.tags[i]} })
	case marked:
		writeWider(e, func(i int) markedRecord { return markedRecord{taggedRecord{e.records[i], e.tags[i]}, e.marks[i]} })
	}
	return e
}

// writeWider is writeAs for rows that have more than a record.
func writeWider[R any](e *encoder, row func(i int) R) {
	var rows []R
	writeAs(e, func() []R {
		rows = rows[:0]
		for i := range e.records {
			rows = append(rows, row(i))
		}
		e.tags, e.marks = e.tags[:0], e.marks[:0]
		return rows
	})
}

// writeAs gives the encoder's file the columns of some type of row.
func writeAs[R any](e *encoder, rows func() []R) {
	w := parquet.NewGenericWriter[R](&e.data, parquet.WriteBufferSize(0), parquet.DataPageStatistics(false))
	e.parquet, e.write = w, func() error {
		_, err := w.Write(rows())
		return err
	}
}

// add takes the cells in order.
func (e *encoder) add(c past.Cell) {
	c.Rows = e.bySecond(c.Rows)
	if len(c.Rows) < 2*leastGroupRows {
		e.addRows(c, len(c.Rows))
		return
	}
	e.endGroup() // A row group of one cell is quicker to read.
	defer e.endGroup()
	// Quarters come first, or a place where vehicles head every way would have all the cell in each row group.
	const quarters = 4
	perX, perY := e.tileScales(1)
	e.keys = past.Resized(e.keys, len(c.Rows))
	for i := range c.Rows {
		r := &c.Rows[i]
		e.keys[i] = uint8(uint64(r.X)*perX>>32%2|uint64(r.Y)*perY>>32%2<<1)*reading.NumSectors + uint8(r.Attributes.Heading().Sector())
	}
	start, ends := 0, sortByKeys(&e.sectored, c.Rows, e.keys)
	for _, end := range ends[:quarters*reading.NumSectors] {
		e.addRows(c.Key().With(e.sectored[start:end]), quarters*(end-start))
		start = end
	}
}

// bySecond takes rows in order of arrival, and returns them in order of their own seconds. That column then takes next to no room,
// and a reader finds long runs of one bin.
func (e *encoder) bySecond(rows past.Rows) past.Rows {
	if !slices.ContainsFunc(rows, func(r past.Row) bool { return r.Age != 0 }) {
		return rows
	}
	e.keys = past.Resized(e.keys, len(rows))
	for digit, into := range [...]*past.Rows{&e.sorted, &e.timed} {
		for i := range rows {
			e.keys[i] = uint8(rows[i].Second(schedule.MaxDelay) >> (8 * digit))
		}
		sortByKeys(into, rows, e.keys)
		rows = *into
	}
	return rows
}

// tileScales returns what turns offsets into the column and row of their tile, times 2^32.
func (e *encoder) tileScales(tileBits int) (perX, perY uint64) {
	return uint64(1) << (32 + tileBits) / uint64(e.city.Grid.Width), uint64(1) << (32 + tileBits) / uint64(e.city.Grid.Height)
}

// addRows appends some of a cell's rows. density is how many rows the whole cell would have if all of it were as dense, which decides
// the size of the tiles.
func (e *encoder) addRows(c past.Cell, density int) {
	if len(e.records) >= leastGroupRows {
		e.endGroup()
	}
	extent, corner := e.index.Extent, e.city.Grid.Bounds(c.Cell).Min
	hour, tag := past.HourOf(extent.From), c.Tag.String()
	var mark int32
	if c.MayRepeat {
		mark = 1
	}
	for _, r := range e.byTile(c.Rows, density) {
		arrival := hour + reading.Second(r.Arrival)
		if arrival < extent.From || arrival >= extent.To {
			continue
		}
		if len(e.records) == 0 {
			e.group = rowGroup{First: c.Cell}
		}
		e.group.Last = c.Cell
		e.records = append(e.records, record{
			Second: int64(arrival) - int64(r.Age), Lon: corner.X + int32(r.X), Lat: corner.Y + int32(r.Y), Speed: int32(r.Speed),
			Heading: int32(r.Attributes.Heading()) - 1, Class: int32(r.Attributes.Class()), Age: int32(r.Age), Cohort: int32(r.Attributes.Cohort()),
		})
		if e.layout != plain {
			e.tags, e.marks = append(e.tags, tag), append(e.marks, mark)
		}
		if len(e.records) == mostGroupRows {
			e.endGroup()
		}
	}
}

// byTile returns a cell's rows in the Z-order of their tiles.
func (e *encoder) byTile(rows past.Rows, density int) past.Rows {
	tileBits := min(maxTileBits, (bits.Len(uint(density/tileRows))-1)/2)
	if tileBits <= 0 {
		return rows
	}
	spread := [1 << maxTileBits]uint8{0, 1, 4, 5, 16, 17, 20, 21, 64, 65, 68, 69, 80, 81, 84, 85}
	perX, perY := e.tileScales(tileBits)
	e.keys = past.Resized(e.keys, len(rows))
	for i, r := range rows {
		e.keys[i] = spread[uint64(r.X)*perX>>32%16] | spread[uint64(r.Y)*perY>>32%16]<<1
	}
	sortByKeys(&e.sorted, rows, e.keys)
	return e.sorted
}

// sortByKeys is a stable counting sort. It returns where the rows of each key end.
func sortByKeys(sorted *past.Rows, rows past.Rows, keys []uint8) (next [256]int) {
	for _, key := range keys {
		next[key]++
	}
	start := 0
	for key, count := range next {
		next[key], start = start, start+count
	}
	*sorted = past.Resized(*sorted, len(rows))
	for i, key := range keys {
		(*sorted)[next[key]] = rows[i]
		next[key]++
	}
	return next
}

func (e *encoder) endGroup() {
	const magicBytes = 4
	if len(e.records) == 0 {
		return
	}
	g := e.group
	g.Rows = len(e.records)
	g.Offset, g.Box = int64(max(e.data.Len(), magicBytes)), [...]int32{math.MaxInt32, math.MaxInt32, math.MinInt32, math.MinInt32, math.MaxUint16}
	for i := range e.records {
		r := &e.records[i]
		g.Box[0], g.Box[1], g.Box[2], g.Box[3] = min(g.Box[0], r.Lon), min(g.Box[1], r.Lat), max(g.Box[2], r.Lon), max(g.Box[3], r.Lat)
		g.Box[4] &^= 1 << reading.Heading(r.Heading+1).Sector()
	}
	e.err = cmp.Or(e.err, e.write(), e.parquet.Flush())
	e.records = e.records[:0]
	if e.err == nil {
		written := e.data.Bytes()[g.Offset:]
		g.Size, g.Checksum = int64(len(written)), xxhash.Sum64(written)
		e.index.Groups = append(e.index.Groups, g)
	}
}

func (e *encoder) finish(notes []past.Note, later []schedule.Grace) ([]byte, error) {
	e.endGroup()
	e.index.Later = later
	if err := cmp.Or(e.err, e.index.setNotes(notes)); err != nil {
		return nil, err
	}
	text, err := e.index.text()
	e.parquet.SetKeyValueMetadata(indexKey, text)
	err = cmp.Or(err, e.parquet.Close())
	return e.data.Bytes(), err
}

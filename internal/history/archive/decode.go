package archive

import (
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// A decoder turns row groups back into cells. It reuses its memory.
type decoder struct {
	buffer  []byte // for its user to read row groups into
	seconds []int64
	columns [6][]int32 // the other fields of a record
	rows    past.Rows
	narrow  past.Columns
	cells   []past.Cell
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

const allFields = past.Speeds | past.Places | past.Headings | past.Classes | past.Times

// unpack decodes some fields of a row group.
func (d *decoder) unpack(group *rowGroup, data []byte, fields past.Fields) (err error) {
	if xxhash.Sum64(data) != group.Checksum {
		return damaged("a row group does not match its checksum")
	}
	d.seconds, data, err = decodeColumn(d.seconds, data, group.Rows, fields&past.Times != 0, parquet.DeltaBinaryPacked.DecodeInt64)
	for i, field := range [...]past.Fields{past.Places, past.Places, past.Speeds, past.Headings, past.Classes, past.Times} {
		if err == nil {
			d.columns[i], data, err = decodeColumn(d.columns[i], data, group.Rows, fields&field != 0, parquet.DeltaBinaryPacked.DecodeInt32)
		}
	}
	if err != nil {
		return damaged("%v", err)
	}
	return nil
}

// decodeColumns gives take some fields of each cell of a row group.
func (d *decoder) decodeColumns(g *grid.Grid, hour reading.Second, group *rowGroup, data []byte, fields past.Fields, take func(*past.Columns)) error {
	if err := d.unpack(group, data, fields); err != nil {
		return err
	}
	lons, lats, c := d.columns[0], d.columns[1], &d.narrow
	for first, end := 0, 0; first < group.Rows; first = end {
		if c.Cell, c.Reach, end = group.First, group.reach(), group.Rows; group.First != group.Last {
			c.Cell, _, _ = g.Locate(grid.Point{X: lons[first], Y: lats[first]})
			for c.Reach, end = past.WholeCell(g, c.Cell), first+1; end < group.Rows && c.Reach.Box.Contains(grid.Point{X: lons[end], Y: lats[end]}); {
				end++
			}
		}
		corner := g.Bounds(c.Cell).Min
		c.X, c.Y, c.Speeds = narrow(c.X, lons, first, end, corner.X), narrow(c.Y, lats, first, end, corner.Y), narrow(c.Speeds, d.columns[2], first, end, 0)
		c.Delay, c.Due = narrow(c.Delay, d.columns[5], first, end, 0), narrow(c.Due, d.seconds, first, end, int64(hour))
		for i := range c.Due {
			c.Due[i] += c.Delay[i]
		}
		c.Attributes = past.Resized(c.Attributes, end-first)
		clear(c.Attributes)
		if fields&past.Headings != 0 {
			for i, h := range d.columns[3][first:end] {
				c.Attributes[i] = reading.AttributesOf(reading.Heading(h+1), 0)
			}
		}
		if fields&past.Classes != 0 {
			for i, h := range d.columns[4][first:end] {
				c.Attributes[i] |= reading.AttributesOf(0, reading.Class(h))
			}
		}
		take(c)
	}
	return nil
}

func narrow[To ~uint16, From int32 | int64](to []To, from []From, first, end int, origin From) []To {
	if len(from) == 0 {
		return to[:0]
	}
	from = from[first:end]
	to = past.Resized(to, len(from))
	for i, v := range from {
		to[i] = To(v - origin)
	}
	return to
}

// decode returns the cells of a row group, given its bytes. They are valid until the next call.
func (d *decoder) decode(g *grid.Grid, hour reading.Second, group *rowGroup, data []byte) ([]past.Cell, error) {
	if err := d.unpack(group, data, allFields); err != nil {
		return nil, err
	}
	lons, lats, speeds, headings, classes, delays := d.columns[0], d.columns[1], d.columns[2], d.columns[3], d.columns[4], d.columns[5]
	d.rows, d.cells = slices.Grow(d.rows[:0], group.Rows)[:group.Rows], d.cells[:0]
	for i := 0; i < len(d.rows); {
		cell, _, _ := g.Locate(grid.Point{X: lons[i], Y: lats[i]})
		first, bounds := i, g.Bounds(cell)
		for ; i < len(d.rows) && bounds.Contains(grid.Point{X: lons[i], Y: lats[i]}); i++ {
			r := &d.rows[i] // Field by field, since copying a row that was just put together stalls the processor.
			r.X, r.Y, r.Speed = uint16(lons[i]-bounds.Min.X), uint16(lats[i]-bounds.Min.Y), reading.Speed(speeds[i])
			r.Attributes = reading.AttributesOf(reading.Heading(headings[i]+1), reading.Class(classes[i]))
			r.Due, r.Delay = uint16(d.seconds[i]+int64(delays[i])-int64(hour)), uint16(delays[i])
		}
		if i == first {
			return nil, damaged("a reading lies outside the city")
		}
		d.cells = append(d.cells, past.Cell{Cell: cell, Rows: d.rows[first:i]})
	}
	return d.cells, nil
}

// decodeColumn decodes or skips the pages of so many rows with which data begins, and returns the bytes after them.
func decodeColumn[T any](values []T, data []byte, rows int, wanted bool, decode func([]T, []byte) ([]T, error)) (_ []T, rest []byte, _ error) {
	for values = slices.Grow(values[:0], rows); rows > 0; {
		var header format.PageHeader
		r := new(thrift.CompactProtocol).NewReaderFromBytes(data)
		if err := thrift.NewDecoder(r).Decode(&header); err != nil {
			return nil, nil, err
		}
		if data = data[r.BytesRead():]; wanted {
			page, err := decode(values[len(values):], data[:header.CompressedPageSize])
			if err != nil {
				return nil, nil, err
			}
			values = append(values, page...)
		}
		rows, data = rows-int(header.DataPageHeaderV2.V.NumValues), data[header.CompressedPageSize:]
	}
	return values, data, nil
}

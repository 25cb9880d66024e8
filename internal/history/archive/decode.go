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
	speeds  []reading.Speed
	cells   []past.Cell
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

// decodeColumns decodes a row group's speeds, and the other columns too if all is set.
func (d *decoder) decodeColumns(group *rowGroup, data []byte, all bool) (err error) {
	if xxhash.Sum64(data) != group.Checksum {
		return damaged("a row group does not match its checksum")
	}
	d.seconds, data, err = decodeColumn(d.seconds, data, group.Rows, all, parquet.DeltaBinaryPacked.DecodeInt64)
	for i := 0; i < len(d.columns) && err == nil; i++ {
		d.columns[i], data, err = decodeColumn(d.columns[i], data, group.Rows, all || i == speedsColumn, parquet.DeltaBinaryPacked.DecodeInt32)
	}
	if err != nil {
		return damaged("%v", err)
	}
	return nil
}

const speedsColumn = 2

// decodeSpeeds is decode for a row group of one cell, of which only the speeds are wanted.
func (d *decoder) decodeSpeeds(group *rowGroup, data []byte) ([]past.Cell, error) {
	if err := d.decodeColumns(group, data, false); err != nil {
		return nil, err
	}
	speeds := slices.Grow(d.speeds[:0], group.Rows)[:group.Rows]
	for i, speed := range d.columns[speedsColumn][:len(speeds)] {
		speeds[i] = reading.Speed(speed)
	}
	d.speeds = speeds
	return []past.Cell{{Cell: group.First, Speeds: speeds}}, nil
}

// decode returns the cells of a row group, given its bytes. They are valid until the next call.
func (d *decoder) decode(g *grid.Grid, hour reading.Second, group *rowGroup, data []byte) ([]past.Cell, error) {
	if err := d.decodeColumns(group, data, true); err != nil {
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

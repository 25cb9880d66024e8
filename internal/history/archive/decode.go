package archive

import (
	"bytes"
	"errors"
	"reflect"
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
	buffer   []byte // for its user to read row groups into
	seconds  []int64
	columns  [7][]int32    // the other fields of a record
	tags     []reading.Tag // or none
	marks    []int32       // or none
	names    []byte
	nameEnds []uint32
	rows     past.Rows
	cells    []past.Cell

	narrow           past.Columns
	classes, cohorts []reading.Attributes
}

var decoders = sync.Pool{New: func() any { return new(decoder) }}

const allFields = past.Speeds | past.Places | past.Headings | past.Classes | past.Times | past.Cohorts | past.Tags

// decodeColumns gives take at least some fields of each cell of a row group.
func (d *decoder) decodeColumns(g *grid.Grid, hour reading.Second, group *rowGroup, data []byte, fields past.Fields, take func(*past.Columns)) error {
	c := &d.narrow
	if group.First != group.Last {
		cells, err := d.decode(g, hour, group, data)
		for _, cell := range cells {
			c.SetRows(g, cell)
			take(c)
		}
		return err
	}
	pages, corner := pagesOf(group, data), g.Bounds(group.First).Min
	c.Cell, c.Reach = group.First, group.reach()
	c.Arrival = narrowColumn(pages, c.Arrival, fields&past.Times, int64(hour), 0)
	c.X = narrowColumn(pages, c.X, fields&past.Places, int64(corner.X), 0)
	c.Y = narrowColumn(pages, c.Y, fields&past.Places, int64(corner.Y), 0)
	c.Speeds = narrowColumn(pages, c.Speeds, past.Speeds, 0, 0)
	c.Attributes = narrowColumn(pages, c.Attributes, fields&past.Headings, -1, reading.ClassBits)
	d.classes = narrowColumn(pages, d.classes, fields&past.Classes, 0, 0)
	c.Age = narrowColumn(pages, c.Age, fields&past.Times, 0, 0)
	d.cohorts = d.cohorts[:0]
	if pages.hasMore() {
		d.cohorts = narrowColumn(pages, d.cohorts, fields&past.Cohorts, 0, reading.CohortShift)
	}
	c.Tags = d.tagColumn(pages, c.Tags, fields&past.Tags != 0)
	if pages.err != nil {
		return damaged("%v", pages.err)
	}
	for i, age := range c.Age {
		c.Arrival[i] += age
	}
	for _, part := range [...]*[]reading.Attributes{&d.classes, &d.cohorts} {
		if len(c.Attributes) == 0 {
			c.Attributes, *part = *part, c.Attributes
		}
		for i, bits := range *part {
			c.Attributes[i] |= bits
		}
	}
	take(c)
	return nil
}

// narrowColumn skips a column of which no field is needed. The rest is as for appendDeltas.
func narrowColumn[T ~uint16](p *pages, values []T, needed past.Fields, origin int64, shift uint16) []T {
	return nextColumn(p, values, needed != 0, func(values []T, page []byte) ([]T, error) { return appendDeltas(values, page, origin, shift) })
}

// tagColumn decodes the column of tags. It returns no tags if they are not wanted, or the file has no such column.
func (d *decoder) tagColumn(p *pages, tags []reading.Tag, wanted bool) []reading.Tag {
	if !wanted || !p.hasMore() {
		return tags[:0]
	}
	return nextColumn(p, tags, true, func(tags []reading.Tag, page []byte) (_ []reading.Tag, err error) {
		d.names, d.nameEnds, err = parquet.DeltaByteArray.DecodeByteArray(d.names[:0], page, d.nameEnds[:0])
		var tag reading.Tag
		var last []byte
		for i := 1; i < len(d.nameEnds) && err == nil; i++ {
			if name := d.names[d.nameEnds[i-1]:d.nameEnds[i]]; !bytes.Equal(name, last) {
				tag, err = reading.ParseTag(name)
				last = name
			}
			tags = append(tags, tag)
		}
		return tags, err
	})
}

func wideColumn[T any](p *pages, values []T, decode func([]T, []byte) ([]T, error)) []T {
	return nextColumn(p, slices.Grow(values[:0], p.rows), true, func(values []T, page []byte) ([]T, error) {
		more, err := decode(values[len(values):], page)
		return append(values, more...), err
	})
}

// decode returns the cells of a row group, given its bytes. They are valid until the next call.
func (d *decoder) decode(g *grid.Grid, hour reading.Second, group *rowGroup, data []byte) ([]past.Cell, error) {
	pages := pagesOf(group, data)
	d.seconds = wideColumn(pages, d.seconds, parquet.DeltaBinaryPacked.DecodeInt64)
	const cohortColumn = 6
	for i := range d.columns {
		if i == cohortColumn && !pages.hasMore() {
			d.columns[i] = append(d.columns[i][:0], make([]int32, group.Rows)...)
		} else {
			d.columns[i] = wideColumn(pages, d.columns[i], parquet.DeltaBinaryPacked.DecodeInt32)
		}
	}
	d.tags = d.tagColumn(pages, d.tags, true)
	d.marks = d.marks[:0]
	if pages.hasMore() {
		d.marks = wideColumn(pages, d.marks, parquet.DeltaBinaryPacked.DecodeInt32)
	}
	if pages.err != nil {
		return nil, damaged("%v", pages.err)
	}
	lons, lats, speeds, headings, classes, ages := d.columns[0], d.columns[1], d.columns[2], d.columns[3], d.columns[4], d.columns[5]
	d.rows, d.cells = slices.Grow(d.rows[:0], group.Rows)[:group.Rows], d.cells[:0]
	for i := 0; i < len(d.rows); {
		cell, _, _ := g.Locate(grid.Point{X: lons[i], Y: lats[i]})
		first, bounds, tag := i, g.Bounds(cell), reading.NoTag
		if len(d.tags) > 0 {
			tag = d.tags[i]
		}
		for ; i < len(d.rows) && (len(d.tags) == 0 || d.tags[i] == tag && (len(d.marks) == 0 || d.marks[i] == d.marks[first])) && bounds.Contains(grid.Point{X: lons[i], Y: lats[i]}); i++ {
			r := &d.rows[i] // Field by field, since copying a row that was just put together stalls the processor.
			r.X, r.Y, r.Speed = uint16(lons[i]-bounds.Min.X), uint16(lats[i]-bounds.Min.Y), reading.Speed(speeds[i])
			r.Attributes = reading.AttributesOf(reading.Heading(headings[i]+1), reading.Class(classes[i])).With(reading.Cohort(d.columns[cohortColumn][i]))
			r.Arrival, r.Age = uint16(d.seconds[i]+int64(ages[i])-int64(hour)), uint16(ages[i])
		}
		if i == first {
			return nil, damaged("a reading lies outside the city")
		}
		d.cells = append(d.cells, past.Cell{Cell: cell, Tag: tag, Rows: d.rows[first:i], MayRepeat: len(d.marks) > 0 && d.marks[first] != 0})
	}
	return d.cells, nil
}

// pages are what is left of a row group, whose columns are read in order. After an error they are empty.
type pages struct {
	data []byte
	rows int
	err  error
}

func pagesOf(group *rowGroup, data []byte) *pages {
	p := &pages{data: data, rows: group.Rows}
	if xxhash.Sum64(data) != group.Checksum {
		p.err = errors.New("a row group does not match its checksum")
	}
	return p
}

// hasMore reports whether a column is left. Files of 0.9.0 and earlier end before the cohorts, and most others before the tags.
func (p *pages) hasMore() bool { return len(p.data) > 0 }

// layoutIn returns the layout of a file, given any of its row groups and all its bytes.
func layoutIn(g *rowGroup, file []byte) layout {
	p := pagesOf(g, file[g.Offset:][:g.Size])
	columns := 0
	for ; p.hasMore() && p.err == nil && p.rows > 0; columns++ {
		nextColumn[int32](p, nil, false, nil)
	}
	return min(max(plain, layout(columns-reflect.TypeFor[record]().NumField())), marked)
}

// nextColumn decodes the next column into the memory of values, or skips the column if it is not wanted.
func nextColumn[T any](p *pages, values []T, wanted bool, appendPage func([]T, []byte) ([]T, error)) []T {
	values = values[:0]
	for rows := p.rows; rows > 0 && p.err == nil; {
		var header format.PageHeader
		r := new(thrift.CompactProtocol).NewReaderFromBytes(p.data)
		if p.err = thrift.NewDecoder(r).Decode(&header); p.err != nil {
			break
		}
		p.data = p.data[r.BytesRead():]
		if wanted {
			values, p.err = appendPage(values, p.data[:header.CompressedPageSize])
		}
		rows, p.data = rows-int(header.DataPageHeaderV2.V.NumValues), p.data[header.CompressedPageSize:]
	}
	return values
}

package past

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// Fields are a set of a reading's fields.
type Fields uint8

// The fields. Headings, Classes and Cohorts are the parts of its attributes.
const (
	Speeds Fields = 1 << iota
	Places
	Headings
	Classes
	Times
	Cohorts
	Tags
)

// Bounds say where some readings may be, and where they may head.
type Bounds struct {
	Box     grid.Box
	Sectors reading.Sectors
}

// Keep filters a cell's rows in place, and returns the rows that are within the bounds.
func (b *Bounds) Keep(rows Rows, corner grid.Point) Rows {
	west, south := int64(b.Box.Min.X)-int64(corner.X), int64(b.Box.Min.Y)-int64(corner.Y)
	east, north := int64(b.Box.Max.X)-int64(corner.X), int64(b.Box.Max.Y)-int64(corner.Y)
	kept := 0
	for i := range rows { // by sign bits, since a branch would often be mispredicted
		x, y := int64(rows[i].X), int64(rows[i].Y)
		inside := int(uint64(^((x - west) | (east - x) | (y - south) | (north - y))) >> 63)
		rows[kept] = rows[i]
		kept += inside & int(b.Sectors>>rows[i].Attributes.Heading().Sector())
	}
	return rows[:kept]
}

// A Reach is the bounds of some readings, and their first and last cell.
type Reach struct {
	First, Last grid.Cell
	Bounds
}

// WholeCell is the reach of any readings of a cell.
func WholeCell(g *grid.Grid, cell grid.Cell) Reach {
	return Reach{cell, cell, Bounds{g.Bounds(cell), ^reading.Sectors(0)}}
}

// Columns are some readings of one cell, in any order. A column that is not needed may be empty, and half of an attribute 0.
type Columns struct {
	frame.Share
	Arrival, Age []uint16 // as in a Row
	Reach        Reach
}

// SetRows fills all the columns from a cell, and reuses their memory.
func (c *Columns) SetRows(g *grid.Grid, cell Cell) {
	n := len(cell.Rows)
	x, y, speeds, attributes, arrival, age := Resized(c.X, n), Resized(c.Y, n), Resized(c.Speeds, n), Resized(c.Attributes, n), Resized(c.Arrival, n), Resized(c.Age, n)
	for i := range cell.Rows {
		r := &cell.Rows[i]
		x[i], y[i], speeds[i], attributes[i], arrival[i], age[i] = r.X, r.Y, r.Speed, r.Attributes, r.Arrival, r.Age
	}
	tags := c.Tags[:0]
	for cell.Tag != reading.NoTag && len(tags) < n {
		tags = append(tags, cell.Tag)
	}
	*c = Columns{frame.Share{Cell: cell.Cell, Speeds: speeds, X: x, Y: y, Attributes: attributes, Tags: tags}, arrival, age, WholeCell(g, cell.Cell)}
}

// Resized returns a column of some length, with any contents, in the memory of another if that is enough.
func Resized[T any](column []T, length int) []T { return slices.Grow(column[:0], length)[:length] }

// Package grid cuts a city's box into equal cells.
//
// Everything is in integers, so every node puts a position in the same cell.
package grid

import (
	"fmt"
	"math"
)

const (
	// UnitsPerDegree is the resolution of a saved position.
	UnitsPerDegree = 1e7
	// MetresPerDegree is the length of a degree of latitude.
	MetresPerDegree = 111_320
	// MaxSide keeps an offset within a cell to 16 bits.
	MaxSide = 1 << 16
	// MaxCells bounds every table that has a row for each cell.
	MaxCells = 1 << 22
)

// A Point is a longitude (X) and a latitude (Y) in units of 1e-7 degrees.
type Point struct{ X, Y int32 }

// PointAt rounds degrees to the nearest Point. It reports false for NaN and for degrees out of range.
func PointAt(lon, lat float64) (Point, bool) {
	if !(math.Abs(lon) <= 180 && math.Abs(lat) <= 90) {
		return Point{}, false
	}
	return Point{int32(math.Round(lon * UnitsPerDegree)), int32(math.Round(lat * UnitsPerDegree))}, true
}

// Degrees returns the point's longitude and latitude.
func (p Point) Degrees() (lon, lat float64) {
	return float64(p.X) / UnitsPerDegree, float64(p.Y) / UnitsPerDegree
}

// A Box is a rectangle that includes all four of its edges.
type Box struct{ Min, Max Point }

// Contains reports whether p is in the box or on its edge.
func (b Box) Contains(p Point) bool {
	return b.Min.X <= p.X && p.X <= b.Max.X && b.Min.Y <= p.Y && p.Y <= b.Max.Y
}

// Clamp returns the point of the box that is nearest to p.
func (b Box) Clamp(p Point) Point {
	return Point{X: min(max(p.X, b.Min.X), b.Max.X), Y: min(max(p.Y, b.Min.Y), b.Max.Y)}
}

// Union returns the smallest box that holds both.
func (b Box) Union(c Box) Box {
	return Box{Min: Point{X: min(b.Min.X, c.Min.X), Y: min(b.Min.Y, c.Min.Y)}, Max: Point{X: max(b.Max.X, c.Max.X), Y: max(b.Max.Y, c.Max.Y)}}
}

// Overlaps reports whether two boxes have a point in common.
func (b Box) Overlaps(c Box) bool {
	return b.Min.X <= c.Max.X && c.Min.X <= b.Max.X && b.Min.Y <= c.Max.Y && c.Min.Y <= b.Max.Y
}

// Degrees returns the box as west, south, east, north.
func (b Box) Degrees() [4]float64 {
	w, s := b.Min.Degrees()
	e, n := b.Max.Degrees()
	return [4]float64{w, s, e, n}
}

// LonScale is how much shorter a degree of longitude is than one of latitude, at the box's middle.
func (b Box) LonScale() float64 {
	return math.Cos((float64(b.Min.Y) + float64(b.Max.Y)) / 2 / UnitsPerDegree * math.Pi / 180)
}

// A Cell is numbered row by row from the south-west corner.
type Cell uint32

// A Grid is a box cut into cells. The last column and row may be narrower than the rest.
type Grid struct {
	Box           Box
	Width, Height int32 // of one cell, at most MaxSide
	Cols, Rows    int
}

// New cuts box into cells of about the given side, or smaller ones where MaxSide demands it.
func New(box Box, sideMetres float64) (Grid, error) {
	side := sideMetres / MetresPerDegree * UnitsPerDegree
	g := Grid{
		Box:    box,
		Width:  int32(max(1, min(math.Ceil(side/box.LonScale()), MaxSide))),
		Height: int32(max(1, min(math.Ceil(side), MaxSide))),
	}
	g.Cols = int((int64(box.Max.X)-int64(box.Min.X))/int64(g.Width)) + 1
	g.Rows = int((int64(box.Max.Y)-int64(box.Min.Y))/int64(g.Height)) + 1
	if g.Cols > MaxCells || g.Cells() > MaxCells {
		return Grid{}, fmt.Errorf("%d by %d cells is more than the %d allowed", g.Cols, g.Rows, MaxCells)
	}
	return g, nil
}

// Cells is the number of cells.
func (g *Grid) Cells() int { return g.Cols * g.Rows }

// At returns the cell in a column and row.
func (g *Grid) At(col, row int) Cell { return Cell(row*g.Cols + col) }

// ColRow is the inverse of At.
func (g *Grid) ColRow(c Cell) (col, row int) { return int(c) % g.Cols, int(c) / g.Cols }

// Locate returns the cell of p, which must be in the box, and p's offset from that cell's corner.
func (g *Grid) Locate(p Point) (c Cell, x, y uint16) {
	dx, dy := uint32(p.X-g.Box.Min.X), uint32(p.Y-g.Box.Min.Y)
	w, h := uint32(g.Width), uint32(g.Height)
	return Cell(dy/h*uint32(g.Cols) + dx/w), uint16(dx % w), uint16(dy % h)
}

// Bounds returns exactly the points that Locate puts in c.
func (g *Grid) Bounds(c Cell) Box {
	col, row := g.ColRow(c)
	x := int64(g.Box.Min.X) + int64(col)*int64(g.Width)
	y := int64(g.Box.Min.Y) + int64(row)*int64(g.Height)
	return Box{
		Min: Point{int32(x), int32(y)},
		Max: Point{
			int32(min(x+int64(g.Width)-1, int64(g.Box.Max.X))),
			int32(min(y+int64(g.Height)-1, int64(g.Box.Max.Y))),
		},
	}
}

// A CellRange is the cells from First to Last inclusive.
type CellRange struct{ First, Last Cell }

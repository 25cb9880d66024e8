// Package area checks a query's area, and finds exactly which points of a grid are in it.
package area

import "github.com/gridline/gridline/internal/grid"

// An Area is parts, then rings (the outline first, holes after), then vertices, without the closing one.
type Area = [][][]grid.Point

// MaxVertices bounds the vertices of all of an area's rings together.
const MaxVertices = 100_000

// FromGeoJSON checks a geometry of type Polygon or MultiPolygon, given its "coordinates" member as JSON.
// The error names the fault and where it is, in words fit for whoever sent it.
func FromGeoJSON(kind string, coordinates []byte) (Area, error) { panic("unwritten") }

// New checks the coordinates of a MultiPolygon: parts, closed rings, positions, then longitude and latitude.
func New(parts [][][][]float64) (Area, error) { panic("unwritten") }

// Corridor returns the points within half of widthMetres of a LineString.
func Corridor(line [][]float64, widthMetres float64) (Area, error) { panic("unwritten") }

// Digest names an area by its rounded vertices.
func Digest(a Area) string { panic("unwritten") }

// Bounds is the least box around an area.
func Bounds(a Area) grid.Box { panic("unwritten") }

// A Cover is the cells of a grid that an area touches. It is immutable.
type Cover struct{}

// NewCover lays an area over a grid.
func NewCover(g *grid.Grid, a Area) *Cover { panic("unwritten") }

// Spans returns, in order, the cells that the area touches: none if it lies outside the city.
// The caller must not change them.
func (c *Cover) Spans() []grid.Span { panic("unwritten") }

// Touches reports whether a cell is in one of the spans.
func (c *Cover) Touches(cell grid.Cell) bool { panic("unwritten") }

// Weight is how much of the area lies in a cell, in whole cells: above 0 exactly when Touches.
// It takes a microsecond or so for a cell on the border.
func (c *Cover) Weight(cell grid.Cell) float64 { panic("unwritten") }

// TotalWeight is the sum of all cells' weights. It is worked out when first asked for.
func (c *Cover) TotalWeight() float64 { panic("unwritten") }

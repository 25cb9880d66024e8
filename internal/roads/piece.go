package roads

import (
	"iter"

	"github.com/gridline/gridline/internal/model/grid"
)

// longestPiece is the most that a piece spans in either coordinate. It keeps the rounding of its direction to centimetres, and its gauges within 32 bits.
const longestPiece = 1 << 15

// A gauge gives a point's signed distance from a line, as a linear function of the point's coordinates. The result is in units of latitude,
// multiplied by the fixed-point constant one. The terms overflow 32 bits on purpose: the overflows cancel, so the sum is right for points
// within 1,400 m of the line.
type gauge struct {
	per    pair
	offset int32
}

func newGauge(perX, perY int64, zero grid.Point) gauge {
	return gauge{pair{int16(perX), int16(perY)}, int32(-perX*int64(zero.X) - perY*int64(zero.Y))}
}

func (g *gauge) at(x, y int32) int32 { return x*int32(g.per.x) + y*int32(g.per.y) + g.offset }

// A piece is a straight part of a street, and serves both of its segments. The assembly reads it as eight words, in this order.
type piece struct {
	along, right   gauge // how far a point is from its middle: in its direction, and towards the side on which forward traffic keeps
	direction      pair
	halfLength     int32
	fast, kindCost int16 // the prior: a cost for each unit of speed above fast, and kindCost for the kind of road
	segments       int32 // the forward one times two, plus one if there is a backward one
}

func (p *piece) forward() Segment { return Segment(p.segments >> 1) }

// last returns the piece's backward segment, or the forward one if the street is one-way.
func (p *piece) last() Segment { return Segment(p.segments>>1 + p.segments&1) }

// place sets the piece's geometry.
func (p *piece) place(from, to grid.Point, leftHand bool) {
	middle := grid.Point{X: int32((int64(from.X) + int64(to.X)) >> 1), Y: int32((int64(from.Y) + int64(to.Y)) >> 1)}
	scale := lonScale(int64(middle.Y))
	east, north := int64(to.X-from.X)*scale, int64(to.Y-from.Y)*one
	length := isqrt(east*east + north*north)
	ux, uy := east*one/length, north*one/length
	p.direction, p.halfLength, p.along = pair{int16(ux), int16(uy)}, int32(length/2), newGauge(ux*scale/one, uy, middle)
	if leftHand {
		ux, uy = -ux, -uy
	}
	p.right = newGauge(uy*scale/one, -ux, middle)
}

// pointOf converts a vertex from degrees. streets.Check must have passed it, since its range is not checked again.
func pointOf(vertex [2]float64) grid.Point {
	p, _ := grid.PointAt(vertex[0], vertex[1])
	return p
}

// span returns how far b is from a, and into how many pieces that is cut.
func span(a, b grid.Point) (dx, dy, pieces int64) {
	dx, dy = int64(b.X)-int64(a.X), int64(b.Y)-int64(a.Y)
	return dx, dy, (max(abs(dx), abs(dy)) + longestPiece - 1) / longestPiece
}

// cut yields the ends of a line's pieces.
func cut(line [][2]float64) iter.Seq2[grid.Point, grid.Point] {
	return func(yield func(from, to grid.Point) bool) {
		for i, vertex := range line[1:] {
			for from, to := range cutEdge(pointOf(line[i]), pointOf(vertex)) {
				if !yield(from, to) {
					return
				}
			}
		}
	}
}

// cutEdge yields the ends of each piece between two consecutive vertices.
func cutEdge(a, b grid.Point) iter.Seq2[grid.Point, grid.Point] {
	return func(yield func(from, to grid.Point) bool) {
		dx, dy, n := span(a, b)
		for i, from := int64(1), a; i <= n; i++ {
			to := grid.Point{X: a.X + int32(dx*i/n), Y: a.Y + int32(dy*i/n)}
			if !yield(from, to) {
				return
			}
			from = to
		}
	}
}

package area

import (
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/model/grid"
)

// A Clip tells which points of one cell are in an area. Points are offsets from the cell's corner.
type Clip struct {
	terms []term
	cover *Cover
	index int32
}

// A term is one step of the even-odd test. It flips the parity of the points that are east of a line and whose y is
// from bottom to top. A point is in the area when it is on a term's edge, or its parity is odd at the end of a part.
//
// The line is given twice: exactly, by its edge, and approximately, in 16 bits. With x and y scaled to the range of an
// int16, d = (a·x)>>16 + (b·y)>>16 - offset is negative only to the west of the line, and at least uncertainWidth only
// to the east. That decides all but about one point in 10,000.
type term struct {
	a, b, offset int16
	bottom, top  uint16 // inclusive
	closing      uint16 // 0, or how this term ends a part
	edge         uint32
}

const (
	endOfPart         uint16 = 1
	endOfInvertedPart uint16 = 2 // the parity began odd

	noEdge = math.MaxUint32 // the line is west of everything

	middle         = 1 << 15
	uncertainWidth = 3
)

func flipTerm(bottom uint16) term {
	return term{offset: -uncertainWidth, bottom: bottom, top: math.MaxUint16, edge: noEdge}
}

// mayReach reports whether the term's edge may have a point at a height. Its upper end, and all of a level edge, flip nothing.
func (t term) mayReach(y uint16) bool {
	return t.bottom > t.top || t.bottom <= y && int(y) <= int(t.top)+1
}

// scaleBits is how many bits the offsets within a grid's cells can be shifted up and still fit in 16.
type scaleBits struct{ x, y uint64 }

func scaleBitsOf(g *grid.Grid) scaleBits {
	spare := func(side int32) uint64 { return uint64(bits.LeadingZeros16(uint16(side-1) | 1)) }
	return scaleBits{spare(g.Width), spare(g.Height)}
}

// lineTerm returns a term with the line of an edge that passes through the cell with the given corner.
//
// Against the exact value, the two shifts lose under 2, and rounding the lesser of a and b moves
// d by at most 1/4 either way. The uncertain band allows for 2 and 1/2.
func (c *Cover) lineTerm(index uint32, corner grid.Point) term {
	e := c.edges[index]
	dx, dy := int64(e.high.X)-int64(e.low.X), int64(e.high.Y)-int64(e.low.Y)
	// The products may wrap, but their difference is small because the edge is near.
	atMiddle := dy*(int64(corner.X)+middle>>c.scaleBits.x-int64(e.low.X)) - dx*(int64(corner.Y)+middle>>c.scaleBits.y-int64(e.low.Y))
	a, b := float64(dy)/float64(int(1)<<c.scaleBits.x), -float64(dx)/float64(int(1)<<c.scaleBits.y)
	scale := math.MaxInt16 / max(a, b, -b, 1.0/middle)
	offset := math.Floor(-scale*float64(atMiddle)/(1<<16)-2.5) + 1
	return term{
		a:      int16(math.Round(scale * a)),
		b:      int16(math.Round(scale * b)),
		offset: int16(max(math.MinInt16, min(offset, math.MaxInt16))),
		edge:   index,
	}
}

func (c Clip) corner() grid.Point { return c.cover.grid.Bounds(c.cover.border[c.index]).Min }

// Contains reports whether a point is in the area.
func (c Clip) Contains(x, y uint16) bool {
	scaledX, scaledY := int32(x<<c.cover.scaleBits.x)-middle, int32(y<<c.cover.scaleBits.y)-middle
	odd := false
	for _, t := range c.terms {
		d := int32(t.a)*scaledX>>16 + int32(t.b)*scaledY>>16 - int32(t.offset)
		east := d >= uncertainWidth
		if d >= 0 && !east && t.mayReach(y) {
			e, corner := c.cover.edge(t.edge), c.corner()
			p := grid.Point{X: corner.X + int32(x), Y: corner.Y + int32(y)}
			side := orientation(e.low, e.high, p)
			if side == 0 && e.spans(p) {
				return true
			}
			east = side < 0
		}
		odd = odd != (east && t.bottom <= y && y <= t.top)
		if t.closing != 0 {
			if odd != (t.closing == endOfInvertedPart) {
				return true
			}
			odd = false
		}
	}
	return false
}

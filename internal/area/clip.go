package area

import (
	"math"
	"math/bits"

	"github.com/gridline/gridline/internal/grid"
	"github.com/gridline/gridline/internal/reading"
)

// A Clip tells which points of one cell are in an area. Points are offsets from the cell's corner.
type Clip struct {
	cover *Cover
	index int32
}

// A term flips the parity of the points that are east of a line and between two heights.
// A point is in the area when it is on a term's edge, or its parity is odd at the end of a part.
//
// The line is given twice: exactly, by its edge, and roughly, in 16 bits. With x and y taken
// from the middle of their range, d = (a·x)>>16 + (b·y)>>16 - offset is negative only to the west
// of the line, and at least doubtWidth only to the east. That settles all but about one point in 3,000.
type term struct {
	a, b, offset int16
	foot, head   uint16 // inclusive
	closing      uint16
	edge         uint32
}

const (
	endOfPart         uint16 = 1
	endOfInvertedPart uint16 = 2 // the parity began odd

	noEdge = math.MaxUint32 // the line is west of everything

	middle     = 1 << 15
	doubtWidth = 3
)

func flipTerm(foot uint16) term {
	return term{offset: -doubtWidth, foot: foot, head: math.MaxUint16, edge: noEdge}
}

// lineTerm returns a term with the line of an edge that passes through the cell with the given corner.
//
// Against the exact value, the two shifts lose under 2, and rounding the lesser of a and b moves
// d by at most 1/4 either way. The band of doubt allows for 2 and 1/2.
func lineTerm(e edge, index uint32, corner grid.Point) term {
	dx, dy := int64(e.high.X)-int64(e.low.X), int64(e.high.Y)-int64(e.low.Y)
	// The products may wrap, but their difference is small because the edge is near.
	atMiddle := dy*(int64(corner.X)+middle-int64(e.low.X)) - dx*(int64(corner.Y)+middle-int64(e.low.Y))
	scale := math.MaxInt16 / float64(max(dx, -dx, dy, 1))
	offset := math.Floor(-scale*float64(atMiddle)/(1<<16)-2.5) + 1
	return term{
		a:      int16(math.Round(scale * float64(dy))),
		b:      int16(math.Round(-scale * float64(dx))),
		offset: int16(max(math.MinInt16, min(offset, math.MaxInt16))),
		edge:   index,
	}
}

func (t *term) rough(x, y uint16) int32 {
	return int32(t.a)*(int32(x)-middle)>>16 + int32(t.b)*(int32(y)-middle)>>16 - int32(t.offset)
}

func (c Clip) terms() []term { return c.cover.terms[c.cover.starts[c.index]:c.cover.starts[c.index+1]] }

func (c Clip) corner() grid.Point { return c.cover.grid.Bounds(c.cover.border[c.index]).Min }

// Contains reports whether a point is in the area.
func (c Clip) Contains(x, y uint16) bool {
	corner := c.corner()
	p := grid.Point{X: corner.X + int32(x), Y: corner.Y + int32(y)}
	odd := false
	for _, t := range c.terms() {
		east := true
		if t.edge != noEdge {
			e := c.cover.edges[t.edge]
			side := turn(e.low, e.high, p)
			if side == 0 && e.spans(p) {
				return true
			}
			east = side < 0
		}
		odd = odd != (east && t.foot <= y && y <= t.head)
		if t.closing != 0 {
			if odd != (t.closing == endOfInvertedPart) {
				return true
			}
			odd = false
		}
	}
	return false
}

// batch is the number of points that are tested together.
const batch = 32

// Overrun is how many more places than there are readings Select needs to write in.
const Overrun = batch

// Select finds the readings, given as three columns, that are in the area. It counts those that
// are stopped, and copies the speeds of the others to the start of room, keeping their order.
func (c Clip) Select(room, speeds []reading.Speed, x, y []uint16) (moving, stopped int) {
	return c.selectFast(room[:len(speeds)+Overrun], speeds, x[:len(speeds)], y[:len(speeds)])
}

func (c Clip) selectPortable(room, speeds []reading.Speed, x, y []uint16) (moving, stopped int) {
	terms := c.terms()
	for i := 0; i < len(speeds); i += batch {
		end := min(i+batch, len(speeds))
		inside, doubtful := testBatch(terms, x[i:end], y[i:end])
		m, s := c.settle(inside, doubtful, room[moving:], speeds[i:], x[i:], y[i:])
		moving, stopped = moving+m, stopped+s
	}
	return moving, stopped
}

// testBatch returns a bit for each point that is roughly inside, and one for each that is too near a line to tell.
func testBatch(terms []term, xs, ys []uint16) (inside, doubtful uint32) {
	var odd uint32
	for _, t := range terms {
		var flips, near uint32
		for i := len(xs) - 1; i >= 0; i-- {
			d, y := t.rough(xs[i], ys[i]), int32(ys[i])
			flips = flips<<1 | uint32(^((d-doubtWidth)|(y-int32(t.foot))|(int32(t.head)-y)))>>31
			near = near<<1 | uint32(^d&(d-doubtWidth))>>31
		}
		odd, doubtful = odd^flips, doubtful|near
		switch t.closing {
		case endOfPart:
			inside, odd = inside|odd, 0
		case endOfInvertedPart:
			inside, odd = inside|^odd, 0
		}
	}
	return inside & uint32(1<<len(xs)-1), doubtful
}

// settle does Select's work for one batch, given the result of the rough test.
func (c Clip) settle(inside, doubtful uint32, room, speeds []reading.Speed, x, y []uint16) (moving, stopped int) {
	for inside &^= doubtful; doubtful != 0; doubtful &= doubtful - 1 {
		if i := bits.TrailingZeros32(doubtful); c.Contains(x[i], y[i]) {
			inside |= 1 << i
		}
	}
	total := bits.OnesCount32(inside)
	for ; inside != 0; inside &= inside - 1 {
		speed := speeds[bits.TrailingZeros32(inside)]
		room[moving] = speed
		moving += int(min(speed, 1))
	}
	return moving, total - moving
}

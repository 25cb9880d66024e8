// Package area checks a query's area, and finds exactly which points of a grid are in it.
//
// An area is never snapped to cells. A point is in a part when it lies on one of the part's
// edges, or when an odd number of them pass to its left; it is in the area when it is in any
// part. Vertices and readings are integers, so every such test has one exact result.
//
// A Cover sorts a grid's cells into those that are wholly inside, wholly outside, and on the
// border. Each border cell gets a Clip: the few edges that pass through it, with all that
// the others contribute folded into a constant. So the cost of a reading does not grow with the
// number of vertices, and most readings, being in inner cells, are never looked at. A cell that
// many edges pass through gets an index, in which a point costs a few binary searches unless the edges cross.
//
// The package also uses these words:
//
//   - A part is one polygon with its holes. The test above is the even-odd rule, and a point's parity is whether its count of edges is
//     odd.
//   - A corridor is the area around some lines, such as a road. Its course says which headings run along it at each point (course.go).
//   - A Selection tests many readings against clips at once, with vector instructions where there are any.
package area

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// An Area is parts, then rings (the outline first, holes after), then vertices, without the closing one.
type Area = [][][]grid.Point

// MaxVertices bounds the vertices of all of an area's rings together.
const MaxVertices = 100_000

// Digest is a short hash of an area's rounded vertices.
func Digest(a Area) string {
	sum := Sum(a)
	return hex.EncodeToString(sum[:8])
}

// Sum is a hash of an area's rounded vertices that is long enough to stand for them.
func Sum(a Area) [sha256.Size]byte {
	le := binary.LittleEndian
	b := make([]byte, 0, 1024)
	for _, part := range a {
		b = le.AppendUint32(b, uint32(len(part)))
		for _, ring := range part {
			b = le.AppendUint32(b, uint32(len(ring)))
			for _, p := range ring {
				b = le.AppendUint32(le.AppendUint32(b, uint32(p.X)), uint32(p.Y))
			}
		}
	}
	return sha256.Sum256(b)
}

// Size is about the memory that an area takes.
func Size(a Area) int {
	size := sizeOf(a)
	for _, part := range a {
		size += sizeOf(part)
		for _, ring := range part {
			size += sizeOf(ring)
		}
	}
	return size
}

// Bounds is the bounding box of an area.
func Bounds(a Area) grid.Box {
	box := emptyBox
	for _, part := range a {
		for _, ring := range part {
			box = union(box, boundsOf(ring...))
		}
	}
	return box
}

// Near reports whether the bounds of any of an area's parts touch a box. If not, the area has no point in the box.
func Near(a Area, box grid.Box) bool {
	return slices.ContainsFunc(a, func(part [][]grid.Point) bool { return overlap(Bounds(Area{part}), box) })
}

// emptyBox is the box that holds no point.
var emptyBox = grid.Box{Min: grid.Point{X: math.MaxInt32, Y: math.MaxInt32}, Max: grid.Point{X: math.MinInt32, Y: math.MinInt32}}

func boundsOf(points ...grid.Point) grid.Box {
	box := emptyBox
	for _, p := range points {
		box = union(box, grid.Box{Min: p, Max: p})
	}
	return box
}

func union(a, b grid.Box) grid.Box {
	return grid.Box{
		Min: grid.Point{X: min(a.Min.X, b.Min.X), Y: min(a.Min.Y, b.Min.Y)},
		Max: grid.Point{X: max(a.Max.X, b.Max.X), Y: max(a.Max.Y, b.Max.Y)},
	}
}

func overlap(a, b grid.Box) bool {
	return a.Min.X <= b.Max.X && b.Min.X <= a.Max.X && a.Min.Y <= b.Max.Y && b.Min.Y <= a.Max.Y
}

// orientation is 1 when r is to the left of the line from p to q, -1 when to the right, and 0 when on it.
// On the globe each product fits in 63 bits, but their difference may not.
func orientation(p, q, r grid.Point) int {
	a := (int64(q.X) - int64(p.X)) * (int64(r.Y) - int64(p.Y))
	b := (int64(q.Y) - int64(p.Y)) * (int64(r.X) - int64(p.X))
	switch {
	case a > b:
		return 1
	case a < b:
		return -1
	}
	return 0
}

// An edge has its southern end first.
type edge struct{ low, high grid.Point }

func edgeOf(p, q grid.Point) edge {
	if p.Y > q.Y {
		return edge{q, p}
	}
	return edge{p, q}
}

// touches reports whether the edge has a point in a box.
func (e edge) touches(b grid.Box) bool {
	if !b.Overlaps(grid.Box{Min: grid.Point{X: min(e.low.X, e.high.X), Y: e.low.Y}, Max: grid.Point{X: max(e.low.X, e.high.X), Y: e.high.Y}}) {
		return false
	}
	sides := 0
	for _, corner := range [...]grid.Point{b.Min, {X: b.Min.X, Y: b.Max.Y}, b.Max, {X: b.Max.X, Y: b.Min.Y}} {
		sides += orientation(e.low, e.high, corner)
	}
	return sides != 4 && sides != -4
}

// spans reports whether p is in the edge's box, and so on the edge if it is on the edge's line.
func (e edge) spans(p grid.Point) bool {
	return e.low.Y <= p.Y && p.Y <= e.high.Y && min(e.low.X, e.high.X) <= p.X && p.X <= max(e.low.X, e.high.X)
}

package area

import (
	"errors"
	"fmt"

	"github.com/gridline/gridline/internal/model/grid"
)

// This file checks that a polygon's rings make sense: that none crosses itself or another, and that each hole lies in the outline. It
// finds crossings with a tree of bounding boxes over the edges.

// A workLeft counts down the tests that checking one area may take. Real boundaries need a few for each vertex, but a
// hostile shape can have every edge near every other.
type workLeft int

const maxWork = 200_000_000

var errTooComplex = errors.New("it is too complex to check: use fewer vertices or holes")

// checkPart refuses rings that cross, and holes that are outside the outline or inside another
// hole. A vertex that is within slack units of an edge is on neither side of it.
func checkPart(rings [][]grid.Point, slack float64, e *workLeft) error {
	if err := newLinkTree(rings, slack, e).check(); err != nil {
		return err
	}
	boxes := make([]grid.Box, len(rings))
	for i, ring := range rings {
		boxes[i] = boundsOf(ring...)
	}
	for i := 1; i < len(rings); i++ {
		if side(rings[i], rings[0], slack, e) < 0 {
			return fmt.Errorf("%s is outside the outline", ringName(i))
		}
		for j := 1; j < len(rings) && *e > 0; j++ {
			if j != i && union(boxes[i], boxes[j]) == boxes[j] && side(rings[i], rings[j], slack, e) > 0 {
				return fmt.Errorf("%s is inside %s", ringName(i), ringName(j))
			}
		}
		*e -= workLeft(len(rings))
		if *e <= 0 {
			return errTooComplex
		}
	}
	return nil
}

// side returns 1 if a ring is inside another ring that it does not cross, -1 if it is outside, and 0 if all its vertices are on the other ring.
func side(ring, other []grid.Point, slack float64, e *workLeft) int {
	for _, p := range ring {
		*e -= workLeft(len(other))
		if *e <= 0 {
			break
		}
		if s := locate(p, other, slack); s != 0 {
			return s
		}
	}
	return 0
}

// locate is 1 when p is inside a ring, -1 when outside, and 0 when on it.
func locate(p grid.Point, ring []grid.Point, slack float64) int {
	result, previous := -1, ring[len(ring)-1]
	for _, vertex := range ring {
		e := edgeOf(previous, vertex)
		previous = vertex
		if e.within(slack, p) {
			return 0
		} else if p.Y < e.low.Y || p.Y > e.high.Y {
			continue
		}
		if t := orientation(e.low, e.high, p); t == 0 && e.spans(p) {
			return 0
		} else if t < 0 && p.Y < e.high.Y {
			result = -result
		}
	}
	return result
}

// within reports whether a point is nearer to the edge than the given units.
func (e edge) within(units float64, p grid.Point) bool {
	return float64(p.Y) > float64(e.low.Y)-units && float64(p.Y) < float64(e.high.Y)+units && (&segment{from: e.low, to: e.high}).distance(p, 1) < units
}

// A link is the edge of a ring that goes from one vertex to the next, with the vertex that comes before the edge.
type link struct {
	before, from, to grid.Point
	ring             int
}

// A linkTree is a tree of bounding boxes over a part's links. Consecutive links lie near each other, so halving the
// list makes a good tree. Node i has the children 2i and 2i+1.
type linkTree struct {
	links    []link
	boxes    []grid.Box
	leaves   int // the node of the first link
	slack    float64
	workLeft *workLeft
}

func newLinkTree(rings [][]grid.Point, slack float64, e *workLeft) *linkTree {
	c := &linkTree{leaves: 1, slack: slack, workLeft: e}
	for r, ring := range rings {
		for i, p := range ring {
			c.links = append(c.links, link{ring[(i+len(ring)-1)%len(ring)], p, ring[(i+1)%len(ring)], r})
		}
	}
	for c.leaves < len(c.links) {
		c.leaves *= 2
	}
	c.boxes = make([]grid.Box, 2*c.leaves)
	for i := len(c.boxes) - 1; i > 0; i-- {
		switch l := i - c.leaves; {
		case l >= len(c.links):
			c.boxes[i] = emptyBox
		case l >= 0:
			c.boxes[i] = boundsOf(c.links[l].from, c.links[l].to)
		default:
			c.boxes[i] = union(c.boxes[2*i], c.boxes[2*i+1])
		}
	}
	return c
}

func (c *linkTree) check() error {
	for i := 1; i < c.leaves; i++ {
		if err := c.compare(2*i, 2*i+1); err != nil {
			return err
		}
	}
	return nil
}

// compare looks for a crossing between the links under two nodes of equal depth.
func (c *linkTree) compare(i, j int) error {
	*c.workLeft--
	if *c.workLeft <= 0 {
		return errTooComplex
	}
	if !overlap(c.boxes[i], c.boxes[j]) {
		return nil
	}
	if i >= c.leaves {
		return crossing(&c.links[i-c.leaves], &c.links[j-c.leaves], c.slack)
	}
	for k := range 4 {
		if err := c.compare(2*i+k/2, 2*j+k%2); err != nil {
			return err
		}
	}
	return nil
}

func crossing(a, b *link, slack float64) error {
	through := orientation(a.from, a.to, b.from)*orientation(a.from, a.to, b.to) < 0 && orientation(b.from, b.to, a.from)*orientation(b.from, b.to, a.to) < 0
	if !through && !a.startsAcross(b) && !b.startsAcross(a) {
		return nil
	}
	if e, f := edgeOf(a.from, a.to), edgeOf(b.from, b.to); e.within(slack, b.from) || e.within(slack, b.to) || f.within(slack, a.from) || f.within(slack, a.to) {
		return nil
	}
	what := "crosses " + ringName(a.ring)
	if a.ring == b.ring {
		what = "is self-crossing"
	}
	return fmt.Errorf("%s %s: the edge %v intersects the edge %v", ringName(b.ring), what, b, a)
}

// startsAcross reports whether l's first vertex is on the other link, and l's ring changes sides there.
func (l *link) startsAcross(other *link) bool {
	at, before := l.from, other.from
	if at == other.to || orientation(other.from, other.to, at) != 0 || !edgeOf(other.from, other.to).spans(at) {
		return false
	}
	if at == other.from {
		before = other.before
	}
	return sideOfCorner(before, at, other.to, l.before)*sideOfCorner(before, at, other.to, l.to) < 0
}

// sideOfCorner is 1 when r is to the left of the path p, corner, q; -1 when to the right; and 0 when on it or unclear.
func sideOfCorner(p, corner, q, r grid.Point) int {
	in, out := orientation(p, corner, r), orientation(corner, q, r)
	switch bend := orientation(p, corner, q); {
	case bend > 0:
		return min(in, out)
	case bend < 0:
		return max(in, out)
	case in == out:
		return in
	}
	return 0
}

func (l *link) String() string {
	x0, y0 := l.from.Degrees()
	x1, y1 := l.to.Degrees()
	return fmt.Sprintf("from [%v, %v] to [%v, %v]", x0, y0, x1, y1)
}

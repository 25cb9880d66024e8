package area

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Course tells which headings count as travelling along a corridor, or against it, at each of its points: the
// headings within 45 degrees of the nearest segment's bearing, or of its reverse. It is immutable.
type Course struct {
	cover    *Cover
	segments []segment
	bends    []Bend   // in order of cell
	near     []uint16 // the lists of all the bends
}

// A Bend is the part of a course that lies in one cell.
type Bend struct {
	Cell grid.Cell

	// Maybe is the headings that count at some point of the cell, and Sure the headings that
	// count at every point. Sure is the zero value if no heading does.
	Maybe, Sure reading.Headings

	clip        int32  // its index in the cover, or -1 if the cell is wholly inside
	first, last uint32 // near[first:last] are the segments that may be nearest to some point of the cell, in order; none if it is straight
}

// Straight reports whether the same headings count everywhere in the cell.
func (b *Bend) Straight() bool { return b.Maybe == b.Sure }

type segment struct {
	from, to grid.Point
	headings reading.Headings
}

func segmentsOf(lines Lines, against bool) (segments []segment) {
	const tolerance = 45 + 1e-9 // so that rounding cannot take a whole degree from a segment that runs due east
	for _, line := range lines {
		for i, to := range line[1:] {
			from := line[i]
			east := (float64(to.X) - float64(from.X)) * lonScale((float64(from.Y)+float64(to.Y))/2)
			bearing := math.Atan2(east, float64(to.Y)-float64(from.Y)) * 180 / math.Pi
			if against {
				bearing += 180
			}
			segments = append(segments, segment{from, to, reading.HeadingsOf(int(math.Ceil(bearing-tolerance)), int(math.Floor(bearing+tolerance)))})
		}
	}
	return segments
}

// lonScale is the length of a unit of longitude, in units of latitude.
func lonScale(y float64) float64 { return math.Cos(y * (math.Pi / 180 / grid.UnitsPerDegree)) }

// distance is from a point to the segment, in units of latitude.
func (s *segment) distance(p grid.Point, lonScale float64) float64 {
	x, y := (float64(p.X)-float64(s.from.X))*lonScale, float64(p.Y)-float64(s.from.Y)
	dx, dy := (float64(s.to.X)-float64(s.from.X))*lonScale, float64(s.to.Y)-float64(s.from.Y)
	along := max(0, min((x*dx+y*dy)/(dx*dx+dy*dy), 1))
	x, y = x-along*dx, y-along*dy
	return math.Sqrt(x*x + y*y)
}

// CommonHeadings returns the headings along or against some lines, if they are the same for all their segments.
func CommonHeadings(lines Lines, against bool) (_ reading.Headings, ok bool) {
	segments := segmentsOf(lines, against)
	return segments[0].headings, !slices.ContainsFunc(segments, func(s segment) bool { return s.headings != segments[0].headings })
}

// NewCourse returns the course of the corridor that has these lines and this cover, or nil if there are no lines.
func NewCourse(cover *Cover, lines Lines, against bool) *Course {
	if len(lines) == 0 {
		return nil
	}
	c := &Course{cover: cover, segments: segmentsOf(lines, against)}
	for _, span := range cover.spans {
		for cell := span.First; cell <= span.Last; cell++ {
			b := Bend{Cell: cell, clip: -1, first: uint32(len(c.near))}
			if clip, clipped := cover.ClipOf(cell); clipped {
				b.clip = clip.index
			}
			c.near = appendNear(c.near, c.segments, cover.grid.Bounds(cell))
			b.Maybe, b.Sure = c.ranges(c.near[b.first:])
			if b.Straight() {
				c.near = c.near[:b.first]
			}
			b.last = uint32(len(c.near))
			c.bends = append(c.bends, b)
		}
	}
	c.segments, c.bends, c.near = slices.Clone(c.segments), slices.Clone(c.bends), slices.Clone(c.near)
	return c
}

// ranges returns a range that contains the headings of all the given segments, and a
// range that each segment's headings contain, if it finds such a range.
func (c *Course) ranges(near []uint16) (maybe, sure reading.Headings) {
	// Each range is moved by whole turns, so that it begins within half a turn of the first one.
	origin, _ := c.segments[near[0]].headings.First.Degrees()
	var firsts, lasts []int
	for _, i := range near {
		h := c.segments[i].headings
		first := origin + (int(h.First)-1-origin+540)%360 - 180
		firsts, lasts = append(firsts, first), append(lasts, first+(int(h.Last)-int(h.First)+360)%360)
	}
	maybe = reading.HeadingsOf(slices.Min(firsts), min(slices.Max(lasts), slices.Min(firsts)+359))
	if slices.Max(firsts) <= slices.Min(lasts) {
		sure = reading.HeadingsOf(slices.Max(firsts), slices.Min(lasts))
	}
	return maybe, sure
}

// appendNear appends the indexes of the segments that may be nearest to some point of a box.
//
// Moving from the box's middle to any of its points changes no distance by more than half a diagonal. Each point also has
// its own scale of longitude, which changes every distance by at most the ratio of the scales.
func appendNear(near []uint16, segments []segment, box grid.Box) []uint16 {
	width, height := float64(box.Max.X)-float64(box.Min.X)+2, float64(box.Max.Y)-float64(box.Min.Y)+2
	middle := grid.Point{X: box.Min.X + (box.Max.X-box.Min.X)/2, Y: box.Min.Y + (box.Max.Y-box.Min.Y)/2}
	scale := lonScale(float64(middle.Y))
	ratio := lonScale(max(math.Abs(float64(middle.Y))-height, 0)) / max(lonScale(math.Abs(float64(middle.Y))+height), 1e-12)
	least := math.Inf(1)
	for i := range segments {
		least = min(least, segments[i].distance(middle, scale))
	}
	reach := math.Hypot(width*scale, height) / 2
	limit := (least+reach)*ratio + reach
	for i := range segments {
		if segments[i].distance(middle, scale) <= limit {
			near = append(near, uint16(i))
		}
	}
	return near
}

// TrimLines returns those segments of some lines that may be nearest to a point of a box, each as a line of its own.
func TrimLines(lines Lines, box grid.Box) (trimmed Lines) {
	segments := segmentsOf(lines, false)
	for _, i := range appendNear(nil, segments, box) {
		trimmed = append(trimmed, []grid.Point{segments[i].from, segments[i].to})
	}
	return trimmed
}

// Steps is the work of telling the headings at one point, in the steps of a timebox.Box.
func (b *Bend) Steps() int { return batch * int(b.last-b.first) }

// Bends returns, in order, one for each cell that the corridor touches. The caller must not change them.
func (c *Course) Bends() []Bend { return c.bends }

// In returns the bend of a cell, or nil if the corridor does not touch it.
func (c *Course) In(cell grid.Cell) *Bend {
	if i, found := slices.BinarySearchFunc(c.bends, cell, func(b Bend, cell grid.Cell) int { return cmp.Compare(b.Cell, cell) }); found {
		return &c.bends[i]
	}
	return nil
}

// Clip returns the clip of a bend's cell.
func (c *Course) Clip(b *Bend) Clip {
	if b.clip < 0 {
		return Everywhere
	}
	return c.cover.Clip(int(b.clip))
}

// Headings returns the headings that count at a point of a bend that is not straight. The point is given as offsets from the cell's corner.
func (c *Course) Headings(b *Bend, x, y uint16) (headings reading.Headings) {
	const tie = 1e-6 // about 10 nm, and far more than any rounding: of two segments that are equally near, the earlier wins
	corner := c.cover.grid.Bounds(b.Cell).Min
	p := grid.Point{X: corner.X + int32(x), Y: corner.Y + int32(y)}
	scale, least := lonScale(float64(p.Y)), math.Inf(1)
	for _, i := range c.near[b.first:b.last] {
		s := &c.segments[i]
		if d := s.distance(p, scale); d < least-tie {
			least, headings = d, s.headings
		}
	}
	return headings
}

// Size is about the memory that the course takes.
func (c *Course) Size() int {
	if c == nil {
		return 0
	}
	return int(unsafe.Sizeof(*c)) + sizeOf(c.segments) + sizeOf(c.bends) + sizeOf(c.near)
}

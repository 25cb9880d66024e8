package area

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
)

// A Course tells which headings count as travelling along a corridor, or against it, at each of its points: those within
// 45 degrees of the nearest segment's bearing, or of its reverse. It is immutable.
type Course struct {
	grid     *grid.Grid
	segments []segment

	cells  []grid.Cell // that the corridor touches, in order
	starts []uint32    // cells[i] has near[starts[i]:starts[i+1]]
	near   []uint16    // the segments that may be nearest to some point of a cell, in order; just one if they all agree
}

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
	c := &Course{grid: cover.grid, segments: segmentsOf(lines, against), starts: []uint32{0}}
	for _, span := range cover.spans {
		for cell := span.First; cell <= span.Last; cell++ {
			first := len(c.near)
			c.near = appendNear(c.near, c.segments, c.grid.Bounds(cell))
			headings := c.segments[c.near[first]].headings
			if !slices.ContainsFunc(c.near[first:], func(i uint16) bool { return c.segments[i].headings != headings }) {
				c.near = c.near[:first+1]
			}
			c.cells = append(c.cells, cell)
			c.starts = append(c.starts, uint32(len(c.near)))
		}
	}
	return c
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

// Cells returns, in order, the cells that the corridor touches. The caller must not change them.
func (c *Course) Cells() []grid.Cell { return c.cells }

// A Bend is the part of a course that lies in one cell.
type Bend struct {
	course *Course
	corner grid.Point
	near   []uint16
}

// In returns the part of the course in a cell that the corridor touches. If all of it asks for the same headings, it
// returns those instead, and a Bend for which Straight is true.
func (c *Course) In(cell grid.Cell) (Bend, reading.Headings) {
	i, _ := slices.BinarySearch(c.cells, cell)
	near := c.near[c.starts[i]:c.starts[i+1]]
	if len(near) == 1 {
		return Bend{}, c.segments[near[0]].headings
	}
	return Bend{c, c.grid.Bounds(cell).Min, near}, reading.Headings{}
}

// Straight reports whether the bend leaves no reading out.
func (b *Bend) Straight() bool { return b.course == nil }

// Steps is the work of telling the headings at one point, in the steps of a timebox.Box.
func (b *Bend) Steps() int { return batch * len(b.near) }

// Headings returns those that count at a point, given as offsets from the cell's corner. The bend must not be straight.
func (b *Bend) Headings(x, y uint16) (headings reading.Headings) {
	const tie = 1e-6 // about 10 nm, and far more than any rounding: of two segments that are equally near, the earlier wins
	p := grid.Point{X: b.corner.X + int32(x), Y: b.corner.Y + int32(y)}
	scale, least := lonScale(float64(p.Y)), math.Inf(1)
	for _, i := range b.near {
		s := &b.course.segments[i]
		if d := s.distance(p, scale); d < least-tie {
			least, headings = d, s.headings
		}
	}
	return headings
}

// Keeps reports whether a reading at a point heads the right way. The bend must not be straight.
func (b *Bend) Keeps(x, y uint16, h reading.Heading) bool {
	agree := 0
	for _, i := range b.near {
		if b.course.segments[i].headings.Has(h) {
			agree++
		}
	}
	// Most readings go clearly one way or the other, and then it does not matter which segment is nearest.
	return agree == len(b.near) || agree > 0 && b.Headings(x, y).Has(h)
}

// Size is about the memory that the course takes.
func (c *Course) Size() int {
	if c == nil {
		return 0
	}
	return 20*cap(c.segments) + 4*cap(c.cells) + 4*cap(c.starts) + 2*cap(c.near)
}

package streets

import (
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// A Point is a longitude and a latitude, in degrees.
type Point = [2]float64

// A Line is two or more points. Its segments are short enough for the earth to be flat along each.
type Line []Point

// offset is how many metres east and north of a the point b is.
func offset(a, b Point) (east, north float64) {
	return (b[0] - a[0]) * grid.MetresPerDegree * math.Cos(a[1]*math.Pi/180), (b[1] - a[1]) * grid.MetresPerDegree
}

// Distance is in metres.
func Distance(a, b Point) float64 { return math.Hypot(offset(a, b)) }

// Bearing is the direction from a to b, from 0 to 360 degrees clockwise from north.
func Bearing(a, b Point) float64 { return math.Mod(math.Atan2(offset(a, b))*180/math.Pi+360, 360) }

// CrossingM is how far apart two streets may end and still be said to meet, if other roads join them, as a roundabout does.
const CrossingM = 60

// Turn is the angle between two bearings, from 0 to 180 degrees.
func Turn(from, to float64) float64 { return math.Abs(math.Remainder(to-from, 360)) }

// Between is the point a share of the way from a to b, rounded as a saved position is.
func Between(a, b Point, share float64) (p Point) {
	for i := range p {
		p[i] = math.Round((a[i]+share*(b[i]-a[i]))*grid.UnitsPerDegree) / grid.UnitsPerDegree
	}
	return p
}

// Nearest returns how far along the segment from a to b its nearest point to p is, from 0 to 1, and the metres from there to p.
func Nearest(a, b, p Point) (share, metres float64) {
	bx, by := offset(a, b)
	px, py := offset(a, p)
	if a != b {
		share = min(max((px*bx+py*by)/(bx*bx+by*by), 0), 1)
	}
	return share, math.Hypot(px-share*bx, py-share*by)
}

// End is the line's last point.
func (l Line) End() Point { return l[len(l)-1] }

// Length is in metres.
func (l Line) Length() (metres float64) {
	for i := 1; i < len(l); i++ {
		metres += Distance(l[i-1], l[i])
	}
	return metres
}

// Reversed returns a copy that runs the other way.
func (l Line) Reversed() Line {
	reversed := slices.Clone(l)
	slices.Reverse(reversed)
	return reversed
}

// Bounds is the smallest box around the line.
func (l Line) Bounds() grid.Box {
	var box grid.Box
	for i, p := range l {
		at, _ := grid.PointAt(p[0], p[1])
		if i == 0 {
			box = grid.Box{Min: at, Max: at}
		}
		box = box.Union(grid.Box{Min: at, Max: at})
	}
	return box
}

// At returns the point at a distance along the line, and the index of the vertex that ends its segment.
func (l Line) At(metres float64) (p Point, next int) {
	for next = 1; next < len(l); next++ {
		length := Distance(l[next-1], l[next])
		if metres < length {
			return Between(l[next-1], l[next], metres/length), next
		}
		metres -= length
	}
	return l.End(), len(l) - 1
}

// Cut returns the part of the line between two distances along it.
func (l Line) Cut(from, to float64) Line {
	start, first := l.At(from)
	end, last := l.At(to)
	return slices.Compact(slices.Concat(Line{start}, l[first:last], Line{end}))
}

// Simplified leaves out the vertices that move the line by less than a metre, by the Douglas-Peucker algorithm.
// Each segment of a corridor is work for the mergers.
func (l Line) Simplified() Line { return l.simplified(0) }

func (l Line) simplified(depth int) Line {
	const deepest = 64 // A line that goes round in laps loses one vertex at each depth, which takes quadratic time.
	farthest, most := 0, 1.0
	for i := 1; i < len(l)-1; i++ {
		if _, metres := Nearest(l[0], l.End(), l[i]); metres > most {
			farthest, most = i, metres
		}
	}
	if farthest == 0 {
		return Line{l[0], l.End()}
	}
	if depth > deepest {
		farthest = len(l) / 2
	}
	return append(l[:farthest+1].simplified(depth+1), l[farthest:].simplified(depth + 1)[1:]...)
}

// DistanceTo is the metres from the line to a point.
func (l Line) DistanceTo(p Point) float64 {
	least := math.Inf(1)
	for i, to := range l[1:] {
		_, metres := Nearest(l[i], to, p)
		least = min(least, metres)
	}
	return least
}

// Follows reports whether two lines are the same way, but for the few metres by which two drawings of it differ.
func (l Line) Follows(other Line) bool {
	const tolerance = 10 // metres
	keepsTo := func(a, b Line) bool {
		for at := range a.samples(2 * tolerance) {
			if b.DistanceTo(at.point) > tolerance {
				return false
			}
		}
		return true
	}
	return slices.Equal(l, other) ||
		Distance(l[0], other[0]) <= 2*tolerance && Distance(l.End(), other.End()) <= 2*tolerance && math.Abs(l.Length()-other.Length()) <= 2*tolerance+l.Length()/10 &&
			keepsTo(l, other) && keepsTo(other, l)
}

// Legs cuts a line where it begins to come back within some metres of itself, and does so for more than those metres.
// A corridor's direction is that of its nearest segment, so one corridor would count only one of the two ways.
func (l Line) Legs(metres float64) (legs []Line) {
	const back = 135                     // degrees
	first, turned, retraced := 0, 0, 0.0 // the vertices at which this leg began and began to come back, and for how many metres it has
	for i := 1; i < len(l)-1; i++ {
		var near, all float64
		for at := range l[i : i+2].samples(sampleStep) {
			all++
			for j := first; j < i; j++ {
				if _, d := Nearest(l[j], l[j+1], at.point); d < metres && Turn(at.bearing, Bearing(l[j], l[j+1])) > back {
					near++
					break
				}
			}
		}
		if near == 0 {
			retraced = 0
			continue
		} else if retraced == 0 {
			turned = i
		}
		retraced += Distance(l[i], l[i+1]) * near / all
		if retraced > metres {
			legs, first, retraced = append(legs, l[first:turned+1]), turned, 0
		}
	}
	return append(legs, l[first:])
}

// Compass is "northbound", "eastbound", "southbound" or "westbound", by where the line ends.
func (l Line) Compass() string {
	east, north := l.End()[0]-l[0][0], l.End()[1]-l[0][1]
	east *= math.Cos((l[0][1] + l.End()[1]) / 2 * math.Pi / 180) // the same for both directions, so that they always differ
	switch {
	case north >= math.Abs(east):
		return "northbound"
	case -north >= math.Abs(east):
		return "southbound"
	case east > 0:
		return "eastbound"
	}
	return "westbound"
}

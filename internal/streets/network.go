package streets

import (
	"iter"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
)

// A Network finds the streets that are near a point. It is safe for concurrent use.
type Network struct {
	streets []api.Street
	byID    map[string]*api.Street
	squares map[[2]int32][]segment
}

// A segment is the part of a street from one vertex to the next.
type segment struct {
	street, from int32
	bearing      float32
}

const (
	squareDegrees = 0.001
	indexStep     = 20 // metres between the points of a segment by which it is filed
)

func squareOf(p Point) [2]int32 {
	return [2]int32{int32(math.Floor(p[0] / squareDegrees)), int32(math.Floor(p[1] / squareDegrees))}
}

// NewNetwork indexes some streets, which must not change afterwards.
func NewNetwork(streets []api.Street) *Network {
	n := &Network{streets, map[string]*api.Street{}, map[[2]int32][]segment{}}
	for i, s := range streets {
		n.byID[s.ID] = &streets[i]
		for at := range Line(s.Geometry.Coordinates).samples(indexStep) {
			square, filed := squareOf(at.point), segment{int32(i), int32(at.segment), float32(at.bearing)}
			if there := n.squares[square]; len(there) == 0 || there[len(there)-1] != filed {
				n.squares[square] = append(there, filed)
			}
		}
	}
	return n
}

// A spot is a point of a line, and the line's bearing there.
type spot struct {
	street  *api.Street // nil if the line is none of the streets
	segment int
	point   Point
	bearing float64
	ends    bool // it is the last of one of several lines
}

// samples yields both ends of each segment of a line, and points between them that are at most step metres apart.
func (l Line) samples(step float64) iter.Seq[spot] {
	return func(yield func(spot) bool) {
		for i, to := range l[1:] {
			steps, bearing := math.Ceil(Distance(l[i], to)/step), Bearing(l[i], to)
			for j := 0.0; j <= steps && steps > 0; j++ {
				if !yield(spot{segment: i, point: Between(l[i], to, j/steps), bearing: bearing}) {
					return
				}
			}
		}
	}
}

// nearest returns the nearest spot to p, within some metres, of the streets that `wanted` accepts at that spot.
func (n *Network) nearest(p Point, metres float64, wanted func(spot) bool) (found spot, distance float64) {
	for at, d := range n.within(p, metres) {
		if d < metres && wanted(at) {
			found, metres = at, d
		}
	}
	return found, metres
}

// within yields the nearest spot to p of each segment that is within some metres, and its distance. A segment may come twice.
func (n *Network) within(p Point, metres float64) iter.Seq2[spot, float64] {
	return func(yield func(spot, float64) bool) {
		lat := (metres + indexStep/2) / grid.MetresPerDegree
		lon := lat / max(math.Cos(p[1]*math.Pi/180), 0.01)
		first, last := squareOf(Point{p[0] - lon, p[1] - lat}), squareOf(Point{p[0] + lon, p[1] + lat})
		for x := first[0]; x <= last[0]; x++ {
			for y := first[1]; y <= last[1]; y++ {
				for _, s := range n.squares[[2]int32{x, y}] {
					street := &n.streets[s.street]
					a, b := street.Geometry.Coordinates[s.from], street.Geometry.Coordinates[s.from+1]
					if min(a[0], b[0]) > p[0]+lon || max(a[0], b[0]) < p[0]-lon || min(a[1], b[1]) > p[1]+lat || max(a[1], b[1]) < p[1]-lat {
						continue
					}
					share, d := Nearest(a, b, p)
					if d < metres && !yield(spot{street: street, point: Between(a, b, share), bearing: float64(s.bearing)}, d) {
						return
					}
				}
			}
		}
	}
}

// rank is 0 for a motorway, and greater for smaller roads.
func rank(kind string) int { return slices.Index(Kinds, kind) }

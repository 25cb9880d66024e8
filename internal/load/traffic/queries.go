package traffic

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
)

// A Query is a standing query about the traffic.
type Query struct {
	ID        string
	Name      string
	LimitMPS  float64
	Area      [][][]grid.Point // parts, rings (the outline first), vertices without the closing one
	Quantiles []float64
	Window    int // seconds
	Refresh   int // seconds
	Epsilon   float64
	Measures  api.Measures
	GraceMS   int // 0 for the first

	// A corridor is asked for by its centre line and width. Its Area is then only roughly its outline, or absent.
	Line   []grid.Point
	WidthM float64
}

// A Mix is the kind of queries to draw. The zero Mix is the default blend; each field that is set
// makes all queries alike in one respect, to show how cost depends on it.
type Mix struct {
	Cells   float64  `json:"area_cells,omitempty"`
	Window  int      `json:"window_s,omitempty"`
	Refresh int      `json:"refresh_s,omitempty"`
	Epsilon *float64 `json:"epsilon,omitempty"`
}

// Request is the query as it is sent to a cluster.
func (q Query) Request() api.Query {
	parts := make([][][][2]float64, len(q.Area))
	for i, part := range q.Area {
		for _, ring := range part {
			closed := make([][2]float64, len(ring)+1)
			for j := range closed {
				closed[j][0], closed[j][1] = ring[j%len(ring)].Degrees()
			}
			parts[i] = append(parts[i], closed)
		}
	}
	var area api.Geometry
	switch {
	case q.Line != nil:
		area = api.LineString(q.LineDegrees())
	case len(parts) > 1:
		area = api.MultiPolygon(parts...)
	default:
		area = api.Polygon(parts[0]...)
	}
	return api.Query{
		Name: q.Name, LimitMPS: q.LimitMPS, Area: area, WidthM: q.WidthM,
		Quantiles: q.Quantiles, WindowS: q.Window, RefreshS: q.Refresh, Epsilon: q.Epsilon, Measures: q.Measures, GraceMS: q.GraceMS,
	}
}

// LineDegrees returns a corridor's centre line as longitudes and latitudes.
func (q Query) LineDegrees() [][2]float64 {
	line := make([][2]float64, len(q.Line))
	for i, p := range q.Line {
		line[i][0], line[i][1] = p.Degrees()
	}
	return line
}

const (
	// cityCells is the size of the largest ordinary area. In a city of that size it is everything.
	cityCells = 20_000
	// Everywhere is how many of the first queries cover everything, in a region that is larger than a city.
	Everywhere = 10
)

// Query returns the nth of an endless sequence of queries, whose areas gather where traffic is.
func (m *Model) Query(n int, mix Mix) Query {
	id := fmt.Sprintf("q%d", n)
	random := newRandom(m.seed, id)
	q := m.parameters(id, n, mix, random)
	q.Area = m.points(m.areaOf(n, mix, m.busyPlace(random), random))
	return q
}

// StadiumQuery returns the nth of an endless sequence of queries about junctions and districts near the stadium.
func (m *Model) StadiumQuery(n int, mix Mix) Query {
	id := fmt.Sprintf("stadium%d", n)
	random := newRandom(m.seed, id)
	q := m.parameters(id, n, mix, random)
	at := m.stadium.at.plus(heading(between(random, 0, 2*math.Pi)).times(between(random, 0, 0.6) * m.plane.spacing))
	if mix.Cells == 0 && n%2 == 0 {
		q.Area = m.points(m.smallArea(at, random))
	} else {
		q.Area = m.points(district(at, cmp.Or(mix.Cells, logUniform(random, 30, 300))*m.cellArea(), random))
	}
	return q
}

// parameters draws everything about a query but its area.
func (m *Model) parameters(id string, n int, mix Mix, random *rand.Rand) Query {
	q := Query{
		ID:      id,
		Window:  []int{10, 60, 300, 900, 1 + random.IntN(600)}[m.class(n, math.Sqrt2, 15, 50, 15, 5, 15)],
		Refresh: []int{1, 2, 5, 10}[m.class(n, math.SqrtPi, 90, 3, 4, 3)],
		Epsilon: []float64{0.001, 0.005, 0.01, 0.05}[m.class(n, math.E, 10, 20, 50, 20)],
	}
	q.Window, q.Refresh = cmp.Or(mix.Window, q.Window), cmp.Or(mix.Refresh, q.Refresh)
	if mix.Epsilon != nil {
		q.Epsilon = *mix.Epsilon
	}
	common := []float64{0.05, 0.15, 0.25, 0.5, 0.75, 0.85, 0.9, 0.95, 0.99, 0.999}
	for _, i := range random.Perm(len(common))[:1+random.IntN(4)] {
		q.Quantiles = append(q.Quantiles, common[i])
	}
	slices.Sort(q.Quantiles)
	return q
}

// class puts the nth query in one of some classes, with the given percentages. Stepping by an
// irrational stride meets them closely even in a short run, so seeds differ little in cost.
func (m *Model) class(n int, stride float64, percentages ...float64) int {
	_, at := math.Modf(float64(mix(m.seed^math.Float64bits(stride))>>40)/(1<<24) + float64(n)*stride)
	for i, percent := range percentages {
		at -= percent / 100
		if at < 0 {
			return i
		}
	}
	return len(percentages) - 1
}

// areaOf draws the nth query's area around a place. In a small city, districts shrink to fit.
func (m *Model) areaOf(n int, mix Mix, at place, random *rand.Rand) shape {
	cells := float64(m.City.Grid.Cells())
	region := cells > 1.25*cityCells
	largestDistrict := min(1500, 0.3*cells)
	size := mix.Cells
	switch class := m.class(n, math.Phi, 40, 45, 13, 2); {
	case size > 0:
	case region && n < Everywhere, !region && class == 3:
		size = cells
	case class == 0:
		return m.smallArea(at, random)
	case class == 1:
		size = logUniform(random, min(50, largestDistrict/2), largestDistrict)
	case class == 2:
		size = logUniform(random, largestDistrict, min(8000, 0.8*cells))
	default:
		size = cityCells
	}
	if size >= cells {
		return everything(m.plane.size, random)
	}
	return district(at, size*m.cellArea(), random)
}

// smallArea is a junction or a thin corridor.
func (m *Model) smallArea(at place, random *rand.Rand) shape {
	side := math.Sqrt(m.cellArea())
	if random.IntN(2) == 0 || len(m.streets) == 0 {
		return junction(at, logUniform(random, 0.2, 16)*side*side, random)
	}
	length := logUniform(random, 2, 16) * side
	return corridor(m.streetThrough(at, length), between(random, 0.2, 0.5)*min(side, segmentLength*m.plane.spacing))
}

// streetThrough returns about length metres of the street that passes nearest a place.
func (m *Model) streetThrough(at place, length float64) []place {
	step := segmentLength * m.plane.spacing
	var line []place
	closest, least := 0, math.Inf(1)
	for _, s := range m.streets {
		for i := 0; i < len(s.line); i++ {
			d := math.Sqrt(s.line[i].minus(at).squared())
			if d < least {
				line = s.line
				closest = i
				least = d
			}
			// No vertex is two steps from the vertex before it, so the skipped vertices cannot be nearer.
			i += int((d - least) / (2 * step))
		}
	}
	half := max(1, int(length/step/2))
	return line[max(0, closest-half):min(len(line), closest+half+1)]
}

// busyPlace draws a place on a street, the more often the more traffic there is.
func (m *Model) busyPlace(random *rand.Rand) place {
	best, most := m.plane.size.times(0.5), uint32(0)
	for range 3 {
		if segments := m.stations[random.IntN(len(m.stations))].segments; len(segments) > 0 {
			if s := &segments[random.IntN(len(segments))]; s.positions > most {
				best = m.plane.placeOf(s.from)
				most = s.positions
			}
		}
	}
	return best
}

// cellArea is in square metres.
func (m *Model) cellArea() float64 {
	return float64(m.City.Grid.Width) / m.plane.units.x * float64(m.City.Grid.Height) / m.plane.units.y
}

func (m *Model) points(s shape) [][][]grid.Point {
	area := make([][][]grid.Point, len(s))
	for i, part := range s {
		for _, ring := range part {
			points := make([]grid.Point, len(ring))
			for j, at := range ring {
				points[j] = m.plane.pointOf(at)
			}
			area[i] = append(area[i], points)
		}
	}
	return area
}

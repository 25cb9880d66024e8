package area

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

const (
	minWidth, maxWidth = 0.1, 100_000 // metres

	// capSteps is the number of edges that stand for half a circle. They fall short of it by under 2% of its radius.
	capSteps = 8
)

// Corridor returns the points within half of widthMetres of a LineString.
//
// Each segment becomes a part of its own: a rectangle with a round end, which fills the outside
// of the next bend. Parts may overlap, so the line may bend as sharply and cross itself as often as it likes.
func Corridor(line [][]float64, widthMetres float64) (Area, error) {
	if !(widthMetres >= minWidth && widthMetres <= maxWidth) {
		return nil, fmt.Errorf("the width must be from %v to %v metres", minWidth, maxWidth)
	}
	points, err := roundLine(line)
	if err != nil {
		return nil, fmt.Errorf("the line %w", err)
	}
	if len(points) < 2 {
		return nil, errors.New("the line has too few vertices: it needs two that differ at 1e-7 degrees")
	}
	if most := MaxVertices/(capSteps+3) - 1; len(points) > most {
		return nil, fmt.Errorf("the line has more than %d vertices", most)
	}
	radius := widthMetres / 2 / grid.MetresPerDegree * grid.UnitsPerDegree
	a := make(Area, len(points)-1)
	for i := range a {
		ring := roundEnd(points[i], points[i+1], radius)
		if back := roundEnd(points[i+1], points[i], radius); i == 0 {
			ring = append(ring, back...)
		} else {
			ring = append(ring, back[0], back[capSteps])
		}
		a[i] = [][]grid.Point{slices.Compact(ring)}
	}
	return a, nil
}

// roundEnd returns, anticlockwise, half a circle around the end of a segment. The radius is in units of latitude.
func roundEnd(from, to grid.Point, radius float64) []grid.Point {
	const nearPole = 1e-3
	squeeze := max(grid.Box{Min: to, Max: to}.LonScale(), nearPole)
	heading := math.Atan2(float64(to.Y)-float64(from.Y), (float64(to.X)-float64(from.X))*squeeze)
	arc := make([]grid.Point, capSteps+1)
	for i := range arc {
		sin, cos := math.Sincos(heading + math.Pi*(float64(i)/capSteps-0.5))
		arc[i] = grid.Point{X: within(float64(to.X)+radius*cos/squeeze, 180), Y: within(float64(to.Y)+radius*sin, 90)}
	}
	return arc
}

func within(units, degrees float64) int32 {
	return int32(math.Round(max(-degrees*grid.UnitsPerDegree, min(units, degrees*grid.UnitsPerDegree))))
}

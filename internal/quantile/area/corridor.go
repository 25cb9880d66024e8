package area

import (
	"encoding/json"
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

// Lines are the centre lines of a corridor. Each has at least two vertices, and none repeats the one before.
type Lines = [][]grid.Point

// LinesFromGeoJSON checks a geometry of type LineString or MultiLineString, given its "coordinates" member as JSON.
func LinesFromGeoJSON(kind string, coordinates []byte) (Lines, error) {
	all := make([][][]ordinate, 1)
	switch {
	case kind == "LineString" && json.Unmarshal(coordinates, &all[0]) != nil:
		return nil, errors.New("the coordinates of a LineString are a list of [longitude, latitude]")
	case kind != "LineString" && (json.Unmarshal(coordinates, &all) != nil || len(all) == 0):
		return nil, errors.New("the coordinates of a MultiLineString are a list of lines, each a list of [longitude, latitude]")
	}
	return roundLines(all)
}

func roundLines[F ~float64](all [][][]F) (Lines, error) {
	lines := make(Lines, len(all))
	for i := range all {
		name := "the line"
		if len(all) > 1 {
			name = fmt.Sprintf("line %d", i)
		}
		var err error
		if lines[i], err = roundLine(all[i]); err != nil {
			return nil, fmt.Errorf("%s %w", name, err)
		}
		if len(lines[i]) < 2 {
			return nil, fmt.Errorf("%s has too few vertices: it needs two that differ at 1e-7 degrees", name)
		}
	}
	return lines, nil
}

// Around returns the points within half of widthMetres of some lines.
//
// Each segment becomes a part of its own: a rectangle with a round end, which fills the outside
// of the next bend. Parts may overlap, so a line may bend as sharply and cross itself as often as it likes.
func Around(lines Lines, widthMetres float64) (a Area, _ error) {
	if !(widthMetres >= minWidth && widthMetres <= maxWidth) {
		return nil, fmt.Errorf("the width must be from %v to %v metres", minWidth, maxWidth)
	}
	radius := widthMetres / 2 / grid.MetresPerDegree * grid.UnitsPerDegree
	vertices := 0
	for _, points := range lines {
		const most = MaxVertices/(capSteps+3) - 1
		vertices += len(points)
		if vertices > most {
			return nil, fmt.Errorf("the line has more than %d vertices", most)
		}
		for i := range len(points) - 1 {
			ring := roundEnd(points[i], points[i+1], radius)
			if back := roundEnd(points[i+1], points[i], radius); i == 0 {
				ring = append(ring, back...)
			} else {
				ring = append(ring, back[0], back[capSteps])
			}
			a = append(a, [][]grid.Point{slices.Compact(ring)})
		}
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

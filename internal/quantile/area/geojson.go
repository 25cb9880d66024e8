package area

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/grid"
)

// FromGeoJSON checks a geometry of type Polygon or MultiPolygon, given its "coordinates" member as JSON.
// The error says what is wrong and where, and is meant for the user.
func FromGeoJSON(kind string, coordinates []byte) (Area, error) {
	var parts [][][][]ordinate
	switch kind {
	case "Polygon":
		parts = make([][][][]ordinate, 1)
		if json.Unmarshal(coordinates, &parts[0]) != nil {
			return nil, errors.New("the coordinates of a Polygon must be a list of rings, each a list of [longitude, latitude]")
		}
	case "MultiPolygon":
		if json.Unmarshal(coordinates, &parts) != nil {
			return nil, errors.New("the coordinates of a MultiPolygon must be a list of polygons, each a list of rings of [longitude, latitude]")
		}
	default:
		return nil, fmt.Errorf("the type must be Polygon or MultiPolygon, not %q", kind)
	}
	return build(parts)
}

// An ordinate is a JSON number. Unlike a float64, it does not take null for 0.
type ordinate float64

func (o *ordinate) UnmarshalJSON(text []byte) error {
	*o = ordinate(math.NaN())
	return json.Unmarshal(text, (*float64)(o))
}

// build checks the coordinates of a MultiPolygon: parts, closed rings, positions, then longitude and latitude.
//
// It accepts what has one clear meaning: rings wound either way, repeated vertices, rings that
// touch themselves or each other, and parts that overlap.
func build[F ~float64](parts [][][][]F) (Area, error) {
	if len(parts) == 0 {
		return nil, errors.New("it has no polygon")
	}
	a := make(Area, len(parts))
	vertices, workLeft := 0, workLeft(maxWork)
	for i, part := range parts {
		var err error
		if a[i], err = roundPart(part); err == nil {
			for _, ring := range a[i] {
				vertices += len(ring)
			}
			if vertices > MaxVertices {
				return nil, fmt.Errorf("it has more than %d vertices", MaxVertices)
			}
			err = checkPart(a[i], &workLeft)
		}
		if err != nil && len(parts) > 1 {
			return nil, fmt.Errorf("polygon %d: %w", i, err)
		} else if err != nil {
			return nil, err
		}
	}
	return a, nil
}

func roundPart[F ~float64](part [][][]F) ([][]grid.Point, error) {
	if len(part) == 0 {
		return nil, errors.New("it has no ring")
	}
	rings := make([][]grid.Point, len(part))
	for i := range part {
		var err error
		if rings[i], err = roundRing(part[i]); err != nil {
			return nil, fmt.Errorf("%s %w", ringName(i), err)
		}
	}
	return rings, nil
}

func roundRing[F ~float64](positions [][]F) ([]grid.Point, error) {
	ring, err := roundLine(positions)
	switch {
	case err != nil:
		return nil, err
	case len(ring) >= 3 && ring[0] != ring[len(ring)-1]:
		return nil, errors.New("is not closed: its last position must repeat its first")
	case len(ring) < 4:
		return nil, errors.New("has too few vertices: it needs three that differ at 1e-7 degrees, and then the first again")
	}
	ring = ring[:len(ring)-1]
	if !slices.ContainsFunc(ring, func(p grid.Point) bool { return orientation(ring[0], ring[1], p) != 0 }) {
		return nil, errors.New("encloses nothing: all its vertices are on one line")
	}
	return ring, nil
}

// maxOrdinates allows for an altitude and a measure, which are ignored but stored with the query.
const maxOrdinates = 4

// roundLine rounds positions to points, leaving out any that repeats the one before.
func roundLine[F ~float64](positions [][]F) ([]grid.Point, error) {
	line := make([]grid.Point, len(positions))
	for i, position := range positions {
		if len(position) < 2 {
			return nil, fmt.Errorf("has no longitude and latitude at position %d", i)
		}
		if len(position) > maxOrdinates {
			return nil, fmt.Errorf("has %d numbers at position %d, and a position may have at most %d", len(position), i, maxOrdinates)
		}
		var ok bool
		if line[i], ok = grid.PointAt(float64(position[0]), float64(position[1])); !ok {
			return nil, fmt.Errorf("is off the globe at position %d, [%v, %v]: longitude comes first and is within ±180, latitude within ±90", i, position[0], position[1])
		}
	}
	return slices.Compact(line), nil
}

func ringName(i int) string {
	if i == 0 {
		return "the outline"
	}
	return fmt.Sprintf("hole %d", i)
}

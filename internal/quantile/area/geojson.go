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
// touch themselves or each other, and parts that overlap. It also accepts what rounding does to the slivers
// that a GIS leaves: a ring that collapses is left out, and edges may cross by as much as they were moved.
func build[F ~float64](parts [][][][]F) (a Area, _ error) {
	vertices, workLeft, nothing := 0, workLeft(maxWork), errors.New("it has no polygon")
	for i, part := range parts {
		slack := slackOf(part)
		rings, err := roundPart(part, slack > 0)
		if err == nil {
			for _, ring := range rings {
				vertices += len(ring)
			}
			if vertices > MaxVertices {
				return nil, fmt.Errorf("it has more than %d vertices", MaxVertices)
			}
			err = checkPart(rings, slack, &workLeft)
		}
		if err != nil && len(parts) > 1 {
			err = fmt.Errorf("polygon %d: %w", i, err)
		}
		switch {
		case err == nil:
			a = append(a, rings)
		case slack > 0 && collapsed(err):
			nothing = err
		default:
			return nil, err
		}
	}
	if len(a) == 0 {
		return nil, nothing
	}
	return a, nil
}

// slackOf is how far, in units, rounding can take a vertex of a part across an edge. It is 0 if rounding moves none.
func slackOf[F ~float64](part [][][]F) float64 {
	moves := func(degrees F) bool { return math.Abs(math.Remainder(float64(degrees)*grid.UnitsPerDegree, 1)) > 1e-4 }
	for _, ring := range part {
		if slices.ContainsFunc(ring, func(position []F) bool { return slices.ContainsFunc(position[:min(2, len(position))], moves) }) {
			return math.Sqrt2
		}
	}
	return 0
}

var (
	errTooFewVertices = errors.New("has too few vertices: it needs three that differ at 1e-7 degrees, and then the first again")
	errFlat           = errors.New("encloses nothing: all its vertices are on one line")
)

func collapsed(err error) bool { return errors.Is(err, errTooFewVertices) || errors.Is(err, errFlat) }

func roundPart[F ~float64](part [][][]F, moved bool) (rings [][]grid.Point, _ error) {
	if len(part) == 0 {
		return nil, errors.New("it has no ring")
	}
	for i := range part {
		if ring, err := roundRing(part[i]); err == nil {
			rings = append(rings, ring)
		} else if i == 0 || !moved || !collapsed(err) {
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
	case len(positions) < 3:
		return nil, errors.New("has too few vertices: it needs three, and then the first again")
	case len(ring) >= 3 && ring[0] != ring[len(ring)-1]:
		return nil, errors.New("is not closed: its last position must repeat its first")
	case len(ring) < 4:
		return nil, errTooFewVertices
	}
	ring = ring[:len(ring)-1]
	if !slices.ContainsFunc(ring, func(p grid.Point) bool { return orientation(ring[0], ring[1], p) != 0 }) {
		return nil, errFlat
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
		line[i], ok = grid.PointAt(float64(position[0]), float64(position[1]))
		if !ok {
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

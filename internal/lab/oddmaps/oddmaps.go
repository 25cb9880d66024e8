// Package oddmaps draws maps that are legal but degenerate, for tests of how work and memory grow.
package oddmaps

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
)

// Shapes draw maps near longitude and latitude 0, whose size is in proportion to n, which may be up to 2,000.
// The streets are two-way, and are called Main Street and Bus Lane in turn.
var Shapes = map[string]func(r *rand.Rand, n int) []api.Street{
	"repeated vertices": func(r *rand.Rand, n int) []api.Street {
		common := slices.Repeat(line{at(300+100*r.Float64(), 0)}, n)
		return streetsOf(slices.Concat(line{at(0, 0)}, common), slices.Concat(common, line{at(900, 0)}))
	},
	"a shared line": func(r *rand.Rand, n int) []api.Street {
		shared := make(line, n)
		for i := range shared {
			shared[i] = at(3*float64(i), r.Float64())
		}
		return streetsOf(shared, shared)
	},
	"a zigzag": func(r *rand.Rand, n int) []api.Street {
		a, b := at(0, 0), at(20+100*r.Float64(), 0)
		return streetsOf(slices.Repeat(line{a, b}, n/2), slices.Repeat(line{b, a}, n/2))
	},
	"long edges": func(r *rand.Rand, n int) []api.Street {
		far := at(10_000*float64(n), 1000*float64(n)*r.Float64())
		return streetsOf(line{at(0, 0), far}, line{far, at(0, 5000)})
	},
	"dense parallels": func(r *rand.Rand, n int) []api.Street {
		lines := make([]line, n/2)
		for i := range lines {
			lines[i] = line{at(0, 0), at(150, 0.1*float64(i)+0.05*r.Float64()), at(300, 0)}
		}
		return streetsOf(lines...)
	},
	"a star": func(r *rand.Rand, n int) []api.Street {
		lines := make([]line, n)
		for i := range lines {
			north, east := math.Sincos(2 * math.Pi * r.Float64())
			lines[i] = line{at(0, 0), at(100*east, 100*north)}
		}
		return streetsOf(lines...)
	},
	"a comb": func(r *rand.Rand, n int) []api.Street {
		var spine line
		var teeth []line
		for i := range n {
			root := at(10*float64(i), 0)
			spine, teeth = append(spine, root), append(teeth, line{root, at(10*float64(i), 20+100*r.Float64())})
		}
		return streetsOf(append([]line{spine}, teeth...)...)
	},
}

type line = [][2]float64

func at(east, north float64) [2]float64 {
	return [2]float64{east / grid.MetresPerDegree, north / grid.MetresPerDegree}
}

func streetsOf(lines ...line) (streets []api.Street) {
	for i, l := range lines {
		streets = append(streets, api.Street{
			Type: "Feature", ID: fmt.Sprintf("s%04d", i), Geometry: api.StreetLine{Type: "LineString", Coordinates: l},
			Properties: api.StreetProperties{Name: [...]string{"Main Street", "Bus Lane"}[i%2], Kind: "minor"},
		})
	}
	return streets
}

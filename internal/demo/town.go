// Package demo is a small made-up town to try Gridline on: its traffic, some queries, and
// the controls by which the web page empties the stadium or kills a station.
//
// The cluster is a real one, of real processes. Only the controls are special. They live in the
// process that started the nodes, behind a socket that only its user can open, and a gateway
// passes requests there only when it is given that socket. No other cluster has any.
package demo

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/load/traffic"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
)

const (
	// Rate is the readings a second when there is no surge.
	Rate = 600 * stations
	// UplinkMbit is each station's uplink. It is ample without a surge, and less than
	// the stadium's stations would need to deal with the crowd alone.
	UplinkMbit = 10

	stations = 24
	seed     = 6
)

// A Town is the demo's city and its traffic. It is the same every time.
type Town struct{ *traffic.Model }

// NewTown lays out the town.
func NewTown() (Town, error) {
	file := traffic.NewCity(stations, seed)
	widen(&file, 1.5)
	file.CellM = 50 // so that the map shows single streets
	file.RetentionS = 15 * 60
	c, err := city.New(file)
	if err != nil {
		return Town{}, err
	}
	return Town{traffic.NewWithDowntown(c, Rate, seed, 3)}, nil
}

// widen stretches a city eastwards, to the shape of a screen.
func widen(f *city.File, factor float64) {
	stretch := func(lon *float64) { *lon = math.Round((f.BBox[0]+(*lon-f.BBox[0])*factor)*1e6) / 1e6 }
	stretch(&f.BBox[2])
	for i := range f.Stations {
		stretch(&f.Stations[i].Lon)
	}
}

// Ask registers the town's queries, and an alert that the stadium's crowd sets off.
func (t Town) Ask(ctx context.Context, apiClient *client.Client) error {
	for id, q := range t.queries() {
		q.RefreshS = 1
		if _, err := apiClient.PutQuery(ctx, id, q); err != nil {
			return fmt.Errorf("query %s: %w", id, err)
		}
	}
	crawl := 50 / 3.6
	_, err := apiClient.PutRule(ctx, "stadium-jam", api.Rule{Query: "stadium", Quantile: 0.85, BelowMPS: &crawl, HoldS: 5})
	return err
}

func (t Town) queries() map[string]api.Query {
	const walking = 5 / 3.6
	box := t.City.Grid.Box.Degrees()
	stadium, _ := t.Stadium()
	streets := t.Streets()
	slices.SortFunc(streets, func(a, b traffic.Street) int {
		return cmp.Or(cmp.Compare(b.Limit, a.Limit), cmp.Compare(len(b.Line), len(a.Line)))
	})
	return map[string]api.Query{
		"whole-town": {Area: api.Box(box[0], box[1], box[2], box[3]), Quantiles: []float64{0.5, 0.85, 0.99}, WindowS: 60, Epsilon: 0.005},
		"downtown":   {Area: t.district(t.downtown(), 520), Quantiles: []float64{0.5, 0.85}, WindowS: 15, Epsilon: 0.02},
		"stadium":    {Area: t.district(stadium, 600), Quantiles: []float64{0.5, 0.85}, WindowS: 5, Epsilon: 0.05},
		"expressway": {Area: api.LineString(degrees(streets[0].Line)), WidthM: 40,
			Quantiles: []float64{0.15, 0.5, 0.85}, WindowS: 10, Epsilon: 0.02, MinSpeedMPS: walking},
	}
}

// downtown is the place of the station that receives the most readings.
func (t Town) downtown() grid.Point {
	busiest := 0
	for i := range t.City.Stations {
		if t.Rate(i) > t.Rate(busiest) {
			busiest = i
		}
	}
	at, _ := grid.PointAt(t.City.Stations[busiest].Lon, t.City.Stations[busiest].Lat)
	return at
}

// district is an uneven heptagon round a place.
func (t Town) district(middle grid.Point, metres float64) api.Geometry {
	radii := []float64{1, 0.85, 1.05, 0.9, 1.1, 0.8, 0.95}
	north := metres / grid.MetresPerDegree * grid.UnitsPerDegree
	var ring []grid.Point
	for i, radius := range radii {
		sin, cos := math.Sincos(2 * math.Pi * float64(i) / float64(len(radii)))
		ring = append(ring, grid.Point{
			X: middle.X + int32(radius*cos*north/t.City.Grid.Box.LonScale()), Y: middle.Y + int32(radius*sin*north),
		})
	}
	return api.Polygon(degrees(append(ring, ring[0])))
}

func degrees(points []grid.Point) [][2]float64 {
	pairs := make([][2]float64, len(points))
	for i, p := range points {
		pairs[i][0], pairs[i][1] = p.Degrees()
	}
	return pairs
}

package streets

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
)

// City returns a city file, without stations, whose box holds the streets and their corridors.
func City(streets []api.Street) city.File {
	const (
		margin       = 50     // metres
		cells        = 20_000 // as in the benchmark's city
		smallestCell = 50     // metres
	)
	box := Line(streets[0].Geometry.Coordinates).Bounds()
	for _, s := range streets {
		box = box.Union(Line(s.Geometry.Coordinates).Bounds())
	}
	b := box.Degrees()
	lat := margin / float64(grid.MetresPerDegree)
	lon := lat / box.LonScale()
	round := func(degrees, most float64) float64 { return min(max(math.Round(degrees*1e5)/1e5, -most), most) }
	side := grid.MetresPerDegree * math.Sqrt((b[2]-b[0])*box.LonScale()*(b[3]-b[1])/cells)
	return city.File{
		BBox:  []float64{round(b[0]-lon, 180), round(b[1]-lat, 90), round(b[2]+lon, 180), round(b[3]+lat, 90)},
		CellM: max(smallestCell, 10*math.Round(side/10)),
	}
}

// ProposeStations places stations on the streets, so that each has about the same length of road around it.
func ProposeStations(streets []api.Street, count int) (stations []city.Station) {
	var samples Line // evenly spaced along all the roads
	total := 0.0
	for _, s := range streets {
		total += Line(s.Geometry.Coordinates).Length()
	}
	step := total / float64(100*count)
	along := step / 2
	for _, s := range streets {
		line := Line(s.Geometry.Coordinates)
		length := line.Length()
		for ; along < length; along += step {
			p, _ := line.At(along)
			samples = append(samples, p)
		}
		along -= length
	}
	// Each part is cut across its longer side, until it is one station's.
	var place func(part Line, count int)
	place = func(part Line, count int) {
		if count == 1 {
			var middle Point
			for _, p := range part {
				middle = Point{middle[0] + p[0]/float64(len(part)), middle[1] + p[1]/float64(len(part))}
			}
			p := slices.MinFunc(part, func(a, b Point) int { return cmp.Compare(Distance(middle, a), Distance(middle, b)) })
			stations = append(stations, city.Station{ID: city.StationID(len(stations)), Lon: p[0], Lat: p[1]})
			return
		}
		axis := 1
		if b := part.Bounds(); (float64(b.Max.X)-float64(b.Min.X))*b.LonScale() > float64(b.Max.Y)-float64(b.Min.Y) {
			axis = 0
		}
		slices.SortFunc(part, func(a, b Point) int { return cmp.Compare(a[axis], b[axis]) })
		cut := len(part) * (count / 2) / count
		place(part[:cut], count/2)
		place(part[cut:], count-count/2)
	}
	place(samples, count)
	return stations
}

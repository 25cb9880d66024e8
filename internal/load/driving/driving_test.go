package driving

import (
	"math"
	"testing"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

func TestABusFollowsItsRouteAtTheSpeedAndHeadingThatItReports(t *testing.T) {
	place, err := city.New(city.File{BBox: []float64{-0.1, -0.1, 0.1, 0.1}, Stations: []city.Station{{ID: 0}, {ID: 1, Lat: 0.002}, {ID: 2, Lon: 0.002}}})
	if err != nil {
		t.Fatal(err)
	}
	corners := streets.Line{{0, 0}, {0, 0.002}, {0.002, 0.002}, {0.002, 0}, {0, 0}}
	traffic := New(place, 1)
	traffic.AddBuses(NewRoads([]streets.Stretch{{ID: "out", Line: corners[:3]}, {ID: "back", Line: corners[2:]}}), 1)

	var driven, reported float64
	var last streets.Point
	standing := 0
	for second := range reading.Second(1000) {
		var readings []reading.Reading
		for station := range place.Stations {
			s := load.StationSecond{Station: station, Second: 1_800_000_000 + second}
			traffic.Fill(&s)
			readings = append(readings, s.Readings...)
		}
		if len(readings) != 1 || readings[0].Attributes.Class() != reading.Bus {
			t.Fatalf("second %d has %+v", second, readings)
		}
		r := readings[0]
		lon, lat := r.Position.Degrees()
		heading, _ := r.Attributes.Heading().Degrees()
		side := heading / 90
		if _, metres := streets.Nearest(corners[side], corners[side+1], streets.Point{lon, lat}); heading%90 != 0 || metres > laneOffset+0.1 {
			t.Fatalf("it heads %d, at %.1f m from the side that leads that way", heading, metres)
		}
		if second > 0 {
			driven += streets.Distance(last, streets.Point{lon, lat})
			reported += r.Speed.MPS()
		}
		last = (streets.Point{lon, lat})
		if r.Speed == 0 {
			standing++
		}
	}
	if math.Abs(driven/reported-1) > 0.1 || standing < 50 {
		t.Errorf("it drove %.0f m, reported %.0f m, and stood for %d s", driven, reported, standing)
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
)

type object = map[string]any

const blockM = 150

var metresPerDegree = [2]float64{111320 * math.Cos(52*math.Pi/180), 111320}

func degrees(x, y float64) []float64 {
	return []float64{math.Round(1e7*(5+x/metresPerDegree[0])) / 1e7, math.Round(1e7*(52+y/metresPerDegree[1])) / 1e7}
}

// junction winds, so that no street follows the cells.
func junction(i, j int) (x, y float64) {
	return (float64(i) + 0.4*math.Sin(float64(j)/3)) * blockM, (float64(j) + 0.4*math.Sin(float64(i)/3)) * blockM
}

func blocks() int { return int(math.Ceil(math.Sqrt(float64(*streets) / 4))) }

// lineOf returns the three points of a two-way stretch, in metres.
func lineOf(stretch int) [3][2]float64 {
	i, j, east := stretch/2/blocks(), stretch/2%blocks(), stretch%2
	x0, y0 := junction(i, j)
	x1, y1 := junction(i+east, j+1-east)
	return [3][2]float64{{x0, y0}, {(x0+x1)/2 + float64(4-4*east), (y0+y1)/2 + float64(4*east)}, {x1, y1}}
}

// writeCity returns the path of a city file, which has its streets beside it.
func writeCity() string {
	var features, stations []object
	for stretch := range *streets / 2 {
		var line [][]float64
		for _, p := range lineOf(stretch) {
			line = append(line, degrees(p[0], p[1]))
		}
		features = append(features, object{
			"type": "Feature", "id": fmt.Sprint("s", stretch), "geometry": object{"type": "LineString", "coordinates": line},
			"properties": object{"name": fmt.Sprint("Street ", stretch), "kind": "minor", "limit_mps": 13.89, "limit_back_mps": 13.89},
		})
	}
	side := float64(blocks() * blockM)
	for id := range 4 {
		p := degrees(side*(float64(id%2)+0.5)/2, side*(float64(id/2)+0.5)/2)
		stations = append(stations, object{"id": id, "lon": p[0], "lat": p[1]})
	}
	city := object{"bbox": append(degrees(-blockM, -blockM), degrees(side+blockM, side+blockM)...), "cell_m": 50, "stations": stations}
	if *archived {
		city["archive_days"] = 30
	}
	path := filepath.Join(*dir, "city")
	must(0, os.WriteFile(path+".json", must(json.Marshal(city)), 0o644))
	must(0, os.WriteFile(path+".streets.geojson", must(json.Marshal(object{"type": "FeatureCollection", "total": len(features), "features": features})), 0o644))
	return path + ".json"
}

// busyness is the mean number of readings in a bin, for each of twenty streets. Together they have 30.
var busyness = [20]int{250, 5, 20, 5, 60, 5, 20, 5, 20, 5, 60, 5, 20, 5, 20, 5, 60, 5, 20, 5}

// drawSpeed is in 0.01 m/s.
func drawSpeed(random *rand.Rand) uint16 { return uint16(max(0, 1100+300*random.NormFloat64())) }

package travel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
)

// newTown has these streets, in metres east and north. Quay and Hill Road meet Main Street in the middle of its segments.
//
//	m0 to m3   A 1, one-way at 30 m/s, 500 m each from 0,1000 eastwards
//	a, b, c    Main Street at 10 m/s, 200 m each from 0,0 eastwards
//	stub       ten more metres of it
//	quay       Quay, one-way at 10 m/s, from 100,0 to 100,300 and on to 500,300
//	hill       Hill Road at 5 m/s, from 500,300 to 500,0
func newTown(t *testing.T) Roads {
	return drawTown(t, func(add addStreet) {
		for i := range 4 {
			add(fmt.Sprint("m", i), "A 1", "motorway", 30, true, 500*float64(i), 1000, 500*float64(i+1), 1000)
		}
		add("a", "Main Street", "primary", 10, false, 0, 0, 100, 0, 200, 0)
		add("b", "Main Street", "primary", 10, false, 200, 0, 390, 0)
		add("c", "Main Street", "primary", 10, false, 390, 0, 500, 0, 600, 0)
		add("quay", "Quay", "minor", 10, true, 100, 0, 100, 300, 500, 300)
		add("hill", "Hill Road", "minor", 5, false, 500, 300, 500, 0)
		add("stub", "Main Street", "primary", 10, true, 600, 0, 610, 0)
	})
}

// An addStreet draws a street through some points, each in metres east and north.
type addStreet func(id, name, kind string, mps float64, oneWay bool, metres ...float64)

func drawTown(t *testing.T, draw func(addStreet)) Roads {
	var all []api.Street
	add := func(id, name, kind string, mps float64, oneWay bool, metres ...float64) {
		s := api.Street{ID: id, Geometry: api.StreetLine{Type: "LineString"}, Properties: api.StreetProperties{Name: name, Kind: kind, OneWay: oneWay, LimitMPS: mps}}
		if !oneWay {
			s.Properties.LimitBackMPS = mps
		}
		for i := 0; i < len(metres); i += 2 {
			s.Geometry.Coordinates = append(s.Geometry.Coordinates, [2]float64{metres[i] / grid.MetresPerDegree, metres[i+1] / grid.MetresPerDegree})
		}
		all = append(all, s)
	}
	draw(add)
	m, _, err := roads.NewMap(all, roads.Options{AccuracyM: 8})
	if err != nil {
		t.Fatal(err)
	}
	return Roads{Map: m}
}

// at writes a point as an end of a route.
func at(east, north float64) string {
	return fmt.Sprint(east/grid.MetresPerDegree, ",", north/grid.MetresPerDegree)
}

// eastbound returns a segment by its street's id.
func (r Roads) eastbound(street string) roads.Segment {
	s, found := r.Find(street + "-eastbound")
	if !found {
		panic(street)
	}
	return s
}

// short leaves the usual direction out of some ids.
func short(ids ...string) string { return strings.ReplaceAll(strings.Join(ids, " "), "-eastbound", "") }

// trafficOf is that of a window in which each of some vehicles has sent so many readings of its speed.
func trafficOf(seconds, readings int, speeds ...float64) Traffic {
	var cohorts reading.Cohorts
	a := answer.Answer{Count: uint64(readings * len(speeds))}
	for vehicle, mps := range speeds {
		for range readings {
			cohorts.Note(reading.Cohort(1+vehicle), reading.Speed(100*mps))
		}
		if mps == 0 {
			a.Standing += uint64(readings)
		}
	}
	a.Mean = answer.Mean(10 * cohorts.Total().Sum / a.Count)
	a.Flow.Fleet = answer.FleetOf(&cohorts, a.Count, a.Mean, reading.ByTime)
	return TrafficOf(&a, a.Evidence(seconds), reading.ByTime, seconds)
}

// dense is five minutes of many vehicles at one speed.
func dense(mps float64) Traffic { return trafficOf(300, 100, mps, mps, mps, mps, mps, mps) }

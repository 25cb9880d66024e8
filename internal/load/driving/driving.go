// Package driving makes up vehicles that follow a city's real streets, with rush hours, red lights and bus stops.
//
// It is for looking at. The benchmark uses package traffic, which is far quicker and whose readings a checker can make again.
package driving

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/gridline/gridline/internal/load"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

const (
	tripSeconds = 180 // on average; a car then starts again elsewhere, so that cars do not gather in one place
	laneOffset  = 2.5 // metres to the right of the centre line
	radioDelay  = 50  // milliseconds
)

// Traffic is the vehicles of one city. Add its fleets before the first call of Fill.
type Traffic struct {
	city   *city.City
	zone   *time.Location // of its rush hours
	fleets []*fleet

	mu      sync.Mutex
	random  *rand.Rand
	newest  reading.Second
	waiting map[stationSecond][]reading.Reading // made, and not yet taken
}

type stationSecond struct {
	station int
	second  reading.Second
}

type fleet struct {
	roads    *Roads
	vehicles []vehicle
	crowd    *load.Stadium // if set, the vehicles are out only during its surge, and crawl
}

// A vehicle is one simulated vehicle. along is its position on its segment.
type vehicle struct {
	id               uint64
	class            reading.Class
	on               *segment
	along, mps, wait float64
}

// New returns a city's traffic, with no vehicles yet.
func New(c *city.City, seed uint64) *Traffic {
	return &Traffic{city: c, zone: c.Zone(), random: rand.New(rand.NewPCG(seed, 0)), waiting: map[stationSecond][]reading.Reading{}}
}

// AddCars puts cars, with some trucks and motorcycles among them, on the roads.
func (t *Traffic) AddCars(roads *Roads, count int) {
	f := t.add(roads, count, reading.Car)
	for i := range f.vehicles {
		f.vehicles[i].class = carClasses[i%len(carClasses)]
	}
}

// carClasses gives the classes of every twenty vehicles that AddCars adds.
var carClasses = func() []reading.Class {
	classes := slices.Repeat([]reading.Class{reading.Car}, 20)
	classes[7], classes[14], classes[19] = reading.Truck, reading.Truck, reading.Motorcycle
	return classes
}()

// AddBuses puts buses on a route, or on any roads. They stop at the end of each stretch.
func (t *Traffic) AddBuses(route *Roads, count int) { t.add(route, count, reading.Bus) }

// AddCrowd makes the three stations nearest to a place each receive about perStation more readings a second while the stadium empties.
func (t *Traffic) AddCrowd(stretches []streets.Stretch, near streets.Point, perStation int, stadium *load.Stadium) {
	distance := func(s city.Station) float64 { return streets.Distance(near, streets.Point{s.Lon, s.Lat}) }
	nearest := slices.SortedFunc(slices.Values(t.city.Stations), func(a, b city.Station) int { return cmp.Compare(distance(a), distance(b)) })
	for _, station := range nearest[:3] {
		var own []streets.Stretch
		for _, s := range stretches {
			for i := range s.Line[1:] {
				if line := s.Line[i : i+2]; t.home(pointOf(streets.Between(line[0], line[1], 0.5))) == station.ID {
					own = append(own, streets.Stretch{ID: s.ID, Line: line, Kind: s.Kind, LimitMPS: 2})
				}
			}
		}
		if len(own) > 0 {
			t.add(NewRoads(own), perStation, reading.Car).crowd = stadium
		}
	}
}

func (t *Traffic) add(roads *Roads, count int, class reading.Class) *fleet {
	f := &fleet{roads: roads, vehicles: make([]vehicle, count)}
	for i := range f.vehicles {
		f.vehicles[i] = vehicle{id: uint64(len(t.fleets))<<32 | uint64(i), class: class}
	}
	t.fleets = append(t.fleets, f)
	return f
}

// Fill is a load.Source. It must be called for every station and second, and for each station in order of time.
func (t *Traffic) Fill(s *load.StationSecond) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.Second > t.newest {
		t.newest = s.Second
		t.move(s.Second)
	}
	key := stationSecond{s.Station, s.Second}
	for _, r := range t.waiting[key] {
		s.Readings = append(s.Readings, r)
		s.ReceivedMS = append(s.ReceivedMS, uint32(r.Time-s.Second.Millis()+radioDelay))
	}
	delete(t.waiting, key)
}

// move takes every vehicle one second on. Each reports to the station nearest to it.
func (t *Traffic) move(second reading.Second) {
	at := rushAt(time.Unix(int64(second), 0).In(t.zone))
	for _, f := range t.fleets {
		out := f.vehicles
		if f.crowd != nil {
			out = out[:int(float64(len(out))*f.crowd.Surge().Crowd(second))]
		}
		for i := range out {
			out[i].move(f.roads, at, t.random)
			r := out[i].report(second)
			r.Position = t.city.Grid.Box.Clamp(r.Position)
			station, _ := t.city.Index(t.home(r.Position))
			key := stationSecond{station, second}
			t.waiting[key] = append(t.waiting[key], r)
		}
	}
}

func (t *Traffic) home(p grid.Point) city.StationID {
	cell, _, _ := t.city.Grid.Locate(t.city.Grid.Box.Clamp(p))
	return t.city.Shard(cell)
}

func pointOf(p streets.Point) grid.Point {
	at, _ := grid.PointAt(p[0], p[1])
	return at
}

func (v *vehicle) move(roads *Roads, at rush, random *rand.Rand) {
	if v.class != reading.Bus && random.IntN(tripSeconds) == 0 {
		v.on = nil
	}
	for left := 1.0; left > 0; {
		switch {
		case v.on == nil:
			v.on = roads.anywhere(random)
			v.along = random.Float64() * v.on.metres
			v.mps, v.wait = v.on.cross(v.class, at, random)
		case v.along < v.on.metres:
			needed := (v.on.metres - v.along) / v.mps
			v.along = min(v.on.metres, v.along+left*v.mps)
			left -= needed
		case v.wait > 0:
			v.wait, left = v.wait-left, left-v.wait
		default:
			v.on, v.along = v.on.onward(random), 0
			if v.on != nil {
				v.mps, v.wait = v.on.cross(v.class, at, random)
			}
		}
	}
}

func (v *vehicle) report(second reading.Second) reading.Reading {
	p := streets.Between(v.on.from, v.on.to, v.along/v.on.metres)
	sin, cos := math.Sincos(v.on.bearing * math.Pi / 180)
	p[0] += laneOffset * cos / grid.MetresPerDegree / math.Cos(p[1]*math.Pi/180)
	p[1] -= laneOffset * sin / grid.MetresPerDegree
	var speed reading.Speed
	if v.along < v.on.metres {
		speed, _ = reading.SpeedOf(v.mps)
	}
	heading, _ := reading.HeadingOf(v.on.bearing)
	return reading.Reading{
		Vehicle: v.id, Time: second.Millis() + int64(v.id*37%1000), Position: pointOf(p), Speed: speed, Attributes: reading.AttributesOf(heading, v.class),
	}
}

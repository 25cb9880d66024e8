package main

import (
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"unsafe"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads"
	"github.com/gridline/gridline/internal/streets"
)

// A row and a pass are as truth.py writes them. Street i has the segments 2i and, against its line, 2i+1.
type row struct {
	vehicle, second      int32
	x, y, speed, heading float32
	segment, speeder     int32
}

type pass struct {
	vehicle, segment   int32
	enter, leave, spot float32
}

const duration = 4 * 3600

type scene struct {
	name    string
	streets api.Streets
	origin  streets.Point
	rows    []row
	passes  []pass

	blockages []blockage
}

// A blockage is a vehicle that stood in a lane, from one second to another.
type blockage struct {
	From, To int32
	X, Y     float32
}

// segmentOf returns that of the vehicle which came nearest to a blockage.
func (s *scene) segmentOf(n *network, b blockage) roads.Segment {
	away := func(r row) float32 { return (r.x-b.X)*(r.x-b.X) + (r.y-b.Y)*(r.y-b.Y) }
	return n.numbers[slices.MinFunc(s.rows, func(a, b row) int { return cmp.Compare(away(a), away(b)) }).segment]
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func readRows[T any](path string) []T {
	b := must(os.ReadFile(path))
	return unsafe.Slice((*T)(unsafe.Pointer(&b[0])), len(b)/int(unsafe.Sizeof(*new(T))))
}

func loadScene(dir string) *scene {
	s := &scene{name: filepath.Base(dir), rows: readRows[row](dir + "/tracks.bin"), passes: readRows[pass](dir + "/passes.bin")}
	check(json.Unmarshal(must(os.ReadFile(dir+"/city.streets.geojson")), &s.streets))
	check(json.Unmarshal(must(os.ReadFile(dir+"/origin.json")), &s.origin))
	if text, err := os.ReadFile(dir + "/blockages.json"); err == nil {
		check(json.Unmarshal(text, &s.blockages))
	}
	return s
}

// mirror swaps east and west, so that traffic keeps left.
func (s *scene) mirror() {
	for _, f := range s.streets.Features {
		for i := range f.Geometry.Coordinates {
			f.Geometry.Coordinates[i][0] = 2*s.origin[0] - f.Geometry.Coordinates[i][0]
		}
	}
	for i := range s.rows {
		s.rows[i].x, s.rows[i].heading = -s.rows[i].x, 360-s.rows[i].heading
	}
}

func (s *scene) metresPerLon() float64 {
	return grid.MetresPerDegree * math.Cos(s.origin[1]*math.Pi/180)
}

// metres is how far east and north of the origin a point is.
func (s *scene) metres(lon, lat float64) (x, y float64) {
	return (lon - s.origin[0]) * s.metresPerLon(), (lat - s.origin[1]) * grid.MetresPerDegree
}

// A feed says how vehicles report.
type feed struct {
	sigma    float64 // metres on each axis. Nine tenths of the variance fade over 30 s, and the rest is new each second.
	interval int32
	headings string // below 1.5 m/s frozen, missing or random; or none at all
}

// A report is a saved reading, and the truth about it.
type report struct {
	at      grid.Point
	speed   reading.Speed
	heading reading.Heading
	truth   *row
}

func (s *scene) reports(f feed) (all []report) {
	rng, rho, perLon := rand.New(rand.NewPCG(uint64(len(s.rows)), 1)), math.Exp(-1.0/30), s.metresPerLon()
	var ex, ey float64
	var phase int32
	var held reading.Heading
	for i := range s.rows {
		r := &s.rows[i]
		if i == 0 || r.vehicle != s.rows[i-1].vehicle {
			ex, ey, phase, held = rng.NormFloat64(), rng.NormFloat64(), rng.Int32N(f.interval), reading.NoHeading
		}
		ex, ey = rho*ex+math.Sqrt(1-rho*rho)*rng.NormFloat64(), rho*ey+math.Sqrt(1-rho*rho)*rng.NormFloat64()
		x, y := float64(r.x)+f.sigma*(0.949*ex+0.316*rng.NormFloat64()), float64(r.y)+f.sigma*(0.949*ey+0.316*rng.NormFloat64())
		out, v := report{truth: r}, float64(r.speed)
		out.at, _ = grid.PointAt(s.origin[0]+x/perLon, s.origin[1]+y/grid.MetresPerDegree)
		if v >= 0.1 {
			out.speed, _ = reading.SpeedOf(max(v+0.2*rng.NormFloat64(), 0))
		}
		out.heading, _ = reading.HeadingOf(math.Mod(float64(r.heading)+(2+f.sigma/4)*(1+2/max(v, 1.5))*rng.NormFloat64()+720, 360))
		if v >= 1.5 || held == reading.NoHeading {
			held = out.heading
		}
		switch {
		case f.headings == "none" || f.headings == "missing" && v < 1.5:
			out.heading = reading.NoHeading
		case f.headings == "random" && v < 1.5:
			out.heading = reading.Heading(1 + rng.IntN(360))
		default:
			out.heading = held
		}
		if r.second%f.interval == phase && r.second < duration {
			all = append(all, out)
		}
	}
	return all
}

// Command headings measures the filler of headings and the check of units on made-up tracks, for journal/headings.md and journal/speed-units.md.
package main

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/track"
)

const vehicles, seconds, noonMS = 400, 3600, 1767268800_000

type state struct{ east, north, mps, degrees float64 }

// drive goes through a town with blocks of 80 to 400 m. It stops at two junctions in five, and turns at three in ten, a tenth of them round.
func drive(random *rand.Rand) (way []state) {
	s := state{degrees: 360 * random.Float64()}
	move := func() {
		sin, cos := math.Sincos(s.degrees * math.Pi / 180)
		s.east, s.north = s.east+s.mps*sin, s.north+s.mps*cos
		way = append(way, s)
	}
	for len(way) < seconds {
		left, top, atEnd := 80+320*random.Float64(), 8+6*random.Float64(), 14.0
		stops, turn := random.Float64() < 0.4, 0.0
		if x := random.Float64(); x < 0.3 {
			turn, atEnd = []float64{90, -90}[random.IntN(2)], 4
			if x < 0.03 {
				turn = 180
			}
		}
		if stops {
			atEnd = 0
		}
		for ; left > 1; left -= s.mps {
			s.mps = min(s.mps+1.5, top, math.Sqrt(atEnd*atEnd+2*left))
			move()
		}
		for wait := 10 + random.IntN(50); stops && wait > 0; wait-- {
			s.mps = 0
			move()
		}
		s.degrees = math.Mod(s.degrees+turn+360, 360)
	}
	return way[:seconds]
}

// A feed's errors of position are Gaussian, and correlated over some seconds. A share of its fixes are 30 to 300 m further off.
type feed struct {
	every                 int
	sigma, memory, strays float64
}

func (f feed) report(vehicle int) (readings []reading.Reading, truth []state) {
	random := rand.New(rand.NewPCG(1, uint64(vehicle)))
	kept, dx, dy := math.Exp(-float64(f.every)/f.memory), 0.0, 0.0
	for second, s := range drive(random) {
		if (second+vehicle)%f.every != 0 {
			continue
		}
		fresh := f.sigma * math.Sqrt(1-kept*kept)
		dx, dy = kept*dx+fresh*random.NormFloat64(), kept*dy+fresh*random.NormFloat64()
		east, north := s.east+dx, s.north+dy
		if random.Float64() < f.strays {
			metres := 30 * math.Pow(10, random.Float64())
			sin, cos := math.Sincos(2 * math.Pi * random.Float64())
			east, north = east+metres*sin, north+metres*cos
		}
		position, _ := grid.PointAt(east/grid.MetresPerDegree, north/grid.MetresPerDegree)
		speed, _ := reading.SpeedOf(math.Abs(s.mps + 0.2*random.NormFloat64()))
		readings, truth = append(readings, reading.Reading{Vehicle: uint64(vehicle), Time: noonMS + 1000*int64(second), Position: position, Speed: speed}), append(truth, s)
	}
	return readings, truth
}

// simple is the rule that lost: the last heading, or the bearing of the last 15 m if the vehicle moves and of the last 60 m if not.
func simple(readings []reading.Reading) {
	heading, anchor := reading.NoHeading, readings[0].Position
	for i := range readings {
		r := &readings[i]
		if metres := track.Metres(anchor, r.Position); r.Attributes.Heading() != reading.NoHeading {
			heading, anchor = r.Attributes.Heading(), r.Position
		} else if metres > 15 && r.Speed >= 150 || metres > 60 {
			heading, _ = reading.HeadingOf(math.Mod(math.Atan2(float64(r.Position.X-anchor.X), float64(r.Position.Y-anchor.Y))*180/math.Pi+360, 360))
			anchor = r.Position
		}
		track.SetHeading(r, heading)
	}
}

// score returns the shares of the readings without a heading that get one within 45 degrees, none, a wrong one, and of those one off by over 135.
func (f feed) score(statesMoving bool, fill func([]reading.Reading)) string {
	var all, right, none, reversed float64
	for vehicle := range vehicles {
		readings, truth := f.report(vehicle)
		for i, s := range truth {
			if heading, _ := reading.HeadingOf(s.degrees); statesMoving && s.mps >= 1.5 {
				track.SetHeading(&readings[i], heading)
			}
		}
		fill(readings)
		for i, s := range truth {
			if statesMoving && s.mps >= 1.5 {
				continue
			}
			all++
			switch degrees, has := readings[i].Attributes.Heading().Degrees(); {
			case !has:
				none++
			case math.Abs(math.Remainder(float64(degrees)-s.degrees, 360)) <= 45:
				right++
			case math.Abs(math.Remainder(float64(degrees)-s.degrees, 360)) > 135:
				reversed++
			}
		}
	}
	return fmt.Sprintf("%.1f / %.1f / %.1f (%.1f)", 100*right/all, 100*none/all, 100*(all-right-none)/all, 100*reversed/all)
}

// judged returns the shares of the readings and of the vehicles whose unit is called wrong, and whether the fleet's is.
func (f feed) judged(factor float64) string {
	var units track.Units
	var all, wrong, wrongAtEnd float64
	for vehicle := range vehicles {
		readings, _ := f.report(vehicle)
		for i := range readings {
			if all++; units.Judge(&readings[i], factor*readings[i].Speed.MPS()).IsWrong() {
				if wrong++; i == len(readings)-1 {
					wrongAtEnd++
				}
			}
		}
	}
	return fmt.Sprintf("%.2f / %.0f%s", 100*wrong/all, 100*wrongAtEnd/vehicles, map[bool]string{true: " *"}[units.Verdict().IsWrong()])
}

func main() {
	for _, statesMoving := range []bool{true, false} {
		for _, f := range []feed{{1, 3, 30, 0}, {1, 8, 30, 0}, {1, 8, 30, 0.01}, {1, 8, 1, 0}, {1, 20, 30, 0}, {5, 8, 30, 0.01}, {30, 3, 30, 0}, {30, 8, 30, 0}, {30, 8, 30, 0.01}, {30, 20, 30, 0}} {
			fmt.Printf("| %v | %v | %s | %s |\n", statesMoving, f, f.score(statesMoving, func(readings []reading.Reading) { new(track.Filler).Fill(readings, noonMS+1000*seconds) }), f.score(statesMoving, simple))
		}
	}
	for _, f := range []feed{{1, 8, 30, 0.01}, {1, 8, 1, 0}, {1, 20, 30, 0}, {10, 8, 30, 0.01}, {30, 8, 30, 0.01}, {60, 8, 30, 0.01}, {120, 8, 30, 0.01}} {
		fmt.Printf("| %v |", f)
		for _, factor := range []float64{1, 3.6, 2.237, 1.609, 1 / 1.609, 1 / 3.6} {
			fmt.Printf(" %s |", f.judged(factor))
		}
		fmt.Println()
	}
}

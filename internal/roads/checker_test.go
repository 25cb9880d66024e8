package roads

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

func oneOf[T any](rng *rand.Rand, values ...T) T { return values[rng.IntN(len(values))] }

// randomMap has what makes rules and indexes differ: shared vertices, repeated and reversed lines, pieces of a centimetre and
// of kilometres, the edges of squares, and the ends of the globe.
func randomMap(rng *rand.Rand) ([]api.Street, Options) {
	centre := streets.Point{oneOf(rng, 0, 179.999, -179.999, 360*rng.Float64()-180), oneOf(rng, 0, 60, -60, 88.99, -88.99, 178*rng.Float64()-89, 178*rng.Float64()-89)}
	size, lattice := oneOf(rng, 30.0, 200, 1500), oneOf(rng, 1e-7, 1e-7, 4096e-7)
	var features []api.Street
	for count := 1 + rng.IntN(40); len(features) < count; {
		line := streets.Line{moved(centre, size*rng.NormFloat64(), size*rng.NormFloat64())}
		if len(features) > 0 && rng.IntN(2) == 0 {
			other := streets.Line(oneOf(rng, features...).Geometry.Coordinates)
			line = oneOf(rng, slices.Clone(other), other.Reversed(), streets.Line{other.End()}, streets.Line{other.End()})
		}
		for len(line) < 2 || rng.IntN(3) == 0 {
			step := oneOf(rng, 0, 0.02, 10, 60, size)
			p := moved(line.End(), step*rng.NormFloat64()*oneOf(rng, 0.0, 1, 1), step*rng.NormFloat64()*oneOf(rng, 0.0, 1, 1))
			line = append(line, moved(streets.Point{math.Round(p[0]/lattice) * lattice, math.Round(p[1]/lattice) * lattice}, 0, 0))
		}
		if pointOf(line[0]) != pointOf(line.End()) {
			s := street(fmt.Sprintf("%x-%d", rng.IntN(256), len(features)), oneOf(rng, "minor", oneOf(rng, streets.Kinds...)), oneOf(rng, 0, 13.89, 40*rng.Float64(), 163.8), line...)
			s.Properties.OneWay, s.Properties.LimitBackMPS = rng.IntN(3) == 0, oneOf(rng, 0, 13.89, 40*rng.Float64())
			features = append(features, s)
		}
	}
	return features, Options{AccuracyM: oneOf(rng, MinAccuracyM, 3, 8, 20, MaxAccuracyM, 1+49*rng.Float64()), LeftHand: rng.IntN(2) == 0}
}

// randomReading is on a street, near one, or at about the end of its reach.
func randomReading(rng *rand.Rand, features []api.Street, reachM float64) (r reading.Reading) {
	line := oneOf(rng, features...).Geometry.Coordinates
	i := rng.IntN(len(line) - 1)
	away := reachM * oneOf(rng, 0, 0.3*rng.Float64(), 1.2*rng.Float64(), 0.85+0.15*rng.Float64())
	east, north := math.Sincos(2 * math.Pi * rng.Float64())
	r.Position = pointOf(moved(streets.Between(line[i], line[i+1], oneOf(rng, 0, 1, rng.Float64())), away*east, away*north))
	r.Speed = reading.Speed(oneOf(rng, 0, rng.IntN(900), rng.IntN(5000), int(reading.MaxSpeed)))
	if rng.IntN(4) > 0 {
		heading := streets.Bearing(line[i], line[i+1]) + oneOf(rng, 0.0, 180) + oneOf(rng, 0.0, 10, 90)*rng.NormFloat64()
		r.Attributes = reading.AttributesOf(headingOf(heading), reading.Class(rng.IntN(7)))
	}
	return r
}

// sharesOf files readings as a frame does, and returns them in the order of the shares.
func sharesOf(g *grid.Grid, readings []reading.Reading) (shares []frame.Share, filed []reading.Reading) {
	byCell := map[grid.Cell][]reading.Reading{}
	var cells []grid.Cell
	for _, r := range readings {
		cell, _, _ := g.Locate(r.Position)
		if byCell[cell] == nil {
			cells = append(cells, cell)
		}
		byCell[cell] = append(byCell[cell], r)
	}
	slices.Sort(cells)
	speeds, xs, ys, attributes := make([]reading.Speed, len(readings)), make([]uint16, len(readings)), make([]uint16, len(readings)), make([]reading.Attributes, len(readings))
	for _, cell := range cells {
		first := len(filed)
		slices.SortFunc(byCell[cell], func(a, b reading.Reading) int { return int(a.Speed) - int(b.Speed) })
		for _, r := range byCell[cell] {
			i := len(filed)
			_, xs[i], ys[i] = g.Locate(r.Position)
			speeds[i], attributes[i], filed = r.Speed, r.Attributes, append(filed, r)
		}
		end := len(filed)
		share := frame.Share{Cell: cell, Speeds: speeds[first:end], X: xs[first:end], Y: ys[first:end]}
		if slices.Max(attributes[first:end]) != 0 {
			share.Attributes = attributes[first:end]
		}
		shares = append(shares, share)
	}
	return shares, filed
}

func gridAround(t testing.TB, readings []reading.Reading, cellM float64) *grid.Grid {
	box := grid.Box{Min: readings[0].Position, Max: readings[0].Position}
	for _, r := range readings {
		box = box.Union(grid.Box{Min: r.Position, Max: r.Position})
	}
	g, err := grid.New(box, cellM)
	if err != nil {
		t.Fatal(err)
	}
	return &g
}

func inEachForm(f func(form string)) {
	if had := vectors; had {
		f("vectors")
		vectors = false
		defer func() { vectors = had }()
	}
	f("portable")
}

func (n *Network) describe(m Match) audit.RoadMatch {
	segment, ok := m.Segment()
	if !ok {
		return audit.RoadMatch{CloseCall: m.CloseCall()}
	}
	id, backward := n.Street(segment)
	return audit.RoadMatch{Street: id, Backward: backward, CloseCall: m.CloseCall()}
}

// agree holds every way of matching to the checker, and returns the checker's matches.
func agree(t testing.TB, n *Network, checker *audit.Roads, readings []reading.Reading, cellM float64) (want []audit.RoadMatch) {
	g := gridAround(t, readings, cellM)
	shares, readings := sharesOf(g, readings)
	for _, r := range readings {
		want = append(want, checker.Match(r))
	}
	inEachForm(func(form string) {
		var matches []Match
		for i := range shares {
			matches = n.MatchShare(matches, g, &shares[i])
		}
		for i, r := range readings {
			inShare, alone := n.describe(matches[i]), n.describe(n.Match(r.Position, r.Speed, r.Attributes.Heading()))
			if inShare != want[i] || alone != want[i] {
				t.Fatalf("the checker disagrees: it gives %+v to %+v, and %s matching to %+v in a share and %+v alone", r, want[i], form, inShare, alone)
			}
		}
	})
	return want
}

func TestTheIndexAgreesWithTheCheckerOnRandomMaps(t *testing.T) {
	var unmatched, closeCalls, clear int
	for seed := range long.Choose[uint64](300, 6000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		features, o := randomMap(rng)
		n, readings := mustMake(t, o, features...), make([]reading.Reading, 300)
		for i := range readings {
			readings[i] = randomReading(rng, features, n.ReachM())
		}
		for _, m := range agree(t, n, audit.NewRoads(features, o.AccuracyM, o.LeftHand), readings, oneOf(rng, 50.0, 250, 5000)) {
			switch {
			case m.Street == "":
				unmatched++
			case m.CloseCall:
				closeCalls++
			default:
				clear++
			}
		}
	}
	if least := (unmatched + closeCalls + clear) / 20; min(unmatched, closeCalls, clear) < least {
		t.Errorf("the readings try too little: %d are unmatched, %d close calls and %d clear", unmatched, closeCalls, clear)
	}
}

func TestAReadingLiesInACellWithinItsSegmentsReach(t *testing.T) {
	for seed := range long.Choose[uint64](300, 6000) {
		rng := rand.New(rand.NewPCG(seed, 3))
		features, o := randomMap(rng)
		m, _, err := NewMap(features, o)
		if err != nil {
			t.Fatal(err)
		}
		n, readings := mustMake(t, o, features...), make([]reading.Reading, 300)
		for i := range readings {
			readings[i] = randomReading(rng, features, n.ReachM())
		}
		g := gridAround(t, readings, oneOf(rng, 50.0, 250))
		reach, _ := m.Reach(nil, g)
		for _, r := range readings {
			segment, matched := n.Match(r.Position, r.Speed, r.Attributes.Heading()).Segment()
			cell, _, _ := g.Locate(r.Position)
			if matched && !slices.Contains(reach.Cells(segment), cell) {
				t.Fatalf("seed %d: %+v matches %s from cell %d, which is not among %v", seed, r, m.ID(segment), cell, reach.Cells(segment))
			}
		}
	}
}

func TestTheIndexAgreesWithTheCheckerInHelsinki(t *testing.T) {
	features, rng := helsinki(t), rand.New(rand.NewPCG(1, 2))
	for _, accuracy := range []float64{3, 8, 20} {
		n, readings := mustMake(t, Options{AccuracyM: accuracy}, features...), make([]reading.Reading, long.Choose(2000, 40_000))
		for i := range readings {
			readings[i] = randomReading(rng, features, n.ReachM())
		}
		agree(t, n, audit.NewRoads(features, accuracy, false), readings, 250)
	}
}

// FuzzMatch adds a street of any shape to a random map, and a reading of any kind near it.
func FuzzMatch(f *testing.F) {
	f.Add(uint64(1), int32(0), int32(0), int32(32768), int32(-32769), int32(100), int32(-100), uint16(0), uint16(0))
	f.Add(uint64(2), int32(-5000), int32(8191), int32(1), int32(0), int32(0), int32(0), uint16(16380), uint16(360))
	f.Fuzz(func(t *testing.T, seed uint64, ax, ay, bx, by, x, y int32, speed, heading uint16) {
		rng := rand.New(rand.NewPCG(seed, 1))
		features, o := randomMap(rng)
		beside := func(p streets.Point, x, y int32) streets.Point {
			return moved(streets.Point{p[0] + float64(x%1e6)/1e7, p[1] + float64(y%1e6)/1e7}, 0, 0)
		}
		a := beside(features[0].Geometry.Coordinates[0], ax, ay)
		if b := beside(a, bx, by); pointOf(a) != pointOf(b) {
			features = append(features, street("fuzzed", "primary", 0, a, b))
		}
		n := mustMake(t, o, features...)
		readings := []reading.Reading{{Position: pointOf(beside(a, x, y)), Speed: reading.Speed(speed) % (reading.MaxSpeed + 1), Attributes: reading.AttributesOf(reading.Heading(heading%361), 0)}}
		for range 20 {
			readings = append(readings, randomReading(rng, features[len(features)-1:], n.ReachM()))
		}
		agree(t, n, audit.NewRoads(features, o.AccuracyM, o.LeftHand), readings, 5000)
	})
}

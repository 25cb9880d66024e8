package roads

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/lab/audit"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
	"github.com/gridline/gridline/internal/streets/osm"
)

var berlin = streets.Point{13.4, 52.5}

// moved is so many metres east and north of a point, or at the edge of where streets may be.
func moved(p streets.Point, east, north float64) streets.Point {
	lat := min(max(p[1]+north/grid.MetresPerDegree, -MaxLatitude), MaxLatitude)
	return streets.Point{min(max(p[0]+east/grid.MetresPerDegree/math.Cos(lat*math.Pi/180), -180), 180), lat}
}

func headingOf(degrees float64) reading.Heading {
	h, _ := reading.HeadingOf(math.Mod(degrees+3600, 360))
	return h
}

func street(id, kind string, limitMPS float64, line ...streets.Point) api.Street {
	return api.Street{ID: id, Geometry: api.StreetLine{Coordinates: line}, Properties: api.StreetProperties{Kind: kind, LimitMPS: limitMPS, LimitBackMPS: limitMPS}}
}

// northward is a kilometre of street, so many metres east of berlin.
func northward(id, kind string, limitMPS, east float64) api.Street {
	s := street(id, kind, limitMPS, moved(berlin, east, -500), moved(berlin, east, 500))
	s.Properties.OneWay = kind == "motorway"
	return s
}

func mustMake(t testing.TB, o Options, features ...api.Street) *Network {
	t.Helper()
	n, err := New(features, o)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func helsinki(t testing.TB) []api.Street {
	file, err := os.Open("../demo/helsinki/helsinki.osm.pbf")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	extract, err := osm.Read(t.Context(), file, nil)
	if err != nil {
		t.Fatal(err)
	}
	return extract.Features
}

// said is a match as its segment's id, with a question mark for a close call, or "" for none.
func (n *Network) said(at streets.Point, speed reading.Speed, heading reading.Heading) string {
	m := n.Match(pointOf(at), speed, heading)
	segment, ok := m.Segment()
	switch {
	case !ok:
		return ""
	case m.CloseCall():
		return n.ID(segment) + "?"
	}
	return n.ID(segment)
}

func TestPlainCases(t *testing.T) {
	north, east, south, none := headingOf(0), headingOf(90), headingOf(180), reading.NoHeading
	features := []api.Street{
		street("before", "minor", 13.89, moved(berlin, 0, -200), berlin), street("after", "minor", 13.89, berlin, moved(berlin, 0, 200)),
		street("across", "minor", 13.89, moved(berlin, -200, 0), moved(berlin, 200, 0)),
		northward("motorway", "motorway", 0, 1000), northward("twin-b", "minor", 0, 2000), northward("twin-a", "minor", 0, 2000),
	}
	right, left := mustMake(t, Options{AccuracyM: 8}, features...), mustMake(t, Options{AccuracyM: 8, LeftHand: true}, features...)
	for _, c := range []struct {
		name        string
		n           *Network
		east, north float64
		speed       reading.Speed
		heading     reading.Heading
		want        string
	}{
		{"the heading tells the direction", right, -3, 100, 1000, north, "after-northbound"},
		{"and the other", right, 3, 100, 1000, south, "after-southbound"},
		{"and the street at a junction", right, 0, 6, 1000, east, "across-eastbound"},
		{"without one, the side does", right, 2, 100, 1000, none, "after-northbound?"},
		{"and the other side", right, -2, 100, 1000, none, "after-southbound?"},
		{"where traffic keeps left", left, 2, 100, 1000, none, "after-southbound?"},
		{"a heading counts for more than the side", left, 2, 100, 1000, north, "after-northbound"},
		{"a one-way road needs no heading", right, 997, 0, 3000, none, "motorway-northbound"},
		{"nothing goes against it", right, 1000, 0, 3000, south, ""},
		{"just past a junction", right, 2, 4, 1000, north, "after-northbound?"},
		{"one that stands there is in the queue before it", right, 2, 4, 0, north, "before-northbound?"},
		{"within reach", right, 36, 100, 1000, north, "after-northbound"},
		{"out of reach", right, 38, 100, 1000, north, ""},
		{"off the map", right, 50_000, 0, 1000, north, ""},
		{"a tie goes to the lower segment", right, 2000, 0, 1000, north, "twin-a-northbound?"},
	} {
		if got := c.n.said(moved(berlin, c.east, c.north), c.speed, c.heading); got != c.want {
			t.Errorf("%s: got %q, want %q", c.name, got, c.want)
		}
	}
}

func TestASpeederOnASideStreetIsNotGivenToTheMotorway(t *testing.T) {
	for _, c := range []struct{ accuracy, gap float64 }{{3, 14}, {8, 30}, {20, 70}} {
		for _, limit := range []float64{0, 8.33, 13.89} {
			n := mustMake(t, Options{AccuracyM: c.accuracy}, northward("side", "minor", limit, 0), northward("motorway", "motorway", 36.1, -c.gap))
			for speed := reading.Speed(0); speed <= reading.MaxSpeed; speed += 20 {
				if got := n.said(berlin, speed, headingOf(0)); got != "side-northbound" {
					t.Fatalf("%+v, limit %v: at %v m/s it is given to %q", c, limit, speed.MPS(), got)
				}
			}
		}
	}
	n := mustMake(t, Options{AccuracyM: 8}, northward("side", "minor", 13.89, 0), northward("motorway", "motorway", 36.1, -15))
	if got := n.said(berlin, 3000, headingOf(180)); got != "side-southbound" {
		t.Errorf("a speeder against the motorway's direction is given to %q", got)
	}
	if got := n.said(berlin, 3000, headingOf(0)); got != "motorway-northbound?" {
		t.Errorf("within the error of positions, a reading at the motorway's speed is given to %q", got)
	}
}

func TestSpeedersWithErrorsStayAndTheMotorwaysStraysDoNotCome(t *testing.T) {
	const each = 5000
	rng := rand.New(rand.NewPCG(1, 3))
	for _, c := range []struct{ accuracy, gap float64 }{{3, 20}, {8, 45}} {
		n := mustMake(t, Options{AccuracyM: c.accuracy}, northward("side", "minor", 13.89, 0), northward("motorway", "motorway", 36.1, -c.gap))
		onSide := func(lane float64) (count int) {
			for range each {
				at := moved(berlin, lane+c.accuracy*rng.NormFloat64(), 400*rng.Float64())
				if strings.HasPrefix(n.said(at, reading.Speed(2200+rng.IntN(1200)), headingOf(4*rng.NormFloat64())), "side") {
					count++
				}
			}
			return count
		}
		if speeders, strays := onSide(1.6), onSide(-c.gap); speeders < each*95/100 || strays > each/1000 {
			t.Errorf("%+v: of %d readings each, the side street has %d of its speeders' and %d of the motorway's", c, each, speeders, strays)
		}
	}
}

// A network in which every street has the same kind and the highest limit goes by position and heading alone.
func TestKindAndSpeedMoveNoReadingWithoutACloseCall(t *testing.T) {
	overruled := 0
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 4))
		features, o := randomMap(rng)
		n := mustMake(t, o, features...)
		for i := range features {
			p := &features[i].Properties
			p.Kind, p.LimitMPS = "motorway", reading.MaxSpeed.MPS()
		}
		plain := mustMake(t, o, features...)
		for range 300 {
			r := randomReading(rng, features, n.ReachM())
			m := n.Match(r.Position, r.Speed, r.Attributes.Heading())
			got, _ := m.Segment()
			nearest, matched := plain.Match(r.Position, r.Speed, r.Attributes.Heading()).Segment()
			if got != nearest {
				overruled++
				if !m.CloseCall() || !matched {
					t.Fatalf("seed %d: %+v is moved from segment %d to %d, as %d", seed, r, nearest, got, m)
				}
			}
		}
	}
	if overruled == 0 {
		t.Error("no reading was moved at all")
	}
}

// The distances and bearings here are those of the streets package, in floating point.
func TestDistancesAndHeadingsAreTrueAcrossALargeMapAtAnyLatitude(t *testing.T) {
	const reachM = 37.15 // at an accuracy of 8 m
	for _, lat := range []float64{-88.2, -55, -0.3, 0, 23, 45, 60.2, 70, 78.2, 88.2} {
		var features []api.Street
		var middles []streets.Point
		for _, corner := range [][2]float64{{0, 0}, {-1, -1}, {-1, 1}, {1, -1}, {1, 1}} {
			for k := range 8 {
				middle := moved(streets.Point{-70, lat}, corner[0]*100_000+2000*float64(k), corner[1]*80_000)
				east, north := math.Sincos(float64(k) * 47 * math.Pi / 180)
				half := streets.Point{moved(middle, 300*east, 0)[0] - middle[0], moved(middle, 0, 300*north)[1] - middle[1]}
				s := street(fmt.Sprint(len(features)), "minor", 0, streets.Point{middle[0] - half[0], middle[1] - half[1]}, streets.Point{middle[0] + half[0], middle[1] + half[1]})
				features, middles = append(features, s), append(middles, middle)
			}
		}
		n := mustMake(t, Options{AccuracyM: 8}, features...)
		for i, middle := range middles {
			bearing := float64(i%8) * 47
			for _, away := range []float64{-1.01, -0.99, 0.99, 1.01} {
				east, north := math.Sincos((bearing + 90) * math.Pi / 180)
				at := moved(middle, away*reachM*east, away*reachM*north)
				if got := n.said(at, 1000, headingOf(bearing)); (got != "") != (math.Abs(away) < 1) {
					t.Errorf("at %v, %v of the reach from street %d: %q", middle, away, i, got)
				}
			}
			for turn, backward := range map[float64]bool{-88: false, 88: false, 92: true, -92: true} {
				if got := n.describe(n.Match(pointOf(middle), 1000, headingOf(bearing+turn))); got.Street != features[i].ID || got.Backward != backward {
					t.Errorf("at %v, turned by %v from street %d: %+v", middle, turn, i, got)
				}
			}
		}
	}
}

func TestNoReadingMatchesFromBeyondTheStatedReach(t *testing.T) {
	for seed := range uint64(100) {
		rng := rand.New(rand.NewPCG(seed, 5))
		features, o := randomMap(rng)
		n, checker := mustMake(t, o, features[0]), audit.NewRoads(features[:1], o.AccuracyM, o.LeftHand)
		for range 300 {
			r := randomReading(rng, features[:1], 1.1*n.ReachM())
			lon, lat := r.Position.Degrees()
			least := math.Inf(1)
			for from, to := range cut(features[0].Geometry.Coordinates) {
				ax, ay := from.Degrees()
				bx, by := to.Degrees()
				least = min(least, streets.Line{{ax, ay}, {bx, by}}.DistanceTo(streets.Point{lon, lat}))
			}
			if least > n.ReachM() && checker.Match(r).Street != "" {
				t.Fatalf("seed %d: a reading matches from %v m, and the reach is %v", seed, least, n.ReachM())
			}
		}
	}
}

func TestTheSinesAreRounded(t *testing.T) {
	for d, got := range bearings {
		sin, cos := math.Sincos(float64(d) * math.Pi / 180)
		// None is so near a half that a checker's library could round it the other way.
		if math.Abs(one*sin-float64(got.x)) > 0.4999 || math.Abs(one*cos-float64(got.y)) > 0.4999 {
			t.Errorf("%d degrees is %v", d, got)
		}
	}
}

func TestSegmentsHaveTheIdsOfStretches(t *testing.T) {
	features := helsinki(t)
	n, stretches := mustMake(t, Options{AccuracyM: 8}, features...), streets.Stretches(features)
	if n.Segments() != len(stretches) {
		t.Fatalf("%d segments for %d stretches", n.Segments(), len(stretches))
	}
	for _, s := range stretches {
		segment, ok := n.Find(s.ID)
		id, backward := n.Street(segment)
		line := features[slices.IndexFunc(features, func(f api.Street) bool { return f.ID == id })].Geometry.Coordinates
		if !ok || n.ID(segment) != s.ID || backward != (line[0] != s.Line[0]) {
			t.Errorf("%s is found as %s, backward %v", s.ID, n.ID(segment), backward)
		}
	}
	n = mustMake(t, Options{AccuracyM: 8}, northward("a", "motorway", 0, 0), northward("a-b", "minor", 0, 0), northward("z", "motorway", 0, 0))
	for _, id := range []string{"", "-", "a", "a-b", "a-southbound", "a-b-eastbound", "z-southbound", "zz-northbound", "northbound"} {
		if segment, ok := n.Find(id); ok {
			t.Errorf("%q is found as %s", id, n.ID(segment))
		}
	}
}

func TestTheVersionFollowsWhatIsSavedOfAMap(t *testing.T) {
	type change func(*api.Street, *Options)
	version := func(f change) string {
		features, o := []api.Street{northward("a", "minor", 13.89, 0), northward("b", "motorway", 0, 100)}, Options{AccuracyM: 8}
		f(&features[0], &o)
		n := mustMake(t, o, features...)
		if reversed := mustMake(t, o, features[1], features[0]); !reflect.DeepEqual(n, reversed) {
			t.Errorf("the order of the streets matters")
		}
		return n.Version()
	}
	first := version(func(*api.Street, *Options) {})
	if same := version(func(s *api.Street, _ *Options) { s.Geometry.Coordinates[0][0] += 1e-9 }); same != first {
		t.Errorf("a digit that is not saved changes the version")
	}
	seen := map[string]bool{first: true}
	for i, f := range []change{
		func(s *api.Street, _ *Options) { s.ID = "c" },
		func(s *api.Street, _ *Options) { s.Geometry.Coordinates[0][0] += 1e-7 },
		func(s *api.Street, _ *Options) { s.Geometry.Coordinates[1][1] += 1e-7 },
		func(s *api.Street, _ *Options) { slices.Reverse(s.Geometry.Coordinates) },
		func(s *api.Street, _ *Options) { s.Properties.Kind = "trunk" },
		func(s *api.Street, _ *Options) { s.Properties.OneWay = true },
		func(s *api.Street, _ *Options) { s.Properties.LimitMPS = 13.9 },
		func(s *api.Street, _ *Options) { s.Properties.LimitBackMPS = 13.9 },
		func(s *api.Street, _ *Options) { s.Properties.Name = "Renamed" },
		func(s *api.Street, _ *Options) { s.Properties.From = "Renamed" },
		func(s *api.Street, _ *Options) { s.Properties.LimitBusMPS = 13.9 },
		func(s *api.Street, _ *Options) { s.Properties.OSMWayIDs = []int64{7} },
		func(_ *api.Street, o *Options) { o.Credit = "the city" },
		func(_ *api.Street, o *Options) { o.AccuracyM = 8.01 },
		func(_ *api.Street, o *Options) { o.LeftHand = true },
	} {
		v := version(f)
		if seen[v] {
			t.Errorf("change %d gives a version that was seen before", i)
		}
		seen[v] = true
	}
}

// The map and the readings are made in integers, so these digests are the same on every architecture.
// If the matches must change, so must ruleName, and with it the version.
func TestAVersionKeepsItsMatches(t *testing.T) {
	rng := rand.NewPCG(1, 6)
	below := func(n uint64) int32 { return int32(rng.Uint64() % n) }
	point := func() grid.Point {
		return grid.Point{X: -583_800_000 + below(200_000), Y: -346_000_000 + below(200_000)}
	}
	var features []api.Street
	for i := range 60 {
		s := street(fmt.Sprint(i), streets.Kinds[i%6], float64(below(4)*8), streets.Point{}, streets.Point{}, streets.Point{})
		for k := range s.Geometry.Coordinates {
			s.Geometry.Coordinates[k][0], s.Geometry.Coordinates[k][1] = point().Degrees()
		}
		s.Properties.OneWay = i%5 == 0
		features = append(features, s)
	}
	n, sum := mustMake(t, Options{AccuracyM: 8}, features...), uint64(0)
	for range 100_000 {
		sum = sum*1_000_003 + uint64(n.Match(point(), reading.Speed(below(5000)), reading.Heading(below(361))))
	}
	if got, want := fmt.Sprintf("%s %x", n.Version(), sum), "3b72dbb5a524c00b1a0712a824c7a07b 16c4e25b1becd354"; got != want {
		t.Errorf("the version and its matches are %s, and were %s", got, want)
	}
}

func TestMatchingAllocatesNothing(t *testing.T) {
	features, rng := helsinki(t), rand.New(rand.NewPCG(1, 7))
	n, readings := mustMake(t, Options{AccuracyM: 8}, features...), make([]reading.Reading, 2000)
	for i := range readings {
		readings[i] = randomReading(rng, features, n.ReachM())
	}
	g, matches := gridAround(t, readings, 250), make([]Match, 0, len(readings))
	shares, _ := sharesOf(g, readings)
	inEachForm(func(form string) {
		if allocations := testing.AllocsPerRun(5, func() {
			for i := range shares {
				n.MatchShare(matches, g, &shares[i])
			}
			n.Match(readings[0].Position, 0, reading.NoHeading)
		}); allocations > 0 {
			t.Errorf("%s matching allocates %v times", form, allocations)
		}
	})
}

func TestMemoryFollowsTheRoadsAndNotTheArea(t *testing.T) {
	far := street("far", "minor", 0, streets.Point{-70.6, -33.4}, streets.Point{-70.59, -33.41})
	if _, bytes := retained(func() *Network { return mustMake(t, Options{AccuracyM: 8}, northward("near", "minor", 0, 0), far) }); bytes > 100_000 {
		t.Errorf("two streets on two continents take %d bytes", bytes)
	}
}

func TestABadOrHugeMapIsRefused(t *testing.T) {
	good := northward("good", "minor", 0, 0)
	line := func(points ...streets.Point) []api.Street {
		return []api.Street{good, street("bad", "minor", 0, points...)}
	}
	many := func(count int, line func(i float64) streets.Line) (features []api.Street) {
		for i := range count {
			features = append(features, street(fmt.Sprint(i), "minor", 0, line(float64(i))...))
		}
		return features
	}
	meridians := func(count int) []api.Street {
		return many(count, func(i float64) streets.Line { return streets.Line{{i, -80}, {i, 80}} })
	}
	for _, c := range []struct {
		features []api.Street
		accuracy float64
		want     string
	}{
		{nil, 8, "no features"},
		{[]api.Street{good}, 0, "accuracy_m is 0, but must be from 1 to 50"},
		{[]api.Street{good}, 51, "accuracy_m is 51"},
		{[]api.Street{good}, math.NaN(), "accuracy_m is NaN"},
		{[]api.Street{good, good}, 8, "features[1] has no id of its own"},
		{[]api.Street{northward(strings.Repeat("x", 201), "minor", 0, 0)}, 8, "features[0] has an id of 201 bytes"},
		{[]api.Street{northward("a", "footway", 0, 0)}, 8, `features[0] has the kind "footway"`},
		{[]api.Street{northward("a", "minor", -1, 0)}, 8, "features[0] has a limit of -1"},
		{[]api.Street{northward("a", "minor", math.Inf(1), 0)}, 8, "features[0] has a limit of +Inf"},
		{line(), 8, "features[1] is not a line"},
		{line(berlin), 8, "features[1] is not a line"},
		{line(berlin, streets.Point{math.NaN(), 0}), 8, "features[1] is not a line"},
		{line(berlin, streets.Point{391_000, 5_818_000}), 8, "features[1] is not a line"},
		{line(berlin, moved(berlin, 0.001, 0)), 8, "features[1] ends within a centimetre of its start"},
		{line(streets.Point{23, 89.5}, streets.Point{23.1, 89.5}), 8, "features[1] reaches latitude 89.5"},
		{line(streets.Point{179.99, -16.8}, streets.Point{-179.99, -16.8}), 8, "features[1] crosses the 180th meridian"},
		{meridians(170), 8, "features[163] have more than the 8000000 straight pieces"},
		{meridians(24), 8, "scattered over more than"},
		{append(many(1000, func(i float64) streets.Line { return streets.Line{{0, 89 - i/1e4}, {1, 89 - i/1e4}} }), good), 50, "too much ground"},
		{many(4097, func(float64) streets.Line { return streets.Line{berlin, moved(berlin, 5, 5)} }), 8, "more than 4096 pieces of street are near longitude 13.400, latitude 52.500"},
	} {
		if _, err := New(c.features, Options{AccuracyM: c.accuracy}); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

package driving

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/streets"
)

// Roads are the stretches that a fleet may follow, and how fast they are at each time of the week.
type Roads struct {
	segments []segment
	ofID     map[string][]segment
	weights  []float64 // cumulative, for choosing where a trip starts
}

// A segment is a straight piece of a stretch.
type segment struct {
	*stretch
	from, to streets.Point
	metres   float64
	bearing  float64
	last     bool       // of its stretch
	next     []*segment // without turning back
}

type stretch struct {
	name    string
	weight  float64 // how busy it is, beside a minor road
	free    float64 // the mean speed when it is empty, in m/s
	morning float64 // the share of that which is lost in the morning rush hour
	evening float64
}

// By kind of street.
var (
	weights    = map[string]float64{"motorway": 8, "trunk": 6, "primary": 5, "secondary": 4, "tertiary": 2, "minor": 1}
	usualLimit = map[string]float64{"motorway": 28, "trunk": 22, "primary": 14, "secondary": 14, "tertiary": 11}
)

// NewRoads joins stretches wherever they have a vertex in common.
func NewRoads(stretches []streets.Stretch) *Roads {
	r := &Roads{ofID: map[string][]segment{}}
	count := 0
	for _, s := range stretches {
		count += len(s.Line) - 1
	}
	r.segments = make([]segment, 0, count) // so that pointers into it stay valid
	for _, s := range stretches {
		// A road has the same character in every run.
		random := rand.New(rand.NewPCG(xxhash.Sum64String(s.ID), 0))
		of := &stretch{name: s.Name, weight: cmp.Or(weights[s.Kind], 3), free: cmp.Or(s.LimitMPS, usualLimit[s.Kind], 8.3) * between(random, 0.8, 1.15)}
		worst := min(0.4+0.1*of.weight, 0.85)
		of.morning, of.evening = between(random, 0.1, worst), between(random, 0.1, worst)
		first := len(r.segments)
		for i, to := range s.Line[1:] {
			from := s.Line[i]
			r.segments = append(r.segments, segment{
				stretch: of, from: from, to: to, metres: max(streets.Distance(from, to), 0.01), bearing: streets.Bearing(from, to), last: i == len(s.Line)-2,
			})
		}
		r.ofID[s.ID] = r.segments[first:]
	}
	leaving := map[streets.Point][]*segment{}
	total := 0.0
	for i := range r.segments {
		s := &r.segments[i]
		leaving[s.from] = append(leaving[s.from], s)
		total += s.weight * s.metres
		r.weights = append(r.weights, total)
	}
	for i := range r.segments {
		s := &r.segments[i]
		s.next = slices.DeleteFunc(slices.Clone(leaving[s.to]), func(next *segment) bool { return next.to == s.from })
	}
	return r
}

// anywhere chooses a segment, by its length and by how busy it is.
func (r *Roads) anywhere(random *rand.Rand) *segment {
	return &r.segments[sort.SearchFloat64s(r.weights, random.Float64()*r.weights[len(r.weights)-1])]
}

// onward chooses the next segment, preferring main roads and going straight on. It is nil at a dead end.
func (s *segment) onward(random *rand.Rand) (chosen *segment) {
	total := 0.0
	for _, next := range s.next {
		weight := next.weight / (30 + streets.Turn(s.bearing, next.bearing))
		total += weight
		if random.Float64()*total <= weight {
			chosen = next
		}
	}
	return chosen
}

// A rush is how near a moment is to the peaks of the morning and of the evening, each from 0 to 1.
type rush struct{ morning, evening float64 }

// rushAt goes by the clocks of t's zone.
func rushAt(t time.Time) rush {
	hour := float64(t.Hour()) + float64(t.Minute())/60
	peak := func(at, width float64) float64 { return math.Exp(-math.Pow((hour-at)/width, 2)) }
	day := 0.05 + 0.15*peak(13, 5)
	if t.Weekday() == time.Saturday || t.Weekday() == time.Sunday {
		return rush{day, day + 0.15*peak(14, 2.5)}
	}
	return rush{day + 0.7*peak(8, 1.1), day + 0.7*peak(16.5, 1.5)}
}

// cross decides how a vehicle covers a segment: its speed, and how many seconds it then stands at the end.
func (s *segment) cross(class reading.Class, at rush, random *rand.Rand) (mps, wait float64) {
	lost := min(at.morning*s.morning+at.evening*s.evening, 0.8)
	mps = max(1, s.free*(1-lost*between(random, 0.7, 1.2))*(1+0.11*random.NormFloat64()))
	switch {
	case class == reading.Bus && s.last:
		wait = between(random, 6, 14) * (1 + lost)
	case (class == reading.Bus || len(s.next) > 1) && random.Float64() < 0.08+0.3*lost:
		wait = between(random, 2, 12)
	}
	return mps, wait
}

// Sample makes up what vehicles of a class would report on their way along a stretch, at some time: a speed, and for how many seconds.
// The seconds are multiplied by how busy the road is. This is far quicker than moving a fleet.
func (r *Roads) Sample(id string, class reading.Class, when time.Time, vehicles int, random *rand.Rand, report func(mps, seconds float64)) {
	at, segments := rushAt(when), r.ofID[id]
	for range vehicles {
		for i := range segments {
			mps, wait := segments[i].cross(class, at, random)
			report(mps, segments[i].weight*segments[i].metres/mps)
			if wait > 0 {
				report(0, segments[i].weight*wait)
			}
		}
	}
}

// Probe makes up a minute of a thin feed, which has the readings of some ten metres of road perS times a second. The slower the road, the more there are.
// Each is of another vehicle, and is reported with the name of its stretch.
func (r *Roads) Probe(minute time.Time, perS int, random *rand.Rand, report func(name string, _ reading.Reading)) {
	const metres = 10
	rush, first := rushAt(minute), reading.Second(minute.Unix())
	for i := range 60 * perS {
		v := vehicle{class: carClasses[random.IntN(len(carClasses))], on: r.anywhere(random)}
		mps, wait := v.on.cross(v.class, rush, random)
		driven := v.on.metres / mps
		for range int((driven+wait)*metres/v.on.metres + random.Float64()) {
			v.id, v.mps, v.along = random.Uint64(), mps, v.on.metres*min(1, random.Float64()*(driven+wait)/driven)
			report(v.on.name, v.report(first+reading.Second(i/perS)))
		}
	}
}

func between(random *rand.Rand, low, high float64) float64 { return low + (high-low)*random.Float64() }

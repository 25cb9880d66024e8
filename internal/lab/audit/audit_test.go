package audit

import (
	"go/build"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
)

// ring closes a ring of x, y pairs in units of 1e-7 degrees.
func ring(xy ...float64) (r [][2]float64) {
	for i := 0; i < len(xy); i += 2 {
		r = append(r, [2]float64{xy[i] / 1e7, xy[i+1] / 1e7})
	}
	return append(r, r[0])
}

// harbor is a notched square with a hole, and a triangle beside it.
var harbor = api.MultiPolygon(
	[][][2]float64{ring(0, 0, 100, 0, 100, 100, 50, 50, 0, 100), ring(20, 10, 40, 10, 30, 30)},
	[][][2]float64{ring(200, 0, 300, 0, 200, 100)})

// Package acks is part of the checker. It lives elsewhere because the load generator needs it too.
func TestOnlyThePublicAPIIsImported(t *testing.T) {
	for _, dir := range []string{".", "../../load/acks"} {
		p, err := build.ImportDir(dir, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range p.Imports {
			if strings.Contains(path, "/internal/") && !strings.HasSuffix(path, "/internal/load/acks") {
				t.Errorf("the checker imports %s, and would share its mistakes", path)
			}
		}
	}
}

func TestEdgesAreInsideAndHolesAreNot(t *testing.T) {
	a, _ := NewArea(harbor)
	for p, want := range map[[2]int32]bool{
		{0, 0}: true, {50, 0}: true, {50, 50}: true, {75, 75}: true, {10, 50}: true, {100, 100}: true, {250, 50}: true,
		{30, 10}: true, {30, 30}: true, {25, 20}: true, {10, 10}: true, {10, 30}: true,
		{30, 11}: false, {26, 20}: false, {50, 51}: false, {50, 100}: false, {-1, 0}: false, {150, 0}: false, {251, 50}: false, {-5, 100}: false,
	} {
		if got := a.Contains(client.Position{X: p[0], Y: p[1]}); got != want {
			t.Errorf("%v: inside is %v", p, got)
		}
	}
	for box, want := range map[[4]int32]bool{
		{5, 5, 6, 6}: true, {-9, -9, 400, 400}: true, {100, 100, 120, 120}: true, {90, 40, 110, 45}: true,
		{29, 15, 31, 17}: false, {45, 70, 55, 90}: false, {260, 60, 300, 100}: false,
	} {
		if got := a.Touches(client.Position{X: box[0], Y: box[1]}, client.Position{X: box[2], Y: box[3]}); got != want {
			t.Errorf("%v: touching is %v", box, got)
		}
	}
}

func TestTheIndexFindsWhatTestingEveryReadingFinds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scale := rapid.SampledFrom([]int{1, 7, 16, 40_000_000}).Draw(t, "scale")
		var parts [][][][2]float64
		for range rapid.IntRange(1, 3).Draw(t, "parts") {
			var xy []float64
			for range 2 * rapid.IntRange(3, 8).Draw(t, "vertices") {
				xy = append(xy, float64(scale*rapid.IntRange(-22, 22).Draw(t, "xy")))
			}
			parts = append(parts, [][][2]float64{ring(xy...)})
		}
		a, _ := NewArea(api.MultiPolygon(parts...))
		var readings []client.Reading
		want := make([]uint32, 41*41)
		for i := range want {
			p := client.Position{X: int32(scale * (i%41 - 20)), Y: int32(scale * (i/41 - 20))}
			readings = append(readings, client.Reading{Position: p, Speed: client.Speed(i)})
			if a.Contains(p) {
				want[i] = 1
			}
		}
		l := newBucketGrid(pointOf(readings[0].Position), pointOf(readings[len(want)-1].Position), rapid.IntRange(1, 3000).Draw(t, "buckets"))
		x := index{bucketGrid: &l}
		got := make([]uint32, len(want))
		x.fill(readings, make([]uint32, len(readings)))
		x.count(l.footprint(a), nil, []int{0}, got)
		if !slices.Equal(got, want) {
			t.Fatal("the index lost, doubled or added a reading")
		}
	})
}

func TestNearestRankIsThatOfTheDecimal(t *testing.T) {
	for _, c := range []struct {
		quantile float64
		n, rank  uint64
	}{{0, 9, 1}, {1, 9, 9}, {0.5, 10, 5}, {0.5, 11, 6}, {0.07, 100, 7}, {0.999, 1000, 999}, {1e-9, 5, 1}} {
		if got := nearestRank(c.quantile, c.n); got != c.rank {
			t.Errorf("%v of %d is rank %d, want %d", c.quantile, c.n, got, c.rank)
		}
	}
}

// A fixture is six seconds of readings, and the answers that sorting them gives.
type fixture struct {
	Record
	query    *Query
	readings []client.Reading
	answers  []api.Answer
}

func newFixture() *fixture {
	s := &fixture{}
	asked := api.Query{Area: harbor, Quantiles: []float64{0, 0.5, 0.99, 1}, WindowS: 2, RefreshS: 1, Epsilon: 0.01}
	asked.ThresholdsMPS = []float64{9.996}
	s.query, _ = NewQuery(asked, api.Registered{ID: "harbor", FirstEndMS: 10_000, Digest: "d"})
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 20_000 {
		r := client.Reading{Vehicle: uint64(i), Time: 10_000 + random.Int64N(6000), Speed: client.Speed(max(0, random.IntN(3000)-1000)),
			Position: client.Position{X: random.Int32N(320) - 10, Y: random.Int32N(120) - 10}}
		if i%50 == 0 {
			s.Ack(r, client.Unknown)
			s.Ack(r, client.Late)
			continue
		}
		s.readings = append(s.readings, r)
		for range 1 + i%2 {
			s.Ack(r, client.Saved)
		}
	}
	for end := int64(10_000); end <= 16_000; end += 1000 {
		s.answers = append(s.answers, s.sorted(end))
	}
	return s
}

func (s *fixture) sorted(end int64) api.Answer {
	var speeds []float64
	for _, r := range s.readings {
		if end-2000 <= r.Time && r.Time < end && s.query.Area.Contains(r.Position) {
			speeds = append(speeds, r.Speed.MPS())
		}
	}
	slices.Sort(speeds)
	a := api.Answer{Query: "harbor", Status: api.Empty, StartMS: end - 2000, EndMS: end, CutoffMS: end + 500, Epsilon: 0.01,
		Area: api.Area{Digest: "d", BBox: [4]float64{0, 0, 300e-7, 100e-7}}, Count: uint64(len(speeds))}
	for _, q := range s.query.Asked.Quantiles {
		if a.Count > 0 {
			v := speeds[nearestRank(q, a.Count)-1]
			a.Status = api.OK
			a.Values = append(a.Values, api.Value{Quantile: q, SpeedMPS: v, LowMPS: v, HighMPS: v})
		}
	}
	if n := float64(len(speeds)); n > 0 {
		for _, v := range speeds {
			a.MeanMPS += v / n
		}
		slower, _ := slices.BinarySearch(speeds, 10.005)
		share := (n - float64(slower)) / n
		a.Above = []api.Share{{SpeedMPS: 10, Share: share, Low: share, High: share}}
	}
	return a
}

func (s *fixture) check(t *testing.T) Result {
	stream := s.Subscribe(s.query, 0)
	for _, a := range s.answers {
		stream.Got(a)
	}
	stream.Due(16_000)
	return s.Check(t.Context())
}

func TestTrueAnswersPass(t *testing.T) {
	s := newFixture()
	s.answers[3].Values[1].SpeedMPS += 0.1
	s.answers[3].Error = 0.01
	s.answers[4] = api.Answer{Query: "harbor", Status: api.Gap, FirstEndMS: 14_000, EndMS: 15_000, Reason: "no merger"}
	s.answers = slices.Delete(s.answers, 5, 6)
	if r := s.check(t); r.Err() != nil || r.Checked != 5 || r.WorstErrorOverBound < 0.1 || r.WorstErrorOverBound > 1 {
		t.Errorf("%+v", r)
	}
}

func TestRankErrorIsMeasuredEvenWhereTheCountIsWrong(t *testing.T) {
	s := newFixture()
	miscounted := s.sorted(13_000)
	misplaced := s.sorted(14_000)
	miscounted.Count++
	misplaced.Count++
	misplaced.Values[1].SpeedMPS += 3
	got := Measure(t.Context(), []Claim{{s.query, miscounted}, {s.query, misplaced}}, TruthOf(s.readings, nil))
	if got[0].Count != miscounted.Count-1 || got[0].BreaksBound() || !got[1].BreaksBound() || got[1].RankError < 0.05 {
		t.Errorf("%+v", got)
	}
}

func TestEachViolationIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		kind    Kind
		corrupt func(*fixture, *api.Answer)
	}{
		"one reading too many": {WrongCount, func(_ *fixture, a *api.Answer) { a.Count++ }},
		"one reading too few":  {WrongCount, func(_ *fixture, a *api.Answer) { a.Count-- }},
		"empty though it is not": {WrongCount, func(_ *fixture, a *api.Answer) {
			a.Status = api.Empty
			a.Count = 0
			a.Values, a.Above, a.MeanMPS = nil, nil, 0
		}},
		"withheld for no reason": {WrongCount, func(_ *fixture, a *api.Answer) {
			a.Status = api.Withheld
			a.Values, a.Above, a.MeanMPS = nil, nil, 0
		}},
		"further off than it says":  {WrongRank, func(_ *fixture, a *api.Answer) { a.Values[1].SpeedMPS += 0.1 }},
		"says more than its bound":  {WrongRank, func(_ *fixture, a *api.Answer) { a.Error = 0.011 }},
		"a band that is too high":   {WrongBand, func(_ *fixture, a *api.Answer) { a.Values[1].LowMPS += 0.01; a.Values[1].HighMPS++ }},
		"a band that is too low":    {WrongBand, func(_ *fixture, a *api.Answer) { a.Values[1].HighMPS -= 0.01; a.Values[1].LowMPS-- }},
		"a mean that is off":        {WrongMean, func(_ *fixture, a *api.Answer) { a.MeanMPS += 0.0006 }},
		"a share beside its band":   {WrongShare, func(_ *fixture, a *api.Answer) { a.Above[0] = api.Share{SpeedMPS: 10, Share: 0.5, Low: 0.5, High: 0.5} }},
		"a wrong share that stands": {WrongShare, func(_ *fixture, a *api.Answer) { a.Standing = new(0.99) }},
		"a share's band too wide":   {WrongShare, func(_ *fixture, a *api.Answer) { a.Above[0].High += 0.021 }},
		"a share left out":          {Malformed, func(_ *fixture, a *api.Answer) { a.Above = nil }},
		"another window":            {Malformed, func(_ *fixture, a *api.Answer) { a.StartMS += 1000 }},
		"another bound":             {Malformed, func(_ *fixture, a *api.Answer) { a.Epsilon = 0.05 }},
		"another area":              {Malformed, func(_ *fixture, a *api.Answer) { a.Area.BBox[2] += 1e-7 }},
		"a quantile left out":       {Malformed, func(_ *fixture, a *api.Answer) { a.Values = a.Values[:3] }},
		"incomplete, with a number": {Malformed, func(_ *fixture, a *api.Answer) { a.Status = api.Incomplete }},
		"incomplete, yet covered": {Malformed, func(_ *fixture, a *api.Answer) {
			a.Status = api.Incomplete
			a.Values, a.Above, a.MeanMPS = nil, nil, 0
			a.Covered = 1
		}},
		"a window skipped":         {Missing, func(s *fixture, _ *api.Answer) { s.answers = slices.Delete(s.answers, 3, 4) }},
		"the last window withheld": {Missing, func(s *fixture, _ *api.Answer) { s.answers = s.answers[:6] }},
		"a window twice":           {Disorder, func(s *fixture, a *api.Answer) { s.answers = slices.Insert(s.answers, 3, *a) }},
		"saved, and then late":     {Contradiction, func(s *fixture, _ *api.Answer) { s.Ack(s.readings[0], client.Late) }},
	} {
		s := newFixture()
		c.corrupt(s, &s.answers[3])
		if r := s.check(t); r.Wrong != 1 || r.Kinds[c.kind] != 1 {
			t.Errorf("%s: want one fault of kind %s, got %v", name, c.kind, r.Err())
		}
	}
}

func TestAReadingWithStatusUnknownMayCountOnceOrNot(t *testing.T) {
	for extra, wrong := range []int{0, 0, 1} {
		s := newFixture()
		s.Ack(client.Reading{Vehicle: 1 << 40, Time: 15_500, Position: client.Position{X: 5, Y: 5}}, client.Unknown)
		s.answers[6].Count += uint64(extra)
		if r := s.check(t); r.Wrong != wrong || r.Undecided != min(extra, 1) || len(s.Unsettled()) != 1 {
			t.Errorf("counted %d times: %+v", extra, r)
		}
	}
}

func TestFiltersMeanWhatTheAPISays(t *testing.T) {
	// The corridor runs north, and then east.
	corridor := api.Query{Area: api.LineString([][2]float64{{0, 0}, {0, 0.001}, {0.001, 0.001}}), WidthM: 20}
	const none = -1
	for _, c := range []struct {
		api.Measures
		x, y    int32
		class   string
		in, out []float64
	}{
		{Measures: api.Measures{HeadingDeg: []int{315, 45}}, in: []float64{314.5, 0, 360, 45.4}, out: []float64{314.4, 45.5, 180, none}},
		{Measures: api.Measures{HeadingDeg: []int{7, 7}}, in: []float64{7}, out: []float64{6, 8}},
		{Measures: api.Measures{Classes: []string{"other"}}, in: []float64{none, 7}},
		{Measures: api.Measures{Classes: []string{"other", "tram"}}, class: "bus", out: []float64{none, 7}},
		{Measures: api.Measures{Direction: api.Along}, y: 5000, in: []float64{315, 45}, out: []float64{314, 46, none}},
		{Measures: api.Measures{Direction: api.Against}, x: 5000, y: 10000, in: []float64{225, 315}, out: []float64{224, 316, 90}},
		{Measures: api.Measures{Direction: api.Along}, x: -100, y: 10300, in: []float64{0}, out: []float64{90}}, // a tie
	} {
		corridor.Measures = c.Measures
		q, _ := NewQuery(corridor, api.Registered{})
		for _, heading := range slices.Concat(c.in, c.out) {
			a, _ := client.NewAttributes(client.NoHeading, c.class)
			if heading != none {
				a, _ = client.NewAttributes(heading, c.class)
			}
			if got := q.Filter()(client.Position{X: c.x, Y: c.y}, Stated{Attributes: a}); got != slices.Contains(c.in, heading) {
				t.Errorf("%+v: heading %v passes: %v", c, heading, got)
			}
		}
	}
}

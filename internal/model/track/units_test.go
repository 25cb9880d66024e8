package track

import (
	"math"
	"math/rand/v2"
	"testing"
)

// A queue is how vehicles drive north-east, and how they report it.
type queue struct {
	mps           func(random *rand.Rand) float64 // for the next 15 s
	everyS        int
	errorMetres   float64 // correlated over 30 s
	roundedMetres float64
}

func crawls(random *rand.Rand) float64 { return 1.2 + 1.8*random.Float64() }
func creeps(random *rand.Rand) float64 { return float64(random.IntN(2)) * crawls(random) }
func dashes(random *rand.Rand) float64 { return []float64{1.5, 1.5, 1.5, 10}[random.IntN(4)] }

// shareCalledWrong returns that of twenty vehicles' readings in an hour, if they state a multiple of their speeds.
func (q queue) shareCalledWrong(factor float64) float64 {
	var units Units
	var fleet [20]struct{ mps, way, east, north float64 }
	random, kept, all, wrong := rand.New(rand.NewPCG(1, 2)), math.Exp(-1.0/30), 0.0, 0.0
	drift := func(metres float64) float64 {
		return kept*metres + math.Sqrt(1-kept*kept)*q.errorMetres*random.NormFloat64()
	}
	round := func(metres float64) float64 { return math.Round(metres/q.roundedMetres) * q.roundedMetres }
	for second := range 3600 {
		for id := range fleet {
			v := &fleet[id]
			if second%15 == id%15 {
				v.mps = q.mps(random)
			}
			v.way, v.east, v.north = v.way+v.mps, drift(v.east), drift(v.north)
			if second%q.everyS != 0 {
				continue
			}
			r := step{float64(second), round(0.6*v.way + v.east), round(0.8*v.way + v.north)}.reading()
			r.Vehicle = uint64(id)
			all++
			if verdict := units.Judge(&r, factor*v.mps); verdict.IsWrong() || verdict == Unjudged && units.Verdict().IsWrong() {
				wrong++
			}
		}
	}
	return wrong / all
}

func TestTheTrueSpeedsOfAQueueAreNotTooLow(t *testing.T) {
	for name, q := range map[string]queue{
		"a crawl with errors of 8 m":           {crawls, 1, 8, 0.1},
		"a crawl with errors of 20 m":          {crawls, 5, 20, 0.1},
		"a crawl with four decimals":           {crawls, 1, 0, 11},
		"stops and starts with three decimals": {creeps, 5, 0, 111},
		"dashes between the readings":          {dashes, 30, 0, 0.1},
	} {
		if share := q.shareCalledWrong(1); share > 0.001 {
			t.Errorf("%s: %.1f%% of the readings are left out", name, 100*share)
		}
	}
}

func TestSpeedsThatAreTooLowStillShowInTrafficThatCrawlsNowAndThen(t *testing.T) {
	town := func(random *rand.Rand) float64 { return []float64{0, 2, 10, 12, 14}[random.IntN(5)] }
	for _, factor := range []float64{1 / 1.6, 1 / 3.6} {
		if share := (queue{town, 5, 8, 0.1}).shareCalledWrong(factor); share < 0.5 {
			t.Errorf("at %.2f times their speeds, %.1f%% of the readings are left out", factor, 100*share)
		}
	}
}

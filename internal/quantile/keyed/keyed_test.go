package keyed

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/table"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

type example struct {
	step   reading.Second
	speed  reading.Speed
	mark   Mark
	cohort reading.Cohort
}

// anySpeed has ties, standing vehicles and both ends of the range.
func anySpeed(random *rand.Rand, segment uint32) reading.Speed {
	switch n := random.IntN(100); {
	case n < 20 || segment%7 == 0:
		return 0
	case n < 30 || segment%7 == 1:
		return 1390
	case n < 31:
		return reading.MaxSpeed
	}
	return reading.Speed(random.IntN(10 << (segment % 9)))
}

func TestSumsOfRunsAndBlocksAreExactButForSlackWithinTheBound(t *testing.T) {
	const pieces = 3
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		weight, epsilon := reading.Weight(seed%2), []float64{0, 0.001, 0.01, 0.1, 0.5}[seed%5]
		bySegment := map[int][]example{}
		summer := NewSummer()
		var sources []Source
		for range 30 {
			var stager Stager
			step := reading.Second(100 + 5*random.IntN(12))
			for range random.IntN(1 << random.IntN(14)) {
				segment := uint32(random.IntN(1<<random.IntN(8))*97) % (pieces * table.PieceSegments)
				e := example{step, anySpeed(random, segment), Mark(random.IntN(3)), reading.Cohort(random.IntN(16))}
				stager.Add(segment, e.speed, e.cohort, e.mark)
				bySegment[int(segment)] = append(bySegment[int(segment)], e)
			}
			sources = append(sources, Source{Step: step, Run: stager.Run()})
			if random.IntN(2) == 0 { // any of the sources are rounded into one, with any part of the bound
				random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
				first := random.IntN(len(sources))
				merged := Source{Step: slices.MinFunc(sources[first:], func(a, b Source) int { return int(a.Step - b.Step) }).Step}
				r := Rounding{Weight: weight, Epsilon: epsilon * float64(1+random.IntN(4)) / 4, Step: merged.Step}
				for piece := range pieces {
					merged.Block = append(merged.Block, summer.Round(sources[first:], piece, r))
				}
				sources = append(sources[:first], merged)
			}
		}
		for piece := range pieces {
			summer.Each(sources, piece, weight, func(offset int, sum *Sum) {
				check(t, sum, bySegment[piece*table.PieceSegments+offset], epsilon)
				delete(bySegment, piece*table.PieceSegments+offset)
			})
		}
		if len(bySegment) > 0 || t.Failed() {
			t.Fatalf("seed %d: %d segments were not visited", seed, len(bySegment))
		}
	}
}

func check(t *testing.T, got *Sum, examples []example, epsilon float64) {
	var want Sum
	steps := map[reading.Second]answer.Sample{}
	var weights [speeds]uint64
	for _, e := range examples {
		if e.mark == Classless {
			want.Unjudged.Class++
			continue
		}
		weight := uint64(1)
		if got.weight == reading.ByDistance {
			weight = uint64(e.speed)
		}
		weights[e.speed] += weight
		want.Add(sketch.Totals{Count: 1, Standing: 1 - min(uint64(e.speed), 1), Weight: weight, Sum: weight * uint64(e.speed)})
		want.Cohorts.Note(e.cohort, e.speed)
		want.CloseCalls += uint64(e.mark)
		steps[e.step] = answer.Sample{Count: steps[e.step].Count + 1, Sum: steps[e.step].Sum + 10*uint64(e.speed)}
	}
	for _, start := range slices.Sorted(maps.Keys(steps)) {
		want.Steps = append(want.Steps, answer.StepSample{Start: start, Sample: steps[start]})
	}
	if got.Totals != want.Totals || got.CloseCalls != want.CloseCalls || got.Prefixes != want.Prefixes {
		t.Errorf("totals are %v, %d and %v, not %v, %d and %v", got.Totals, got.CloseCalls, got.Unjudged, want.Totals, want.CloseCalls, want.Unjudged)
	}
	if got.OnlyEnds && (got.Steps[0] != want.Steps[0] || got.Steps[len(got.Steps)-1] != want.Steps[len(want.Steps)-1]) || !got.OnlyEnds && !slices.Equal(got.Steps, want.Steps) {
		t.Errorf("the steps are %v, not %v", got.Steps, want.Steps)
	}
	if got.Slack > sketch.Budget(want.Weight, epsilon) {
		t.Errorf("a weight of %d has slack %d", want.Weight, got.Slack)
	}
	var exact, sketched uint64
	next := 0
	for speed, weight := range weights {
		exact += weight
		if next < len(got.Speeds) && int(got.Speeds[next]) == speed {
			sketched, next = got.Running[next], next+1
		}
		if max(exact, sketched)-min(exact, sketched) > got.Slack || (exact == 0) != (sketched == 0) || (exact == want.Weight) != (sketched == want.Weight) {
			t.Errorf("up to speed %d the weight is %d of %d, and the sketch has %d with slack %d", speed, exact, want.Weight, sketched, got.Slack)
			return
		}
	}
}

package httpapi

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A road has lanes in which each car follows the one ahead, up to a signal at its end.
type road struct {
	id              string
	lanes           int
	metres, limit   float64
	perHour         float64 // cars that enter each lane
	greenS, offsetS int     // of a cycle of 90 s
	narrowsTo       float64 // if not 0, the speed in its last metres
}

// A report is a reading, and when it arrives.
type report struct {
	second, arrives int
	speed           reading.Speed
	cohort          reading.Cohort
}

// drive returns what one car in twenty reports, each every 3 to 30 s, and 5 to 60 s late.
func (r road) drive(random *rand.Rand, seconds int) (reports []report) {
	const spacing, headwayS, cycleS = 7, 1.3, 90
	type car struct {
		at, speed, wish float64
		every, phase    int
	}
	for range r.lanes {
		var cars []*car
		for second := range seconds {
			ahead := math.Inf(1)
			if (second+r.offsetS)%cycleS >= r.greenS {
				ahead = r.metres + spacing - 1
			}
			for _, c := range cars {
				c.speed = min(c.speed+2, c.wish, max(ahead-c.at-spacing, 0)/headwayS)
				if r.narrowsTo > 0 && c.at > r.metres-30 {
					c.speed = min(c.speed, r.narrowsTo)
				}
				ahead = c.at
				if c.speed < 0.3 {
					c.speed = 0
				}
				c.at += c.speed
				if c.every > 0 && (second+c.phase)%c.every == 0 {
					reports = append(reports, report{second, second + 5 + random.IntN(56), reading.Speed(100 * c.speed), reading.CohortOf(math.Float64bits(c.wish))})
				}
			}
			cars = slices.DeleteFunc(cars, func(c *car) bool { return c.at > r.metres })
			if random.Float64() < r.perHour/3600 && (len(cars) == 0 || cars[len(cars)-1].at > spacing) {
				c := &car{speed: r.limit, wish: r.limit * (0.85 + 0.3*random.Float64()), phase: random.IntN(30)}
				if random.IntN(20) == 0 {
					c.every = 3 + random.IntN(28)
				}
				cars = append(cars, c)
			}
		}
	}
	return reports
}

// streetWindow answers as a merger does for a street's five minutes, from the reports that have arrived.
func streetWindow(reports []report, end int) (a answer.Answer) {
	const window, step = 300, 10
	var sum sketch.Window
	var steps []answer.StepSample
	builder := sketch.NewBuilder()
	first, last := end, 0
	for _, r := range reports {
		if r.second < end-window || r.arrives >= end {
			continue
		}
		builder.AddUnsorted([]reading.Speed{r.speed})
		var cohorts reading.Cohorts
		cohorts.Note(r.cohort, r.speed)
		pane := builder.Pane(0).With(reading.Unjudged{}, &cohorts)
		sum.Add(pane)
		start := r.second / step * step
		steps = append(steps, answer.StepSample{Start: reading.Second(start), Sample: pane.Totals().Sample(reading.ByTime)})
		first, last = min(first, start), max(last, start)
	}
	a.Observed, a.MayGrow = 1, true
	sum.Answer(&view.Spec{Quantiles: []float64{0.5}}, &a)
	if a.Count > 0 {
		a.Flow.Before, a.Flow.After = first-(end-window), end-last-step
	}
	if a.NeedsStop(window) {
		a.Flow.Stop = answer.FindStop(steps, step, a.Flow.Fleet.Excess)
	}
	return a
}

// town has three queues, among sixty streets on which cars only wait for a signal, and ten free stretches of motorway.
func town(random *rand.Rand) []road {
	roads := []road{
		{id: "queue-motorway", lanes: 3, metres: 400, limit: 27.8, perHour: 1800, greenS: 90, narrowsTo: 2.5},
		{id: "queue-main-road", lanes: 2, metres: 400, limit: 13.9, perHour: 900, greenS: 15},
		{id: "queue-road-works", lanes: 2, metres: 400, limit: 13.9, perHour: 900, greenS: 90, narrowsTo: 1},
	}
	for i := range 60 {
		roads = append(roads, road{
			id: fmt.Sprint("signal-", i), lanes: 1, metres: 100 + 300*random.Float64(), limit: 13.9, perHour: 50 + 450*random.Float64(), greenS: 45, offsetS: random.IntN(90),
		})
	}
	for i := range 10 {
		roads = append(roads, road{id: fmt.Sprint("free-", i), lanes: 2, metres: 400, limit: 27.8, perHour: 1000, greenS: 90})
	}
	return roads
}

func TestQueuesLeadTheRankingOfAThinFeed(t *testing.T) {
	const warmUp, seconds = 1200, 1200 + 3600
	r, random := newHarness(t, 1), rand.New(rand.NewPCG(1, 1))
	roads, reports := town(random), map[string][]report{}
	var hour api.Import
	for _, road := range roads {
		q := someQuery()
		q.LimitMPS, q.WindowS = road.limit, 300
		_, err := r.client(0).PutQuery(t.Context(), road.id, q)
		r.must(err)
		reports[road.id] = road.drive(random, seconds)
		hour.Queries = append(hour.Queries, api.ImportedQuery{Query: road.id, Bins: binsOf(reports[road.id], warmUp, seconds)})
	}
	r.must(r.gateways[0].catchUp(t.Context()))
	leading := func(worst api.LatestAnswers) (queues int) {
		for _, rank := range worst.Ranking[:min(3, len(worst.Ranking))] {
			if strings.HasPrefix(rank.Query, "queue") && rank.Jam {
				queues++
			}
		}
		return queues
	}

	windows, led, otherJams := 0, 0, 0
	for end := warmUp; end <= seconds; end += 60 {
		windows++
		var answers []answer.Answer
		for _, road := range roads {
			a, frame := streetWindow(reports[road.id], end), r.ok(road.id, windows, 0)
			a.Query, a.End = frame.Query, frame.End
			answers = append(answers, a)
		}
		r.send(answers...)
		worst, err := r.client(0).Worst(t.Context(), client.Search{})
		r.must(err)
		led += leading(worst)
		for _, rank := range worst.Ranking {
			if rank.Jam && !strings.HasPrefix(rank.Query, "queue") {
				otherJams++
			}
		}
		if leading(worst) == 0 || worst.LeftOut.Thin == 0 || worst.Total+worst.LeftOut.Thin+worst.LeftOut.NoReadings != len(roads) {
			t.Errorf("at %d s: %+v, without %+v", end, worst.Ranking, worst.LeftOut)
		}
	}
	t.Logf("queues had %d of %d places at the top, and the other roads were a jam in %d of %d windows", led, 3*windows, otherJams, (len(roads)-3)*windows)
	// A queue of a hundred cars has five that report, and now and then none.
	if led < 3*windows*95/100 || otherJams > (len(roads)-3)*windows*3/100 {
		t.Fail()
	}

	r.must(r.client(0).ImportHistory(t.Context(), hour))
	worst, err := r.client(0).WorstIn(t.Context(), client.Search{}, api.Period{FromMS: hourAgo - 3600_000, ToMS: hourAgo})
	r.must(err)
	if leading(worst) != 3 {
		t.Errorf("over the hour: %+v", worst.Ranking)
	}
}

// binsOf makes the bins of the reports between two seconds. They end an hour ago.
func binsOf(reports []report, from, to int) (bins []api.ImportedBin) {
	for start := from; start < to; start += 300 {
		counts := map[uint16]uint32{}
		for _, r := range reports {
			if start <= r.second && r.second < start+300 {
				counts[uint16(r.speed)]++
			}
		}
		bin := api.ImportedBin{StartMS: hourAgo - 1000*int64(to-start), SpeedsCMPS: slices.Sorted(maps.Keys(counts))}
		for _, speed := range bin.SpeedsCMPS {
			bin.Counts = append(bin.Counts, counts[speed])
		}
		bins = append(bins, bin)
	}
	return bins
}

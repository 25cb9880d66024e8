package main

import (
	"fmt"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

type score struct {
	held   int
	widths []float64
}

func (s *score) add(low, truth, high float64) {
	s.held, s.widths = s.held+count(low <= truth && truth <= high), append(s.widths, high-low)
}

func percentile(values []float64, q float64) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[int(q*float64(len(values)-1))]
}

// judgeIntervals prints how often each holds the figure of all vehicles, and its median width in km/h or in percent.
func (s *scene) judgeIntervals(all feed) {
	fmt.Println("| feed | minutes | weight | windows | mean | p15 | p50 | p85 | p95 | over the limit | vehicles over true: p5, p50, p95 |")
	for _, c := range []struct {
		share             float64
		shortest, longest int32
		window            int
	}{{0.05, 3, 30, 5}, {0.05, 1, 1, 15}, {0.05, 30, 30, 15}, {0.2, 5, 5, 5}, {0.02, 3, 30, 60}, {0.2, 3, 30, 60}} {
		for weight, name := range []string{"time", "distance"} {
			scores, ratios := make([]score, len(quantiles)+2), []float64{}
			for seed := range uint64(4) {
				f := s.sample(seed+1, c.share, c.shortest, c.longest)
				for segment, limit := range s.limits {
					threshold, _ := reading.SpeedOf(limit)
					for m := 0; m+c.window <= minutes; m += c.window {
						a := answerOf(f[segment][m:m+c.window], reading.Weight(weight), threshold, true)
						sampling := a.Flow.Fleet.Sampling
						if !sampling.HasIntervals() {
							continue
						}
						truth := answerOf(all[segment][m:m+c.window], reading.Weight(weight), threshold, false)
						low, high := sampling.OfMean(a.Mean)
						scores[0].add(3.6*low.MPS(), 3.6*truth.Mean.MPS(), 3.6*high.MPS())
						for i, q := range quantiles {
							low, high := sampling.OfQuantile(q, a.Values[i])
							scores[1+i].add(3.6*low.MPS(), 3.6*truth.Values[i].Speed.MPS(), 3.6*high.MPS())
						}
						least, most := sampling.OfShare(a.Band(a.Above[0]))
						scores[len(scores)-1].add(100*least, 100*truth.Above[0], 100*most)
						vehicles := map[uint64]bool{}
						for _, r := range slices.Concat(f[segment][m : m+c.window]...) {
							vehicles[r.vehicle] = true
						}
						ratios = append(ratios, float64(sampling.Vehicles)/float64(len(vehicles)))
					}
				}
			}
			fmt.Printf("| %.0f%%, %d to %d s | %d | %s | %d |", 100*c.share, c.shortest, c.longest, c.window, name, len(ratios))
			for _, one := range scores {
				fmt.Printf(" %d (%.0f) |", 100*one.held/max(len(ratios), 1), percentile(one.widths, 0.5))
			}
			fmt.Printf(" %.2f, %.2f, %.2f |\n", percentile(ratios, 0.05), percentile(ratios, 0.5), percentile(ratios, 0.95))
		}
	}
}

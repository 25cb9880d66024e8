package gtfs

import (
	"cmp"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/streets"
)

// maxDetour is the metres from a stop to its trip's shape beyond which the shape is taken to be wrong there.
const maxDetour = 100

// locate returns how many metres along a shape each stop is, or NaN for one that is far from it.
//
// A route may pass a place twice, so a stop's nearest segment can be the wrong one. Of all the ways to
// give the stops segments in order, this takes the one whose distances add up to the least.
func locate(stops, shape streets.Line) []float64 {
	along := slices.Repeat([]float64{math.NaN()}, len(stops))
	if len(shape) < 2 {
		return along
	}
	// A choice puts a stop on a segment.
	type choice struct {
		share, metres float64
		sum           float64 // the least sum of distances, for this stop and the stops before it
		before        int     // the segment of the stop before it
	}
	choices := make([][]choice, len(stops))
	for i, p := range stops {
		earlier := -1 // the best segment before j for the stop before
		for j := range shape[1:] {
			c := choice{before: j}
			c.share, c.metres = streets.Nearest(shape[j], shape[j+1], p)
			if i > 0 {
				last := choices[i-1]
				c.sum = last[j].sum
				if c.share < last[j].share {
					c.sum += maxDetour // it would be driving backwards
				}
				if earlier >= 0 && last[earlier].sum <= c.sum {
					c.sum, c.before = last[earlier].sum, earlier
				}
				if earlier < 0 || last[j].sum < last[earlier].sum {
					earlier = j
				}
			}
			c.sum += min(c.metres, maxDetour)
			choices[i] = append(choices[i], c)
		}
	}
	final := choices[len(stops)-1]
	j := slices.Index(final, slices.MinFunc(final, func(a, b choice) int { return cmp.Compare(a.sum, b.sum) }))
	for i := range slices.Backward(stops) {
		c := choices[i][j]
		if c.metres < maxDetour {
			along[i] = shape[:j+1].Length() + c.share*streets.Distance(shape[j], shape[j+1])
		}
		j = c.before
	}
	return along
}

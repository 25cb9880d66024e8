package change

import (
	"math"
	"time"
)

// A Part is the figure of one day or quarter hour of a period.
type Part struct {
	Start time.Time // in the user's zone
	Value float64
}

// shiftOf estimates by how much the parts after differ from the parts of the same kind before. It also says
// how far the shift stands out from the scatter, in standard deviations of a normal distribution.
//
// It is Student's t test of the least squares fit of "value = level of the kind + shift". With one part of each kind, that is the paired test.
func shiftOf(before, after []Part, kind func(time.Time) int) (shift, sigmas float64) {
	var kinds [4 * 24][2][]float64
	for side, parts := range [][]Part{before, after} {
		for _, p := range parts {
			values := &kinds[kind(p.Start)][side]
			*values = append(*values, p.Value)
		}
	}
	weights, sum, squares, freedom := 0.0, 0.0, 0.0, -1.0
	for _, sides := range kinds {
		m, n := float64(len(sides[0])), float64(len(sides[1]))
		if m == 0 || n == 0 {
			continue
		}
		was, squaresBefore := meanAndSquares(sides[0])
		is, squaresAfter := meanAndSquares(sides[1])
		weight := m * n / (m + n)
		weights, sum, freedom = weights+weight, sum+weight*(is-was), freedom+m+n-1
		squares += squaresBefore + squaresAfter + weight*(is-was)*(is-was)
	}
	if freedom < 3 || sum == 0 { // So few parts can agree exactly by luck.
		return 0, 0
	}
	shift = sum / weights
	unexplained := max(0, squares-shift*sum)
	return shift, math.Sqrt((freedom - 0.5) * math.Log(squares/unexplained)) // a close normal approximation of t
}

func meanAndSquares(values []float64) (mean, squares float64) {
	for _, v := range values {
		mean += v / float64(len(values))
	}
	for _, v := range values {
		squares += (v - mean) * (v - mean)
	}
	return mean, squares
}

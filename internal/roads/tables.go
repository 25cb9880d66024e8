package roads

import "math"

// one is 1 in sines, directions and scales.
const one = 1 << 14

// sines are written out because math.Sin may differ between architectures in its last bit.
var sines = [91]int16{
	0, 286, 572, 857, 1143, 1428, 1713, 1997, 2280, 2563, 2845, 3126, 3406, 3686, 3964,
	4240, 4516, 4790, 5063, 5334, 5604, 5872, 6138, 6402, 6664, 6924, 7182, 7438, 7692, 7943,
	8192, 8438, 8682, 8923, 9162, 9397, 9630, 9860, 10087, 10311, 10531, 10749, 10963, 11174, 11381,
	11585, 11786, 11982, 12176, 12365, 12551, 12733, 12911, 13085, 13255, 13421, 13583, 13741, 13894, 14044,
	14189, 14330, 14466, 14598, 14726, 14849, 14968, 15082, 15191, 15296, 15396, 15491, 15582, 15668, 15749,
	15826, 15897, 15964, 16026, 16083, 16135, 16182, 16225, 16262, 16294, 16322, 16344, 16362, 16374, 16382,
	16384,
}

// A pair is two factors, for east and north.
type pair struct{ x, y int16 }

// bearings has the direction of each whole degree clockwise from north.
var bearings = func() (all [360]pair) {
	for d := range 90 {
		sin, cos := sines[d], sines[90-d]
		all[d], all[d+90], all[d+180], all[d+270] = pair{sin, cos}, pair{cos, -sin}, pair{-sin, -cos}, pair{-cos, sin}
	}
	return all
}()

// lonScale is the length of a unit of longitude at a latitude short of the poles, where a unit of latitude is one.
func lonScale(y int64) int64 {
	const degree = 10_000_000
	d, rest := abs(y)/degree, abs(y)%degree
	near, far := int64(sines[90-d]), int64(sines[89-d])
	return near - (near-far)*rest/degree
}

// isqrt is the square root, rounded down. Floating point only makes the first guess.
func isqrt(a int64) int64 {
	root := int64(math.Sqrt(float64(a)))
	for root*root > a {
		root--
	}
	for (root+1)*(root+1) <= a {
		root++
	}
	return root
}

func abs[T int32 | int64](a T) T { return max(a, -a) }

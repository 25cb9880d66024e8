// Package sketch counts readings by speed, with an exact total and an exact bound on the rank error.
//
// Write F(v) for the number of readings at or below speed v. A sketch is a set of weighted speeds whose own F is, at
// every v, within some whole number of the true one. That number, the accumulated rank error, is called its slack. The
// total weight is exact, and so are the least and the greatest speed.
//
// Sketches of disjoint readings add: weights add, and so do slacks. Taking away a sketch that
// was added takes its slack away too. Nothing is random, so the same readings always give the
// same answer, and slack 0 is simply the exact case.
//
// Readings may also be weighed by distance. One of speed v then counts as v readings, and everything above holds for
// those. Beside its entries a sketch keeps the exact number of readings, how many of them stand still, and the sum that gives their mean.
//
// A Builder collects one query's readings of one second and compresses them into a Pane, whose slack is at most epsilon
// times its readings. A Window is a sum of panes, so the same holds for it, however long it is. docs/error.md has the
// proofs.
//
// The package uses these words:
//
//   - A reading is stopped, or standing, if its speed is 0, and otherwise moving.
//   - To round a sketch is to round its F to multiples of a unit. That leaves fewer entries, and adds half a unit of slack.
//   - An entry is a speed with a weight. Light, heavy and huge entries differ only in how many bytes they take.
//   - A listing is a pane of so few readings that it just lists their speeds, without error.
//   - A run is a sorted list of speeds, from which a Builder may sample.
//   - A block is 64 consecutive speeds, whose weights a table also keeps summed.
//   - A prefix is the optional start of a pane, with its counts of unjudged readings and its cohorts.
package sketch

import "github.com/gridline/gridline/internal/model/reading"

const (
	speedBits = 14
	speeds    = 1 << speedBits // every Speed is below this

	// margin is the part of a bound that is never spent. It is far more than all the rounding
	// between here and whoever checks an answer in floating point, each step of which is under 2^-52.
	margin = 0x1p-46
)

// This fails to compile if MaxSpeed does not fit in speedBits.
var _ [speeds - 1 - reading.MaxSpeed]struct{}

// Budget is the most slack that a sketch of this weight may have if its rank error is to be at most epsilon.
func Budget(weight uint64, epsilon float64) uint64 {
	if !(epsilon > margin) {
		return 0
	}
	return uint64(float64(weight) * (min(epsilon, 1) - margin))
}

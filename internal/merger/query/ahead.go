package query

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// CountAhead puts a second's speculative pane in the sum, so that after the seal only the answer is left to make.
// It stays there if the second's pane turns out to be the same. Otherwise it is taken out before the sum is read.
func (q *State) CountAhead(s reading.Second, p sketch.Pane) {
	q.dropAhead()
	if p.Size() > 0 && q.Answers() && q.Slide() && q.isSummed(s) && q.Account.Reserve(q.sum.Growth(p)) {
		q.sum.Add(p)
		q.ahead = p
		q.Weigh()
	}
}

// SlidesLate reports whether the oldest pane stays in the sum until the next one comes. No answer then waits for
// that work, and the sum is brought into the CPU's cache once for both.
func (q *State) SlidesLate() bool { return q.Refresh == 1 && q.Answers() }

func (q *State) dropAhead() {
	if q.ahead.Size() > 0 {
		q.sum.Subtract(q.ahead)
		q.ahead = sketch.Pane{}
	}
}

// addToSum adds a pane to the sum, unless it is there ahead of time.
func (q *State) addToSum(p sketch.Pane) {
	if p == q.ahead {
		q.ahead = sketch.Pane{}
	} else {
		q.sum.Add(p)
	}
}

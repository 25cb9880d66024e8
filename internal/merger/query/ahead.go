package query

import (
	"bytes"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// This file does the work of a new second before its seal, from speculative frames, so that the answer follows the seal quickly. What
// is counted ahead is only a guess, and must be confirmed or undone before any answer reads it.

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

// SlidesLate reports whether the sum is left as it is after an answer, and slides only when the next second's pane comes. No answer
// then waits for the subtraction of the oldest pane, and the sum enters the CPU's cache once for subtracting and adding.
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

// FileAhead files a second's speculative delayed readings before its seal. They stay filed if the complete second's panes begin with
// exactly these, and are otherwise taken out again (checkAhead).
func (q *State) FileAhead(s reading.Second, panes sketch.Aged) {
	p := q.Local()
	q.unfileAhead()
	q.settlePutOff()
	if len(q.bins.arrived) >= 2*binEvery { // otherwise an answer would have to wait for the binning
		q.binArrived()
	}
	if len(panes) == 0 || !q.Answers() || !q.Slide() || q.step > 1 || s < q.Start() || s >= q.cutoff() || !p.Coverage.At(s).Unknown {
		return
	}
	if p.delayed == nil {
		p.delayed = new(delayed)
	}
	p.delayed.ahead = Arrived{Second: s, Panes: panes}
	p.delayed.aheadLags = q.file(p, p.delayed.ahead)
}

// checkAhead undoes FileAhead if the guess was wrong. It is called when some seconds of the local part have become complete, before
// they are filed.
func (q *State) checkAhead(from, to reading.Second) {
	ahead := &q.Local().delayed.ahead
	if ahead.Panes == nil || ahead.Second < from || ahead.Second >= to {
		return
	}
	if final := q.Local().ArrivedIn(ahead.Second, ahead.Second+1); len(final) == 0 || !bytes.HasPrefix(final[0].Panes, ahead.Panes) {
		q.unfileAhead()
	}
}

// fileRest is file for a complete second, of which some may have been filed ahead.
func (q *State) fileRest(p *Part, a Arrived) (lags bool) {
	if d := p.delayed; d.ahead.Panes != nil && d.ahead.Second == a.Second {
		a.Panes, lags = a.Panes[len(d.ahead.Panes):], d.aheadLags
		d.ahead, d.aheadLags = Arrived{}, false
	}
	return q.file(p, a) || lags
}

// unfileAhead undoes FileAhead. The age of a filed pane tells in which second it arrived.
func (q *State) unfileAhead() {
	d := q.Local().delayed
	if d == nil || d.ahead.Panes == nil {
		return
	}
	for i := range d.filed {
		f := &d.filed[i]
		q.removeFiled(d, f, func(age reading.Second) bool { return f.second+age == d.ahead.Second })
	}
	d.ahead, d.aheadLags = Arrived{}, false
}

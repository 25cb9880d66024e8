package alert

import (
	"cmp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// A window keeps a vehicle's readings after it has gone, so one reading or one stop is a breach for as long as the window.
// An alert therefore also needs more than one stop can account for, and a jam's hold time goes by when its readings were taken.
//
// Answers name no vehicles. A silence between two slow readings may be the wait for a standing bus's next report, or an empty
// road between two cars' stops. Only the rule's ReportS can say which.

// shortSilenceS is a silence, in seconds, that is too short ever to start a hold time again.
const shortSilenceS = 5

// A windowFlow is what a rule knows of a window besides its answer.
type windowFlow struct {
	answer.Flow
	answer.Evidence
	seconds int
	step    int // its readings' times are known to within this many seconds

	beforeCluster float64 // the share of it that lies before the cluster began
}

// A Run is the readings of a breach that does not fire yet, since the last silence that was too long.
type Run struct {
	FirstMS  int64 `json:"first_ms,omitempty"` // when the reading was taken that was then the newest
	NewestMS int64 `json:"newest_ms,omitempty"`

	// The reports that were each beyond the threshold, with no other between them.
	BeyondMS int64 `json:"beyond_ms,omitempty"` // when the first was taken
	Reports  int   `json:"reports,omitempty"`   // how many came too long after it for one stop
}

// longestSilenceMS is the silence between readings that ends a Run. It is two intervals between reports, to allow for one that is lost or
// overtaken.
func (r *Rule) longestSilenceMS() int64 {
	return 1000 * int64(max(2*cmp.Or(r.ReportS, r.window.seconds), shortSilenceS))
}

// speed returns the speed that parts the readings which make a breach from the others.
func (r *Rule) speed() (mps float64, below bool) {
	mps, below = r.limit()
	return *cmp.Or(r.ThresholdMPS, &mps), below
}

// follow updates s.Run with the newest reading of a window that is a breach, and ends at endMS. s is still the state of the window before.
func (r *Rule) follow(s *State, endMS int64) {
	run, newestMS := &s.Run, endMS-1000*int64(r.window.After)
	if run.FirstMS != 0 && newestMS <= run.NewestMS {
		return
	}
	// The time since the window before may have had other readings.
	if run.FirstMS == 0 || newestMS-run.NewestMS-(endMS-s.EndMS) >= r.longestSilenceMS() {
		*run = Run{FirstMS: newestMS}
	}
	run.NewestMS = newestMS
	speed, below := r.speed()
	switch {
	case below != (r.window.Newest.MPS() <= speed):
		run.BeyondMS, run.Reports = 0, 0
	case run.BeyondMS == 0:
		run.BeyondMS = newestMS
	case newestMS-run.BeyondMS >= 1000*answer.StopS+r.window.vagueMS():
		run.Reports++
	}
}

// vagueMS is how much closer in time two readings may be than their steps are: the first
// may be at the end of its step, and the second at the start of a later step.
func (w *windowFlow) vagueMS() int64 { return 1000 * int64(max(w.step-1, 0)) }

// runAfter returns what is left of a run in a window that is no breach. It waits through empty windows for the next report.
func (r *Rule) runAfter(s *State, outcome Outcome, endMS int64) Run {
	if outcome.lacksReadings() && !s.Speed.Firing && endMS-s.Run.NewestMS <= r.longestSilenceMS() {
		return s.Run
	}
	return Run{}
}

// mayFire reports whether the readings bear out a breach whose windows have lasted for the hold time.
func (r *Rule) mayFire(s *State, a *api.Answer) bool {
	_, below := r.limit()
	if below && r.HoldS > 0 && s.Run.NewestMS-s.Run.FirstMS < 1000*int64(r.HoldS)+s.UnseenMS+r.window.vagueMS() {
		return false
	}
	if r.isOneVehicles(a) {
		return false
	}
	reports := 1
	if r.ReportS == 0 { // Nothing says that two reports are of one vehicle, so they may be any two stops.
		reports = 2
	}
	// A breach that outlasts every window that one stop could be in is more than one stop, even if some of its reports were within the threshold.
	outlastsStop := a.Count > answer.LeastOthers && a.EndMS-s.Speed.SinceMS > 1000*int64(r.window.seconds+answer.StopS)
	return s.Run.Reports >= reports || outlastsStop || r.outweighsOneStop(a)
}

// outweighsOneStop reports whether a window's breach would be one without any single stop.
func (r *Rule) outweighsOneStop(a *api.Answer) bool {
	w := &r.window
	speed, below := r.speed()
	switch {
	case w.Thin:
		return false
	case !below || w.StaysBelow(speed):
		return true
	case r.Mean:
		return false
	}
	// A low percentile can be slow while the mean is not. Its slow readings must then be too many for a stop.
	return r.outnumbers(a, a.Count-w.Others)
}

// outnumbers reports whether a breach of a percentile or a share needs at least answer.LeastOthers more slow readings than the given
// number, so that those alone cannot have caused it.
func (r *Rule) outnumbers(a *api.Answer, readings uint64) bool {
	slowShare := r.Quantile
	if r.BelowShare != nil {
		slowShare = 1 - *r.BelowShare
	}
	return slowShare*float64(a.Count) >= float64(readings+answer.LeastOthers)
}

// isOneVehicles reports whether a breach of a rule for slow traffic can be that of one slow vehicle, such as a parked one, which others pass.
func (r *Rule) isOneVehicles(a *api.Answer) bool {
	w := &r.window
	speed, below := r.speed()
	if !below || !w.RestsOnOneVehicle(speed) {
		return false
	}
	own := a.Count - w.Passing
	isSlow := r.meanByTime*float64(a.Count)-w.PassingMPS*float64(w.Passing) <= speed*float64(own)
	return isSlow && (r.Mean || !r.outnumbers(a, own))
}

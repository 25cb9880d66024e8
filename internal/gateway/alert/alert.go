// Package alert evaluates rules against answers, and words the resulting alerts.
//
// An answer gives a band, from low to high, that holds the exact percentile, mean or share. A window is a breach only if the entire band is
// beyond the threshold, and is clear only if none of it is. A band across the threshold raises nothing and resolves nothing.
// Neither does missing data: it has an alert of its own, and a speed alert that was firing when its station went down keeps
// firing.
//
// A breach counts even in an answer that is in doubt. A window counts as clear, or as without traffic, only if it is in none.
//
// An answer cannot tell an empty road from a feed that has stopped. So a jam ends only when traffic is seen to move, and until
// then a window without readings is missing data.
//
// A standstill is a breach of every rule for slow traffic, whatever the values of the few vehicles that move.
// One reading or one stop raises no alert, and a jam's hold time goes by when its readings were taken (jam.go).
//
// A road that cannot be told apart from another gets no verdict: each of its windows is missing data.
//
// A rule's state is a function of its query's answers. Package ruler keeps the states, and delivers their alerts.
//
// A rule's hold time, HoldS, is for how long a breach must last before its alert fires. A place is a query, or one segment of a query on a
// network. A place is mixed if it cannot be told apart from another road, such as a street above a tunnel.
package alert

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
)

// A Rule is an alert rule as it is saved. It never changes: a rule that is made again under the same id has another CreatedMS.
type Rule struct {
	ID        string `json:"id"`
	CreatedMS int64  `json:"created_ms"`
	Owner     string `json:"owner,omitempty"` // the name of the token that made it
	api.Rule
	BackupMS  int64 `json:"backup_ms,omitempty"`  // when the backup was taken, if the rule was restored from one
	OnNetwork bool  `json:"on_network,omitempty"` // its query was on a road network when the rule was made

	limitMPS   float64    // in a copy of the rule for one query: the query's posted limit, or its usual speed if the rule compares with that
	lowestMPS  float64    // in such a copy: the lowest limit that its kind of road usually has
	window     windowFlow // in such a copy: the window that is being judged
	meanByTime float64    // of that window, in m/s
}

// WatchesMany reports whether the rule has a state for each of many queries or segments.
func (r *Rule) WatchesMany() bool { return r.Selector != "" || r.OnNetwork }

// WithUsual returns the rule as it applies to a place with the given usual speed, which is 0 if the place has none.
func (r Rule) WithUsual(mps float64) *Rule {
	r.limitMPS = mps
	return &r
}

// An Outcome is what one window says about a rule.
type Outcome uint8

const (
	Clear     Outcome = iota // the exact value is not beyond the threshold
	Uncertain                // its band lies across the threshold, or a breach may have gone unobserved
	Breach                   // it is beyond the threshold
	NoTraffic                // there are too few readings to give a value
	Missing                  // nothing is known, or too little
	Unsettled                // there are too few readings so far, but late ones may come
)

// Evaluate returns a window's outcome, and the value that it rests on.
func (r *Rule) Evaluate(a *api.Answer) (Outcome, api.Value) {
	v, found := r.measure(a)
	_, below := r.limit()
	switch {
	case a.ReadingsStand() && (below || a.Status == api.Empty):
		v = api.Value{Quantile: r.Quantile} // Every speed is 0, and so is every share above one.
	case (a.Status == api.Empty || a.Status == api.Withheld) && !a.InDoubt():
		if !a.Final {
			return Unsettled, api.Value{}
		}
		return NoTraffic, api.Value{}
	case a.Status != api.OK && r.window.lacksOnlyTimeBeforeCluster(a):
		return Uncertain, api.Value{}
	case a.Status != api.OK || !found:
		return Missing, api.Value{}
	}
	switch {
	case r.beyond(v.LowMPS) && r.beyond(v.HighMPS):
		return Breach, v
	case a.Observed < gateway.MinObserved(r.window.beforeCluster) || a.Status == api.Empty && a.InDoubt():
		return Missing, api.Value{}
	case r.beyond(v.LowMPS) || r.beyond(v.HighMPS) || a.InDoubt():
		return Uncertain, v
	default:
		return Clear, v
	}
}

// lacksOnlyTimeBeforeCluster reports whether an answer is in doubt for no other reason than that the cluster is younger than its window.
func (w *windowFlow) lacksOnlyTimeBeforeCluster(a *api.Answer) bool {
	return w.beforeCluster > 0 && slices.Equal(a.Doubt, []string{api.DoubtUnobserved}) && a.Observed >= gateway.MinObserved(w.beforeCluster)
}

// An Episode is an unbroken run of windows that are all breaches, or all missing.
type Episode struct {
	SinceMS int64 `json:"since_ms,omitempty"` // the end of its first window; 0 when there is no episode
	Firing  bool  `json:"firing,omitempty"`   // it has lasted for the rule's HoldS, so the alert is raised
}

func (e *Episode) extend(firstMS, lastMS, holdMS int64) {
	e.SinceMS = cmp.Or(e.SinceMS, firstMS)
	e.Firing = e.Firing || lastMS-e.SinceMS >= holdMS
}

// A State is all that a rule remembers of the windows up to EndMS.
type State struct {
	CreatedMS int64     `json:"created_ms"` // the rule's
	EndMS     int64     `json:"end_ms"`
	Last      Outcome   `json:"last"`
	Speed     Episode   `json:"speed"`
	Data      Episode   `json:"data"`
	Value     api.Value `json:"value"` // of the newest breach

	CutoffMS   int64 `json:"cutoff_ms,omitempty"`  // the cut-off of the newest breach
	Final      bool  `json:"final,omitempty"`      // no late reading could add to the newest breach
	Standstill bool  `json:"standstill,omitempty"` // the newest breach was a standstill
	Mixed      bool  `json:"mixed,omitempty"`      // data is missing because the query takes in another road
	Emptied    bool  `json:"emptied,omitempty"`    // data is missing only because no readings have come since a jam
	MayHide    bool  `json:"may_hide,omitempty"`   // some of the missing windows had no complete answer, or they ended a hold time

	LimitMPS  float64 `json:"limit_mps,omitempty"`  // the query's, at the newest breach
	LowestMPS float64 `json:"lowest_mps,omitempty"` // what stood in for that, if it was not known
	NoVerdict bool    `json:"no_verdict,omitempty"` // the answer is in doubt, or the rule cannot be applied to the query, except perhaps to its standstill

	Run   Run    `json:"run,omitzero"`
	Queue *Queue `json:"queue,omitempty"` // of a bottleneck's episode

	FirstKey uint64 `json:"first_key,omitempty"` // the query's first key, which tells it from another query with the same id
	DueMS    int64  `json:"due_ms,omitempty"`    // the end of its next window
	UnseenMS int64  `json:"unseen_ms,omitempty"` // how much of the speed's episode does not count towards the hold time
	EmptyMS  int64  `json:"empty_ms,omitempty"`  // since when no window has had a number, and no late reading has come

	reason Reason // for the resolutions of the step that led here
}

// HasEpisode reports whether the state has anything that a later window builds on.
func (s *State) HasEpisode() bool { return s.Speed.Firing || s.Data.Firing || s.Holds() }

// Holds reports whether a hold time is running, so that an alert may fire after further windows. The state must then be saved as it goes
// on.
func (s *State) Holds() bool {
	return !s.Speed.Firing && (s.Speed.SinceMS != 0 || s.Run != Run{}) || !s.Data.Firing && s.Data.SinceMS != 0
}

// EndsHiding reports whether the next state ends a run of missing windows that may hide an alert.
func (s *State) EndsHiding(next *State) bool {
	return s.MayHide && s.Data.SinceMS != 0 && s.Data.SinceMS != next.Data.SinceMS
}

// lacksReadings reports whether a window has too few readings for a value, and nothing explains that.
func (o Outcome) lacksReadings() bool { return o == NoTraffic || o == Unsettled }

// Start is a rule's state before any window.
func (r *Rule) Start() State { return State{CreatedMS: r.CreatedMS, EndMS: r.CreatedMS} }

// minMissingMS is the least hold time for missing data, as a window or two may be lost to any restart.
const minMissingMS = 10_000

// Step returns the state after one more answer of a query, which may be mixed with another road.
func (r *Rule) Step(s State, a *api.Answer, mixed bool) State {
	if a.EndMS <= s.EndMS {
		return s
	}
	outcome, value := r.Evaluate(a)
	if outcome == NoTraffic && r.window.Flow.Settling > 0 { // The answer is final, but its source may have died unnoticed.
		outcome = Unsettled
	}
	settled := s.settle(outcome == Unsettled, a.EndMS, r.window.Flow)
	_, below := r.limit()
	s.Mixed, s.Emptied, s.reason = mixed, false, byTraffic
	switch {
	case mixed:
		outcome, s.Speed, s.reason = Missing, Episode{}, roadMixed // what fired may have been the other road's
	case outcome == Breach && s.Speed.Firing && !a.InDoubt() && r.window.Passing >= answer.LeastOthers && r.isOneVehicles(a):
		outcome = Clear // The jam has gone, and has left a vehicle behind.
	case outcome.lacksReadings() && s.Speed.Firing && below:
		outcome, s.Emptied = Missing, true
	case outcome == Unsettled && s.Speed.Firing && !settled:
		outcome = Uncertain // Its feed may have fallen behind.
	case outcome == Unsettled && settled && r.window.Flow.Settling > 0:
		outcome, s.reason = NoTraffic, noReadings
	case outcome.lacksReadings():
		s.reason = noReadings
	case outcome == Clear && s.Speed.Firing && r.shareOfLimit() != nil && r.BelowShareOfUsual == nil && r.limitMPS != s.LimitMPS:
		s.reason = limitChanged
	case outcome == Clear && s.Speed.Firing && r.BelowShareOfUsual != nil && r.WithUsual(s.LimitMPS).beyond(value.LowMPS):
		s.reason = usualChanged
	}
	unjudged := a.Status == api.Gap || a.Status == api.Incomplete
	s.MayHide = outcome == Missing && !mixed && !s.Speed.Firing && (s.MayHide && s.Data.SinceMS != 0 || unjudged || s.Speed.SinceMS != 0)
	hold := int64(r.HoldS) * 1000
	switch {
	case outcome == Breach:
		if s.Speed.SinceMS == 0 {
			s.UnseenMS = 0
		}
		wasFiring := s.Speed.Firing
		s.Speed.extend(a.EndMS, a.EndMS, hold+s.UnseenMS)
		if !wasFiring {
			r.follow(&s, a.EndMS)
			s.Speed.Firing = s.Speed.Firing && r.mayFire(&s, a)
		}
		s.Value, s.Standstill = value, below && a.ReadingsStand()
		s.CutoffMS, s.Final, s.LimitMPS = a.CutoffMS, a.Final, r.limitMPS
		if r.assumesLimit() {
			s.LowestMPS = r.lowestMPS
		}
	case outcome == Clear || outcome.lacksReadings() || !s.Speed.Firing:
		s.Run, s.Speed = r.runAfter(&s, outcome, a.EndMS), Episode{}
	}
	switch {
	case outcome != Missing:
		s.Data = Episode{}
	case a.Status == api.Gap:
		s.Data.extend(max(a.FirstEndMS, s.EndMS+1), a.EndMS, max(hold, minMissingMS))
	default:
		s.Data.extend(a.EndMS, a.EndMS, max(hold, minMissingMS))
	}
	s.EndMS, s.Last = a.EndMS, outcome
	return s
}

// settle counts one more window, which is unsettled if it lacks readings that may still come. It reports whether windows have lacked
// readings for so long that the first of them is final, and no late reading has come for any. The road is then taken to be empty.
func (s *State) settle(unsettled bool, endMS int64, f answer.Flow) bool {
	if !unsettled || f.Lagging {
		s.EmptyMS = 0
		return false
	}
	s.EmptyMS = cmp.Or(s.EmptyMS, endMS)
	return endMS-s.EmptyMS >= 1000*int64(f.Settling)
}

// Skip returns the state after windows that were answered, but that this gateway came too late to see.
// They cannot count towards a hold time, and they are no reason to raise or to resolve anything.
func (s State) Skip(endMS int64) State {
	if endMS <= s.EndMS {
		return s
	}
	for _, e := range []*Episode{&s.Speed, &s.Data} {
		if !e.Firing {
			*e = Episode{}
		}
	}
	s.EndMS, s.EmptyMS, s.Run = endMS, 0, Run{}
	return s
}

// Unwatched returns the state from a time at which the rule no longer watches the query.
func (s State) Unwatched(atMS int64) State {
	return State{CreatedMS: s.CreatedMS, EndMS: max(atMS, s.EndMS), FirstKey: s.FirstKey, reason: notWatched}
}

// ShownAs returns the state with the fields that decide its Name taken from other, which has no episode. No later step depends on those
// fields.
func (s State) ShownAs(other *State) State {
	s.Last, s.NoVerdict = other.Last, other.NoVerdict
	return s
}

// Name returns the state as the API names it, and since when it has been so.
func (s State) Name() (name string, sinceMS int64) {
	switch {
	case s.Last == Missing:
		return api.NoData, s.Data.SinceMS
	case s.Speed.Firing:
		return api.Firing, s.Speed.SinceMS
	case s.Speed.SinceMS != 0:
		return api.Pending, s.Speed.SinceMS
	case s.NoVerdict || s.Last == Unsettled:
		return api.NoVerdict, 0
	case s.Last == NoTraffic:
		return api.NoTraffic, 0
	}
	return api.Normal, 0
}

package alert

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// Answered reports whether a place's answers have what a rule is on.
func Answered(r *api.Rule, p gateway.Place) bool {
	if p.Map == nil || r.ThresholdMPS == nil {
		return control.Answers(&p.Query.Spec, r)
	}
	var room [1]reading.Speed
	speed, _ := reading.SpeedOf(*r.ThresholdMPS)
	return slices.Contains(p.Thresholds(&room), speed)
}

// Judge returns a place's state after one more of its answers. It changes the answer's times.
func (r *Rule) Judge(s State, p gateway.Place, a *api.Answer, flow answer.Flow) State {
	q := p.Query
	if gap := gateway.Reason(a.Reason); gap == gateway.Deleted || gap == gateway.Relabelled {
		return s // These windows may not be due yet. Absent and Drop deal with a query that has left.
	}
	// A rule's times are on the cluster's clock, so a window that waits for late readings counts as ending that much later.
	a.EndMS += q.Delay.Millis()
	if a.Status == api.Gap {
		a.FirstEndMS += q.Delay.Millis()
	}
	if a.EndMS <= s.EndMS || q.FirstKey() < s.FirstKey {
		return s
	}
	replaced := s.FirstKey != 0 && s.FirstKey != q.FirstKey()
	if replaced {
		s = State{CreatedMS: s.CreatedMS, EndMS: s.EndMS, Data: s.Data, MayHide: s.MayHide}
		if r.Selector != "" || p.Map != nil { // A rule that names its query goes on lacking data until the new query has data.
			s.Data = Episode{}
		}
	}
	s = r.judge(s, p, a, flow)
	if replaced {
		s.reason = queryReplaced
	}
	s.FirstKey, s.DueMS = q.FirstKey(), a.EndMS+1000*int64(q.Refresh)
	return s
}

// maxPauseMS bounds the gap that a hold time outlasts. A change of a query loses the answers that were on their way.
const maxPauseMS = 5000

func (r *Rule) judge(s State, p gateway.Place, a *api.Answer, flow answer.Flow) State {
	q := p.Query
	// Windows that have not even a gap must not count towards a hold time.
	s = s.Skip(cmp.Or(a.FirstEndMS, a.EndMS) - 1000*int64(q.Refresh))
	switch gap := gateway.Reason(a.Reason); {
	case gap == gateway.Changed && a.EndMS-a.FirstEndMS < maxPauseMS:
		s.UnseenMS, s.EndMS = s.UnseenMS+a.EndMS-s.EndMS, a.EndMS
		return s
	case gap == gateway.Changed || gap == gateway.Expired:
		return s.Skip(a.EndMS)
	case p.Map == nil && (r.Selector == "" || p.SegmentID() != ""): // The rule names the place, which may be a segment that the map has lost.
	// The two cases below are only for selectors and networks, which may match thousands of such
	// places for good. Alerts for their missing data would hide a real outage.
	case q.Mixed:
		return State{CreatedMS: s.CreatedMS, EndMS: a.EndMS, NoVerdict: true, reason: roadMixed}
	case a.IsMixed(): // A segment's next window may not be mixed, so an alert that the segment has raised stays.
		s = s.Skip(a.EndMS)
		s.Last, s.NoVerdict, s.Data = Uncertain, true, Episode{}
		return s
	case !Answered(&r.Rule, p):
		return State{CreatedMS: s.CreatedMS, EndMS: a.EndMS, NoVerdict: true, reason: notAnswered}
	}
	if s.Speed.Firing {
		flow.Settling = max(flow.Settling, q.EmptyUnnoticedS())
	}
	own := *r
	own.meanByTime = q.MeanByTime(a, flow)
	if r.BelowShareOfUsual == nil {
		own.limitMPS, own.lowestMPS = p.LimitMPS(), p.LowestLimitMPS()
	} else if r.limitMPS == 0 && s.Speed.Firing { // In an hour that has no usual speed, a jam goes by the last that it had.
		own.limitMPS = s.LimitMPS
	}
	end := reading.SecondOf(a.EndMS) - q.Delay
	own.window = windowFlow{flow, q.Evidence(a, flow), q.Window, min(int(q.Step(view.MaxStep)), q.Window), q.ShareBeforeCluster(end-reading.Second(q.Window), end)}
	s = own.Step(s, a, q.Mixed)
	s.NoVerdict = a.InDoubt() || own.limitMPS == 0 && r.shareOfLimit() != nil
	return s
}

// WithData is for the one state in which a rule tracks the missing data of a network's segments that have no states of their own. It
// returns that state after a window in which none of them lacks data.
func (s State) WithData(q *gateway.Query, endMS int64) State {
	if endMS <= s.EndMS {
		return s
	}
	return State{CreatedMS: s.CreatedMS, EndMS: endMS, FirstKey: q.FirstKey(), DueMS: endMS + 1000*int64(q.Refresh)}
}

// Absent returns the state at a time when the rule's query does not exist. Data is missing from when its next
// window was due.
func (r *Rule) Absent(s State, nowMS int64) State {
	s.Last = Missing
	if nowMS < s.DueMS {
		return s
	}
	return r.Step(s, &api.Answer{Status: api.Gap, FirstEndMS: s.DueMS, EndMS: nowMS}, false)
}

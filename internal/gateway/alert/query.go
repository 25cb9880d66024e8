package alert

import (
	"cmp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
)

// Answered reports whether a query's answers have what a rule is on.
func Answered(r *api.Rule, q *gateway.Query) bool { return control.Answers(&q.Spec, r) }

// Judge returns a query's state after one more of its answers, whose times it changes.
func (r *Rule) Judge(s State, q *gateway.Query, a *api.Answer, flow answer.Flow) State {
	if gap := gateway.Reason(a.Reason); gap == gateway.Deleted || gap == gateway.Relabelled {
		return s // These windows may not be due yet. Absent and Drop deal with a query that has left.
	}
	// A rule's times are on the cluster's clock, so a window that waits for late readings counts as ending that much later.
	if a.EndMS += q.Delay.Millis(); a.Status == api.Gap {
		a.FirstEndMS += q.Delay.Millis()
	}
	if a.EndMS <= s.EndMS || q.FirstKey() < s.FirstKey {
		return s
	}
	replaced := s.FirstKey != 0 && s.FirstKey != q.FirstKey()
	if replaced {
		s = State{CreatedMS: s.CreatedMS, EndMS: s.EndMS, Data: s.Data}
		if r.Selector != "" { // A rule that names its query lacks data until the new one has some.
			s.Data = Episode{}
		}
	}
	if s = r.judge(s, q, a, flow); replaced {
		s.reason = queryReplaced
	}
	s.FirstKey, s.DueMS = q.FirstKey(), a.EndMS+1000*int64(q.Refresh)
	return s
}

// maxPauseMS bounds the gap that a hold time outlasts. A change of a query loses the answers that were on their way.
const maxPauseMS = 5000

func (r *Rule) judge(s State, q *gateway.Query, a *api.Answer, flow answer.Flow) State {
	// Windows that have not even a gap must not count towards a hold time.
	s = s.Skip(cmp.Or(a.FirstEndMS, a.EndMS) - 1000*int64(q.Refresh))
	switch gap := gateway.Reason(a.Reason); {
	case gap == gateway.Changed && a.EndMS-a.FirstEndMS < maxPauseMS:
		s.UnseenMS, s.EndMS = s.UnseenMS+a.EndMS-s.EndMS, a.EndMS
		return s
	case gap == gateway.Changed || gap == gateway.Expired:
		return s.Skip(a.EndMS)
	case r.Selector == "":
	// A selector may match thousands of these two kinds for good. Alerts for their missing data would hide a real outage.
	case q.Mixed:
		return State{CreatedMS: s.CreatedMS, EndMS: a.EndMS, NoVerdict: true, reason: roadMixed}
	case !Answered(&r.Rule, q):
		return State{CreatedMS: s.CreatedMS, EndMS: a.EndMS, NoVerdict: true, reason: notAnswered}
	}
	own := *r
	own.limitMPS, own.meanByTime = q.LimitMPS, q.MeanByTime(a, flow)
	own.window = windowFlow{flow, q.Evidence(a, flow), q.Window, min(int(q.Step(view.MaxStep)), q.Window)}
	s = own.Step(s, a, q.Mixed)
	s.NoVerdict = a.InDoubt() || q.LimitMPS == 0 && r.shareOfLimit() != nil
	return s
}

// Absent returns the state at a time when the rule's query does not exist. Data is missing from when its next
// window was due.
func (r *Rule) Absent(s State, nowMS int64) State {
	if s.Last = Missing; nowMS < s.DueMS {
		return s
	}
	return r.Step(s, &api.Answer{Status: api.Gap, FirstEndMS: s.DueMS, EndMS: nowMS}, false)
}

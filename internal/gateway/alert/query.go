package alert

import (
	"cmp"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/control"
)

// Answered reports whether a query's answers have what a rule is on.
func Answered(r *api.Rule, q *gateway.Query) bool { return control.Answers(&q.Spec, r) }

// Judge returns a query's state after one more of its answers, whose times it changes.
func (r *Rule) Judge(s State, q *gateway.Query, a *api.Answer) State {
	// A rule's times are on the cluster's clock, so a window that waits for a later grace counts as ending that much later.
	if a.EndMS += q.Delay.Millis(); a.Status == api.Gap {
		a.FirstEndMS += q.Delay.Millis()
	}
	if a.EndMS <= s.EndMS {
		return s
	}
	// A query that was deleted and made again has no gap for the windows between, and they must not count towards a hold time.
	s = s.Skip(cmp.Or(a.FirstEndMS, a.EndMS) - 1000*int64(q.Refresh))
	if a.Reason == string(gateway.Expired) || a.Reason == string(gateway.Changed) {
		return s.Skip(a.EndMS)
	}
	// A selector may match thousands of these for good. Alerts for their missing data would hide a real outage.
	if r.Selector != "" && (q.Mixed || !Answered(&r.Rule, q)) {
		return State{CreatedMS: s.CreatedMS, EndMS: a.EndMS, NoVerdict: true}
	}
	own := *r
	own.limitMPS = q.LimitMPS
	if s = own.Step(s, a, q.Filter, q.Mixed); s.Last == Breach {
		s.LimitMPS = q.LimitMPS
	}
	s.NoVerdict, s.Labels = q.LimitMPS == 0 && r.shareOfLimit() != nil, q.Labels
	return s
}

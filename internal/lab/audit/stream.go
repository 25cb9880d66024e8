package audit

import (
	"fmt"
	"math"

	"github.com/gridline/gridline/api"
)

// A Query is what was asked, with the cluster's acknowledgement of it.
type Query struct {
	ID         string
	Asked      api.Query
	Area       *Area
	InColumns  bool // its answers come in a stream of columns
	FirstEndMS int64
	Digest     string // of the area, as acknowledged; if empty, any is accepted

	offsetMS int64 // of the windows' ends from the multiples of the refresh, which only steps of history have
	past     bool  // its answers are from history, and so take a recent cut-off
}

// NewQuery pairs a request with its acknowledgement, of which it trusts only the id, the digest and the first window.
func NewQuery(asked api.Query, ack api.Registered) (*Query, error) {
	area, err := AreaOf(asked)
	if err != nil {
		return nil, fmt.Errorf("query %s: %w", ack.ID, err)
	}
	return &Query{ID: ack.ID, Asked: asked, Area: area, FirstEndMS: ack.FirstEndMS, Digest: ack.Digest}, nil
}

// ForgetShape keeps only the box of the query's area. That is enough to check its stream, but not to Verify its answers.
func (q *Query) ForgetShape() {
	q.Area = &Area{min: q.Area.min, max: q.Area.max}
	q.Asked.Area, q.Asked.Name = api.Geometry{}, ""
}

// RefreshMS is the time from one window's end to the next.
func (q *Query) RefreshMS() int64 { return int64(q.Asked.RefreshS) * 1000 }

func (q *Query) violation(kind Kind, endMS int64, format string, args ...any) *Violation {
	return &Violation{kind, q.ID, endMS, fmt.Sprintf(format, args...)}
}

// CheckFirstEnd checks that the first window ends within one refresh and 2 s of an
// acknowledgement, which was given at some time from askedMS to ackedMS.
func (q *Query) CheckFirstEnd(askedMS, ackedMS int64) *Violation {
	slack := q.RefreshMS() + 2000
	if q.FirstEndMS%q.RefreshMS() != 0 || q.FirstEndMS < askedMS-slack || q.FirstEndMS > ackedMS+slack {
		return q.violation(Malformed, q.FirstEndMS, "is no first window for a query acknowledged from %d to %d", askedMS, ackedMS)
	}
	return nil
}

// A StreamChecker checks the answers that one subscriber gets for one query.
type StreamChecker struct {
	*Query
	NextEndMS int64 // of the window that must come next
}

// CheckStream expects the query's windows that end after afterMS: with 0, all of them.
func (q *Query) CheckStream(afterMS int64) *StreamChecker {
	return &StreamChecker{q, max(q.FirstEndMS, (afterMS/q.RefreshMS()+1)*q.RefreshMS())}
}

// Take checks the next answer. After a violation it carries on from the newest window that it has seen.
func (f *StreamChecker) Take(a *api.Answer) *Violation {
	first := a.EndMS
	due := f.NextEndMS
	if a.Status == api.Gap {
		first = a.FirstEndMS
	}
	if a.EndMS%f.RefreshMS() != f.offsetMS || first%f.RefreshMS() != f.offsetMS || first > a.EndMS {
		return f.violation(Disorder, a.EndMS, "is not a window of a query that refreshes every %d s", f.Asked.RefreshS)
	}
	f.NextEndMS = max(due, a.EndMS+f.RefreshMS())
	switch {
	case first < due:
		return f.violation(Disorder, first, "came when the one ending %d was due", due)
	case first > due:
		return f.violation(Missing, due, "was skipped: the next to come ends %d", first)
	}
	return f.CheckForm(a)
}

// Finish checks that every window has come that ends at or before throughMS.
func (f *StreamChecker) Finish(throughMS int64) *Violation {
	if f.NextEndMS <= throughMS {
		return f.violation(Missing, f.NextEndMS, "never came, nor did the %d after it", (throughMS-f.NextEndMS)/f.RefreshMS())
	}
	return nil
}

// CheckForm checks all of an answer that can be checked without other answers or any readings.
func (q *Query) CheckForm(a *api.Answer) *Violation {
	why := q.misstated(a)
	if why == "" {
		why = q.forbidden(a)
	}
	if why != "" {
		return q.violation(Malformed, a.EndMS, "%s", why)
	}
	if a.Status == api.OK && !(0 <= a.Error && a.Error <= q.Asked.Epsilon) {
		return q.violation(WrongRank, a.EndMS, "admits an error of %v, over the bound of %v", a.Error, q.Asked.Epsilon)
	}
	return nil
}

// misstated says how an answer is not about the window, area and bound that were asked for.
func (q *Query) misstated(a *api.Answer) string {
	box := a.Area.BBox
	switch {
	case a.Query != q.ID:
		return "is for query " + a.Query
	case a.Status == api.Gap:
	case a.EndMS-a.StartMS != int64(q.Asked.WindowS)*1000:
		return fmt.Sprintf("starts at %d, but windows last %d s", a.StartMS, q.Asked.WindowS)
	case a.Epsilon != q.Asked.Epsilon:
		return fmt.Sprintf("states the bound %v, not %v", a.Epsilon, q.Asked.Epsilon)
	case a.Segment != "": // Its area is the segment's.
	case q.Digest != "" && a.Area.Digest != q.Digest:
		return fmt.Sprintf("states the area %q, not %q", a.Area.Digest, q.Digest)
	case q.Area.min != point{units(box[0]), units(box[1])} || q.Area.max != point{units(box[2]), units(box[3])}:
		return fmt.Sprintf("states the box %v, which is not the area's", box)
	}
	return ""
}

// forbidden says what an answer has, or lacks, against the rules for its status.
func (q *Query) forbidden(a *api.Answer) string {
	if a.Status != api.OK && (len(a.Values)+len(a.Above) > 0 || a.MeanMPS != 0) {
		return "is " + a.Status + ", but has values"
	}
	if !(0 <= a.Observed && a.Observed <= 1) {
		return fmt.Sprintf("says that %v of it was observed", a.Observed)
	}
	switch a.Status {
	case api.OK:
		return q.badValues(a)
	case api.Empty:
		if a.Count != 0 && q.Asked.Weight != api.ByDistance {
			return fmt.Sprintf("is empty, but has a count of %d", a.Count)
		}
	case api.Incomplete:
		if !(0 <= a.Covered && a.Covered < 1) {
			return fmt.Sprintf("is incomplete, but covers %v", a.Covered)
		}
	case api.Gap:
		if a.Reason == "" {
			return "is a gap without a reason"
		}
	case api.Withheld:
	default:
		return fmt.Sprintf("has the status %q", a.Status)
	}
	return ""
}

func (q *Query) badValues(a *api.Answer) string {
	if a.Count == 0 || len(a.Values) != len(q.Asked.Quantiles) {
		return fmt.Sprintf("is ok with a count of %d and %d values for %d quantiles", a.Count, len(a.Values), len(q.Asked.Quantiles))
	}
	for i, v := range a.Values {
		if v.Quantile != q.Asked.Quantiles[i] {
			return fmt.Sprintf("gives quantile %v in place of %v", v.Quantile, q.Asked.Quantiles[i])
		}
		if math.IsNaN(v.SpeedMPS) || !(0 <= v.LowMPS && v.LowMPS <= v.HighMPS) {
			return fmt.Sprintf("gives %v in a band from %v to %v", v.SpeedMPS, v.LowMPS, v.HighMPS)
		}
	}
	if len(a.Above) != len(q.Asked.ThresholdsMPS) {
		return fmt.Sprintf("has %d shares for %d thresholds", len(a.Above), len(q.Asked.ThresholdsMPS))
	}
	for i, s := range a.Above {
		if math.Abs(s.SpeedMPS-float64(nearestSpeed(q.Asked.ThresholdsMPS[i]))/100) > 1e-9 {
			return fmt.Sprintf("gives the share above %v in place of %v", s.SpeedMPS, q.Asked.ThresholdsMPS[i])
		}
		if !(0 <= s.Low && s.Low <= s.Share && s.Share <= s.High && s.High <= 1) {
			return fmt.Sprintf("gives the share %v in a band from %v to %v", s.Share, s.Low, s.High)
		}
	}
	return ""
}

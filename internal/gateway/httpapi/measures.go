package httpapi

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/area"
)

// compileMeasures gives a query its filters, weight and thresholds. lines is the centre line, if the query's area is a corridor.
func compileMeasures(q *view.Query, m api.Measures, lines area.Lines, cover *area.Cover) error {
	for i, degrees := range m.HeadingDeg {
		if degrees < 0 || degrees > 359 {
			return invalid(fmt.Sprintf("body.heading_deg[%d]", i), "%d is not from 0 to 359 (north is 0)", degrees)
		}
	}
	if m.HeadingDeg != nil {
		q.Headings = reading.HeadingsOf(m.HeadingDeg[0], m.HeadingDeg[1])
	}
	q.Classes = classesOf(m.Classes)
	if m.Weight == api.ByDistance {
		q.Weight = reading.ByDistance
	}
	var err error
	if q.Tags, err = reading.TagsOf(m.Tags...); err != nil {
		return invalid("body.tags", "%v", err)
	}
	if q.Thresholds, err = speedsOf("body.thresholds_mps", m.ThresholdsMPS); err != nil {
		return err
	}
	switch {
	case m.Direction == "":
		return nil
	case lines == nil:
		return invalid("body.direction", "only a corridor has a direction; for a polygon, give heading_deg")
	case m.HeadingDeg != nil:
		return invalid("body.direction", "give direction or heading_deg, not both")
	}
	return compileDirection(q, lines, m.Direction, cover)
}

func classesOf(names []string) (classes reading.Classes) {
	for _, name := range names {
		class, _ := reading.ParseClass(name) // the schema lists them
		classes = classes.With(class)
	}
	return classes
}

func speedsOf(field string, inMPS []float64) (speeds []reading.Speed, _ error) {
	for i, mps := range inMPS {
		speed, ok := reading.SpeedOf(mps)
		if !ok {
			return nil, invalid(fmt.Sprintf("%s[%d]", field, i), "%v is not from 0 to %v m/s", mps, reading.MaxSpeed.MPS())
		}
		speeds = append(speeds, speed)
	}
	return speeds, nil
}

// maxCourseCost bounds a corridor's segments times its cells. Each pair is looked at when a merger compiles its direction.
const maxCourseCost = 4_000_000

func compileDirection(q *view.Query, lines area.Lines, direction string, cover *area.Cover) error {
	against := direction == api.Against
	if headings, ok := area.CommonHeadings(lines, against); ok {
		q.Headings = headings
		return nil
	}
	q.Course, q.Against = lines, against
	segments, cells := len(q.Area), 0
	for _, span := range cover.Spans() {
		cells += int(span.Last-span.First) + 1
	}
	if segments*cells > maxCourseCost {
		return invalid("body.direction", "the corridor has %d segments and touches %d cells, and with a direction their product may be at most %d; simplify or divide it",
			segments, cells, maxCourseCost)
	}
	return nil
}

// checkCondition checks that a rule is on one percentile, mean or share, and has one limit of the same kind.
func checkCondition(r *api.Rule) error {
	speeds := len(slices.DeleteFunc([]*float64{r.BelowMPS, r.AboveMPS, r.BelowShareOfLimit, r.AboveShareOfLimit, r.BelowShareOfUsual}, func(p *float64) bool { return p == nil }))
	switch share := r.ThresholdMPS != nil; {
	case r.Bottleneck && (r.Mean || r.ByTime || share || r.Quantile != 0 || r.ReportS != 0 || cmp.Or(r.BelowMPS, r.AboveMPS, r.BelowShareOfLimit, r.AboveShareOfLimit, r.BelowShare, r.AboveShare) != nil):
		return invalid("body.bottleneck", "a rule on bottlenecks has no speed or share of its own; it may have min_length_m and below_share_of_usual")
	case r.Bottleneck:
	case r.MinLengthM != 0:
		return invalid("body.min_length_m", "only a bottleneck has a length; give bottleneck too")
	case r.Mean && share || r.Quantile != 0 && (r.Mean || share):
		return invalid("body.quantile", "give one of quantile, mean and threshold_mps")
	case r.ByTime && !r.Mean:
		return invalid("body.by_time", "only the mean can be taken by time; give mean too")
	case !share && (r.BelowShare != nil || r.AboveShare != nil):
		return invalid("body.threshold_mps", "a rule on a share needs the speed that it is the share above")
	case !share && speeds != 1:
		return invalid("body.below_mps", "give either below_mps or above_mps, or else one of below_share_of_limit, above_share_of_limit and below_share_of_usual")
	case share && ((r.BelowShare == nil) == (r.AboveShare == nil) || speeds > 0):
		return invalid("body.below_share", "give a rule on a share either below_share or above_share")
	}
	return nil
}

// suits reports whether an alert rule can watch a query: the answers must have the figure that the rule is on, and the window must be long
// enough to hold a reading of each vehicle.
func suits(q *gateway.Query, r *api.Rule) bool {
	return r.ReportS <= q.Window && alert.Answered(r, gateway.Place{Query: q})
}

// checkAnswered refuses a rule that does not suit its query, with the reason. A nil query passes.
func checkAnswered(r *api.Rule, q *gateway.Query) error {
	switch {
	case q == nil || suits(q, r):
	case r.ReportS > q.Window:
		return invalid("body.report_s", "the window of query %q is %d s, and would often be empty between reports; give it one of at least %d s", r.Query, q.Window, r.ReportS)
	case r.ThresholdMPS != nil:
		speed, _ := reading.SpeedOf(*r.ThresholdMPS)
		return invalid("body.threshold_mps", "%v is not among the thresholds_mps of query %q", speed.MPS(), r.Query)
	default:
		return invalid("body.quantile", "query %q answers for the quantiles %v only", r.Query, q.Quantiles)
	}
	return nil
}

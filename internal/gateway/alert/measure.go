package alert

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/roads/travel"
)

// The most by which a mean and a reading are rounded, in metres a second.
const meanRounding, speedRounding = 0.0005, 0.005

// measure returns the percentile, mean or share that the rule is on, with the band that holds its exact value. A share is
// returned in the fields that are otherwise speeds. It reports false if the answer lacks it.
func (r *Rule) measure(a *api.Answer) (api.Value, bool) {
	if r.Mean {
		mean := a.MeanMPS
		if r.ByTime {
			mean = r.meanByTime
		}
		return api.Value{SpeedMPS: mean, LowMPS: max(mean-meanRounding, 0), HighMPS: mean + meanRounding}, true
	}
	if r.ThresholdMPS != nil {
		threshold, _ := reading.SpeedOf(*r.ThresholdMPS)
		if i := slices.IndexFunc(a.Above, func(s api.Share) bool { return s.SpeedMPS == threshold.MPS() }); i >= 0 {
			return api.Value{SpeedMPS: a.Above[i].Share, LowMPS: a.Above[i].Low, HighMPS: a.Above[i].High}, true
		}
	} else if i := slices.IndexFunc(a.Values, func(v api.Value) bool { return v.Quantile == r.Quantile }); i >= 0 {
		return a.Values[i], true
	}
	return api.Value{}, false
}

// SpeedOf returns the speed that a rule is on, of an OK answer whose only quantile is the rule's.
func SpeedOf(r *api.Rule, e *gateway.Event) float64 {
	switch {
	case r.ByTime || r.Bottleneck:
		return travel.MeanByTime(&e.Answer, e.Query.Weight)
	case r.Mean:
		return e.Answer.Mean.MPS()
	}
	return e.Answer.Values[0].Speed.MPS()
}

// shareOfLimit returns the rule's threshold as a share of the speed limit or of the usual speed, or nil if it has no such threshold.
func (r *Rule) shareOfLimit() *float64 {
	return cmp.Or(r.BelowShareOfLimit, r.AboveShareOfLimit, r.BelowShareOfUsual)
}

// assumesLimit reports whether the rule is for slow traffic on a street without a posted limit. As on the map, traffic that is slow
// against the lowest limit of its kind of road is a breach. Faster traffic gets no verdict.
func (r *Rule) assumesLimit() bool {
	return r.BelowShareOfLimit != nil && r.limitMPS == 0 && r.lowestMPS > 0
}

// limit returns the value beyond which the rule fires, and whether that is below it.
func (r *Rule) limit() (limit float64, below bool) {
	switch {
	case r.Bottleneck: // Only its windows without data are judged like a speed's.
		return 0, true
	case r.assumesLimit():
		return *r.BelowShareOfLimit * r.lowestMPS, true
	case r.BelowShareOfLimit != nil || r.BelowShareOfUsual != nil: // Standing is below any limit, even one that is not known.
		return max(*r.shareOfLimit()*r.limitMPS, reading.Speed(1).MPS()), true
	case r.AboveShareOfLimit != nil:
		return cmp.Or(*r.AboveShareOfLimit*r.limitMPS, math.MaxFloat64), false
	}
	return *cmp.Or(r.BelowMPS, r.BelowShare, r.AboveMPS, r.AboveShare), r.BelowMPS != nil || r.BelowShare != nil
}

// beyond reports whether a value is on the side of the rule's threshold on which the rule fires. It allows for the rounding of readings:
// traffic at exactly a rule's speed is saved as a little faster or slower, and must not count.
func (r *Rule) beyond(value float64) bool {
	limit, below := r.limit()
	saved := limit
	if speed, ok := reading.SpeedOf(limit); ok && r.ThresholdMPS == nil {
		saved = speed.MPS()
	}
	return below && value < min(limit, saved) || !below && value > max(limit, saved)
}

// annotate describes a breach.
func (r *Rule) annotate(annotations map[string]string, place string, v api.Value) {
	what, format, names := fmt.Sprintf("p%.10g of %s", 100*r.Quantile, place), formatSpeed, []string{"speed_mps", "low_mps", "high_mps"}
	if r.ByTime {
		what = "the mean by time of " + place
	} else if r.Mean {
		what = "the mean of " + place
	} else if r.ThresholdMPS != nil {
		what, format, names = fmt.Sprintf("the share of %s over %s", place, formatSpeed(*r.ThresholdMPS)), formatShare, []string{"share", "low", "high"}
	}
	limit, below := r.limit()
	side := "above"
	if below {
		side = "below"
	}
	annotations["summary"] = fmt.Sprintf("%s is %s, %s %s", what, format(v.SpeedMPS), side, format(limit))
	if share := r.shareOfLimit(); share != nil && r.limitMPS > 0 {
		words, name := "limit", "limit_mps"
		if r.BelowShareOfUsual != nil {
			words, name = "usual speed for the hour", "usual_mps"
		}
		annotations["summary"] += fmt.Sprintf(", which is %.10g%% of its %s", 100**share, words)
		annotations[name] = strconv.FormatFloat(r.limitMPS, 'f', -1, 64)
	} else if r.assumesLimit() {
		annotations["summary"] += fmt.Sprintf(", which is %.10g%% of an assumed limit", 100**share)
		annotations["assumed_limit_mps"] = strconv.FormatFloat(r.lowestMPS, 'f', -1, 64)
	} else if share != nil {
		annotations["summary"] = what + " is 0, which is below any limit"
	}
	for i, value := range []float64{v.SpeedMPS, v.LowMPS, v.HighMPS} {
		annotations[names[i]] = strconv.FormatFloat(value, 'f', -1, 64)
	}
}

func formatShare(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) }

package alert

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/model/answer"
)

// A windowFlow is what a rule for slow traffic knows of a window besides its answer.
type windowFlow struct {
	answer.Flow
	seconds int
}

// slowSpeed returns the speed under which a rule for slow traffic takes a reading as slow, and the share of slow ones that breaches it.
func (r *Rule) slowSpeed() (mps, share float64) {
	limit, _ := r.limit()
	if r.ThresholdMPS != nil {
		return *r.ThresholdMPS, 1 - limit
	}
	return limit, r.Quantile
}

// crawls reports whether a window that is weighed by distance would surely breach a rule for slow traffic if it were weighed by time,
// and most of its readings are surely slow. Those that stand are left out: short of a standstill, they may only wait at a light.
func (r *Rule) crawls(a *api.Answer) bool {
	_, below := r.limit()
	slow, share := r.slowSpeed()
	mean := r.window.MeanByTime.MPS() + meanRounding
	if a.Standing != nil {
		mean /= 1 - *a.Standing
	}
	slow -= speedRounding
	return below && r.window.MeanByTime > 0 && mean < slow && mean*mostPace(a.Values, slow) < 1-max(share, 0.5)
}

// mostPace bounds the time that was spent at a speed or faster, for each metre that was driven, given percentiles by distance.
// Times the mean by time, that is a bound on the share of such readings. All the distance beyond a percentile was at least as fast as that.
func mostPace(values []api.Value, speed float64) (pace float64) {
	var passed float64
	for _, v := range slices.SortedFunc(slices.Values(values), func(a, b api.Value) int { return cmp.Compare(a.Quantile, b.Quantile) }) {
		pace += (v.Quantile - passed) / speed
		passed, speed = v.Quantile, max(speed, v.LowMPS)
	}
	return pace + (1-passed)/speed
}

// lingeredMS returns how much of an episode may be due only to readings that stay in the window after their vehicle has gone.
// That does not count towards the hold time of a jam. FirstQuietS is how old the newest reading was when the episode began.
func (r *Rule) lingeredMS(a *api.Answer, firstQuietS int) int64 {
	w := r.window
	slow, _ := r.slowSpeed()
	switch _, below := r.limit(); {
	case !below || r.HoldS == 0:
		return 0
	// In dense traffic a low percentile can be slow for good while the mean is not.
	case w.Newest.MPS() > slow && (w.Thin(w.seconds, a.Count) || r.crawlsOnly(a)):
		return 1000 * int64(w.seconds)
	}
	return 1000 * int64(max(w.After-firstQuietS, 0))
}

// crawlsOnly reports whether a crawl is all that makes a window a breach.
func (r *Rule) crawlsOnly(a *api.Answer) bool {
	v, found := r.measure(a)
	return found && !a.Standstill() && !r.beyond(v.HighMPS) && r.crawls(a)
}

package ruler

import (
	"maps"
	"time"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/gateway/alert"
	"github.com/gridline/gridline/internal/platform/node"
)

// A rule that goes by usual speeds reads them from history for each hour of the clock, some minutes ahead. It judges no window without
// them: a new owner waits until it has them, and while they cannot be had the windows count as missing data.

const (
	usualAhead = 5 * time.Minute
	// usualWait is how long windows wait for an hour's speeds, which is well within the time for which answers are kept.
	usualWait, usualRetry = time.Minute, 30 * time.Second
)

// A UsualReader returns the usual speeds of a rule's places in the hour that begins at some time, by the Key of their subjects.
// It is called in the background.
type UsualReader func(r *alert.Rule, hour time.Time) (map[string]float64, error)

// usualHour is the speeds of one hour, or the state of reading them.
type usualHour struct {
	speeds    map[string]float64
	reading   bool
	waitUntil time.Duration
	retryAt   time.Duration
}

// hourOf returns the start of the hour on the city's clocks, which need not be one in UTC.
func (r *Ruler) hourOf(ms int64) int64 {
	const hourMS = 3600_000
	_, offsetS := time.UnixMilli(ms).In(r.zone).Zone()
	return ms - (ms+1000*int64(offsetS))%hourMS
}

// awaitsUsual reads the hours that a rule needs, and reports whether its windows must wait for one.
func (r *Ruler) awaitsUsual(now node.Now, w *rule) (waits bool) {
	if w.BelowShareOfUsual == nil || w.retiredMS != 0 || r.Usual == nil {
		return false
	} else if r.seen.millis == 0 {
		return true
	}
	const soonMS = 10_000 // A window may come before the ruler next looks at the time.
	first := r.hourOf(max(w.through.After.Millis(), r.seen.millis-2*usualAhead.Milliseconds()))
	maps.DeleteFunc(w.usual, func(hour int64, _ *usualHour) bool { return hour < first })
	for _, hour := range []int64{first, r.hourOf(r.seen.millis), r.hourOf(r.seen.millis + usualAhead.Milliseconds())} {
		u := w.usual[hour]
		if u == nil {
			u = &usualHour{waitUntil: now.Mono + usualWait}
			w.usual[hour] = u
		}
		if u.speeds == nil && !u.reading && now.Mono >= u.retryAt {
			r.readUsual(w, u, time.UnixMilli(hour).In(r.zone))
		}
		waits = waits || u.speeds == nil && now.Mono < u.waitUntil && hour <= r.seen.millis+soonMS
	}
	return waits
}

func (r *Ruler) readUsual(w *rule, u *usualHour, hour time.Time) {
	var speeds map[string]float64
	var err error
	u.reading = true
	r.env.Background(func() { speeds, err = r.Usual(&w.Rule, hour) }, func(now node.Now) {
		u.reading, u.retryAt = false, now.Mono+usualRetry
		if err != nil {
			r.Log.Warn("cannot read the usual speeds of a rule", "rule", w.ID, "error", err)
			return
		}
		u.speeds = speeds
		r.markReadable(w)
	})
}

// usualOf returns the speeds for an event's window, or nil if they have not been read.
func (w *rule) usualOf(e *gateway.Event) map[string]float64 {
	if u := w.usual[w.ruler.hourOf((e.Answer.End + e.Query.Delay).Millis())]; u != nil {
		return u.speeds
	}
	return nil
}

// usualAt returns a place's usual speed for an event's window, or 0 if the place has too little history.
func (w *rule) usualAt(e *gateway.Event, p gateway.Place) float64 {
	return w.usualOf(e)[new(alert.Subject{Query: p.Query.ID, Segment: p.SegmentID()}).Key()]
}

// against returns the rule as it applies to an event's place.
func (w *rule) against(e *gateway.Event) *alert.Rule {
	if w.BelowShareOfUsual == nil {
		return &w.Rule
	}
	return w.WithUsual(w.usualAt(e, e.Place()))
}

// canJudge reports false for an answer that must count as missing data.
func (w *rule) canJudge(e *gateway.Event) bool {
	return (w.BelowShareOfUsual == nil || w.usualOf(e) != nil) && (!w.Bottleneck || e.Table != nil)
}

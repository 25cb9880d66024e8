package httpapi

import (
	"encoding/json"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
)

// A verdict is what an answer says of its road, or why it says nothing. Rankings, metrics and maps all go by it.
type verdict struct {
	traffic string
	jam     bool
	ranked  bool

	shown   bool    // the readings show how the traffic moves
	meanMPS float64 // by time, if so

	// If ranked.
	shareOfLimit, delay float64
	assumedLimit        float64
}

// staleAfterMS is how long an answer stands after the next was due.
const staleAfterMS = 10_000

func isStale(q *gateway.Query, cutoffMS, nowMS int64) bool {
	return nowMS > cutoffMS+1000*int64(q.Refresh)+staleAfterMS
}

// judgeLatest gives the verdict on a query's newest answer.
func judgeLatest(e *gateway.Event, a *api.Answer, nowMS int64) verdict {
	if a.CutoffMS != 0 && isStale(e.Query, a.CutoffMS, nowMS) {
		return verdict{traffic: api.TrafficStale}
	}
	return judge(e, a)
}

// judge gives the verdict on an event, whose answer is a.
func judge(e *gateway.Event, a *api.Answer) verdict {
	switch {
	case e.Mixed():
		return verdict{traffic: api.TrafficMixed}
	case a.Status != api.OK && a.Status != api.Empty:
		return verdict{traffic: api.TrafficNoData}
	}
	v := judgeReadings(e, a)
	switch {
	case a.InDoubt() && v.jam: // Missing readings could only add to its delay.
		v.traffic = api.TrafficUnobserved
	case a.InDoubt():
		v = verdict{traffic: api.TrafficUnobserved}
	}
	return v
}

// judgeReadings gives the verdict that the saved readings would get if none were missing.
func judgeReadings(e *gateway.Event, a *api.Answer) verdict {
	q, evidence := e.Query, e.Evidence()
	switch {
	case a.Count == 0 && q.MinSpeed > 0: // the road is either empty or jammed
		return verdict{traffic: api.TrafficNoData}
	case a.Count == 0 && !a.Final: // its feed may only be late
		return verdict{traffic: api.TrafficNoData}
	case a.Count == 0:
		return verdict{traffic: api.TrafficNone}
	case evidence.Thin:
		return verdict{traffic: api.TrafficThin}
	}
	v := verdict{traffic: api.TrafficMoving, shown: true, meanMPS: q.MeanByTime(a, e.Answer.Flow)}
	limit := e.Place().LimitMPS()
	if limit < 0.01 { // which is saved as 0
		limit = e.Place().LowestLimitMPS()
		v.assumedLimit = limit
	}
	if a.Standstill() {
		v.traffic, v.jam = api.TrafficStandstill, true
	} else if limit > 0 {
		v.shareOfLimit, v.jam = v.meanMPS/limit, v.meanMPS/limit < api.JamShare
	}
	if v.jam && limit > 0 && evidence.Passing == 0 && evidence.RestsOnOneVehicle(api.JamShare*limit) {
		return verdict{traffic: api.TrafficThin}
	}
	if v.jam && limit > 0 && !evidence.StaysBelow(api.JamShare*limit) {
		if a.Standstill() || 2*evidence.Others < a.Count {
			return verdict{traffic: api.TrafficThin}
		}
		v.jam = false // The others are most of the traffic, and are slow, but less so.
	}
	if !v.jam && (limit == 0 || v.assumedLimit > 0) {
		return verdict{traffic: v.traffic, shown: true, meanMPS: v.meanMPS}
	}
	lost := 1.0
	if limit > 0 {
		lost = max(1-evidence.MeanMPS/limit, 0)
	}
	v.ranked, v.delay = true, lost*float64(evidence.Others)/float64(e.Seconds())
	return v
}

func (v verdict) public() *api.Verdict {
	public := &api.Verdict{Traffic: v.traffic, Jam: v.jam, AssumedLimitMPS: v.assumedLimit}
	if v.shown {
		public.MeanByTimeMPS = &v.meanMPS
	}
	if v.ranked {
		public.ShareOfLimit, public.Delay = &v.shareOfLimit, &v.delay
	}
	return public
}

// addTo puts the verdict into the JSON of its answer.
func (v verdict) addTo(answer []byte) []byte {
	text, _ := json.Marshal(v.public()) // its numbers are finite
	return append(append(append(answer[:len(answer)-1], `,"verdict":`...), text...), '}')
}

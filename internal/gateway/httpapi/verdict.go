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

	// If ranked.
	shareOfLimit, delay float64
}

const (
	// staleAfterMS is how long an answer stands after the next was due.
	staleAfterMS = 10_000
	// A jam that would be above this share of the limit without one stop is that stop. In dense traffic no jam is.
	clearShare = 0.5
)

// judgeLatest gives the verdict on a query's newest answer.
func judgeLatest(e *gateway.Event, a *api.Answer, nowMS int64) verdict {
	if a.CutoffMS != 0 && nowMS > a.CutoffMS+1000*int64(e.Query.Refresh)+staleAfterMS {
		return verdict{traffic: api.TrafficStale}
	}
	return judge(e, a)
}

// judge gives the verdict on an event, whose answer is a.
func judge(e *gateway.Event, a *api.Answer) verdict {
	switch {
	case e.Query.Mixed:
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
	hasLimit := q.LimitMPS >= 0.01 // a lower one is saved as 0
	switch {
	case a.Count == 0 && q.MinSpeed > 0: // the road is either empty or jammed
		return verdict{traffic: api.TrafficNoData}
	case a.Count == 0 && !a.Final: // its feed may only be late
		return verdict{traffic: api.TrafficNoData}
	case a.Count == 0:
		return verdict{traffic: api.TrafficNone}
	case evidence.Thin:
		return verdict{traffic: api.TrafficThin}
	case !hasLimit && !a.Standstill():
		return verdict{traffic: api.TrafficMoving}
	}
	v, shareAside := verdict{traffic: api.TrafficStandstill, jam: true, ranked: true}, 0.0
	if hasLimit {
		shareAside = evidence.MeanMPS / q.LimitMPS
	}
	if !a.Standstill() {
		v.shareOfLimit = q.MeanByTime(a, e.Answer.Flow) / q.LimitMPS
		v.traffic, v.jam = api.TrafficMoving, v.shareOfLimit < api.JamShare
	}
	if v.jam && shareAside > clearShare {
		return verdict{traffic: api.TrafficThin}
	}
	v.delay = float64(evidence.Others) * max(1-shareAside, 0) / float64(e.Answer.End-e.Start())
	return v
}

func (v verdict) public() *api.Verdict {
	public := &api.Verdict{Traffic: v.traffic, Jam: v.jam}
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

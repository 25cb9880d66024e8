package httpapi

import (
	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/answer"
)

// A verdict is what an answer says of its road, or why it says nothing. Rankings, metrics and maps all go by it.
type verdict struct {
	traffic      string
	ranked       bool
	shareOfLimit float64 // if ranked
}

const (
	standstill = "standstill"
	moving     = "moving"
	noTraffic  = "no_traffic"

	mixed      = "mixed"
	stale      = "stale"
	unobserved = "unobserved"
	noData     = "no_data"
)

const (
	// staleAfterMS is how long an answer stands after the next was due.
	staleAfterMS = 10_000
	// A period of history has rush hours and nights, so a verdict needs all of it, but for a restart or two.
	wholePeriod = 0.999
)

// judgeLatest gives the verdict on a query's newest answer, in a cluster that began at firstMS.
func judgeLatest(q *gateway.Query, a *api.Answer, flow answer.Flow, firstMS, nowMS int64) verdict {
	if a.CutoffMS != 0 && nowMS > a.CutoffMS+1000*int64(q.Refresh)+staleAfterMS {
		return verdict{traffic: stale}
	}
	least := answer.WellObserved
	if a.Count > 0 && a.StartMS < firstMS { // The readings are of the time since, and only that can lack any.
		least *= float64(a.EndMS-firstMS) / float64(a.EndMS-a.StartMS)
	}
	return judge(q, a, flow, least)
}

func judge(q *gateway.Query, a *api.Answer, flow answer.Flow, leastObserved float64) verdict {
	switch {
	case q.Mixed:
		return verdict{traffic: mixed}
	case a.Status != api.OK && a.Status != api.Empty:
		return verdict{traffic: noData}
	case a.Observed < leastObserved || a.Count == 0 && a.MayLackTraffic():
		return verdict{traffic: unobserved}
	case a.Standstill():
		return verdict{traffic: standstill, ranked: true}
	case a.Status == api.Empty && q.MinSpeed > 0: // the road is either empty or jammed
		return verdict{traffic: noData}
	case a.Status == api.Empty && !a.Final: // its feed may only be late
		return verdict{traffic: noData}
	case a.Status == api.Empty:
		return verdict{traffic: noTraffic}
	case q.LimitMPS < 0.01: // which is saved as 0
		return verdict{traffic: moving}
	}
	return verdict{traffic: moving, ranked: true, shareOfLimit: q.MeanByTime(a, flow) / q.LimitMPS}
}

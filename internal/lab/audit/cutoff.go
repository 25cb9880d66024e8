package audit

import (
	"math"

	"github.com/gridline/gridline/api"
)

// Times are a city's first grace and its late_s. The zero Times is not known, and checks nothing.
type Times struct {
	GraceMS int64
	Raises  []Raise // in ascending order
}

// A Raise gives a late_s to each second that starts at or after FromMS.
type Raise struct{ LateS, FromMS int64 }

// TimesOf returns the times of a city whose late_s has never changed.
func TimesOf(graceMS, lateS int) Times {
	return Times{GraceMS: int64(graceMS), Raises: []Raise{{LateS: int64(lateS)}}}
}

// lateMS returns the late_s, in milliseconds, of the second that ends at endMS.
func (t Times) lateMS(endMS int64) (ms int64) {
	for _, r := range t.Raises {
		if r.FromMS < endMS {
			ms = max(ms, 1000*r.LateS)
		}
	}
	return ms
}

// CountedFrom is what senders know of a reading's counted_from_ms. An answer may count the reading if its cut-off is
// at least EarliestMS, and must if it is at least LatestMS. The zero value is that of a punctual reading, which every answer counts.
type CountedFrom struct{ EarliestMS, LatestMS int64 }

// Never is the LatestMS of a reading that may have been saved, but was not acknowledged.
const Never = math.MaxInt64 / 2

// CountedWithinMS is how long after its first acknowledgement a reading counts at the latest.
const CountedWithinMS = 2000

// After returns when a reading counts that was acknowledged with an age, given the end of its second.
func (t Times) After(endMS int64, age int64) CountedFrom {
	if age == 0 {
		return CountedFrom{}
	}
	return CountedFrom{endMS + t.GraceMS + 1000*age, endMS + t.GraceMS + 1000*age}
}

// Between bounds when a reading counts whose acknowledgement, if it had one, stated no age.
// No cut-off before the first copy was sent counts it. Both bounds are rounded to cut-offs, so that many readings share them.
func (t Times) Between(endMS, firstSentMS, firstAckedMS int64) (from CountedFrom) {
	seal := endMS + t.GraceMS
	from = t.After(endMS, max(0, firstSentMS-seal+999)/1000)
	from.LatestMS = Never
	if firstAckedMS != Never {
		age := min(max(0, firstAckedMS+CountedWithinMS-seal), t.lateMS(endMS)) / 1000
		from.LatestMS = t.After(endMS, age).LatestMS
	}
	from.EarliestMS = min(from.EarliestMS, from.LatestMS)
	return from
}

// CheckCutoff checks the cut-off that an answer states, and whether it is final.
func (t Times) CheckCutoff(q *Query, a *api.Answer) *Violation {
	if t.GraceMS == 0 || a.Status == api.Incomplete || a.Status == api.Gap {
		return nil
	}
	waited := a.CutoffMS - a.EndMS
	asked := t.GraceMS + max(0, int64(q.Asked.GraceMS)-t.GraceMS+999)/1000*1000
	if waited < t.GraceMS || waited != asked && !q.past {
		return q.violation(Malformed, a.EndMS, "is cut off %d ms after its end, and the query's grace is %d ms", waited, asked)
	}
	if a.Final != (waited >= t.GraceMS+t.lateMS(a.EndMS)) {
		return q.violation(Malformed, a.EndMS, "has final %v, with a cut-off %d ms after its end", a.Final, waited)
	}
	return nil
}

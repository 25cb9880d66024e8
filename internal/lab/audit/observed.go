package audit

import (
	"slices"

	"github.com/gridline/gridline/api"
)

// CheckObserved holds what an answer says that it observed against the readings that senders offered in time for it: those
// whose first copy was recorded with Sending at least CountedWithinMS before both its cut-off and the end of their late_s.
//
// It needs a query without a filter, and a feed that is even over the query's area and the answer's seconds. The share of those readings
// that the answer counts is then at least its observed, unless it says that a feeder was silent, which may have had any share.
// An answer without readings must be in doubt if any was offered.
func (r *Record) CheckObserved(q *Query, a *api.Answer) *Violation {
	if a.Status != api.OK && a.Status != api.Empty {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	var offered uint64
	for id, e := range r.readings {
		endMS := 1000 * (secondOf(id.time) + 1)
		lastMS := min(a.CutoffMS, endMS+r.Times.GraceMS+r.Times.lateMS(endMS))
		if a.StartMS < endMS && endMS <= a.EndMS && e.sentMS != 0 && e.sentMS+CountedWithinMS <= lastMS && q.Area.Contains(id.position) {
			offered++
		}
	}
	const rounding = 1e-6
	switch {
	case a.Count >= offered:
	case a.Count == 0 && !a.InDoubt():
		return q.violation(Unmarked, a.EndMS, "is empty and in no doubt, though %d readings were offered in time", offered)
	case a.Observed > float64(a.Count)/float64(offered)+rounding && !slices.Contains(a.Doubt, api.DoubtSilent):
		return q.violation(Unmarked, a.EndMS, "says that %v was observed, but counts only %d of the %d readings that were offered in time", a.Observed, a.Count, offered)
	}
	return nil
}

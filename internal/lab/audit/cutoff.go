package audit

import (
	"math"

	"github.com/gridline/gridline/api"
)

// Graces are a city's graces in ascending order, with the first.
type Graces []Grace

// A Grace ends MS after the end of each second that starts at or after FromMS.
type Grace struct{ MS, FromMS int64 }

// GracesOf returns the graces of a city that has had them all from its start.
func GracesOf(firstMS int, laterMS []int) Graces {
	graces := Graces{{MS: int64(firstMS)}}
	for _, ms := range laterMS {
		graces = append(graces, Grace{MS: int64(ms)})
	}
	return graces
}

// A Due is what senders know of a reading's due time. An answer may count the reading if its cut-off is
// at least EarliestMS, and must if it is at least LatestMS. The zero Due is that of the first grace, which every answer counts.
type Due struct{ EarliestMS, LatestMS int64 }

// Never is the grace of a reading that may have been saved, but was not acknowledged.
const Never = math.MaxInt64 / 2

// DueOf bounds the due time of a reading of the second that ends at endMS. An acknowledgement's grace is only an upper bound,
// since another copy may have been saved sooner. But none was saved in a grace that ended before the first was sent.
func (g Graces) DueOf(endMS, firstSentMS, ackedGraceMS int64) Due {
	if ackedGraceMS == 0 || len(g) > 0 && ackedGraceMS == g[0].MS {
		return Due{}
	}
	due := Due{LatestMS: endMS + ackedGraceMS}
	if open := g.OpenAfter(firstSentMS - endMS); open > 0 {
		due.EarliestMS = min(endMS+g[open].MS, due.LatestMS)
	}
	return due
}

// OpenAfter returns the index of the first grace that has not ended some time after its second's end, or else of the last.
func (g Graces) OpenAfter(ms int64) (index int) {
	for index < len(g)-1 && g[index].MS < ms {
		index++
	}
	return index
}

// CheckCutoff checks the cut-off that an answer states, and whether it is final. Without graces it checks nothing.
func (g Graces) CheckCutoff(q *Query, a *api.Answer) *Violation {
	if len(g) == 0 || a.Status == api.Incomplete || a.Status == api.Gap {
		return nil
	}
	waited := a.CutoffMS - a.EndMS
	if asked := g[g.OpenAfter(int64(q.Asked.GraceMS))].MS; waited < g[0].MS || waited != asked && !q.past {
		return q.violation(Malformed, a.EndMS, "is cut off %d ms after its end, and the query's grace is %d ms", waited, asked)
	}
	final := true
	for _, grace := range g {
		final = final && (grace.MS <= waited || grace.FromMS >= a.EndMS)
	}
	if a.Final != final {
		return q.violation(Malformed, a.EndMS, "has final %v, with a cut-off %d ms after its end", a.Final, waited)
	}
	return nil
}

package network

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/merger/budget"
	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A query is a network query in one territory, or a remake of some of its bins, which has no windows.
type query struct {
	*view.Query
	step    reading.Second
	account budget.Account

	end       reading.Second // of the next window
	series    []*series      // one for each version that a window from that on needs, once it is loaded; none while it is suspended
	answering *task
	awaited   bool // the next window is due, and has readings that are yet to be counted
	filling   bool // some series is being given its past
	costly    bool // see costly.go

	bin     reading.Second // the next bin of arrival that it is to write; 0 if it writes none
	binning *task          // it stays until the store has answered
	remake  *remake

	chargedFrom reading.Second
	windowBytes int // the most that one series takes
}

func (q *query) start() reading.Second { return q.end - reading.Second(q.Window) }

// from is the first second that a window or a bin still needs.
func (q *query) from() reading.Second { return min(q.start(), cmp.Or(q.bin, lastSecond)) }

// until is the first second of arrival that none needs.
func (q *query) until() reading.Second {
	if q.remake != nil {
		return q.remake.until
	}
	return lastSecond
}

func (q *query) isOver() bool { return q.bin >= q.until() }

// cutoff is the first second of arrival that the next window does not count.
func (q *query) cutoff() reading.Second { return q.end + q.Delay }

// counts reports whether the next window counts some readings.
func (q *query) counts(k tally.Key) bool {
	return q.start() <= k.Step && k.Step < q.end && k.Cutoff != 0 && k.Cutoff <= q.cutoff()
}

func (q *query) suspended() bool { return q.account.Service() == answer.Suspended }

func (q *query) seriesOf(version string) *series {
	if i := slices.IndexFunc(q.series, func(s *series) bool { return s.region.Version == version }); i >= 0 {
		return q.series[i]
	}
	return nil
}

// skipTo moves on to the first window that ends at or after a second.
func (q *query) skipTo(end reading.Second) {
	q.end = max(q.end, ceilTo(end, reading.Second(q.Refresh)))
	q.forget()
}

func (q *query) forget() {
	for _, s := range q.series {
		s.forget()
	}
}

// endSeries frees those series that a test chooses, and reports whether there were any.
func (q *query) endSeries(test func(*series) bool) (ended bool) {
	q.series = slices.DeleteFunc(q.series, func(s *series) bool {
		s.ended = test(s)
		if s.ended {
			s.classes, s.sum, s.summing, s.rounding, ended = nil, nil, nil, nil, true
		}
		return s.ended
	})
	if q.answering != nil && q.answering.series.ended {
		q.answering = nil
	}
	if q.binning != nil && q.binning.series.ended {
		q.binning = nil
	}
	return ended
}

func everySeries(*series) bool { return true }

// charge books a job's time as the query's work, unless the query is still filling its past. Such work gets only the time that is
// left, and says nothing of what the query will need.
func (q *query) charge(d time.Duration) {
	if !q.filling {
		q.account.Charge(d)
	}
}

// settle tells the account what the query takes, and reports false if there is no room for it.
// Its work comes in bursts, so that is measured over whole periods of its refresh.
func (q *query) settle(newest reading.Second) bool {
	if period := reading.Second(min(max(q.Refresh, batchSeconds), view.MaxStep)); newest >= q.chargedFrom+period {
		q.account.Charge(q.excess() * time.Duration(newest-q.chargedFrom))
		q.account.Built(q.chargedFrom, newest)
		q.chargedFrom = newest
	}
	var held, whenFull int
	for _, s := range q.series {
		now, full := s.weigh()
		held, whenFull = held+now, max(whenFull, full)
	}
	q.windowBytes = whenFull
	q.account.Weighed(held, whenFull)
	return q.account.Reserve(0)
}

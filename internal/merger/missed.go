package merger

import "github.com/gridline/gridline/internal/model/reading"

// A merger that starts, or wakes from a pause, has missed some windows. It cannot know which of them its twin or
// its earlier run has answered. A gateway waits for each until the query's patience ends, and its subscribers
// read nothing later meanwhile. So the merger goes over all such windows, and lets none hold up the rest in vain.

const (
	// lookback is for how many seconds after its patience has ended a window is still answered.
	// It covers a restart of the whole cluster. Older windows are left to the gateways' gap notices.
	lookback = 60
	// longestCatchUp is how many milliseconds a missed window waits for its data once its own patience has ended.
	// The gateways would give gaps in place of incomplete answers that came much later.
	longestCatchUp = 5000
)

// oldestOwed returns the earliest end of a window that is still to be answered, given the newest sealed second.
func (q *standing) oldestOwed(newest reading.Second) reading.Second {
	return newest - reading.Second(q.Patience/1000) - lookback
}

// askingSince returns when, by the clock, the engine could first ask for what it had missed of a query.
func (e *engine) askingSince(q *standing) int64 { return max(q.since, e.woke) }

// timeToCatchUp is how many milliseconds from then the query waits at least.
func (q *standing) timeToCatchUp() int64 {
	if q.Once { // its window is usually long past, and its patience is meant for this very wait
		return q.Patience
	}
	return min(q.Patience, longestCatchUp)
}

// skipExpired passes over the missed windows that lack seconds which no station keeps any more. They can never
// be whole here, and the gateways may well have their answers already.
func (e *engine) skipExpired(q *standing, newest reading.Second) {
	if q.Once || q.home != e.place {
		return
	}
	horizon := e.horizon(newest)
	for q.floor() < horizon && q.next.Millis() < e.askingSince(q) && !q.wholeBefore(min(horizon, q.next)) {
		q.skipTo(q.next + 1)
		e.deadline = 0 // the window that is next now may be due
	}
}

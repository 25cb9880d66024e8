package merger

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/backfill"
	"github.com/gridline/gridline/internal/merger/exchange"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/observation"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/form"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// A grace is the parts of an engine that serve one of the city's graces. Their seconds are due seconds (see package schedule).
type grace struct {
	schedule.Grace
	backfill *backfill.Scheduler
	exchange *exchange.Exchange
}

// grace returns nil if the city has no grace with that delay.
func (e *engine) grace(delay reading.Second) *grace {
	if i := slices.IndexFunc(e.graces, func(g grace) bool { return g.Delay == delay }); i >= 0 {
		return &e.graces[i]
	}
	return nil
}

// backfill schedules a range of due seconds for a query, in every grace.
func (e *engine) backfill(q *query.State, from, to reading.Second) {
	for _, g := range e.graces {
		g.backfill.Add(q, from, to)
	}
}

// openLive opens a new due second in every grace. A grace that none of a query's windows counts is built with the deferred queries,
// so that no answer waits for what only history needs.
func (e *engine) openLive(now node.Now, due reading.Second, prompt, deferred []*query.State) {
	e.pending.OpenLive(now, schedule.Grace{}, due, prompt, deferred)
	for _, g := range e.graces[1:] {
		var urgent []*query.State
		others := slices.Clip(deferred)
		for i, counted := range parallel.Map(e.workers, prompt, func(q *query.State) bool { return q.InWindows(g.Grace) }) {
			if counted {
				urgent = append(urgent, prompt[i])
			} else {
				others = append(others, prompt[i])
			}
		}
		e.pending.OpenLive(now, g.Grace, due, urgent, others)
	}
}

// countNothing takes the place of a build for a complete second of a later grace that has no new readings.
func (e *engine) countNothing(now node.Now, p *pending.Second) {
	g, due := e.grace(p.Grace.Delay), p.Second()
	answerable := parallel.Map(e.workers, p.Queries, func(q *query.State) bool {
		if !q.Needs(g.Grace, due) {
			return false
		}
		q.Local(g.Grace).MarkComplete(due, observation.Facts{})
		return q.InWindows(g.Grace) && q.Complete()
	})
	var ready []*query.State
	for i, q := range p.Queries {
		if g.exchange.Publish(q, due); answerable[i] {
			ready = append(ready, q)
		}
	}
	e.traced(now, due, p.Last, func() { e.answers.answerDue(now, ready, e.pending.Newest()) })
	e.pending.Built(p, p.Data.Bytes, nil)
	p.Data = pending.Data{}
	g.backfill.Built(p)
}

// applyGraces starts the engines afresh if the city has new graces, and reports whether it has stopped them.
// They fill their windows again as after a restart, but the frames that are cached stay valid.
func (m *Merger) applyGraces() (stopped bool) {
	times := m.view.City.Schedule
	if len(times.Later()) == len(m.clock.Schedule.Later()) {
		return false
	}
	m.clock.Schedule = times
	for _, e := range m.engines {
		m.retire(e)
	}
	m.engines = nil
	return true
}

// listsUnknownGrace reports whether a frame shows that this merger's view lacks a grace.
// Answers from such frames would leave out that grace's readings, so they are fetched again once the view has caught up.
func (m *Merger) listsUnknownGrace(f *form.Frame) bool {
	return slices.ContainsFunc(f.Later, func(delay reading.Second) bool {
		_, known := m.clock.Schedule.Find(delay)
		return !known
	})
}

// receiveLater handles a frame of a later grace that has just ended. It does not tell the time, since it may have been slow to make.
func (m *Merger) receiveLater(now node.Now, f *form.Frame, relayed bool) {
	m.followTransfers(now, f)
	m.offer(now, &framecache.Frame{Frame: f, Delivered: true}, relayed)
}

// acknowledgeLater is acknowledge for later frames.
func (m *Merger) acknowledgeLater(station string, l *wire.LaterFrames) {
	if l.Number != 0 {
		m.env.Send(station, &wire.FrameAck{Group: l.Group, Number: l.Number})
		l.Number = 0
	}
}

package merger

import (
	"slices"

	"github.com/gridline/gridline/internal/merger/backfill"
	"github.com/gridline/gridline/internal/merger/exchange"
	"github.com/gridline/gridline/internal/merger/framecache"
	"github.com/gridline/gridline/internal/merger/pending"
	"github.com/gridline/gridline/internal/merger/query"
	"github.com/gridline/gridline/internal/model/answer"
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
	growing  map[reading.Second]*pending.Span // by cadence
}

// grace returns nil if the city has no grace with that delay.
func (e *engine) grace(delay reading.Second) *grace {
	if i := slices.IndexFunc(e.graces, func(g grace) bool { return g.Delay == delay }); i >= 0 {
		return &e.graces[i]
	}
	return nil
}

// openLive opens a new due second in every grace. For most queries a later grace waits until it turns out not to be quiet.
func (e *engine) openLive(now node.Now, due reading.Second, prompt, deferred []*query.State) {
	e.pending.OpenLive(now, schedule.Grace{}, due, prompt, deferred)
	for i := range e.graces[1:] {
		if len(e.layout.Territories) > 1 || e.quickened {
			e.openLater(now, i, due, func(q *query.State) bool { return !q.SharesQuiet() })
		}
		e.expectQuiet(now, i, due)
	}
	e.extendSpans(now, due)
}

// openLater opens a due second of the ith later grace, for those of the served queries that choose is true of.
// Where no window counts the grace it is built with the deferred queries, so that no answer waits for what only history needs.
func (e *engine) openLater(now node.Now, i int, due reading.Second, choose func(*query.State) bool) {
	g, all := e.graces[1+i].Grace, e.served[1].All()
	services := parallel.Map(e.workers, all, func(q *query.State) answer.Service {
		switch {
		case !choose(q):
			return answer.Suspended
		case q.InWindows(g):
			return q.Account.Service()
		}
		return max(q.Account.Service(), answer.Deferred)
	})
	var lists [answer.Suspended + 1][]*query.State
	for i, service := range services {
		lists[service] = append(lists[service], all[i])
	}
	e.pending.OpenLive(now, g, due, lists[answer.Prompt], lists[answer.Deferred])
}

// applyGraces starts the engines afresh if the city has new graces, and reports whether it has stopped them.
// They fill their windows again as after a restart, but the frames that are cached stay valid.
func (m *Merger) applyGraces() (stopped bool) {
	times := m.view.City.Schedule
	if len(times.Later()) == len(m.clock.Schedule.Later()) {
		return false
	}
	m.clock.Schedule, m.knownGraces.outdated = times, false
	m.source.EndAll()
	for _, e := range m.engines {
		m.retire(e)
	}
	m.engines = nil
	return true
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

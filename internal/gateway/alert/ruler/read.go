package ruler

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	// eventsPerRead are copied out of the gateway at a time, which holds its lock for some tens of microseconds.
	eventsPerRead = 256
	// eventsPerAdvance are judged before the ruler turns to its other work.
	eventsPerAdvance = 32 * eventsPerRead
	// queriesPerLookUp are looked up at a time.
	queriesPerLookUp = 1024
)

// A reader is the memory in which answers are read.
type reader struct {
	events    [eventsPerRead]gateway.Event
	converter gateway.Converter

	rows    gateway.RowReader
	row     gateway.Event
	key     []byte
	traffic gateway.TrafficReader
}

// read judges some answers: those of the small rules in turn, and then those of one large rule. It reports whether more wait.
func (r *Ruler) read(now node.Now) bool {
	t := &r.turns
	for judged := 0; judged < eventsPerAdvance && len(t.small) > 0; {
		w := t.small[0]
		t.small = t.small[1:]
		judged += 1 + r.takeTurn(now, w)
	}
	if len(t.large) > 0 {
		r.takeTurn(now, t.nextLarge())
	}
	return len(t.small)+len(t.large) > 0
}

// takeTurn judges a rule's next events, and returns how many answers they had.
func (r *Ruler) takeTurn(now node.Now, w *rule) (judged int) {
	w.readable = false
	w.noteRestore(now)
	if r.awaitsUsual(now, w) || w.held != nil && r.awaitsAnswers(w) { // The next tick looks again.
		return 0
	}
	events, through, more := r.nextEvents(w)
	gateway.Prefetch(events)
	w.isLarge, w.backlogMS = w.isLarge && len(events) == 0, 0
	for i := range events {
		e := &events[i]
		n := w.judgeEvent(now, e)
		judged += n
		w.isLarge, w.backlogMS = n > eventsPerRead, (e.Answer.End + e.Query.Delay).Millis()
		e.Table = nil // so that it can be freed
		if rest := events[i+1:]; w.isLarge && len(rest) > 0 {
			w.hold(rest, through, nil)
			through, more = mark{}, true
			break
		}
	}
	w.through = latest(w.through, through)
	if more {
		r.markReadable(w)
		return judged
	}
	w.backlogMS = 0
	if w.checkDue {
		w.checkDue = false
		r.checkQueries(now, w)
	}
	return judged
}

// judgeEvent returns how many answers an event had.
func (w *rule) judgeEvent(now node.Now, e *gateway.Event) int {
	if e.Gap == "" && !w.canJudge(e) {
		e.Gap, e.GapFrom = gateway.Unanswered, e.Answer.End
	}
	switch {
	case e.Table == nil && w.overLimit:
		w.judgeOverLimit(now, e)
	case e.Table == nil:
		w.judge(now, e, w.ruler.converter.Answer(e))
	case w.admits(e):
		return w.judgeTable(now, e)
	default:
		w.judgeAsGap(now, e)
	}
	return 1
}

// nextEvents returns the events that a rule can judge now, how far it has then come, and whether more may be ready.
func (r *Ruler) nextEvents(w *rule) (events []gateway.Event, through mark, more bool) {
	if held := w.held; held != nil {
		w.held = nil
		return held.filled(), held.through, true
	}
	events, through = r.readFrom(w)
	if r.holdToAsk(w, events, through) {
		return nil, mark{}, true
	}
	return events, through, len(events) == w.eventsPerRead()
}

// eventsPerRead is 1 for a rule on a network, so that it keeps no table from being freed while it waits for its next turn.
func (w *rule) eventsPerRead() int {
	if w.OnNetwork {
		return 1
	}
	return eventsPerRead
}

// readFrom returns a rule's next events, and how far it has read with them.
func (r *Ruler) readFrom(w *rule) (events []gateway.Event, through mark) {
	if w.retiredMS != 0 {
		return nil, through
	}
	queries := 0
	r.env.Gateway(func(now node.Now, g *gateway.Gateway) {
		if w.subscriber == nil {
			w.subscriber, _ = g.Subscribe(now, r.subscriptionOf(w)) // If the gateway is full, the next tick tries again.
		}
		if w.subscriber != nil {
			events = r.events[:w.subscriber.Read(r.events[:w.eventsPerRead()])]
			offset := w.subscriber.Offset(now)
			through, queries = mark{offset.After, offset.Key}, w.subscriber.Queries()
		}
	})
	w.follows(queries)
	return events, through
}

func (r *Ruler) subscriptionOf(w *rule) gateway.Subscription {
	sub := gateway.Subscription{Selector: w.selector, Offset: gateway.Offset{Position: gateway.Position{After: w.through.After, Key: w.through.Key}}}
	if w.Query != "" {
		sub.Queries, sub.Selector = []string{w.Query}, nil
	}
	sub.Wake = func() {
		r.news.woken = append(r.news.woken, w)
		r.env.Wake()
	}
	return sub
}

func (r *Ruler) unsubscribe(w *rule) {
	if subscriber := w.subscriber; subscriber != nil {
		r.env.Gateway(func(node.Now, *gateway.Gateway) { subscriber.Close() })
		w.subscriber = nil
	}
}

// standingQuery returns a query, or nil if there is none or it is a one-off question.
func standingQuery(g *gateway.Gateway, id string) *gateway.Query {
	if q := g.Query(id); q != nil && !q.Once {
		return q
	}
	return nil
}

// checkQueries deals with the queries that have left. A rule that names its query lacks data, and a selector drops its match.
func (r *Ruler) checkQueries(now node.Now, w *rule) {
	if w.swept == r.seen.queries || w.subscriber == nil || r.seen.millis == 0 {
		return
	}
	w.swept = r.seen.queries
	for _, s := range w.shards {
		for _, x := range r.leavers(s) {
			w.swept = -1 // Its last answers may still come, and a match that is gone must be forgotten later.
			if x.Segment == "" {
				delete(w.networks, x.Query)
				delete(w.selected, x.Query)
			}
			switch {
			case w.Query != "" && x.Segment == "":
				state := x.State
				state.EndMS = max(state.EndMS, s.from.After.Millis())
				w.move(now, s, x, w.Absent(state, r.seen.millis), x.Subject)
			case !x.gone:
				w.drop(now, s, x)
			case x.EndMS <= w.through.After.Millis():
				delete(s.matches, x.Key())
			}
		}
	}
}

// leavers returns the matches whose queries are deleted, or no longer fit the selector, in order of id.
func (r *Ruler) leavers(s *shard) []*match {
	w, left := s.rule, map[*match]bool{}
	for some := range slices.Chunk(slices.Collect(maps.Values(s.matches)), queriesPerLookUp) {
		r.env.Gateway(func(_ node.Now, g *gateway.Gateway) {
			for _, x := range some {
				q := standingQuery(g, x.Query)
				isOneOfMany := w.Query == "" || x.Segment != ""
				if q == nil || isOneOfMany && (!q.MayMatch(w.selector) || !x.gone && x.FirstKey != 0 && x.FirstKey != q.FirstKey()) {
					left[x] = true
				}
			}
		})
	}
	if len(left) == 0 {
		return nil
	}
	return s.sorted(func(x *match) bool { return left[x] })
}

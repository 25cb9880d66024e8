package sim_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/resume"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A subscriber receives the answers of one query, or all, from their first windows, and moves on when its gateway fails it.
type subscriber struct {
	queries  []string
	byOffset bool // it resumes by Last-Event-ID alone, and drops repeats
	stalled  bool

	at     *machine
	starts int // the gateway's, when it subscribed
	feed   *gateway.Subscriber
	ahead  bool // it has read a generation that the gateway lacks

	offset gateway.Offset
	last   map[string]resume.Position // by id, which is all that a gateway is told
	got    map[*query][]api.Answer
}

func (c *cluster) subscribe(queries ...string) {
	sub := &subscriber{queries: queries, byOffset: c.Chance(0.5), last: map[string]resume.Position{}, got: map[*query][]api.Answer{}}
	c.subscribers = append(c.subscribers, sub)
	c.connect(sub)
	c.Every(100*ms, func() {
		if sub.feed == nil || !c.serves(sub.at) || sub.at.Starts() != sub.starts || c.Chance(0.003) {
			c.connect(sub)
		} else if sub.ahead && c.hasCaughtUp(sub.at) {
			sub.at.Do(func(node.Now) { sub.feed.Confirm() })
			sub.ahead = false
		}
	})
}

// serves reports whether clients get anything out of a gateway. They are on the far side of a cut around it.
func (c *cluster) serves(m *machine) bool {
	return m.Awake() && m.gateway.View() != nil && c.Reaches(m.Name, "clients")
}

// hasCaughtUp reports whether a gateway has the queries that the leader has, and can know that.
func (c *cluster) hasCaughtUp(m *machine) bool {
	sameKey := func(a, b *view.Query) bool { return a.Key == b.Key }
	return c.Reaches(m.Name, c.leader().Name) && maps.EqualFunc(m.gateway.View().Queries, c.gatewayView.Queries, sameKey)
}

func (c *cluster) connect(sub *subscriber) {
	if old := sub.feed; old != nil && sub.at.Starts() == sub.starts {
		sub.at.Do(func(node.Now) { old.Close() })
	}
	serving := slices.DeleteFunc(c.all(view.Gateway), func(m *machine) bool { return !c.serves(m) })
	sub.feed = nil
	if len(serving) == 0 {
		return
	}
	m := pick(c, serving...)
	wants := gateway.Subscription{Queries: sub.queries, Offset: sub.offset, Wake: func() { c.After(c.Delay, func() { c.read(sub) }) }}
	if !sub.byOffset {
		wants.AfterOf = map[string]gateway.Position{}
		for id, last := range sub.last {
			wants.AfterOf[id] = gateway.Position{After: reading.SecondOf(last.EndMS), Key: last.Generation}
		}
		wants.Ahead = m.gateway.MayBeBehind(&wants)
	}
	m.Do(func(now node.Now) {
		feed, err := m.gateway.Subscribe(now, wants)
		must(err)
		sub.at = m
		sub.starts = m.Starts()
		sub.feed, sub.ahead = feed, wants.Ahead
		sub.offset = feed.Offset(now)
	})
}

// read takes a few events at a time, so that a gateway can be lost in the middle of a backlog.
func (c *cluster) read(sub *subscriber) {
	if sub.feed == nil || sub.at.Starts() != sub.starts {
		return
	}
	if sub.stalled || !c.serves(sub.at) {
		c.After(100*ms, func() { c.read(sub) })
		return
	}
	sub.at.Do(func(now node.Now) {
		var events [8]gateway.Event
		n := sub.feed.Read(events[:])
		for i := range events[:n] {
			if events[i].Table != nil {
				c.takeTable(sub, &events[i])
				continue
			}
			var a api.Answer
			must(json.Unmarshal(events[i].AppendJSON(nil), &a))
			q := c.query(events[i].Query.Request)
			if events[i].Gap == gateway.Changed { // never of the newest generation, which has the old key until it is acknowledged
				for q = q.replaces; q.row.Key != a.Generation; {
					q = q.replaces
				}
			}
			c.take(sub, q, a)
		}
		sub.offset = sub.feed.Offset(now)
		if n == len(events) {
			c.After(c.Delay, func() { c.read(sub) })
		}
	})
}

// dropRepeats drops what the clients do, and reports whether anything is left.
// A subscriber that gives its positions must be sent no repeats, so the audit sees any that it is.
func dropRepeats(sub *subscriber, q *query, last *resume.Position, a *api.Answer) bool {
	if sub.byOffset && q.deleted && a.Generation < last.Generation {
		return false // It has named no generation, so a gateway that is behind could not hold this one back.
	}
	trimmed := *a
	fresh := last.Advance(&trimmed)
	if sub.byOffset || a.Generation != sub.last[a.Query].Generation {
		if !fresh {
			return false
		}
		if refresh := 1000 * int64(q.row.Refresh); trimmed.FirstEndMS != a.FirstEndMS {
			a.FirstEndMS = (trimmed.FirstEndMS + refresh - 1) / refresh * refresh
		}
	}
	return true
}

func (c *cluster) take(sub *subscriber, q *query, a api.Answer) {
	last := sub.last[a.Query]
	if !dropRepeats(sub, q, &last, &a) {
		return
	}
	if before := sub.lastBefore(q); !sub.byOffset && cmp.Or(a.FirstEndMS, a.EndMS) <= before.Millis() {
		c.violation("%s goes back from %.0f to %.0f in its next generation", a.Query, at(before.Millis()), at(cmp.Or(a.FirstEndMS, a.EndMS)))
	}
	sub.last[a.Query] = last
	sub.got[q] = append(sub.got[q], a)
	if a.Reason == string(gateway.Changed) {
		c.checkGapOfChange(q, &a)
	} else {
		c.checkTiming(q, &a, sub)
	}
}

// lastOf returns the end of the last window that a subscriber got of a query, or 0.
func (sub *subscriber) lastOf(q *query) reading.Second {
	if got := sub.got[q]; len(got) > 0 {
		return reading.SecondOf(got[len(got)-1].EndMS)
	}
	return 0
}

// lastBefore returns the end of the last window that a subscriber got of a query's earlier generations, or 0.
func (sub *subscriber) lastBefore(q *query) (last reading.Second) {
	for q = q.replaces; q != nil; q = q.replaces {
		last = max(last, sub.lastOf(q))
	}
	return last
}

// beginsAfter returns the time after which a subscriber must get every window of a generation.
// One that has resumed by an offset alone may have been sent earlier ones again.
func (sub *subscriber) beginsAfter(q *query) int64 {
	if got := sub.got[q]; sub.byOffset && len(got) > 0 {
		return min(sub.lastBefore(q).Millis(), cmp.Or(got[0].FirstEndMS, got[0].EndMS)-1)
	}
	return sub.lastBefore(q).Millis()
}

// subscribesTo reports whether a subscriber must get a query's answers.
func (sub *subscriber) subscribesTo(q *query) bool {
	return len(sub.queries) == 0 && !q.row.Once || len(sub.queries) > 0 && sub.queries[0] == q.row.ID
}

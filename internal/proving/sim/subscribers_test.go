package sim_test

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/gridline/gridline/client"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A subscriber follows one query, or all, from their first windows, and moves on when its gateway fails it.
type subscriber struct {
	queries []string
	byMark  bool // it resumes by Last-Event-ID alone, and drops repeats
	stalled bool

	at     *machine
	starts int // the gateway's, when it subscribed
	feed   *gateway.Subscriber

	mark gateway.Mark
	last map[string]reading.Second
	got  map[string][]client.Answer
}

func (c *cluster) subscribe(queries ...string) {
	sub := &subscriber{queries: queries, byMark: c.Chance(0.5), last: map[string]reading.Second{}, got: map[string][]client.Answer{}}
	c.subscribers = append(c.subscribers, sub)
	c.connect(sub)
	c.Every(100*ms, func() {
		if sub.feed == nil || !c.serves(sub.at) || sub.at.Starts() != sub.starts || c.Chance(0.003) {
			c.connect(sub)
		}
	})
}

// serves reports whether clients get anything out of a gateway. They are on the far side of a cut around it.
func (c *cluster) serves(m *machine) bool {
	return m.Awake() && m.gateway.View() != nil && c.Reaches(m.Name, "clients")
}

func (c *cluster) connect(sub *subscriber) {
	if old := sub.feed; old != nil && sub.at.Starts() == sub.starts {
		sub.at.Do(func(node.Now) { old.Close() })
	}
	serving := slices.DeleteFunc(c.all(view.Gateway), func(m *machine) bool { return !c.serves(m) })
	if sub.feed = nil; len(serving) == 0 {
		return
	}
	m := pick(c, serving...)
	wants := gateway.Subscription{Queries: sub.queries, Mark: sub.mark, Wake: func() { c.After(c.Delay, func() { c.read(sub) }) }}
	if !sub.byMark {
		wants.AfterOf = maps.Clone(sub.last)
	}
	m.Do(func(now node.Now) {
		feed, err := m.gateway.Subscribe(now, wants)
		must(err)
		sub.at, sub.starts, sub.feed, sub.mark = m, m.Starts(), feed, feed.Mark(now)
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
			var a client.Answer
			must(json.Unmarshal(events[i].AppendJSON(nil), &a))
			c.take(sub, a)
		}
		if sub.mark = sub.feed.Mark(now); n == len(events) {
			c.After(c.Delay, func() { c.read(sub) })
		}
	})
}

func (c *cluster) take(sub *subscriber, a client.Answer) {
	q, last := c.query(a.Query), sub.last[a.Query].Millis()
	if sub.byMark && a.EndMS <= last {
		return
	}
	if sub.byMark && a.Status == client.Gap && a.FirstEndMS <= last {
		a.FirstEndMS = last + 1000*int64(q.row.Refresh)
	}
	// A query's stream ends with its deletion, but a gateway that has not heard of that may take it up again further on.
	if q.deleted && cmp.Or(a.FirstEndMS, a.EndMS) > max(q.row.FirstEnd.Millis(), last+1000*int64(q.row.Refresh)) {
		return
	}
	sub.last[a.Query], sub.got[a.Query] = reading.SecondOf(a.EndMS), append(sub.got[a.Query], a)
	c.judge(q, &a, sub)
}

// follows reports whether a subscriber is owed a query's answers.
func (sub *subscriber) follows(q *query) bool {
	return len(sub.queries) == 0 && !q.row.Once || len(sub.queries) > 0 && sub.queries[0] == q.row.ID
}

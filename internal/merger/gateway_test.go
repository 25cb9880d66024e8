package merger

import (
	"encoding/json"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/gateway"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A gatewayHost is one run of a real gateway on the harness's network, and its node.Env.
type gatewayHost struct {
	node.Env
	*gateway.Gateway
	w       *harness
	own     view.View
	started time.Duration
	feed    *gateway.Subscriber
}

// A listener subscribes to all queries, and resumes from its last offset alone whenever the gateway restarts.
// It checks that it gets each window once and in order, but for repeats after a restart, and checks each answer.
type listener struct {
	offset  gateway.Offset
	next    map[uint64]reading.Second // by query
	last    map[uint64]api.Answer
	gaps    int
	repeats int
}

const realGateway = "gateway-1"

func (w *harness) newListener() *listener {
	nodes := map[string]view.Node{}
	for name := range w.hosts {
		nodes[name] = view.Node{Role: view.Merger}
	}
	w.change(&view.Update{Nodes: view.Changes[string, view.Node]{Put: nodes}})
	l := &listener{next: map[uint64]reading.Second{}, last: map[uint64]api.Answer{}}
	w.restartGateway(l)
	return l
}

func (w *harness) restartGateway(l *listener) {
	g := &gatewayHost{w: w, started: w.now}
	g.Gateway = gateway.New(g)
	w.gateways[realGateway] = g
	g.apply(w.view.Snapshot())
	var err error
	if g.feed, err = g.Subscribe(g.clock(), gateway.Subscription{Offset: l.offset}); err != nil {
		w.t.Fatal(err)
	}
	g.tick(l)
}

func (g *gatewayHost) clock() node.Now {
	return node.Now{Wall: origin.Millis() + g.w.now.Milliseconds(), Mono: g.w.now - g.started}
}

func (g *gatewayHost) apply(u *view.Update) {
	if err := g.own.Apply(u); err != nil {
		g.w.t.Fatal(err)
	}
	g.ApplyView(g.clock(), &g.own, u)
}

func (g *gatewayHost) Send(to string, m wire.Message) bool {
	g.w.send(realGateway, to, m)
	return true
}

func (g *gatewayHost) tick(l *listener) {
	if g.w.gateways[realGateway] != g {
		return
	}
	g.w.after(g.Advance(g.clock()), func() { g.tick(l) })
	for events := make([]gateway.Event, 1); g.feed.Read(events) > 0; {
		l.receive(g.w, &events[0])
	}
	l.offset = g.feed.Offset(g.clock())
}

func (l *listener) receive(w *harness, e *gateway.Event) {
	r := w.records[e.Query.Key]
	var a api.Answer
	if err := json.Unmarshal(e.AppendJSON(nil), &a); err != nil {
		w.t.Fatal(err)
	}
	fail := func(why string, args ...any) {
		w.t.Fatalf("at %v the gateway said %+v of %+v: "+why, append([]any{w.now, a, r.Spec}, args...)...)
	}
	end, first, next := e.Answer.End, e.Answer.End, max(l.next[r.Key], r.FirstEnd)
	cutoffMS := w.cutoffMS(r, end)
	switch a.Status {
	case api.Gap:
		first = e.GapFrom
		l.gaps++
	case api.Incomplete:
	default:
		if a.CutoffMS != cutoffMS || !a.Final && !w.mayGrow(end, cutoffMS) {
			fail("its cut-off is %d", cutoffMS)
		}
		checkComplete(r, &e.Answer, w.exactSpeeds(r, e.Start(), end, cutoffMS), fail)
	}
	switch {
	case origin.Millis()+w.now.Milliseconds() < cutoffMS:
		fail("its cut-off has not come")
	case first > next:
		fail("the next window ends at %d", next)
	case end < next:
		l.repeats++
	default:
		l.next[r.Key], l.last[r.Key] = end+reading.Second(r.Refresh), a
	}
}

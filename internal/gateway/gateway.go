// Package gateway turns the mergers' answers into ordered streams.
//
// A gateway subscribes to every merger, so it receives each window about twice, and in no useful order: the two mergers of a pair
// race, a restarted merger answers old windows again, and missed batches are replayed newest first. It therefore sorts nothing.
// Each query has a ring buffer with an entry for each window. A window is settled, which means that subscribers may read it,
// independently of the others: by the first complete answer, by an incomplete one once patience has ended, or as a gap when no
// merger has answered in time. A better answer that comes later still replaces the entry, for whoever reads it next.
//
// Only the subscribers keep order. A subscriber has a cursor on each of its queries, which moves over settled windows and stops at
// the first that is not. Nothing is queued for a subscriber, so one that stalls costs nothing and delays nobody; when the ring has
// overwritten its next window, it reads a gap.
//
// Nothing here is durable. A new gateway has the mergers replay the last five minutes.
package gateway

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/answer"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// tick is how often subscriptions to mergers are renewed and overdue windows are settled.
const tick = 200 * time.Millisecond

// A Gateway is a node.Role. Its other methods, and those of its subscribers, are called as the role's are: one at a time.
type Gateway struct {
	// Memory is the bytes that queries and their answers may take, or 0 for no limit. The coordinators refuse queries beyond it.
	Memory int
	// OnBlock, if set, is given the mergers' replies to requests for blocks.
	OnBlock func(*wire.BlockReply)

	env   node.Env
	view  *view.View
	clock clustertime.Gateway

	byID      map[string]*windowRing
	byKey     map[uint64]*windowRing
	rings     []*windowRing
	maxKey    uint64         // keys only grow, so a query with a greater one has not reached this gateway yet
	lastMade  reading.Second // when the newest query that has reached it was made
	orphans   orphans
	ringBytes int
	unread    int // bytes of the deleted queries that some subscriber has yet to read to the end
	// The view's revision when its queries last changed. An older view may show some that have been deleted.
	queriesRevision int64

	sources     []*source // in order of name
	subscribers []*Subscriber
	cursors     int
	speeds      cellSpeeds

	lastTick    time.Duration
	nextTick    time.Duration
	warmUpUntil time.Duration // until then, delayed answers may still arrive, so no window counts as overdue
	isolated    atomic.Bool
	chunk       [32]incoming
	unpacked    answer.Answer
	counts      Counts
	slow        slowAnswers

	caughtUp bool // it has at some time had every batch that the mergers could replay
}

// Counts are a gateway's running totals.
type Counts struct {
	Complete, Incomplete, Gaps uint64 // windows settled
	PoorlyObserved             uint64 // complete windows in which less than answer.WellObserved was observed
	Replayed                   uint64 // batches
	Malformed                  uint64 // batches
	Overruns                   uint64 // times that a subscriber's next window had been overwritten
	Delays                     Delays
}

// New returns a gateway that knows nothing yet.
func New(env node.Env) *Gateway {
	return &Gateway{env: env, byID: map[string]*windowRing{}, byKey: map[uint64]*windowRing{}, warmUpUntil: warmUp}
}

// ApplyView adds and removes mergers and queries to match the view.
func (g *Gateway) ApplyView(now node.Now, v *view.View, u *view.Update) {
	g.view = v
	if u.Cluster != nil { // It may have new graces.
		for _, r := range g.rings {
			r.wait = v.City.Schedule.Wait(r.Patience)
		}
	}
	if len(u.Nodes.Put) > 0 || len(u.Nodes.Drop) > 0 {
		g.updateSources()
	}
	if len(u.Queries.Put) > 0 || len(u.Queries.Drop) > 0 {
		g.queriesRevision = v.Revision
	}
	if len(u.Queries.Put) > 0 {
		g.limitUnread()
	}
	for _, id := range u.Queries.Drop {
		if _, back := v.Queries[id]; !back && g.byID[id] != nil {
			g.dropRing(g.byID[id])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(u.Queries.Put)) {
		q := u.Queries.Put[id]
		old := g.byID[id]
		if old != nil && old.Key != q.Key {
			g.dropRing(old)
		}
		if g.byID[id] == nil {
			g.addRing(now, q, old)
		}
	}
}

// QueriesRevision changes whenever the queries do.
func (g *Gateway) QueriesRevision() int64 { return g.queriesRevision }

// addRing adds a query, which may take the id of an old one.
func (g *Gateway) addRing(now node.Now, q view.Query, old *windowRing) {
	capacity := capacityFor(&q, g.view.City.Schedule)
	// This gateway has less memory than those that were up when the query was accepted. Keeping fewer answers is better than dying.
	if g.Memory > 0 && g.ringBytes+capacity*entrySize(&q) > g.Memory {
		const fewest = 16
		capacity = min(capacity, fewest)
	}
	r := newWindowRing(newQuery(q, g.view.City.Schedule), g.view.City.Schedule, capacity)
	g.ringBytes += r.reservedBytes()
	r.index = len(g.rings)
	g.rings = append(g.rings, r)
	g.byID[q.ID] = r
	g.byKey[q.Key] = r
	g.maxKey = max(g.maxKey, q.Key)
	g.lastMade = max(g.lastMade, reading.SecondOf(q.Created))
	if old != nil && old.FirstKey() == q.FirstKey() {
		for _, c := range old.cursors {
			c.successor = c.subscriber.attach(r, c.subscriber.start(r), c.position())
		}
	} else {
		for _, s := range g.subscribers {
			s.attachIfSubscribed(r)
		}
	}
	for _, o := range g.orphans.take(q.Key) {
		g.applyBatch(now, o.from, o.answer)
	}
}

func (g *Gateway) dropRing(r *windowRing) {
	last := g.rings[len(g.rings)-1]
	g.rings[r.index] = last
	last.index = r.index
	g.rings[len(g.rings)-1] = nil
	g.rings = g.rings[:len(g.rings)-1]
	delete(g.byID, r.ID)
	delete(g.byKey, r.Key)
	g.ringBytes -= r.reservedBytes()
	r.deleted = true
	g.unread += r.unreadBytes()
	r.wakeCursors()
}

// limitUnread lets go of the deleted queries once they take too much memory. The coordinators have given
// their room to new queries, so a subscriber that reads nothing could otherwise hold any number of them.
func (g *Gateway) limitUnread() {
	if g.Memory > 0 && g.unread > g.Memory/4 {
		for _, s := range g.subscribers {
			s.skipDeleted()
		}
	}
}

// Receive handles a merger's message.
func (g *Gateway) Receive(now node.Now, from string, m wire.Message) {
	g.detectPause(now)
	s := g.source(from)
	if s == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Answers:
		g.markAlive(now, s)
		g.clock.Sealed(now, m.Newest, g.view.City.Schedule)
		complete := g.counts.Complete
		g.applyBatch(now, s.id, m.Answers)
		g.slow.observe(now, from, m.Trace, g.counts.Complete-complete)
		s.recordBatch(now, m, g.clock.Millis(now))
	case *wire.ReplayReply:
		for _, b := range slices.Backward(m.Batches) {
			g.applyBatch(now, s.id, b.Answers)
			s.markReplayed(now, b.Run, b.Number)
			g.counts.Replayed++
		}
	case *wire.QueryUsages:
		g.recordUsages(m)
	case *wire.CellSpeedsReply:
		g.speeds.add(from, m)
	case *wire.BlockReply:
		if g.OnBlock != nil {
			g.OnBlock(m)
		}
	}
	s.requestReplay(now, g.env)
}

// applyBatch stores each answer of a batch in its query's ring.
//
// With many queries nearly every step from a key to its entry misses the CPU cache. So each step is done for a chunk of answers
// before the next step, in loops short enough for the processor to overlap the misses.
func (g *Gateway) applyBatch(now node.Now, from mergerID, batch []byte) {
	var last answer.Packed
	for len(batch) > 0 {
		var n int
		n, batch = g.split(batch, &last)
		chunk := g.chunk[:n]
		for i := range chunk {
			if chunk[i].ring = g.byKey[chunk[i].Query]; chunk[i].ring != nil {
				chunk[i].ring.prefetch()
			}
		}
		for i := range chunk {
			in := &chunk[i]
			in.kept = in.ring != nil && in.ring.keeps(in.End)
		}
		for i := range chunk {
			in := &chunk[i]
			in.repeat = in.kept && in.ring.isComplete(in.End)
		}
		for i := range chunk {
			g.applyAnswer(now, from, &chunk[i])
		}
	}
}

// An incoming is an answer, with what applyBatch has found out about it so far.
type incoming struct {
	answer.Packed
	ring         *windowRing
	kept, repeat bool
}

// split finds the next chunk of a batch's answers, which follow last.
func (g *Gateway) split(batch []byte, last *answer.Packed) (n int, rest []byte) {
	for ; n < len(g.chunk) && len(batch) > 0; n++ {
		var err error
		if batch, err = last.Next(batch); err != nil {
			g.counts.Malformed++
			return n, nil
		}
		g.chunk[n].Packed = *last
	}
	return n, batch
}

func (g *Gateway) applyAnswer(now node.Now, from mergerID, in *incoming) {
	switch r, a := in.ring, &g.unpacked; {
	case r == nil:
		g.orphans.keep(now, from, &in.Packed)
	case !in.kept || in.repeat || in.End < r.oldest: // an earlier answer of the chunk may have advanced the ring
	case in.Unpack(a) != nil:
		g.counts.Malformed++
	case !r.fits(a):
	case a.Status == answer.Incomplete:
		g.clock.WindowEnded(now, a.End+r.Delay)
		r.hold(now, from, a)
	case a.Status == answer.Skipped:
		if r.holdSkipped(now, from, a, len(g.view.Layouts) <= 1) {
			g.counts.Gaps++
		}
	case r.settle(&in.Packed):
		g.counts.Complete++
		if a.Observed < answer.WellObserved {
			g.counts.PoorlyObserved++
		}
		g.counts.Delays.observe(now, a.End+r.Delay, r.Created)
	}
}

// Lost makes the gateway subscribe to a merger again at once, since the merger may have restarted.
func (g *Gateway) Lost(_ node.Now, peer string) {
	if s := g.source(peer); s != nil {
		s.nextSubscribe = 0
	}
}

// Advance renews subscriptions, repeats replay requests, and settles the windows that are overdue.
func (g *Gateway) Advance(now node.Now) time.Duration {
	if now.Mono < g.nextTick {
		return g.nextTick - now.Mono
	}
	g.detectPause(now)
	g.lastTick = now.Mono
	g.nextTick = now.Mono + tick
	for _, s := range g.sources {
		s.subscribe(now, g.env)
		s.requestReplay(now, g.env)
	}
	g.isolated.Store(!g.reachesEveryTerritory(now))
	g.settleOverdue(now)
	g.orphans.expire(now)
	g.speeds.expire(now)
	return tick
}

// FillHeartbeat implements node.Role.
func (g *Gateway) FillHeartbeat(_ node.Now, h *wire.Heartbeat) { h.GatewayMemory = g.Memory }

// Ready says why the gateway cannot yet tell which windows are current, or returns nil.
func (g *Gateway) Ready(node.Now) error {
	if !g.clock.Known() {
		return errors.New("this gateway has not yet learnt the time from a merger or a coordinator")
	}
	return nil
}

// Healthy returns nil once a subscriber could move here from another gateway and not wait. After that it
// always does: a gateway that has lost its mergers is still needed, to say so.
func (g *Gateway) Healthy(now node.Now) error {
	if err := g.Ready(now); err != nil {
		return err
	}
	if g.caughtUp = g.caughtUp || !slices.ContainsFunc(g.sources, func(s *source) bool { return s.replayPendingUntil(now) != 0 }); !g.caughtUp {
		return errors.New("catching up: replaying the mergers' recent answers")
	}
	return nil
}

// SetClusterTime gives the cluster's time to a gateway that has not learnt it from any merger.
func (g *Gateway) SetClusterTime(now node.Now, millis int64) { g.clock.Hint(now, millis) }

// Millis is a time that the cluster's clock has passed.
func (g *Gateway) Millis(now node.Now) int64 { return g.clock.Millis(now) }

// View returns the gateway's view.
func (g *Gateway) View() *view.View { return g.view }

// Query returns a query, or nil.
func (g *Gateway) Query(id string) *Query {
	if r := g.byID[id]; r != nil {
		return &r.Query
	}
	return nil
}

// Queries returns the standing queries, in no order.
func (g *Gateway) Queries() []*Query {
	queries := make([]*Query, 0, len(g.rings))
	for _, r := range g.rings {
		if !r.Once {
			queries = append(queries, &r.Query)
		}
	}
	return queries
}

// Latest returns a query's newest settled window.
func (g *Gateway) Latest(id string) (e Event, ok bool) {
	r := g.byID[id]
	if r == nil || r.newest < r.oldest {
		return Event{}, false
	}
	r.read(r.newest, &e)
	return e, true
}

// State is a snapshot of a gateway, for its status and metrics.
type State struct {
	Counts
	Queries     int
	Subscribers int
	Mergers     []string // those that it has recently received from
	Newest      reading.Second
	Replaying   bool
}

// State describes the gateway.
func (g *Gateway) State(now node.Now) State {
	state := State{Counts: g.counts, Queries: len(g.rings), Subscribers: len(g.subscribers), Newest: g.clock.Newest(), Mergers: []string{}}
	for _, s := range g.sources {
		if s.alive(now) {
			state.Mergers = append(state.Mergers, s.name)
			state.Replaying = state.Replaying || len(s.missed) > 0
		}
	}
	return state
}

func (g *Gateway) source(name string) *source {
	i, found := slices.BinarySearchFunc(g.sources, name, func(s *source, name string) int { return strings.Compare(s.name, name) })
	if !found {
		return nil
	}
	return g.sources[i]
}

func (g *Gateway) updateSources() {
	var sources []*source
	for name, n := range g.view.Nodes {
		if n.Role != view.Merger {
			continue
		}
		s := g.source(name)
		if s == nil {
			s = newSource(name)
			g.nextTick = 0
		}
		sources = append(sources, s)
	}
	slices.SortFunc(sources, func(a, b *source) int { return strings.Compare(a.name, b.name) })
	g.sources = sources
}

// Package gateway turns the mergers' answers into ordered streams.
//
// A gateway tails every merger, so it hears each window about twice, and in no useful order: twins
// race, a restarted merger goes over old ground, and what the gateway missed is recalled newest
// first. It therefore sorts nothing. Each query has a ring with a place for each window, and each
// place is settled by itself: by the first whole answer, by an incomplete one once patience has
// ended, or by a gap when no merger has spoken in time. A better answer that comes later still
// takes the place, for whoever reads it next.
//
// Order lives only in the subscribers. A subscriber is a cursor on each of its queries, which moves
// over settled windows and stops at the first that is not. Nothing is queued for a subscriber, so
// one that stalls costs nothing and delays nobody; when the ring has passed its cursor, it reads a gap.
//
// Nothing here needs to survive. A fresh gateway recalls the last five minutes from the mergers.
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

// tick is the time between rounds of renewing leases and looking for overdue windows.
const tick = 200 * time.Millisecond

// A Gateway is a node.Role. Its other methods, and those of its subscribers, are called as the role's are: one at a time.
type Gateway struct {
	env   node.Env
	view  *view.View
	clock clustertime.Gateway

	byID    map[string]*track
	byKey   map[uint64]*track
	tracks  []*track
	topKey  uint64 // keys only grow, so a query with a greater one is still to be seen
	orphans orphans
	// The view's revision when its queries last changed. An older view may show some that have been deleted.
	queriesRevision int64

	sources     []*source // in order of name
	subscribers []*Subscriber
	cursors     int
	survey      survey

	lastRound time.Duration
	nextRound time.Duration
	calmFrom  time.Duration // until then, answers that were held up may still be arriving
	deaf      atomic.Bool
	handful   [32]arrival
	counts    Counts

	caughtUp bool // it has once had all that the mergers could give
}

// Counts are a gateway's running totals.
type Counts struct {
	Complete, Incomplete, Gaps uint64 // windows settled
	PoorlyObserved             uint64 // whole windows that were less than well observed
	Replayed                   uint64 // batches
	Malformed                  uint64 // batches
	Overtaken                  uint64 // times that a subscriber's windows were no longer kept
	Delays                     Delays
}

// New returns a gateway that knows nothing yet.
func New(env node.Env) *Gateway {
	return &Gateway{env: env, byID: map[string]*track{}, byKey: map[uint64]*track{}, calmFrom: calm}
}

// ApplyView follows the mergers and the queries.
func (g *Gateway) ApplyView(now node.Now, v *view.View, u *view.Update) {
	g.view = v
	if len(u.Nodes.Put) > 0 || len(u.Nodes.Drop) > 0 {
		g.seeMergers()
	}
	if len(u.Queries.Put) > 0 || len(u.Queries.Drop) > 0 {
		g.queriesRevision = v.Revision
	}
	for _, id := range u.Queries.Drop {
		if _, back := v.Queries[id]; !back && g.byID[id] != nil {
			g.dropTrack(g.byID[id])
		}
	}
	for _, id := range slices.Sorted(maps.Keys(u.Queries.Put)) {
		q := u.Queries.Put[id]
		if old := g.byID[id]; old != nil && old.Key != q.Key {
			g.dropTrack(old)
		}
		if g.byID[id] == nil {
			g.addTrack(now, q)
		}
	}
}

func (g *Gateway) addTrack(now node.Now, q view.Query) {
	t := newTrack(newQuery(q), g.grace())
	t.index = len(g.tracks)
	g.tracks = append(g.tracks, t)
	g.byID[q.ID], g.byKey[q.Key], g.topKey = t, t, max(g.topKey, q.Key)
	for _, s := range g.subscribers {
		s.consider(t)
	}
	for _, o := range g.orphans.adopt(q.Key) {
		g.take(now, o.from, o.answer)
	}
}

func (g *Gateway) dropTrack(t *track) {
	last := g.tracks[len(g.tracks)-1]
	g.tracks[t.index], last.index = last, t.index
	g.tracks[len(g.tracks)-1] = nil
	g.tracks = g.tracks[:len(g.tracks)-1]
	delete(g.byID, t.ID)
	delete(g.byKey, t.Key)
	t.deleted = true
	t.rouse()
}

// Receive takes a merger's message.
func (g *Gateway) Receive(now node.Now, from string, m wire.Message) {
	g.noticePause(now)
	s := g.source(from)
	if s == nil {
		return
	}
	switch m := m.(type) {
	case *wire.Answers:
		g.hear(now, s)
		g.clock.Sealed(now, m.Newest, g.grace())
		g.take(now, s.voice, m.Answers)
		s.note(now, m, g.clock.Millis(now))
	case *wire.ReplayReply:
		for _, b := range slices.Backward(m.Batches) {
			g.take(now, s.voice, b.Answers)
			s.fill(now, b.Run, b.Number)
			g.counts.Replayed++
		}
	case *wire.CellSpeedsReply:
		g.survey.add(from, m)
	}
	s.recall(now, g.env)
}

// take puts each answer of a batch in its place.
//
// With many queries nearly every step from a key to its place misses the cache. So each step is taken
// for a handful of answers before the next, in loops short enough for the processor to overlap the misses.
func (g *Gateway) take(now node.Now, from voice, batch []byte) {
	for len(batch) > 0 {
		var n int
		n, batch = g.unpack(batch)
		handful := g.handful[:n]
		for i := range handful {
			handful[i].track = g.byKey[handful[i].Query]
		}
		for i := range handful {
			h := &handful[i]
			h.fits = h.track != nil && h.track.fits(&h.Answer)
		}
		for i := range handful {
			h := &handful[i]
			h.repeat = h.fits && h.track.place(h.End).state().whole() && h.End < h.track.beyond()
		}
		for i := range handful {
			g.put(now, from, &handful[i])
		}
	}
}

// An arrival is an answer on its way to its place.
type arrival struct {
	answer.Answer
	track        *track
	fits, repeat bool
}

// unpack reads the next handful of a batch.
func (g *Gateway) unpack(batch []byte) (n int, rest []byte) {
	for ; n < len(g.handful) && len(batch) > 0; n++ {
		var err error
		if batch, err = g.handful[n].Read(batch); err != nil {
			g.counts.Malformed++
			return n, nil
		}
	}
	return n, batch
}

func (g *Gateway) put(now node.Now, from voice, a *arrival) {
	switch t := a.track; {
	case t == nil:
		g.orphans.keep(now, from, &a.Answer)
	case !a.fits || a.repeat || a.End < t.oldest: // an earlier one of the handful may have moved the ring on
	case a.Status == answer.Incomplete:
		g.clock.WindowEnded(now, a.End)
		t.hold(now, from, &a.Answer)
	case t.settle(&a.Answer):
		g.counts.Complete++
		if a.Observed < answer.WellObserved {
			g.counts.PoorlyObserved++
		}
		g.counts.Delays.note(now, a.End, t.Created)
	}
}

// Lost makes the gateway ask a merger again at once, as a new connection may be to a new run.
func (g *Gateway) Lost(_ node.Now, peer string) {
	if s := g.source(peer); s != nil {
		s.nextTail = 0
	}
}

// Advance renews leases, repeats recalls, and settles the windows that are overdue.
func (g *Gateway) Advance(now node.Now) time.Duration {
	if now.Mono < g.nextRound {
		return g.nextRound - now.Mono
	}
	g.noticePause(now)
	g.lastRound, g.nextRound = now.Mono, now.Mono+tick
	for _, s := range g.sources {
		s.tail(now, g.env)
		s.recall(now, g.env)
	}
	g.deaf.Store(!g.hearsEnough(now))
	g.settleOverdue(now)
	g.orphans.expire(now)
	g.survey.expire(now)
	return tick
}

// FillHeartbeat adds nothing: the plan does not depend on gateways.
func (g *Gateway) FillHeartbeat(node.Now, *wire.Heartbeat) {}

// Ready says why the gateway cannot yet tell which windows are current, or returns nil.
func (g *Gateway) Ready(node.Now) error {
	if !g.clock.Known() {
		return errors.New("this gateway has not yet heard the time from a merger or a coordinator")
	}
	return nil
}

// Healthy returns nil once a subscriber could move here from another gateway and not wait. After that it
// always does: a gateway that has lost its mergers is still needed, to say so.
func (g *Gateway) Healthy(now node.Now) error {
	if err := g.Ready(now); err != nil {
		return err
	}
	if g.caughtUp = g.caughtUp || !slices.ContainsFunc(g.sources, func(s *source) bool { return s.owes(now) != 0 }); !g.caughtUp {
		return errors.New("catching up: recalling the mergers' recent answers")
	}
	return nil
}

// SetClusterTime gives the cluster's time to a gateway that has not heard it from any merger.
func (g *Gateway) SetClusterTime(now node.Now, millis int64) { g.clock.Hint(now, millis) }

// Millis is a time that the cluster's clock has passed.
func (g *Gateway) Millis(now node.Now) int64 { return g.clock.Millis(now) }

// View returns the gateway's view.
func (g *Gateway) View() *view.View { return g.view }

// Query returns a query, or nil.
func (g *Gateway) Query(id string) *Query {
	if t := g.byID[id]; t != nil {
		return &t.Query
	}
	return nil
}

// Queries returns the standing queries, in no order.
func (g *Gateway) Queries() []*Query {
	queries := make([]*Query, 0, len(g.tracks))
	for _, t := range g.tracks {
		if !t.Once {
			queries = append(queries, &t.Query)
		}
	}
	return queries
}

// Latest returns a query's newest settled window.
func (g *Gateway) Latest(id string) (e Event, ok bool) {
	t := g.byID[id]
	if t == nil || t.newest < t.oldest {
		return Event{}, false
	}
	t.read(t.newest, &e)
	return e, true
}

// State is a gateway's account of itself.
type State struct {
	Counts
	Queries     int
	Subscribers int
	Mergers     []string // those that it hears
	Newest      reading.Second
	Replaying   bool
}

// State describes the gateway.
func (g *Gateway) State(now node.Now) State {
	state := State{Counts: g.counts, Queries: len(g.tracks), Subscribers: len(g.subscribers), Newest: g.clock.Newest(), Mergers: []string{}}
	for _, s := range g.sources {
		if s.audible(now) {
			state.Mergers = append(state.Mergers, s.name)
			state.Replaying = state.Replaying || len(s.holes) > 0
		}
	}
	return state
}

func (g *Gateway) grace() int64 { return int64(g.view.City.GraceMS) }

func (g *Gateway) source(name string) *source {
	i, found := slices.BinarySearchFunc(g.sources, name, func(s *source, name string) int { return strings.Compare(s.name, name) })
	if !found {
		return nil
	}
	return g.sources[i]
}

func (g *Gateway) seeMergers() {
	var sources []*source
	for name, n := range g.view.Nodes {
		if n.Role != view.Merger {
			continue
		}
		s := g.source(name)
		if s == nil {
			s, g.nextRound = newSource(name), 0
		}
		sources = append(sources, s)
	}
	slices.SortFunc(sources, func(a, b *source) int { return strings.Compare(a.name, b.name) })
	g.sources = sources
}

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
//
// The package uses these words:
//
//   - A ring is a windowRing. A changed query is a new generation, with a new key and a new ring.
//   - A window is held while the gateway has an incomplete answer, and waits for a better one.
//   - A query's remains are a ring without answers. They outlast a deletion, so that a subscriber can be given the last gap.
//   - A position or an offset says how far a subscriber has read, in a form from which any gateway can resume.
//   - A source is a merger. The gateway is isolated while it hears no merger of some territory.
package gateway

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads"
)

// GCPercent suits a gateway's process. Its heap is mostly queries and answers that it keeps, and little garbage.
const GCPercent = 30

// tick is how often subscriptions to mergers are renewed and overdue windows are settled.
const tick = 200 * time.Millisecond

// A Gateway is a node.Role. All its methods, and its subscribers' methods, must be called one at a time.
type Gateway struct {
	// Memory is the bytes that queries and their answers may take, or 0 for no limit. The coordinators refuse queries beyond it.
	Memory int
	// OnBlock, if set, is given the mergers' replies to requests for blocks.
	OnBlock func(*wire.BlockReply)
	// LoadMap reads a version of a network from the store of history. It is called in the background.
	LoadMap func(version string) (*roads.Map, error)

	env   node.Env
	view  *view.View
	clock clustertime.Gateway
	masks masks

	hasSources atomic.Bool // as the view says, for its queries

	byID      map[string]*windowRing
	byKey     keyIndex
	rings     []*windowRing
	listing   Listing
	checkAt   []int64        // for each ring, a time before which none of its windows is overdue
	maxKey    uint64         // keys only grow, so a query with a greater key has not reached this gateway yet
	lastMade  reading.Second // when the newest query that has reached it was made
	orphans   orphans
	ended     endedQueries
	ringBytes int
	unread    int // bytes of the deleted queries that some subscriber has yet to read to the end
	// The view's revision when its queries last changed. An older view may show some that have been deleted.
	queriesRevision int64

	networkRings []*windowRing         // the rings of queries on a network
	maps         map[string]*loadedMap // by version
	run          uint64                // tells this process from an earlier one with its name

	sources     []*source // in order of name
	subscribers []*Subscriber
	cursors     int
	speeds      cellSpeeds

	pause       pause
	lastTick    time.Duration
	nextTick    time.Duration
	warmUpUntil time.Duration // until then, delayed answers may still arrive, so no window counts as overdue
	isolated    atomic.Bool
	isolatedAt  time.Duration // when it was last isolated
	lanes       [mostLanes]lane
	counts      Counts
	slow        slowAnswers

	caughtUp bool // it has at some time had every batch that the mergers could replay
}

// Counts are a gateway's running totals.
type Counts struct {
	Complete, Incomplete, Gaps uint64 // windows settled
	PoorlyObserved             uint64 // complete windows in which less than api.WholeWindow was observed
	Replayed                   uint64 // batches
	Malformed                  uint64 // batches
	Overruns                   uint64 // times that a subscriber's next window had been overwritten
	Delays                     Delays
}

func (c *Counts) add(more *Counts) {
	c.Complete += more.Complete
	c.Incomplete += more.Incomplete
	c.Gaps += more.Gaps
	c.PoorlyObserved += more.PoorlyObserved
	c.Replayed += more.Replayed
	c.Malformed += more.Malformed
	c.Overruns += more.Overruns
	for i, n := range more.Delays.Buckets {
		c.Delays.Buckets[i] += n
	}
	c.Delays.SumMS += more.Delays.SumMS
}

// New returns a gateway that knows nothing yet.
func New(env node.Env) *Gateway {
	return &Gateway{
		env: env, byID: map[string]*windowRing{}, byKey: keyIndex{}, maps: map[string]*loadedMap{}, warmUpUntil: warmUp,
		ended: endedQueries{map[string][]*windowRing{}, map[string][]*windowRing{}},
	}
}

// ApplyView adds and removes mergers and queries to match the view.
func (g *Gateway) ApplyView(now node.Now, v *view.View, u *view.Update) {
	if g.view == nil {
		if err := g.checkFit(v); err != nil {
			g.env.Fail(err)
			return
		}
	}
	g.view = v
	g.masks.apply(u.Groups.Put)
	g.hasSources.Store(len(v.Cluster.Sources) > 0)
	if u.Cluster != nil { // It may have a longer late_s.
		clear(g.checkAt)
		for _, r := range g.rings {
			r.wait = v.City.Schedule.Wait(r.Patience)
		}
	}
	if len(u.Nodes.Put) > 0 || len(u.Nodes.Drop) > 0 {
		g.updateSources()
	}
	if len(u.Queries.Put) > 0 || len(u.Queries.Drop) > 0 {
		g.queriesRevision = v.Revision
		g.limitUnread()
	}
	known := g.maxKey
	g.updateQueries(now, u)
	if g.run != 0 && slices.ContainsFunc(g.networkRings, func(r *windowRing) bool { return r.key > known }) {
		for _, s := range g.sources {
			g.subscribeTables(s)
		}
	}
	g.tendMaps(now)
}

// QueriesRevision changes whenever the queries do.
func (g *Gateway) QueriesRevision() int64 { return g.queriesRevision }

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
		g.applyBatch(now, s.id, g.unmasked(m))
		g.slow.observe(now, from, m.Trace, g.counts.Complete-complete)
		s.recordBatch(now, m, g.clock.Millis(now))
	case *wire.ReplayReply:
		for _, b := range slices.Backward(m.Batches) {
			g.applyBatch(now, s.id, g.unmasked(&b))
			s.markReplayed(now, b.Run, b.Number)
			g.counts.Replayed++
		}
	case *wire.TablePiece:
		g.receivePiece(now, s, m)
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
	if g.view != nil && now.Mono >= g.pause.readUntil {
		g.pause.revision = g.view.Revision
	}
	g.nextTick = now.Mono + tick
	g.run = cmp.Or(g.run, uint64(now.Wall))
	for _, s := range g.sources {
		if s.subscribe(now, g.env) && len(g.networkRings) > 0 {
			g.subscribeTables(s)
		}
		s.requestReplay(now, g.env)
	}
	g.isolated.Store(!g.reachesEveryTerritory(now))
	if g.Isolated() {
		g.isolatedAt = now.Mono
	}
	g.tendMaps(now)
	g.settleOverdue(now)
	g.orphans.expire(now)
	g.speeds.expire(now)
	return tick
}

// FillHeartbeat implements node.Role.
func (g *Gateway) FillHeartbeat(now node.Now, h *wire.Heartbeat) {
	h.GatewayMemory, h.InTouch = g.Memory, len(g.sources) > 0 && !g.Isolated()
	if h.InTouch {
		h.InTouchMS = (now.Mono - g.isolatedAt).Milliseconds()
	}
}

// Ready says why the gateway cannot yet tell which windows are current, or returns nil.
func (g *Gateway) Ready(node.Now) error {
	if !g.clock.Current() {
		return errors.New("this gateway has not yet learnt the time from a merger or a coordinator")
	}
	return nil
}

// Healthy returns nil once the gateway has caught up, so that a subscriber could move here from another and not wait. After that, losing
// the mergers does not make it unhealthy: it is still needed, to tell its subscribers so.
func (g *Gateway) Healthy(now node.Now) error {
	if err := g.Ready(now); err != nil {
		return err
	}
	g.caughtUp = g.caughtUp || !g.catchingUpOnTables(now) && !slices.ContainsFunc(g.sources, func(s *source) bool { return s.replayPendingUntil(now) != 0 })
	if !g.caughtUp {
		return errors.New("catching up: replaying the mergers' recent answers")
	}
	return nil
}

// SetClusterTime gives the cluster's time to a gateway that has not learnt it from any merger.
func (g *Gateway) SetClusterTime(now node.Now, millis int64) { g.clock.Hint(now, millis) }

// SetPassedTime gives a gateway that lacks the time a time that may be long past. The gateway gives gaps by that time, but is not ready.
func (g *Gateway) SetPassedTime(now node.Now, millis int64) { g.clock.Passed(now, millis) }

// Millis is a time that the cluster's clock has passed.
func (g *Gateway) Millis(now node.Now) int64 { return g.clock.Millis(now) }

// FurthestMillis is like Millis, but is not moved back by answers that have waited in a socket, as they do during a pause.
func (g *Gateway) FurthestMillis(now node.Now) int64 { return g.clock.Furthest(now) }

// View returns the gateway's view.
func (g *Gateway) View() *view.View { return g.view }

// Query returns a query, or nil.
func (g *Gateway) Query(id string) *Query {
	if r := g.byID[id]; r != nil {
		return &r.Query
	}
	return nil
}

// Latest returns a query's newest settled window.
func (g *Gateway) Latest(id string) (e Event, ok bool) {
	ok = g.ReadLatest(id, &e)
	return e, ok
}

// ReadLatest is Latest, but reuses an event's memory.
func (g *Gateway) ReadLatest(id string, e *Event) bool {
	r := g.byID[id]
	if r == nil || r.newest < r.oldest {
		return r.readFormer(e)
	}
	r.read(r.newest, e)
	g.spreadGap(e)
	return true
}

// State is a snapshot of a gateway, for its status and metrics.
type State struct {
	Counts
	Queries     int
	Subscribers int
	Mergers     []string // the mergers that it has recently heard from
	Newest      reading.Second
	Replaying   bool
}

// State describes the gateway.
func (g *Gateway) State(now node.Now) State {
	state := State{Counts: g.counts, Queries: len(g.rings), Subscribers: len(g.subscribers), Newest: g.clock.Newest(), Mergers: []string{}}
	state.Replaying = g.catchingUpOnTables(now)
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

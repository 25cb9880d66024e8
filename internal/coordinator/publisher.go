package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// An update with this many rows is encoded in the background. One of this many bytes counts as large.
	largeRows  = 512
	largeBytes = 32 << 10
	// Limits on the large updates that are in flight at once.
	maxInFlightBytes = 32 << 20
	maxInFlightSends = 64
	// Nothing is sent to a node with this much queued. It gets all its changes in one update later.
	backlogBytes = 256 << 10

	cacheTTL = 3 * time.Second
	// An update counts as lost if the node has not confirmed it within this time, plus some time for each byte.
	confirmWithin  = 700 * time.Millisecond
	confirmPerByte = 100 * time.Nanosecond

	minBroadcastGap = 5 * time.Millisecond
	gapPerNode      = 100 * time.Microsecond
	never           = time.Duration(1 << 62)
)

// A delivery tracks which revision has been sent to one node.
type delivery struct {
	connected bool
	sent      int64 // the revision that it will have if nothing is lost
	expected  int64 // the revision that it should report from expectAt on
	expectAt  time.Duration
	lastSent  time.Duration

	stale      bool // of a partial view: rows that concern it may have changed after sent
	hasCluster bool // it has the cluster's row, so a partial snapshot is enough
}

// A publisher keeps the nodes' views up to date. It broadcasts to one audience at a time, and encodes an update once for all
// nodes that are at the same revision and need the same queries. Stations with partial views are sent to one by one (partial.go).
type publisher struct {
	env        node.Env
	state      *State
	cache      map[cacheKey]*encodedUpdate
	broadcasts [audiences]broadcast
	inFlight   []largeSend
	sweepAt    time.Duration
	areas      mergerAreas
	partial    partialViews
}

func newPublisher(env node.Env, state *State, r *registry) publisher {
	return publisher{
		env: env, state: state, cache: map[cacheKey]*encodedUpdate{},
		areas: mergerAreas{env: env, state: state}, partial: partialViews{interests: newInterests(state, r)},
	}
}

// A broadcast is the outcome of the last pass over an audience.
type broadcast struct {
	revision  int64 // the revision that it sent
	behind    bool  // some node still needs an update
	notBefore time.Duration
}

type cacheKey struct {
	audience audience
	since    int64
	area     grid.Box // of the queries
}

// An encodedUpdate is a view update that is ready to send.
type encodedUpdate struct {
	revision  int64
	message   wire.Encoded // nil while it is being encoded
	encodedAt time.Duration
}

// A largeSend is a large update in flight.
type largeSend struct {
	to      string
	bytes   int
	started time.Duration
}

var audienceOf = map[view.Role]audience{view.Station: stations, view.Merger: mergers, view.Gateway: gateways}

var stillLeading = wire.EncodeOnce(&wire.ViewUpdate{Leading: true})

// reply answers a heartbeat, and schedules a resend if it shows that an update was lost.
func (p *publisher) reply(now node.Now, m *member, r *wire.Heartbeat) {
	hasCluster := r.Cluster != "" && max(r.Revision, r.SavedRevision) > 0
	m.delivery.hasCluster = m.delivery.hasCluster || hasCluster
	switch {
	case !m.delivery.connected:
		m.delivery = delivery{connected: true, sent: r.Revision, expected: r.Revision, lastSent: -never, stale: true, hasCluster: hasCluster}
	case now.Mono >= m.delivery.expectAt && p.env.Queued(m.Name) == 0:
		if r.Revision < m.delivery.expected {
			m.delivery.sent = r.Revision
			m.delivery.stale = true
			m.delivery.hasCluster = hasCluster
		}
		m.delivery.expected = m.delivery.sent
		m.delivery.expectAt = now.Mono + confirmWithin
	}
	m.delivery.sent = max(m.delivery.sent, r.Revision)
	a, hasView := audienceOf[m.Role]
	behind := hasView && r.Revision < p.state.newest(a)
	if p.isPartial(m) {
		behind = false // the update is reply enough
		if m.delivery.stale || m.delivery.sent < p.state.partialNewest() {
			p.enqueue(m)
		}
	}
	if behind && m.delivery.sent < p.state.newest(a) {
		p.broadcasts[a].behind = true
	}
	if r.Node != nil || behind || now.Mono-m.delivery.lastSent > tickInterval*3/2 {
		m.delivery.lastSent = now.Mono
		p.env.Send(m.Name, stillLeading)
	}
}

// advance runs the broadcasts that are due, and returns when the next is.
func (p *publisher) advance(now node.Now, r *registry) (wake time.Duration) {
	wake = never
	p.areas.prepare()
	for _, a := range [...]audience{mergers, gateways, stations} {
		if a == stations && p.state.view.Partial() {
			wake = min(wake, p.advancePartial(now, r))
			continue
		}
		broadcast := &p.broadcasts[a]
		newest := p.state.newest(a)
		broadcast.behind = broadcast.behind || broadcast.revision != newest
		if broadcast.behind && now.Mono >= broadcast.notBefore {
			p.broadcast(now, r, a, newest)
		}
		if broadcast.behind {
			wake = min(wake, broadcast.notBefore)
		}
	}
	if now.Mono >= p.sweepAt {
		p.sweepAt = now.Mono + time.Second
		maps.DeleteFunc(p.cache, func(_ cacheKey, u *encodedUpdate) bool { return u.message != nil && now.Mono-u.encodedAt > cacheTTL })
	}
	return wake
}

func (p *publisher) forgetFinishedSends(now node.Now) {
	// A stalled send stays queued, but stops counting against the limits.
	p.inFlight = slices.DeleteFunc(p.inFlight, func(t largeSend) bool {
		return p.env.Queued(t.to) == 0 || now.Mono-t.started > time.Second+time.Duration(t.bytes)*confirmPerByte
	})
}

func (p *publisher) broadcast(now node.Now, r *registry, a audience, newest int64) {
	p.forgetFinishedSends(now)
	sent := 0
	behind := false
	members := r.order
	if a != stations {
		members = r.central
	}
	for _, m := range members {
		if !m.delivery.connected || m.delivery.sent >= newest {
			continue
		}
		if of, hasView := audienceOf[m.Role]; !hasView || of != a || !m.alive(now) {
			continue
		}
		if p.send(now, m, a, newest) {
			sent++
		}
		behind = behind || m.delivery.connected && m.delivery.sent < newest
	}
	gap := max(minBroadcastGap, time.Duration(sent)*gapPerNode)
	if behind {
		gap = max(gap, 4*minBroadcastGap)
	}
	p.broadcasts[a] = broadcast{revision: newest, behind: behind, notBefore: now.Mono + gap}
}

func (p *publisher) send(now node.Now, m *member, a audience, newest int64) bool {
	key := cacheKey{a, m.delivery.sent, everywhere}
	if a == mergers && p.state.hasQueriesFor(m.delivery.sent) { // otherwise all mergers share one update
		key.area = p.areas.of(m.Name)
	}
	u := p.updateFrom(now, key, newest)
	large := len(u.message) >= largeBytes
	if u.message == nil || large && !p.roomFor(len(u.message)) || p.env.Queued(m.Name) > backlogBytes {
		return false
	}
	if !p.transmit(now, m, u.message) {
		return false
	}
	m.delivery.sent = u.revision
	return true
}

func (p *publisher) transmit(now node.Now, m *member, message wire.Encoded) bool {
	if !p.env.Send(m.Name, message) {
		m.delivery.connected = false // until its next heartbeat
		return false
	}
	m.delivery.lastSent = now.Mono
	if len(message) >= largeBytes {
		p.inFlight = append(p.inFlight, largeSend{m.Name, len(message), now.Mono})
		m.delivery.expectAt = max(m.delivery.expectAt, now.Mono+confirmWithin+time.Duration(len(message))*confirmPerByte)
	}
	return true
}

func (p *publisher) roomFor(bytes int) bool {
	for _, t := range p.inFlight {
		bytes += t.bytes
	}
	return len(p.inFlight) == 0 || len(p.inFlight) < maxInFlightSends && bytes <= maxInFlightBytes
}

// updateFrom returns the update for a node at revision key.since. A large update is reused for a while even if the view has
// changed, because a small update can follow with the rest.
func (p *publisher) updateFrom(now node.Now, key cacheKey, newest int64) *encodedUpdate {
	oldestBase := p.state.oldestBase(key.audience)
	if key.since < oldestBase {
		key.since = 0
	}
	if u := p.cache[key]; u != nil {
		if u.message == nil || u.revision == newest || len(u.message) >= largeBytes && u.revision >= oldestBase {
			return u
		}
	}
	update, rows := p.state.update(key.audience, key.since, key.area)
	viewUpdate := &wire.ViewUpdate{Leading: true, Update: update}
	u := &encodedUpdate{revision: update.Revision, encodedAt: now.Mono}
	p.cache[key] = u
	if rows < largeRows {
		u.message = wire.EncodeOnce(viewUpdate)
		return u
	}
	var message wire.Encoded
	p.env.Background(
		func() { message = wire.EncodeOnce(viewUpdate) },
		func(now node.Now) {
			u.message = message
			u.encodedAt = now.Mono
		})
	return u
}

// Package publish sends each node the changes to its view.
//
// Queries go in pieces, ahead of the update that needs them (queries.go). Mergers get only the queries near their territories
// (areas.go). In a large city, stations have partial views, with only the rows that concern them (interest.go, scope.go,
// partial.go).
//
// No update is acknowledged. Each heartbeat says which revision its node has, and the publisher sends again from there if that is
// less than it should be by now.
package publish

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// An update with at least largeRows rows is encoded and compressed in the background. An update of at least largeBytes counts
	// as large.
	largeRows  = 64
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

	// the pieces of queries that have been sent ahead of the next update, and those that it should report
	staged, expectedStaged wire.QueryTransfer

	stale      bool          // for a partial view: rows that concern the station may have changed after the revision sent
	hasCluster bool          // it has the cluster's row, so a partial snapshot is enough
	referredAt time.Duration // since when it has been told to get the city file from a merger
}

// A recipient is a node with the publisher's state for it.
type recipient struct {
	*nodes.Member
	delivery delivery
	follows  int  // for a station with a partial view: how many groups have it as a follower
	queued   bool // the station is in the queue for an update of its partial view
}

type recipients map[*nodes.Member]*recipient

// of returns a member's recipient, which it makes if need be. It returns nil if m is nil.
func (r recipients) of(m *nodes.Member) *recipient {
	if m != nil && r[m] == nil {
		r[m] = &recipient{Member: m}
	}
	return r[m]
}

// A Publisher keeps the nodes' views up to date. It broadcasts to one audience at a time, and encodes an update once for all
// nodes that are at the same revision. Stations with partial views are sent to one by one (partial.go).
type Publisher struct {
	env        node.Env
	state      *state.State
	registry   *nodes.Registry
	recipients recipients
	cache      map[cacheKey]*encodedUpdate
	broadcasts [state.Audiences]broadcast
	inFlight   []largeSend
	sweepAt    time.Duration
	areas      mergerAreas
	partial    partialViews
}

// New returns the publisher for one term.
func New(env node.Env, s *state.State, r *nodes.Registry) *Publisher {
	all := recipients{}
	return &Publisher{
		env: env, state: s, registry: r, recipients: all, cache: map[cacheKey]*encodedUpdate{},
		areas: mergerAreas{env: env, state: s}, partial: partialViews{interests: newInterests(s, r, all)},
	}
}

// Disconnect forgets what was sent to a node. Nothing more is sent to it until its next heartbeat.
func (p *Publisher) Disconnect(name string) {
	if m := p.recipients.of(p.registry.ByName[name]); m != nil {
		m.delivery.connected = false
	}
}

// Sent returns the revision that a node will have if nothing is lost.
func (p *Publisher) Sent(m *nodes.Member) int64 { return p.recipients.of(m).delivery.sent }

// A broadcast is the outcome of the last pass over an audience.
type broadcast struct {
	revision  int64 // the revision that it sent
	behind    bool  // some node still needs an update
	notBefore time.Duration
}

type cacheKey struct {
	audience state.Audience
	since    int64
}

// An encodedUpdate is a view update that is ready to send.
type encodedUpdate struct {
	revision  int64
	needs     *wire.QueryTransfer // the pieces of queries that must go ahead of it; nil if no query has changed
	message   wire.Encoded        // nil while it is being encoded
	encodedAt time.Duration
}

// A largeSend is a large update in flight.
type largeSend struct {
	to      string
	bytes   int
	started time.Duration
}

var audienceOf = map[view.Role]state.Audience{view.Station: state.Stations, view.Merger: state.Mergers, view.Gateway: state.Gateways}

var stillLeading = wire.EncodeOnce(&wire.ViewUpdate{Leading: true})

// Reply answers a heartbeat, and schedules a resend if it shows that an update was lost.
func (p *Publisher) Reply(now node.Now, to *nodes.Member, r *wire.Heartbeat) {
	m := p.recipients.of(to)
	hasCluster := r.Cluster != "" && r.Revision > 0 || r.HasCity
	m.delivery.hasCluster = m.delivery.hasCluster || hasCluster
	switch {
	case !m.delivery.connected:
		m.delivery = delivery{connected: true, sent: r.Revision, expected: r.Revision, staged: r.Staged, lastSent: -never, stale: true, hasCluster: hasCluster}
	case now.Mono >= m.delivery.expectAt && p.env.Queued(m.Name) == 0:
		if r.Revision < m.delivery.expected || m.delivery.lostPiece(r.Staged) {
			m.delivery.sent, m.delivery.staged = r.Revision, r.Staged
			m.delivery.stale = true
			m.delivery.hasCluster = hasCluster
		}
		m.delivery.expected, m.delivery.expectedStaged = m.delivery.sent, m.delivery.staged
		m.delivery.expectAt = now.Mono + confirmWithin
	}
	m.delivery.sent = max(m.delivery.sent, r.Revision)
	a, hasView := audienceOf[m.Role]
	behind := hasView && r.Revision < p.state.Newest(a)
	if p.isPartial(m) {
		behind = false // The update that follows is reply enough.
		if m.delivery.stale || m.delivery.sent < p.state.PartialNewest() {
			p.enqueue(m)
		}
	}
	if behind && m.delivery.sent < p.state.Newest(a) {
		p.broadcasts[a].behind = true
	}
	if r.Node != nil || behind || now.Mono-m.delivery.lastSent > nodes.TickInterval*3/2 {
		m.delivery.lastSent = now.Mono
		p.env.Send(m.Name, stillLeading)
	}
}

// Advance runs the broadcasts that are due, and returns when the next is.
func (p *Publisher) Advance(now node.Now) (wake time.Duration) {
	wake = never
	p.areas.prepare()
	for _, a := range [...]state.Audience{state.Mergers, state.Gateways, state.Stations} {
		if a == state.Stations && p.state.View.Partial() {
			wake = min(wake, p.advancePartial(now))
			continue
		}
		broadcast := &p.broadcasts[a]
		newest := p.state.Newest(a)
		broadcast.behind = broadcast.behind || broadcast.revision != newest
		if broadcast.behind && now.Mono >= broadcast.notBefore {
			p.broadcast(now, a, newest)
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

func (p *Publisher) forgetFinishedSends(now node.Now) {
	// A stalled send stays queued, but stops counting against the limits.
	p.inFlight = slices.DeleteFunc(p.inFlight, func(t largeSend) bool {
		return p.env.Queued(t.to) == 0 || now.Mono-t.started > time.Second+time.Duration(t.bytes)*confirmPerByte
	})
}

func (p *Publisher) broadcast(now node.Now, a state.Audience, newest int64) {
	p.forgetFinishedSends(now)
	sent := 0
	behind := false
	members := p.registry.All
	if a != state.Stations {
		members = p.registry.Central
	}
	for _, member := range members {
		m := p.recipients.of(member)
		if !m.delivery.connected || m.delivery.sent >= newest {
			continue
		}
		if of, hasView := audienceOf[m.Role]; !hasView || of != a || !m.Alive(now) {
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

// send sends a node its update, after the pieces of queries that it needs. It reports false if the update has to wait.
func (p *Publisher) send(now node.Now, m *recipient, a state.Audience, newest int64) bool {
	if staged := m.delivery.staged; staged.Through == staged.Since && p.env.Queued(m.Name) > backlogBytes {
		return false
	}
	u := p.updateFrom(now, cacheKey{a, m.delivery.sent}, newest)
	if u.needs != nil && !p.sendQueries(now, m, a, u) {
		return false
	}
	if u.message == nil || len(u.message) >= largeBytes && !p.roomFor(len(u.message)) {
		return false
	}
	if !p.transmit(now, m, u.message) {
		return false
	}
	m.delivery.sent, m.delivery.staged = u.revision, wire.QueryTransfer{}
	return true
}

func (p *Publisher) transmit(now node.Now, m *recipient, message wire.Encoded) bool {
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

// roomFor reports whether a further large update fits within the limits on those in flight. One always does.
func (p *Publisher) roomFor(bytes int) bool {
	for _, t := range p.inFlight {
		bytes += t.bytes
	}
	return len(p.inFlight) == 0 || len(p.inFlight) < maxInFlightSends && bytes <= maxInFlightBytes
}

// updateFrom returns the update for a node at revision key.since. A large update is reused for a while even if the view has
// changed, because a small update can follow with the rest.
func (p *Publisher) updateFrom(now node.Now, key cacheKey, newest int64) *encodedUpdate {
	oldestBase := p.state.OldestBase(key.audience)
	if key.since < oldestBase {
		key.since = 0
	}
	if u := p.cache[key]; u != nil {
		if u.message == nil || u.revision == newest || len(u.message) >= largeBytes && u.revision >= oldestBase && (u.needs == nil || u.revision >= p.state.Queries.WholeFrom()) {
			return u
		}
	}
	update, rows := p.state.Update(key.audience, key.since)
	viewUpdate := &wire.ViewUpdate{Leading: true, Update: update}
	if last := p.state.Queries.LastChange(); key.audience != state.Stations && last > key.since {
		viewUpdate.Needs = &wire.QueryTransfer{Since: key.since, Began: oldestBase, Through: last}
	}
	u := &encodedUpdate{revision: update.Revision, needs: viewUpdate.Needs, encodedAt: now.Mono}
	p.cache[key] = u
	if rows < largeRows {
		u.message = wire.EncodeOnce(viewUpdate)
		return u
	}
	var message wire.Encoded
	p.env.Background(
		func() { message = wire.EncodeOnce(viewUpdate.Compress()) },
		func(now node.Now) {
			u.message = message
			u.encodedAt = now.Mono
		})
	return u
}

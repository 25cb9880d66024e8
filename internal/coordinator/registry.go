package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxNodes = 1 << 16
	// A node is given work only once it has been alive for this long.
	stableAfter = 5 * time.Second
	// Every admission is sent to all nodes, so admissions are batched: they are this far apart for every thousand nodes.
	joinGap = 250 * time.Millisecond
)

// A member is a node as the leader knows it in this term.
type member struct {
	view.Node
	listed bool // in the view

	reported   bool              // it has sent a heartbeat in this term
	lastSeen   time.Duration     // its last heartbeat, or else when the leader learnt of it
	uptimeMS   int64             // in that heartbeat, if it came from the process that now holds the name
	revision   int64             // of its view, in that heartbeat
	recalled   int64             // the revision of a view that the store does not know, whose groups it has sent
	leasedAt   time.Duration     // of a station: when its lease was last renewed
	leased     []city.StationID  // of a station: the groups that may have a lease from it
	namedAt    time.Duration     // when the name last passed to another process
	aliveSince time.Duration     // the start of its current unbroken series of heartbeats
	silentFor  time.Duration     // how long it has been silent while most stations were alive
	offset     int64             // its wall clock minus the leader's monotonic clock, in milliseconds
	station    *wire.StationLoad // of a station: the load in its last heartbeat
	caughtUp   map[int64]bool    // of a merger, by layout
	room       *wire.MergerRoom  // of a merger: what it has left for new queries
	history    string            // of a merger: what is wrong with its store
	memory     int               // of a gateway: the bytes that it has for queries

	troubles troubles // of a station
	delivery delivery // the publisher's state for this node
	follows  int      // of a station with a partial view: the number of groups that have it as a follower
	queued   bool     // it waits for an update of that view
}

func (m *member) alive(now node.Now) bool {
	return m.reported && now.Mono-m.lastSeen <= limits.NodeTimeout
}

// ranFor reports whether the process that holds the name had run for some time at its last heartbeat.
func (m *member) ranFor(d time.Duration) bool { return m.uptimeMS > d.Milliseconds() }

// A registry tracks the health and last heartbeat of every node that is in the view or has asked to join.
type registry struct {
	view         *view.View
	cityDigest   uint64
	replaceAfter time.Duration
	started      time.Duration // the start of the term

	members map[string]*member
	order   []*member // in order of arrival, so that iteration is deterministic
	central []*member // those that are not stations, in the same order
	byID    map[city.StationID]*member
	joining map[string]joinRequest
	leads   map[city.StationID]leadership // by group

	lastArrival       time.Duration // when any node last became alive
	lastMergerArrival time.Duration
	nextAdmit         time.Duration // no node is admitted before then
	lastTick          time.Duration
	quietFrom         time.Duration // after this, no live station has said that a log is lost, is stopped or waits for a member
	mostAlive         bool          // more than half the stations are alive
}

func newRegistry(now node.Now, config *Config, v *view.View) *registry {
	return &registry{
		view: v, cityDigest: digest(config.City), replaceAfter: config.ReplaceAfter,
		members: map[string]*member{}, byID: map[city.StationID]*member{},
		joining: map[string]joinRequest{}, leads: map[city.StationID]leadership{},
		started: now.Mono, lastArrival: now.Mono, lastMergerArrival: now.Mono, lastTick: now.Mono,
	}
}

// add returns a node's member, which it creates if need be.
func (r *registry) add(now node.Now, n view.Node) *member {
	m := r.members[n.Name]
	if m == nil {
		m = &member{Node: n, lastSeen: now.Mono}
		r.members[n.Name] = m
		r.order = append(r.order, m)
		if n.Role == view.Station {
			r.byID[n.Station] = m
		} else {
			r.central = append(r.central, m)
		}
	}
	return m
}

func (r *registry) applyView(now node.Now, u *view.Update) {
	for _, name := range u.Nodes.Drop {
		if m := r.members[name]; m != nil {
			r.order = slices.DeleteFunc(r.order, func(other *member) bool { return other == m })
			r.central = slices.DeleteFunc(r.central, func(other *member) bool { return other == m })
			delete(r.members, name)
			if m.Role == view.Station {
				delete(r.byID, m.Station)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		m := r.add(now, r.view.Nodes[name])
		m.Node = r.view.Nodes[name]
		m.listed = true
	}
}

func (r *registry) disconnect(name string) {
	if m := r.members[name]; m != nil {
		m.delivery.connected = false
	}
}

// tick adds to the silent time of nodes. It counts only time in which the leader was running and most stations were alive.
// Otherwise the fault is more likely the leader's own.
func (r *registry) tick(now node.Now) {
	known, alive := 0, 0
	for _, m := range r.byID {
		if m.alive(now) {
			alive++
		}
		if m.alive(now) || !m.Draining {
			known++
		}
	}
	r.mostAlive = 2*alive > known
	elapsed := min(now.Mono-r.lastTick, 2*tickInterval)
	r.lastTick = now.Mono
	for _, m := range r.order {
		if now.Mono-m.lastSeen > tickInterval*3/2 && r.mostAlive {
			m.silentFor += elapsed
		}
	}
	if r.mostAlive {
		r.trackTroubles(now, elapsed)
	}
}

// present returns the listed nodes of a role that are alive.
func (r *registry) present(now node.Now, role view.Role) (present []*member) {
	for _, m := range r.order {
		if m.Role == role && m.listed && m.alive(now) {
			present = append(present, m)
		}
	}
	return present
}

func (r *registry) health(now node.Now, m *member) plan.Health {
	switch {
	case m.silentFor >= r.replaceAfter || m.troubles.failing:
		return plan.Dead
	case m.Draining:
		return plan.Draining
	case !m.alive(now) || !m.listed || now.Mono-m.aliveSince < stableAfter || m.troubles.lagging() || m.troubles.restarts > 1:
		return plan.Suspect
	}
	return plan.Alive
}

// markAlive records a heartbeat, which carried the node's wall clock.
func (r *registry) markAlive(now node.Now, m *member, clock int64) {
	if !m.alive(now) {
		m.aliveSince = now.Mono
		r.lastArrival = now.Mono
		if m.Role == view.Merger {
			r.lastMergerArrival = now.Mono
		}
	}
	m.reported = true
	m.lastSeen = now.Mono
	m.silentFor = 0
	m.offset = clock - now.Mono.Milliseconds()
}

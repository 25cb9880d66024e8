// Package nodes is what the leading coordinator knows of the other nodes from their heartbeats. None of it outlives a term.
//
// The Registry says which process holds each name (join.go), which nodes are healthy (registry.go, failing.go, flapping.go) or
// being drained (drain.go), what stations report of their logs (progress.go), and what their clocks say (clock.go).
//
// # Words
//
//   - A [Member] is any node, and not only a member of a group. It is listed once the view has a row for it, and alive while its
//     heartbeats keep coming.
//   - The stations' time is the time on which the stations' clocks agree. The centre's time is that of all other nodes.
//   - A leap is a sudden step ahead of a station's wall clock. It is false if the centre's clocks do not follow it.
//   - A grant is the leader's reply to a station's heartbeat. It raises the ceilings of the station's epochs, and gives the
//     stations' time.
//   - A station is troubled if it is alive but unreliable: it restarts, flaps, or lags behind its groups. It is failing once that
//     has lasted for --replace-after, and then loses its seats.
//   - A group's leader is its writer.
package nodes

import (
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/clustertime"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	// TickInterval is how often the leader checks the nodes' health and makes its decisions.
	TickInterval = time.Second

	maxNodes = 1 << 16
	// A node is given work only once it has been alive for this long.
	stableAfter = 5 * time.Second
	// Every admission of a node is sent to all nodes, so admissions are batched. Two batches are joinGap apart for every thousand
	// nodes.
	joinGap = 250 * time.Millisecond
)

// A Member is a node as the leader knows it in this term.
type Member struct {
	view.Node
	Listed bool // the view has a row for the node

	LastSeen   time.Duration // when its last heartbeat came, or else when the leader learnt of it
	AliveSince time.Duration // the start of its current unbroken series of heartbeats

	// ClockOffset is the node's wall clock, without Leap, minus the leader's monotonic clock, in milliseconds.
	ClockOffset int64
	// Leap is by how many milliseconds a station's wall clock has falsely leapt ahead, or 0. That much is left out of the
	// stations' time.
	Leap int64
	// GrantedOffset is like ClockOffset, for another clock of a station that gets no grants: the time in its last grant, carried
	// forward by its monotonic clock. It is 0 for any other node.
	GrantedOffset int64
	Load          *wire.StationLoad // of a station
	Room          *wire.MergerRoom  // of a merger: what it has left for new queries
	History       string            // of a merger: what is wrong with its history store, if anything
	GatewayMemory int               // of a gateway: the bytes that it has for queries
	InTouch       bool              // of a gateway: it hears the mergers that it needs
	InTouchMS     int64             // of a gateway: for how long it has been InTouch
	StoreFails    bool              // of a gateway: it cannot write to the store of history
	Webhooks      *wire.Webhooks    // of a gateway
	AlertLagMS    int64             // of a gateway: how far its rules are behind their answers
	Archive       *view.Archive     // of a coordinator: the archive's settings in its city file
	TimeZone      string            // of a coordinator: the time zone in its city file

	CoordinatorMemory int // of a coordinator: the bytes of memory that it may use

	OutOfTouch bool // of a station: one of its groups has gone on to a new pair or epoch, and it has not heard

	reported  bool          // it has sent a heartbeat in this term
	silentFor time.Duration // how long it has been silent, counting only time in which the registry was Informed
	troubles  troubles      // of a station (failing.go)
	flaps     flaps         // of a station (flapping.go)

	// judgedRun is a station's last process whose own report of a leap can be relied on. A new process cannot know of a leap from
	// before it started (leaps.go).
	judgedRun uint64

	steadyOffset int64 // a value that every ClockOffset since steadySince has agreed with
	steadySince  time.Duration
}

// Alive reports whether the node has lately sent a heartbeat.
func (m *Member) Alive(now node.Now) bool {
	return m.reported && now.Mono-m.LastSeen <= limits.NodeTimeout
}

// Reported reports whether the node has sent a heartbeat in this term.
func (m *Member) Reported() bool { return m.reported }

// Troubled reports whether a station keeps restarting or falling silent, or does not keep up with its groups. Such a station is
// not chosen while another will do.
func (m *Member) Troubled() bool {
	return m.troubles.lagging() || m.troubles.keepsRestarting() || m.troubles.failing || m.flaps.flapping
}

// A Registry tracks the health and last heartbeat of every node that is in the view or has asked to join.
type Registry struct {
	view         *view.View
	cityDigests  []uint64
	replaceAfter time.Duration
	Started      time.Duration // the start of the term

	ByName  map[string]*Member
	All     []*Member // in order of arrival, so that iteration is deterministic
	Central []*Member // the members that are not stations, in the same order
	ByID    map[city.StationID]*Member
	joining map[string]joinRequest
	leads   map[city.StationID]city.StationID // by group: the station that last said that it is the writer, which may be a guest without a seat

	LastArrival       time.Duration // when any node last became alive
	LastMergerArrival time.Duration
	LastReading       time.Duration // when a station last reported any from senders, or else when this term began
	nextAdmit         time.Duration // no node is admitted before then
	lastTick          time.Duration
	MostAlive         bool // more than half the stations are alive
	// Informed says that enough stations are alive, most of them or at least two, for the leader to trust that a silent node is
	// really gone. Otherwise the leader itself may be cut off.
	Informed bool
}

// NewRegistry returns the registry of a term that begins now. A node's work goes to others after it has been silent for replaceAfter.
func NewRegistry(now node.Now, v *view.View, cityDigests []uint64, replaceAfter time.Duration) *Registry {
	return &Registry{
		view: v, cityDigests: cityDigests, replaceAfter: replaceAfter,
		ByName: map[string]*Member{}, ByID: map[city.StationID]*Member{},
		joining: map[string]joinRequest{}, leads: map[city.StationID]city.StationID{},
		Started: now.Mono, LastArrival: now.Mono, LastMergerArrival: now.Mono, LastReading: now.Mono, lastTick: now.Mono,
	}
}

// add returns a node's member, which it creates if need be.
func (r *Registry) add(now node.Now, n view.Node) *Member {
	m := r.ByName[n.Name]
	if m == nil {
		m = &Member{Node: n, LastSeen: now.Mono}
		r.ByName[n.Name] = m
		r.All = append(r.All, m)
		if n.Role == view.Station {
			r.ByID[n.Station] = m
		} else {
			r.Central = append(r.Central, m)
		}
	}
	return m
}

// ApplyView follows a committed change of the list of nodes.
func (r *Registry) ApplyView(now node.Now, u *view.Update) {
	for _, name := range u.Nodes.Drop {
		if m := r.ByName[name]; m != nil {
			r.All = slices.DeleteFunc(r.All, func(other *Member) bool { return other == m })
			r.Central = slices.DeleteFunc(r.Central, func(other *Member) bool { return other == m })
			delete(r.ByName, name)
			if m.Role == view.Station {
				delete(r.ByID, m.Station)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		m := r.add(now, r.view.Nodes[name])
		m.Node = r.view.Nodes[name]
		m.Listed = true
	}
}

// Tick is called once every TickInterval. It updates MostAlive and Informed, and the timers by which silent and troubled nodes
// are replaced. The timers count only time in which the leader was running and Informed, since otherwise the fault is more likely
// the leader's own.
func (r *Registry) Tick(now node.Now) {
	known, alive := 0, 0
	for _, m := range r.ByID {
		if m.Alive(now) {
			alive++
		}
		if m.Alive(now) || !m.Draining {
			known++
		}
	}
	r.MostAlive = 2*alive > known
	r.Informed = r.MostAlive || alive >= 2
	elapsed := min(now.Mono-r.lastTick, 2*TickInterval)
	r.lastTick = now.Mono
	for _, m := range r.All {
		if now.Mono-m.LastSeen > TickInterval*3/2 && r.Informed {
			m.silentFor += elapsed
		}
	}
	if r.Informed {
		r.trackTroubles(now, elapsed)
		r.trackFlaps(now, elapsed)
	}
}

// Present returns the listed nodes of a role that are alive.
func (r *Registry) Present(now node.Now, role view.Role) (present []*Member) {
	for _, m := range r.All {
		if m.Role == role && m.Listed && m.Alive(now) {
			present = append(present, m)
		}
	}
	return present
}

// Health says whether a node can be given work. A dead node's work goes to others, and so does a draining node's. A suspect node
// keeps its work, but gets no more.
func (r *Registry) Health(now node.Now, m *Member) plan.Health {
	switch {
	case m.silentFor >= r.replaceAfter || m.troubles.failing || m.flaps.flapping || m.Banned:
		return plan.Dead
	case m.Draining:
		return plan.Draining
	case !m.Alive(now) || !m.Listed || now.Mono-m.AliveSince < stableAfter || m.Troubled():
		return plan.Suspect
	}
	return plan.Alive
}

// Record takes a heartbeat from the process that holds a member's name.
func (r *Registry) Record(now node.Now, m *Member, h *wire.Heartbeat) {
	m.Leap = r.falseLeap(now, m, h)
	r.MarkAlive(now, m, h.Clock-m.Leap)
	m.GrantedOffset = 0
	if h.Granted != 0 {
		m.GrantedOffset = h.Granted - now.Mono.Milliseconds()
	}
	m.CoordinatorMemory = h.CoordinatorMemory
	m.GatewayMemory, m.InTouch, m.InTouchMS, m.Archive = h.GatewayMemory, h.InTouch, h.InTouchMS, h.Archive
	m.TimeZone, m.StoreFails, m.Webhooks, m.AlertLagMS = h.TimeZone, h.StoreFails, h.Webhooks, h.AlertLagMS
	if h.Station != nil && !h.Station.Starting && m.Role == view.Station {
		r.recordStation(now, m, h.Station)
	}
	if h.Merger != nil {
		m.Room, m.History = h.Merger.Room, h.Merger.History
	}
}

// MarkAlive records that a node has just been heard, and what its wall clock showed, in Unix milliseconds.
func (r *Registry) MarkAlive(now node.Now, m *Member, clock int64) {
	m.ClockOffset = clock - now.Mono.Milliseconds()
	if !m.Alive(now) || !clustertime.Agree(m.ClockOffset, m.steadyOffset) {
		m.steadyOffset, m.steadySince = m.ClockOffset, now.Mono
	}
	if !m.Alive(now) {
		m.AliveSince = now.Mono
		r.LastArrival = now.Mono
		if m.Role == view.Merger {
			r.LastMergerArrival = now.Mono
		}
	}
	m.reported = true
	m.LastSeen = now.Mono
	m.silentFor = 0
}

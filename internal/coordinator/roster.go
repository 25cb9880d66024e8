package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/plan"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/trust"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	maxNodes = 1 << 16
	// A node is alive while it has reported within this time.
	silenceLimit = limits.NodeTimeout
	// A node is given work only once it has been alive for this long.
	steadyAfter = 5 * time.Second
	// Nodes that join are written, and so announced to all, at most this often for each thousand that there are.
	joinGap = 250 * time.Millisecond
)

// A member is a node as the leader knows it in this term.
type member struct {
	view.Node
	listed bool // in the view

	reported bool
	heard    time.Duration // when it last reported, or else when the leader began to expect it
	since    time.Duration // when its present run of reports began
	away     time.Duration // how long it has been silent while most stations were not
	offset   int64         // its wall clock less the leader's monotonic one, in milliseconds
	station  *wire.StationLoad
	layouts  map[int64]bool // of a merger: those in which it has a part, and whether it has caught up in each

	feed
}

func (m *member) alive(now node.Now) bool { return m.reported && now.Mono-m.heard <= silenceLimit }

// A roster is the nodes that are in the view or want to be.
type roster struct {
	members map[string]*member
	order   []*member // as they became known: an order that replays
	byID    map[city.StationID]*member
	joining map[string]application
	leads   map[city.StationID]lead // by group

	newcomer, newMerger time.Duration // when a node, and a merger, last appeared
	surveyed            time.Duration
	hearing             bool // most stations report
}

// A lead is the last claim of a station to lead a group. It need not be among the members that the view wants.
type lead struct {
	station city.StationID
	at      time.Duration
}

func newRoster(now node.Now) roster {
	return roster{
		members: map[string]*member{}, byID: map[city.StationID]*member{}, joining: map[string]application{},
		leads: map[city.StationID]lead{}, newcomer: now.Mono, newMerger: now.Mono, surveyed: now.Mono,
	}
}

func (r *roster) add(now node.Now, n view.Node) *member {
	m := r.members[n.Name]
	if m == nil {
		m = &member{Node: n, heard: now.Mono}
		r.members[n.Name], r.order = m, append(r.order, m)
		if n.Role == view.Station {
			r.byID[n.Station] = m
		}
	}
	return m
}

func (r *roster) see(now node.Now, v *view.View, u *view.Update) {
	for _, name := range u.Nodes.Drop {
		if m := r.members[name]; m != nil {
			r.order = slices.DeleteFunc(r.order, func(other *member) bool { return other == m })
			if delete(r.members, name); m.Role == view.Station {
				delete(r.byID, m.Station)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(u.Nodes.Put)) {
		m := r.add(now, v.Nodes[name])
		m.Node, m.listed = v.Nodes[name], true
	}
}

func (r *roster) disconnect(name string) {
	if m := r.members[name]; m != nil {
		m.connected = false
	}
}

// survey counts the time for which nodes have been away. It counts only what the leader has
// watched, and only while most stations are heard: otherwise the fault is likelier to be its own.
func (r *roster) survey(now node.Now) {
	known, alive := 0, 0
	for _, m := range r.byID {
		if m.alive(now) {
			alive++
		}
		if m.alive(now) || !m.Draining {
			known++
		}
	}
	r.hearing = 2*alive > known
	watched := min(now.Mono-r.surveyed, 2*surveyEvery)
	r.surveyed = now.Mono
	for _, m := range r.order {
		if now.Mono-m.heard > surveyEvery*3/2 && r.hearing {
			m.away += watched
		}
	}
}

// present returns the listed nodes of a role that are alive.
func (r *roster) present(now node.Now, role view.Role) (present []*member) {
	for _, m := range r.order {
		if m.Role == role && m.listed && m.alive(now) {
			present = append(present, m)
		}
	}
	return present
}

func (l *leader) health(now node.Now, m *member) plan.Health {
	switch {
	case m.away >= l.config.ReplaceAfter:
		return plan.Dead
	case m.Draining:
		return plan.Draining
	case !m.alive(now) || !m.listed || now.Mono-m.since < steadyAfter:
		return plan.Suspect
	}
	return plan.Alive
}

// report takes in a node's report, and answers it.
func (l *leader) report(now node.Now, from string, r *wire.Heartbeat) {
	// A refused node stops, so the leader must be sure that no successor has founded the cluster that it speaks of.
	if r.Cluster != "" && !l.state.founded() && now.Mono-l.confirmed > surveyEvery*3/2 {
		l.doubting = true
		return
	}
	if refusal := l.refusal(from, r); refusal != "" {
		l.config.Log.Warn("refused a node", "name", from, "reason", refusal)
		l.env.Send(from, &wire.ViewUpdate{Refusal: refusal})
		return
	}
	if r.Node != nil {
		l.introduce(now, application{*r.Node, r.Replaces})
	}
	m := l.roster.members[from]
	if m == nil {
		l.env.Send(from, &wire.ViewUpdate{Leader: l.config.Self.Name}) // which makes it introduce itself
		return
	}
	if m.listed && (r.Run != m.Run || r.Incarnation != m.Incarnation) {
		l.env.Send(from, &wire.ViewUpdate{Leading: true, Holder: new(m.Node)})
	}
	if r.Revision > l.state.view.Revision && l.state.founded() && r.Revision < 1<<62 {
		l.outrun = max(l.outrun, r.Revision)
	}
	if m.listed && r.Run != m.Run {
		return // only the process that holds a name speaks for it
	}
	l.hear(now, m, r.Clock)
	if r.Station != nil && m.Role == view.Station {
		l.hearStation(now, m, r.Station)
	}
	if r.Merger != nil {
		l.hearMerger(now, m, r)
	}
	l.briefer.answer(now, m, r)
}

func (l *leader) refusal(from string, r *wire.Heartbeat) string {
	n, known := r.Node, l.roster.members[from]
	switch {
	case r.Cluster != "" && r.Cluster != l.state.view.Cluster.ID:
		return fmt.Sprintf("its folder belongs to cluster %s, and the coordinators' to %s",
			r.Cluster, cmp.Or(l.state.view.Cluster.ID, "none yet"))
	case r.City != 0 && r.City != l.city:
		return otherCity
	case n == nil:
		return ""
	case n.Name != from || n.Role == view.Station && (n.Station < 0 || n.Station.Name() != from):
		return fmt.Sprintf("it connected as %s, but calls itself %s", from, n.Name)
	case n.Incarnation < 0 || n.Incarnation >= 1<<62:
		return fmt.Sprintf("%d is not an incarnation", n.Incarnation)
	case !slices.Contains([]view.Role{view.Station, view.Merger, view.Gateway, view.Coordinator}, n.Role):
		return fmt.Sprintf("%q is not a role", n.Role)
	case cmp.Or(trust.RoleOf(from), n.Role) != n.Role: // a certificate is for a name, so this holds a node to its role
		return fmt.Sprintf("the name %s is not for a %s", from, n.Role)
	case len(n.Address)+len(n.HTTP)+len(n.Machine)+len(n.Zone) > 2048:
		return "its addresses, machine and zone are too long"
	case known != nil && known.Role != n.Role:
		return fmt.Sprintf("the name %s is taken by a %s", from, known.Role)
	case known == nil && len(l.roster.members) >= maxNodes:
		return fmt.Sprintf("the cluster has %d nodes already", maxNodes)
	}
	return ""
}

func (l *leader) hear(now node.Now, m *member, clock int64) {
	if !m.alive(now) {
		m.since, l.roster.newcomer = now.Mono, now.Mono
		if m.Role == view.Merger {
			l.roster.newMerger = now.Mono
		}
	}
	m.reported, m.heard, m.away, m.offset = true, now.Mono, 0, clock-now.Mono.Milliseconds()
}

func (l *leader) hearStation(now node.Now, m *member, load *wire.StationLoad) {
	m.station = load
	for _, g := range load.Groups {
		l.hearCommitIndex(&g)
		if row, exists := l.state.view.Groups[g.Group]; exists && g.Leading && g.Epoch == row.Epoch {
			l.roster.leads[g.Group] = lead{m.Station, now.Mono}
		}
	}
	l.planner.RecordLoad(now.Mono, m.Station, load)
}

func (l *leader) hearSelf(now node.Now) {
	l.introduce(now, application{l.registration.Self, l.registration.FillHeartbeat(now).Replaces})
	l.hear(now, l.roster.members[l.config.Self.Name], now.Wall)
}

// progress returns what a station last said of a group, if it is alive and keeps that epoch's log.
func (l *leader) progress(now node.Now, station, group city.StationID) *wire.GroupLoad {
	if m := l.roster.byID[station]; m != nil && m.alive(now) && m.station != nil {
		for i := range m.station.Groups {
			if g := &m.station.Groups[i]; g.Group == group && g.Epoch == l.state.view.Groups[group].Epoch {
				return g
			}
		}
	}
	return nil
}

// groupLeader returns the station that says that it leads a group, and has sealed the most.
func (l *leader) groupLeader(now node.Now, group city.StationID) (leader city.StationID, said *wire.GroupLoad) {
	for _, id := range append(slices.Clip(l.state.view.Groups[group].Members), l.roster.leads[group].station) {
		if g := l.progress(now, id, group); g != nil && g.Leading && (said == nil || g.Sealed > said.Sealed) {
			leader, said = id, g
		}
	}
	return leader, said
}

// voters returns the members that have caught up, by their own word and their leader's.
func (l *leader) voters(now node.Now, group city.StationID) (voters []city.StationID) {
	if _, said := l.groupLeader(now, group); said != nil {
		for _, id := range said.Members {
			if g := l.progress(now, id, group); g != nil && g.Voting {
				voters = append(voters, id)
			}
		}
	}
	return voters
}

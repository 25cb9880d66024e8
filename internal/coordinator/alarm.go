package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The store never goes back while at most one coordinator's disk is bad. If it has gone back all the same, the nodes may be acting
// on changes that the store lacks, and nothing that the leader decides from then on can be trusted. A node shows a rollback by
// reporting, from its memory or its disk, a revision that the store lacks. One merger or gateway is believed. A station may have
// been stolen, so it takes a majority of the stations. Until then, each such station counts as absent,
// and while they outnumber the stations that have no such claim, the leader serves nothing but the status.
//
// The leader then commits the alarm, and no leader serves again. A leader that has merely been deposed fails to commit it.

// An alarm detects that the coordinators' store has been rolled back, as by restoring a snapshot.
type alarm struct {
	reason   string
	term     uint32             // a random number for this term, which is stored as the author of its revisions; never 0
	heard    map[string]bool    // the mergers and gateways that have called
	stations map[string]dissent // stations that have seen a revision which the store lacks
	assent   map[string]bool    // stations that have called, and have not
}

// A dissent is one station's claim to have seen a revision that the store lacks.
type dissent struct {
	since  time.Duration
	logged bool
}

func newAlarm(now node.Now, self view.Node, s *state.State) alarm {
	term := uint32(xxhash.Sum64String(fmt.Sprintln(self.Name, self.Run, now))) | 1
	return alarm{reason: s.Alarm(), term: term, heard: map[string]bool{}, stations: map[string]dissent{}, assent: map[string]bool{}}
}

func (a *alarm) raised() bool {
	return a.reason != ""
}

// doubt says why the store is not to be served although no alarm is raised, or returns nil. One honest station ends the doubt that a
// stolen one has cast.
func (l *leader) doubt() error {
	if len(l.alarm.stations) <= len(l.alarm.assent) {
		return nil
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(l.alarm.stations)) {
		if m := l.registry.ByName[name]; m != nil && m.Role == view.Station {
			names = append(names, name)
		}
	}
	if len(names) <= len(l.alarm.assent) {
		return nil
	}
	return fmt.Errorf("the coordinators' store may have gone back, so they serve nothing: %d stations, such as %s, have seen a change that it lacks, and %d have not. "+
		"Put the coordinators' own folders back, or start the stations that are down", len(names), names[0], len(l.alarm.assent))
}

// holdBack is all that the leader commits while it is in doubt. It makes no revision, and shows a deposed leader that it is one.
func (l *leader) holdBack(now node.Now) {
	b := l.state.NewBatch()
	l.queue.takeBatch(func(r *control.Request) *control.Reply {
		if r.Status {
			return l.serve(now, b, r)
		}
		return &control.Reply{Failure: control.ErrUnavailable.WithDetail("%v", l.doubt())}
	})
	l.commit(now, b)
}

// knowsBetter takes a heartbeat from a node of this cluster, and reports whether the store
// lacks a revision that the node has seen. The node must then be sent nothing.
func (l *leader) knowsBetter(now node.Now, m *nodes.Member, h *wire.Heartbeat) bool {
	a, lacks := &l.alarm, l.state.Lacks(h.Seen.Revision, h.Seen.Author) || l.state.Lacks(h.Revision, 0)
	switch {
	case isWitness(m):
		a.heard[m.Name] = true
	case !lacks:
		delete(a.stations, m.Name)
		if m.Role == view.Station && m.Listed {
			a.assent[m.Name] = true
		}
	case m.Listed:
		delete(a.assent, m.Name)
		l.noteDissent(now, m.Name)
	}
	if lacks && (isWitness(m) || 2*len(a.stations) > max(len(l.registry.ByID), city.GroupSize)) {
		a.reason = fmt.Sprintf("The coordinators have stopped, because their store has gone back: it lacks revision %d as %s has seen it. "+
			"Stop them all and put their own folders back, or found a new cluster and restore a backup.", max(h.Seen.Revision, h.Revision), m.Name)
	}
	return lacks
}

// noteDissent counts a station as having seen a revision that the store lacks. It logs that only once a later commit has shown
// that this coordinator still leads, since an honest station may well know more than a deposed leader.
func (l *leader) noteDissent(now node.Now, station string) {
	d, known := l.alarm.stations[station]
	if !known {
		d.since = now.Mono
	}
	if !d.logged && l.confirmed.Mono > d.since {
		d.logged = true
		l.config.Log.Warn("ignoring a station that has seen a revision which the store lacks: the store may have gone back", "name", station)
	}
	l.alarm.stations[station] = d
}

// isWitness reports whether a node's word alone is enough to raise the alarm.
func isWitness(m *nodes.Member) bool { return m.Role == view.Merger || m.Role == view.Gateway }

// awaitsWitnesses reports whether the leader must commit nothing until it has heard the mergers, the gateways and a station. If the store lists
// an earlier process under the leader's name, the store may be an old copy. New revisions would then take the numbers of lost
// revisions, which would hide the loss from the next leader, and put nodes ahead of the right store.
func (l *leader) awaitsWitnesses(now node.Now) bool {
	isListedStation := func(m *nodes.Member) bool { return m.Role == view.Station && m.Listed } // No other station's word counts.
	return now.Mono-l.registry.Started < limits.NodeTimeout && l.state.View.Nodes[l.config.Self.Name].Run != l.config.Self.Run &&
		l.state.Bootstrapped() && (len(l.alarm.assent) == 0 && slices.ContainsFunc(l.registry.All, isListedStation) ||
		slices.ContainsFunc(l.registry.Central, func(m *nodes.Member) bool { return isWitness(m) && m.Listed && !l.alarm.heard[m.Name] }))
}

// soundAlarm is all that the leader does once the alarm is raised. It returns how long the leader may sleep.
func (l *leader) soundAlarm(now node.Now) time.Duration {
	if l.committing {
		return nodes.TickInterval
	}
	l.queue.abort()
	if l.state.Alarm() == "" {
		b := l.state.NewBatch()
		b.RaiseAlarm(l.alarm.reason)
		l.commit(now, b)
	} else if now.Mono >= l.nextTick {
		l.config.Log.Error("the store has gone back", "alarm", l.state.Alarm())
		l.nextTick = now.Mono + time.Minute
	}
	return nodes.TickInterval
}

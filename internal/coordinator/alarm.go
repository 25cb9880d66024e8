package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// The store never goes back while at most one coordinator's disk is bad. If it has all the same, the nodes may be acting on changes that it
// lacks, and nothing that it decides from then on can be trusted. A merger or a gateway shows that by a revision which the store had not reached.
// A station's word does not count, since it may have been stolen.
//
// The leader then commits the alarm, and no leader serves again. A leader that has merely been deposed fails to commit it.

// An alarm watches for a store that has gone back.
type alarm struct {
	reason string
	began  int64           // the store's revision at the start of the term
	heard  map[string]bool // the nodes to which this term may have sent a later one
}

func newAlarm(s *state.State) alarm {
	return alarm{reason: s.Alarm(), began: s.View.Revision, heard: map[string]bool{}}
}

func (a *alarm) raised() bool {
	return a.reason != ""
}

// check takes a heartbeat from a node of this cluster, before it is sent anything.
func (a *alarm) check(m *nodes.Member, h *wire.Heartbeat, revision int64) {
	if !isWitness(m) {
		return
	}
	if !a.heard[m.Name] {
		a.heard[m.Name], revision = true, a.began
	}
	if h.Revision > revision {
		a.reason = fmt.Sprintf("The coordinators have stopped, because their store has gone back: it was at revision %d, and %s has seen %d. "+
			"Stop them all and put their own folders back, or found a new cluster and restore a backup.", revision, m.Name, h.Revision)
	}
}

func isWitness(m *nodes.Member) bool { return m.Role == view.Merger || m.Role == view.Gateway }

// awaitsWitnesses reports whether the leader must commit nothing yet. If the store lists an earlier process in its name, that may be an old copy,
// and new revisions would take the numbers of lost ones: they would hide the loss from the next leader, and put nodes ahead of the right store.
func (l *leader) awaitsWitnesses(now node.Now) bool {
	return now.Mono-l.registry.Started < limits.NodeTimeout && l.state.View.Nodes[l.config.Self.Name].Run != l.config.Self.Run &&
		l.state.Bootstrapped() && slices.ContainsFunc(l.registry.Central, func(m *nodes.Member) bool { return isWitness(m) && m.Listed && !l.alarm.heard[m.Name] })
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

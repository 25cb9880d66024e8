package nodes

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that stays silent is replaced after --replace-after. But a station can be useless without staying silent: it may crash
// every few seconds, or send heartbeats while it cannot reach its peers or write to its disk. A timer that every heartbeat resets would never replace it.
// So a second timer starts at the first sign of trouble, and is reset only when the station has been healthy for a good while.

const (
	// The second timer is reset after half of --replace-after without trouble, and no sooner than this.
	minHealthyFor = 10 * time.Second
	// A station that is behind for less than this is not lagging. It may just have joined a group.
	laggingAfter = 5 * TickInterval / 2
	// A member is behind if its newest frame is maxFramesBehind seconds older than its writer's. Nothing else shows that a spare is behind.
	maxFramesBehind = 10
)

// troubles is a station's record since the second timer was last reset.
type troubles struct {
	timer      time.Duration // the second timer: the time since the first trouble, or 0 while there has been none
	healthyFor time.Duration // the time since the station last restarted, was silent, or lagged
	behindFor  time.Duration // for how long it has been behind in all its groups
	restarts   int
	failing    bool // the timer has run out, so other stations should take its place in its groups
}

func (t *troubles) noteRestart() {
	t.restarts++
	t.healthyFor = 0
}

func (t *troubles) lagging() bool { return t.behindFor >= laggingAfter }

// keepsRestarting reports whether the station has restarted more than once. One restart may be an operator's.
func (t *troubles) keepsRestarting() bool { return t.restarts > 1 }

// add accounts for the time since the last tick, in which the station may have been silent, or behind in all its groups.
func (t *troubles) add(elapsed time.Duration, silent, behind bool, replaceAfter time.Duration) {
	t.behindFor += elapsed
	if !behind {
		t.behindFor = 0
	}
	unhealthy := silent || t.lagging()
	if unhealthy || t.restarts > 0 || t.timer > 0 {
		t.timer = max(t.timer+elapsed, t.behindFor)
	}

	// A station that seems to have recovered is not replaced, however long its troubles lasted.
	justRestarted := t.keepsRestarting() && t.healthyFor == 0
	if t.timer >= replaceAfter && (t.lagging() || justRestarted) {
		t.failing = true
	}

	t.healthyFor += elapsed
	if unhealthy {
		t.healthyFor = 0
	}
	if t.healthyFor >= max(minHealthyFor, replaceAfter/2) {
		*t = troubles{behindFor: t.behindFor}
	}
}

// trackTroubles adds the time since the last tick to the record of every station.
func (r *Registry) trackTroubles(now node.Now, elapsed time.Duration) {
	inSync := r.inSyncAnywhere(now)
	for id, m := range r.ByID {
		if m.silentFor >= r.replaceAfter && !m.troubles.failing {
			m.troubles = troubles{} // The first timer has replaced it. If it returns, it starts with a clean record.
			continue
		}
		ok, judged := inSync[id]
		behind := judged && !ok || m.OutOfTouch || m.diskFails() || m.troubles.failing && m.isUnheard()
		silent := m.silentFor > 0
		m.troubles.add(elapsed, silent, behind && !silent, r.replaceAfter)
	}
}

// inSyncAnywhere says of each station whether it has caught up in at least one of its groups, by the writer's report and its own.
// A station is left out if no group can judge it. A group cannot if its writer has no other member either, since the fault is
// then more likely the writer's.
func (r *Registry) inSyncAnywhere(now node.Now) map[city.StationID]bool {
	inSync := make(map[city.StationID]bool, len(r.ByID))
	for id, g := range r.view.Groups {
		_, leader := r.GroupLeader(now, id)
		if leader == nil {
			continue
		}
		for _, s := range g.Members {
			if !slices.Contains(leader.Members, s) && (isAboutToJoin(g, s) || r.awaitsFirstEpoch(now, g, s)) {
				continue
			}
			own := r.Report(now, s, id)
			if caughtUp := slices.Contains(leader.Members, s) && (own == nil || own.Sealed >= leader.Sealed-maxFramesBehind); caughtUp || len(leader.Members) > 1 {
				inSync[s] = inSync[s] || caughtUp
			}
		}
	}
	return inSync
}

// isAboutToJoin reports whether a group's next epoch names a station. The wait for a hand-over is not that station's fault.
func isAboutToJoin(g view.Group, id city.StationID) bool {
	n := len(g.Epochs)
	return n > 0 && !g.Epochs[n-1].Frozen && g.Epochs[n-1].Seat(id) >= 0
}

// awaitsFirstEpoch reports whether a station has just started, and no epoch of a group has named its process yet. A stand-in may have its seat
// in a hand-over that has to end first.
func (r *Registry) awaitsFirstEpoch(now node.Now, g view.Group, id city.StationID) bool {
	m := r.ByID[id]
	namesIt := func(e epoch.Epoch) bool { return e.Seat(id) >= 0 && e.Members[e.Seat(id)].Run == m.Run }
	return m != nil && m.Alive(now) && now.Mono-m.AliveSince < minHealthyFor && !slices.ContainsFunc(g.Epochs, namesIt)
}

func (m *Member) diskFails() bool { return m.Load != nil && m.Load.DiskFails }

// isUnheard reports whether a station gets no reply from the groups that it has left. A station that is
// in no group cannot lag, so this is the only sign that it still cannot reach its peers.
func (m *Member) isUnheard() bool { return m.Load != nil && m.Load.Unheard }

// Trouble tells an operator what is wrong with a station, if anything, and how soon it will be replaced unless it recovers.
func (r *Registry) Trouble(now node.Now, m *Member) (problem string, replacedIn time.Duration) {
	switch t := &m.troubles; {
	case t.keepsRestarting():
		return "It keeps restarting.", r.replaceAfter - t.timer
	case !m.Alive(now):
		return "It is down.", r.replaceAfter - m.silentFor
	case m.flaps.flapping:
		return fmt.Sprintf("It keeps falling silent, and gets no seat until it has been heard for another %v.", (r.quietSpan() - m.flaps.heardFor).Round(time.Second)), 0
	case m.diskFails():
		return "It cannot write to its disk.", r.replaceAfter - t.timer
	case t.lagging() || t.failing:
		return "It has not kept up with its groups.", r.replaceAfter - t.timer
	}
	return "", 0
}

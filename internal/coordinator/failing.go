package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station can be useless without being silent for long: it may die every few seconds, or reach the coordinators and not its
// peers. So its troubles are timed from the first, and the timer is reset only after it has been well for a while.

const (
	// A station has got over its troubles when it has been well for half of the time after which it is replaced, and at least this long.
	minWellFor = 10 * time.Second
	// A station is lagging when it has been out of sync for this long. Heartbeats take a moment to show a new seat.
	laggingAfter = 5 * tickInterval / 2
)

// troubles is a station's recent record.
type troubles struct {
	lasted    time.Duration // since the first of them; 0 if there are none
	wellFor   time.Duration // since the last
	behindFor time.Duration // for how long it has kept up with none of its groups
	restarts  int
	failing   bool // they have lasted so long that its seats should go to others
}

func (t *troubles) noteRestart() {
	t.restarts++
	t.wellFor = 0
}

func (t *troubles) lagging() bool { return t.behindFor >= laggingAfter }

// add accounts for some time, in which the station may have been silent, or behind in all its groups.
func (t *troubles) add(elapsed time.Duration, silent, behind bool, replaceAfter time.Duration) {
	if t.behindFor += elapsed; !behind {
		t.behindFor = 0
	}
	restarted := t.restarts > 0 && t.wellFor == 0
	if silent || t.lagging() || restarted || t.lasted > 0 {
		t.lasted = max(t.lasted+elapsed, t.behindFor)
	}
	t.failing = t.failing || t.lasted >= replaceAfter && (t.lagging() || restarted && t.restarts > 1)
	if t.wellFor += elapsed; silent || t.lagging() {
		t.wellFor = 0
	}
	if t.wellFor >= max(minWellFor, replaceAfter/2) {
		*t = troubles{behindFor: t.behindFor}
	}
}

// trackTroubles adds some time to the record of every station.
func (r *registry) trackTroubles(now node.Now, elapsed time.Duration) {
	keepsUp := r.keepingUp(now)
	for id, m := range r.byID {
		if m.silentFor >= r.replaceAfter && !m.troubles.failing { // It is simply dead, and may start afresh.
			m.troubles = troubles{}
			continue
		}
		inSync, known := keepsUp[id]
		behind := known && !inSync || m.troubles.failing && r.missedItsRemoval(m)
		m.troubles.add(elapsed, m.silentFor > 0, behind && m.silentFor == 0, r.replaceAfter)
	}
}

// missedItsRemoval reports whether a station still has a log that it has been removed from.
// Only that log's members can tell it so, and it is not given seats again before it has reached them.
func (r *registry) missedItsRemoval(m *member) bool {
	return m.station != nil && slices.ContainsFunc(m.station.Groups, func(reported wire.GroupLoad) bool {
		g := r.view.Groups[reported.Group]
		return g.Epoch == reported.Epoch && !mayVote(g, m.Station)
	})
}

// keepingUp says of each station whether it is in sync in any of its groups. A group counts against
// a member only if two others are in sync, since otherwise the fault is more likely the leader's.
func (r *registry) keepingUp(now node.Now) map[city.StationID]bool {
	keepsUp := make(map[city.StationID]bool, len(r.byID))
	for id, g := range r.view.Groups {
		_, leader := r.groupLeader(now, id)
		if leader == nil {
			continue
		}
		for _, s := range g.Members {
			if inSync := slices.Contains(leader.Members, s); inSync || len(leader.Members) > 1 {
				keepsUp[s] = keepsUp[s] || inSync
			}
		}
	}
	return keepsUp
}

package coordinator

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station can be useless without being silent for long: it may die every few seconds, or reach the coordinators and not its
// peers. So its troubles are timed from the first, and the timer is reset only after it has been well for a while.

const (
	// A station has got over its troubles when it has been well for half of the time after which it is replaced, and at least this long.
	minWellFor = 10 * time.Second
	// That time doubles whenever it loses its seats again, up to this many times.
	maxDoublings = 5
)

// troubles is a station's recent record.
type troubles struct {
	lasted   time.Duration // since the first of them; 0 if there are none
	wellFor  time.Duration // since the last
	restarts int
	lagging  bool // it keeps up with none of its groups
	failing  bool // they have lasted so long that its seats should go to others
	failures int  // how often it has been failing in this term
}

func (t *troubles) noteRestart() {
	t.restarts++
	t.wellFor = 0
}

// add accounts for some time, in which the station was silent or not.
func (t *troubles) add(elapsed time.Duration, silent bool, replaceAfter time.Duration) {
	restarted := t.restarts > 0 && t.wellFor == 0
	if silent || t.lagging || restarted || t.lasted > 0 {
		t.lasted += elapsed
	}
	if t.lasted >= replaceAfter && !t.failing && (t.lagging || restarted && t.restarts > 1) {
		t.failing = true
		t.failures++
	}
	if t.wellFor += elapsed; silent || t.lagging {
		t.wellFor = 0
	}
	if t.wellFor >= max(minWellFor, replaceAfter/2)<<min(max(t.failures-1, 0), maxDoublings) {
		*t = troubles{failures: t.failures}
	}
}

// trackTroubles adds some time to the record of every station.
func (r *registry) trackTroubles(now node.Now, elapsed time.Duration) {
	keepsUp := r.keepingUp(now)
	for id, m := range r.byID {
		if m.silentFor >= r.replaceAfter && !m.troubles.failing { // It is simply dead, and may start afresh.
			m.troubles = troubles{failures: m.troubles.failures}
			continue
		}
		inSync, known := keepsUp[id]
		m.troubles.lagging = known && !inSync && m.silentFor == 0
		m.troubles.add(elapsed, m.silentFor > 0, r.replaceAfter)
	}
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

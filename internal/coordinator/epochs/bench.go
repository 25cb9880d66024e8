package epochs

import (
	"cmp"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/platform/node"
)

// A station that a pair has dropped was dead, slow or cut off. And a station whose disk is steadily slow delays its pairs without
// being dropped. Either looks healthy as a spare, so the only way to know whether it has recovered is to try it again. Each try
// can delay its groups. So the station is benched first, with exponential backoff: for firstBench, and twice as long after each
// further failure, up to maxBench.

const (
	firstBench = 4 * time.Second
	maxBench   = 5 * time.Minute

	// A disk is slow if its syncs take slowSyncMS longer than slowFactor times the median station's.
	slowSyncMS, slowFactor = 100, 4
	// slowTicks is how long a disk must stay slow while its station is in a pair, since the first figure may be from an earlier try.
	slowTicks = 3

	// A heartbeat that arrives within timeToHear of an epoch's row may have been sent before the row reached the station, so it
	// does not show that the station is out of touch. Otherwise a sound station would seem to lag when several of its groups are
	// handed over in turn, and replacing it would cause more hand-overs.
	timeToHear = 500 * time.Millisecond
)

// A bench is the time for which a station is given no new seat, and is not chosen as a writer or a backup.
type bench struct {
	until  time.Duration
	length time.Duration

	slowDisk bool
	slowFor  int // for how many ticks in a row its disk has been slow while it was in a pair
}

// judgeDisks benches the stations that have delayed their pairs for a while.
func (m *Manager) judgeDisks(now node.Now) {
	var times []int64
	for id, s := range m.stations {
		if m.heard(now, id) != nil {
			times = append(times, s.SyncMS)
		}
	}
	if len(times) == 0 {
		return
	}
	slices.Sort(times)
	inPair := func(r epoch.Report) bool { return r.Role == epoch.Writer || r.Role == epoch.Backup }
	for id, s := range m.stations {
		b := &s.bench
		b.slowDisk = s.SyncMS > slowSyncMS+slowFactor*times[(len(times)-1)/2]
		b.slowFor++
		if !b.slowDisk || !slices.ContainsFunc(s.Reports, inPair) {
			b.slowFor = 0
		}
		if b.slowFor >= slowTicks {
			m.strike(now, id)
		}
	}
}

// delaysItsPairs reports whether a station's disk has been slow for long enough that it should give way to a spare.
func (m *Manager) delaysItsPairs(id city.StationID) bool {
	return m.stations[id] != nil && m.stations[id].bench.slowFor >= slowTicks
}

// strike benches a station, for twice as long as the last time unless that was long ago.
func (m *Manager) strike(now node.Now, id city.StationID) {
	s := m.stations[id]
	if s == nil || now.Mono < s.bench.until { // One fault is seen by all of the station's groups, and counts once.
		return
	}
	if now.Mono > s.bench.until+max(2*s.bench.length, 30*time.Second) {
		s.bench.length = 0
	}
	s.bench.length = min(max(2*s.bench.length, firstBench), maxBench)
	s.bench.until = now.Mono + s.bench.length
}

// noteSwitches benches the member that an epoch's newest switch has left out of the pair. It also marks as OutOfTouch any member
// that has not heard of that term, or of the epoch.
func (g *group) noteSwitches(e *epoch.Epoch, w *watch) {
	w.term, w.since = max(w.term, e.FirstTerm()), cmp.Or(w.since, g.now.Mono)
	for _, p := range e.Members {
		if s := g.heard(g.now, p.Station); s != nil && s.Process == p && e.End == 0 && !g.isYetToHear(p.Station, w) {
			if r := s.report(e.ID); r == nil || r.Term < w.term {
				g.Registry.ByID[p.Station].OutOfTouch = true
			}
		}
	}
	term, pair := g.pairOf(e)
	if term <= w.term || len(pair) != epoch.Copies {
		return
	}
	w.term = term
	for _, p := range e.Members {
		if s := g.stations[p.Station]; p != pair[0].From && p != pair[1].From && s != nil && s.Process == p {
			g.strike(g.now, p.Station)
		}
	}
}

// isYetToHear reports whether a station's last heartbeat came too early to speak of an epoch. A station that had only just
// returned is not excused, since a station that can send but not receive is heard for a few seconds at a time.
func (g *group) isYetToHear(id city.StationID, w *watch) bool {
	member := g.Registry.ByID[id]
	return member.LastSeen <= w.since+timeToHear && w.since-member.AliveSince > limits.NodeTimeout
}

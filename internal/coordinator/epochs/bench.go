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

// A station that a pair has dropped was dead, slow or cut off, and one whose disk is steadily slow delays its pairs without being dropped.
// As a spare either looks healthy, so the only way to know is to try it again. Each try can delay its groups, so they get rarer while they fail.

const (
	firstBench = 4 * time.Second
	maxBench   = 5 * time.Minute

	// A disk is slow if its syncs take slowSyncMS longer than slowFactor times the median station's.
	slowSyncMS, slowFactor = 100, 4
	// slowTicks is how long a disk must stay slow while its station is in a pair, since the first figure may be from an earlier try.
	slowTicks = 3

	// A heartbeat that arrives within timeToHear of an epoch's row may have been sent before the row reached the station.
	// To count it would make a sound station lag when several of its groups are handed over in turn, and replacing that station would hand over more.
	timeToHear = 500 * time.Millisecond
)

// A bench keeps a station from new seats, and from the lead.
type bench struct {
	until  time.Duration
	length time.Duration

	slowDisk bool
	slowFor  int // ticks in a row for which it has had that in a pair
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

// delaysItsPairs reports whether a station should give way to a spare.
func (m *Manager) delaysItsPairs(id city.StationID) bool {
	return m.stations[id] != nil && m.stations[id].bench.slowFor >= slowTicks
}

func (m *Manager) strike(now node.Now, id city.StationID) {
	s := m.stations[id]
	if s == nil || now.Mono < s.bench.until { // one fault is seen by all of its groups
		return
	}
	if now.Mono > s.bench.until+max(2*s.bench.length, 30*time.Second) {
		s.bench.length = 0
	}
	s.bench.length = min(max(2*s.bench.length, firstBench), maxBench)
	s.bench.until = now.Mono + s.bench.length
}

// noteSwitches benches the member that an epoch's newest term has left out, and notes one that has not heard of that term, or of the epoch.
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

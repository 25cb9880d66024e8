package epochs

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
)

// A station that a pair has dropped was dead, slow or cut off. As a spare it looks healthy, so the only way to know is to try it again.
// Each try can cost its groups a switch, so they get rarer while they fail.

const (
	firstBench = 4 * time.Second
	maxBench   = 5 * time.Minute
)

// A bench keeps a station from new seats, and from the lead.
type bench struct {
	until  time.Duration
	length time.Duration
}

func (g *group) strike(id city.StationID) {
	s := g.stations[id]
	if s == nil || g.now.Mono < s.bench.until { // one fault is seen by all of its groups
		return
	}
	if g.now.Mono > s.bench.until+max(2*s.bench.length, 30*time.Second) {
		s.bench.length = 0
	}
	s.bench.length = min(max(2*s.bench.length, firstBench), maxBench)
	s.bench.until = g.now.Mono + s.bench.length
}

// noteSwitches benches the member that an epoch's newest term has left out, and notes one that has not heard of that term.
func (g *group) noteSwitches(e *epoch.Epoch, w *watch) {
	var term uint32
	for r := range g.fromMembers(e) {
		term = max(term, r.Term)
	}
	paired := map[city.StationID]bool{}
	for r := range g.fromMembers(e) {
		if r.Term == term && (r.Role == epoch.Writer || r.Role == epoch.Backup) {
			paired[r.From.Station] = true
		}
		if r.Term < w.term && e.End == 0 {
			g.Registry.ByID[r.From.Station].OutOfTouch = true
		}
	}
	if term == w.term || len(paired) < 2 {
		return
	}
	w.term = term
	for _, p := range e.Members {
		if s := g.stations[p.Station]; !paired[p.Station] && s != nil && s.Process == p {
			g.strike(p.Station)
		}
	}
}

package plan

import (
	"maps"
	"math"
	"time"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// linkState is what the planner knows of the link from the stations to the mergers.
type linkState struct {
	reports   map[string]linkReport // by merger
	slow      int                   // seconds in a row
	lastMS    int                   // the delay a second ago
	settledAt time.Duration         // when the last change of all groups' forms will show in the delays
}

type linkReport struct {
	wire.LinkLoad
	at time.Duration
}

// A linkSummary combines the mergers' recent reports.
type linkSummary struct {
	wire.Delays     // the worst
	width       int // the widest, since a disturbed probe finds too little
	bytes, shed int
	groups      map[city.StationID]wire.Delays
}

// RecordLink takes what a merger has measured.
func (p *Planner) RecordLink(now time.Duration, merger string, load wire.LinkLoad) {
	p.link.reports[merger] = linkReport{load, now}
}

func (p *Planner) measureLink(now time.Duration) linkSummary {
	maps.DeleteFunc(p.link.reports, func(_ string, r linkReport) bool { return now-r.at > limits.LoadStaleAfter })
	sum := linkSummary{groups: map[city.StationID]wire.Delays{}}
	for _, r := range p.link.reports {
		sum.Delays = sum.Delays.Max(r.Delays)
		sum.width = max(sum.width, r.Width)
		sum.bytes += r.Bytes
		sum.shed = max(sum.shed, r.Shed)
		for _, g := range r.Slow {
			sum.groups[g.Group] = sum.groups[g.Group].Max(g.Delays)
		}
	}
	return sum
}

func (l linkSummary) narrow() bool { return l.width > 0 && l.width != wire.WideLink }

func isSlow(d wire.Delays) bool { return millis(d.SealedMS) > limits.SlowDelay }

func isCalm(d wire.Delays) bool { return millis(d.WorstMS) <= limits.CalmDelay }

func millis(ms int) time.Duration { return time.Duration(ms) * time.Millisecond }

func mbit(bytes float64) float64 { return math.Round(bytes*8/1e4) / 100 }

// readings is how many readings a second all groups are offered.
func (p *Planner) readings(now time.Duration) (sum float64) {
	for _, g := range p.ordered {
		if g.fresh(now) {
			sum += g.readings
		}
	}
	return sum
}

// Link describes the link for the API.
func (p *Planner) Link(now time.Duration) api.Link {
	link := p.measureLink(now)
	described := api.Link{DelayMS: link.SealedMS, Mbit: mbit(float64(link.bytes)), PlainMbit: mbit(p.readings(now) * frameBytes[view.Plain]), ShedGroups: link.shed}
	if link.narrow() {
		described.WidthMbit = mbit(float64(link.width))
	}
	return described
}

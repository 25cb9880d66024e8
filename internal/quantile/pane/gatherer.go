package pane

import (
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Collector collects the readings of one pane after another.
type Collector struct {
	builder *sketch.Builder
	whole   []whole
	clipped area.Selection
}

type whole struct {
	speeds   []reading.Speed
	minSpeed reading.Speed
}

var gatherers = sync.Pool{New: func() any { return &Collector{builder: sketch.NewBuilder()} }}

// GetCollector returns an empty gatherer.
func GetCollector() *Collector { return gatherers.Get().(*Collector) }

// Release gives back a gatherer to which nothing was added since its last pane.
func (g *Collector) Release() { gatherers.Put(g) }

// Add adds the readings of a share that pass a filter.
func (g *Collector) Add(s *frame.Share, f reading.Filter) { g.addSpeeds(s.Speeds, f.MinSpeed) }

// addSpeeds adds those of some ascending speeds that are at least minSpeed.
func (g *Collector) addSpeeds(speeds []reading.Speed, minSpeed reading.Speed) {
	g.whole = append(g.whole, whole{speeds, minSpeed})
}

// AddClipped adds the readings of a share that are within a clip and pass a filter.
func (g *Collector) AddClipped(s *frame.Share, clip area.Clip, f reading.Filter) {
	slow := 0
	if f.MinSpeed > 0 {
		slow = below(s.Speeds, f.MinSpeed)
	}
	g.clipped.Add(clip, s.Speeds[slow:], s.X[slow:], s.Y[slow:])
}

// Pane returns the pane of what was added, and empties the gatherer. What was added must not change before.
func (g *Collector) Pane(epsilon float64) sketch.Pane {
	const ahead = 4
	for i, w := range g.whole {
		prefetch.Start(g.whole[min(i+ahead, len(g.whole)-1)].speeds)
		slow := below(w.speeds, max(w.minSpeed, 1))
		if w.minSpeed == 0 {
			g.builder.AddStopped(slow)
		}
		g.builder.AddSpeeds(w.speeds[slow:])
	}
	g.whole = g.whole[:0]
	g.builder.AddStopped(g.clipped.Select(g.builder.AddSpeeds))
	return g.builder.Pane(epsilon)
}

// below returns how many of some ascending speeds are less than limit. It has no branch to mispredict.
func below(speeds []reading.Speed, limit reading.Speed) int {
	if len(speeds) == 0 {
		return 0
	}
	less := func(i int) int { return (int(speeds[i]) - int(limit)) >> 31 }
	first := 0
	for n := len(speeds); n > 1; n -= n / 2 {
		first += n / 2 & less(first+n/2)
	}
	return first - less(first)
}

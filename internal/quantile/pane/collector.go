package pane

import (
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A Collector collects readings and makes a pane of them. It can then be used for the next pane.
type Collector struct {
	builder   *sketch.Builder
	unclipped []unclipped
	clipped   area.Selection
}

// unclipped is a list of speeds from cells that are wholly in the area.
type unclipped struct {
	speeds   []reading.Speed
	minSpeed reading.Speed
}

var collectors = sync.Pool{New: func() any { return &Collector{builder: sketch.NewBuilder()} }}

// GetCollector returns an empty collector.
func GetCollector() *Collector { return collectors.Get().(*Collector) }

// Release returns the collector to the pool. Nothing may have been added since its last pane.
func (c *Collector) Release() { collectors.Put(c) }

// Add adds the readings of a share that pass a filter.
func (c *Collector) Add(s *frame.Share, f reading.Filter) { c.addSpeeds(s.Speeds, f.MinSpeed) }

// addSpeeds adds those of some ascending speeds that are at least minSpeed.
func (c *Collector) addSpeeds(speeds []reading.Speed, minSpeed reading.Speed) {
	c.unclipped = append(c.unclipped, unclipped{speeds, minSpeed})
}

// AddClipped adds the readings of a share that are within a clip and pass a filter.
func (c *Collector) AddClipped(s *frame.Share, clip area.Clip, f reading.Filter) {
	slow := 0
	if f.MinSpeed > 0 {
		slow = below(s.Speeds, f.MinSpeed)
	}
	c.clipped.Add(clip, s.Speeds[slow:], s.X[slow:], s.Y[slow:])
}

// Pane returns the pane of what was added, and empties the collector. The added readings must not change until then.
func (c *Collector) Pane(epsilon float64) sketch.Pane {
	const ahead = 4
	for i, u := range c.unclipped {
		prefetch.Start(c.unclipped[min(i+ahead, len(c.unclipped)-1)].speeds)
		slow := below(u.speeds, max(u.minSpeed, 1))
		if u.minSpeed == 0 {
			c.builder.AddStopped(slow)
		}
		c.builder.AddSpeeds(u.speeds[slow:])
	}
	c.unclipped = c.unclipped[:0]
	c.builder.AddStopped(c.clipped.Select(c.builder.AddSpeeds))
	return c.builder.Pane(epsilon)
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

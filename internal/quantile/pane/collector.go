package pane

import (
	"sync"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Collector collects readings and makes a pane of them. It can then be used for the next pane.
type Collector struct {
	builder   *sketch.Builder
	unclipped []unclipped
	clipped   area.Selection
	sectors   sectorReader
	unjudged  unjudgedCounter
	cohorts   cohortCounter
	added     []added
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
func (c *Collector) Release() {
	c.Within(nil)
	collectors.Put(c)
}

// Within limits the collector's time. A pane that it makes after the box has expired lacks readings.
func (c *Collector) Within(box *timebox.Box) {
	c.clipped.Box, c.sectors.selection.Box, c.unjudged.headless.Box, c.unjudged.classless.Box = box, box, box, box
	c.cohorts.selection.Box = box
}

// Add adds the readings of a share that pass a filter.
func (c *Collector) Add(s *frame.Share, f reading.Filter) {
	c.addWhole(s, &f)
	c.added = append(c.added, added{share: s, whole: true, filter: f})
	c.unjudged.addAny(area.Everywhere, s, 0, len(s.Speeds), &f, nil, nil)
}

func (c *Collector) addWhole(s *frame.Share, f *reading.Filter) {
	if f.ReadsAttributes() {
		c.addMatching(s, area.Everywhere, f, nil, nil)
	} else {
		c.unclipped = append(c.unclipped, unclipped{s.Speeds, f.MinSpeed})
	}
}

// AddClipped adds the readings of a share that are within a clip and pass a filter.
func (c *Collector) AddClipped(s *frame.Share, clip area.Clip, f reading.Filter) {
	c.addCounting(s, clip, &f, nil, nil)
}

// addCounting is addMatching, and also counts the readings that the filter cannot judge.
func (c *Collector) addCounting(s *frame.Share, clip area.Clip, f *reading.Filter, course *area.Course, bend *area.Bend) {
	c.addMatching(s, clip, f, course, bend)
	c.added = append(c.added, added{share: s, clip: clip, filter: *f, course: course, bend: bend})
	c.unjudged.addAny(clip, s, 0, len(s.Speeds), f, course, bend)
}

func (c *Collector) addMatching(s *frame.Share, clip area.Clip, f *reading.Filter, course *area.Course, bend *area.Bend) {
	slow := 0
	if f.MinSpeed > 0 {
		slow = sketch.Below(s.Speeds, f.MinSpeed)
	}
	c.clipped.AddMatching(clip, s, slow, len(s.Speeds), f, course, bend)
}

// AddCovered adds the readings of a share that are in a cover, pass a filter and, unless the course is nil, follow it.
// The cell is the share's on the cover's grid.
func (c *Collector) AddCovered(s *frame.Share, cell grid.Cell, cover *area.Cover, course *area.Course, f reading.Filter) {
	if course != nil {
		if bend := course.In(cell); bend != nil {
			c.addCounting(s, course.Clip(bend), &f, course, bend)
		}
	} else if cover.Holds(cell) {
		c.Add(s, f)
	} else if clip, clipped := cover.ClipOf(cell); clipped {
		c.AddClipped(s, clip, f)
	}
}

// Pane returns the pane of what was added, which covers the given seconds, and empties the collector. The added readings must not change until then.
func (c *Collector) Pane(epsilon float64, weight reading.Weight, seconds int) sketch.Pane {
	c.selectReadings()
	return c.finishAdded(c.round(epsilon, weight), seconds)
}

// quickPane is Pane without the counts of unjudged readings and cohorts. If there are few readings it lists them all and does not
// round them. Such a pane is quicker to make and to use, and may be larger.
func (c *Collector) quickPane(epsilon float64, weight reading.Weight) sketch.Pane {
	c.selectReadings()
	return c.builder.ListOrRound(epsilon, weight)
}

func (c *Collector) selectReadings() {
	const ahead = 4
	for i, u := range c.unclipped {
		prefetch.Start(c.unclipped[min(i+ahead, len(c.unclipped)-1)].speeds)
		slow := sketch.Below(u.speeds, max(u.minSpeed, 1))
		if u.minSpeed == 0 {
			c.builder.AddStopped(slow)
		}
		c.builder.AddSpeeds(u.speeds[slow:])
	}
	c.unclipped = c.unclipped[:0]
	c.builder.AddStopped(c.clipped.Select(c.builder.AddSpeeds))
	moving, stopped := c.sectors.take()
	c.builder.AddMoving(moving)
	c.builder.AddStopped(stopped)
}

func (c *Collector) round(epsilon float64, weight reading.Weight) sketch.Pane {
	if weight == reading.ByDistance {
		return c.builder.PaneByDistance(epsilon)
	}
	return c.builder.Pane(epsilon)
}

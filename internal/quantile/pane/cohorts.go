package pane

import (
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A pane of few readings also carries the count, sum and sum of squares of the speeds in each cohort of vehicles. From those an answer
// can tell that one vehicle may account for most of it. Tiles and selections keep only speeds, so finding the cohorts takes a second
// pass over the shares, unless they are sectored (sectors.go). The pass is left out where there are so many readings that no one
// vehicle can matter.

// MostCohortedPerSecond is how many readings a pane may have for each of its seconds, and still get cohorts. In a fuller pane, a
// vehicle that reports 100 times a second is under a fifth of the readings, which is too little to make a jam.
const MostCohortedPerSecond = 512

func needsCohorts(p sketch.Pane, seconds int) bool {
	return p.Count() > 0 && p.Count() <= MostCohortedPerSecond*uint64(max(seconds, 1))
}

// A cohortCounter counts the cohorts of readings, for one query at a time.
type cohortCounter struct {
	selection area.Selection
	numbered  frame.Share // has ordinals for speeds, so that the selection tells which readings it takes
	cohorts   reading.Cohorts
}

// add counts the cohorts of those of a share's readings [first, end) that lie in a clip and pass a filter, its least speed included.
// The readings may be in any order.
func (c *cohortCounter) add(clip area.Clip, s *frame.Share, first, end int, f *reading.Filter, course *area.Course, bend *area.Bend) {
	for ; first < end && len(s.Attributes) > 0; first += len(area.Ordinals) {
		n := min(end-first, len(area.Ordinals))
		speeds, attributes := s.Speeds[first:][:n], s.Attributes[first:][:n]
		c.numbered = rowsOf(s, first, first+n)
		c.numbered.Speeds = area.Ordinals[:n]
		c.selection.AddMatching(clip, &c.numbered, 0, n, f, course, bend)
		taken, _ := c.selection.SelectAll()
		for _, ordinal := range taken {
			if speed := speeds[ordinal-1]; speed >= f.MinSpeed {
				c.cohorts.Note(attributes[ordinal-1].Cohort(), speed)
			}
		}
	}
}

// addWhole is add for readings that are all in the area. Unless the filter reads attributes, they need no positions.
func (c *cohortCounter) addWhole(s *frame.Share, first, end int, f *reading.Filter) {
	if f.ReadsAttributes() {
		c.add(area.Everywhere, s, first, end, f, nil, nil)
		return
	}
	for i := first; i < min(end, len(s.Attributes)); i++ {
		if s.Speeds[i] >= f.MinSpeed {
			c.cohorts.Note(s.Attributes[i].Cohort(), s.Speeds[i])
		}
	}
}

// finish adds to a pane the collector's counts of unjudged readings and, if asked, its cohorts. A pane keeps those in its prefix.
func (c *Collector) finish(p sketch.Pane, withCohorts bool) sketch.Pane {
	if !withCohorts {
		return p.With(c.unjudged.take(), nil)
	}
	p = p.With(c.unjudged.take(), &c.cohorts.cohorts)
	c.cohorts.cohorts = reading.Cohorts{}
	return p
}

// An added is a share that a Collector has been given, kept until it is known whether the pane needs cohorts.
type added struct {
	share  *frame.Share
	clip   area.Clip
	whole  bool
	filter reading.Filter
	course *area.Course
	bend   *area.Bend
}

// finishAdded is finish for a pane whose shares were given through the collector's exported methods. seconds is how many seconds they cover.
func (c *Collector) finishAdded(p sketch.Pane, seconds int) sketch.Pane {
	needed := needsCohorts(p, seconds)
	for i := 0; needed && i < len(c.added); i++ {
		if a := &c.added[i]; a.whole {
			c.cohorts.addWhole(a.share, 0, len(a.share.Speeds), &a.filter)
		} else {
			c.cohorts.add(a.clip, a.share, 0, len(a.share.Speeds), &a.filter, a.course, a.bend)
		}
	}
	clear(c.added)
	c.added = c.added[:0]
	return c.finish(p, needed)
}

// finish is Collector.finish for a query's pane of the call's shares.
func (c *call) finish(g *Collector, q *Query, p sketch.Pane) sketch.Pane {
	if !needsCohorts(p, c.seconds) {
		return g.finish(p, false)
	}
	for _, number := range q.tiles {
		for i := c.tileShares[number].first; i < c.tileShares[number].last; i++ {
			g.cohorts.addWhole(&c.shares[i], 0, len(c.shares[i].Speeds), &q.Filter)
		}
	}
	if c.readsSectors(q) {
		g.cohorts.cohorts.Add((*reading.Cohorts)(g.sectors.byCohort[1:]))
		return g.finish(p, true)
	}
	for _, b := range q.border {
		shares := c.tileShares[b.tile]
		if shares.first == shares.last {
			continue
		}
		clip, bend, _ := q.clipOf(b)
		for i := shares.first; i < shares.last; i++ {
			g.cohorts.add(clip, &c.shares[i], 0, len(c.shares[i].Speeds), &q.Filter, q.course, bend)
		}
	}
	return g.finish(p, true)
}

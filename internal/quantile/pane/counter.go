package pane

import (
	"sync"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Counter counts the readings of a Pile by speed, for one query at a time. It holds scratch memory, so counters are pooled.
type Counter struct {
	sketch.Counts
	Builder *sketch.Builder // for callers that want to make a pane from the counts

	clipped  area.Selection
	unjudged unjudgedCounter
	cohorts  cohortCounter

	// Scratch memory for CountAlone.
	list     []Slice
	rest     Young
	restEnds []uint32 // where each patch's readings end in rest
	pile     Pile
}

var counters = sync.Pool{New: func() any { return &Counter{Builder: sketch.NewBuilder()} }}

// GetCounter takes a counter from the pool.
func GetCounter() *Counter { return counters.Get().(*Counter) }

// Release returns the counter to the pool.
func (c *Counter) Release() { counters.Put(c) }

// ReadsAttributes reports whether the query looks at headings or classes, so that a pile must be loaded with them.
func (q *Query) ReadsAttributes() bool { return q.course != nil || q.Filter.ReadsAttributes() }

// Count sets the counts to the query's readings in a pile, and returns their totals. If the time
// box, which may be nil, has expired, the counts are incomplete and must be discarded.
func (c *Counter) Count(p *Pile, q *Query, box *timebox.Box) sketch.Totals {
	c.Reset(p.fastest)
	return c.finish(p, q, box)
}

// CountAlone is Count for a query that shares no pile with other queries. appendSlices supplies the readings of each patch of the query's
// outline. Readings in cells wholly inside the area are counted in place, and only the border cells' readings are copied into a pile.
func (c *Counter) CountAlone(t *Tiling, q *Query, outline *Outline, appendSlices func([]Slice, Patch) []Slice, box *timebox.Box) sketch.Totals {
	c.Reset(0)
	c.loadAlone(t, outline, appendSlices, false, q.ReadsAttributes())
	return c.finish(&c.pile, q, box)
}

// Cohorts returns the cohorts of the query's readings in a pile, which must have been loaded with attributes. The counts do not change.
func (c *Counter) Cohorts(p *Pile, q *Query, box *timebox.Box) reading.Cohorts {
	counter := &c.cohorts
	counter.selection.Box, counter.cohorts = box, reading.Cohorts{}
	for _, tile := range q.tiles {
		first, end := p.rangeOf(tile)
		counter.addWhole(&p.Share, first, end, &q.Filter)
	}
	p.borderRanges(q, func(first, end int, clip area.Clip, bend *area.Bend) {
		counter.add(clip, &p.Share, first, end, &q.Filter, q.course, bend)
	})
	return counter.cohorts
}

// CohortsAlone is to Cohorts as CountAlone is to Count, but it empties the counts.
func (c *Counter) CohortsAlone(t *Tiling, q *Query, outline *Outline, appendSlices func([]Slice, Patch) []Slice, box *timebox.Box) reading.Cohorts {
	c.Reset(0)
	c.loadAlone(t, outline, appendSlices, true, true)
	return c.Cohorts(&c.pile, q, box)
}

// loadAlone loads an outline's readings into the counter's own pile. Unless all is set,
// the inner cells' readings are counted at once and left out of the pile.
func (c *Counter) loadAlone(t *Tiling, outline *Outline, appendSlices func([]Slice, Patch) []Slice, all, attributes bool) {
	rest, ends := &c.rest, c.restEnds[:0]
	*rest = Young{readings: rest.readings[:0], tiles: rest.tiles[:0], tags: rest.tags[:0]}
	for i, patch := range outline.Patches {
		c.list = appendSlices(c.list[:0], patch)
		if all {
			c.sift(outline.uses[i].clipped())
		} else {
			c.sift(&outline.uses[i])
		}
		clear(c.list)
		ends = append(ends, uint32(len(rest.tiles)))
	}
	if len(rest.tags) > 0 {
		rest.tags = append(rest.tags, make([]reading.Tag, len(rest.tiles)-len(rest.tags))...)
	}
	c.restEnds = ends
	c.AllowUpTo(rest.fastest)
	i := 0
	c.pile.Load(t, outline.Patches, func(list []Slice, _ Patch) []Slice {
		first := uint32(0)
		if i > 0 {
			first = ends[i-1]
		}
		i++
		if first == ends[i-1] {
			return list
		}
		return append(list, Slice{rest, first, ends[i-1]})
	}, attributes, 1)
}

// sift counts the readings of c.list that lie in a patch's inner cells, and moves those of its border cells to c.rest.
func (c *Counter) sift(use *patchUse) {
	rest, all := &c.rest, 0
	for _, s := range c.list {
		prefetch.Line(&s.young.readings[s.first])
		prefetch.Line(&s.young.tiles[s.first])
		all, rest.fastest = all+int(s.end-s.first), max(rest.fastest, s.young.fastest)
	}
	if all == 0 {
		return
	}
	c.AllowUpTo(rest.fastest)
	counts := c.BySpeed()
	const mask = reading.Speed(len(counts) - 1)
	if use.allInner {
		for _, s := range c.list {
			for _, r := range s.young.readings[s.first:s.end] {
				counts[r.speed&mask]++
			}
		}
		return
	}
	n := len(rest.tiles)
	readings, tiles := extended(rest.readings, all), extended(rest.tiles, all)
	for _, s := range c.list {
		from := s.young.tiles[s.first:s.end]
		for i, at := 0, n; i < len(from) && len(s.young.tags) > 0; i++ {
			if use.byTile[from[i]%patchTiles] == clippedCell {
				rest.tags = withTag(rest.tags, at+1, at, s.young.tags[int(s.first)+i])
				at++
			}
		}
		for i, r := range s.young.readings[s.first:s.end] {
			how := use.byTile[from[i]%patchTiles]
			counts[r.speed&mask] += uint32(how & innerCell)
			readings[n], tiles[n] = r, from[i]
			n += int(how / clippedCell)
		}
	}
	rest.readings, rest.tiles = readings[:n], tiles[:n]
}

// finish adds a query's readings of a pile to the counts.
func (c *Counter) finish(p *Pile, q *Query, box *timebox.Box) sketch.Totals {
	c.clipped.Box, c.unjudged.headless.Box, c.unjudged.classless.Box = box, box, box
	add := func(first, end int, clip area.Clip, bend *area.Bend) {
		c.clipped.AddMatching(clip, &p.Share, first, end, &q.Filter, q.course, bend)
		if q.needs != 0 && first < end {
			c.unjudged.addAny(clip, &p.Share, first, end, &q.Filter, q.course, bend)
		}
	}
	for _, tile := range q.tiles {
		if q.Filter.ReadsAttributes() {
			first, end := p.rangeOf(tile)
			add(first, end, area.Everywhere, nil)
		} else {
			p.count(&c.Counts, tile)
		}
	}
	p.borderRanges(q, add)
	moving, stopped := c.clipped.SelectAll()
	c.AddSpeeds(moving)
	c.AddStopped(stopped)
	c.Unjudged = c.unjudged.take()
	return c.Finish(q.Filter.MinSpeed, q.Filter.Weight)
}

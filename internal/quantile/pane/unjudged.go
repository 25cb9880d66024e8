package pane

import (
	"slices"
	"unsafe"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/parallel"
	"github.com/gridline/gridline/internal/quantile/prefetch"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A query with a direction, classes or tags also counts the readings of its area that it leaves out only for what they do not state.
// That takes a second clip of a share, so it is done only for the shares that have any such reading.

// omissions are the fields that some readings do not state, or that a query needs.
type omissions uint8

const (
	noHeading omissions = 1 << iota
	noClass
	noTag

	// Readings that lack either are counted together.
	noClassOrTag = noClass | noTag
)

func neededBy(f *reading.Filter, course *area.Course) (o omissions) {
	if course != nil || f.NeedsHeading() {
		o |= noHeading
	}
	if f.NeedsClass() {
		o |= noClass
	}
	if f.NeedsTag() {
		o |= noTag
	}
	return o
}

// omissionsIn returns which fields any of a share's readings, from first up to end, leaves out. It tests four readings in each word.
func omissionsIn(s *frame.Share, first, end int) (o omissions) {
	if len(s.Tags) == 0 || slices.Contains(s.Tags[first:end], reading.NoTag) {
		o = noTag
	}
	if len(s.Attributes) == 0 {
		return o | noHeading | noClass
	}
	const ones, tops = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000
	const classes = (1<<reading.ClassBits - 1) * ones
	const headingBits = (1<<reading.CohortShift-1)*ones - classes
	// Neither field uses the top bit, so the subtraction sets that bit only in a word with a field of 0.
	var headings, others uint64
	rest := s.Attributes[first:end]
	for ; len(rest) >= 4; rest = rest[4:] {
		four := *(*uint64)(unsafe.Pointer(&rest[0]))
		headings, others = headings|(four&headingBits-ones), others|(four&classes-ones)
	}
	for _, a := range rest {
		headings, others = headings|(uint64(a.Heading())-1), others|(uint64(a.Class())-1)
	}
	if headings&tops != 0 {
		o |= noHeading
	}
	if others&tops != 0 {
		o |= noClass
	}
	return o
}

// An unjudgedCounter counts the readings that a filter cannot judge, for one query at a time.
type unjudgedCounter struct {
	headless, classless area.Selection
	minSpeed            reading.Speed
	counted             reading.Unjudged
}

// add counts those of a share's readings [first, end) that lie in a clip, and that the filter leaves out only because they do not
// state a field. o is the fields that the query needs and that some of the readings may omit.
func (c *unjudgedCounter) add(o omissions, clip area.Clip, s *frame.Share, first, end int, f *reading.Filter, course *area.Course, bend *area.Bend) {
	c.minSpeed = f.MinSpeed
	if o&noHeading != 0 {
		c.headless.AddJudged(clip, s, first, end, f, nil, nil, reading.Passes, true)
	}
	if o&noClassOrTag != 0 {
		c.classless.AddJudged(clip, s, first, end, f, course, bend, reading.Unstated, false)
	}
	if o&noHeading != 0 && o&noClassOrTag != 0 {
		c.classless.AddJudged(clip, s, first, end, f, nil, nil, reading.Unstated, true)
	}
}

// addAny is add for readings whose omissions are not known.
func (c *unjudgedCounter) addAny(clip area.Clip, s *frame.Share, first, end int, f *reading.Filter, course *area.Course, bend *area.Bend) {
	if needed := neededBy(f, course); needed != 0 {
		c.add(needed&omissionsIn(s, first, end), clip, s, first, end, f, course, bend)
	}
}

// take returns the counts of all that was added, and empties the counter.
func (c *unjudgedCounter) take() reading.Unjudged {
	u := c.counted
	c.counted = reading.Unjudged{}
	u.Add(reading.Unjudged{Heading: c.count(&c.headless), Class: c.count(&c.classless)})
	return u
}

func (c *unjudgedCounter) count(s *area.Selection) (n uint64) {
	moving, stopped := s.SelectAll()
	if c.minSpeed == 0 {
		return uint64(len(moving) + stopped)
	}
	for _, speed := range moving {
		if speed >= c.minSpeed {
			n++
		}
	}
	return n
}

// noteOmissions finds which fields each of a call's shares omits, if any query needs to
// know. A sectored copy has its readings without a heading apart already.
func (c *call) noteOmissions(tasks []*Task, bySector bool) {
	var needed omissions
	for _, t := range tasks {
		if !bySector || t.sectored == 0 || t.hasTiles || t.needs != noHeading {
			needed |= t.needs
		}
	}
	c.omitted = extended(c.omitted[:0], len(c.shares))
	clear(c.omitted)
	if needed == 0 {
		return
	}
	parallel.ForChunked(c.workers, len(c.shares), func(_, i int) {
		const ahead = 8
		prefetch.Start(c.shares[min(i+ahead, len(c.shares)-1)].Attributes)
		c.omitted[i] = needed & omissionsIn(&c.shares[i], 0, len(c.shares[i].Speeds))
	})
}

// sumUnjudged makes running totals over the shares for the subjects of the layer, so that a tile takes one subtraction.
func (c *call) sumUnjudged(subjects []subject) {
	c.unjudgedBefore = map[reading.Speed][]reading.Unjudged{}
	var counter unjudgedCounter
	for _, s := range subjects {
		q := s[0].query
		if c.unjudgedBefore[q.Filter.MinSpeed] != nil {
			continue
		}
		before := make([]reading.Unjudged, len(c.shares)+1)
		for i := range c.shares {
			before[i+1] = before[i]
			if o := q.needs & c.omitted[i]; o != 0 {
				share := &c.shares[i]
				counter.add(o, area.Everywhere, share, sketch.Below(share.Speeds, q.Filter.MinSpeed), len(share.Speeds), &q.Filter, nil, nil)
				before[i+1].Add(counter.take())
			}
		}
		c.unjudgedBefore[q.Filter.MinSpeed] = before
	}
}

// collectUnjudgedInner counts the unjudged readings in a query's tiles.
func (c *call) collectUnjudgedInner(g *Collector, q *Query, shared bool) {
	before := c.unjudgedBefore[q.Filter.MinSpeed]
	for _, number := range q.tiles {
		shares := c.tileShares[number]
		if shared {
			g.unjudged.counted.Add(before[shares.last].Less(before[shares.first]))
		} else {
			c.collectUnjudged(g, q, shares, area.Everywhere, nil)
		}
	}
}

func (c *call) collectUnjudged(g *Collector, q *Query, shares interval, clip area.Clip, bend *area.Bend) {
	for i := shares.first; i < shares.last; i++ {
		if o := q.needs & c.omitted[i]; o != 0 {
			g.unjudged.add(o, clip, &c.shares[i], 0, len(c.shares[i].Speeds), &q.Filter, q.course, bend)
		}
	}
}

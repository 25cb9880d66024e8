package pane

import (
	"slices"
	"sync"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/area"
	"github.com/gridline/gridline/internal/quantile/sketch"
)

// A tally of a few queries counts readings as they lie in a file of the archive: column by column, and without sorting them. Sorting
// each cell by speed (addSorted) pays only when many queries share its cost.

func (h *surveyedHome) fewQueries() bool { return len(h.queries) <= 8 }

// TakesColumns reports whether a home's blocks may have Columns.
func (t *Tally[B]) TakesColumns(home city.StationID) bool { return t.survey.homes[home].fewQueries() }

// Needs returns which columns must be decoded of some readings of an extent, given their reach, which is the cells, box and headings
// that they lie within. It returns no field if none of the readings can count. The readings' file must have no other seconds, and only
// ages that the city accepts.
func (t *Tally[B]) Needs(e past.Extent, r past.Reach) (needs past.Fields) {
	for _, i := range t.survey.homes[e.Home].queries {
		q := t.survey.queries[i]
		some, all := q.Cover.Bounds().Overlaps(r.Box), false
		if some && r.First == r.Last {
			_, some, all = q.within(r, &t.clip)
		}
		if !some {
			continue
		}
		needs |= past.Speeds | past.Cohorts
		if !q.takesAll(all) {
			needs |= past.Places
		}
		if q.needs&noHeading != 0 {
			needs |= past.Headings
		}
		if q.Filter.Classes != 0 {
			needs |= past.Classes
		}
		if q.Filter.NeedsTag() {
			needs |= past.Tags
		}
	}
	if needs != 0 && !t.inOneBin(e) {
		needs |= past.Times
	}
	return needs
}

// within is Cover.Within for the reach of one cell, and also goes by its sectors.
func (q *Query) within(r past.Reach, buffer *area.Clip) (_ area.Clip, some, all bool) {
	if !q.Cover.Touches(r.First) || q.sectorsIn(r.First)&r.Sectors == 0 {
		return area.Clip{}, false, false
	}
	return q.Cover.Within(r.First, r.Box, buffer)
}

// sectorsIn returns the sectors of heading that matter in a cell which the query touches: where a reading may count, or cannot be judged.
func (q *Query) sectorsIn(cell grid.Cell) reading.Sectors {
	const headless = 1
	if q.course != nil {
		return headless | q.course.In(cell).Maybe.Sectors()
	}
	return headless | q.Filter.Headings.Sectors()
}

// takesAll reports whether the query needs nothing but the speeds of some readings. inside says that they all lie in its area.
func (q *Query) takesAll(inside bool) bool {
	return inside && q.course == nil && !q.Filter.ReadsAttributes()
}

func (t *Tally[B]) inOneBin(e past.Extent) bool {
	if e != t.checked {
		t.goTo(past.HourOf(e.From))
		t.checked, t.oneBin = e, t.allInOneBin(e)
	}
	return t.oneBin
}

func (t *Tally[B]) allInOneBin(e past.Extent) bool {
	first := t.binAt(uint16(e.From-t.hour), 0)
	for from := e.From; from < e.To; from = t.SameUntil(from) {
		to := min(e.To, t.SameUntil(from))
		for second := t.survey.times.OldestTaken(from); second < to; second++ {
			if second >= from && t.binAt(uint16(second-t.hour), 0) != first {
				return false
			}
			arrival := max(from, second+1)
			if arrival < to && t.survey.times.Takes(second, arrival) && t.binAt(uint16(arrival-t.hour), uint16(arrival-second)) != first {
				return false
			}
		}
	}
	return true
}

// A sieve keeps the speeds that count until there are enough to be worth a pane.
type sieve struct {
	columns   past.Columns
	runs      []binRun
	selection area.Selection
	unjudged  unjudgedCounter
	cohorts   cohortCounter
	kept      map[sumKey]*keptSpeeds
	spare     []*keptSpeeds
	size      int
}

// A binRun is neighbouring readings of one bin.
type binRun struct {
	first, end int
	bin        int32
}

type keptSpeeds struct {
	speeds     []reading.Speed
	stopped    int // stopped readings, which are not in speeds
	unjudged   reading.Unjudged
	cohorts    reading.Cohorts
	closeCalls uint64
}

var sieves = sync.Pool{New: func() any { return &sieve{kept: map[sumKey]*keptSpeeds{}} }}

func (t *Tally[B]) addUnsorted(b *past.Block, home *surveyedHome) {
	s := sieves.Get().(*sieve)
	defer sieves.Put(s)
	for _, c := range b.Cells {
		if _, needed := slices.BinarySearch(home.cells, c.Cell); needed {
			s.columns.SetRows(t.survey.grid, c)
			t.sift(s, b.Extent, &s.columns)
		}
	}
	if b.Columns != nil {
		b.Columns(func(c *past.Columns) { t.sift(s, b.Extent, c) })
	}
	t.empty(s)
}

// sift keeps in the sieve, by query and bin, the speeds of those readings in some columns that count.
func (t *Tally[B]) sift(s *sieve, e past.Extent, c *past.Columns) {
	const mostKept = 256 << 10
	s.runs = s.runs[:0]
	for _, i := range t.survey.homes[e.Home].queries {
		q := t.survey.queries[i]
		clip, some, all := q.within(c.Reach, &t.clip)
		if !some {
			continue
		} else if len(s.runs) == 0 {
			s.runs = t.appendRuns(s.runs, e, c)
		}
		var bend *area.Bend
		if q.course != nil {
			bend = q.course.In(c.Cell)
		}
		for _, run := range s.runs {
			speeds, stopped := c.Speeds[run.first:run.end], 0
			if q.takesAll(all) {
				s.cohorts.addWhole(&c.Share, run.first, run.end, &q.Filter)
			} else {
				s.cohorts.add(clip, &c.Share, run.first, run.end, &q.Filter, q.course, bend)
				s.selection.AddMatching(clip, &c.Share, run.first, run.end, &q.Filter, q.course, bend)
				speeds, stopped = s.selection.SelectAll()
				s.unjudged.addAny(clip, &c.Share, run.first, run.end, &q.Filter, q.course, bend)
			}
			s.keep(sumKey{int32(i), run.bin}, speeds, stopped, s.unjudged.take())
		}
		if s.size >= mostKept {
			t.empty(s)
		}
	}
}

// appendRuns appends the runs of readings that lie in an extent and in a selected bin.
func (t *Tally[B]) appendRuns(runs []binRun, e past.Extent, c *past.Columns) []binRun {
	if len(c.Arrival) == 0 {
		if bin := t.binAt(uint16(e.From-t.hour), 0); bin != unselected {
			runs = append(runs, binRun{0, len(c.Speeds), bin})
		}
		return runs
	}
	from, to, ages := uint16(e.From-t.hour), uint16(e.To-t.hour), c.Age[:len(c.Arrival)]
	for first, end := 0, 0; first < len(ages); first = end {
		arrival := c.Arrival[first]
		end++
		if arrival < from || arrival >= to {
			continue
		}
		bin := t.binAt(arrival, ages[first])
		end += t.knownRun(bin, c.Arrival[end:], ages[end:], from, to, t.spanAt(arrival))
		if n := len(runs); n > 0 && runs[n-1].end == first && runs[n-1].bin == bin {
			runs[n-1].end = end
		} else if bin != unselected {
			runs = append(runs, binRun{first, end, bin})
		}
	}
	return runs
}

func (s *sieve) at(key sumKey) *keptSpeeds {
	k := s.kept[key]
	if k == nil {
		k = new(keptSpeeds)
		if len(s.spare) > 0 {
			k, s.spare = s.spare[len(s.spare)-1], s.spare[:len(s.spare)-1]
		}
		s.kept[key] = k
	}
	return k
}

func (s *sieve) keep(key sumKey, speeds []reading.Speed, stopped int, unjudged reading.Unjudged) {
	k := s.at(key)
	k.speeds, k.stopped, s.size = append(k.speeds, speeds...), k.stopped+stopped, s.size+len(speeds)
	k.unjudged.Add(unjudged)
	k.cohorts.Add(&s.cohorts.cohorts)
	s.cohorts.cohorts = reading.Cohorts{}
}

// empty moves what a sieve has kept into the sums.
func (t *Tally[B]) empty(s *sieve) {
	const mostSpare = 16
	g := GetCollector()
	defer g.Release()
	for key, k := range s.kept {
		q := t.survey.queries[key.query]
		if least := q.Filter.MinSpeed; least > 0 {
			k.speeds, k.stopped = slices.DeleteFunc(k.speeds, func(s reading.Speed) bool { return s < least }), 0
		}
		g.builder.AddUnsorted(k.speeds)
		g.builder.AddStopped(k.stopped)
		if p := g.round(q.Epsilon, q.Filter.Weight).With(k.unjudged, &k.cohorts); p.Size() > 0 {
			t.sum(int(key.query), key.bin).Add(Sum{Panes: []sketch.Pane{p}, CloseCalls: k.closeCalls})
		}
		*k = (keptSpeeds{speeds: k.speeds[:0]})
		if len(s.spare) < mostSpare {
			s.spare = append(s.spare, k)
		}
	}
	clear(s.kept)
	s.size = 0
}

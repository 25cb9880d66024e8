package arrivals

import (
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/quantile/sketch"
	"github.com/gridline/gridline/internal/quantile/timebox"
)

// A Region names the young readings that were taken in the seconds [From, To) and arrived in [ArrivedFrom, ArrivedTo). It is a range
// of time, and not of place. It may be empty.
type Region struct {
	From, To               reading.Second
	ArrivedFrom, ArrivedTo reading.Second
	Source                 Source
}

// A Source says which version of a second of arrival is read.
type Source uint8

const (
	Final        Source = iota
	Guess               // what the speculative frames had
	WrongGuesses        // the same, in only the patches where it was wrong
	Corrections         // the final readings of those patches
)

// Clipped returns the region in a canonical form, without the seconds in which it can have no young reading. Queries that need the
// same readings then have equal regions, and can share a pile.
func (r Region) Clipped() Region {
	r.From, r.To = max(r.From, r.ArrivedFrom-pane.SettleAge), min(r.To, r.ArrivedTo-1)
	r.ArrivedFrom, r.ArrivedTo = max(r.ArrivedFrom, r.From+1), min(r.ArrivedTo, r.To+pane.SettleAge)
	if r.From >= r.To || r.ArrivedFrom >= r.ArrivedTo {
		return Region{}
	}
	return r
}

// AppendSlices appends the readings of a region in a patch. The store must hold its seconds of arrival.
func (s *Store) AppendSlices(list []pane.Slice, r Region, in pane.Patch) []pane.Slice {
	for arrival := r.ArrivedFrom; arrival < r.ArrivedTo; arrival++ {
		a := s.seconds[arrival-s.first]
		if !a.mayHave(r, arrival) {
			continue
		}
		final, young := a.version(r.Source, in)
		if b := a.block; b != nil && final {
			last := arrival // The block's later seconds are in it too, since the oldest are dropped first.
			if r.Source == Final {
				last = min(b.last(), r.ArrivedTo-1)
			}
			list = b.young[in].AppendSlices(list, b.last()-r.To+1, b.last()-r.From, int(arrival-b.first), int(last-b.first)+1)
			arrival = last
			continue
		}
		for _, y := range young {
			list = y.AppendSlices(list, arrival-r.To+1, arrival-r.From, 0, 1)
		}
	}
	return list
}

// mayHave reports whether the second may have readings of a region's seconds.
func (a *second) mayHave(r Region, arrival reading.Second) bool {
	return a.oldest > 0 && arrival-a.oldest < r.To && arrival-a.youngest >= r.From
}

// narrowed leaves out the first and the last seconds of arrival that have nothing of a region, in any patch.
func (s *Store) narrowed(r Region) Region {
	for r.ArrivedFrom < r.ArrivedTo && !s.at(r.ArrivedFrom).mayHave(r, r.ArrivedFrom) {
		r.ArrivedFrom++
	}
	for r.ArrivedFrom < r.ArrivedTo && !s.at(r.ArrivedTo-1).mayHave(r, r.ArrivedTo-1) {
		r.ArrivedTo--
	}
	return r.Clipped()
}

// version returns a source's readings in a patch, and whether they are the final readings. Once a
// block has been made, it holds the final readings in the patch's place.
func (a *second) version(source Source, in pane.Patch) (final bool, _ []*pane.Young) {
	switch p := &a.patches[in]; {
	case source == Final, source == Corrections && p.guess.isWrong():
		return true, p.young
	case source == Guess && p.guess != nil, source == WrongGuesses && p.guess.isWrong():
		return false, p.guess.young
	}
	return false, nil
}

// slicesOf returns a function that appends the readings of some disjoint regions in a patch.
func (s *Store) slicesOf(regions []Region) func([]pane.Slice, pane.Patch) []pane.Slice {
	return func(list []pane.Slice, in pane.Patch) []pane.Slice {
		for _, r := range regions {
			list = s.AppendSlices(list, r, in)
		}
		return list
	}
}

// Load loads a pile with the readings of some disjoint regions in some patches.
func (s *Store) Load(p *pane.Pile, patches []pane.Patch, attributes bool, workers int, regions ...Region) {
	p.Load(s.Tiling, patches, s.slicesOf(regions), attributes, workers)
}

// CountAlone sets a counter to one query's readings of some disjoint regions.
func (s *Store) CountAlone(c *pane.Counter, q *pane.Query, outline *pane.Outline, box *timebox.Box, regions ...Region) sketch.Totals {
	return c.CountAlone(s.Tiling, q, outline, s.slicesOf(regions), box)
}

// Cohorts returns the cohorts of one query's readings in some disjoint regions.
func (s *Store) Cohorts(q *pane.Query, outline *pane.Outline, box *timebox.Box, regions ...Region) reading.Cohorts {
	c := pane.GetCounter()
	defer c.Release()
	return c.CohortsAlone(s.Tiling, q, outline, s.slicesOf(regions), box)
}

// Count returns the totals of one query's readings in a region.
func (s *Store) Count(q *pane.Query, outline *pane.Outline, r Region) sketch.Totals {
	r = s.narrowed(r)
	if r == (Region{}) {
		return sketch.Totals{}
	}
	c := pane.GetCounter()
	defer c.Release()
	return s.CountAlone(c, q, outline, nil, r)
}

// HasAny reports whether Count would find any reading. It is quick if there are many.
func (s *Store) HasAny(q *pane.Query, outline *pane.Outline, r Region) bool {
	const few = 2 // seconds of arrival
	r = s.narrowed(r)
	first, rest := r, r
	first.ArrivedTo = min(r.ArrivedFrom+few, r.ArrivedTo)
	rest.ArrivedFrom = first.ArrivedTo
	return s.hasAny(q, outline, first) || s.hasAny(q, outline, rest)
}

func (s *Store) hasAny(q *pane.Query, outline *pane.Outline, r Region) bool {
	if r.ArrivedFrom >= r.ArrivedTo {
		return false
	}
	list, empty, n := make([]pane.Slice, 0, pane.SettleAge), true, len(outline.Patches)
	for j := range n {
		i := (j + n/2) % n // The middle ones are the likeliest to lie within the area.
		list = s.AppendSlices(list[:0], r, outline.Patches[i])
		if q.Filter.MinSpeed == 0 && outline.HasInner(i, list) {
			return true
		}
		empty = empty && len(list) == 0
	}
	return !empty && s.Count(q, outline, r).Count > 0
}

// Old returns a function that lists the old readings that arrived in a range of seconds, in some patches. Any goroutine may call the
// function, even after the store has changed.
func (s *Store) Old(from, to reading.Second, patches []pane.Patch) func() []pane.Delayed {
	byArrival := make([][]*pane.Old, to-from)
	for i := range byArrival {
		a := s.at(from + reading.Second(i))
		for j := 0; j < len(patches) && a.patches != nil; j++ {
			byArrival[i] = append(byArrival[i], a.patches[patches[j]].old...)
		}
	}
	return func() (all []pane.Delayed) {
		for i, some := range byArrival {
			for _, old := range some {
				all = append(all, pane.Delayed{Arrival: from + reading.Second(i), Shares: old.Shares()})
			}
		}
		return all
	}
}

package repeats

import (
	"iter"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/reading"
)

// Seconds is a set of seconds that mostly follow each other. The zero value is empty.
type Seconds struct{ runs []secondRun } // in order, and with gaps between them

type secondRun struct{ from, through reading.Second }

// search returns the place of the first run that reaches a second.
func (s *Seconds) search(at reading.Second) int {
	return sort.Search(len(s.runs), func(i int) bool { return s.runs[i].through >= at })
}

// Add puts a second in the set.
func (s *Seconds) Add(at reading.Second) {
	joined, first := secondRun{at, at}, s.search(at-1)
	end := first
	for ; end < len(s.runs) && s.runs[end].from <= at+1; end++ {
		joined = secondRun{min(joined.from, s.runs[end].from), max(joined.through, s.runs[end].through)}
	}
	s.runs = slices.Replace(s.runs, first, end, joined)
}

// Remove takes a second out of the set.
func (s *Seconds) Remove(at reading.Second) {
	if i := s.search(at); s.Covers(at, at) {
		rest := slices.DeleteFunc([]secondRun{{s.runs[i].from, at - 1}, {at + 1, s.runs[i].through}}, func(r secondRun) bool { return r.from > r.through })
		s.runs = slices.Replace(s.runs, i, i+1, rest...)
	}
}

// Covers reports whether the set has all the seconds from from to through inclusive.
func (s *Seconds) Covers(from, through reading.Second) bool {
	i := s.search(through)
	return i < len(s.runs) && s.runs[i].from <= from
}

// Missing yields the seconds from from to through that the set lacks, newest first. The set may change meanwhile.
func (s *Seconds) Missing(from, through reading.Second) iter.Seq[reading.Second] {
	return func(yield func(reading.Second) bool) {
		for at := through; at >= from; at-- {
			if i := s.search(at); i < len(s.runs) && s.runs[i].from <= at {
				at = s.runs[i].from
			} else if !yield(at) {
				return
			}
		}
	}
}

// Forget drops the seconds before one.
func (s *Seconds) Forget(before reading.Second) {
	s.runs = s.runs[s.search(before):]
	if len(s.runs) > 0 {
		s.runs[0].from = max(s.runs[0].from, before)
	}
}

// Has reports whether the set has a second.
func (s *Seconds) Has(at reading.Second) bool { return s.Covers(at, at) }

// Through returns the last second up to which the set has every second from from on, or from-1 if it lacks from.
func (s *Seconds) Through(from reading.Second) reading.Second {
	if i := s.search(from); i < len(s.runs) && s.runs[i].from <= from {
		return s.runs[i].through
	}
	return from - 1
}

// All yields its seconds, newest first. The set may change meanwhile.
func (s *Seconds) All(yield func(reading.Second) bool) {
	for _, r := range slices.Backward(slices.Clone(s.runs)) {
		for at := r.through; at >= r.from; at-- {
			if !yield(at) {
				return
			}
		}
	}
}

// Clone returns a copy.
func (s *Seconds) Clone() Seconds { return Seconds{slices.Clone(s.runs)} }

// Package timeline records what is missing from each second of a query, run-length encoded.
//
// A window may be an hour long, and is asked every second whether it is complete. Its seconds are nearly always alike:
// all complete, or all missing the same station since it went silent. So they are kept as runs of equal seconds, and
// the cost of an operation grows with the number of runs.
package timeline

import (
	"iter"
	"slices"
	"sort"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/prefetch"
)

// Missing is the part of an area whose data for one second has not arrived. The zero value means that the second is
// complete.
type Missing struct {
	Weight   float64          // how much of the area, in cells
	Stations []city.StationID // the groups that should have sent it, in order
}

// None reports whether nothing is missing.
func (m Missing) None() bool { return len(m.Stations) == 0 }

func (m Missing) equal(other Missing) bool {
	return m.Weight == other.Weight && slices.Equal(m.Stations, other.Stations)
}

// A Run is the seconds from From up to, but not including, To.
type Run struct {
	From, To reading.Second
	Missing  Missing
	Unknown  bool // nothing is known of them
}

// Complete reports whether the run's seconds are known to be complete.
func (r Run) Complete() bool { return !r.Unknown && r.Missing.None() }

// A Timeline's seconds are unknown until they are set. Its methods take half-open ranges [from, to).
type Timeline struct {
	runs []Run // in order, none unknown, and no two adjacent ones equal
}

// Set records that the same is missing from every second of a range.
func (t *Timeline) Set(from, to reading.Second, missing Missing) {
	if from >= to {
		return
	}
	if n := len(t.runs); n > 0 && t.runs[n-1].To == from && t.runs[n-1].Missing.equal(missing) {
		t.runs[n-1].To = to
		return
	}
	t.Clear(from, to)
	i := t.find(from)
	t.runs = slices.Insert(t.runs, i, Run{From: from, To: to, Missing: missing})
	t.join(i + 1)
	t.join(i)
}

// Clear makes a range unknown.
func (t *Timeline) Clear(from, to reading.Second) {
	first := t.find(from)
	end := first
	for end < len(t.runs) && t.runs[end].From < to {
		end++
	}
	if first == end || from >= to {
		return
	}
	kept := make([]Run, 0, 2)
	if r := t.runs[first]; r.From < from {
		kept = append(kept, Run{From: r.From, To: from, Missing: r.Missing})
	}
	if r := t.runs[end-1]; r.To > to {
		kept = append(kept, Run{From: to, To: r.To, Missing: r.Missing})
	}
	t.runs = slices.Replace(t.runs, first, end, kept...)
}

// Forget makes everything before a second unknown.
func (t *Timeline) Forget(before reading.Second) {
	for len(t.runs) > 0 && t.runs[0].To <= before {
		t.runs = t.runs[1:]
	}
	if len(t.runs) > 0 {
		t.runs[0].From = max(t.runs[0].From, before)
	}
}

// Complete reports whether every second of a range is known to be complete.
func (t *Timeline) Complete(from, to reading.Second) bool {
	i := t.find(from)
	return i < len(t.runs) && t.runs[i].From <= from && to <= t.runs[i].To && t.runs[i].Missing.None()
}

// At returns the run of a single second.
func (t *Timeline) At(s reading.Second) Run {
	if i := t.find(s); i < len(t.runs) && t.runs[i].From <= s {
		return Run{From: s, To: s + 1, Missing: t.runs[i].Missing}
	}
	return Run{From: s, To: s + 1, Unknown: true}
}

// Runs yields the runs that make up a range, unknown ones too, oldest first.
func (t *Timeline) Runs(from, to reading.Second) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for at, i := from, t.find(from); at < to; {
			r := Run{From: at, To: to, Unknown: true}
			switch {
			case i == len(t.runs):
			case t.runs[i].From > at:
				r.To = min(to, t.runs[i].From)
			default:
				r = Run{From: at, To: min(to, t.runs[i].To), Missing: t.runs[i].Missing}
				i++
			}
			if !yield(r) {
				return
			}
			at = r.To
		}
	}
}

// Newest returns the newest run that is not unknown.
func (t *Timeline) Newest() (Run, bool) {
	if len(t.runs) == 0 {
		return Run{}, false
	}
	return t.runs[len(t.runs)-1], true
}

// Seconds counts the seconds that are not unknown.
func (t *Timeline) Seconds() (n int) {
	for _, r := range t.runs {
		n += int(r.To - r.From)
	}
	return n
}

// Prefetch asks for the first run, which is usually the only one.
func (t *Timeline) Prefetch() {
	if len(t.runs) > 0 {
		prefetch.Line(&t.runs[0])
	}
}

// find returns the index of the first run that ends after s.
func (t *Timeline) find(s reading.Second) int {
	return sort.Search(len(t.runs), func(i int) bool { return t.runs[i].To > s })
}

// join makes one run of run i and the one before it, if they are adjacent and equal.
func (t *Timeline) join(i int) {
	if i > 0 && i < len(t.runs) && t.runs[i-1].To == t.runs[i].From && t.runs[i-1].Missing.equal(t.runs[i].Missing) {
		t.runs[i-1].To = t.runs[i].To
		t.runs = slices.Delete(t.runs, i, i+1)
	}
}

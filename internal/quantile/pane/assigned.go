package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Assignment says which query a reading counts for, where that is decided by matching the reading to a road and not by an area.
type Assignment struct {
	Query     int32 // its index in the survey, or negative for none
	CloseCall bool  // another segment fits the reading nearly as well. It counts all the same, and also in Sum.CloseCalls.
}

// AddAssigned counts a block as Add does, but the caller says which query each reading counts for: assign must append one Assignment
// for each reading of the share that it is given. The queries' areas then only say which cells they depend on. The queries must not
// filter by heading, and the block must have no Columns.
func (t *Tally[B]) AddAssigned(b *past.Block, assign func([]Assignment, *frame.Share) []Assignment) {
	home := t.survey.homes[b.Home]
	if home == nil {
		return
	}
	// The block's notes do not depend on the assignments, so Add counts them, from a copy without the readings.
	t.Add(&past.Block{Extent: b.Extent, Notes: b.Notes})
	// A sieve is pooled scratch memory that collects the speeds by query and bin. At the end, t.empty makes panes of them and adds those to
	// the tally's sums.
	s := sieves.Get().(*sieve)
	defer sieves.Put(s)
	var assigned []Assignment
	for _, cell := range b.Cells {
		if _, needed := slices.BinarySearch(home.cells, cell.Cell); !needed {
			continue
		}
		s.columns.SetRows(t.survey.grid, cell)
		assigned, s.runs = assign(assigned[:0], &s.columns.Share), t.appendRuns(s.runs[:0], b.Extent, &s.columns)
		for _, run := range s.runs {
			for i, a := range assigned[run.first:run.end] {
				if a.Query >= 0 {
					t.keepAssigned(s, a, run.bin, run.first+i)
				}
			}
		}
	}
	t.empty(s)
}

// keepAssigned adds reading i of the sieve's columns to its query's bin, if it passes the query's filter.
func (t *Tally[B]) keepAssigned(s *sieve, a Assignment, bin int32, i int) {
	f, speed, attributes := &t.survey.queries[a.Query].Filter, s.columns.Speeds[i], s.columns.AttributesAt(i)
	verdict := f.Judge(attributes.Class(), s.columns.TagAt(i))
	if speed < f.MinSpeed || verdict == reading.RuledOut {
		return
	}
	k := s.at(sumKey{a.Query, bin})
	if verdict == reading.Unstated {
		k.unjudged.Class++
		return
	}
	k.speeds = append(k.speeds, speed)
	k.cohorts.Note(attributes.Cohort(), speed)
	if a.CloseCall {
		k.closeCalls++
	}
}

package pane

import (
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Assignment says in which query's place a reading lies, as the match to a road does.
type Assignment struct {
	Query     int32 // its index in the survey, or negative for none
	CloseCall bool
}

// AddAssigned is Add for queries whose areas only say which cells they depend on. Assign appends an assignment for each of some readings.
// The queries must not filter by heading, and the block must have no Columns.
func (t *Tally[B]) AddAssigned(b *past.Block, assign func([]Assignment, *frame.Share) []Assignment) {
	home := t.survey.homes[b.Home]
	if home == nil {
		return
	}
	t.Add(&past.Block{Extent: b.Extent, Notes: b.Notes})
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

// keepAssigned judges one reading of the sieve's columns.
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

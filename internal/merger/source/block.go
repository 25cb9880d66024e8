package source

import (
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// block copies what a job has taken. It goes grace by grace, so that each cell's rows are mostly in order of time.
func (j *job) block() *past.Block {
	b := &past.Block{Extent: j.Extent, Later: j.later}
	var counts map[grid.Cell]int
	b.To, counts = j.countRows()
	rows := make(map[grid.Cell]*past.Rows, len(counts))
	b.Cells = make([]past.Cell, len(counts))
	for i, cell := range slices.Sorted(maps.Keys(counts)) {
		b.Cells[i] = past.Cell{Cell: cell, Rows: make(past.Rows, 0, counts[cell])}
		rows[cell] = &b.Cells[i].Rows
	}
	var notes past.Notebook
	for _, needs := range j.graces {
		for _, n := range needs[:b.To-b.From] {
			if n == nil {
				continue
			}
			n.describe(&notes)
			for s := range n.shares {
				*rows[s.Cell] = n.appendRows(*rows[s.Cell], s)
			}
		}
	}
	b.Notes = notes.Notes
	return b
}

// countRows returns where the block ends, and how many rows each cell has until then.
func (j *job) countRows() (end reading.Second, counts map[grid.Cell]int) {
	counts, total := map[grid.Cell]int{}, 0
	for end = j.From; end < j.To && (j.MaxRows == 0 || total < j.MaxRows); end++ {
		for _, needs := range j.graces {
			for s := range needs[end-j.From].shares {
				counts[s.Cell] += len(s.Speeds)
				total += len(s.Speeds)
			}
		}
	}
	return end, counts
}

// shares yields those that were taken, if they have readings. The need may be nil.
func (n *need) shares(yield func(*frame.Share) bool) {
	for i := 0; n != nil && i < len(n.taken); i++ {
		for _, s := range n.taken[i].shares {
			if len(s.Speeds) > 0 && !yield(s) {
				return
			}
		}
	}
}

func (n *need) appendRows(rows past.Rows, s *frame.Share) past.Rows {
	due, delay := uint16(n.due%past.Hour), uint16(n.delay)
	first := len(rows)
	rows = rows[:first+len(s.Speeds)] // countRows has made room
	for i, speed := range s.Speeds {
		r := &rows[first+i]
		r.X, r.Y, r.Speed, r.Attributes, r.Due, r.Delay = s.X[i], s.Y[i], speed, s.AttributesAt(i), due, delay
	}
	if b := n.job.Bounds; b != nil {
		rows = rows[:first+len(b.Keep(rows[first:], n.job.grid.Bounds(s.Cell).Min))]
	}
	return rows
}

// describe notes all that was not normal. Of what was observed, later frames say only how much was shed, and which sources were silent.
func (n *need) describe(notes *past.Notebook) {
	note := func(f past.Fact) {
		if f.Delay = n.delay; n.delay == 0 || f.Kind == past.Missing || f.Kind == past.Lent || f.Kind == past.Unobserved || f.Kind == past.FeederSilent {
			notes.Add(n.due, f)
		}
	}
	for _, id := range n.silent {
		if id == n.job.Home {
			note(past.Fact{Kind: past.Silent, Cell: past.AllCells})
		} else {
			note(past.Fact{Kind: past.FeederSilent, Cell: past.AllCells, Group: id})
		}
	}
	for gap := range n.coverage.Gaps {
		note(past.Fact{Kind: past.Missing, Cell: gap.Cell, Part: gap.Slots.Fraction(), Group: gap.To})
	}
	for _, t := range n.taken {
		for _, s := range t.shares {
			if t.group != n.job.Home {
				note(past.Fact{Kind: past.Lent, Cell: s.Cell, Part: s.Slots.Fraction(), Group: t.group})
			}
			if missed := t.observation.MissedIn(n.delay); missed > 0 {
				note(past.Fact{Kind: past.Unobserved, Cell: s.Cell, Part: missed * s.Slots.Fraction()})
			}
			for _, r := range t.observation.RefusedIn(s.Cell) {
				note(past.Fact{Kind: past.Refused, Cell: s.Cell, Class: r.Class, Readings: r.Readings, Saved: r.Saved})
			}
		}
	}
}

package source

import (
	"iter"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// block copies what a job has taken. Each cell's rows are in order of arrival.
func (j *job) block() *past.Block {
	b := &past.Block{Extent: j.Extent, Later: j.city.Schedule.Later()}
	var counts map[past.Key]int
	b.To, counts = j.countRows()
	rows := make(map[past.Key]*past.Rows, len(counts))
	b.Cells = make([]past.Cell, len(counts))
	for i, key := range slices.SortedFunc(maps.Keys(counts), past.Key.Compare) {
		b.Cells[i] = key.With(make(past.Rows, 0, counts[key]))
		rows[key] = &b.Cells[i].Rows
	}
	var notes past.Notebook
	for _, n := range j.needs {
		if n.arrival >= b.To {
			break
		}
		n.describe(&notes)
		for s := range n.shares {
			for key, run := range n.runsOf(s) {
				*rows[key] = n.appendRows(*rows[key], s, run[0], run[1])
			}
		}
	}
	b.Notes = notes.Notes
	return b
}

// countRows returns where the block ends, and how many rows each cell has until then.
func (j *job) countRows() (end reading.Second, counts map[past.Key]int) {
	counts, total := map[past.Key]int{}, 0
	for _, n := range j.needs {
		if j.MaxRows > 0 && total >= j.MaxRows {
			return n.arrival, counts
		}
		for s := range n.shares {
			for key, run := range n.runsOf(s) {
				counts[key] += run[1] - run[0]
			}
			total += len(s.Speeds)
		}
	}
	return j.To, counts
}

// runsOf yields where each run of a share's readings with one key starts and ends.
func (n *need) runsOf(s *frame.Share) iter.Seq2[past.Key, [2]int] {
	return func(yield func(past.Key, [2]int) bool) {
		for start, end := 0, 0; start < len(s.Speeds); start = end {
			key := past.Key{Cell: s.Cell, Tag: s.TagAt(start), MayRepeat: n.mayRepeat(s, start)}
			if len(s.Tags) == 0 && len(n.job.givenUp) == 0 {
				end = len(s.Speeds)
			}
			for end < len(s.Speeds) && s.TagAt(end) == key.Tag && n.mayRepeat(s, end) == key.MayRepeat {
				end++
			}
			if !yield(key, [2]int{start, end}) {
				return
			}
		}
	}
}

// mayRepeat reports whether reading i of a share may be a second copy. It may if its own second is among those of an epoch that was
// given up, and it arrived afterwards: the group could not check it against the lost frames, which a merger may have archived before
// they were lost.
func (n *need) mayRepeat(s *frame.Share, i int) bool {
	for _, span := range n.job.givenUp {
		if i < len(s.Ages) && n.arrival > span.Through {
			if own := n.arrival - reading.Second(s.Ages[i]); span.From <= own && own <= span.Through {
				return true
			}
		}
	}
	return false
}

// shares yields the shares that were taken, skipping shares without readings.
func (n *need) shares(yield func(*frame.Share) bool) {
	for _, t := range n.taken {
		for _, s := range t.shares {
			if len(s.Speeds) > 0 && !yield(s) {
				return
			}
		}
	}
	for _, s := range n.delayed {
		if !yield(s) {
			return
		}
	}
}

func (n *need) appendRows(rows past.Rows, s *frame.Share, start, end int) past.Rows {
	arrival := uint16(n.arrival % past.Hour)
	first := len(rows)
	rows = rows[:first+end-start] // countRows has made room
	for i := start; i < end; i++ {
		r := &rows[first+i-start]
		r.X, r.Y, r.Speed, r.Attributes, r.Arrival, r.Age = s.X[i], s.Y[i], s.Speeds[i], s.AttributesAt(i), arrival, 0
	}
	for i := start; i < min(end, len(s.Ages)); i++ {
		rows[first+i-start].Age = s.Ages[i]
	}
	if b := n.job.Bounds; b != nil {
		rows = rows[:first+len(b.Keep(rows[first:], n.job.city.Grid.Bounds(s.Cell).Min))]
	}
	return rows
}

// describe adds a note for everything unusual about this second of arrival: slots that are missing, lent or unobserved, refusals, and
// silent feeders.
func (n *need) describe(notes *past.Notebook) {
	note := func(f past.Fact) { notes.Add(n.arrival, f) }
	if n.home != nil {
		n.describeHome(note)
	}
	n.describeGaps(note)
	for _, t := range n.taken {
		borrowed, missed := !t.frame.IsHomeOf(n.job.Home), t.frame.Missed()
		for _, s := range t.shares {
			if borrowed {
				note(past.Fact{Kind: past.Lent, Cell: s.Cell, Part: s.Slots.Fraction(), Group: t.frame.Group})
			}
			if missed > 0 {
				note(past.Fact{Kind: past.Unobserved, Cell: s.Cell, Part: missed * s.Slots.Fraction()})
			}
			for _, r := range t.frame.RefusedIn(s.Cell) {
				note(past.Fact{Kind: past.Refused, Cell: s.Cell, Class: r.Class, Readings: r.Readings, Saved: r.Saved})
			}
		}
	}
}

// describeHome notes what the home's frame says about all cells.
func (n *need) describeHome(note func(past.Fact)) {
	noteSilent := func(f past.Fact) {
		for _, id := range n.home.SilentIn(n.job.Home) {
			f.Kind, f.Group = past.FeederSilent, id
			if id == n.job.Home {
				f.Kind, f.Group = past.Silent, 0
			}
			note(f)
		}
	}
	noteSilent(past.Fact{Cell: past.AllCells})
	if n.home.Group != n.job.Home {
		saved := past.Fact{Kind: past.Lent, Cell: past.AllCells, Part: 1, Group: n.home.Group}
		note(saved)
		n.noteDelayed(note, saved)
	}
	for _, shed := range n.home.ShedDelayed {
		age := reading.Second(shed.Age)
		ofAges := past.Fact{Cell: past.AllCells, Age: age}
		if shed.Younger {
			ofAges.Age, ofAges.MaxAge = 1, age
		}
		if shed.Silent {
			noteSilent(ofAges)
		}
		if shed.Share > 0 {
			ofAges.Kind, ofAges.Part = past.Unobserved, shed.Share.Fraction()
			note(ofAges)
		}
		for _, r := range shed.Refused {
			if int(r.Cell) < n.job.city.Grid.Cells() && n.job.city.Shard(r.Cell) == n.job.Home {
				note(past.Fact{Kind: past.Refused, Cell: r.Cell, Age: age, Class: r.Class, Readings: r.Readings})
			}
		}
	}
}

// describeGaps notes the slots that are missing. A cell that lacks its home's frame also lacks its delayed readings.
func (n *need) describeGaps(note func(past.Fact)) {
	for gap := range n.coverage.Gaps {
		if n.home == nil && len(n.taken) == 0 && n.job.Cells == nil { // All cells are alike.
			note(past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 1, Group: gap.To})
			break
		}
		note(past.Fact{Kind: past.Missing, Cell: gap.Cell, Part: gap.Slots.Fraction(), Group: gap.To})
		if n.home != nil && n.coverage.MayBeHome(gap.To, gap.Cell) {
			n.noteDelayed(note, past.Fact{Kind: past.Missing, Cell: gap.Cell, Part: 1, Group: gap.To})
		}
	}
	if n.home == nil {
		for gap := range n.coverage.Gaps {
			n.noteDelayed(note, past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 1, Group: gap.To})
			break
		}
	}
}

func (n *need) noteDelayed(note func(past.Fact), f past.Fact) {
	if delayed, taken := f.OfDelayed(&n.job.city.Schedule, n.arrival); taken {
		if f.Kind == past.Missing {
			delayed.MaxAge = min(delayed.MaxAge, n.arrival-n.oldestMissing)
		}
		note(delayed)
	}
}

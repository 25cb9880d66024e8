package ask

import (
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// earlierFiles are the blocks without rows that were read of one home, from before the cluster began.
//
// An earlier cluster's second is whole only with all of its later graces. Those of its last seconds were never archived, since they were not due when it ended.
// The schedule of this cluster cannot tell that, so it goes by the graces that each file lists.
type earlierFiles []past.Block

func (files *earlierFiles) note(b *past.Block, first reading.Second) {
	if len(b.Cells) == 0 && b.From < first {
		*files = append(*files, past.Block{Extent: past.Extent{Home: b.Home, From: b.From, To: min(b.To, first)}, Notes: b.Notes, Later: b.Later})
	}
}

// lacking returns a block that says which seconds of an extent lack a later grace.
func (files earlierFiles) lacking(own past.Extent, whole importedSeconds) *past.Block {
	var notes past.Notebook
	for _, f := range files {
		for _, g := range f.Later {
			from, to := max(own.From, f.From, g.From), min(own.To, f.To)
			for i, has := range files.have(g, g.Due(from), g.Due(to)) {
				if !has && !whole.has(from+reading.Second(i)) {
					notes.Add(from+reading.Second(i), past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 1 / float64(1+len(f.Later)), Group: own.Home})
				}
			}
		}
	}
	return &past.Block{Extent: own, Notes: notes.Notes}
}

// have reports, for each due second of a span, whether a file with a grace was read, and not found damaged afterwards.
func (files earlierFiles) have(g schedule.Grace, from, to reading.Second) []bool {
	has := make([]bool, max(0, to-from))
	mark := func(first, end reading.Second, value bool) {
		for due := max(first, from); due < min(end, to); due++ {
			has[due-from] = value
		}
	}
	for _, f := range files {
		if slices.Contains(f.Later, g) {
			mark(f.From, f.To, true)
			continue
		}
		for _, n := range f.Notes {
			if n.Kind == past.Missing {
				mark(n.From, n.To, false)
			}
		}
	}
	return has
}

package ask

import (
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
)

// earlierFiles records which of an earlier cluster's files a scan has read for one home: their extents, notes and late_s, without
// readings.
//
// A second is complete only with all the later seconds in which its delayed readings could arrive. For an earlier cluster's last
// seconds, some of those came after that cluster's end, and are in no file. This cluster's own late_s cannot tell which, so lacking
// goes by the late_s that each file states.
type earlierFiles []past.Block

func (files *earlierFiles) note(b *past.Block, first reading.Second) {
	if len(b.Cells) == 0 && b.From < first {
		*files = append(*files, past.Block{Extent: past.Extent{Home: b.Home, From: b.From, To: min(b.To, first)}, Notes: b.Notes, Later: b.Later})
	}
}

// lacking returns a block that says which seconds of an extent may lack delayed readings.
func (files earlierFiles) lacking(own past.Extent, whole importedSeconds) *past.Block {
	var archived []past.Extent // with their delayed readings, and not found damaged afterwards
	for _, f := range files {
		if len(f.Later) > 0 {
			archived = append(archived, f.Extent)
			continue
		}
		for _, n := range f.Notes {
			if n.Kind == past.Missing {
				archived = past.Without(archived, []past.Extent{{From: n.From, To: n.To}})
			}
		}
	}
	holes := past.Without([]past.Extent{{From: own.From, To: own.To + schedule.MaxDelay}}, archived)
	var notes past.Notebook
	for _, f := range files {
		for second := max(own.From, f.From); second < min(own.To, f.To) && len(f.Later) > 0; second++ {
			last := second + f.LateOf(second)
			lacks := last > second && slices.ContainsFunc(holes, func(hole past.Extent) bool { return hole.From <= last && second+1 < hole.To })
			if lacks && !whole.has(second) {
				notes.Add(second, past.Fact{Kind: past.Missing, Cell: past.AllCells, Part: 0.5, Group: own.Home})
			}
		}
	}
	return &past.Block{Extent: own, Notes: notes.Notes}
}

package past

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// A mask hides the readings that arrived at its group in its seconds, however late they were, and no others. Masks can be undone,
// so they are applied when blocks are counted, and never stored in them.

// Masked returns notes that call Missing what the masks of some groups hide of the block. The block must have all the notes of its
// extent, since they say which groups saved what. times is the city's schedule.
func (b *Block) Masked(times schedule.Schedule, masks map[city.GroupID]view.Masks) (hidden []Note) {
	namesake := []Extent{b.Extent} // the seconds in which the group that is named after the home had it
	for _, n := range b.Notes {
		if n.Kind != Lent {
			continue
		}
		if n.Cell == AllCells {
			namesake = Without(namesake, []Extent{{From: n.From, To: n.To}})
		}
		n.Kind = Missing
		for _, span := range masks[n.Group].Spans {
			if from, to := max(n.From, span.From), min(n.To, span.Through+1); from < to {
				hidden = append(hidden, Note{from, to, n.Fact})
			}
		}
	}
	for _, e := range namesake {
		hidden = append(hidden, b.missingIn(e, times, masks[b.Home].Spans)...)
	}
	return hidden
}

// MaskedAtAnyGroup is Masked for seconds whose group is not known, which hide all that arrived in them.
func (b *Block) MaskedAtAnyGroup(times schedule.Schedule, spans []view.SecondRange) []Note {
	return b.missingIn(b.Extent, times, spans)
}

func (b *Block) missingIn(e Extent, times schedule.Schedule, spans []view.SecondRange) (notes []Note) {
	if len(spans) > 0 && len(b.Later) > 0 && !slices.Equal(b.Later, times.Later()) { // Its maker may be an earlier cluster.
		times = schedule.Schedule{}
		for _, raise := range b.Later {
			times = times.Raised(raise.Delay, raise.From)
		}
	}
	for _, span := range spans {
		notes = append(notes, Throughout(Extent{e.Home, max(e.From, span.From), min(e.To, span.Through+1)}, times, Missing)...)
	}
	return notes
}

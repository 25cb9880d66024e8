package coordinator

import (
	"cmp"
	"slices"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
)

// tendArchive commits the archive's settings from the leader's city file, and how far the mergers have written it.
func (l *leader) tendArchive(now node.Now, b *state.Batch) {
	cluster, c := *cmp.Or(b.Cluster, &l.state.View.Cluster), l.config.City
	was := cluster.Archive
	is := view.Archive{Days: c.ArchiveDays, MinCount: uint64(c.ArchiveMinCount), Before: was.Before}
	millis, known := l.catalog.StationTime(now)
	times := cmp.Or(l.state.View.City, c).Schedule // The file lacks the graces that were added.
	switch retained, piece := times.Retained(reading.SecondOf(millis)), c.ArchivePiece(); {
	case !is.On():
		is.MinCount = 0
	case was.On():
		is.Before = max(is.Before, l.layouts.archived())
	case !l.state.Bootstrapped() || known && retained <= cluster.First:
		is.Before = max(is.Before, cluster.First)
	case known: // It begins with what the stations still have.
		is.Before = max(is.Before, (retained+piece-1)/piece*piece)
	default:
		return
	}
	if is != was {
		cluster.Archive = is
		b.Cluster = &cluster
	}
}

// archived returns the due second before which every territory of some layout has been archived by one of its mergers.
func (lm *layoutManager) archived() (before reading.Second) {
	for id, layout := range lm.View.Layouts {
		var territories []reading.Second
		for _, t := range layout.Territories {
			var furthest reading.Second
			for _, name := range t.Mergers {
				furthest = max(furthest, lm.archivedBy[name][id])
			}
			territories = append(territories, furthest)
		}
		if len(territories) > 0 {
			before = max(before, slices.Min(territories))
		}
	}
	return before
}

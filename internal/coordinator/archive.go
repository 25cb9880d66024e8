package coordinator

import (
	"cmp"
	"fmt"

	"github.com/gridline/gridline/internal/coordinator/nodes"
	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// tendArchive commits the archive's settings, and the second before which the mergers have written it. Stations hold their frames
// from that second on.
func (l *leader) tendArchive(now node.Now, b *state.Batch) {
	cluster, c := *cmp.Or(b.Cluster, &l.state.View.Cluster), l.config.City
	was := cluster.Archive
	is := l.archiveSettings(now, was)
	millis, known := l.catalog.StationTime(now)
	times := cmp.Or(l.state.View.City, c).Schedule // The view's schedule is preferred, since the city file lacks any raise of late_s.
	switch retained, piece := times.Retained(reading.SecondOf(millis)), c.ArchivePiece(); {
	case !is.On():
		// Mergers leave an expired bin to the archive, and report it as written.
		if passed := min(max(cluster.Recorded, cluster.HistoryLead.Before), times.Retained(l.clock.Second(now))); was.On() && was.Before+piece <= passed {
			l.auditGivingUp(now, was.Before, passed, "the archive was turned off before it had their readings", nil)
		}
	case was.On():
		archived, _ := l.layouts.written(func(p *wire.Written) reading.Second { return p.Archived })
		is.Before = max(is.Before, archived)
	case !l.state.Bootstrapped() || known && retained <= cluster.First:
		is.Before = max(is.Before, cluster.First)
	case known: // An archive that is turned on later begins with the first whole piece that the stations still have.
		is.Before = max(is.Before, (retained+piece-1)/piece*piece)
	default:
		return
	}
	if is.On() && !was.On() {
		cluster.ArchivedFrom = is.Before
	}
	if is != was {
		cluster.Archive = is
		b.Cluster = &cluster
	}
}

// archiveSettings returns the highest archive_days and archive_min_count in any coordinator's city file. So one out-of-date file
// can neither delete days of the archive nor lower its privacy floor. A coordinator that is away counts as asking for the
// settings in force, since it may be the one that did.
func (l *leader) archiveSettings(now node.Now, was view.Archive) view.Archive {
	is := *archiveOf(l.config.City)
	for _, m := range l.registry.ByName {
		if m.Role == view.Coordinator && (m.Listed || m.Alive(now)) {
			asked := cmp.Or(l.archiveAskedBy(now, m), &was)
			is.Days, is.MinCount = max(is.Days, asked.Days), max(is.MinCount, asked.MinCount)
		}
	}
	is.Before = was.Before
	return is
}

func archiveOf(c *city.City) *view.Archive {
	if c.ArchiveDays == 0 {
		return &view.Archive{}
	}
	return &view.Archive{Days: c.ArchiveDays, MinCount: uint64(c.ArchiveMinCount)}
}

// archiveAskedBy returns the archive's settings in a coordinator's city file, or nil if that coordinator is away.
func (l *leader) archiveAskedBy(now node.Now, m *nodes.Member) *view.Archive {
	if m.Name == l.config.Self.Name {
		return archiveOf(l.config.City)
	} else if m.Alive(now) {
		return m.Archive
	}
	return nil
}

// archiveDifference returns a warning if a coordinator's archive settings differ from the settings in force, and otherwise "".
func (l *leader) archiveDifference(now node.Now, m *nodes.Member) string {
	asked, is := l.archiveAskedBy(now, m), l.state.View.Cluster.Archive
	if asked == nil || !l.state.Bootstrapped() || asked.Days == is.Days && asked.MinCount == is.MinCount {
		return ""
	}
	return fmt.Sprintf("Its city file has archive_days %d and archive_min_count %d, but %d and %d are in force. They are lowered only once all coordinators are up and agree.",
		asked.Days, asked.MinCount, is.Days, is.MinCount)
}

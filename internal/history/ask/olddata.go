package ask

import (
	"context"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

// readWithForeign is read, and also says what is missing because an older cluster had it.
func (s *Source) readWithForeign(ctx context.Context, l *archive.Listing, want archive.Want, bounds past.Bounds, add func(*past.Block)) error {
	add(s.onlyInBins(want.Extent))
	foreign, err := format8.Overlap(ctx, l, s.Archive.Cluster, want)
	if err != nil {
		return err
	} else if foreign != nil {
		add(foreign)
		s = new(*s)
		s.Cluster.UnknownPast = true // That cluster's files may have expired.
	}
	return s.read(ctx, l, want, bounds, add)
}

package format8

import (
	"context"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/past"
)

// OverlapFolder has a file of notes for each home and hour in which a cluster of 0.9.0 ran beside another cluster whose archive it copied.
// They name each cell and second in which only the other cluster had readings. The archive's own files call such seconds empty.
//
// The files are read where they are. Moving their notes would mean rewriting the archive's files under their own names.
const OverlapFolder = "_overlap"

// Overlap returns a block without readings, whose notes say in which cells and seconds of want only another cluster had readings. Spans
// that were imported into the archive are left out. It returns nil if no other cluster is known to have run in that hour.
func Overlap(ctx context.Context, l *archive.Listing, cluster string, want archive.Want) (*past.Block, error) {
	top, day := path.Join(cluster, OverlapFolder), dayFolder(want.From)
	days, err := l.Entries(ctx, top)
	if err != nil || !slices.ContainsFunc(days, func(e store.Entry) bool { return e.Name == day }) {
		return nil, err
	}
	notes, found, err := l.NotesIn(ctx, path.Join(top, day, want.Home.Name()), want)
	if err != nil || !found {
		return nil, err
	}
	whole, err := l.Imported(ctx, want.Home, want.From, want.To) // which includes the other cluster's readings that were copied
	lacking, rest := &past.Block{Extent: want.Extent}, past.Without([]past.Extent{want.Extent}, whole)
	for _, n := range notes {
		for _, e := range past.Common(rest, []past.Extent{{From: n.From, To: n.To}}) {
			lacking.Notes = append(lacking.Notes, past.Note{From: e.From, To: e.To, Fact: n.Fact})
		}
	}
	return lacking, err
}

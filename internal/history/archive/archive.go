// Package archive keeps sealed readings for months in the store of history, as Parquet files, and reads them back by place and time.
//
// A file holds one past.Block: all readings of one station's cells that arrived in some seconds, with notes on what is missing of them.
// Mergers write files, gateways read and compact them, and they agree on nothing else, because of three rules:
//
//   - A file's name is its extent and its rank, and files of one rank have the same readings. So it does not matter who writes one, how often, or how late.
//   - A reader takes each second of each home from the best file that has it, in an order that goes by names alone. A second that no file has is missing.
//   - A file is removed only after better ones have all of its seconds. So nobody removes the best, whatever others do meanwhile.
//
// Small files wait in one folder until their hour is over, and are then merged into the folder of their day.
// The files of the days never overlap, so any program that reads them all counts each reading once, if it leaves out the rows that are marked may_repeat.
// docs/reference/formats.md describes the layout.
//
// The package uses these words:
//
//   - An extent is a home and a range of seconds of arrival.
//   - A piece is one of the small files that mergers write. A file of a day is staged while it overlaps a file that it is to replace,
//     and then published under a name that other programs read (files.go).
//   - A file's rank says whose readings count where files differ: an import's over the cluster's, and a whole file's over one that
//     lacks frames.
//   - To settle an hour is to merge its pieces into published files that do not overlap (settle.go).
//   - A note says what a file lacks, or what else was unusual in some of its seconds.
package archive

import (
	"context"
	"log/slog"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
)

// An Archive is the readings of one cluster. It is safe for concurrent use.
type Archive struct {
	Store   store.Store
	Cluster string
	City    *city.City
	Log     *slog.Logger
}

// Folder is the archive's folder within the cluster's. Programs that read the bins beside it pass over a name like this.
const Folder = store.ArchiveFolder

// Write adds a piece: a block of all of a home's cells, up to the next multiple of the city's ArchivePiece. A block that lacks frames
// gets a lower rank, so that it counts only where no other file has its seconds. The stations may have dropped those frames just
// because another merger had written the piece whole.
func (a *Archive) Write(ctx context.Context, b *past.Block) error {
	r := recorded
	if !b.Complete() {
		r = lacking
	}
	return a.write(ctx, a.fileOf(b.Extent, r, piece), b)
}

func (a *Archive) write(ctx context.Context, f file, b *past.Block) error {
	e := newEncoder(a.City, b.Extent, layoutOf(b.Cells))
	for _, c := range b.Cells {
		e.add(c)
	}
	data, err := e.finish(b.Notes, b.Later)
	if err != nil {
		return err
	}
	return a.Store.Write(ctx, f.path, data)
}

// WriteUnlessThere is Write for a block that lacks frames. It does nothing if any file has some of the block's seconds, since that
// file may lack less.
func (a *Archive) WriteUnlessThere(ctx context.Context, b *past.Block) error {
	l, err := a.List(ctx)
	if err != nil {
		return err
	}
	if files, err := l.filesOf(ctx, b.Extent); err != nil || len(files) > 0 {
		return err
	}
	return a.Write(ctx, b)
}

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

// Write adds a piece: a block of all of a home's cells, up to the next multiple of the city's ArchivePiece. A piece that lacks frames counts only
// where no other file has its seconds. The stations may have dropped the frames just because another merger had written the piece.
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

// WriteUnlessThere is Write, but does nothing if any file has some of the block's seconds, since that may lack less.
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

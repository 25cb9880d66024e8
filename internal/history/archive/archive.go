// Package archive keeps sealed readings for months in the store of history, as Parquet files, and reads them back by place and time.
//
// A file holds one past.Block: all readings of one station's cells that were due in some seconds, with notes on what is missing of them.
// Mergers write files, gateways read and compact them, and they agree on nothing else, because of three rules:
//
//   - A file's name is its extent, and everyone divides time alike. So a file that is written twice is still one file.
//   - A reader takes each second of each home from one file, and a second that no file has is missing.
//   - A small file is removed only after a larger one has all of it.
//
// Small files wait in one folder until their hour is over, and are then merged into the folder of their day.
// The files of the days never overlap, so any program that reads them all counts each reading once. docs/archive.md describes the layout.
package archive

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// An Archive is the readings of one cluster. It is safe for concurrent use.
type Archive struct {
	Store   store.Store
	Cluster string
	City    *city.City
	Log     *slog.Logger
}

// Folder is the archive's folder within the cluster's. Programs that read the bins beside it pass over a name like this.
const Folder = "_archive"

const (
	day        = 24 * past.Hour
	dayLayout  = "day=2006-01-02"
	nameFormat = "s%d-%d_h%d.parquet"
)

type file struct {
	past.Extent
	path string
	size int64
}

func (a *Archive) recentFolder() string { return path.Join(a.Cluster, Folder, "recent") }

func (a *Archive) dayFolder(home city.StationID, due reading.Second) string {
	return path.Join(a.Cluster, Folder, time.Unix(int64(due), 0).UTC().Format(dayLayout), home.Name())
}

func pathOf(folder string, e past.Extent) string {
	return path.Join(folder, fmt.Sprintf(nameFormat, e.From, e.To, e.Home))
}

// list returns the files of a folder.
func (a *Archive) list(ctx context.Context, folder string) ([]file, error) {
	entries, err := a.Store.List(ctx, folder)
	return filesAmong(folder, entries), err
}

func filesAmong(folder string, entries []store.Entry) (files []file) {
	for _, entry := range entries {
		f := file{path: path.Join(folder, entry.Name), size: entry.Size}
		if _, err := fmt.Sscanf(entry.Name, nameFormat, &f.From, &f.To, &f.Home); err == nil && f.Valid() && f.path == pathOf(folder, f.Extent) {
			files = append(files, f)
		}
	}
	slices.SortFunc(files, inOrder)
	return files
}

// inOrder orders files by home and time, and puts the longer of two that begin together first.
func inOrder(a, b file) int {
	return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.From, b.From), cmp.Compare(b.To, a.To))
}

func overlap(a, b past.Extent) bool { return a.Home == b.Home && a.From < b.To && b.From < a.To }

func within(inner, outer past.Extent) bool {
	return inner.Home == outer.Home && outer.From <= inner.From && inner.To <= outer.To
}

// Write adds a piece: a block of all of a home's cells, up to the next multiple of the city's ArchivePiece.
func (a *Archive) Write(ctx context.Context, b *past.Block) error {
	return a.write(ctx, a.recentFolder(), b)
}

// WriteUnlessThere is Write, but does nothing if any file has some of the block's seconds.
func (a *Archive) WriteUnlessThere(ctx context.Context, b *past.Block) error {
	if files, err := a.filesOf(ctx, b.Extent); err != nil || len(files) > 0 {
		return err
	}
	return a.Write(ctx, b)
}

func (a *Archive) filesOf(ctx context.Context, e past.Extent) ([]file, error) {
	l, err := a.List(ctx)
	if err != nil {
		return nil, err
	}
	return l.filesOf(ctx, e)
}

func (a *Archive) write(ctx context.Context, folder string, b *past.Block) error {
	e := newEncoder(a.City, b.Extent)
	for _, c := range b.Cells {
		e.add(c)
	}
	data, err := e.finish(b.Notes, b.Later)
	if err != nil {
		return err
	}
	return a.Store.Write(ctx, pathOf(folder, b.Extent), data)
}

// Import puts a block in place of all that the archive has of its extent, which must be from before the cluster began.
// Such files are not compacted, so an extent should be a whole hour unless that has millions of readings.
func (a *Archive) Import(ctx context.Context, b *past.Block) error {
	files, err := a.filesOf(ctx, b.Extent)
	if err != nil {
		return err
	}
	folder := a.dayFolder(b.Home, b.From)
	for _, f := range files {
		if f.path == pathOf(folder, b.Extent) {
			continue
		}
		for _, rest := range []past.Extent{{Home: f.Home, From: f.From, To: b.From}, {Home: f.Home, From: b.To, To: f.To}} {
			if !rest.Valid() {
				continue
			}
			if err := a.merge(ctx, rest, []file{f}); err != nil {
				return err
			}
		}
		if err := a.Store.Remove(ctx, f.path); err != nil {
			return err
		}
	}
	return a.write(ctx, folder, b)
}

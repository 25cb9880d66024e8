package history

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go"

	"github.com/gridline/gridline/internal/model/reading"
)

// A reader decodes whole row groups, and the footer of each file that it opens. So both are kept small.
const (
	groupEntries  = 128 << 10
	entriesPerRow = 16 // that cost as much as a row's other columns
	fileGroups    = 32
)

// Write adds bins, in any order. It sorts the slice.
func (h *History) Write(ctx context.Context, bins []Bin) error {
	return (&writer{History: h}).writeAll(ctx, bins)
}

func (w *writer) writeAll(ctx context.Context, bins []Bin) error {
	slices.SortFunc(bins, func(a, b Bin) int {
		return cmp.Or(cmp.Compare(a.Start()/day, b.Start()/day), compareBins(&a, &b))
	})
	for i := range bins {
		if err := w.add(ctx, &bins[i]); err != nil {
			return err
		}
	}
	return w.finish(ctx)
}

const markShift = 48

// A writer makes files of bins that come in order of day and key.
type writer struct {
	*History
	replaced string   // the names of the files that the bins are from
	mark     uint64   // unless 0, it takes the place of each hash's bits from markShift up
	aside    bool     // the bins come from a file that was set aside
	bytes    int      // stored so far
	written  []string // in these files

	parquet         *parquet.GenericWriter[Bin]
	data            bytes.Buffer
	open            *file // nil before its first bin
	entries, groups int
}

func (w *writer) add(ctx context.Context, b *Bin) error {
	start := b.Start()
	if f := w.open; f != nil && (start/day != f.from/day || w.groups >= fileGroups && b.Generation != f.last) {
		if err := w.finish(ctx); err != nil {
			return err
		}
	}
	if w.parquet == nil {
		w.parquet = parquet.NewGenericWriter[Bin](&w.data, parquet.Compression(&parquet.Zstd), parquet.DataPageStatistics(false))
	}
	if w.open == nil {
		w.open = &file{from: start, first: b.Generation}
	}
	f := w.open
	f.from, f.to, f.last = min(f.from, start), max(f.to, start+reading.Second(b.Seconds)), b.Generation
	if _, err := w.parquet.Write([]Bin{*b}); err != nil {
		return err
	}
	w.entries += entriesPerRow + len(b.Speeds)
	if w.entries < groupEntries {
		return nil
	}
	w.entries = 0
	w.groups++
	return w.parquet.Flush()
}

// finish stores the open file, if there is one.
func (w *writer) finish(ctx context.Context) error {
	f := w.open
	if f == nil {
		return nil
	}
	if err := w.parquet.Close(); err != nil {
		return err
	}
	data, err := withChecksums(w.data.Bytes())
	if err != nil {
		return err
	}
	// The hash includes the names of the files that this one replaces. Otherwise it could get the same name as one of them, and be
	// removed with it.
	hash := xxhash.Sum64(data) ^ xxhash.Sum64String(w.replaced)
	if w.mark != 0 {
		hash = w.mark<<markShift | hash%(1<<markShift)
	}
	w.bytes += max(len(data), LeastFileBytes)
	midnight := f.from / day * day
	name := fmt.Sprintf(nameFormat(w.aside), f.from-midnight, f.to-midnight, f.first, f.last, hash)
	w.written = append(w.written, path.Join(w.folderOf(midnight), name))
	err = w.Store.Write(ctx, w.written[len(w.written)-1], data)
	w.data.Reset()
	w.parquet.Reset(&w.data)
	w.open, w.entries, w.groups = nil, 0, 0
	return err
}

package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/unrecorded"
	"github.com/gridline/gridline/internal/model/view"
)

// Holes in history are mended from the archive only after hours. Until then, the queries that were deleted together are kept whole in a file, which is named by the end of their last bin.
const (
	unmendedFolder = "_unmended"
	unmendedName   = "s%d-"
)

// An Unmended is a deleted query, with the end of its last bin.
type Unmended struct {
	*view.Query
	End reading.Second
}

// KeepUnmended stores some queries that are being deleted.
func (h *History) KeepUnmended(ctx context.Context, end reading.Second, queries []*view.Query) error {
	var record []byte
	for _, q := range queries {
		record = append(record, unrecorded.Encode(q)...)
	}
	return h.Store.Write(ctx, path.Join(h.Cluster, unmendedFolder, fmt.Sprintf(unmendedName, end)+rand.Text()), record)
}

type unmendedFile struct {
	name string
	size int64
	end  reading.Second
}

func (h *History) listUnmended(ctx context.Context) (files []unmendedFile, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, unmendedFolder))
	for _, e := range entries {
		f := unmendedFile{name: path.Join(h.Cluster, unmendedFolder, e.Name), size: e.Size}
		if _, malformed := fmt.Sscanf(e.Name, unmendedName, &f.end); malformed == nil {
			files = append(files, f)
		}
	}
	return files, err
}

// DropUnmended removes the files of those that had ended by a second.
func (h *History) DropUnmended(ctx context.Context, mended reading.Second) error {
	files, err := h.listUnmended(ctx)
	for i := 0; err == nil && i < len(files); i++ {
		if files[i].end <= mended {
			err = h.Store.Remove(ctx, files[i].name)
		}
	}
	return err
}

// EachUnmended passes on those that ended after a second, and whose history is kept. Nothing bounds how many those are,
// so it passes on about some bytes' worth at a time, or one file's.
func (h *History) EachUnmended(ctx context.Context, after reading.Second, room int, use func([]Unmended) error) error {
	const unpacked = 8 // about how many times a file's size its queries take
	files, err := h.listUnmended(ctx)
	if files = slices.DeleteFunc(files, func(f unmendedFile) bool { return f.end <= after }); err != nil || len(files) == 0 {
		return err
	}
	kept := map[uint64]bool{}
	_, err = h.ListDeleted(ctx, "", math.MaxInt, func(first, _ uint64) bool { kept[first] = true; return false })
	var queries []Unmended
	for i, bytes := 0, 0; err == nil && i < len(files); i++ {
		record := make([]byte, files[i].size)
		if err = h.Store.ReadAt(ctx, files[i].name, record, 0); errors.Is(err, fs.ErrNotExist) {
			record, err = nil, nil
		} else if err != nil {
			return err
		}
		for _, q := range unrecorded.Decode(record) {
			if kept[q.HistoryKey()] {
				queries = append(queries, Unmended{q, files[i].end})
			}
		}
		if bytes += unpacked * len(record); len(queries) > 0 && (bytes >= room || i == len(files)-1) {
			err, queries, bytes = use(queries), nil, 0
		}
	}
	return err
}

package history

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path"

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

// ListUnmended returns those whose history is kept, and removes the files of those that had ended by a second.
func (h *History) ListUnmended(ctx context.Context, mended reading.Second) (queries []Unmended, _ error) {
	files, err := h.Store.List(ctx, path.Join(h.Cluster, unmendedFolder))
	if err != nil || len(files) == 0 {
		return nil, err
	}
	kept := map[uint64]bool{}
	_, err = h.ListDeleted(ctx, "", math.MaxInt, func(first, _ uint64) bool { kept[first] = true; return false })
	for i := 0; err == nil && i < len(files); i++ {
		var end reading.Second
		name := path.Join(h.Cluster, unmendedFolder, files[i].Name)
		if _, malformed := fmt.Sscanf(files[i].Name, unmendedName, &end); malformed != nil {
			continue
		} else if end <= mended {
			err = h.Store.Remove(ctx, name)
			continue
		}
		record := make([]byte, files[i].Size)
		if err = h.Store.ReadAt(ctx, name, record, 0); errors.Is(err, fs.ErrNotExist) {
			record, err = nil, nil
		}
		for _, q := range unrecorded.Decode(record) {
			if kept[q.FirstKey()] {
				queries = append(queries, Unmended{q, end})
			}
		}
	}
	return queries, err
}

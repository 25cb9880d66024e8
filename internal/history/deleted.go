package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
)

// The coordinators forget a query when it is deleted. What is needed to read its bins is then kept in a file of its own,
// named by a hash of its id and by its first and last generation. pandas ignores a folder whose name begins with an underscore.
const (
	deletedFolder = "_deleted"
	deletedName   = "%016x_g%d-%d.json"
)

// A Deleted is the record of a deleted query.
type Deleted struct {
	api.DeletedQuery
	BBox [4]float64 `json:"bbox"`
}

func (h *History) pathOf(d *Deleted) string {
	return path.Join(h.Cluster, deletedFolder, fmt.Sprintf(deletedName, xxhash.Sum64String(d.ID), d.FirstGeneration, d.Generation))
}

// KeepDeleted stores the record of a deleted query.
func (h *History) KeepDeleted(ctx context.Context, d *Deleted) error {
	text, err := json.Marshal(d)
	if err != nil {
		return err
	}
	return h.Store.Write(ctx, h.pathOf(d), text)
}

// ListDeleted returns the newest records, up to a limit, whose first and last generation are wanted. An empty id means any.
// It leaves out their coordinates, which can be a megabyte each.
func (h *History) ListDeleted(ctx context.Context, id string, limit int, wanted func(first, last uint64) bool) (found []*Deleted, err error) {
	type record struct {
		store.Entry
		hash, first, last uint64
	}
	var records []record
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, deletedFolder))
	for _, e := range entries {
		r := record{Entry: e}
		_, malformed := fmt.Sscanf(e.Name, deletedName, &r.hash, &r.first, &r.last)
		if malformed == nil && (id == "" || r.hash == xxhash.Sum64String(id)) && wanted(r.first, r.last) {
			records = append(records, r)
		}
	}
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(b.last, a.last) })
	for i := 0; err == nil && i < len(records) && len(found) < limit; i++ {
		text, d := make([]byte, records[i].Size), new(Deleted)
		err = h.Store.ReadAt(ctx, path.Join(h.Cluster, deletedFolder, records[i].Name), text, 0)
		if errors.Is(err, fs.ErrNotExist) {
			err = nil
		} else if err == nil && json.Unmarshal(text, d) == nil && (id == "" || d.ID == id) {
			d.Area.Coordinates = []byte("[]")
			found = append(found, d)
		}
	}
	return found, err
}

// Remove removes all the bins of a deleted query. Its record goes last, so a removal that was cut short can be repeated.
func (h *History) Remove(ctx context.Context, d *Deleted) error {
	if err := h.removeBins(ctx, d.FirstGeneration); err != nil {
		return err
	}
	return h.Store.Remove(ctx, h.pathOf(d))
}

// expireDeleted removes the records of the queries whose last bins have expired.
func (h *History) expireDeleted(ctx context.Context, expired time.Time) error {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, deletedFolder))
	for _, e := range entries {
		if e.Modified.Before(expired.Add(-24 * time.Hour)) {
			err = errors.Join(err, h.Store.Remove(ctx, path.Join(h.Cluster, deletedFolder, e.Name)))
		}
	}
	return err
}

package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/api"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// The coordinators forget a query when it is deleted. What is needed to read its bins is then kept in a file of its own,
// named by a hash of its id and by its first and last generation. pandas ignores a folder whose name begins with an underscore.
const (
	deletedFolder = "_deleted"
	deletedName   = "%016x_g%d-%d.json"
)

// A tombstone is a file that says that the bins of a generation are being removed.
const (
	tombstoneFolder = "_removed"
	tombstoneName   = "g%d"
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
//
// Another node may have read those bins already, to write them to a new file. So a tombstone comes first, and whoever rewrites
// files looks for tombstones afterwards. Either it finds this one, or its file is there in time to be found here.
func (h *History) Remove(ctx context.Context, d *Deleted) error {
	if err := h.Store.Write(ctx, path.Join(h.Cluster, tombstoneFolder, fmt.Sprintf(tombstoneName, d.FirstGeneration)), []byte(d.ID)); err != nil {
		return err
	}
	if err := h.purgeAll(ctx, time.UnixMilli(d.DeletedMS)); err != nil {
		return err
	}
	c, err := h.catalog(ctx, everything.from, everything.to)
	if err == nil {
		err = h.removeStaleSums(ctx, c, time.Unix(lastDate, 0))
	}
	if err != nil {
		return err
	}
	return h.Store.Remove(ctx, h.pathOf(d))
}

// Tombstones returns the generations that are being removed, in order. One that stands again, as after the coordinators were restored, is not.
func (h *History) Tombstones(ctx context.Context) (generations []uint64, _ error) {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, tombstoneFolder))
	for _, e := range entries {
		var generation uint64
		if _, malformed := fmt.Sscanf(e.Name, tombstoneName, &generation); malformed == nil && !h.Standing[generation] {
			generations = append(generations, generation)
		}
	}
	slices.Sort(generations)
	return generations, err
}

func (h *History) purgeAll(ctx context.Context, notesBefore time.Time) error {
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := 0; err == nil && i < len(midnights); i++ {
		err = errors.Join(h.purge(ctx, midnights[i]), h.sweepNotes(ctx, midnights[i], notesBefore))
	}
	return err
}

// purge rewrites those files of a day that have bins with a tombstone, until it finds none.
func (h *History) purge(ctx context.Context, midnight reading.Second) error {
	for clean := false; !clean; {
		removed, err := h.Tombstones(ctx)
		if err != nil || len(removed) == 0 {
			return err
		}
		clean = true
		want := selection{to: everything.to, generations: removed, keysOnly: true}
		err = h.eachFile(ctx, midnight, func(f file) error {
			found := false
			if err := h.scan(ctx, f, &want, func(*Bin) { found = true }); err != nil || !found {
				return err
			}
			clean = false
			return h.replace(ctx, []file{f}, want.has)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// PurgeWritten is for whoever has just written bins of deleted queries, by generation. A user may have removed their history meanwhile.
func (h *History) PurgeWritten(ctx context.Context, starts map[uint64][]reading.Second) error {
	removed, err := h.Tombstones(ctx)
	own, midnights := *h, map[reading.Second]bool{}
	own.Standing = map[uint64]bool{}
	for _, generation := range removed {
		own.Standing[generation] = starts[generation] == nil // for all that the caller knows
		for _, start := range starts[generation] {
			midnights[start/day*day] = true
		}
	}
	for midnight := range midnights {
		err = errors.Join(err, own.purge(ctx, midnight))
	}
	return err
}

// expireTombstones removes the tombstones that are an hour old, after a last look for what a node wrote just before it crashed.
func (h *History) expireTombstones(ctx context.Context, settled time.Time) error {
	if end := time.Unix(int64(h.Unrecorded), 0); h.Unrecorded != 0 && end.Before(settled) {
		settled = end
	}
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, tombstoneFolder))
	entries = slices.DeleteFunc(entries, func(e store.Entry) bool { return e.Modified.After(settled.Add(-time.Hour)) })
	if err == nil && len(entries) > 0 {
		err = h.purgeAll(ctx, settled.Add(-longestImport))
	}
	for i := 0; err == nil && i < len(entries); i++ {
		err = h.Store.Remove(ctx, path.Join(h.Cluster, tombstoneFolder, entries[i].Name))
	}
	return err
}

// expireDeleted removes the records of the queries whose last bins have expired. A record's age is only a clock's word, so it stays while there is a bin of it.
func (h *History) expireDeleted(ctx context.Context, expired time.Time) error {
	entries, err := h.Store.List(ctx, path.Join(h.Cluster, deletedFolder))
	old := map[uint64][]string{} // by first generation
	for _, e := range entries {
		var hash, first, last uint64
		_, _ = fmt.Sscanf(e.Name, deletedName, &hash, &first, &last) // an unfinished file has generation 0, and so no bins
		if e.Modified.Before(expired.Add(-24 * time.Hour)) {
			old[first] = append(old[first], e.Name)
		}
	}
	if err != nil || len(old) == 0 {
		return err
	}
	midnights, err := h.days(ctx, everything.from, everything.to)
	for i := 0; err == nil && i < len(midnights) && len(old) > 0; i++ {
		want := selection{to: everything.to, generations: slices.Sorted(maps.Keys(old)), keysOnly: true}
		err = h.eachFile(ctx, midnights[i], func(f file) error {
			return h.scan(ctx, f, &want, func(b *Bin) { delete(old, b.Generation) })
		})
	}
	for _, name := range slices.Concat(slices.Collect(maps.Values(old))...) {
		if err == nil {
			err = h.Store.Remove(ctx, path.Join(h.Cluster, deletedFolder, name))
		}
	}
	return err
}

package history

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/view"
)

// A store that is put back to a backup lacks the records of the queries that were deleted since. So it also has those of the standing
// ones, many to a file. A file never changes, and is removed only after another has all that is still needed of it.
const (
	rosterFolder = "_standing"
	mostInFile   = 10_000
)

// A Roster keeps those files. It is safe for concurrent use.
type Roster struct {
	// RecordOf returns a query's record, as if it were deleted.
	RecordOf func(*view.Query) *Deleted

	read sync.Map // the generations in each file, by its name
}

// generations has each query's latest by its first.
type generations map[uint64]uint64

// list returns the roster's files, and the queries in them.
func (r *Roster) list(ctx context.Context, h *History) ([]store.Entry, generations, error) {
	files, err := h.Store.List(ctx, path.Join(h.Cluster, rosterFolder))
	if err != nil {
		return nil, nil, err
	}
	files = slices.DeleteFunc(files, func(e store.Entry) bool { return strings.HasPrefix(e.Name, store.Unfinished) })
	r.read.Range(func(name, _ any) bool {
		if !slices.ContainsFunc(files, func(e store.Entry) bool { return e.Name == name }) {
			r.read.Delete(name)
		}
		return true
	})
	all := generations{}
	for _, e := range files {
		known, ok := r.read.Load(e.Name)
		if !ok {
			records, err := h.readRoster(ctx, e)
			if err != nil {
				return nil, nil, err
			}
			some := generations{}
			for _, d := range records {
				some[d.FirstGeneration] = d.Generation
			}
			known, _ = r.read.LoadOrStore(e.Name, some)
		}
		for first, last := range known.(generations) {
			all[first] = max(all[first], last)
		}
	}
	return files, all, nil
}

// readRoster returns nothing of a file that is gone or damaged, so its standing queries are enrolled again.
func (h *History) readRoster(ctx context.Context, e store.Entry) (records []Deleted, _ error) {
	text := make([]byte, e.Size)
	err := h.Store.ReadAt(ctx, path.Join(h.Cluster, rosterFolder, e.Name), text, 0)
	if errors.Is(err, fs.ErrNotExist) || err == nil && json.Unmarshal(text, &records) != nil {
		return nil, nil
	}
	return records, err
}

func (r *Roster) write(ctx context.Context, h *History, queries []*view.Query) error {
	for some := range slices.Chunk(queries, mostInFile) {
		var records []*Deleted
		for _, q := range some {
			records = append(records, r.RecordOf(q))
		}
		text, err := json.Marshal(records)
		if err == nil {
			err = h.Store.Write(ctx, path.Join(h.Cluster, rosterFolder, rand.Text()+".json"), text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Enrol adds those of some queries that the roster lacks, or has in an earlier generation.
func (r *Roster) Enrol(ctx context.Context, h *History, queries []*view.Query) error {
	_, enrolled, err := r.list(ctx, h)
	if err != nil {
		return err
	}
	return r.write(ctx, h, slices.DeleteFunc(slices.Clone(queries), func(q *view.Query) bool { return enrolled[q.HistoryKey()] >= q.Key }))
}

// A Census returns all queries that keep history, and the cluster's time. Both must be no older than its call.
type Census func(context.Context) (standing []*view.Query, ms int64, _ error)

// Recover stores the record of each enrolled query that is gone without one, unless its history is being removed.
// With prune, it then leaves only the standing ones in the roster. That must be done before tombstones expire.
func (r *Roster) Recover(ctx context.Context, h *History, census Census, prune bool) error {
	const mostSpareFiles = 32
	files, gone, err := r.list(ctx, h)
	if err != nil || len(files) == 0 {
		return err
	}
	standing, ms, err := census(ctx)
	if err != nil {
		return err
	}
	for _, q := range standing {
		delete(gone, q.HistoryKey())
	}
	if err := h.keepGone(ctx, files, maps.Clone(gone), ms); err != nil || !prune || len(gone) == 0 && len(files) <= mostSpareFiles+len(standing)/mostInFile {
		return err
	}
	err = r.write(ctx, h, standing)
	for i := 0; err == nil && i < len(files); i++ {
		err = h.Store.Remove(ctx, path.Join(h.Cluster, rosterFolder, files[i].Name))
	}
	return err
}

// keepGone looks for tombstones after records, since a removal writes the one before it removes the other.
func (h *History) keepGone(ctx context.Context, files []store.Entry, gone generations, ms int64) error {
	if len(gone) == 0 {
		return nil
	}
	kept, err := h.Store.List(ctx, path.Join(h.Cluster, deletedFolder))
	if err != nil {
		return err
	}
	for _, e := range kept {
		var hash, first, last uint64
		if _, malformed := fmt.Sscanf(e.Name, deletedName, &hash, &first, &last); malformed == nil {
			delete(gone, first)
		}
	}
	removed, err := h.Tombstones(ctx)
	for _, first := range removed {
		delete(gone, first)
	}
	for i := 0; err == nil && i < len(files) && len(gone) > 0; i++ {
		var records []Deleted
		records, err = h.readRoster(ctx, files[i])
		for _, d := range records {
			if last, isGone := gone[d.FirstGeneration]; isGone && last == d.Generation && err == nil {
				delete(gone, d.FirstGeneration)
				d.DeletedMS = ms
				err = h.KeepDeleted(ctx, &d)
			}
		}
	}
	return err
}

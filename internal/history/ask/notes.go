package ask

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/reading"
)

// progress says before which second of arrival work is done: the backfill of a query by its first key, and Mend by 0.
// Notes of it in the store only save work that would do no harm if it were repeated.
type progress map[uint64]reading.Second

// merge takes the further of both progresses for each query, and reports whether p has advanced.
func (p progress) merge(other progress) (moved bool) {
	for key, next := range other {
		if next > p[key] {
			p[key], moved = next, true
		}
	}
	return moved
}

func notesFolder(a *archive.Archive) string { return path.Join(a.Cluster, "_backfills") }

// readNotes passes over a note that is damaged, or is just being replaced.
func readNotes(ctx context.Context, a *archive.Archive) (progress, error) {
	all := progress{}
	entries, err := a.Store.List(ctx, notesFolder(a))
	for _, e := range entries {
		if path.Ext(e.Name) != ".json" || e.Size == 0 {
			continue
		}
		var note progress
		data := make([]byte, e.Size)
		if err := a.Store.ReadAt(ctx, path.Join(notesFolder(a), e.Name), data, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		} else if err == nil && json.Unmarshal(data, &note) == nil {
			all.merge(note)
		}
	}
	return all, err
}

func writeNote(ctx context.Context, a *archive.Archive, name string, note progress) error {
	data, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return a.Store.Write(ctx, path.Join(notesFolder(a), name+".json"), data)
}

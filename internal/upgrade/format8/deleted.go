package format8

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/querypack"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
)

// unrecordedPrefix begins the key of each record in which the coordinators kept deleted queries whose last bins were not stored.
// The end of those bins follows, in hexadecimal.
const unrecordedPrefix = "unrecorded-queries/"

// UnrecordedQueries returns the keys of the first few records with the unrecordedPrefix, and the deleted queries in those records. The
// number is limited so that one commit can replace them.
func UnrecordedQueries(v *view.View) (keys []string, deleted []view.Deleted) {
	for key := range v.Records {
		if strings.HasPrefix(key, unrecordedPrefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	const recordsAtOnce = 128 // of 32 kB, or one query
	keys = keys[:min(len(keys), recordsAtOnce)]
	for _, key := range keys {
		var end reading.Second
		_, _ = fmt.Sscanf(key, unrecordedPrefix+"%x", &end)
		for _, q := range decodeQueries(v.Records[key]) {
			deleted = append(deleted, view.Deleted{Query: q, AtMS: earliestDeletion(v.City.Schedule, end)})
		}
	}
	return keys, deleted
}

// earliestDeletion returns the earliest time of deletion that gives a query its bins up to an end. The store may know the true one.
func earliestDeletion(times schedule.Schedule, end reading.Second) int64 {
	return times.SealTime(end - 1)
}

// decodeQueries reads packed queries, each after its length. It skips a query that is malformed, and stops at a length that is.
func decodeQueries(data []byte) (queries []*view.Query) {
	for {
		size, n := binary.Uvarint(data)
		if n <= 0 || size > uint64(len(data)-n) {
			return queries
		}
		if q, err := querypack.Record(data[n:][:size]).Read(); err == nil {
			queries = append(queries, q)
		}
		data = data[n:][size:]
	}
}

// MigrateDefinitions converts the three folders of the store in which 0.9.0 described queries to history's definitions. Any number of
// gateways may do so at once.
func MigrateDefinitions(ctx context.Context, h *history.History, times schedule.Schedule) error {
	// _deleted had a file that described each deleted query. The file stayed until the query's history had been removed.
	err := migrateFolder(ctx, h, "_deleted", func(_ string, data []byte) []history.Definition {
		d := new(history.Deleted)
		if json.Unmarshal(data, d) != nil {
			return nil
		}
		d.Area.Coordinates = []byte("[]")
		return []history.Definition{{Description: d, DeletedMS: max(d.DeletedMS, 1)}}
	}, nil)
	if err != nil {
		return err
	}
	// _standing had lists that described the standing queries, in case the store was restored for another cluster.
	err = migrateFolder(ctx, h, "_standing", func(_ string, data []byte) (all []history.Definition) {
		var descriptions []*history.Deleted
		if json.Unmarshal(data, &descriptions) != nil {
			return nil
		}
		for _, d := range descriptions {
			all = append(all, history.Definition{Description: d})
		}
		return all
	}, withoutRemoved)
	if err != nil {
		return err
	}
	// _unmended had the rows of deleted queries, to mend their history from the archive. The rows stayed even after that history was removed,
	// so only queries that still have a definition are taken.
	return migrateFolder(ctx, h, "_unmended", func(name string, data []byte) (all []history.Definition) {
		var end reading.Second
		_, _ = fmt.Sscanf(name, "s%d-", &end)
		for _, q := range decodeQueries(data) {
			all = append(all, history.Definition{Query: q, DeletedMS: earliestDeletion(times, end)})
		}
		return all
	}, onlyDefined)
}

// A filter returns which of some definitions are to be stored.
type filter func(context.Context, *history.History, []history.Definition) ([]history.Definition, error)

// withoutRemoved is a filter that drops the queries whose history has been removed.
func withoutRemoved(ctx context.Context, h *history.History, all []history.Definition) ([]history.Definition, error) {
	removed, err := h.Tombstones(ctx)
	return slices.DeleteFunc(all, func(d history.Definition) bool { return slices.Contains(removed, d.Description.FirstGeneration) }), err
}

// onlyDefined is a filter that keeps the queries which already have a definition in the store.
func onlyDefined(ctx context.Context, h *history.History, all []history.Definition) ([]history.Definition, error) {
	defined, err := h.Defined(ctx)
	return slices.DeleteFunc(all, func(d history.Definition) bool { return !defined[d.Query.HistoryKey()] }), err
}

// migrateFolder takes a few megabytes of files at a time, and removes them once their definitions are stored.
func migrateFolder(ctx context.Context, h *history.History, name string, decode func(name string, data []byte) []history.Definition, wanted filter) error {
	const filesAtOnce, bytesAtOnce = 1000, 4 << 20
	folder := path.Join(h.Cluster, name)
	files, err := h.Store.List(ctx, folder)
	for err == nil && len(files) > 0 {
		var all []history.Definition
		n := 0
		for bytes := int64(0); n < min(len(files), filesAtOnce) && bytes < bytesAtOnce; n++ {
			data := make([]byte, files[n].Size)
			err := h.Store.ReadAt(ctx, path.Join(folder, files[n].Name), data, 0)
			if err != nil && !errors.Is(err, fs.ErrNotExist) { // Otherwise another gateway has migrated it.
				return err
			} else if err == nil && !strings.HasPrefix(files[n].Name, store.Unfinished) {
				all = append(all, decode(files[n].Name, data)...)
			}
			bytes += files[n].Size
		}
		if wanted != nil {
			all, err = wanted(ctx, h, all)
		}
		if err == nil {
			err = h.AddDefinitions(ctx, all)
		}
		for i := 0; err == nil && i < n; i++ {
			err = h.Store.Remove(ctx, path.Join(folder, files[i].Name))
		}
		files = files[n:]
	}
	return err
}

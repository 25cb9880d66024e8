// Package networkfiles keeps the maps of road networks in the store of history.
//
// A file is named by its version, which is a digest of all that it holds. So it lies outside the clusters' folders,
// whoever writes it writes the same, and a cluster that continues another's history finds the maps that its bins name.
package networkfiles

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/roads"
)

// Folder has a folder for each version.
const Folder = "_networks"

const fileName = "map.cbor.zst"

// Write stores a map durably.
func Write(ctx context.Context, s store.Store, m *roads.Map) error {
	file, err := m.Encode()
	if err != nil {
		return err
	}
	return s.Write(ctx, path.Join(Folder, m.Version(), fileName), file)
}

// Read loads a version's map, which takes about half a second for a million segments. The error matches fs.ErrNotExist if the store lacks it.
func Read(ctx context.Context, s store.Store, version string) (*roads.Map, error) {
	m, err := read(ctx, s, path.Join(Folder, version))
	if err == nil && m.Version() != version {
		err = fmt.Errorf("it holds version %s", m.Version())
	}
	if err != nil {
		return nil, fmt.Errorf("the map %s in the store of history: %w", path.Join(Folder, version, fileName), err)
	}
	return m, nil
}

func read(ctx context.Context, s store.Store, folder string) (*roads.Map, error) {
	entries, err := s.List(ctx, folder)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Name == fileName })
	if i < 0 {
		return nil, fs.ErrNotExist
	}
	file := make([]byte, entries[i].Size)
	if err := s.ReadAt(ctx, path.Join(folder, fileName), file, 0); err != nil {
		return nil, err
	}
	return roads.DecodeMap(file)
}

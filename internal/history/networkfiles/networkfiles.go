// Package networkfiles keeps the maps of road networks in the store of history.
//
// A file is named by its version, which is a digest of all that it holds. So it lies outside the clusters' folders,
// whoever writes it writes the same, and a cluster that continues another's history finds the maps that its bins name.
package networkfiles

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/roads"
)

// Folder has a folder for each version.
const Folder = "_networks"

const fileName = "map.cbor.zst"

func nameOf(version string) string { return path.Join(Folder, version, fileName) }

// Write stores a map durably.
func Write(ctx context.Context, s store.Store, m *roads.Map) error {
	return Copies{Shared: s}.Write(ctx, m)
}

// ErrDamaged is matched by the error of a file that could be read, but is not its version's map.
var ErrDamaged = errors.New("a merger or gateway that has a sound copy mends it within minutes, and otherwise it must be put again")

// IsLost reports whether an error says that a map is absent or damaged, and not that it cannot be read just now.
func IsLost(err error) bool { return errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrDamaged) }

// Read loads a version's map, which takes about half a second for a million segments. The error matches fs.ErrNotExist if the store lacks it.
func Read(ctx context.Context, s store.Store, version string) (m *roads.Map, _ error) {
	file, err := readFile(ctx, s, version)
	if err == nil {
		m, err = decode(file, version)
	}
	if err != nil {
		return nil, fmt.Errorf("the map %s in the store of history: %w", nameOf(version), err)
	}
	return m, nil
}

func decode(file []byte, version string) (*roads.Map, error) {
	m, err := roads.DecodeMap(file)
	if err == nil && m.Version() != version {
		err = fmt.Errorf("it holds version %s", m.Version())
	}
	if err != nil {
		return nil, fmt.Errorf("%w; %w", err, ErrDamaged)
	}
	return m, nil
}

// StoredBefore returns, in order, the versions whose maps are known to have been last written before a time.
func StoredBefore(ctx context.Context, s store.Store, before time.Time) (versions []string, _ error) {
	folders, err := store.ListFolders(ctx, s, Folder, "0", "z")
	for version, entries := range folders {
		if slices.ContainsFunc(entries, func(e store.Entry) bool {
			return e.Name == fileName && !e.Modified.IsZero() && e.Modified.Before(before)
		}) {
			versions = append(versions, version)
		}
	}
	slices.Sort(versions)
	return versions, err
}

// Remove removes a version's map.
func Remove(ctx context.Context, s store.Store, version string) error {
	return s.Remove(ctx, nameOf(version))
}

func readFile(ctx context.Context, s store.Store, version string) ([]byte, error) {
	size, err := sizeOf(ctx, s, version)
	if err != nil {
		return nil, err
	}
	file := make([]byte, size)
	return file, s.ReadAt(ctx, nameOf(version), file, 0)
}

func sizeOf(ctx context.Context, s store.Store, version string) (int64, error) {
	entries, err := s.List(ctx, path.Join(Folder, version))
	if err != nil {
		return 0, err
	}
	i := slices.IndexFunc(entries, func(e store.Entry) bool { return e.Name == fileName })
	if i < 0 {
		return 0, fs.ErrNotExist
	}
	return entries[i].Size, nil
}

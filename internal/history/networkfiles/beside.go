package networkfiles

import (
	"context"
	"errors"
	"io/fs"
	"path"

	"github.com/gridline/gridline/internal/history/store"
)

// A cluster's folder may be copied to another store without the rest. So it has its own copy of each map that its bins name, and a cluster
// that continues it puts those where maps are read.

// KeepBeside copies a map into a cluster's folder, unless that has it already, or the store lacks a sound one.
func KeepBeside(ctx context.Context, s store.Store, cluster, version string) error {
	return copyIfAbsent(ctx, s, within{s, cluster}, version)
}

// RemoveBeside removes a cluster's copy of a map.
func RemoveBeside(ctx context.Context, s store.Store, cluster, version string) error {
	return Remove(ctx, within{s, cluster}, version)
}

// Recover gives the store the maps that it lacks, of those in a cluster's folder.
func Recover(ctx context.Context, s store.Store, cluster string) error {
	entries, err := within{s, cluster}.List(ctx, Folder)
	for _, e := range entries {
		err = errors.Join(err, copyIfAbsent(ctx, within{s, cluster}, s, e.Name))
	}
	return err
}

// Has reports whether the store has a version's map.
func Has(ctx context.Context, s store.Store, version string) (bool, error) {
	_, err := sizeOf(ctx, s, version)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// within is one folder of a store, as a store.
type within struct {
	whole  store.Store
	folder string
}

func (w within) List(ctx context.Context, folder string) ([]store.Entry, error) {
	return w.whole.List(ctx, path.Join(w.folder, folder))
}

func (w within) ReadAt(ctx context.Context, name string, b []byte, offset int64) error {
	return w.whole.ReadAt(ctx, path.Join(w.folder, name), b, offset)
}

func (w within) Write(ctx context.Context, name string, data []byte) error {
	return w.whole.Write(ctx, path.Join(w.folder, name), data)
}

func (w within) Remove(ctx context.Context, name string) error {
	return w.whole.Remove(ctx, path.Join(w.folder, name))
}

func copyIfAbsent(ctx context.Context, from, to store.Store, version string) error {
	if _, err := sizeOf(ctx, to, version); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := readFile(ctx, from, version)
	if err == nil {
		_, err = decode(file, version) // A damaged copy would never be replaced.
	}
	if IsLost(err) {
		return nil
	}
	if err != nil {
		return err
	}
	return to.Write(ctx, nameOf(version), file)
}

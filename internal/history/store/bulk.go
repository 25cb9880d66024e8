package store

import (
	"context"
	"path"
)

// Copy durably gives a file a second name. A folder or a bucket does so without reading it.
func Copy(ctx context.Context, s Store, from, to string, size int64) error {
	if c, ok := s.(copier); ok && c.copy(ctx, from, to) == nil {
		return nil
	}
	data := make([]byte, size) // not every file system has links
	if err := s.ReadAt(ctx, from, data, 0); err != nil {
		return err
	}
	return s.Write(ctx, to, data)
}

type copier interface {
	copy(ctx context.Context, from, to string) error
}

// ListFolders lists each folder in a parent whose name is from first to last, and returns the entries by that name.
// A bucket does so with one request for each thousand files.
func ListFolders(ctx context.Context, s Store, parent, first, last string) (map[string][]Entry, error) {
	if b, ok := s.(folderLister); ok {
		return b.ListFolders(ctx, parent, first, last)
	}
	found := map[string][]Entry{}
	folders, err := s.List(ctx, parent)
	for _, f := range folders {
		if err == nil && first <= f.Name && f.Name <= last {
			found[f.Name], err = s.List(ctx, path.Join(parent, f.Name))
		}
	}
	return found, err
}

type folderLister interface {
	ListFolders(ctx context.Context, parent, first, last string) (map[string][]Entry, error)
}

// IsRemote reports whether each call of a store takes tens of milliseconds, so that many should be under way at once.
func IsRemote(s Store) bool {
	r, ok := s.(interface{ IsRemote() bool })
	return ok && r.IsRemote()
}

func (*bucket) IsRemote() bool { return true }

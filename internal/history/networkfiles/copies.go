package networkfiles

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/roads"
)

// Copies are the two places in which a merger or gateway finds maps. Nothing can make a map again,
// and no live answer may wait for the store of history, so each node also has the maps in its own folder.
type Copies struct {
	Own    store.Store // may be nil
	Shared store.Store // the store of history
}

// unlistedFor is how long a node keeps its copy of a map that no network lists, since the put of that map may still be under way.
const unlistedFor = 15 * time.Minute

// Write stores a map durably in both places.
func (c Copies) Write(ctx context.Context, m *roads.Map) error {
	file, err := m.Encode()
	if err == nil {
		err = c.Shared.Write(ctx, nameOf(m.Version()), file)
	}
	if err == nil && c.Own != nil {
		err = c.Own.Write(ctx, nameOf(m.Version()), file)
	}
	return err
}

// Read loads a version's map from the node's folder, or else from the store.
func (c Copies) Read(ctx context.Context, version string) (*roads.Map, error) {
	if c.Own != nil {
		if m, err := Read(ctx, c.Own, version); err == nil {
			return m, nil
		}
	}
	return Read(ctx, c.Shared, version)
}

// Keep copies each version's file to the place that lacks it, and removes the node's old copies of other versions.
// A version that both lack is no error here: whoever needs it reports that.
func (c Copies) Keep(ctx context.Context, versions []string) error {
	old, err := StoredBefore(ctx, c.Own, time.Now().Add(-unlistedFor))
	for _, version := range old {
		if !slices.Contains(versions, version) {
			err = errors.Join(err, Remove(ctx, c.Own, version))
		}
	}
	for _, version := range versions {
		err = errors.Join(err, copyIfAbsent(ctx, c.Shared, c.Own, version), copyIfAbsent(ctx, c.Own, c.Shared, version))
	}
	return err
}

func copyIfAbsent(ctx context.Context, from, to store.Store, version string) error {
	if _, err := sizeOf(ctx, to, version); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := readFile(ctx, from, version)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return to.Write(ctx, nameOf(version), file)
}

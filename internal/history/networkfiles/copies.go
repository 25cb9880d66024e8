package networkfiles

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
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

// comparedBytes is about how much of the store's maps one call of Keep reads to look for damage, since a bucket charges for that.
const comparedBytes = 16 << 20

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

// Keep copies each version's file to the place that lacks it or has it damaged, and removes the node's old copies of other versions.
// Large maps are compared only in some of the calls. A version that both lack is no error here: whoever needs it reports that.
func (c Copies) Keep(ctx context.Context, versions []string) error {
	old, err := StoredBefore(ctx, c.Own, time.Now().Add(-unlistedFor))
	for _, version := range old {
		if !slices.Contains(versions, version) {
			err = errors.Join(err, Remove(ctx, c.Own, version))
		}
	}
	toCompare := int64(comparedBytes)
	for _, i := range rand.Perm(len(versions)) {
		size, own := sizeOf(ctx, c.Own, versions[i])
		_, shared := sizeOf(ctx, c.Shared, versions[i])
		if own == nil && shared == nil && toCompare <= 0 {
			continue
		}
		toCompare -= size
		err = errors.Join(err, c.mend(ctx, versions[i]))
	}
	return err
}

// mend replaces a copy that is absent or damaged by one that is sound.
func (c Copies) mend(ctx context.Context, version string) error {
	own, ownErr := readFile(ctx, c.Own, version)
	shared, sharedErr := readFile(ctx, c.Shared, version)
	if ownErr == nil && sharedErr == nil && bytes.Equal(own, shared) {
		return nil
	}
	if ownErr == nil {
		_, ownErr = decode(own, version)
	}
	if sharedErr == nil {
		_, sharedErr = decode(shared, version)
	}
	switch {
	case ownErr == nil && IsLost(sharedErr):
		return c.Shared.Write(ctx, nameOf(version), own)
	case sharedErr == nil && IsLost(ownErr):
		return c.Own.Write(ctx, nameOf(version), shared)
	case errors.Is(ownErr, fs.ErrNotExist) && errors.Is(sharedErr, fs.ErrNotExist):
		return nil
	}
	return errors.Join(ownErr, sharedErr)
}

package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/history/networkfiles"
)

// ExpireMaps removes the maps that were stored before a time, unless the cluster lists them or may do so, or a bin of any cluster in the store has them.
// Another cluster that has such a map without any bins puts it back from its nodes' copies.
func (h *History) ExpireMaps(ctx context.Context, before time.Time, listed func() (versions []string, known bool)) error {
	unused, err := networkfiles.StoredBefore(ctx, h.Store, before)
	if err != nil || len(unused) == 0 {
		return err
	}
	kept, known := listed()
	unused = slices.DeleteFunc(unused, func(version string) bool { return slices.Contains(kept, version) })
	if !known || len(unused) == 0 {
		return nil
	}
	folders, err := h.Store.List(ctx, "")
	for i := 0; err == nil && i < len(folders); i++ {
		if name := folders[i].Name; !strings.HasPrefix(name, "_") && !strings.HasPrefix(name, ".") {
			unused, err = (&History{Store: h.Store, Cluster: name}).withoutBins(ctx, unused)
		}
	}
	if err != nil {
		return err
	}
	old, err := networkfiles.StoredBefore(ctx, h.Store, before) // A user may have put one of them again meanwhile.
	for _, version := range unused {
		if slices.Contains(old, version) {
			err = errors.Join(err, networkfiles.Remove(ctx, h.Store, version))
		}
	}
	return err
}

// withoutBins returns the given versions of maps that no bin uses. Old maps are mostly found in the first files.
func (h *History) withoutBins(ctx context.Context, versions []string) ([]string, error) {
	files, err := h.segmentFiles(ctx, everything.from, everything.to)
	if errors.Is(err, syscall.ENOTDIR) { // It is somebody's file, and no cluster's folder.
		return versions, nil
	}
	for i := 0; err == nil && i < len(files) && len(versions) > 0; i++ {
		var f *openSegmentFile
		f, err = h.openSegments(ctx, files[i], 4<<10)
		if err == nil {
			versions = slices.DeleteFunc(versions, func(version string) bool {
				return slices.ContainsFunc(f.Batches, func(b segmentBatch) bool { return b.Version == version })
			})
		}
	}
	return versions, err
}

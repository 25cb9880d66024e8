package history

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/reading"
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
			err = errors.Join(err, networkfiles.RemoveBeside(ctx, h.Store, h.Cluster, version), networkfiles.Remove(ctx, h.Store, version))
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

// mapVersions returns the versions of the maps that a file names, in order.
func (s *segmentHeader) mapVersions() (versions []string) {
	for _, b := range s.Batches {
		versions = append(versions, b.Version)
	}
	slices.Sort(versions)
	return slices.Compact(versions)
}

// LostMaps returns, for each of some first generations whose bins name a map that the store lacks, one such version.
//
// A large city has a file for each bin, and maps change seldom. So it does not open the files between two of one day that name the same maps.
func (h *History) LostMaps(ctx context.Context, generations map[uint64]bool) (map[uint64]string, error) {
	all, err := h.segmentFiles(ctx, everything.from, everything.to)
	if err != nil {
		return nil, err
	}
	type queryDay struct {
		generation uint64
		midnight   reading.Second
	}
	days := map[queryDay][]segmentFile{}
	for _, f := range all {
		if key := (queryDay{f.generation, f.from / day * day}); generations[f.generation] {
			days[key] = append(days[key], f)
		}
	}
	lost, has := map[uint64]string{}, map[string]bool{}
	for key, files := range days {
		named, err := h.mapsNamedBy(ctx, files)
		for _, version := range named {
			if _, looked := has[version]; !looked && err == nil {
				has[version], err = networkfiles.Has(ctx, h.Store, version)
			}
			if !has[version] {
				lost[key.generation] = max(lost[key.generation], version)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return lost, nil
}

// mapsNamedBy returns the versions that the first and the last of some files name, and those of the others if the two differ.
func (h *History) mapsNamedBy(ctx context.Context, files []segmentFile) ([]string, error) {
	var ends [2][]string
	for i, at := range slices.Compact([]int{0, len(files) - 1}) {
		f, err := h.openSegments(ctx, files[at], 4<<10)
		if err == nil {
			ends[i] = f.mapVersions()
		} else if !errors.Is(err, errDamaged) && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if len(files) <= 2 || ends[0] != nil && slices.Equal(ends[0], ends[1]) {
		return slices.Concat(ends[:]...), nil
	}
	early, err := h.mapsNamedBy(ctx, files[:len(files)/2])
	late, failure := h.mapsNamedBy(ctx, files[len(files)/2:])
	return slices.Concat(early, late), errors.Join(err, failure)
}

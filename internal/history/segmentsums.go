package history

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A network query has sums like the others (sums.go), but in files of its own, in which each segment of each version stands in for a query.
// Their names begin with the query's first generation and those versions.
const (
	segmentSumsFolder = "_segmentsums"
	// segmentSumFileBytes is large, since a request lists the files, and a day of a million segments has tens of GB.
	segmentSumFileBytes = 64 << 20

	segmentBits = 24
)

// sumKeyOf returns the generation under which a segment is summed.
func sumKeyOf(version string, segment int32) uint64 {
	return xxhash.Sum64String(version)>>1>>segmentBits<<segmentBits + 1 + uint64(segment)
}

// inKeyOrder returns some versions, each once, in the order of their keys. It reports false if they cannot be summed together.
func inKeyOrder(versions []string) (_ []string, ok bool) {
	const longestInName = 150
	versions = slices.Compact(slices.Sorted(slices.Values(versions)))
	slices.SortFunc(versions, func(a, b string) int { return cmp.Compare(sumKeyOf(a, 0), sumKeyOf(b, 0)) })
	keys := slices.CompactFunc(slices.Clone(versions), func(a, b string) bool { return sumKeyOf(a, 0) == sumKeyOf(b, 0) })
	return versions, len(keys) == len(versions) && len(strings.Join(versions, "+")) <= longestInName
}

func segmentSumPrefix(generation uint64, versions []string) string {
	return fmt.Sprintf("n%d_%s_", generation, strings.Join(versions, "+"))
}

// cutSegmentSumPrefix undoes segmentSumPrefix. The generation is 0 if a name has no such prefix.
func cutSegmentSumPrefix(name string) (generation uint64, versions []string, rest string) {
	parts := strings.SplitN(name, "_", 3)
	if _, err := fmt.Sscanf(parts[0], "n%d", &generation); err != nil || len(parts) < 3 {
		return 0, nil, name
	}
	return generation, strings.Split(parts[1], "+"), parts[2]
}

// removeSegmentSums removes the sums of a day and of its month, for the given generations, or for all if nil.
// Sum would remove them too, but it does not list them once no bins of segments are left.
func (h *History) removeSegmentSums(ctx context.Context, midnight reading.Second, generations []uint64) (err error) {
	for _, first := range slices.Compact([]reading.Second{monthOf(midnight).from, midnight}) {
		sums, failure := h.listSums(ctx, segmentSumsFolder, first, first+day)
		err = errors.Join(err, failure)
		for _, f := range sums[first] {
			if (first == midnight || f.unit == ofMonth) && (generations == nil || slices.Contains(generations, f.network)) {
				err = errors.Join(err, h.Store.Remove(ctx, f.path))
			}
		}
	}
	return err
}

// segmentCatalogs returns a catalog for each query on a network, given the listing of the days that overlap a span.
func (h *History) segmentCatalogs(ctx context.Context, days map[reading.Second][]store.Entry, from, to reading.Second) (map[uint64]*catalog, error) {
	catalogs := map[uint64]*catalog{}
	of := func(generation uint64) *catalog {
		if catalogs[generation] == nil {
			catalogs[generation] = &catalog{network: generation, segments: map[reading.Second][]segmentFile{}, sums: map[reading.Second][]sumFile{}}
		}
		return catalogs[generation]
	}
	for _, f := range h.segmentFilesIn(days) { // They are in order of day, so a day without bins gets no additions.
		byDay := of(f.generation).segments
		for midnight := f.oldest / day * day; midnight < f.to; midnight += day {
			if midnight+day > f.from || byDay[midnight] != nil {
				byDay[midnight] = append(byDay[midnight], f)
			}
		}
	}
	if len(catalogs) == 0 || to-from < hour {
		return catalogs, nil
	}
	sums, err := h.listSums(ctx, segmentSumsFolder, from, to)
	for midnight, files := range sums {
		for _, f := range files {
			if f.network != 0 {
				of(f.network).sums[midnight] = append(of(f.network).sums[midnight], f)
			}
		}
	}
	return catalogs, err
}

// sumSegmentsOfDay writes a day's sums. It skips a day in which some bin has copies with different
// versions of the network, since only a segment's id can decide between such copies.
func (h *History) sumSegmentsOfDay(ctx context.Context, c *catalog, midnight reading.Second) error {
	const segmentsAtOnce = 1024
	rows, err := h.openRows(ctx, c.segments[midnight], new(view.Query), func(start reading.Second) bool { return midnight <= start && start < midnight+day })
	if err != nil {
		return err
	}
	segments := map[string]int{} // by version
	for i, row := range rows.rows {
		if i > 0 && row.StartMS == rows.rows[i-1].StartMS && row.Manifest != rows.rows[i-1].Manifest {
			return nil
		}
		segments[row.Manifest] = 0
	}
	for _, f := range rows.files {
		for _, batch := range f.Batches {
			if most, used := segments[batch.Version]; used {
				segments[batch.Version] = max(most, batch.Segments)
			}
		}
	}
	versions, ok := inKeyOrder(slices.Collect(maps.Keys(segments)))
	if !ok {
		return nil
	}
	return h.sumRows(ctx, c, midnight, versions, func(visit func(*Bin) error) (err error) {
		for _, version := range versions {
			for first := 0; err == nil && first < segments[version]; first += segmentsAtOnce {
				var keys []uint64
				var numbers []int32
				for n := int32(first); n < int32(min(first+segmentsAtOnce, segments[version])); n++ {
					keys, numbers = append(keys, sumKeyOf(version, n)), append(numbers, n)
				}
				var failure error
				err = rows.read(ctx, keys, func(other string) ([]int32, error) {
					if other != version {
						return nil, nil
					}
					return numbers, nil
				}, nil, func(b *Bin) { failure = visit(b) })
				err = cmp.Or(err, failure, rows.damage())
			}
		}
		return cmp.Or(err, rows.damage())
	})
}

// damage returns the error of any damaged file. No sums may be made then. They would lack the file's bins, and would still pass for
// current after the file was put back from a backup, since its name would be the same.
func (s *segmentRows) damage() (err error) {
	for _, f := range s.files {
		err = cmp.Or(err, f.damage)
	}
	return err
}

// readSums visits the selected sums of some segments in order, or none if it fails.
func (r *segmentReader) readSums(ctx context.Context, files []sumFile, want selection, selects func(reading.Second) bool, visit func(*term)) error {
	generations, versionOf := map[uint64][]uint64{}, map[uint64]string{} // by key
	for _, version := range files[0].versions {
		numbers, err := r.numbersOf(version, want.generations)
		if err != nil {
			return err
		}
		for i, n := range numbers {
			if n >= 0 {
				generations[sumKeyOf(version, n)] = append(generations[sumKeyOf(version, n)], want.generations[i])
				versionOf[sumKeyOf(version, n)] = version
			}
		}
	}
	if len(generations) == 0 {
		return nil
	}
	var terms []term
	bytes := 0
	defer func() { want.memory.add(-bytes) }()
	want.generations = slices.Sorted(maps.Keys(generations))
	sums := sumReader{store: r.Store, want: &want, selects: selects, visit: func(t *term) {
		own := t.take()
		own.query = r.query.ID
		r.noteVersion(own.start, versionOf[t.generation])
		for _, own.generation = range generations[t.generation] {
			terms = append(terms, own)
		}
		size := BytesOfBin(len(own.speeds))
		want.memory.add(size)
		bytes += size
	}}
	if err := sums.read(ctx, files); err != nil {
		return err
	}
	slices.SortFunc(terms, func(a, b term) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.start, b.start))
	})
	for i := range terms {
		visit(&terms[i])
	}
	return nil
}

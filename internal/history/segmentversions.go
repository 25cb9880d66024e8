package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A merger that is cut off from the coordinators goes on writing bins with the map that it knows. A file's name does not say which that
// is, so whoever knows of a newer map reads the headers, and makes such a bin again. Both copies then stay, and readers prefer the right one.

// A MapCheck finds the files whose bins have another map than the coordinators name. Its zero value is ready, and it remembers the
// headers from one use to the next. It is not safe for concurrent use.
type MapCheck struct {
	batches map[string][]segmentBatch // by the file's path
}

// StoredSegments is History.StoredSegments without those files of some queries, which are given by the keys of their histories.
func (c *MapCheck) StoredSegments(ctx context.Context, h *History, queries map[uint64]*view.Query, from, to, length reading.Second) (*StoredSegments, error) {
	files, err := h.segmentFiles(ctx, from, to)
	known := c.batches
	c.batches = map[string][]segmentBatch{}
	files = slices.DeleteFunc(files, func(f segmentFile) bool {
		q := queries[f.generation]
		if q == nil || f.from < from || f.to > min(to, f.from+length) { // A compacted file is not made again for one of its bins.
			return false
		}
		network := h.Networks[q.Network]
		if versions := network.From(q, 0); len(versions) < 2 || f.from < versions[1].Since {
			return false
		}
		batches, isKnown := known[f.path]
		if !isKnown && err == nil {
			batches, err = h.batchesOf(ctx, f)
			isKnown = err == nil
		}
		if isKnown {
			c.batches[f.path] = batches
		}
		return areOutdated(batches, network, q, length)
	})
	return storedIn(files, from, to, length), err
}

// batchesOf returns none for a file that is damaged, or has been compacted since it was listed.
func (h *History) batchesOf(ctx context.Context, file segmentFile) ([]segmentBatch, error) {
	f, err := h.openSegments(ctx, file, 4<<10)
	switch {
	case errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return f.Batches, nil
}

// areOutdated reports whether some batches have a recorded bin only with an outdated map.
func areOutdated(batches []segmentBatch, n view.Network, q *view.Query, length reading.Second) bool {
	for _, b := range batches {
		for start := b.Oldest; start <= b.Newest && b.ImportedMS == 0; start += length {
			isRight := func(b segmentBatch) bool {
				return b.Oldest <= start && start <= b.Newest && !n.Outdates(q, start, b.Version)
			}
			if !slices.ContainsFunc(batches, isRight) {
				return true
			}
		}
	}
	return false
}

// A MapSpan is the bins of one version of a network, from some second until the next span begins.
type MapSpan struct {
	Version string
	From    reading.Second
}

// MapsOfBins returns the versions that a query's stored bins have in a span of time, in order of time. It goes by the bins, since
// those of an import or a backup may have any version. A time without bins belongs to the span before it, or to the first.
func (h *History) MapsOfBins(ctx context.Context, q *view.Query, from, to, length reading.Second) (spans []MapSpan, _ error) {
	const headersAtOnce = 16
	files, err := h.segmentFiles(ctx, from, to)
	files = slices.DeleteFunc(files, func(f segmentFile) bool { return f.generation != q.HistoryKey() || f.to <= from || f.from >= to })
	batches := make([][]segmentBatch, len(files))
	var readers errgroup.Group
	readers.SetLimit(headersAtOnce)
	for i, f := range files {
		readers.Go(func() (err error) {
			batches[i], err = h.batchesOf(ctx, f)
			return err
		})
	}
	if err := cmp.Or(readers.Wait(), err); err != nil {
		return nil, err
	}
	network, ofBin := h.Networks[q.Network], map[reading.Second]string{}
	for _, b := range slices.Concat(batches...) {
		for start := max(b.Oldest, from/length*length); start <= b.Newest && start < to; start += length {
			if known := ofBin[start]; known == "" || known != b.Version && network.Outdates(q, start, known) {
				ofBin[start] = b.Version
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(ofBin)) {
		if len(spans) == 0 {
			spans = append(spans, MapSpan{ofBin[start], from})
		} else if spans[len(spans)-1].Version != ofBin[start] {
			spans = append(spans, MapSpan{ofBin[start], start})
		}
	}
	return spans, nil
}

package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/model/reading"
)

// mostCompactedSegments bounds the bytes of a compaction, which is made in memory. So a town gets a file for each day, and a nation keeps one for each bin.
const mostCompactedSegments = 64 << 20

// compactSegments merges a day's files of segments within spans of some length, as far as those have ended. It reports whether it has written any.
// Only consecutive bins that have all their segments are merged, so that a file's name still says what the store has.
func (h *History) compactSegments(ctx context.Context, midnight reading.Second, entries []store.Entry, settled time.Time, length reading.Second) (rewritten bool, err error) {
	files := slices.DeleteFunc(h.parseSegmentFiles(midnight, entries), func(f segmentFile) bool {
		return f.Until != 0 || f.Modified.After(settled) || (f.to+length-1)/length*length > reading.Second(settled.Unix())
	})
	slices.SortFunc(files, func(a, b segmentFile) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), cmp.Compare(a.from, b.from), cmp.Compare(b.to, a.to), cmp.Compare(a.Name, b.Name))
	})
	var run []segmentFile
	var end reading.Second
	var bytes int64
	finish := func() {
		if len(run) > 1 {
			rewritten = true
			if failure := h.mergeSegments(ctx, run); !errors.Is(failure, fs.ErrNotExist) { // another node was first
				err = errors.Join(err, failure)
			}
		}
		run, bytes = nil, 0
	}
	for len(files) > 0 {
		first, n, size := files[0], 0, int64(0)
		for ; n < len(files) && files[n].generation == first.generation && files[n].to <= first.to; n++ {
			size += files[n].Size
		}
		whole := storedIn(files[:n], first.from, first.from+1, 1).Has(first.generation, first.from, Everywhere)
		if len(run) > 0 && (!whole || first.generation != run[0].generation || first.from > end || first.from/length != run[0].from/length || bytes+size > mostCompactedSegments) {
			finish()
		}
		if whole && size <= mostCompactedSegments {
			run, end, bytes = append(run, files[:n]...), first.to, bytes+size
		}
		files = files[n:]
	}
	finish()
	return rewritten, err
}

// mergeSegments replaces some files by one.
func (h *History) mergeSegments(ctx context.Context, files []segmentFile) (err error) {
	opened := make([]*openSegmentFile, len(files))
	for i, file := range files {
		if opened[i], err = h.openSegments(ctx, file, file.Size); err != nil {
			return err
		}
	}
	merged, err := mergedSegments(ctx, opened)
	if err == nil {
		err = h.WriteSegments(ctx, merged)
	}
	for i := 0; err == nil && i < len(files); i++ {
		if files[i].path != h.pathOf(&merged.name) {
			err = h.Store.Remove(ctx, files[i].path)
		}
	}
	return err
}

// mergedSegments takes files that have all segments of consecutive bins between them. It copies their sections, and decodes no record.
func mergedSegments(ctx context.Context, opened []*openSegmentFile) (*SegmentFile, error) {
	var header segmentHeader
	var chunks [][]byte
	latest := map[reading.Second]uint64{}
	for _, f := range opened {
		for _, b := range f.Batches {
			if b.Extent == AllSegments && b.Territories == 1 {
				latest[b.Arrival] = max(latest[b.Arrival], b.precedence())
			}
		}
	}
	kept := map[segmentBatch]bool{}
	for _, f := range opened {
		header.Query, header.Seconds, header.Weight = f.Query, f.Seconds, f.Weight
		places := make([]int, len(f.Batches)) // in the new file, or -1 for a copy, and for an import that has been replaced
		for i, b := range f.Batches {
			places[i] = -1
			// A recorded batch stays even if its bin is replaced, since it also has additions to earlier bins.
			if (b.ImportedMS == 0 || b.precedence() >= latest[b.Arrival]) && (b.Extent != AllSegments || !kept[b]) {
				places[i], kept[b], header.Batches = len(header.Batches), true, append(header.Batches, b)
			}
		}
		all := make([]int, f.Chunks)
		for i := range all {
			all[i] = i
		}
		own, err := f.readChunks(ctx, all)
		chunks = append(chunks, make([][]byte, max(0, len(own)-len(chunks)))...)
		for i := 0; err == nil && i < len(own); i++ {
			var sections []section
			sections, err = f.sectionsOf(own[i])
			for n, s := range sections {
				s.batch = places[n]
				if s.batch >= 0 {
					chunks[i] = s.appendTo(chunks[i])
				}
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return newSegmentFile(opened[0].generation, &header, chunks, Everywhere, AllSegments)
}

// precedence is highest for the latest import that replaces a recorded batch, then for a recorded one, and then for the latest other import,
// as in compareBins.
func (b *segmentBatch) precedence() uint64 {
	const recorded = 1 << 62
	if b.Replaces || b.ImportedMS == 0 {
		return recorded + uint64(b.ImportedMS)
	}
	return uint64(b.ImportedMS)
}

package history

import (
	"container/heap"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"

	"github.com/gridline/gridline/internal/model/reading"
)

// A selection is the bins of some queries that start in a span.
type selection struct {
	from, to    reading.Second
	generations []uint64 // ascending; nil means all
	keysOnly    bool     // only Generation, StartMS and ImportedMS are read
}

var everything = selection{to: math.MaxInt64}

// hasAny reports whether any generation from first to last is selected.
func (s *selection) hasAny(first, last uint64) bool {
	i, _ := slices.BinarySearch(s.generations, first)
	return s.generations == nil || i < len(s.generations) && s.generations[i] <= last
}

func (s *selection) has(b *Bin) bool {
	return s.from <= b.Start() && b.Start() < s.to && s.hasAny(b.Generation, b.Generation)
}

// Recorded calls visit for each bin that the cluster has recorded, and that starts in a span.
func (h *History) Recorded(ctx context.Context, from, to reading.Second, visit func(generation uint64, start reading.Second)) error {
	for midnight := from / day * day; midnight < to; midnight += day {
		files, err := h.files(ctx, midnight)
		if err == nil {
			err = h.read(ctx, midnight, files, &selection{from: from, to: to, keysOnly: true}, func(b *Bin) {
				if b.ImportedMS == 0 {
					visit(b.Generation, b.Start())
				}
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// read visits each selected bin of a day once, in order. It starts with the files that were listed, and
// lists them again if one has been compacted since. What a damaged file holds is missing.
func (h *History) read(ctx context.Context, midnight reading.Second, files []file, want *selection, visit func(*Bin)) error {
	const mostListings = 10
	var done key
	for listings := 1; ; listings++ {
		err := h.merge(ctx, files, want, true, func(b *Bin) error {
			if b.key().compare(done) > 0 {
				done = b.key()
				visit(b)
			}
			return nil
		})
		if !errors.Is(err, fs.ErrNotExist) || listings == mostListings {
			return err
		}
		if files, err = h.files(ctx, midnight); err != nil {
			return err
		}
	}
}

// merge visits the best copy of each selected bin in some files, in order. A bin is valid only during its visit.
func (h *History) merge(ctx context.Context, files []file, want *selection, skipDamaged bool, visit func(*Bin) error) error {
	var open cursors
	for _, f := range files {
		if f.from < want.to && f.to > want.from && want.hasAny(f.first, f.last) {
			// A file is opened only when this stand-in for its first bin comes to the top.
			open = append(open, &cursor{history: h, ctx: ctx, file: f, want: want, bins: []Bin{{Generation: f.first}}})
		}
	}
	heap.Init(&open)
	for last := (key{}); len(open) > 0; {
		c := open[0]
		if b := &c.bins[0]; c.parquet != nil && b.key() != last {
			last = b.key()
			if err := visit(b); err != nil {
				return err
			}
		}
		if c.bins = c.bins[1:]; len(c.bins) == 0 {
			if err := errors.Join(ctx.Err(), c.fill()); errors.Is(err, errDamaged) && skipDamaged {
				h.Log.Error("skipped a file of history", "error", err)
				c.bins = nil
			} else if err != nil {
				return err
			}
		}
		if len(c.bins) == 0 {
			heap.Pop(&open)
		} else {
			heap.Fix(&open, 0)
		}
	}
	return nil
}

// cursors is a heap by each one's next bin.
type cursors []*cursor

func (s cursors) Len() int           { return len(s) }
func (s cursors) Less(i, j int) bool { return compareBins(&s[i].bins[0], &s[j].bins[0]) < 0 }
func (s cursors) Swap(i, j int)      { s[i], s[j] = s[j], s[i] }
func (s *cursors) Push(any)          { panic("cursors are only removed") }
func (s *cursors) Pop() any {
	*s = slices.Delete(*s, len(*s)-1, len(*s))
	return nil
}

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
	from, to      reading.Second
	generations   []uint64 // ascending; nil means all
	least, beyond uint64   // only the generations from least on, and before beyond unless that is 0
	forAnswers    bool     // what only imports need is not read
	keysOnly      bool     // only the keyColumns are read
	recorded      bool     // only the bins that were not imported, or replace one that was not
	since         int64    // only the bins whose ImportedMS is at least this

	arrivingFrom reading.Second // rows that arrived earlier, and lead to no row after this, may be left out

	memory *allowance // is charged for the open files; nil for no limit
}

var (
	everything = selection{to: math.MaxInt64}
	everyKey   = selection{to: math.MaxInt64, keysOnly: true}
)

// hasAny reports whether any generation from first to last is selected.
func (s *selection) hasAny(first, last uint64) bool {
	first, last = max(first, s.least), min(last, s.beyond-1)
	if first > last {
		return false
	}
	i, _ := slices.BinarySearch(s.generations, first)
	return s.generations == nil || i < len(s.generations) && s.generations[i] <= last
}

// meets reports whether a file, by its name, may have a selected bin.
func (s *selection) meets(f *file) bool {
	return f.from < s.to && f.to > s.from && s.hasAny(f.first, f.last)
}

func (s *selection) has(b *Bin) bool {
	return s.from <= b.Start() && b.Start() < s.to && s.hasAny(b.Generation, b.Generation) && (!s.recorded || b.ImportedMS == 0 || b.Replaces != 0) && b.ImportedMS >= s.since
}

// mostListings is how often one read may list a day's files again, while compactions keep replacing them.
const mostListings = 10

// Recorded calls visit at least once for each row that the cluster has recorded, or that replaces one, of the bins that start in a span.
// It reads only their keys.
func (h *History) Recorded(ctx context.Context, from, to reading.Second, visit func(*Bin)) error {
	return h.scanDays(ctx, &selection{from: from, to: to, keysOnly: true, recorded: true}, visit)
}

// scanDays visits each selected row at least once, in any order.
func (h *History) scanDays(ctx context.Context, want *selection, visit func(*Bin)) error {
	for midnight := want.from / day * day; midnight < want.to; midnight += day {
		err := h.eachFile(ctx, midnight, func(f file) error {
			return h.scan(ctx, f, want, visit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// RecordedOnce calls visit for each row of a day that answers are made of, and that was not imported.
func (h *History) RecordedOnce(ctx context.Context, midnight reading.Second, visit func(*Bin)) error {
	files, err := h.files(ctx, midnight)
	if err != nil {
		return err
	}
	return h.read(ctx, midnight, files, &selection{to: everything.to, recorded: true}, func(b *Bin) {
		if b.ImportedMS == 0 {
			visit(b)
		}
	})
}

// eachFile visits a day's files one at a time, so that their number costs no memory. It starts again if one has been compacted meanwhile.
func (h *History) eachFile(ctx context.Context, midnight reading.Second, visit func(file) error) error {
	for listings := 1; ; listings++ {
		files, err := h.files(ctx, midnight)
		for i := 0; err == nil && i < len(files); i++ {
			err = visit(files[i])
		}
		if !errors.Is(err, fs.ErrNotExist) || listings == mostListings {
			return err
		}
	}
}

// scan visits the selected bins of one file, as far as it is not damaged.
func (h *History) scan(ctx context.Context, f file, want *selection, visit func(*Bin)) error {
	return h.merge(ctx, []file{f}, want, true, func(bin *Bin) error { visit(bin); return nil })
}

// read visits each selected bin of a day once, in order. It starts with the files that were listed, and
// lists them again if one has been compacted since. What a damaged file holds is missing.
func (h *History) read(ctx context.Context, midnight reading.Second, files []file, want *selection, visit func(*Bin)) error {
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

// merge visits the best copy of each selected row in some files, in order of key. It is a k-way merge with a heap of cursors. A row is
// valid only during its visit. With skipDamaged it logs a damaged file and goes on without the rest of it.
func (h *History) merge(ctx context.Context, files []file, want *selection, skipDamaged bool, visit func(*Bin) error) error {
	var open cursors
	var damaged []file
	defer func() {
		for _, c := range open {
			want.memory.add(-c.held)
		}
	}()
	for _, f := range files {
		if want.meets(&f) {
			// A file is opened only when this stand-in for its first bin comes to the top.
			open = append(open, &cursor{history: h, ctx: ctx, file: f, want: want, bins: []Bin{{Generation: f.first}}})
		}
	}
	heap.Init(&open)
	for last := (key{}); len(open) > 0; {
		c := open[0]
		if b := &c.bins[0]; c.opened && b.key() != last {
			last = b.key()
			// Recorded copies are all alike. But a damaged file may have held the copy that replaced an imported one.
			if b.ImportedMS == 0 || !slices.ContainsFunc(damaged, func(f file) bool { return f.covers(b) }) {
				if err := visit(b); err != nil {
					return err
				}
			}
		}
		c.bins = c.bins[1:]
		if len(c.bins) == 0 {
			if err := errors.Join(ctx.Err(), c.fill()); errors.Is(err, errDamaged) && skipDamaged {
				h.Log.Error("skipped a file of history", "error", err)
				c.bins, damaged = nil, append(damaged, c.file)
			} else if err != nil {
				return err
			}
			held := c.trim()
			want.memory.add(held - c.held)
			c.held = held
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

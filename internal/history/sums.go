package history

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/bits"
	"path"
	"runtime"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/quantile/parallel"
)

// Sum adds up the bins of each compacted day, by the hour and as a whole, and then the days of each month. It removes the sums that
// are out of date, and leaves alone what has ended or was written after the time settled.
//
// Sums are only a cache. Their names say which files they were made from, and a reader uses them only while a day has exactly those files.
// So whatever adds, replaces or removes bins need not know about sums.
func (h *History) Sum(ctx context.Context, settled time.Time) error {
	catalogs, err := h.catalogs(ctx, h.TendFrom)
	for _, network := range slices.Sorted(maps.Keys(catalogs)) {
		err = errors.Join(err, h.sum(ctx, catalogs[network], settled))
	}
	return err
}

// catalogs returns the catalogs from a given day on, by the first generation of their
// network's query, with 0 for all other queries. On an error it returns no catalog.
func (h *History) catalogs(ctx context.Context, from reading.Second) (catalogs map[uint64]*catalog, _ error) {
	days, err := h.listBins(ctx, from, everything.to)
	if err == nil {
		catalogs, err = h.segmentCatalogs(ctx, days, from, everything.to)
	}
	if err == nil {
		catalogs[0], err = h.catalogOf(ctx, days, from, everything.to)
	}
	if err != nil {
		return nil, err
	}
	return catalogs, nil
}

func (h *History) sum(ctx context.Context, c *catalog, settled time.Time) error {
	if err := h.removeStaleSums(ctx, c, settled); err != nil {
		return err
	}
	final := reading.Second(settled.Unix()) - h.GrowsFor
	due := slices.DeleteFunc(c.midnights(), func(midnight reading.Second) bool {
		return midnight+day > final || c.current(ofHour, dayAt(midnight)) != nil && c.current(ofDay, dayAt(midnight)) != nil ||
			!compacted(c.bins[midnight], settled) || slices.ContainsFunc(c.segments[midnight], func(f segmentFile) bool { return f.Modified.After(settled) })
	})
	failures, changed := make([]error, len(due)), len(due) > 0
	parallel.For(max(1, min(8, runtime.GOMAXPROCS(0)/4)), len(due), func(i int) { failures[i] = h.sumDay(ctx, c, due[i]) })
	if changed {
		catalogs, err := h.catalogs(ctx, monthOf(h.TendFrom).from)
		if err != nil {
			return err
		}
		c = cmp.Or(catalogs[c.network], new(catalog))
	}
	var month timeRange
	for _, midnight := range c.midnights() {
		if midnight < month.to {
			continue
		}
		month = monthOf(midnight)
		if month.to <= final && (changed || month.from >= h.TendFrom) && c.current(ofMonth, month) == nil {
			failures = append(failures, h.sumMonth(ctx, c, month))
		}
	}
	return errors.Join(slices.DeleteFunc(failures, func(err error) bool { return errors.Is(err, fs.ErrNotExist) })...) // its input has changed meanwhile
}

// compacted reports whether a day's files are as Compact leaves them, and were so by a time.
func compacted(files []file, by time.Time) bool {
	inUse := slices.DeleteFunc(slices.Clone(files), func(f file) bool { return f.aside })
	return len(overlapping(inUse)) == len(inUse) && !slices.ContainsFunc(files, func(f file) bool { return f.Modified.After(by) })
}

// removeStaleSums removes the sums that were written by a time, and are not of the catalog's bins.
func (h *History) removeStaleSums(ctx context.Context, c *catalog, by time.Time) error {
	for midnight, files := range c.sums {
		ofThisDay, ofItsMonth := c.digest(dayAt(midnight)), c.digest(monthOf(midnight))
		for _, f := range files {
			if f.unit != 0 && (f.digest == ofThisDay || f.digest == ofItsMonth) || f.Modified.After(by) {
				continue
			}
			if err := h.Store.Remove(ctx, f.path); err != nil {
				return err
			}
		}
	}
	return nil
}

func (h *History) newSummer(ctx context.Context, c *catalog, u unit, days timeRange, versions []string) *summer {
	w := sumWriter{store: h.Store, prefix: path.Join(h.Cluster, sumsFolder, nameOfDay(days.from)) + "/", most: sumFileBytes, open: sumFile{unit: u, digest: c.digest(days)}}
	if c.network != 0 {
		w.prefix, w.most = path.Join(h.Cluster, segmentSumsFolder, nameOfDay(days.from), segmentSumPrefix(c.network, versions)), segmentSumFileBytes
	}
	return &summer{ctx: ctx, writer: w}
}

func (h *History) sumDay(ctx context.Context, c *catalog, midnight reading.Second) error {
	if c.network != 0 {
		return h.sumSegmentsOfDay(ctx, c, midnight)
	}
	return h.sumRows(ctx, c, midnight, nil, func(visit func(*Bin) error) error {
		return h.merge(ctx, c.bins[midnight], &selection{to: everything.to, forAnswers: true}, false, visit)
	})
}

// sumRows writes the sums of a day, given a function that visits its rows in order.
func (h *History) sumRows(ctx context.Context, c *catalog, midnight reading.Second, versions []string, each func(visit func(*Bin) error) error) error {
	hours, whole := h.newSummer(ctx, c, ofHour, dayAt(midnight), versions), h.newSummer(ctx, c, ofDay, dayAt(midnight), versions)
	var rows chain
	add := func(t *term) {
		hours.add(t, t.start/hour*hour, rows.awaited.arrivalMS)
		whole.add(t, midnight, rows.awaited.arrivalMS)
	}
	err := each(func(b *Bin) error {
		rows.next(b, math.MaxInt64, add)
		return hours.err
	})
	if err != nil {
		return err
	}
	rows.endBin(add)
	return errors.Join(hours.finish(), whole.finish())
}

// sumMonth writes a month's sums, once each of its days has sums. It takes a few queries at a time, to bound memory.
func (h *History) sumMonth(ctx context.Context, c *catalog, month timeRange) error {
	var days [][]sumFile
	var versions []string
	bytesUpTo := map[uint64]uint64{math.MaxUint64: sumReadBytes} // of the blocks that end with a generation
	for midnight := month.from; midnight < month.to; midnight += day {
		files := c.current(ofDay, dayAt(midnight))
		days = append(days, files)
		if files == nil && c.hasBins(midnight) {
			return nil
		}
		for i := range files {
			versions = append(versions, files[i].versions...)
			blocks, err := readSumIndex(ctx, h.Store, &files[i])
			if err != nil {
				return h.discardIfDamaged(ctx, files, err)
			}
			for _, b := range blocks {
				bytesUpTo[b.Last] += b.Size
			}
		}
	}
	versions, ok := inKeyOrder(versions)
	if !ok {
		return nil
	}
	whole, lastArrivalMS := h.newSummer(ctx, c, ofMonth, month, versions), lastArrivalOf(slices.Concat(days...))
	var first, bytes uint64
	for _, last := range slices.Sorted(maps.Keys(bytesUpTo)) {
		bytes += bytesUpTo[last]
		if bytes < sumReadBytes {
			continue
		}
		terms := map[uint64][]term{}
		for _, files := range days {
			r := sumReader{store: h.Store, want: &selection{least: first, beyond: last + 1}, visit: func(t *term) {
				terms[t.generation] = append(terms[t.generation], t.take())
			}}
			if err := r.read(ctx, files); err != nil {
				return h.discardIfDamaged(ctx, files, err)
			}
		}
		for _, generation := range slices.Sorted(maps.Keys(terms)) {
			for i := range terms[generation] {
				whole.add(&terms[generation][i], month.from, lastArrivalMS)
			}
		}
		first, bytes = last+1, 0
	}
	return whole.finish()
}

// discardIfDamaged takes the error of reading some sums. If they are damaged it removes them, so that they are made again.
func (h *History) discardIfDamaged(ctx context.Context, files []sumFile, err error) error {
	if !errors.Is(err, errDamaged) {
		return err
	}
	h.Log.Error("passed over some sums of history, which will be made again", "error", err)
	for _, f := range files {
		_ = h.Store.Remove(ctx, f.path) // or the next reader tries again
	}
	return nil
}

// A summer adds up consecutive terms (bins, or sums of bins) that have the same origin, and writes
// their sums. It rounds nothing, so an answer is the same with or without the sums.
type summer struct {
	ctx    context.Context
	writer sumWriter
	err    error

	sum           term
	begun         bool
	lastArrivalMS int64
	cohorts       reading.Cohorts
	weights       [reading.MaxSpeed + 1]int64
	used          [reading.MaxSpeed/64 + 1]uint64 // a bit for each speed
}

// add counts a term in the sum that begins at start. All rows that the term has or awaits arrive by lastArrivalMS.
func (s *summer) add(t *term, start reading.Second, lastArrivalMS int64) {
	of := t.origin
	of.start = start
	if of != s.sum.origin {
		s.flush()
	}
	s.begun, s.sum.origin, s.lastArrivalMS = true, of, max(s.lastArrivalMS, lastArrivalMS)
	if t.totals.Weight > maxWeight-s.sum.totals.Weight {
		return
	}
	for i, speed := range t.speeds {
		s.weights[speed] += t.weights[i]
		s.used[uint32(speed)/64] |= 1 << (uint32(speed) % 64)
	}
	s.sum.slack += t.slack
	s.sum.totals.Add(t.totals)
	s.sum.unjudged.Add(t.unjudged)
	s.cohorts.AddEncoded(t.cohorts)
	s.sum.wholeBins.add(&t.wholeBins)
}

func (s *summer) flush() {
	for word, used := range &s.used {
		for ; used != 0; used &= used - 1 {
			speed := 64*word + bits.TrailingZeros64(used)
			s.sum.speeds, s.sum.weights = append(s.sum.speeds, int32(speed)), append(s.sum.weights, s.weights[speed])
			s.weights[speed], s.used[word] = 0, 0
		}
	}
	s.sum.cohorts, s.cohorts = s.cohorts.Append(nil), reading.Cohorts{}
	if s.begun && s.err == nil {
		s.err = s.writer.add(s.ctx, &s.sum, s.lastArrivalMS)
	}
	s.sum, s.begun, s.lastArrivalMS = term{speeds: s.sum.speeds[:0], weights: s.sum.weights[:0]}, false, 0
}

func (s *summer) finish() error {
	s.flush()
	if s.err != nil {
		return s.err
	}
	return s.writer.finish(s.ctx, math.MaxUint64)
}

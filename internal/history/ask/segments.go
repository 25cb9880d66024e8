package ask

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/networkfiles"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/quantile/pane"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A SegmentFiller makes the bins of network queries from the archive, by the rule and the code that mergers use.
// The store's names say which it has, so a filler keeps no notes there. The zero value is ready to use.
type SegmentFiller struct {
	regions map[string]*tally.Region // by version
	done    progress                 // the seconds of arrival before which the backfills need nothing more
	passed  progress                 // how far a backfill has gone on beyond a bin that waits for its readings, to which it returns at its end
	waited  bool                     // the last fill has passed such a bin
}

// Backfill makes some of the old bins that the network queries among some ask for, and reports whether there may be more to do at once.
// Mergers write all that arrives from a query's first bin on, also the additions to its old bins.
func (f *SegmentFiller) Backfill(ctx context.Context, s *Source, kept *history.History, queries []*view.Query) (more bool, err error) {
	var noRoom error
	length := reading.Second(s.Archive.City.HistoryBinS)
	for _, q := range queries {
		key := q.HistoryKey()
		from, end := max(q.BackfillFrom, s.oldestDay(), f.done[key], f.passed[key]), min(q.FirstBin(length), (s.Open-1)/length*length)
		if q.Network == "" || err != nil {
			continue
		} else if from >= end {
			delete(f.passed, key)
			continue
		}
		var next reading.Second
		err = s.withRaises(func() (err error) {
			next, err = f.fill(ctx, s, kept, q, view.NoHold, from, min(end, from/day*day+day))
			return err
		})
		if errors.Is(err, errNoRoom) {
			noRoom, err = err, nil
		}
		if f.done == nil {
			f.done, f.passed = progress{}, progress{}
		}
		switch {
		case !f.waited && f.passed[key] == 0:
			more, f.done[key] = more || next > from, next
		case next < end:
			more, f.passed[key] = more || next > from, next
		default:
			delete(f.passed, key)
		}
	}
	if !more {
		f.regions = nil
	}
	return more, errors.Join(err, noRoom)
}

// mendSegments makes what the network queries among some lack of a span, up to their ends.
func (s *Source) mendSegments(ctx context.Context, kept *history.History, queries []*view.Query, ends progress, from, to reading.Second) (err error) {
	var f SegmentFiller
	var noRoom error
	length := reading.Second(s.Archive.City.HistoryBinS)
	for _, q := range queries {
		key, binsEnd, end := q.HistoryKey(), view.NoHold, to
		if q.Network == "" || !q.KeepsHistory() {
			continue
		} else if ends[key] != 0 {
			binsEnd, end = ends[key], min(end, s.Archive.City.Schedule.ArrivalsEnd(ends[key], length))
		}
		for next := max(from, q.FirstBin(length)); err == nil && next < end && q.FirstBin(length) < binsEnd; {
			before := next
			next, err = f.fill(ctx, s, kept, q, binsEnd, next, end)
			if next == before {
				break
			}
		}
		if errors.Is(err, errNoRoom) {
			noRoom, err = err, nil
		} else if err == nil && ends[key] != 0 {
			err = kept.PurgeWritten(ctx, map[uint64][]reading.Second{key: {from}})
		}
	}
	return cmp.Or(err, noRoom)
}

// fill makes the earliest bins of arrival between from and to that the store lacks, as many as
// it can at once. It returns the second before which no bin is left to make, except those that wait for their readings. binsEnd is the end of the query's last bin.
func (f *SegmentFiller) fill(ctx context.Context, s *Source, kept *history.History, q *view.Query, binsEnd, from, to reading.Second) (done reading.Second, _ error) {
	// The bins of segmentsAtOnce segments take about 100 MB.
	const segmentsAtOnce = 500_000
	c, network, key := s.Archive.City, s.Networks[q.Network], q.HistoryKey()
	length := reading.Second(c.HistoryBinS)
	f.waited = false
	stored, err := kept.StoredSegments(ctx, from, to, length)
	for err == nil && from < to && stored.Has(key, from, history.Everywhere) {
		from += length
	}
	if err != nil || from >= to {
		return from, err
	} else if len(network.Versions) == 0 {
		return from, fmt.Errorf("query %q is on the network %q, which the cluster does not have", q.ID, q.Network)
	}
	to = min(to, past.HourOf(from)+past.Hour, from+length*reading.Second(max(1, segmentsAtOnce/max(1, network.Newest().Segments))))
	// Only the maps of one bin of arrival are loaded at a time, however often the network was edited.
	counts, spans := map[string]*segmentCounts{}, history.VersionsIn(c, network, q, from)
	isNeeded := func(version string) bool {
		return slices.ContainsFunc(spans, func(span history.VersionSpan) bool { return span.Version == version })
	}
	for arrival := from; arrival < to; arrival += length {
		if !isNeeded(network.At(q, arrival).Version) {
			to = arrival
		}
	}
	for version := range f.regions {
		if !isNeeded(version) {
			delete(f.regions, version)
		}
	}
	for _, span := range spans {
		if counts[span.Version] != nil {
			continue
		}
		i := slices.IndexFunc(network.Versions, func(v view.NetworkVersion) bool { return v.Version == span.Version })
		region, err := f.region(ctx, s, network.Versions[i])
		if err == nil {
			counts[span.Version], err = s.countSegments(ctx, q, region, from, to)
		}
		if err != nil {
			return from, err
		}
	}
	for ; from < to; from += length {
		spans, importedMS, whole := s.countedSpans(q, binsEnd, counts, from)
		if !whole && !stored.Has(key, from, history.Everywhere) {
			s.noteUnmade(q, from)
		}
		switch {
		case !whole && from+length > s.Cluster.Archive.Before: // The rest may yet come.
			f.waited = true
		case stored.Has(key, from, history.Everywhere) || !whole && stored.HasSome(key, from, history.Everywhere):
		default:
			if err := writeSegments(ctx, kept, q, history.NewSegmentBinner(c, q, from, importedMS, spans), whole && from < binsEnd); err != nil {
				return from, err
			}
		}
	}
	return to, nil
}

// countedSpans returns what has arrived in one bin. Imported time, and that before the cluster, has all its readings in its own bins.
func (s *Source) countedSpans(q *view.Query, binsEnd reading.Second, counts map[string]*segmentCounts, arrival reading.Second) (spans []history.CountedSpan, importedMS int64, whole bool) {
	c, whole := s.Archive.City, true
	for _, span := range history.SpansBefore(history.VersionsIn(c, s.Networks[q.Network], q, arrival), binsEnd, reading.Second(c.HistoryBinS)) {
		counted := counts[span.Version]
		missing := counted.missing[arrival]
		whole = whole && len(missing) == 0
		lots := slices.DeleteFunc(slices.Clone(counted.pile.Lots), func(l *tally.Lot) bool { return l.Arrival != arrival })
		spans = append(spans, history.CountedSpan{VersionSpan: span, Region: counted.region, Lots: lots, Missing: func() *tally.Conditions {
			conditions := new(tally.Conditions)
			for cell, group := range missing {
				conditions.Add(c, &tally.CellFacts{Place: tally.Place{Cell: cell}, Stations: []city.StationID{group}})
			}
			return conditions
		}})
		if _, imported := counted.imported.starts.Load(arrival); imported || arrival+reading.Second(c.HistoryBinS) <= s.Cluster.First {
			importedMS = history.Backfilled
		}
	}
	return spans, importedMS, whole
}

func writeSegments(ctx context.Context, kept *history.History, q *view.Query, binner *history.SegmentBinner, whole bool) error {
	extent := history.AllSegments
	if !whole {
		extent = history.SomeSegments
	}
	binner.MakeAll()
	file, err := binner.File(history.Everywhere, extent)
	if err != nil || binner.LacksAll() {
		return err
	}
	if err := kept.Define(ctx, []*view.Query{q}); err != nil {
		return err
	}
	return kept.WriteSegments(ctx, file)
}

// segmentCounts are the readings of some seconds of arrival, as one version of a network matches them. Each lot's key has its bin and
// its bin of arrival.
type segmentCounts struct {
	region   *tally.Region
	pile     *tally.Pile
	missing  map[reading.Second]map[grid.Cell]city.StationID // by bin of arrival
	imported importedBins
}

// errNoRoom is why a network's bins cannot be made at this gateway. It holds up no other network's.
var errNoRoom = errors.New("raise its --memory-mb")

// region returns all of a version. Together with the regions that the filler has, indexing it keeps the source's limit on memory.
func (f *SegmentFiller) region(ctx context.Context, s *Source, v view.NetworkVersion) (*tally.Region, error) {
	if f.regions[v.Version] != nil {
		return f.regions[v.Version], nil
	}
	beside := 0
	for _, kept := range f.regions {
		beside += kept.Bytes()
	}
	checkRoom := func(bytes int) error {
		if s.Memory > 0 && bytes+beside > s.Memory {
			return fmt.Errorf("matching the archive to a network of %d segments takes over %d MB, and this gateway has %d for that; %w", v.Segments, (bytes+beside)>>20, s.Memory>>20, errNoRoom)
		}
		return ctx.Err()
	}
	if err := checkRoom(v.MapBytes + v.MatcherBytes); err != nil {
		return nil, err
	}
	m, err := networkfiles.Read(ctx, s.Archive.Store, v.Version)
	if err != nil {
		return nil, err
	}
	bytes := m.Bytes()
	atlas, err := tally.NewAtlasWithin(func(more int) error { bytes += more; return checkRoom(bytes) }, m, s.Archive.City)
	if err != nil {
		return nil, err
	}
	if f.regions == nil {
		f.regions = map[string]*tally.Region{}
	}
	f.regions[v.Version] = atlas.Everywhere()
	return f.regions[v.Version], nil
}

func (s *Source) countSegments(ctx context.Context, q *view.Query, region *tally.Region, from, to reading.Second) (counts *segmentCounts, _ error) {
	s.unmask()
	c := s.Archive.City
	return counts, s.again(func() error {
		counts = newSegmentCounts(q, region)
		counts.imported.length = reading.Second(c.HistoryBinS)
		sel := &selection[history.Row]{binning: history.RowBinning(counts.imported.length), imported: counts.imported.add}
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(cap(coreTurns))
		listing := sync.OnceValues(func() (*archive.Listing, error) { return s.list(ctx) })
		var taking sync.Mutex
		for _, shard := range region.Shards {
			reads.Go(func() error {
				return inTurn(ctx, func() error {
					var own *segmentCounts
					want := archive.Want{Extent: past.Extent{Home: shard, From: from, To: to}, Cells: c.CellsOf(shard)}
					err := sel.read(ctx, s, listing, want, past.Bounds{Box: c.Grid.Box, Sectors: ^reading.Sectors(0)}, func(binning pane.Binning[history.Row], _ *archive.Want) func(*past.Block) {
						own = newSegmentCounts(q, region)
						return func(b *past.Block) { own.add(c, q, binning, b) }
					})
					if err == nil {
						taking.Lock()
						defer taking.Unlock()
						counts.merge(own)
					}
					return err
				})
			})
		}
		return reads.Wait()
	})
}

func newSegmentCounts(q *view.Query, region *tally.Region) *segmentCounts {
	return &segmentCounts{region: region, pile: tally.NewPile(&q.Spec, region.Segments), missing: map[reading.Second]map[grid.Cell]city.StationID{}}
}

func (counts *segmentCounts) add(c *city.City, q *view.Query, binning pane.Binning[history.Row], b *past.Block) {
	counter := &tally.Counter{Filter: q.Filter, File: func(second, arrival reading.Second) (f tally.Filing) {
		if row, selected := binning.Of(second, arrival); selected {
			f.Key = tally.Key{Step: row.Start, Arrival: row.Arrival}
		}
		return f
	}}
	if b.From < b.To {
		counts.region.Count(b, nil, []*tally.Counter{counter})
		counts.pile.Add(counter.Lots())
	}
	for _, n := range b.Notes {
		if n.Kind == past.Missing {
			counts.noteMissing(c, binning, b.Extent, &n)
		}
	}
}

func (counts *segmentCounts) noteMissing(c *city.City, binning pane.Binning[history.Row], e past.Extent, n *past.Note) {
	least, greatest := n.Ages()
	arrivals := map[reading.Second]bool{}
	for arrival := max(n.From, e.From); arrival < min(n.To, e.To); arrival++ {
		for age := least; age < greatest+reading.Second(c.HistoryBinS); age += reading.Second(c.HistoryBinS) {
			if row, selected := binning.Of(arrival-min(age, greatest), arrival); selected {
				arrivals[row.Arrival] = true
			}
		}
	}
	cells := []grid.Cell{n.Cell}
	if n.Cell == past.AllCells {
		cells = c.CellsOf(e.Home)
	}
	for arrival := range arrivals {
		for _, cell := range cells {
			counts.lacks(arrival, cell, n.Group)
		}
	}
}

func (counts *segmentCounts) lacks(arrival reading.Second, cell grid.Cell, group city.StationID) {
	if counts.missing[arrival] == nil {
		counts.missing[arrival] = map[grid.Cell]city.StationID{}
	}
	counts.missing[arrival][cell] = group
}

func (counts *segmentCounts) merge(other *segmentCounts) {
	counts.pile.Add(other.pile.Lots)
	for arrival, cells := range other.missing {
		for cell, group := range cells {
			counts.lacks(arrival, cell, group)
		}
	}
}

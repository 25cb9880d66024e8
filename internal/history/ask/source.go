// Package ask answers questions about any past period, and makes the history of queries from before they existed, or where it has holes.
//
// All read one Source. It has each second of arrival from the archive or, if that is too new, from a merger, which has it from
// its cache or the stations. What none of them has is missing, and makes an answer incomplete.
// All of the work is done at the gateway, on a part of its cores, so no live answer waits for it.
//
// The package uses these words:
//
//   - A question asks for a period's answers straight from the readings, without a standing query (question.go). A place is its area,
//     or one of its segments.
//   - To backfill is to make a query's bins from before it existed (backfill.go). To mend is to make the bins that mergers failed to
//     write (mend.go).
//   - A scan reads some hours of some homes, and adds their readings to tallies.
//   - Readings are out of reach if neither the archive nor a merger has them.
package ask

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/history/store"
	"github.com/gridline/gridline/internal/history/succession"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/model/grid"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/schedule"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/quantile/pane"
)

// A Source is a cluster's past, as of one moment.
type Source struct {
	Archive  *archive.Archive
	Cluster  view.Cluster
	Networks map[string]view.Network
	Masks    map[city.GroupID]view.Masks
	AnyGroup []view.SecondRange // masks whose groups are not known
	Moved    []view.SecondRange // the seconds whose readings two clusters may have shared
	Open     reading.Second     // the oldest second of arrival that is not sealed
	Mergers  Mergers
	// Patience is for how long readings that are out of the mergers' reach are asked for again.
	Patience time.Duration
	// Memory is the bytes that making bins may take, or 0 for no limit.
	Memory int
	// GiveUp, if set, is told of the bins that Mend passes although it could not make them.
	GiveUp func(context.Context, wire.GivenUp) error

	unmade wire.GivenUp // of the span that is being mended

	// earlierLate is set once a scan has met an earlier cluster's delayed readings, which this cluster's late_s may not allow for. They
	// then count as if they had come on time, and scans read on past their end to find them.
	earlierLate bool
	// emptyBefore takes all time before the cluster's start as empty, as a live window across that start does. It is cleared if the
	// archive turns out to have some of that time. Without it, only the rest of the cluster's first bin is empty, and earlier time that
	// the archive lacks is missing.
	emptyBefore bool
}

// Mergers have the readings that the stations still keep.
type Mergers interface {
	// Block returns some cells of the first seconds of an extent, or nil if there is no reply. Each try may go to another merger.
	// Readings outside the bounds may be left out.
	Block(ctx context.Context, e past.Extent, cells []grid.Cell, bounds past.Bounds, try int) *past.Block
}

// SourceOf returns the past of a view's cluster at a time. It keeps nothing of the view that may change.
func SourceOf(v *view.View, kept store.Store, log *slog.Logger, millis int64, mergers Mergers) *Source {
	s := &Source{
		Archive: &archive.Archive{Store: succession.Through(kept, &v.Cluster), Cluster: v.Cluster.ID, City: v.City, Log: log},
		Cluster: v.Cluster, Networks: v.Networks, Masks: map[city.StationID]view.Masks{}, Open: v.City.Schedule.Open(millis), Mergers: mergers,
	}
	for id, g := range v.Groups {
		if len(g.Masks.Spans) > 0 {
			s.Masks[id] = g.Masks
		}
	}
	s.Moved = v.Cluster.Succession.Hidden()
	s.Cluster.UnknownPast = s.Cluster.UnknownPast || len(v.Cluster.Succession.Earlier) > 0
	return s
}

// MaskEverywhere adds masks whose groups are not known.
func (s *Source) MaskEverywhere(spans []view.SecondRange) {
	s.AnyGroup = append(s.AnyGroup, spans...)
}

// unmask is for making bins, to which history applies the masks when it is read.
func (s *Source) unmask() { s.Masks, s.AnyGroup, s.Moved = nil, nil, nil }

// masked returns a block that lacks what the masks hide of another, which has the notes of its extent. An earlier cluster's masks
// were carried over for each shard, whichever group had it.
func (s *Source) masked(b *past.Block) *past.Block {
	times, anyGroup := s.Archive.City.Schedule, s.AnyGroup
	for _, span := range s.Masks[b.Home].Spans {
		if span.From < s.Cluster.First {
			anyGroup = append(slices.Clip(anyGroup), view.SecondRange{From: span.From, Through: min(span.Through, s.Cluster.First-1)})
		}
	}
	return &past.Block{Extent: b.Extent, Notes: slices.Concat(b.Masked(times, s.Masks), b.MaskedAtAnyGroup(times, anyGroup), s.missing(b.Extent, s.Moved).Notes)}
}

// SealsSoon reports whether some seconds before an end are not sealed, though they are over, or nearly so.
func (s *Source) SealsSoon(end reading.Second) bool {
	const nearly = 2
	return s.Open < end && end <= reading.SecondOf(s.Archive.City.Schedule.SealTime(s.Open))+nearly
}

// A selection is what a scan counts.
type selection[B comparable] struct {
	survey   *pane.Survey
	from, to reading.Second // seconds of arrival
	binning  pane.Binning[B]
	// selectsAny reports whether the binning may select any second from one up to another.
	selectsAny func(from, to reading.Second) bool
	batch      reading.Second // the most seconds of arrival that are counted between two calls of passed

	take   func(city.StationID, *pane.Tally[B]) // is given each home's part of each hour, one at a time
	passed func(arrival reading.Second)         // all before it has been taken

	assign   func([]pane.Assignment, *frame.Share) []pane.Assignment // if set, it is for Tally.AddAssigned
	imported func(importedSeconds)                                   // if set, is told of them, by several goroutines at once
}

var (
	errEarlierLate = errors.New("the archive has an earlier cluster's delayed readings")
	errEarlierPast = errors.New("the archive has readings from before the cluster")
)

// again calls f, which scans. If the scan finds that the time before the cluster must be read in another way, again changes the
// source's setting and calls f anew, so f must start from nothing each time.
func (s *Source) again(f func() error) error {
	for {
		switch err := f(); {
		case errors.Is(err, errEarlierLate):
			s.earlierLate = true
		case errors.Is(err, errEarlierPast):
			s.emptyBefore = false
		default:
			return err
		}
	}
}

// An unknownRaise is a raise of late_s that a file or a merger states, and the source's schedule lacks. The view may be about to learn
// of it. Or it never will, because the coordinators were put back to a snapshot from before it.
type unknownRaise struct{ schedule.Grace }

func (unknownRaise) Error() string { return "the readings were saved under a longer late_s" }

// withRaises calls f, which must take the schedule from the source each time. If f meets a raise that the schedule lacks, withRaises adds
// it and calls f anew. To allow for more late readings than could come is safe, and to allow for fewer would leave some out.
func (s *Source) withRaises(f func() error) error {
	for {
		err := f()
		raise, met := errors.AsType[unknownRaise](err)
		if !met {
			return err
		}
		a, c := *s.Archive, *s.Archive.City
		c.Schedule = c.Schedule.Including(raise.Grace)
		s.Archive, a.City = &a, &c
	}
}

// scan counts a selection, oldest hours first.
func scan[B comparable](ctx context.Context, s *Source, sel *selection[B]) error {
	const readsInBatch = 256
	homes := sel.survey.Homes()
	batch := max(1, min(reading.Second(readsInBatch/max(1, len(homes))), sel.batch/past.Hour)) * past.Hour
	var taking sync.Mutex
	for from := past.HourOf(sel.from); from < sel.to; from += batch {
		reads, ctx := errgroup.WithContext(ctx)
		reads.SetLimit(readsOfScan)
		listing := sync.OnceValues(func() (*archive.Listing, error) { return s.list(ctx) })
		for hour := from; hour < from+batch; hour += past.Hour {
			first, end := sel.arrivalsIn(s, hour)
			for i := 0; i < len(homes) && first < end; i++ {
				want := archive.Want{Extent: past.Extent{Home: homes[i], From: first, To: end}, Cells: sel.survey.Cells(homes[i])}
				reads.Go(func() error {
					return inTurn(ctx, func() error {
						tally, err := sel.count(ctx, s, listing, want)
						if err == nil {
							taking.Lock()
							defer taking.Unlock()
							sel.take(want.Home, tally)
						}
						return err
					})
				})
			}
		}
		if err := reads.Wait(); err != nil {
			return err
		}
		sel.passed(from + batch)
	}
	return nil
}

// arrivalsIn returns the span of an hour in which anything that is selected may have arrived. It is empty if nothing can have.
func (sel *selection[B]) arrivalsIn(s *Source, hour reading.Second) (from, to reading.Second) {
	from, to = max(hour, sel.from), min(hour+past.Hour, sel.to)
	if from < to && sel.selectsAny(s.Archive.City.Schedule.OldestTaken(from), to) {
		return from, to
	}
	return 0, 0
}

// count returns the tally of a want.
func (sel *selection[B]) count(ctx context.Context, s *Source, listing func() (*archive.Listing, error), want archive.Want) (tally *pane.Tally[B], _ error) {
	err := sel.read(ctx, s, listing, want, sel.survey.Bounds(want.Home), func(binning pane.Binning[B], want *archive.Want) func(*past.Block) {
		tally = pane.NewTally(sel.survey, binning)
		if sel.assign != nil {
			return func(b *past.Block) { tally.AddAssigned(b, sel.assign) }
		}
		if tally.TakesColumns(want.Home) {
			want.Needs, want.AllTimes = tally.Needs, s.earlierLate
		}
		return tally.Add
	})
	return tally, err
}

// read gives the blocks of a want to the function that begin returns. It begins again if a file has been compacted meanwhile.
func (sel *selection[B]) read(ctx context.Context, s *Source, listing func() (*archive.Listing, error), want archive.Want, bounds past.Bounds, begin func(pane.Binning[B], *archive.Want) func(*past.Block)) error {
	const mostTries = 4
	own := want.Extent
	want.Elsewhere = &archive.Elsewhere{From: s.retained()}
	var imported importedSeconds
	binning := sel.binning
	binning.Of = func(second, arrival reading.Second) (none B, _ bool) {
		if arrival != second && imported.has(second) {
			return none, false
		}
		if second < s.Cluster.First {
			arrival = second
		}
		if arrival < own.From || arrival >= own.To {
			return none, false
		}
		return sel.binning.Of(second, arrival)
	}
	end := own.To
	if s.earlierLate {
		end = max(end, min(end+schedule.MaxDelay, s.Cluster.First))
	}
	l, err := listing()
	for try := 1; err == nil; try++ {
		if imported, err = s.importedAround(ctx, l, own); err != nil {
			break
		} else if sel.imported != nil {
			sel.imported(imported)
		}
		add := begin(binning, &want)
		var earlier earlierFiles
		for want.From = own.From; want.From < end && err == nil; want.From = want.To {
			want.To = min(end, past.HourOf(want.From)+past.Hour)
			err = s.readWithForeign(ctx, l, want, bounds, func(b *past.Block) { earlier.note(b, s.Cluster.First); add(b) })
		}
		add(earlier.lacking(own, imported))
		if !errors.Is(err, fs.ErrNotExist) || try == mostTries {
			return err
		}
		l, err = s.list(ctx)
	}
	return err
}

func (s *Source) list(ctx context.Context) (*archive.Listing, error) {
	a := *s.Archive
	a.Store = yieldingStore{a.Store}
	return a.List(ctx)
}

// onlyInBins returns a block that lacks the seconds whose readings came from another cluster as bins alone.
func (s *Source) onlyInBins(e past.Extent) *past.Block { return s.missing(e, s.Cluster.BinsAlone()) }

// missing returns a block that lacks the readings of some seconds, whenever they arrived.
func (s *Source) missing(e past.Extent, seconds []view.SecondRange) *past.Block {
	b := &past.Block{Extent: e}
	for _, span := range seconds {
		for _, n := range past.Throughout(e, s.Archive.City.Schedule, past.Missing) {
			b.Notes = n.AppendAbout(b.Notes, span)
		}
	}
	return b
}

// read gives add each second of a want once, and what the masks take from it.
func (s *Source) read(ctx context.Context, l *archive.Listing, want archive.Want, bounds past.Bounds, add func(*past.Block)) error {
	times := s.Archive.City.Schedule
	var unknownLate error
	var noted past.Extent // An extent's first block has its notes.
	take := func(b *past.Block) {
		for _, g := range b.Later {
			if earlier := g.From < s.Cluster.First; earlier && b.From < s.Cluster.First && !s.earlierLate {
				unknownLate = errEarlierLate
			} else if !earlier && b.From >= s.Cluster.First && times.LateOf(g.From) < g.Delay {
				unknownLate = unknownRaise{g}
			}
		}
		add(b)
		if len(s.Masks)+len(s.AnyGroup)+len(s.Moved) > 0 && b.Extent != noted {
			noted = b.Extent
			add(s.masked(b))
		}
	}
	earlier := false
	gaps, err := l.Read(ctx, want, func(b *past.Block) { earlier = earlier || b.From < s.Cluster.First; take(b) })
	if earlier && s.emptyBefore {
		return errEarlierPast
	}
	for _, gap := range gaps {
		s.fill(ctx, gap, want.Cells, bounds, take)
	}
	return cmp.Or(err, ctx.Err(), unknownLate)
}

// retained returns the first second of arrival that the stations still keep.
func (s *Source) retained() reading.Second {
	return max(s.Cluster.First, min(s.Cluster.Archive.Before, s.Archive.City.Schedule.Retained(s.Open)))
}

// fill gives take a block for every second of an extent that the archive lacks. Time before the cluster is empty or missing, seconds
// that the stations still keep are asked of the mergers, and all others are missing.
func (s *Source) fill(ctx context.Context, rest past.Extent, cells []grid.Cell, bounds past.Bounds, take func(*past.Block)) {
	c := s.Archive.City
	upTo := func(end reading.Second) past.Extent {
		return past.Extent{Home: rest.Home, From: rest.From, To: min(end, rest.To)}
	}
	pass := func(b *past.Block) {
		if b.Valid() {
			take(b)
			rest.From = b.To
		}
	}
	if bin := reading.Second(c.HistoryBinS); !s.emptyBefore {
		pass(past.OutOfReach(upTo(s.Cluster.First/bin*bin), c.Schedule))
	}
	if !s.Cluster.UnknownPast {
		pass(past.Unwatched(upTo(s.Cluster.First)))
	}
	pass(past.OutOfReach(upTo(s.retained()), c.Schedule))
	deadline := time.Now().Add(s.Patience)
	for try := 0; upTo(s.Open).Valid() && ctx.Err() == nil; {
		var b *past.Block
		withoutCore(func() { b = s.Mergers.Block(ctx, upTo(s.Open), cells, bounds, try) })
		if b != nil && b.Complete() {
			pass(b)
			deadline = time.Now().Add(s.Patience)
		} else {
			try++
			if time.Now().After(deadline) {
				if b != nil {
					pass(b)
				}
				break
			}
		}
	}
	pass(past.OutOfReach(rest, c.Schedule))
}

package ask

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/gridline/gridline/internal/history/archive"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
)

// Idle returns, in order, the stretches of a span in which the whole city is known to have no reading for good. An older cluster's may be adopted for those.
//
// Any but the one at the span's start lasted a bin at least, and was fully observed. Senders may have moved here by then,
// and an outage would leave both clusters without their readings.
func (s *Source) Idle(ctx context.Context, from, to reading.Second) ([]past.Extent, error) {
	noted, err := s.idleNotes(ctx)
	if err != nil {
		return nil, err
	}
	idle, err := s.searchIdle(ctx, from, to+reading.Second(s.Archive.City.HistoryBinS), noted, true)
	return past.Common(idle, []past.Extent{{From: from, To: to}}), err
}

// finalBefore returns the first second to which a grace can still add, or has only just ceased to.
func (s *Source) finalBefore() reading.Second {
	end := s.Open
	for _, g := range s.Archive.City.Schedule.Later() {
		end = min(end, max(g.From, s.Open-1-g.Delay))
	}
	return end
}

// What is known of a second. The greater stands.
const (
	quiet = iota
	unobserved
	maybeBusy
	notedIdle
)

type idleSearch struct {
	*Source
	from    reading.Second
	unused  bool // no sender had come before the span
	mu      sync.Mutex
	seconds []byte
}

// searchIdle reads more and more homes at a time, and of each only what may still be idle. So it reads little of a busy city.
func (s *Source) searchIdle(ctx context.Context, from, to reading.Second, noted []past.Extent, unused bool) ([]past.Extent, error) {
	search := &idleSearch{Source: s, from: from, unused: unused, seconds: make([]byte, max(0, min(to, s.finalBefore())-from))}
	for _, e := range noted {
		search.mark(e.From, e.To, notedIdle)
	}
	l, err := s.list(ctx)
	homes := s.Archive.City.Stations
	for n, retries := 1, 4; len(homes) > 0 && err == nil; n = min(2*n, readsOfScan, len(homes)) {
		dues := search.dues()
		reads, readCtx := errgroup.WithContext(ctx)
		for i := 0; i < n && len(dues) > 0; i++ {
			reads.Go(func() error {
				return inTurn(readCtx, func() error { return search.readHome(readCtx, l, homes[i].ID, dues) })
			})
		}
		if err = reads.Wait(); errors.Is(err, fs.ErrNotExist) && retries > 0 { // A file has been compacted.
			retries--
			l, err = s.list(ctx)
		} else {
			homes = homes[n:]
		}
	}
	if err != nil {
		return nil, err
	}
	return search.stretches(), nil
}

func (s *idleSearch) mark(from, to reading.Second, state byte) {
	for i := max(0, from-s.from); i < min(to-s.from, reading.Second(len(s.seconds))); i++ {
		s.seconds[i] = max(s.seconds[i], state)
	}
}

// stretches returns those that may be idle, by what has been read.
func (s *idleSearch) stretches() (all []past.Extent) {
	start := 0
	for i := range len(s.seconds) + 1 {
		if i < len(s.seconds) && s.seconds[i] != maybeBusy && (s.seconds[i] != unobserved || start == 0 && s.unused) {
			continue
		}
		if i-start >= s.Archive.City.HistoryBinS || start == 0 && i > 0 {
			all = append(all, past.Extent{From: s.from + reading.Second(start), To: s.from + reading.Second(i)})
		}
		start = i + 1
	}
	return all
}

// dues returns the due seconds that are yet to be looked at, in extents of no more than an hour.
// It has none of those between a second's graces, which may be hours of a busy city.
func (s *idleSearch) dues() (all []past.Extent) {
	var dues []reading.Second
	for _, e := range s.stretches() {
		for _, g := range s.Archive.City.Schedule.All() {
			for second := max(e.From, g.From); second < e.To; second++ {
				if s.seconds[second-s.from] != notedIdle {
					dues = append(dues, g.Due(second))
				}
			}
		}
	}
	slices.Sort(dues)
	for _, due := range slices.Compact(dues) {
		if n := len(all); n > 0 && all[n-1].To == due && due%past.Hour != 0 {
			all[n-1].To++
		} else {
			all = append(all, past.Extent{From: due, To: due + 1})
		}
	}
	return all
}

func (s *idleSearch) readHome(ctx context.Context, l *archive.Listing, home city.StationID, dues []past.Extent) error {
	adopted, err := l.Adopted(ctx, home, s.from, dues[len(dues)-1].To)
	take := func(b *past.Block) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, c := range b.Cells {
			for second := range b.Seconds(c) {
				if !past.Has(adopted, second) {
					s.mark(second, second+1, maybeBusy)
				}
			}
		}
		for _, n := range b.Notes {
			for _, e := range past.Without([]past.Extent{{From: max(n.From, b.From) - n.Delay, To: min(n.To, b.To) - n.Delay}}, adopted) {
				s.mark(e.From, e.To, map[past.Kind]byte{past.Missing: maybeBusy, past.Unobserved: unobserved}[n.Kind])
			}
		}
	}
	c := s.Archive.City
	for i := 0; i < len(dues) && err == nil && len(c.CellsOf(home)) > 0; i++ {
		want := archive.Want{Extent: past.Extent{Home: home, From: dues[i].From, To: dues[i].To}, Cells: c.CellsOf(home)}
		err = s.read(ctx, l, want, past.Bounds{Box: c.Grid.Box, Sectors: ^reading.Sectors(0)}, take)
	}
	return err
}

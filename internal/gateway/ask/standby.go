package ask

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
)

// A cluster without an archive forgets after the retention when it had no readings. But it may be standing by for a move, and then
// adopts an older cluster's bins of that time. So the store has an empty file for each idle stretch, which says so by its name.
const (
	idleName = "s%d-%d"
	// A cluster that has fallen idle so often is in service.
	mostIdleNotes = 100
)

// A Standby keeps those notes. Any number may do so at once.
type Standby struct {
	// HoldFrom is what the view's Cluster.Standby should be after the last Note. Gateways or the store may be away before the next.
	HoldFrom reading.Second

	searchedTo reading.Second
	wasBusy    bool // just before that
}

// Note should be called several times within each retention. Of a cluster that stays busy it reads one second.
func (b *Standby) Note(ctx context.Context, s *Source) (err error) {
	b.HoldFrom = s.Cluster.Standby
	if b.HoldFrom == 0 && b.searchedTo == 0 && s.Archive.City.Schedule.Retained(s.Open) <= s.Cluster.First {
		b.HoldFrom = s.Cluster.First
	}
	for more := true; more && err == nil; {
		more, err = b.noteSome(ctx, s)
	}
	return err
}

// noteSome searches an hour at most, so that a long absence is made up for even if each Note runs out of time.
func (b *Standby) noteSome(ctx context.Context, s *Source) (more bool, _ error) {
	c, to := s.Archive.City, s.finalBefore()
	bin := reading.Second(c.HistoryBinS)
	noted, err := s.idleNotes(ctx)
	if err != nil {
		return false, err
	} else if len(noted) >= mostIdleNotes {
		b.HoldFrom = 0
		return false, nil
	}
	retained, held := c.Schedule.Retained(s.Open), s.Cluster.StandbyHold()
	from := max(s.Cluster.First, min(retained, held), b.searchedTo-bin)
	unused := from == s.Cluster.First
	for _, e := range noted {
		if e.To >= from {
			from, unused = e.To, e.From == s.Cluster.First
		}
	}
	if from >= to {
		return false, nil
	}
	if more = from < retained && from+past.Hour < to; more {
		to = from + past.Hour
	}
	if from >= retained && (b.wasBusy || b.searchedTo == 0 && !unused && held == view.NoHold) {
		if idle, err := s.searchIdle(ctx, to-1, to, nil, true); err != nil {
			return false, err
		} else if len(idle) == 0 {
			b.searchedTo, b.wasBusy, b.HoldFrom = to, true, 0
			return false, nil
		}
	}
	idle, err := s.searchIdle(ctx, from, to, nil, unused)
	for i := 0; i < len(idle) && err == nil; i++ {
		if e := idle[i]; unused || past.Has(noted, e.From-1) || e.To-e.From >= bin {
			err = s.noteIdle(ctx, e, noted)
		}
	}
	if err != nil {
		return false, err
	}
	b.searchedTo, b.wasBusy, b.HoldFrom = to, !past.Has(idle, to-1), max(to-bin, s.Cluster.First)
	if len(idle) == 0 {
		b.HoldFrom = 0
	}
	return more && len(idle) > 0, nil
}

func (s *Source) idleFolder() string { return path.Join(s.Cluster.ID, "_idle") }

func (s *Source) idleNotes(ctx context.Context) (noted []past.Extent, _ error) {
	entries, err := s.Archive.Store.List(ctx, s.idleFolder())
	for _, entry := range entries {
		var e past.Extent
		if _, err := fmt.Sscanf(entry.Name, idleName, &e.From, &e.To); err == nil {
			noted = append(noted, e)
		}
	}
	return noted, err
}

// noteIdle writes one note in place of those that a stretch touches.
func (s *Source) noteIdle(ctx context.Context, idle past.Extent, noted []past.Extent) error {
	pathOf := func(e past.Extent) string { return path.Join(s.idleFolder(), fmt.Sprintf(idleName, e.From, e.To)) }
	touched := slices.DeleteFunc(slices.Clone(noted), func(e past.Extent) bool { return e.To < idle.From || idle.To < e.From })
	for _, e := range touched {
		idle.From, idle.To = min(idle.From, e.From), max(idle.To, e.To)
	}
	err := s.Archive.Store.Write(ctx, pathOf(idle), nil)
	for _, e := range touched {
		if err == nil && e != idle {
			err = s.Archive.Store.Remove(ctx, pathOf(e))
		}
	}
	return err
}

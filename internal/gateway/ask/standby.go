package ask

import (
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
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
	searchedTo reading.Second
	wasBusy    bool // just before that
}

// Note must be called several times within each retention. Of a cluster that stays busy it reads one second.
func (b *Standby) Note(ctx context.Context, s *Source) error {
	c, to := s.Archive.City, s.finalBefore()
	noted, err := s.idleNotes(ctx)
	if err != nil || len(noted) >= mostIdleNotes {
		return err
	}
	from := max(s.Cluster.First, c.Schedule.Retained(s.Open), b.searchedTo-reading.Second(c.HistoryBinS))
	unused := from == s.Cluster.First
	for _, e := range noted {
		if e.To >= from {
			from, unused = e.To, e.From == s.Cluster.First
		}
	}
	if from >= to {
		return nil
	}
	if b.wasBusy || b.searchedTo == 0 && !unused {
		if idle, err := s.searchIdle(ctx, to-1, to, nil, true); len(idle) == 0 {
			b.searchedTo, b.wasBusy = to, true
			return err
		}
	}
	idle, err := s.searchIdle(ctx, from, to, nil, unused)
	for i := 0; i < len(idle) && err == nil; i++ {
		if e := idle[i]; unused || past.Has(noted, e.From-1) || int(e.To-e.From) >= c.HistoryBinS {
			err = s.noteIdle(ctx, e, noted)
		}
	}
	if err == nil {
		b.searchedTo, b.wasBusy = to, !past.Has(idle, to-1)
	}
	return err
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

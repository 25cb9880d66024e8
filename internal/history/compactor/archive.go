package compactor

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// An archiveTask compacts and expires the archive, finishes the imports that were cut short, and makes the
// bins that history still lacks. It does so once for each span that the archive has completed.
type archiveTask struct {
	*Handle
	pace Pace

	tidied       reading.Second // the end of the last span that was tried
	failures     int            // in a row, for that span
	retryAt      time.Duration
	importsSince time.Time // all imports before this time are finished
}

func (t *archiveTask) plan(now node.Now) work {
	if !t.hasArchive(now) {
		return nil
	}
	v := t.Gateway.View()
	end := min(v.Cluster.MostlyArchived(), v.City.Schedule.Open(t.Gateway.Millis(now))) / t.pace.Span * t.pace.Span
	if end != t.tidied {
		t.tidied, t.failures = end, 0
	} else if t.failures == 0 || now.Mono < t.retryAt {
		return nil
	}
	s, kept := t.source(now), t.history()
	s.GiveUp = func(ctx context.Context, g wire.GivenUp) error {
		return t.call(ctx, control.Request{Audit: control.AbandonedBins(g.From, g.To, "the archive lacks their readings too", g.IDs)})
	}
	return func(ctx context.Context) (time.Duration, error) {
		a, hour := s.Archive, past.HourOf(end)
		err := errors.Join(
			a.Imports().Compact(ctx, time.Unix(int64(hour), 0).Add(-t.pace.Settle), time.Time{}),
			a.Expire(ctx, hour, s.Cluster.Archive.Days),
			a.Compact(ctx, hour, s.Cluster.ArchiveLead.Behind...),
			a.TidyImported(ctx, t.importsSince),
			t.mend(ctx, s, kept, func(standing []*view.Query) error { return s.Mend(ctx, kept, standing, t.pace.Span) }))
		if err != nil {
			t.failures, t.retryAt = t.failures+1, now.Mono+t.pace.Archive<<min(t.failures, 6)
		} else {
			t.failures, t.importsSince = 0, time.UnixMilli(now.Wall).AddDate(0, 0, -1) // The store's clock may differ, and a write may reach it late.
		}
		return t.pace.Archive, err
	}
}

// mend gives a source its memory, and calls work with the standing queries.
func (h *Handle) mend(ctx context.Context, s *ask.Source, kept *history.History, work func(standing []*view.Query) error) error {
	standing, err := h.NoteDeletions(ctx, kept, h.Env.CatchUp(ctx) == nil) // or a span could be passed without a query that was just deleted
	if err != nil {
		return err
	}
	h.Env.WithMemory(func(bytes int) {
		s.Memory = bytes
		err = work(standing)
	})
	return err
}

// A catchUpTask makes the bins that expired while the archive still waited for their readings, as after a long outage of some stations.
// Mergers leave those to the archive, and the archiveTask would come to them only after up to two spans.
type catchUpTask struct {
	*Handle
	pace Pace

	begun bool
	from  reading.Second // the first bin that may be of that kind, or 0
}

func (t *catchUpTask) plan(now node.Now) work {
	if !t.hasArchive(now) {
		return nil
	}
	v := t.Gateway.View()
	bin, times := reading.Second(v.City.HistoryBinS), &v.City.Schedule
	archived, expired := v.Cluster.Archive.Before/bin*bin, times.Retained(times.Open(t.Gateway.Millis(now)))/bin*bin
	if !t.begun { // The archive may have caught up during another gateway's term.
		t.begun, t.from = true, max(min(archived, expired)/t.pace.Span*t.pace.Span, v.Cluster.First/bin*bin)
	} else if t.from == 0 && archived < expired {
		t.from = archived
	}
	from, to, next := t.from, min(archived, expired+bin), archived
	if archived >= expired {
		next = 0
	}
	if from == 0 || to <= from {
		t.from = min(t.from, next)
		return nil
	}
	s, kept := t.source(now), t.history()
	return func(ctx context.Context) (time.Duration, error) {
		err := t.mend(ctx, s, kept, func(standing []*view.Query) error { return s.MendBetween(ctx, kept, standing, from, to, t.pace.Span) })
		if err == nil {
			t.from = next
		}
		return pauseAfter(err, time.Second, t.pace.Archive)
	}
}

// A backfillTask makes the old bins of the queries that ask for them.
type backfillTask struct {
	*Handle
	backfiller ask.Backfiller
	segments   ask.SegmentFiller
	queries    []*view.Query // the queries that ask for a backfill
	revision   int64         // the revision at which queries was read
}

func newBackfillTask(h *Handle) *backfillTask {
	return &backfillTask{Handle: h, backfiller: ask.Backfiller{Gateway: h.Name}, revision: -1}
}

func (t *backfillTask) plan(now node.Now) work {
	revision := t.Gateway.QueriesRevision()
	if !t.hasArchive(now) || revision == t.revision && len(t.queries) == 0 {
		return nil
	}
	var changed iter.Seq[*view.Query]
	if revision != t.revision {
		changed, t.revision = t.Gateway.Standing(true), revision
	}
	s, kept := t.source(now), t.history()
	return func(ctx context.Context) (time.Duration, error) {
		if changed != nil {
			t.queries = slices.Collect(changed)
		}
		var more bool
		var err error
		if len(t.queries) > 0 {
			t.Env.WithMemory(func(bytes int) {
				s.Memory = bytes
				more, err = t.backfiller.Advance(ctx, s, kept, t.queries)
				moreSegments, failure := t.segments.Backfill(ctx, s, kept, t.queries)
				more, err = more || moreSegments, errors.Join(err, failure)
			})
		}
		if more {
			return pauseAfter(err, 0, 5*time.Second)
		}
		return pauseAfter(err, time.Second, 5*time.Second)
	}
}

package compactor

import (
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/history/ask"
	"github.com/gridline/gridline/internal/model/past"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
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
	return func(ctx context.Context) (time.Duration, error) {
		a, hour := s.Archive, past.HourOf(end)
		err := errors.Join(
			a.Imports().Compact(ctx, time.Unix(int64(hour), 0).Add(-t.pace.Settle), time.Time{}),
			a.Expire(ctx, hour, s.Cluster.Archive.Days),
			a.Compact(ctx, hour, s.Cluster.ArchiveLead.Behind...),
			a.TidyImported(ctx, t.importsSince),
			t.mend(ctx, s, kept))
		if err != nil {
			t.failures, t.retryAt = t.failures+1, now.Mono+t.pace.Archive<<min(t.failures, 6)
		} else {
			t.failures, t.importsSince = 0, time.UnixMilli(now.Wall).AddDate(0, 0, -1) // The store's clock may differ, and a write may reach it late.
		}
		return t.pace.Archive, err
	}
}

func (t *archiveTask) mend(ctx context.Context, s *ask.Source, kept *history.History) error {
	standing, err := t.NoteDeletions(ctx, kept, t.Env.CatchUp(ctx) == nil) // or a span could be passed without a query that was just deleted
	if err != nil {
		return err
	}
	t.Env.WithMemory(func(bytes int) {
		s.Memory = bytes
		err = s.Mend(ctx, kept, standing, t.pace.Span)
	})
	return err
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

package compactor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
)

// changeKey is the key of a record with the last minute in which a request has changed old days. The request's gateway may not be the compactor's.
const changeKey = "history/changed"

// NoteChange tells the compactor that a request has changed old days, so that it compacts them soon. If the call fails, they wait for
// the next round of all days, which is some hours away.
func (h *Handle) NoteChange(ctx context.Context) {
	var minute []byte
	var noted bool
	err := h.Env.Locked(func(now node.Now) error {
		minute = fmt.Append(nil, h.Gateway.Millis(now)/time.Minute.Milliseconds())
		noted = bytes.Equal(minute, h.Gateway.View().Records[changeKey])
		return nil
	})
	if err == nil && !noted {
		_ = h.call(ctx, control.Request{WriteRecord: &control.RecordWrite{Key: changeKey, Value: minute}})
	}
}

// A binsTask merges, sums and expires the files of bins, and adds the descriptions of new and changed queries to their definitions.
// Mergers write the rest of a definition, but are not sent descriptions.
//
// A bucket charges for each listing. So it looks at the old days only a few times a day, and after a request has changed some.
type binsTask struct {
	*Handle
	pace Pace

	allDaysAt    time.Duration // when the old days are next due
	allDaysUntil time.Duration // until then every round covers the old days, because a request has changed some
	change       []byte        // the value under changeKey, as last seen
	definedAt    int64         // the revision of the queries whose descriptions the store has
}

func (t *binsTask) plan(now node.Now) work {
	if t.Gateway.Ready(now) != nil {
		return nil
	}
	v, kept, revision, began := t.Gateway.View(), t.history(), t.Gateway.QueriesRevision(), t.timeAt(now)
	kept.GrowsFor = v.City.Schedule.Late()
	for _, d := range v.Deleted {
		if end := d.End(v.City); kept.FirstUnreleased == 0 || end < kept.FirstUnreleased {
			kept.FirstUnreleased = end
		}
	}
	allDays := t.tendsAllDays(now, v.Records[changeKey])
	if !allDays {
		kept.TendFrom = reading.Second(began.AddDate(0, 0, -1).Unix())
	}
	standing, expired := t.Gateway.Standing(false), began.AddDate(0, 0, -v.City.HistoryDays)
	return func(ctx context.Context) (time.Duration, error) {
		kept.Standing = keysOf(standing)
		var err error
		if allDays || revision != t.definedAt {
			err = t.define(ctx, kept, revision)
		}
		err = errors.Join(err, kept.Compact(ctx, began.Add(-t.pace.Settle), expired))
		if allDays {
			err = errors.Join(err, t.expireMaps(ctx, kept.Cluster, expired))
		}
		compacted := began
		_ = t.Env.Locked(func(now node.Now) error {
			compacted = t.timeAt(now)
			return nil
		})
		return t.pace.Bins, errors.Join(err, kept.Sum(ctx, compacted))
	}
}

// expireMaps keeps the versions that the networks list. It does nothing without the leader, since a stale view may lack some.
func (t *binsTask) expireMaps(ctx context.Context, cluster string, before time.Time) error {
	return t.Folder(cluster).ExpireMaps(ctx, before, func() (listed []string, known bool) {
		known = t.Env.CatchUp(ctx) == nil && t.Env.Locked(func(node.Now) error {
			for _, n := range t.Gateway.View().Networks {
				for _, v := range n.Versions {
					listed = append(listed, v.Version)
				}
			}
			return nil
		}) == nil
		return listed, known
	})
}

// timeAt returns the earlier of the cluster's time and the machine's, since files expire by it. It needs the node's lock.
func (t *binsTask) timeAt(now node.Now) time.Time {
	return time.UnixMilli(min(t.Gateway.Millis(now), now.Wall))
}

func (t *binsTask) tendsAllDays(now node.Now, change []byte) bool {
	const allDaysEvery = 6 * time.Hour
	if !bytes.Equal(change, t.change) { // The files must settle, be merged and then be summed.
		t.change, t.allDaysUntil = change, now.Mono+t.pace.Settle+3*t.pace.Bins
	}
	if now.Mono < t.allDaysAt && now.Mono >= t.allDaysUntil {
		return false
	}
	t.allDaysAt = now.Mono + allDaysEvery
	return true
}

// define brings the store's definitions up to date: it marks the deleted queries, and adds what it lacks of the standing ones.
func (t *binsTask) define(ctx context.Context, kept *history.History, revision int64) error {
	standing, err := t.NoteDeletions(ctx, kept, t.Env.CatchUp(ctx) == nil)
	if err == nil {
		err = kept.Define(ctx, standing)
	}
	if err == nil {
		t.definedAt = revision
	}
	return err
}

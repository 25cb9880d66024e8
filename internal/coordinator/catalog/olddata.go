package catalog

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/coordinator/state"
	"github.com/gridline/gridline/internal/model/control"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/upgrade/format8"
)

const (
	// redateEvery is the time between runs of RedateQueries. It is long, since each run looks at every query that version 0.3.0
	// made.
	redateEvery = 30 * time.Second
	// A query that is dated less than this many milliseconds ahead is left to wait.
	minAheadMS = 10_000
	// redatedBytes bounds what one commit takes.
	redatedBytes = 4 << 20
)

// RedateQueries corrects the standing queries that version 0.3.0 dated in the future by a wrong clock, and that would have no
// window until that date. Each becomes a new generation, as if it had been changed. Most stations must be alive.
//
// A query that was made before the clocks were set back is dated in the future too. But its subscribers may have had windows, and
// must not be sent earlier ones. The groups have then sealed seconds about as late as its date, so it is left alone. So is a
// query that was changed, since its subscribers have had a gap up to its date.
func (c *Catalog) RedateQueries(now node.Now, b *state.Batch) {
	if now.Mono < c.redateAt {
		return
	}
	c.redateAt = now.Mono + redateEvery
	millis, known := c.StationTime(now)
	sealed := c.newestSeal()
	if !known || sealed < millis-minAheadMS { // the stations may not have read their logs yet
		return
	}
	reached := max(millis, sealed)
	var ahead []string
	for id, q := range c.queries.Unconfirmed() {
		if q.Created > reached+minAheadMS {
			ahead = append(ahead, id)
		}
	}
	slices.Sort(ahead)
	bytes := 0
	for _, id := range ahead {
		if q := b.Queries.Peek(id); q == nil || q.Confirmed || q.Changed != nil {
			continue
		}
		q := *b.Queries.Get(id)
		bytes += control.Size(&q)
		if bytes > max(redatedBytes, c.maxRowBytes) {
			c.redateAt = now.Mono
			return
		}
		q.Changed = q.ChangeAt(c.sealedAt(millis))
		q.Key = c.nextKey(b, millis)
		q.Created, q.Confirmed = millis, true
		q.FirstEnd = c.firstEnd(&q)
		b.Queries.Put(&q)
	}
}

// newestSeal returns the start of the newest second that any station has reported as sealed, in milliseconds.
func (c *Catalog) newestSeal() (millis int64) {
	for _, m := range c.Registry.ByID {
		if m.Load != nil {
			for _, g := range m.Load.Groups {
				millis = max(millis, g.Sealed.Millis())
			}
		}
	}
	return millis
}

// MigrateDeleted gives rows to the deleted queries that 0.9.0 kept in records, and reports whether there were any. It also uses
// up a key. A merger's report then counts only once the merger has heard of that key, and so of those rows, whose frames it would
// otherwise release.
func (c *Catalog) MigrateDeleted(b *state.Batch, millis int64) bool {
	if c.migrated {
		return false
	}
	keys, deleted := format8.UnrecordedQueries(c.View)
	for _, d := range deleted {
		keepRow(b, d)
	}
	for _, key := range keys {
		state.Drop(&b.Records, key)
	}
	c.migrated = len(keys) == 0
	if !c.migrated {
		c.nextKey(b, millis)
	}
	return !c.migrated
}

package network

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/gridline/gridline/internal/history"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/roads/tally"
)

// A territory keeps no list of the bins that it has failed to write. It compares the store with what should be there, and remakes the rest from the stations.
// That covers restarts, outages, changed and deleted queries, new layouts and a lost store. The stations hold their frames until then.

// In seconds.
const (
	checkEvery  = 3  // while the store lacks a bin
	remakeAfter = 5  // the last try of a bin that still lacks something
	slowStore   = 15 // after which a job of the store may never end
	partnerLead = 10 // by which the first merger of a pair writes before the second
)

// triesToGiveUp is in how many tries in a row every station must have said that it lacks some readings, before a bin that is older
// than the retention is given up.
const triesToGiveUp = 3

// A ledger is what the store has of one query's history, over all its changes.
type ledger struct {
	row     *view.Query
	deleted *view.Deleted // nil while it stands

	checkedTo reading.Second   // 0 before the first check
	missing   []reading.Second // bins of arrival, in order, that are not given up
	attempts  map[reading.Second]*attempt
}

// end returns the end of the query's last bin.
func (l *ledger) end(c *city.City) reading.Second {
	if l.deleted == nil {
		return lastSecond
	}
	return l.deleted.End(c)
}

// An attempt is how a missing bin has fared.
type attempt struct {
	lacking []city.ShardID // the store has the segments that are not near these shards; nil if it is not known to have any
	needs   []city.ShardID // the shards that the lacking segments need
	at      reading.Second
	futile  int  // tries in a row after which nothing more could come
	cramped bool // the merger had no room for the last try
	givenUp bool
	done    bool // the store has all that the deleted query needs of it, which the file's name cannot say
}

// recording is a territory's dealings with the store, which has one job at a time.
type recording struct {
	ledgers   map[uint64]*ledger // by the key of the history
	deleted   map[string]view.Deleted
	stored    *history.StoredSegments // as of the last check
	mapCheck  history.MapCheck        // used only by the check that is under way
	checkedAt reading.Second          // when that began
	stale     bool                    // something has been written since, or a query has come

	busy    bool
	began   reading.Second // when the last job did
	writes  []func()       // that wait for their turn
	failure error          // of the last job
	givenUp wire.GivenUp
}

// NoteDeleted takes some of the view's deleted queries.
func (t *Territory) NoteDeleted(deleted map[string]view.Deleted) {
	for id, d := range deleted {
		if d.Network != "" {
			t.deleted[id], t.changed = d, true
		}
	}
}

// openLedgers gives a ledger to each query that may have bins to write.
func (t *Territory) openLedgers() {
	maps.DeleteFunc(t.deleted, func(id string, d view.Deleted) bool { return t.View.Deleted[id].Query == nil || !t.View.AwaitsBins(d) })
	newest := map[uint64]ledger{}
	note := func(l ledger) {
		if other := newest[l.row.HistoryKey()]; t.History != nil && l.row.KeepsHistory() && (other.row == nil || other.row.Key <= l.row.Key) {
			newest[l.row.HistoryKey()] = l
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.deleted)) {
		note(ledger{row: t.deleted[id].Query, deleted: new(t.deleted[id])})
	}
	for _, row := range t.rows {
		note(ledger{row: row})
	}
	maps.DeleteFunc(t.ledgers, func(key uint64, _ *ledger) bool { return newest[key].row == nil })
	for key, l := range newest {
		// A query that is restored needs more of the same bins of arrival, so it starts afresh.
		if old := t.ledgers[key]; old == nil || old.end(t.View.City) < l.end(t.View.City) {
			t.ledgers[key], t.stale = &ledger{attempts: map[reading.Second]*attempt{}}, true
		}
		t.ledgers[key].row, t.ledgers[key].deleted = l.row, l.deleted
	}
}

// firstBin returns the query's first bin whose frames the stations may still have.
func (t *Territory) firstBin(l *ledger) reading.Second {
	cluster := &t.View.Cluster
	first := max(min(t.View.FirstHold(t.newest), cluster.HistoryHold()), l.row.FirstBin(t.binLength()))
	if cluster.UnknownPast {
		return max(first, ceilTo(cluster.First, t.binLength()))
	}
	return first
}

func (t *Territory) binLength() reading.Second { return reading.Second(t.View.City.HistoryBinS) }

// useStore starts the next write, or else a check if one is due.
func (t *Territory) useStore() {
	if t.busy {
		return
	}
	if len(t.writes) > 0 {
		write := t.writes[0]
		t.writes = slices.Delete(t.writes, 0, 1)
		write()
		return
	}
	from, to, lacks := lastSecond, floorTo(t.newest+1, t.binLength()), false
	for _, l := range t.ledgers {
		from, lacks = min(from, t.firstBin(l)), lacks || len(l.missing) > 0
	}
	due := t.stale || t.checkedAt+1 < to || (lacks || t.failure != nil) && t.newest >= t.checkedAt+checkEvery
	if !due || from >= to || t.checkedAt == t.newest {
		return
	}
	var stored *history.StoredSegments
	var removed []uint64
	h, length, ledgers, rows := *t.History, t.binLength(), maps.Clone(t.ledgers), map[uint64]*view.Query{}
	h.Networks = t.View.Networks
	for key, l := range ledgers {
		rows[key] = l.row
	}
	t.checkedAt, t.stale = t.newest, false
	t.inBackground(func(ctx context.Context) (err error) {
		stored, err = t.mapCheck.StoredSegments(ctx, &h, rows, from, to, length)
		if err == nil && len(ledgers) > 0 {
			removed, err = h.Tombstones(ctx) // They are written before the bins go.
		}
		return err
	}, func(err error) {
		if err != nil {
			return
		}
		t.stored = stored
		for _, key := range slices.Sorted(maps.Keys(ledgers)) {
			t.compare(ledgers[key], max(from, t.firstBin(ledgers[key])), to, slices.Contains(removed, key))
		}
	})
}

// storeIsAway reports whether the store fails or hangs.
func (t *Territory) storeIsAway() bool {
	return t.failure != nil || t.busy && t.newest >= t.began+slowStore
}

func (t *Territory) inBackground(work func(context.Context) error, then func(error)) {
	var err error
	t.busy, t.began = true, t.newest
	t.Env.Background(func() { err = work(context.Background()) }, func(node.Now) {
		if err != nil && t.failure == nil {
			t.Log.Error("cannot write the history of segments; its bins are made again later", "error", err)
		}
		t.busy, t.failure = false, err
		then(err)
	})
}

// compare sets a ledger's missing bins to those of a span that the store lacks, and gives up those that can no longer be made. removed
// says that a user has removed the query's history.
func (t *Territory) compare(l *ledger, from, to reading.Second, removed bool) {
	const mostUntried = 1024
	key, length, times := l.row.HistoryKey(), t.binLength(), &t.View.City.Schedule
	l.checkedTo, l.missing = to, nil
	if l.deleted != nil && removed {
		from = to
	} else if l.deleted != nil {
		to = min(to, l.deleted.ArrivalsEnd(t.View.City))
	}
	maps.DeleteFunc(l.attempts, func(bin reading.Second, _ *attempt) bool { return bin < from || t.stored.Has(key, bin, t.Place) })
	for bin, untried := from, 0; bin < to && untried < mostUntried; bin += length {
		if t.stored.Has(key, bin, t.Place) {
			continue
		}
		expired, a := bin+length <= times.Retained(t.newest), l.attempts[bin]
		if needed := t.View.NextNeededBin(bin); expired && needed > bin {
			bin = needed - length
			continue
		}
		if a == nil {
			l.missing, untried = append(l.missing, bin), untried+1
			continue
		}
		if !t.stored.HasSome(key, bin, t.Place) {
			a.lacking, a.done = nil, false
		}
		if a.done {
			continue
		}
		// If the archive has the bin's readings, gateways make the bin from the archive.
		archived := t.View.Cluster.Archives(bin)
		if !a.givenUp && expired && (archived || a.futile >= triesToGiveUp) {
			a.givenUp = true
			if !archived {
				t.givenUp.Add(l.row.ID, bin, bin+length)
			}
		}
		if !a.givenUp {
			l.missing = append(l.missing, bin)
		}
	}
}

// startRemakes gives each ledger that lacks bins a query which makes some of them.
func (t *Territory) startRemakes(now node.Now) (added []*query) {
	if t.stale || t.failure != nil {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(t.ledgers)) {
		l, live := t.ledgers[key], lastSecond
		for _, q := range t.queries {
			if q.HistoryKey() == key && q.remake != nil {
				live = 0
			} else if q.HistoryKey() == key {
				live = min(live, q.bin)
			}
		}
		if from, m := t.nextRemake(l, min(live, t.newest-batchSeconds-t.lead(now))); m != nil {
			spec := view.Spec{Window: int(t.binLength()), Refresh: int(t.binLength())}
			added = append(added, &query{Query: l.row, step: spec.Step(t.binLength()), end: lastSecond, bin: from, remake: m})
		}
	}
	return added
}

// nextRemake chooses consecutive missing bins that end by a second, beginning with the one that has waited longest for a try.
// They begin on one map, so the remake needs no more maps at once than the standing query did, for which there was room.
func (t *Territory) nextRemake(l *ledger, before reading.Second) (from reading.Second, _ *remake) {
	const longest = 300
	length, first, oldest := t.binLength(), -1, t.newest-remakeAfter+1
	attemptAt := func(i int) attempt {
		if a := l.attempts[l.missing[i]]; a != nil {
			return *a
		}
		return attempt{}
	}
	for i, bin := range l.missing {
		if at := attemptAt(i).at; bin+length <= before && at < oldest {
			first, oldest = i, at
		}
	}
	if first < 0 {
		return 0, nil
	}
	from = l.missing[first]
	m := &remake{until: from + length, binsEnd: l.end(t.View.City), near: attemptAt(first).lacking, regions: map[string]*tally.Region{}}
	before = min(before, from+longest)
	if versions := t.View.Networks[l.row.Network].From(l.row, from); len(versions) > 1 {
		before = min(before, ceilTo(versions[1].Since, length))
	}
	for i := first + 1; i < len(l.missing) && l.missing[i] == m.until && m.until+length <= before && slices.Equal(attemptAt(i).lacking, m.near); i++ {
		m.until += length
	}
	return from, m
}

func (t *Territory) lead(now node.Now) reading.Second {
	if t.Follows(now) {
		return partnerLead
	}
	return 0
}

// tried notes that a bin is still missing after a try.
func (l *ledger) tried(bin, now reading.Second, mayCome bool) *attempt {
	if l.attempts[bin] == nil {
		l.attempts[bin] = new(attempt)
	}
	a := l.attempts[bin]
	a.at, a.futile, a.cramped = now, a.futile+1, false
	if mayCome {
		a.futile = 0
	}
	return a
}

// cannotRemake reports whether there is no room for a remake, or the store has lost a map that it needs.
func (t *Territory) cannotRemake(q *query) bool {
	return q.suspended() || slices.ContainsFunc(t.versionsOf(q), func(v view.MapUse) bool { return errors.Is(t.Maps.failure(v.Version), fs.ErrNotExist) })
}

// addWritten lowers the territory's reported progress in history to the first bin that a network query may still lack. The stations
// drop frames by that report, so it must not pass a bin that is neither stored nor given up.
func (t *Territory) addWritten(w *wire.Written) {
	if t.History == nil {
		return
	}
	hold := func(from reading.Second) {
		w.Recorded, w.OthersRecorded = min(w.Recorded, from), min(w.OthersRecorded, from)
	}
	if t.changed {
		t.openLedgers()
	}
	for _, l := range t.ledgers {
		hold(max(l.checkedTo, t.firstBin(l)))
		for _, bin := range l.missing {
			if a := l.attempts[bin]; a != nil && a.lacking != nil {
				w.Recorded, w.Unrecorded = min(w.Recorded, bin), city.Union(w.Unrecorded, a.needs)
			} else {
				hold(bin)
			}
		}
	}
	if t.givenUp.To <= t.View.Cluster.Recorded {
		t.givenUp = wire.GivenUp{}
	} else {
		w.GivenUp = append(w.GivenUp, t.givenUp)
	}
}

// Problem says in a sentence what is wrong with the history of segments, if anything, and how many bins the store lacks.
func (t *Territory) Problem() (problem string, missing int) {
	for _, key := range slices.Sorted(maps.Keys(t.ledgers)) {
		l := t.ledgers[key]
		for _, bin := range l.missing {
			if a := l.attempts[bin]; a != nil && a.cramped {
				problem = fmt.Sprintf("The mergers have no room to make the history of %.100q. Its bins will be given up once a station's disk is short of room. "+
					"To save them, turn the archive on, or make room for the query.", l.row.ID)
			} else if a != nil && a.lacking != nil && a.futile == 0 && bin < t.View.City.Schedule.Retained(t.newest) {
				problem = fmt.Sprintf("The history of %.100q waits for readings near %s.", l.row.ID, a.lacking[0].Name())
			}
			if bin+t.binLength()+reading.Second(history.WriteTime.Seconds()) <= t.newest {
				missing++
			}
		}
	}
	if t.failure != nil {
		problem = fmt.Sprintf("History cannot be written: %.300v.", t.failure)
	}
	return problem, missing
}

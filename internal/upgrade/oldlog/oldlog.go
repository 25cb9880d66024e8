// Package oldlog reads the Raft logs that versions before 0.8.0 have left in a station's folder. It never adds an entry to one.
//
// It makes their frames, answers resends of their seconds, and deletes them after the resend horizon. Until the coordinators
// have settled a log, only the entries that a copy knows to be committed are applied. Package upgrade has the whole procedure.
//
// Package upgrade also defines copy, voter, settled and handover. A snapshot and its entries are Raft's, and a ledger is the state machine
// that they drive. A log's successor is the group's next log. The formats 1 to 6 are those of the old releases' folders.
package oldlog

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/ownership"
	"github.com/gridline/gridline/internal/model/packed"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/disk"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Config is what Logs need of their station.
type Config struct {
	Station      city.StationID
	Logs, Frames disk.Folder
	Env          node.Env
	Log          *slog.Logger
}

// A Store keeps frames. Adding one twice is harmless.
type Store interface {
	Add(node.Now, []byte) bool
	Sync(done func(node.Now, error))
}

// Logs are a station's copies of old logs. A station that has none still reports that, and may be asked to keep one.
type Logs struct {
	Config
	view      *view.View // nil until FollowView
	copies    []*held
	fetches   map[logID]*fetch
	replaying bool
	unsettled bool // the view has a log that is not settled, in a group of which this station is a keeper
	knewTime  bool // the station knew the time when it last looked for logs to fetch
	dueAt     time.Duration
}

// A held is a copy of an old log that is on the station's disk.
type held struct {
	*logCopy
	file []byte // the encoded copy, once another voter has asked for it

	goal   *goal // of its last replay
	report view.OldCopy
	ledger *ledger // nil if it cannot be read
	synced bool    // the store's disk has the frames of that replay
}

// A goal says how far a copy is to be applied: up to the entry at index, and for the seconds from first up to end. The copy is replayed
// from its start whenever its goal changes.
type goal struct {
	first, end reading.Second
	index      uint64
	handover   reading.Second // 0 unless it is the settled copy
}

// Open brings a station's folders to the present format. It must come before anything else reads them.
func Open(c Config) (*Logs, error) {
	if err := errors.Join(splitWAL(c.Logs, c.Station), convertFrames(c.Frames)); err != nil {
		return nil, fmt.Errorf("upgrading the folder: %w", err)
	}
	copies, err := readCopies(c.Logs)
	if err != nil {
		return nil, fmt.Errorf("reading the logs from before the upgrade: %w", err)
	}
	l := &Logs{Config: c, fetches: map[logID]*fetch{}}
	for _, c := range copies {
		l.copies = append(l.copies, &held{logCopy: c})
	}
	return l, nil
}

// FollowView must be called when the view's groups have changed.
func (l *Logs) FollowView(v *view.View) { l.view, l.dueAt = v, 0 }

// Advance fetches the chosen copies that the station lacks, replays those whose goals have changed, and deletes those that are no longer
// needed. horizon is the oldest second in which a resend is still looked up.
//
// A copy is deleted when the view no longer has its log, or when all of this holds: the log is settled, the copy's frames are durable, the
// station knows the time, and the horizon has passed the handover.
func (l *Logs) Advance(now node.Now, store Store, horizon reading.Second, knowsTime bool) {
	if now.Mono < l.dueAt || l.dueAt != 0 && len(l.copies)+len(l.fetches) == 0 && !l.unsettled && l.knewTime {
		return
	}
	l.dueAt, l.knewTime = now.Mono+time.Second, knowsTime
	l.fetchChosen(horizon)
	l.copies = slices.DeleteFunc(l.copies, func(c *held) bool {
		log := l.rowOf(c.id())
		if log != nil {
			if next := l.goalOf(c, log); c.goal == nil || *c.goal != next {
				l.replay(c, next, store)
				return false
			}
			if !log.Settled || !c.synced || log.Handover == 0 || log.Handover > horizon || !knowsTime {
				return false
			}
		}
		l.Env.Background(func() { _ = remove(l.Logs, c.name()) }, func(node.Now) {}) // or after the next start
		return true
	})
}

func (l *Logs) rowOf(id logID) *view.OldLog {
	if past := l.view.Groups[id.group].Inherited; past != nil {
		if i := slices.IndexFunc(past.Logs, func(log view.OldLog) bool { return log.Number == id.number }); i >= 0 {
			return &past.Logs[i]
		}
	}
	return nil
}

// goalOf returns a copy's goal. Only the chosen copy of a settled log is applied to its end. Any other is applied only as far as it knows
// its entries to be committed, since the chosen copy may not have the rest.
func (l *Logs) goalOf(c *held, log *view.OldLog) goal {
	g := goal{first: max(log.First, l.view.Cluster.First), end: cmp.Or(log.End, ownership.Forever), index: c.Commit}
	if log.Settled && c.last() == *log.Chosen {
		g.index, g.handover = c.last().Index, max(log.End, log.Handover)
	}
	return g
}

// replay applies a copy from its start, in the background, and gives its frames to the store.
func (l *Logs) replay(c *held, g goal, store Store) {
	if l.replaying {
		return
	}
	l.replaying = true
	var result replayed
	var err error
	place := l.view.City
	l.Env.Background(func() { result, err = c.replayTo(g, place) }, func(now node.Now) {
		l.replaying, l.dueAt = false, 0
		c.goal, c.report, c.ledger, c.synced = &g, result.report, result.ledger, false
		if err != nil {
			l.Log.Error("a log from before the upgrade cannot be read, and counts as lost", "file", c.name(), "error", err)
		}
		for _, b := range result.frames {
			store.Add(now, b)
		}
		var synced func(node.Now, error)
		synced = func(_ node.Now, err error) {
			if err != nil {
				store.Sync(synced)
			} else if c.goal == &g {
				c.synced = true
			}
		}
		store.Sync(synced)
	})
}

type replayed struct {
	report view.OldCopy
	ledger *ledger
	frames [][]byte
}

// replayTo replays a copy twice: with all its entries for the report to the coordinators, and up to the goal for the frames and the ledger.
func (c *logCopy) replayTo(g goal, place *city.City) (r replayed, _ error) {
	all, err := replay(c, c.last().Index, place, g.first, g.end, nil)
	if err != nil {
		return r, err
	}
	r.report = view.OldCopy{
		Group: c.Group, Number: c.Number, Last: c.last(), Voters: c.voters(), Short: c.Base.Short,
		Sealed: all.sealed, Used: all.firstUnused() - 1, Borrowers: all.borrowers(),
	}
	if all.begun != ownership.Forever {
		r.report.Begun, r.report.Used = all.begun, max(r.report.Used, all.begun-1)
	}
	r.ledger, err = replay(c, g.index, place, g.first, g.end, func(b []byte) { r.frames = append(r.frames, b) })
	if err == nil && g.handover != 0 {
		r.ledger.finish(g.handover)
	}
	return r, err
}

// Report returns the station's evidence, or nil if none is wanted, or it is not ready.
func (l *Logs) Report() *wire.OldLogs {
	if !l.unsettled {
		return nil
	}
	report := &wire.OldLogs{}
	for _, c := range l.copies {
		if c.goal == nil {
			return nil
		} else if c.ledger != nil {
			report.Copies = append(report.Copies, c.report)
		}
	}
	return report
}

// Lookup says what became of the readings of a resent batch, which must have been checked. For readings that are NotOwner it also returns
// their cells' loans. It returns nil unless the old logs know the status of every reading.
func (l *Logs) Lookup(group city.StationID, b packed.Batch) (statuses []reading.Status, loans []ownership.Transfer) {
	var ledgers []*ledger
	for _, c := range l.copies {
		if c.Group == group && c.ledger != nil {
			ledgers = append(ledgers, c.ledger)
		}
	}
	for i := range b.Len() {
		for _, ledger := range ledgers {
			status, known := ledger.status(b, b.At(i))
			if !known {
				continue
			}
			cell := b.At(i).Cell(&ledger.city.Grid, b.Block())
			if status == ownership.NotOwner && !slices.ContainsFunc(loans, func(t ownership.Transfer) bool { return t.Cell == cell }) {
				loans = append(loans, ledger.lent(cell, b.Second())...)
			}
			statuses = append(statuses, status)
			break
		}
		if len(statuses) <= i {
			return nil, nil
		}
	}
	return statuses, loans
}

// Len returns the number of copies that the station still keeps. The station must not be called drained while it has any.
func (l *Logs) Len() int { return len(l.copies) }

// Ready says what the station has yet to fetch, make or sync of a group's logs, or returns nil. It does not wait for a log to be settled.
func (l *Logs) Ready(group city.StationID) error {
	for id := range l.fetches {
		if log := l.rowOf(id); id.group == group && log != nil && log.Settled && log.Handover != 0 {
			return fmt.Errorf("group %d: copying its log from before the upgrade", group)
		}
	}
	for _, c := range l.copies {
		if log := l.rowOf(c.id()); c.Group == group && log != nil && (!c.synced || *c.goal != l.goalOf(c, log)) {
			return fmt.Errorf("group %d: making the frames of its log from before the upgrade", c.Group)
		}
	}
	return nil
}

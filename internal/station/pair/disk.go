package pair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/epoch"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/folderid"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/station/pair/wal"
)

// This file keeps the members' logs on disk, and reads them back at a start. All members share one write-ahead log (package wal),
// and one sync serves them all: a group commit.

const (
	// segmentPeriod is how long one file of the log is written. Entries stay on disk for up to about six such periods after they are cut.
	segmentPeriod = 5 * time.Second
	// A sync is put off for a round that is due within linger, so that one sync serves both. The round may be the station's own,
	// or that of a writer whose backup it is.
	linger = 20 * time.Millisecond
	// closingLinger is linger for the closing commit. A writer may have nothing for that commit, and answers wait
	// meanwhile. So it is awaited only briefly, and only from a writer that has made one within closingMemory.
	closingLinger, closingMemory = 10 * time.Millisecond, 5 * time.Second
	// writeRetry is the pause after a write has failed.
	writeRetry = 500 * time.Millisecond
	// The remembered duration of syncs is halved for each slownessHalfLife in which the disk is idle. A spare seldom syncs, and
	// would otherwise refuse to replace a member long after a slow spell.
	slownessHalfLife = 2 * time.Second
)

// stored is what the protocol needs to know of a member's state on disk.
type stored struct {
	any      bool
	position epoch.Position
	note     reading.Second
}

// A syncer writes all members' changes as one batch, one batch at a time.
type syncer struct {
	log    *wal.Log
	folder folderid.Folder
	drops  []wal.Change

	busy      bool
	since     time.Duration // when the batch that is busy was begun
	usual     time.Duration // how long a sync takes, smoothed
	last      time.Duration // how long the last one took
	endedAt   time.Duration // when it ended
	err       error         // of its last try
	retry     func()        // repeats a write that has failed, or is nil
	retryAt   time.Duration
	lingering bool
	lingerTo  time.Duration
	rollAt    time.Duration
	// how many more segments must be begun until the entries that were cut or dropped have left the disk
	untidy int
}

func (s *syncer) stallsAt() time.Duration { return s.since + minPatience }

// beats reports whether a sync here takes less than half as long as a partner, which is overdue by some time, has now taken.
// So a slow member is replaced by a quick one, but nothing is switched when all disks are slow.
func (s *syncer) beats(now node.Now, overdue time.Duration) bool {
	takes := s.aged(now, max(s.usual, min(s.last, maxPatience)))
	if s.busy {
		takes = max(takes, now.Mono-s.since)
	}
	return s.err == nil && 2*takes < minPatience+overdue
}

// aged discounts what earlier syncs took by how long the disk has been idle.
func (s *syncer) aged(now node.Now, took time.Duration) time.Duration {
	idleUntil := now.Mono
	if s.busy {
		idleUntil = s.since
	}
	return took >> ((idleUntil - s.endedAt) / slownessHalfLife)
}

func (s *syncer) stalled(now node.Now) bool {
	return s.busy && (s.err != nil || now.Mono >= s.stallsAt())
}

// Open reads a station's log. The epochs in it belong to earlier processes, so this process takes no part in them, and only gives
// evidence about them.
func Open(c Config) (*Host, error) {
	h := &Host{Config: c, dropped: map[epoch.ID]bool{}, pending: map[city.StationID]*epoch.Epoch{}, former: map[epoch.ID][]epoch.Process{}}
	if err := h.open(); err != nil {
		return nil, fmt.Errorf("opening the log: %w", err)
	}
	return h, nil
}

func (h *Host) open() (err error) {
	d := &h.disk
	if d.folder, err = folderid.Open(h.Folder, h.Run); err != nil {
		return err
	}
	var found wal.Found
	if d.log, found, err = wal.Open(h.Folder, h.Station, h.Run); err != nil {
		return err
	}
	var changes []wal.Change
	for _, kept := range found.Logs {
		m := h.add(kept.ID)
		if err := m.restore(kept); err != nil {
			return err
		}
		if found.Damaged { // The final seals are still true, but any entry may be missing, so the log gives up its position.
			m.log.position, m.log.partialThrough = epoch.Position{}, m.log.mark
			changes = append(changes, m.change())
		}
		m.synced = m.stored()
	}
	if !found.Damaged {
		return nil
	}
	if d.folder, err = folderid.Renew(h.Folder, h.Run); err != nil {
		return err
	}
	return d.log.Rewrite(changes)
}

// Found says in what state the log's folder was found. Unless it is the folder that the last process kept, its logs are no
// evidence for earlier epochs.
func (h *Host) Found() folderid.State { return h.disk.folder.State }

// DiskError is why the log cannot be written just now, or nil. The host keeps trying.
func (h *Host) DiskError() error { return h.disk.err }

// Close closes the log. No background work may be running.
func (h *Host) Close() error { return h.disk.log.Close() }

func (m *Member) stored() stored { return stored{true, m.log.position, m.note} }

// change returns the member's state, and the changes to its log that the disk has not been given. It then counts them as given.
func (m *Member) change() wal.Change {
	msg := m.message(kindStored)
	m.log.describe(&msg)
	c := m.log.unsaved
	c.ID = m.row.ID
	c.State = appendLink(le.AppendUint64(le.AppendUint64(msg.appendTo(nil), uint64(m.note)), uint64(m.final)), m.seen)
	var unsure []reading.Second
	for s, kept := range m.log.seconds {
		if kept.unsure {
			unsure = append(unsure, s)
		}
	}
	slices.Sort(unsure)
	for _, s := range unsure {
		c.State = le.AppendUint64(c.State, uint64(s))
	}
	c.State = le.AppendUint64(c.State, uint64(^m.log.partialThrough)) // negative, unlike the unsure seconds before it
	m.log.unsaved = wal.Change{CutThrough: c.CutThrough}
	m.dirty, m.touched = false, false
	return c
}

// restore is the inverse of change. It loads the entries of the open seconds and of the last Keep sealed ones, and leaves older
// entries on disk.
func (m *Member) restore(kept wal.Kept) error {
	r := &wal.Reader{Rest: kept.State}
	msg := readMessage(r)
	m.log.adopt(&msg)
	m.log.unsaved.CutThrough = kept.CutThrough
	m.note, m.final, m.seen, m.role = r.Second(), r.Second(), readLink(r), epoch.Stopped
	if r.Failed {
		return fmt.Errorf("the state of epoch %v is too short", kept.ID)
	}
	for _, s := range kept.Seconds {
		if s <= m.final-reading.Second(m.host.Keep) {
			m.log.seconds[s] = new(second)
			continue
		}
		entries, err := m.host.disk.log.Read(kept.ID, s, s)
		if err != nil {
			return err
		}
		for _, data := range entries[0] {
			m.log.hold(wal.Entry{Second: s, Data: data})
		}
	}
	m.log.partialThrough = m.log.mark // A state that 0.8.0 wrote lacks this value, so any of its seconds may be partial.
	for len(r.Rest) > 0 {
		if at := r.Second(); at < 0 {
			m.log.partialThrough = ^at
		} else if s := m.log.seconds[at]; s != nil {
			s.unsure = true
		}
	}
	return nil
}

// sync starts a batch if one is wanted, and returns when it next needs to be called.
func (h *Host) sync(now node.Now) time.Duration {
	d, closingEnd := &h.disk, h.followClosing(now.Mono)
	switch {
	case d.retry != nil && now.Mono < d.retryAt:
		return d.retryAt
	case d.retry != nil:
		retry := d.retry
		d.retry = nil
		retry()
		return never
	case d.stalled(now):
		return never
	case d.busy:
		return d.stallsAt()
	}
	wanted, lazy := false, d.untidy > 0 || len(d.drops) > 0
	for _, m := range h.members {
		wanted, lazy = wanted || m.touched, lazy || m.dirty
		if m.row.Closed && !m.dirty && !m.unloaded { // After a surge its last seconds are large, and the next writer needs the memory.
			m.log.forgetEntries(m.log.mark)
			m.unloaded = true
		}
	}
	if !wanted && !lazy {
		return never
	}
	if !wanted && now.Mono < d.rollAt+time.Second { // a round's sync usually comes first
		return d.rollAt + time.Second
	}
	if !d.lingering {
		d.lingering, d.lingerTo = true, now.Mono+linger
	}
	if wanted && now.Mono < d.lingerTo && h.roundWithin(now.Mono, d.lingerTo) {
		return d.lingerTo
	}
	if wanted && now.Mono < closingEnd {
		return closingEnd
	}
	d.lingering = false
	h.startBatch(now)
	return d.stallsAt()
}

// roundWithin reports whether a round that will need a sync is due between two times: this station's as a writer, or that of a
// writer whose backup it is.
func (h *Host) roundWithin(from, to time.Duration) bool {
	for _, m := range h.members {
		if m.role == epoch.Writer && from < h.roundAt && h.roundAt < to || m.role == epoch.Backup && from < m.watch.roundAt && m.watch.roundAt < to {
			return true
		}
	}
	return false
}

// followClosing notes which members have just taken part in the closing commit. It returns until when the sync should wait for
// other members that lately did so, or 0.
func (h *Host) followClosing(now time.Duration) (until time.Duration) {
	for _, m := range h.members {
		switch {
		case (now - h.closingAt).Abs() > closingLinger:
		case m.touched:
			m.closesUntil = now + closingMemory
		case now >= m.closesUntil:
		case m.role == epoch.Writer:
			until = max(until, h.closingAt)
		case m.role == epoch.Backup:
			until = h.closingAt + closingLinger
		}
	}
	return until
}

// startBatch writes and syncs all members' changes in the background. It retries a failed write until it succeeds, and stops the
// station if the log is damaged.
func (h *Host) startBatch(now node.Now) {
	d := &h.disk
	roll := now.Mono >= d.rollAt
	if roll {
		d.rollAt, d.untidy = now.Mono+segmentPeriod, max(0, d.untidy-1)
	}
	if len(d.drops) > 0 {
		d.untidy = wal.RollsToErase
	}
	changes := d.drops
	var members []*Member
	var states []stored
	for _, m := range h.members {
		if m.dirty {
			changes, members, states = append(changes, m.change()), append(members, m), append(states, m.stored())
		}
	}
	d.drops, d.busy, d.since = nil, true, now.Mono
	var err error
	var try func()
	try = func() {
		h.Env.Background(func() { err = d.log.Append(changes, roll) }, func(now node.Now) {
			if d.err = err; errors.Is(err, wal.ErrDamaged) {
				h.Env.Fail(err)
				return
			} else if err != nil {
				d.retry, d.retryAt = try, now.Mono+writeRetry
				return
			}
			d.usual = d.aged(now, d.usual)
			d.busy, d.last, d.endedAt = false, now.Mono-d.since, now.Mono
			d.usual += (min(d.last, maxPatience) - d.usual) / 8
			for i, m := range members {
				m.wasSynced(now, states[i])
			}
		})
	}
	try()
}

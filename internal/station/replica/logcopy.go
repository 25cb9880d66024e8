package replica

import (
	"iter"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

// A logCopy is all that a station remembers of one epoch of one group. The disk follows it.
// Entries that are durable and applied are evicted from memory, and read back if they are needed (evicted.go).
type logCopy struct {
	group           city.StationID
	epoch           uint32
	statusAtRemoval *wire.LogStatus // set if the station has ever left this epoch
	stop            stopState
	dropped         bool   // its entries are gone, and the station never joins the log again
	lostEntries     bool   // the disk was emptied or put back from a copy, and the member has yet to catch up
	site            uint64 // at which the member last took part, or 0 (moved.go)

	lastUsed  reading.Second  // how far the log had got when it was given an end, or its entries were discarded
	recorded  reading.Second  // see Group.Recorded; the disk follows at the next checkpoint
	lastSaved *view.SavedTerm // see Host.Uncompared

	term, vote, commit uint64
	base               *wire.Snapshot  // nil if the station is not in the group
	durable            []durableEntry  // the entries after base, as far as the disk has them
	evicted            uint64          // the index up to which entries are not in memory: from base's to the last durable one
	entries            []*raftpb.Entry // those after evicted. Raft holds slices of it, so no element is ever overwritten.
	openings           []wire.Opening  // see noteOpenings

	unsaved     bool   // something other than commit and compaction has changed since the last record
	baseUnsaved bool   // the next record needs a Base
	saved       uint64 // the entries up to here are in records

	appendedAt time.Duration // when Raft last added entries
}

func copyFrom(r wal.Record) *logCopy {
	c := &logCopy{
		group: r.Group, epoch: r.Epoch, statusAtRemoval: r.Base.StatusAtRemoval,
		stop: stopState{stopped: r.Base.Stopped, saved: r.Base.Stopped, end: r.Base.End}, dropped: r.Base.Dropped, lostEntries: r.Base.LostEntries,
		term: r.Term, vote: r.Vote, commit: r.Commit, site: r.Base.Site, lastUsed: r.Base.LastUsed, recorded: r.Base.Recorded,
		lastSaved: r.Base.LastSaved, base: r.Base.Snapshot, entries: raftEntries(r.After.Index, r.Entries), evicted: r.After.Index,
	}
	for i, e := range c.entries {
		c.durable = append(c.durable, newDurableEntry(e, r.Locations[i]))
	}
	c.saved = c.last().Index
	c.noteOpenings(c.entries)
	return c
}

// record returns what has changed since the last record.
func (c *logCopy) record(checkpoint bool) wal.Record {
	r := wal.Record{Group: c.group, Epoch: c.epoch, Term: c.term, Vote: c.vote, Commit: c.commit}
	if c.exists() {
		r.After = c.at(c.saved)
		r.Entries = wireEntries(c.after(c.saved))
	}
	if checkpoint || c.baseUnsaved {
		r.Base = &wal.Base{
			Snapshot: c.base, StatusAtRemoval: c.statusAtRemoval, Stopped: c.stop.stopped, End: c.stop.end,
			Dropped: c.dropped, LostEntries: c.lostEntries, Site: c.site, LastUsed: c.lastUsed, Recorded: c.recorded, LastSaved: c.lastSaved,
		}
	}
	c.unsaved, c.baseUnsaved = false, false
	c.saved = c.last().Index
	return r
}

func (c *logCopy) setLostEntries(lost bool) {
	c.lostEntries = lost
	c.unsaved, c.baseUnsaved = true, true
}

func (c *logCopy) setSite(site uint64) {
	if c.site != site {
		c.site = site
		c.unsaved, c.baseUnsaved = true, true
	}
}

// exists is false if the station is not in the group, and remembers only how it left.
func (c *logCopy) exists() bool { return c.base != nil }

func (c *logCopy) last() wire.Position {
	if !c.exists() {
		return wire.Position{}
	}
	return c.at(c.evicted + uint64(len(c.entries)))
}

// at returns the position of the base or of a later entry.
func (c *logCopy) at(index uint64) wire.Position {
	if index == c.base.At.Index {
		return c.base.At
	}
	if index <= c.evicted {
		return wire.Position{Term: c.durableAt(index).term, Index: index}
	}
	return wire.Position{Term: c.after(index - 1)[0].GetTerm(), Index: index}
}

// after returns the entries that follow an index, which must not be before the last evicted one.
func (c *logCopy) after(index uint64) []*raftpb.Entry { return c.entries[index-c.evicted:] }

// between yields the state machine's entries that follow an index, as for after, up to another.
func (c *logCopy) between(index, through uint64) iter.Seq2[wire.Position, []byte] {
	return func(yield func(wire.Position, []byte) bool) {
		for _, e := range c.after(index) {
			if e.GetIndex() <= through && e.GetType() != raftpb.EntryConfChange && !yield(wire.Position{Term: e.GetTerm(), Index: e.GetIndex()}, e.Data) {
				return
			}
		}
	}
}

// extend adds entries, in place of any from the same index on.
func (c *logCopy) extend(entries []*raftpb.Entry) {
	before := entries[0].GetIndex() - 1
	if n := int(before - c.evicted); n < len(c.entries) {
		c.entries = slices.Clip(c.entries[:n])
		c.durable = c.durable[:min(before, c.lastDurable())-c.base.At.Index]
	}
	c.entries = append(c.entries, entries...)
	c.noteOpenings(entries)
	c.saved = min(c.saved, before)
	c.unsaved = true
}

// install replaces the whole log by a snapshot.
func (c *logCopy) install(s *wire.Snapshot) {
	c.base = s
	c.durable, c.entries, c.openings = nil, nil, nil
	c.evicted = s.At.Index
	c.commit, c.saved = s.At.Index, s.At.Index
	c.unsaved, c.baseUnsaved = true, true
}

// compact moves the base forward. The disk follows at the next checkpoint.
func (c *logCopy) compact(index uint64, state []byte) {
	base := &wire.Snapshot{At: c.at(index), Membership: c.base.Membership, State: state}
	for i := c.base.At.Index + 1; i <= index; i++ {
		if change, ok := c.changeAt(i); ok {
			base.Membership = change.apply(base.Membership)
		}
	}
	c.evict(index)
	c.durable = slices.Delete(c.durable, 0, int(min(index, c.lastDurable())-c.base.At.Index))
	c.base = base
	if c.saved < index { // The disk is so far behind that only the snapshot can bridge the gap.
		c.saved = index
		c.baseUnsaved = true
	}
}

// storage implements raft.Storage on a logCopy.
type storage struct {
	log        *logCopy
	catchUp    *catchUp
	membership wire.Membership // as of the entry that was last applied when Raft was started
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return &raftpb.HardState{Term: new(s.log.term), Vote: new(s.log.vote), Commit: new(s.log.commit)}, confState(s.membership), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.log.base.At.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.log.evicted + uint64(len(s.log.entries)), nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.At.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

// Entries returns none if they have yet to be read from the disk. Raft then sends none, and asks again.
func (s storage) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	switch {
	case lo <= s.log.base.At.Index:
		return nil, raft.ErrCompacted
	case hi > s.log.last().Index+1:
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	if lo > s.log.evicted {
		entries = s.log.after(lo - 1)
	} else {
		entries = s.catchUp.from(lo)
	}
	entries = entries[:min(hi-lo, uint64(len(entries)))]
	var size uint64
	for i, e := range entries {
		if size += uint64(len(e.Data)); size > maxSize && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

// Snapshot gives only the position. The snapshot itself is added as the message is sent.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return raftSnapshot(s.log.base.At, wire.Membership{}), nil
}

package replica

import (
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/replica/wal"
)

// A log is kept for a minute, but an entry is seldom needed once it has been applied. So memory holds only the entries
// that are in flight, and the term and location of the others. Those are read back from the write-ahead log, in the
// background, for a follower that is behind (catchup.go) and for the state machine.

// A durableEntry is what is remembered of an entry that is on disk.
type durableEntry struct {
	term   uint64
	size   int
	change *change // the change of membership that the entry makes, if any
	at     wal.Location
}

func newDurableEntry(e *raftpb.Entry, at wal.Location) durableEntry {
	d := durableEntry{term: e.GetTerm(), size: len(e.Data), at: at}
	if c, ok := changeIn(e); ok {
		d.change = new(c)
	}
	return d
}

func (c *logCopy) lastDurable() uint64 { return c.base.At.Index + uint64(len(c.durable)) }

func (c *logCopy) durableAt(index uint64) *durableEntry { return &c.durable[index-c.base.At.Index-1] }

func (c *logCopy) sizeAt(index uint64) int {
	if index <= c.evicted {
		return c.durableAt(index).size
	}
	return len(c.after(index - 1)[0].Data)
}

func (c *logCopy) changeAt(index uint64) (change, bool) {
	if index > c.evicted {
		return changeIn(c.after(index - 1)[0])
	}
	if d := c.durableAt(index); d.change != nil {
		return *d.change, true
	}
	return change{}, false
}

// noteDurable notes where the write-ahead log has put some entries, except for those that were overwritten meanwhile.
// Even one that was overwritten by its equal must stay in memory, since the next record holds it again.
func (c *logCopy) noteDurable(r *wal.Record, at wal.Location) {
	for i, e := range r.Entries {
		written := wire.Position{Term: e.Term, Index: r.After.Index + 1 + uint64(i)}
		if written.Index == c.lastDurable()+1 && written.Index <= c.saved && c.at(written.Index) == written {
			c.durable = append(c.durable, newDurableEntry(c.after(written.Index - 1)[0], at))
		}
	}
}

// evict drops the entries up to an index from memory.
func (c *logCopy) evict(index uint64) {
	if index > c.evicted {
		c.entries = slices.Clone(c.after(index))
		c.evicted = index
	}
}

// evict drops from memory the entries that are durable and applied, and that no follower is about to need.
func (c *consensus) evict() {
	index := min(c.applied, c.log.lastDurable())
	if c.leader != nil {
		for _, f := range c.leader.followers {
			if f.inSync {
				index = min(index, f.match)
			}
		}
	}
	c.log.evict(index)
}

// Read reads, in the background, the data of some entries that have been applied and not compacted. It calls done later,
// as a step of the station's state machine. The indexes must be in ascending order. Done gets nil if the entries cannot be read at present.
func (g *Group) Read(indexes []uint64, done func(node.Now, [][]byte)) {
	if len(indexes) > 0 && indexes[0] <= g.log.base.At.Index { // The machine has yet to be given a peer's snapshot.
		g.host.Env.Background(func() {}, func(now node.Now) { done(now, nil) })
		return
	}
	g.read(indexes, func(now node.Now, entries []*raftpb.Entry, _ bool) {
		var data [][]byte
		for _, e := range entries {
			data = append(data, e.Data)
		}
		done(now, data)
	})
}

// read calls done with the entries at some indexes, taking each from memory or from the disk.
//
// If the disk has lost one, the station stops, as it does when a write fails. At its next
// start it finds the damage, and recovers the entries from the other members before it votes.
func (m *member) read(indexes []uint64, done func(now node.Now, entries []*raftpb.Entry, ok bool)) {
	c := m.log
	var evicted []evictedEntry
	var inMemory []*raftpb.Entry
	for _, index := range indexes {
		if index <= c.evicted {
			evicted = append(evicted, evictedEntry{c.at(index), c.durableAt(index).at})
		} else {
			inMemory = append(inMemory, c.after(index - 1)[0])
		}
	}
	var entries []*raftpb.Entry
	var err error
	log, group, epoch := m.host.store.wal, m.ID, m.Epoch
	m.host.Env.Background(func() { entries, err = readEvicted(log, group, epoch, evicted) }, func(now node.Now) {
		switch {
		case err == nil:
			done(now, append(entries, inMemory...), true)
		case errors.Is(err, wal.ErrGone) && m.host.store.copy(m.ID, m.Epoch) == c && indexes[0] > c.base.At.Index:
			m.host.stop(fmt.Errorf("reading group %d from the write-ahead log: %w", m.ID, err))
		default:
			m.logger.Debug("cannot read entries", "error", err)
			done(now, nil, false)
		}
	})
}

type evictedEntry struct {
	wire.Position
	at wal.Location
}

func readEvicted(log *wal.Log, group city.StationID, epoch uint32, wanted []evictedEntry) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	var batch []*raftpb.Entry // the group's entries in the batch that was read last
	for i, w := range wanted {
		if i == 0 || w.at != wanted[i-1].at {
			records, err := log.Read(w.at)
			if err != nil {
				return nil, err
			}
			batch = nil
			for _, r := range records {
				if r.Group == group && r.Epoch == epoch {
					batch = append(batch, raftEntries(r.After.Index, r.Entries)...)
				}
			}
		}
		at := slices.IndexFunc(batch, func(e *raftpb.Entry) bool { return e.GetIndex() == w.Index && e.GetTerm() == w.Term })
		if at < 0 {
			return nil, fmt.Errorf("entry %d: %w", w.Index, wal.ErrGone)
		}
		entries = append(entries, batch[at])
	}
	return entries, nil
}

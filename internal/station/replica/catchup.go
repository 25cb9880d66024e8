package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/limits"
	"github.com/gridline/gridline/internal/platform/node"
)

const (
	readAheadBytes = limits.ReplicationWindowBytes / 2 // of entries, in one read for a follower that is behind
	maxReadAheads  = 3                                 // kept at once: a group has no more followers, even during a membership change
	readAheadLife  = 3 * time.Second
)

// catchUp holds entries that had been evicted from memory, and that a leader has read back from its
// disk for the followers that are behind. They are committed, so they cannot become wrong.
type catchUp struct {
	ranges  []readAhead // oldest first
	wanted  uint64      // an index that Raft has asked for in vain, or 0
	reading bool
}

type readAhead struct {
	entries []*raftpb.Entry
	readAt  time.Duration
}

// from returns the entries from an evicted index on, as far as they have been read.
func (c *catchUp) from(index uint64) []*raftpb.Entry {
	for _, r := range c.ranges {
		if first := r.entries[0].GetIndex(); first <= index && index < first+uint64(len(r.entries)) {
			return r.entries[index-first:]
		}
	}
	if !c.reading {
		c.wanted = index
	}
	return nil
}

// readAhead reads the entries that Raft has asked for, and drops those that it has had time to send.
func (c *consensus) readAhead(now node.Now) {
	u := &c.catchUp
	u.ranges = slices.DeleteFunc(u.ranges, func(r readAhead) bool { return now.Mono-r.readAt > readAheadLife })
	var indexes []uint64
	for index, size := u.wanted, 0; index > c.log.base.At.Index && index <= c.log.evicted && size < readAheadBytes; index++ {
		indexes = append(indexes, index)
		size += c.log.sizeAt(index)
	}
	if u.wanted = 0; len(indexes) == 0 {
		return
	}
	u.reading = true
	c.read(indexes, func(now node.Now, entries []*raftpb.Entry, ok bool) {
		if u.reading = false; !ok || c.leader == nil {
			return
		}
		u.ranges = append(slices.Delete(u.ranges, 0, len(u.ranges)/maxReadAheads), readAhead{entries, now.Mono})
		for _, f := range c.leader.followers {
			if f.match < c.log.evicted {
				c.leader.heartbeat(now, f) // its reply makes Raft ask again
			}
		}
		c.dirty = true
	})
}

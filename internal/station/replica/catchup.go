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

// catchUp holds the evicted entries that a leader has read back for the followers that are behind.
// They are committed, so they cannot become wrong.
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
func (g *Group) readAhead(now node.Now) {
	c := &g.catchUp
	c.ranges = slices.DeleteFunc(c.ranges, func(r readAhead) bool { return now.Mono-r.readAt > readAheadLife })
	var indexes []uint64
	for index, size := c.wanted, 0; index > g.log.base.At.Index && index <= g.log.evicted && size < readAheadBytes; index++ {
		indexes = append(indexes, index)
		size += g.log.sizeAt(index)
	}
	if c.wanted = 0; len(indexes) == 0 {
		return
	}
	c.reading = true
	g.read(indexes, func(now node.Now, entries []*raftpb.Entry, ok bool) {
		if c.reading = false; !ok || g.leader == nil {
			return
		}
		c.ranges = append(slices.Delete(c.ranges, 0, len(c.ranges)/maxReadAheads), readAhead{entries, now.Mono})
		for _, f := range g.leader.followers {
			if f.match < g.log.evicted {
				g.heartbeat(now, f) // its reply makes Raft ask again
			}
		}
		g.dirty = true
	})
}

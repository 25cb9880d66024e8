package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// copyAfter is how long an election must be overdue before a recovering member copies a peer's log.
const copyAfter = time.Second

// The member with the most up-to-date log normally wins the election and brings the others up to their recovery
// targets. But it may be a learner, or have been removed, and yet hold the only other copy of a committed entry.
// Then nobody can be elected, and a member that is below its target copies that log itself, chunk by chunk.
//
// Replacing a log by a more up-to-date one is safe at any time. The new one holds every entry that was or can still
// be committed with this member's help, by the argument that makes Raft's elections safe. And copying acknowledges
// nothing, so it commits nothing new.

// requestChunk asks for the next part of the best log, if there is no other way to get it.
func (j *rejoiner) requestChunk(now node.Now) {
	r := j.recovery
	if j.raft.node == nil || j.log.stop.suspended() || r.reached || now.Mono < j.raft.election.campaignAt+copyAfter {
		return
	}
	if slices.ContainsFunc(r.answered(), func(s city.StationID) bool { return r.statuses[s].Leading && j.host.heardRecently(now, s) }) {
		return // the leader is sending it, however slowly
	}
	sources := slices.DeleteFunc(r.answered(), func(s city.StationID) bool { return r.statuses[s].Last.Compare(r.target) < 0 })
	if len(sources) > 0 {
		out := &j.host.peer(sources[j.polls%len(sources)]).out
		out.Statuses = append(out.Statuses, wire.LogStatus{Group: j.ID, Epoch: j.Epoch, WantChunk: true, Stopped: j.log.stop.stopped, Last: j.log.last(), Applied: j.log.at(j.applied)})
	}
}

// sendChunk sends the entries after the requester's applied index, up to which the two logs are surely equal. It
// goes on until about maxMessage bytes past the end of the requester's log.
func (j *rejoiner) sendChunk(to *peer, requester wire.LogStatus) {
	c := j.log
	if requester.Stopped != c.stop.stopped {
		return
	}
	if c.last().Compare(requester.Last) <= 0 || requester.Applied.Index > c.last().Index || j.host.backedUp(to) || j.sendingChunk {
		return
	}
	chunk := wire.LogChunk{Group: j.ID, Epoch: j.Epoch, After: requester.Applied, Commit: c.commit}
	if chunk.After.Index < c.base.At.Index {
		chunk.After, chunk.Snapshot = c.base.At, c.base
	}
	var indexes []uint64
	for index, extra := chunk.After.Index+1, 0; index <= c.last().Index && extra < maxMessage; index++ {
		indexes = append(indexes, index)
		if c.at(index).Compare(requester.Last) > 0 {
			extra += c.sizeAt(index)
		}
	}
	j.sendingChunk = true
	j.read(indexes, func(_ node.Now, entries []*raftpb.Entry, ok bool) {
		if j.sendingChunk = false; ok {
			chunk.Entries = wireEntries(entries)
			to.out.Chunks = append(to.out.Chunks, chunk)
		}
	})
}

func (j *rejoiner) receiveChunk(now node.Now, from city.StationID, chunk *wire.LogChunk) {
	if j.raft.node == nil || j.log.stop.suspended() || j.recovery.reached {
		return
	}
	j.raft.processReady(now)
	c, last := j.log, chunk.After
	if n := len(chunk.Entries); n > 0 {
		last = wire.Position{Term: chunk.Entries[n-1].Term, Index: chunk.After.Index + uint64(n)}
	}
	joins := chunk.After.Index >= c.base.At.Index && chunk.After.Index <= c.last().Index && c.at(chunk.After.Index) == chunk.After
	fits := joins && c.keepsCommitted(chunk) || !joins && chunk.Snapshot != nil && chunk.After.Index > c.commit
	if !fits || last.Compare(c.last()) <= 0 || last.Term > c.term {
		return
	}
	// The entries that are committed here stay, whatever the chunk has in their place.
	after := max(chunk.After.Index, c.commit)
	entries := raftEntries(after, chunk.Entries[after-chunk.After.Index:])
	if joins && j.refuses(now, from, j.checkEntries(now, entries)) || !joins && j.refuses(now, from, j.checkSnapshot(now, chunk.Snapshot, entries)) {
		return
	}
	j.logger.Info("copying the log of a member that cannot lead", "index", last.Index)
	if !joins {
		j.install(now, chunk.Snapshot)
	}
	if len(entries) > 0 {
		c.extend(entries)
	}
	c.commit = max(c.commit, min(chunk.Commit, last.Index))
	j.host.store.markDirty(now, true)
	j.raft.node = nil // The old Raft node has no output pending, and must not see the new log.
	j.raft.start(now)
	j.pollAt = 0
}

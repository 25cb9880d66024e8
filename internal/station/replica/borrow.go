package replica

import (
	"slices"
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// borrowAfter is how long an election must be overdue before a member below its floor borrows.
const borrowAfter = time.Second

// The member with the most up-to-date log normally wins the election and brings the others up to their
// floors. But it may be a learner, or have been removed, and yet hold the only other copy of a committed
// entry. Then nobody can be elected, and a member that is below its floor copies that log itself.
//
// Exchanging one's log for a more up-to-date one is safe at any time. It holds every entry that was
// or can still be committed with one's help, by the argument that makes Raft's elections safe, and
// nothing is acknowledged, so nothing new is committed by it.

// borrow asks for the next part of the best log, if there is no other way to get it.
func (g *Group) borrow(now node.Now) {
	r := &g.recovery
	if g.node == nil || r.reached || now.Mono < g.election.campaignAt+borrowAfter {
		return
	}
	if slices.ContainsFunc(r.answered(), func(s city.StationID) bool { return r.standings[s].Leading && g.host.heardLately(now, s) }) {
		return // the leader is sending it, however slowly
	}
	lenders := slices.DeleteFunc(r.answered(), func(s city.StationID) bool { return r.standings[s].Last.Compare(r.floor) < 0 })
	if len(lenders) > 0 {
		out := &g.host.peer(lenders[r.asked%len(lenders)]).out
		out.Statuses = append(out.Statuses, wire.LogStatus{Group: g.ID, Epoch: g.Epoch, WantChunk: true, Last: g.log.last(), Applied: g.log.at(g.applied)})
	}
}

// lend sends the log from where the borrower's is surely the same, until it is ahead of the borrower's and some more.
func (g *Group) lend(to *peer, borrower wire.LogStatus) {
	c := g.log
	if c.last().Compare(borrower.Last) <= 0 || borrower.Applied.Index > c.last().Index || g.host.backedUp(to) {
		return
	}
	copied := wire.LogChunk{Group: g.ID, Epoch: g.Epoch, After: borrower.Applied, Commit: c.commit}
	if copied.After.Index < c.base.At.Index {
		copied.After, copied.Snapshot = c.base.At, c.base
	}
	entries, n := c.after(copied.After.Index), 0
	for extra := 0; n < len(entries) && extra < maxMessage; n++ {
		if c.at(entries[n].GetIndex()).Compare(borrower.Last) > 0 {
			extra += len(entries[n].Data)
		}
	}
	copied.Entries = wireEntries(entries[:n])
	to.out.Chunks = append(to.out.Chunks, copied)
}

func (g *Group) adopt(now node.Now, x *wire.LogChunk) {
	if g.node == nil || g.recovery.reached {
		return
	}
	g.collect(now)
	c, last := g.log, x.After
	if n := len(x.Entries); n > 0 {
		last = wire.Position{Term: x.Entries[n-1].Term, Index: x.After.Index + uint64(n)}
	}
	joins := x.After.Index >= c.base.At.Index && x.After.Index <= c.last().Index && c.at(x.After.Index) == x.After
	fits := joins && c.keepsCommitted(x) || !joins && x.Snapshot != nil && x.After.Index > c.commit
	if !fits || last.Compare(c.last()) <= 0 || last.Term > c.term {
		return
	}
	g.logger.Info("copying the log of a member that cannot lead", "index", last.Index)
	if !joins {
		g.install(now, x.Snapshot)
	}
	if len(x.Entries) > 0 {
		c.extend(raftEntries(x.After.Index, x.Entries))
	}
	c.commit = max(c.commit, min(x.Commit, last.Index))
	g.host.saver.touch(now, true)
	g.node = nil // It has nothing to collect, and must not look at the new log.
	g.startRaft(now)
	g.recovery.askAt = 0
}

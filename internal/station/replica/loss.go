package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Recovery relies on each committed entry being on some member's disk. If two disks have lost entries, that may be false,
// and going on would seal seconds without their saved readings. The log is then reported as lost, on any of this evidence:
//
//   - No member reaches the commit index in the view.
//   - No member reaches the index that a witness remembers. The view's can be seconds old, or far older while no
//     coordinator leads. So when two voters have restarted, they ask the mergers and grantors (node/commits.go).
//   - Two voters know that they have lost entries. The third may have been behind, and cannot know.
//
// If there is none, the disks may as well have come through a power cut, and the log goes on.

// RestoredFile is put in the host's folder by an operator who has put that back from a copy. The host removes it.
const RestoredFile = "restored"

// witnessWait is how long recovery waits for witnesses, which may be down.
const witnessWait = 1500 * time.Millisecond

// markLostEntries marks, at the first view, the logs of which the disk is known to lack entries. No log commits
// anything until each of its first voters has saved a run, so a voter without one has been emptied.
func (h *Host) markLostEntries(now node.Now) {
	h.markEmptiedLogs(now)
	if !h.restored {
		return
	}
	for _, g := range h.groups {
		g.log.setLostEntries(true)
		h.store.markDirty(now, true)
	}
	h.Log.Warn("the folder was put back from a copy, so its logs are taken to lack entries")
	h.removeOnceDurable(now, RestoredFile)
}

// markEmptiedLogs does that for the logs that a station with an empty folder has just joined.
func (h *Host) markEmptiedLogs(now node.Now) {
	for _, g := range h.groups {
		if h.emptied && g.recovery.committed > 0 {
			g.log.setLostEntries(true)
			h.store.markDirty(now, true)
		}
	}
}

// removeOnceDurable removes an operator's file when the logs on the disk have taken note of it.
func (h *Host) removeOnceDurable(now node.Now, name string) {
	h.store.whenDurable(now, func(node.Now) {
		var err error
		h.Env.Background(func() {
			if err = h.Disk.Remove(name); err == nil {
				err = h.Disk.Sync()
			}
		}, func(node.Now) {
			if err != nil {
				h.stop(fmt.Errorf("removing the file %q: %w", name, err))
			}
		})
	})
}

// twoVoters reports whether test is true of the statuses of at least two voters.
func (j *rejoiner) twoVoters(best wire.LogStatus, test func(wire.LogStatus) bool) bool {
	count := 0
	for _, id := range recentVoters(best) {
		s, answered := j.recovery.statuses[id]
		if id == j.self {
			s, answered = j.host.status(j.ID, j.Epoch), true
		}
		if answered && test(s) {
			count++
		}
	}
	return count >= 2
}

func lostEntries(s wire.LogStatus) bool { return s.LostEntries }

// restarted reports whether a member has yet to start Raft.
func restarted(s wire.LogStatus) bool { return s.Pin == nil }

// An inquiry is one member's question to the witnesses.
type inquiry struct {
	until   time.Duration // 0 until it has begun
	waiting []string      // those that have not replied
	raised  bool          // one of them knew of more than the members had said
}

// awaitsWitnesses asks the witnesses if they may know better than the members, and reports whether to wait for their replies.
func (j *rejoiner) awaitsWitnesses(now node.Now, best wire.LogStatus) bool {
	q := &j.inquiry
	if j.host.Witnesses == nil || j.recovery.committed == 0 || !j.twoVoters(best, restarted) {
		return false
	}
	if q.until == 0 {
		q.until, q.waiting = now.Mono+witnessWait, slices.DeleteFunc(j.host.Witnesses(j.ID), func(name string) bool { return name == j.self.Name() })
		j.pollAt = 0
	}
	return len(q.waiting) > 0 && now.Mono < q.until
}

func (j *rejoiner) askWitnesses() {
	if j.raft.node == nil {
		for _, name := range j.inquiry.waiting {
			j.host.Env.Send(name, &wire.CommitRequest{Group: j.ID, Epoch: j.Epoch})
		}
	}
}

// receiveWitness takes a witness's reply. The statuses that the member has may be older than that, so it asks for them again.
func (j *rejoiner) receiveWitness(from string, committed uint64) {
	i := slices.Index(j.inquiry.waiting, from)
	if i < 0 || j.raft.node != nil {
		return
	}
	j.inquiry.waiting = slices.Delete(j.inquiry.waiting, i, i+1)
	j.dirty = true
	if committed > max(j.recovery.committed, j.summary().best.Last.Index) {
		j.recovery.committed, j.inquiry.raised = committed, true
		j.forgetAll()
	}
}

// rememberLoss saves what a witness has shown, since that may have restarted by the time that this member next asks.
func (j *rejoiner) rememberLoss(now node.Now) {
	if j.inquiry.raised && !j.log.lostEntries {
		j.log.setLostEntries(true)
		j.host.store.markDirty(now, true)
	}
}

// FollowsRestart reports whether this member is the first to lead since it restarted together with another voter.
// Entries that were committed just before may then have been lost without a trace.
func (g *Group) FollowsRestart() bool { return g.ledTerm != 0 && g.ledTerm == g.recovery.resumedIn }

// ResumedIn is the term in which the log went on after this member had restarted together with another voter, or 0.
func (g *Group) ResumedIn() uint64 { return g.recovery.resumedIn }

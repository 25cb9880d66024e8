package replica

import (
	"time"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

const (
	minPollInterval = 100 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
)

// A rejoiner asks the other members for their log statuses, and starts Raft when recovery allows it.
// It also knows which of them hold the member up (stop.go), and copies a log that no leader can send (logchunk.go).
type rejoiner struct {
	*member
	recovery *recovery
	raft     *consensus

	polls        int
	pollAt       time.Duration
	lost         bool           // every member has answered, and none is sure to have all that was committed
	forkedAt     reading.Second // see ForkedAt
	inquiry      inquiry
	stoppedPeers []city.StationID // those whose current runs have said that they have stopped
	sendingChunk bool             // one is being read

	ahead map[city.StationID]wire.LogStatus // the statuses of those that had applied more than this member
	askAt time.Duration                     // when they may next be asked who has joined
}

// receive takes another member's status.
func (j *rejoiner) receive(now node.Now, from city.StationID, s wire.LogStatus, fenced bool) {
	if s.Stopped {
		j.host.stopLog(now, j.log)
		j.stoppedPeers = with(j.stoppedPeers, from)
	}
	if !s.Leading && s.Term >= j.log.term {
		j.raft.suspectLeader(now, from)
	}
	if s.Applied.Index > j.applied {
		if j.ahead == nil {
			j.ahead = map[city.StationID]wire.LogStatus{}
		}
		j.ahead[from] = s
	}
	if j.dirty = true; fenced && !j.recovery.reached {
		j.recovery.statuses[from] = s
	}
}

// askWhoHasJoined is called when a stranger acts as a member. It may have joined while this one was cut off, and may now lead.
func (j *rejoiner) askWhoHasJoined(now node.Now) {
	if now.Mono < j.askAt {
		return
	}
	j.askAt = now.Mono + maxPollInterval
	for _, s := range without(union(j.wanted, j.membership.Voters), j.self) {
		j.host.sendStatus(j.host.peer(s), j.ID, j.Epoch, true)
	}
}

// forget discards what a station has said, and asks again.
func (j *rejoiner) forget(id city.StationID) {
	delete(j.recovery.statuses, id)
	j.stoppedPeers = without(j.stoppedPeers, id)
	j.pollNow()
}

func (j *rejoiner) forgetAll() {
	clear(j.recovery.statuses)
	j.stoppedPeers = nil
	j.pollNow()
}

// advance advances recovery, asks for the statuses that the member needs, and returns when to ask again.
func (j *rejoiner) advance(now node.Now) time.Duration {
	if !j.recovery.reached && !j.log.stop.suspended() {
		j.advanceRecovery(now)
	}
	if !j.needsPeers() && j.isWanted(j.self) {
		return never
	}
	if now.Mono >= j.pollAt {
		for _, s := range union(j.wanted, j.leaving, recentVoters(j.summary().best), j.membership.Voters) {
			if s != j.self {
				j.host.sendStatus(j.host.peer(s), j.ID, j.Epoch, true)
			}
		}
		j.requestChunk(now)
		j.askWitnesses()
		j.polls++
		j.pollAt = now.Mono + min(time.Duration(j.polls)*minPollInterval, maxPollInterval)
	}
	return j.pollAt
}

// pollNow makes the next advance ask for statuses.
func (j *rejoiner) pollNow() {
	j.pollAt = 0
	j.dirty = true
}

func (j *rejoiner) summary() statusSummary { return j.recovery.summarize(j.host.status(j.ID, j.Epoch)) }

func (j *rejoiner) advanceRecovery(now node.Now) {
	r, sum := j.recovery, j.summary()
	if j.raft.node == nil && j.applied > 0 && j.applied >= j.log.commit { // Its report says how far its side has got.
		j.findFork(sum.best)
	}
	if j.forkedAt != 0 {
		j.lost = true
		return
	}
	twoLost := sum.enough && j.twoVoters(sum.best, lostEntries)
	if twoLost && j.raft.node != nil { // The second disk was lost while this member was catching up.
		j.raft.stop(now)
	}
	lost := twoLost || j.raft.node == nil && r.showsLoss(sum.best, j.wanted, j.leaving)
	if lost && !j.lost {
		j.logger.Error("the log is lost: no member is sure to have all that was committed",
			"committed", r.committed, "found", sum.best.Last.Index, "two_disks_lost", twoLost)
		j.rememberLoss(now)
	}
	j.lost = lost
	switch {
	case lost, sum.best.Last.Index < r.committed: // Going on from that log could silently drop saved entries.
	case j.raft.node == nil && j.applied < j.log.commit: // A fork may be in the entries that it has yet to apply.
	case j.raft.node == nil && j.awaitsOperator(sum.best):
	case sum.enough && j.raft.node == nil && j.awaitsWitnesses(now, sum.best):
	case sum.enough && j.raft.node == nil:
		j.rejoin(now, sum)
	case sum.enough && sum.best.Last.Compare(r.target) < 0:
		// Any full set of statuses gives a safe target, and the first may have counted entries that were never saved.
		r.target = sum.best.Last
	}
	if j.raft.node != nil && j.log.last().Compare(r.target) >= 0 {
		r.reached = true
		r.statuses = nil
		if j.log.lostEntries {
			j.log.setLostEntries(false)
			j.host.store.markDirty(now, true)
		}
		j.host.store.whenDurable(now, func(node.Now) {
			r.done = true
			j.dirty = true
		})
		j.logger.Debug("caught up", "term", j.log.term, "index", j.log.last().Index)
	}
}

// rejoin starts Raft, once enough members have answered.
func (j *rejoiner) rejoin(now node.Now, sum statusSummary) {
	if sum.term > j.log.term || j.log.vote == 0 {
		j.log.term, j.log.vote = sum.term, raftID(j.self)
	}
	j.log.unsaved = true
	j.log.setSite(j.host.Site)
	j.host.store.markDirty(now, true)
	j.host.noteParticipation(now)
	j.recovery.target = sum.best.Last
	j.recovery.interrupted = j.twoVoters(sum.best, func(s wire.LogStatus) bool { return restarted(s) || s.Resuming })
	j.raft.pin = max(j.raft.pin, j.recovery.pin())
	j.raft.start(now)
	j.raft.election.started(now)
}

// unansweredNames names the stations whose status recovery is waiting for. The view may no longer list them.
func (j *rejoiner) unansweredNames() (names []string) {
	for _, s := range j.recovery.unanswered(recentVoters(j.summary().best)) {
		names = append(names, s.Name())
	}
	return names
}

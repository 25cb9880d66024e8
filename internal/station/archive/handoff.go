package archive

import (
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station that is being drained may hold the last copies of the frames of groups that it has left. So its digests
// carry a hand-off id, which each member acknowledges once it has fetched and synced every frame that they cover.
// Until all members have, the station reports that it is still needed.

// A handoff tracks which members have copied this station's frames of one group.
type handoff struct {
	id    uint64            // the sum of the checksums of all frames ever indexed, which expiry does not change
	acked map[string]uint64 // the id that each member has last acknowledged
}

// PendingHandoffs counts the groups that the station has left, and whose members may lack some of its frames.
func (a *Archive) PendingHandoffs() (groups int) {
	for _, idx := range a.indexes {
		if a.handoffPending(idx) {
			groups++
		}
	}
	return groups
}

func (a *Archive) handoffPending(idx *groupIndex) bool {
	for _, member := range a.view.Groups[idx.group].Members {
		if idx.handoff.acked[member.Name()] != idx.handoff.id {
			return !a.isMember(idx.group)
		}
	}
	return false
}

func (a *Archive) handsOff(idx *groupIndex) bool {
	return a.view.Nodes[a.self.Name()].Draining && a.handoffPending(idx)
}

// ackHandoff acknowledges a finished task that was part of a hand-off, once its frames are durable.
func (a *Archive) ackHandoff(task *repairTask) {
	if task.handoffID == 0 || len(a.writes.waiters) >= maxRepairTasks {
		return
	}
	a.Sync(func(_ node.Now, err error) {
		if err == nil {
			a.env.Send(task.peer, &wire.HandoffAck{Group: task.group, HandoffID: task.handoffID})
		}
	})
}

func (a *Archive) receiveHandoffAck(from string, m *wire.HandoffAck) {
	idx := a.index(m.Group)
	if idx == nil || !a.hasSeat(from, m.Group) {
		return
	}
	if idx.handoff.acked == nil {
		idx.handoff.acked = map[string]uint64{}
	}
	idx.handoff.acked[from] = m.HandoffID
}

package framestore

import (
	"slices"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A station may hold the last copies of the frames of groups that it has left. So its digests
// carry a hand-off id, which each member acknowledges once it has fetched and synced every frame that they cover.
// Until all members have, the station reports that it is still needed.

// A handoff tracks which members have copied this station's frames of one group.
type handoff struct {
	// id stands for the set of frames that this station has. It is the sum of the checksums of all frames ever indexed, so expiry
	// does not change it.
	id    uint64
	acked map[string]uint64 // the id that each member has last acknowledged

	unanswered bool // no member has replied to the last digests
}

// PendingHandoffs counts the groups that the station has left, and whose members may lack some of its frames.
func (st *Store) PendingHandoffs() int {
	var groups []city.StationID
	for _, idx := range st.indexes {
		if st.handoffPending(idx) {
			groups = append(groups, idx.series.Group)
		}
	}
	return len(slices.Compact(groups))
}

// Unheard reports whether the station has frames to hand off, and no member of any of those groups replies. The station may then
// be cut off from its peers.
func (st *Store) Unheard() bool {
	isAnswered := func(idx *seriesIndex) bool { return st.handoffPending(idx) && !idx.handoff.unanswered }
	return slices.ContainsFunc(st.indexes, st.handoffPending) && !slices.ContainsFunc(st.indexes, isAnswered)
}

func (st *Store) handoffPending(idx *seriesIndex) bool {
	for _, member := range st.view.Groups[idx.series.Group].Members {
		if idx.handoff.acked[member.Name()] != idx.handoff.id {
			return !st.isMember(idx.series.Group)
		}
	}
	return false
}

// handsOff reports whether a pending hand-off is urgent, so that its digests are sent every second. It is if an operator is
// draining the station, or if the last digests got no reply: the coordinators then wait for a sign that the station reaches its
// peers.
func (st *Store) handsOff(idx *seriesIndex) bool {
	return st.handoffPending(idx) && (st.view.Nodes[st.self.Name()].Draining || idx.handoff.unanswered)
}

// ackHandoff acknowledges a finished task that was part of a hand-off, once its frames are durable.
func (st *Store) ackHandoff(task *repairTask) {
	if task.handoffID != 0 {
		st.whenSynced(func() { st.env.Send(task.peer, &wire.HandoffAck{Series: task.series, HandoffID: task.handoffID}) })
	}
}

func (st *Store) receiveHandoffAck(from string, m *wire.HandoffAck) {
	idx := st.index(m.Series)
	if idx == nil || !st.hasSeat(from, m.Group) {
		return
	}
	if idx.handoff.acked == nil {
		idx.handoff.acked = map[string]uint64{}
	}
	idx.handoff.acked[from] = m.HandoffID
}

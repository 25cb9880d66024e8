package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A committed entry cannot be skipped, since it may hold saved readings. So one that the state machine cannot apply stops the
// station, and again at every start. A member therefore stores no entry or snapshot from a peer until the machine has checked it.
//
// One that is refused is not acknowledged. To Raft its message was lost, which is always safe, whether it came from a
// stolen member or from a newer version. The log waits for as long as its leader sends such things, and no other log does.

// refusalSpan is how long a refusal is reported, and how often one is logged.
const refusalSpan = 5 * time.Second

// A refusal is why a member has not stored something.
type refusal struct {
	err error
	at  time.Duration
}

func (r refusal) isRecent(now node.Now) bool { return r.err != nil && now.Mono-r.at < refusalSpan }

// refuses takes the result of a check of what a peer has sent.
func (m *member) refuses(now node.Now, from city.StationID, err error) bool {
	if err != nil && !m.refused.isRecent(now) {
		m.logger.Error("refused entries or a snapshot that cannot be applied", "from", from.Name(), "error", err)
		m.refused = refusal{fmt.Errorf("it cannot apply what %s sends: %w", from.Name(), err), now.Mono}
	}
	return err != nil
}

// checkFromLeader checks what Raft would store of a message.
func (m *member) checkFromLeader(now node.Now, message *raftpb.Message, snapshot *wire.Snapshot) error {
	has := func(term, index uint64) bool { return index <= m.log.last().Index && m.log.at(index).Term == term }
	switch {
	case message.GetType() == raftpb.MsgSnap:
		return m.checkSnapshot(now, snapshot, nil)
	case message.GetType() != raftpb.MsgApp || message.GetIndex() < m.log.commit || !has(message.GetLogTerm(), message.GetIndex()):
		return nil
	}
	// Raft keeps its own entry where the terms are equal, so the rest must follow that one.
	entries := message.Entries
	for len(entries) > 0 && has(entries[0].GetTerm(), entries[0].GetIndex()) {
		entries = entries[1:]
	}
	return m.checkEntries(now, entries)
}

// checkEntries checks entries that are to follow one in the log, and to replace none that is committed.
func (m *member) checkEntries(now node.Now, entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	var from *wire.Snapshot
	if m.given < m.applied {
		from = m.log.base
	}
	unapplied := m.log.after(m.applied)[:entries[0].GetIndex()-1-m.applied]
	return m.machine.Check(now, from, func(yield func([]byte) bool) {
		for _, e := range slices.Backward(unapplied) {
			if isForMachine(e) && !yield(e.Data) {
				return
			}
		}
	}, dataForMachine(entries))
}

// checkSnapshot checks a snapshot that is to replace the log, with the entries that follow it.
func (m *member) checkSnapshot(now node.Now, s *wire.Snapshot, entries []*raftpb.Entry) error {
	return m.machine.Check(now, s, func(func([]byte) bool) {}, dataForMachine(entries))
}

func isForMachine(e *raftpb.Entry) bool {
	return e.GetType() != raftpb.EntryConfChange && len(e.Data) > 0
}

func dataForMachine(entries []*raftpb.Entry) (data [][]byte) {
	for _, e := range entries {
		if isForMachine(e) {
			data = append(data, e.Data)
		}
	}
	return data
}

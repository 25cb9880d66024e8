package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/platform/wire"
)

// The Raft library trusts its peers' messages, and panics on one that breaks its rules. That would stop all of a
// station's groups, and again at every start if the cause had been saved. So a message that no correct member could
// have sent is dropped. So is one that the state machine could not apply (check.go).
// Any other is believed: members are trusted not to lie.

// maxNumber is above any real term or index, and far from overflow.
const maxNumber = 1 << 62

func validMessage(m *wire.Raft) bool {
	return all(m.Messages, validRaftMessage) && all(m.Statuses, validStatus) && all(m.Chunks, validChunk)
}

// validParts keeps one log's faults from the others. An honest member repeats what a stolen one has made of a log, such as the last term.
func validParts(m wire.Raft) *wire.Raft {
	m.Messages, m.Statuses, m.Chunks = only(m.Messages, validRaftMessage), only(m.Statuses, validStatus), only(m.Chunks, validChunk)
	return &m
}

func validRaftMessage(s wire.RaftMessage) bool {
	if max(s.Term, s.LogTerm, s.Index, s.Commit, s.RejectHint, s.Pin) > maxNumber {
		return false
	}
	switch raftpb.MessageType(s.Type) {
	case raftpb.MsgHeartbeat:
		return s.Commit == 0 // see leader.heartbeat
	case raftpb.MsgApp:
		return termsRise(s.LogTerm, s.Entries, s.Term)
	case raftpb.MsgSnap:
		return s.Snapshot != nil && validSnapshot(s.Snapshot) && s.Snapshot.At.Term <= s.Term
	}
	return true
}

func validStatus(s wire.LogStatus) bool {
	return s.Term <= maxNumber && (s.Pin == nil || *s.Pin <= maxNumber)
}

func validChunk(x wire.LogChunk) bool {
	return termsRise(x.After.Term, x.Entries, maxNumber) && (x.Snapshot == nil || validSnapshot(x.Snapshot) && x.Snapshot.At == x.After)
}

func validSnapshot(s *wire.Snapshot) bool {
	r := s.Membership
	return s.At.Term > 0 && s.At.Index <= maxNumber && len(r.Voters) > 0 && len(union(r.Voters, r.Learners)) == len(r.Voters)+len(r.Learners)
}

// termsRise reports whether the entries could follow one of the first term, in a log that has reached the last.
func termsRise(first uint64, entries []wire.Entry, last uint64) bool {
	for _, e := range entries {
		if e.Term < max(first, 1) {
			return false
		}
		first = e.Term
	}
	return first <= last
}

// keepsCommitted reports whether a chunk that joins the log leaves its committed entries as they are.
func (c *logCopy) keepsCommitted(x *wire.LogChunk) bool {
	if x.After.Index >= c.commit {
		return true
	}
	n := c.commit - x.After.Index
	return n <= uint64(len(x.Entries)) && x.Entries[n-1].Term == c.at(c.commit).Term
}

// validFor returns the change, or a no-op if it cannot be applied to the membership. Every member decides the same.
func (c change) validFor(r wire.Membership) change {
	votes := slices.Contains(r.Voters, c.station)
	if c.kind == promote || c.kind == addLearner && !votes || c.kind == remove && (!votes || len(r.Voters) > 1) {
		return c
	}
	return change{kind: noop}
}

func all[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return !test(item) })
}

func only[T any](list []T, test func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(item T) bool { return !test(item) })
}

package replica

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Raft keeps the id 0 for "nobody".
func raftID(s city.StationID) uint64     { return uint64(uint32(s)) + 1 }
func stationOf(id uint64) city.StationID { return city.StationID(id - 1) }

func wireMessage(m *raftpb.Message) wire.RaftMessage {
	return wire.RaftMessage{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Entries: wireEntries(m.Entries),
	}
}

func raftMessage(from, to city.StationID, s *wire.RaftMessage) *raftpb.Message {
	return &raftpb.Message{
		Type: new(raftpb.MessageType(s.Type)), From: new(raftID(from)), To: new(raftID(to)),
		Term: &s.Term, LogTerm: &s.LogTerm, Index: &s.Index, Commit: &s.Commit,
		Reject: &s.Reject, RejectHint: &s.RejectHint, Entries: raftEntries(s.Index, s.Entries),
	}
}

func wireEntries(entries []*raftpb.Entry) []wire.Entry {
	out := make([]wire.Entry, len(entries))
	for i, e := range entries {
		out[i] = wire.Entry{Term: e.GetTerm(), Change: e.GetType() == raftpb.EntryConfChange, Data: e.Data}
	}
	return out
}

func raftEntries(after uint64, entries []wire.Entry) []*raftpb.Entry {
	out := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &raftpb.Entry{Term: new(e.Term), Index: new(after + 1 + uint64(i)), Data: e.Data}
		if e.Change {
			out[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return out
}

func confState(r wire.Membership) *raftpb.ConfState {
	c := &raftpb.ConfState{AutoLeave: new(false)}
	for _, s := range r.Voters {
		c.Voters = append(c.Voters, raftID(s))
	}
	for _, s := range r.Learners {
		c.Learners = append(c.Learners, raftID(s))
	}
	return c
}

func raftSnapshot(at wire.Position, r wire.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &at.Term, Index: &at.Index, ConfState: confState(r)}}
}

// raftLogger passes on Raft's errors. Its other messages are replaced by this package's own.
type raftLogger struct{ log *slog.Logger }

func (raftLogger) Debug(...any)                {}
func (raftLogger) Debugf(string, ...any)       {}
func (raftLogger) Info(...any)                 {}
func (raftLogger) Infof(string, ...any)        {}
func (raftLogger) Warning(...any)              {}
func (raftLogger) Warningf(string, ...any)     {}
func (l raftLogger) Error(v ...any)            { l.log.Error(fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any) { l.log.Error(fmt.Sprintf(f, v...)) }
func (raftLogger) Fatal(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
func (raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }

package replica

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// Whom a forged message goes to, as a member of group 0.
const (
	toLeader = iota
	toFollower
	toRecovering // a follower that is below its target
	targets
)

// forge hands a member a message in a peer's name, and lets it work by itself for a while.
func forge(t testing.TB, target uint8, write func(g *Group) *wire.Raft) {
	c := newCluster(t, 1, 3)
	c.run(1500 * ms)
	to, from := c.stations[min(target%targets, 1)], c.stations[1-min(target%targets, 1)]
	h, now := to.host, to.clocks()
	h.Env = droppingEnv{to}
	for _, g := range h.groups {
		g.machine = nopMachine{}
	}
	g := h.Group(0)
	if target%targets == toRecovering {
		g.recovery = recovery{self: to.id, target: wire.Position{Term: 1, Index: 1000}, statuses: map[city.StationID]wire.LogStatus{}}
	}
	m, p := write(g), h.peer(from.id)
	m.From, m.Run, m.ToRun, m.Number = from.id, p.run, h.fence.run, p.number+1
	h.Receive(now, p.name, m)
	for end := now.Mono + 3*time.Second; now.Mono < end; {
		now.Mono += max(h.Advance(now), 50*ms)
	}
}

// droppingEnv is a station whose messages go nowhere, since a forged membership can name anybody.
type droppingEnv struct{ *station }

func (droppingEnv) Send(string, wire.Message) bool { return true }

// A nopMachine accepts any entry.
type nopMachine struct{}

func (nopMachine) Restore(node.Now, uint64, []byte)         {}
func (nopMachine) Apply(node.Now, uint64, []byte)           {}
func (nopMachine) History() ([]view.SavedTerm, []view.Jump) { return nil, nil }
func (nopMachine) Lead(node.Now, bool)                      {}
func (nopMachine) Close(node.Now)                           {}

func (nopMachine) Check(node.Now, *wire.Snapshot, iter.Seq[[]byte], [][]byte) error { return nil }

type forgery struct {
	target uint8
	write  func(g *Group) *wire.Raft
}

func forgedMessage(target uint8, kind raftpb.MessageType, fill func(s *wire.RaftMessage)) forgery {
	return forgery{target, func(g *Group) *wire.Raft {
		last := g.log.last()
		s := wire.RaftMessage{Type: int32(kind), Term: g.log.term, LogTerm: last.Term, Index: last.Index}
		fill(&s)
		return &wire.Raft{Messages: []wire.RaftMessage{s}}
	}}
}

func forgedChanges(changes ...change) forgery {
	return forgedMessage(toFollower, raftpb.MsgApp, func(s *wire.RaftMessage) {
		for _, c := range changes {
			data, _ := proto.Marshal(c.raft())
			s.Entries = append(s.Entries, wire.Entry{Term: s.Term, Change: true, Data: data})
		}
		s.Commit = s.Index + uint64(len(changes))
	})
}

func forgedSnapshot(r wire.Membership) forgery {
	return forgedMessage(toFollower, raftpb.MsgSnap, func(s *wire.RaftMessage) {
		s.Snapshot = &wire.Snapshot{At: wire.Position{Term: s.Term, Index: 100}, Membership: r}
	})
}

func forgedChunk(x wire.LogChunk) forgery {
	return forgery{toRecovering, func(g *Group) *wire.Raft {
		g.log.term += 5
		return &wire.Raft{Chunks: []wire.LogChunk{x}}
	}}
}

var forgeries = map[string]forgery{
	"a heartbeat that commits too much": forgedMessage(toFollower, raftpb.MsgHeartbeat, func(s *wire.RaftMessage) { s.Commit = 100 }),
	"an acknowledgement of too much":    forgedMessage(toLeader, raftpb.MsgAppResp, func(s *wire.RaftMessage) { s.Index = 100 }),
	"the last term":                     forgedMessage(toFollower, raftpb.MsgApp, func(s *wire.RaftMessage) { s.Term = math.MaxUint64 }),
	"an entry of no term":               forgedMessage(toFollower, raftpb.MsgApp, func(s *wire.RaftMessage) { s.Entries, s.Commit = []wire.Entry{{}}, 100 }),
	"an unknown change":                 forgedChanges(change{9, 0}),
	"the removal of all":                forgedChanges(change{remove, 0}, change{remove, 2}, change{remove, 1}),
	"the demotion of all":               forgedChanges(change{addLearner, 0}, change{addLearner, 2}, change{addLearner, 1}),
	"a snapshot without voters":         forgedSnapshot(wire.Membership{}),
	"a snapshot whose voter learns":     forgedSnapshot(wire.Membership{Voters: ids{1}, Learners: ids{1}}),
	"a chunk that undoes commits":       forgedChunk(wire.LogChunk{Entries: []wire.Entry{{Term: 5}}}),
	"a chunk that is not after its snapshot": forgedChunk(wire.LogChunk{
		After: wire.Position{Term: 5, Index: 100}, Entries: []wire.Entry{{Term: 5}}, Commit: 101,
		Snapshot: &wire.Snapshot{At: wire.Position{Term: 5, Index: 50}, Membership: wire.Membership{Voters: ids{0, 1, 2}}},
	}),
	"a request for a log": {toFollower, func(*Group) *wire.Raft {
		return &wire.Raft{Statuses: []wire.LogStatus{{WantChunk: true, Ask: true, Applied: wire.Position{Term: 1, Index: 2}}}}
	}},
}

func TestAMessageThatNoMemberWouldSendStopsNobody(t *testing.T) {
	for name, f := range forgeries {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if p := recover(); p != nil {
					t.Error("panic:", p)
				}
			}()
			forge(t, f.target, f.write)
		})
	}
}

func FuzzReceive(f *testing.F) {
	for _, forged := range forgeries {
		forge(f, forged.target, func(g *Group) *wire.Raft {
			var b bytes.Buffer
			wire.Encode(&b, forged.write(g))
			f.Add(forged.target, b.Bytes())
			return &wire.Raft{}
		})
	}
	f.Fuzz(func(t *testing.T, target uint8, b []byte) {
		m, _ := wire.Decode(b)
		if m, ok := m.(*wire.Raft); ok {
			forge(t, target, func(*Group) *wire.Raft { return m })
		}
	})
}

func TestAStationThatHasNoPartInALogCannotChangeIt(t *testing.T) {
	for name, write := range map[string]func(g *Group, m *wire.Raft){
		"leading it": func(g *Group, m *wire.Raft) {
			m.Messages = []wire.RaftMessage{{Type: int32(raftpb.MsgHeartbeat), Term: g.log.term + 1}}
		},
		"stopping it":        func(_ *Group, m *wire.Raft) { m.Statuses = []wire.LogStatus{{Stopped: true}} },
		"dropping it":        func(_ *Group, m *wire.Raft) { m.Statuses = []wire.LogStatus{{Dropped: true, WantChunk: true}} },
		"fencing its leader": func(_ *Group, m *wire.Raft) { m.Runs = []wire.StationRun{{Station: 0, Run: 1 << 63}} },
		"fencing the member": func(_ *Group, m *wire.Raft) { m.ToRun++ },
	} {
		c := newCluster(t, 1, 4)
		c.run(1500 * ms)
		to, stranger := c.stations[1], city.StationID(3)
		h := to.host
		h.Env = droppingEnv{to}
		g := h.Group(0)
		state := func() [5]any {
			return [...]any{g.log.term, g.log.stop.stopped, g.log.dropped, h.peer(0).run, h.stopped}
		}
		before, m := state(), &wire.Raft{From: stranger, Run: 1 << 62, ToRun: h.fence.run, Number: 1}
		m.Signed = []wire.SignedRun{c.signedRun(stranger, stranger, m.Run)}
		write(g, m)
		if h.Receive(to.clocks(), stranger.Name(), m); state() != before || h.Group(0) != g {
			t.Errorf("%s: %v became %v", name, before, state())
		}
	}
}

func TestAFirstMemberThatHasLeftCannotLeadALog(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.run(1500 * ms)
	c.setMembers(0, 0, 1, 3)
	c.run(10 * time.Second)
	to := c.stations[1]
	h := to.host
	h.Env = droppingEnv{to}
	g, left := h.Group(0), h.peer(2)
	term := g.log.term
	m := &wire.Raft{From: left.id, Run: left.run, ToRun: h.fence.run, Number: left.number + 1}
	m.Messages = []wire.RaftMessage{{Type: int32(raftpb.MsgHeartbeat), Term: term + 1}}
	if h.Receive(to.clocks(), left.name, m); g.log.term != term {
		t.Error("the member follows it")
	}
}

func TestAMemberThatMissedAStationsReturnFollowsItWithoutANewView(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.run(1500 * ms)
	c.setMembers(0, 3, 1, 2)
	c.settle(20 * time.Second)
	c.stations[2].stale = true
	c.isolate(2, true, true)
	c.setMembers(0, 0, 1, 2)
	c.await("the station leads again", 20*time.Second, func() bool { return c.leads(0, 0) && !slices.Contains(c.member(0, 0).membership.Voters, 3) })
	c.isolate(2, false, false)
	c.run(5 * time.Second)
	c.stations[1].kill()
	c.run(time.Second)
	applied := c.applied(0)
	c.await("the other two go on", 10*time.Second, func() bool { return c.applied(0) > applied })
}

func TestAStationThatHasLeftCannotVouchForItself(t *testing.T) {
	c := newCluster(t, 1, 4)
	c.run(1500 * ms)
	g := c.member(1, 0)
	boast := wire.LogStatus{Membership: g.membership}
	boast.Applied.Index = 1 << 40
	g.rejoiner.receive(c.stations[1].clocks(), 2, boast, false)
	c.setMembers(0, 0, 1, 3)
	if c.settle(20 * time.Second); g.knows(2) {
		t.Error("it is still taken for a member")
	}
}

func TestOneMemberCannotStopAnothersProcess(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.run(1500 * ms)
	h := c.stations[1].host
	p := h.peer(0)
	if h.Receive(c.stations[1].clocks(), p.name, &wire.Raft{From: 0, Run: p.run, ToRun: h.fence.run + 1, Number: p.number + 1}); h.stopped {
		t.Error("it has stopped on one peer's word")
	}
}

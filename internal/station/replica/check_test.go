package replica

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/gridline/gridline/internal/lab/long"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A chainMachine's state is one byte. An entry is the state that it needs, or 0 for any, and the state that it leaves.
// The machine panics if it is given what it cannot apply, and it compacts its log often.
type chainMachine struct {
	nopMachine
	group *Group
	state byte
}

func (m *chainMachine) Check(_ node.Now, from *wire.Snapshot, stored iter.Seq[[]byte], entries [][]byte) error {
	state := m.state
	if from != nil {
		if len(from.State) != 1 {
			return errors.New("not a snapshot")
		}
		state = from.State[0]
	}
	for newest := range stored {
		state = newest[1]
		break
	}
	for _, e := range entries {
		if e[0] != 0 && e[0] != state {
			return errors.New("out of order")
		}
		state = e[1]
	}
	return nil
}

func (m *chainMachine) Restore(_ node.Now, _ uint64, snapshot []byte) { m.state = [1]byte(snapshot)[0] }

func (m *chainMachine) Apply(_ node.Now, index uint64, e []byte) {
	if e[0] != 0 && e[0] != m.state {
		panic("an entry cannot be applied")
	}
	if m.state = e[1]; index%8 == 0 {
		m.group.Compact(index, []byte{m.state})
	}
}

// anyMessage returns one whose numbers are near those of a member's log.
func anyMessage(random *rand.Rand, g *Group) *wire.Raft {
	near := func(numbers ...uint64) uint64 {
		n := numbers[random.IntN(len(numbers))]
		if random.IntN(500) == 0 {
			return []uint64{0, n + 100, maxNumber}[random.IntN(3)]
		}
		return n + []uint64{0, 0, 0, 0, 1, 1, 2, math.MaxUint64}[random.IntN(8)]
	}
	term := func() uint64 { return near(g.log.term, g.log.last().Term, g.log.at(g.log.commit).Term) }
	index := func() uint64 { return near(g.log.last().Index, g.log.last().Index, g.log.commit, g.log.base.At.Index) }
	position := func() wire.Position { return wire.Position{Term: term(), Index: index()} }
	stations := func() (some ids) {
		for _, id := range random.Perm(4)[:random.IntN(4)] {
			some = append(some, city.StationID(id))
		}
		return some
	}
	entries := make([]wire.Entry, random.IntN(4))
	for i := range entries {
		entries[i] = wire.Entry{Term: term(), Data: []byte{byte(random.IntN(3)), byte(1 + random.IntN(2))}, Change: random.IntN(6) == 0}
		if entries[i].Change {
			entries[i].Data, _ = proto.Marshal(change{raftpb.ConfChangeType(random.IntN(4)), city.StationID(random.IntN(4))}.raft())
		}
	}
	snapshot := &wire.Snapshot{At: position(), Membership: wire.Membership{Voters: stations(), Learners: stations(), Leaving: stations()}}
	snapshot.State = []byte{byte(random.IntN(3)), 0}[:random.IntN(3)]
	switch random.IntN(8) {
	case 0:
		return &wire.Raft{Chunks: []wire.LogChunk{{After: snapshot.At, Snapshot: snapshot, Entries: entries, Commit: index()}}}
	case 1:
		return &wire.Raft{Fenced: true, Statuses: []wire.LogStatus{{
			Term: term(), Last: position(), Applied: position(), Membership: snapshot.Membership, WantChunk: random.IntN(2) == 0, Ask: true,
		}}}
	}
	kinds := []raftpb.MessageType{
		raftpb.MsgApp, raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgSnap,
		raftpb.MsgTimeoutNow, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgVoteResp, raftpb.MessageType(random.IntN(25)),
	}
	return &wire.Raft{Messages: []wire.RaftMessage{{
		Type: int32(kinds[random.IntN(len(kinds))]), Term: near(g.log.term), LogTerm: term(), Index: index(), Commit: near(0, index()),
		Reject: random.IntN(5) == 0, RejectHint: index(), Entries: entries, Snapshot: snapshot,
	}}}
}

func TestNoRunOfMessagesStopsAMemberOrItsNextStart(t *testing.T) {
	for seed := range long.Choose[uint64](30, 300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			defer func() {
				if p := recover(); p != nil {
					t.Errorf("panic: %v\n%s", p, debug.Stack())
				}
			}()
			c := newCluster(t, seed, 3)
			c.run(1500 * ms)
			for _, s := range c.stations {
				s.kill()
			}
			to := c.stations[0]
			for range 3 {
				h, err := Open(Config{Self: to.id, Env: droppingEnv{to}, Disk: to.disk, Run: c.random.Uint64() | 1,
					Join: func(_ node.Now, g *Group) StateMachine { return &chainMachine{group: g} }})
				if err != nil {
					t.Fatal(err)
				}
				to.host, to.wakeAt = h, never
				to.call(0, to.applyView)
				c.run(50 * ms)
				for range 400 {
					if to.failure != nil {
						t.Fatal(to.failure)
					}
					g, p := h.Group(0), h.peer(city.StationID(1+c.random.IntN(2)))
					if g == nil || g.closing {
						return
					}
					m := anyMessage(c.random, g)
					m.From, m.Run, m.ToRun, m.Number = p.id, p.run, h.fence.run, p.number+1
					if h.Receive(to.clocks(), p.name, m); c.random.IntN(2) == 0 {
						_ = g.Propose([]byte{0, 1})
						to.call(0, func(node.Now) {})
						c.run(c.upTo(30 * ms))
					}
				}
				to.powerOff()
			}
		})
	}
}

// hand gives a member of group 0 a message from its leader.
func hand(to *station, m wire.Raft) {
	p := to.host.peer(0)
	m.From, m.Run, m.Number = p.id, p.run, p.number+1
	to.host.Receive(to.clocks(), p.name, &m)
}

func appendAfter(at wire.Position, commit uint64, entries ...wire.Entry) wire.Raft {
	return wire.Raft{Messages: []wire.RaftMessage{{Type: int32(raftpb.MsgApp), Term: at.Term, LogTerm: at.Term, Index: at.Index, Commit: commit, Entries: entries}}}
}

// The peer sends two versions of one entry, and then an entry that can follow only the second.
func TestAMemberRefusesAnEntryThatCannotFollowItsOwnAndSaysSo(t *testing.T) {
	for _, inChunk := range []bool{false, true} {
		c := newCluster(t, 1, 3)
		c.run(1500 * ms)
		to, g := c.stations[1], c.member(1, 0)
		g.machine = &chainMachine{group: g}
		last := g.log.last()
		first := wire.Entry{Term: last.Term, Data: []byte{0, 1}}
		others := []wire.Entry{{Term: last.Term, Data: []byte{0, 2}}, {Term: last.Term, Data: []byte{2, 2}}}
		if inChunk {
			hand(to, appendAfter(last, last.Index+1, first))
			g.recovery.reached = false
			hand(to, wire.Raft{Chunks: []wire.LogChunk{{After: last, Entries: others}}})
		} else {
			hand(to, appendAfter(last, 0, first))
			hand(to, appendAfter(last, 0, others...))
		}
		if err := g.healthy(to.clocks()); g.log.last().Index != last.Index+1 || !strings.Contains(fmt.Sprint(err), "what station-0 sends") {
			t.Errorf("in a chunk: %v; its log has grown from %v to %v, and its health is %v", inChunk, last, g.log.last(), err)
		}
	}
}

// Members that campaign after the last term send what no other will take, in the same messages as their other logs' entries.
func TestALogInTheLastTermHoldsUpNoOther(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.run(1500 * ms)
	hand(c.stations[1], wire.Raft{Messages: []wire.RaftMessage{
		{Type: int32(raftpb.MsgHeartbeat), Term: maxNumber + 1},
		{Group: 2, Type: int32(raftpb.MsgHeartbeat), Term: 50},
	}})
	if first, other := c.member(1, 0).log.term, c.member(1, 2).log.term; first > maxNumber || other != 50 {
		t.Errorf("the logs are in terms %d and %d", first, other)
	}
}

// The machine may ask for its old entries before it has been given the snapshot that has replaced them.
func TestEntriesThatASnapshotHasReplacedCannotBeRead(t *testing.T) {
	c := newCluster(t, 1, 3)
	c.run(1500 * ms)
	to, g := c.stations[1], c.member(1, 0)
	g.machine = nopMachine{}
	applied, answered := g.applied, false
	g.install(to.clocks(), &wire.Snapshot{At: wire.Position{Term: g.log.term, Index: 100}, Membership: g.membership})
	g.raft.node = nil
	g.Read([]uint64{applied}, func(_ node.Now, entries [][]byte) { answered = entries == nil })
	if c.run(10 * ms); !answered {
		t.Error("the machine was not told so")
	}
}

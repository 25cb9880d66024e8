package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
	"github.com/gridline/gridline/internal/station/ledger"
)

// In these scenarios a stolen leader sends nobody a jump. An honest member makes one, or marks one, as it applies an entry. So it would sign it too.

// stealLeader has the first group's leader forge its messages about that log. In its heartbeats it repeats the lost jumps that a peer reports.
func (c *cluster) stealLeader(forge func(*wire.RaftMessage)) (thief, peer *machine) {
	group := c.city.Home(0)
	var jumps []view.Jump
	c.Tap = func(from, _ string, m wire.Message) {
		stolen := thief != nil && from == thief.Name
		switch m := m.(type) {
		case *wire.Raft:
			for i := range m.Messages {
				if stolen && m.Messages[i].Group == group {
					forge(&m.Messages[i])
				}
			}
		case *wire.Heartbeat:
			for i := 0; m.Station != nil && i < len(m.Station.Groups); i++ {
				switch load := &m.Station.Groups[i]; {
				case load.Group != group:
				case stolen:
					load.Jumps = jumps
				case thief == nil && load.Leading:
					thief = c.machine(from)
				case slices.ContainsFunc(load.Jumps, func(j view.Jump) bool { return j.Lost }):
					jumps = load.Jumps
				}
			}
		}
	}
	c.await(time.Minute, func() bool { return thief != nil })
	return thief, slices.DeleteFunc(c.firstMembers(), func(m *machine) bool { return m == thief })[0]
}

// checkThePastAgainst has a stolen leader say in an ordinary entry that a second of some minutes ago was lost. That must not make it void.
func checkThePastAgainst(t *testing.T, then func(*cluster), forge func(*wire.RaftMessage), prepare func(c *cluster, thief, peer *machine)) {
	checkSeeds(t, 4, func(c *cluster) {
		if len(c.city.Stations) < 3 {
			return
		}
		c.replaceAfter, c.city.ResendHorizonS, c.city.RetentionS = time.Hour, 8, 30
		c.settle()
		then(c)
		past := c.Second() - 8
		c.Run(2 * time.Minute)
		c.expectLoss()
		var replaced []byte
		thief, peer := c.stealLeader(func(m *wire.RaftMessage) {
			forge(m)
			m.Entries = slices.Clone(m.Entries)
			for i, e := range m.Entries {
				if replaced != nil && slices.Equal(e.Data, replaced) {
					m.Entries[i].Data = ledger.LossEntry(past)
				}
			}
		})
		prepare(c, thief, peer)
		replaced = ledger.SealEntry(c.Second() + 5)
		c.Run(30 * s)
		if g := c.firstRow(); g.IsVoid(past) {
			c.violation("%v is void", g.Void)
		}
	}, nil)
}

func runWithoutAJump(c *cluster) { c.Run(30 * s) }

// The thief keeps its entries from a peer, and then sends it a snapshot whose newest seal is old. The next true seal jumps from there.
func TestAStolenLeaderCannotHaveAPeerSealThePastAgain(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	unseal := func(m *wire.RaftMessage) {
		var state map[string]any
		if sent := m.Snapshot; sent != nil && len(sent.State) > 0 && cbor.Unmarshal(sent.State[1:], &state) == nil {
			state["Sealed"] = 0
			encoded, _ := cbor.Marshal(state)
			m.Snapshot = &wire.Snapshot{At: sent.At, Membership: sent.Membership, State: slices.Concat(sent.State[:1], encoded)}
		}
	}
	checkThePastAgainst(t, runWithoutAJump, unseal, func(c *cluster, thief, peer *machine) {
		heal := c.Impair(sim.Across(thief.Name, peer.Name), sim.Conditions{Cut: true})
		c.Run(time.Minute)
		heal()
	})
}

// A peer that has lost its disk is sent empty entries in place of the snapshot.
func TestAStolenLeaderCannotHaveAPeerSealThePastAgainByEntriesAlone(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	pad := func(m *wire.RaftMessage) {
		if sent := m.Snapshot; sent != nil {
			m.Type, m.Snapshot, m.Index, m.LogTerm = int32(raftpb.MsgApp), nil, 0, 0
			m.Entries = slices.Repeat([]wire.Entry{{Term: sent.At.Term}}, int(sent.At.Index))
		}
	}
	checkThePastAgainst(t, runWithoutAJump, pad, func(c *cluster, _, peer *machine) { c.emptyDisks(peer) })
}

func TestAStolenLeaderCannotMarkAnOldOutageAsALoss(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	outage := func(c *cluster) { c.standStill(1, 15*s) }
	checkThePastAgainst(t, outage, func(*wire.RaftMessage) {}, func(*cluster, *machine, *machine) {})
}

// This is why old seconds can become void even after all witnesses have been heard: a merger is none while it is forgotten.
func TestMergersThatWereForgottenBeyondACutStillShowOldCopies(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.city.ResendHorizonS, c.city.RetentionS = 8, 30
		mergers := c.all(view.Merger)
		c.oldCopiesBesideSilentMergers(func() {
			for range mergers {
				c.start(c.add(view.Merger))
			}
			for range 18 {
				c.forget(mergers)
				c.Run(5 * s)
			}
		})
	}, nil)
}

package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// A member that has lost its disk believes the snapshot that it is sent, and so repeats the thief's jump.
func TestAStolenMemberCannotLendAJumpOverTheCitysHistory(t *testing.T) {
	t.Parallel()
	known.Bug(t, "a-stolen-member-recalled-a-false-row")
	checkSeeds(t, 4, func(c *cluster) {
		c.settle()
		past := c.Second()
		c.Run(2 * time.Minute)
		group, jumps, thief := c.city.Home(0), []view.Jump{{From: 1, Through: past, Lost: true}}, ""
		forge := func(from string, id city.StationID, sent *wire.Snapshot) *wire.Snapshot {
			var state map[string]any
			if sent == nil || id != group || thief != "" && thief != from || len(sent.State) == 0 || cbor.Unmarshal(sent.State[1:], &state) != nil {
				return sent
			}
			thief, state["Jumps"] = from, jumps
			encoded, _ := cbor.Marshal(state)
			return &wire.Snapshot{At: sent.At, Membership: sent.Membership, State: slices.Concat(sent.State[:1], encoded)}
		}
		c.Tap = func(from, _ string, m wire.Message) {
			switch m := m.(type) {
			case *wire.Raft:
				for i, sent := range m.Messages {
					m.Messages[i].Snapshot = forge(from, sent.Group, sent.Snapshot)
				}
				for i, sent := range m.Chunks {
					m.Chunks[i].Snapshot = forge(from, sent.Group, sent.Snapshot)
				}
			case *wire.Heartbeat:
				if from == thief && m.Station != nil {
					for i, load := range m.Station.Groups {
						if load.Group == group {
							m.Station.Groups[i].Jumps = jumps
						}
					}
				}
			}
		}
		c.expectLoss()
		c.emptyDisks(c.firstMembers()[2])
		c.Run(30 * s)
		if g := c.firstRow(); g.IsVoid(past) {
			c.violation("%v is void", g.Void)
		}
	}, nil)
}

// This is why a member believes the jumps in a snapshot.
func TestSilentMergersShowOldCopiesToMembersThatHaveTheJumpFromASnapshot(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 2, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.Run(90 * s)
			for _, member := range c.firstMembers()[:2] {
				c.emptyDisks(member)
				c.Run(30 * s)
			}
		})
	}, nil)
}

package sim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/gridline/gridline/internal/lab/known"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/reading"
	"github.com/gridline/gridline/internal/model/view"
	"github.com/gridline/gridline/internal/platform/wire"
)

// recallFalseRow has a stolen member say that the coordinators have lost a change of its group's row.
func (c *cluster) recallFalseRow(forge func(*view.Group)) {
	thief, row := c.firstMembers()[0], c.firstRow()
	forge(&row)
	c.Tap = func(from, to string, m wire.Message) {
		if h, ok := m.(*wire.Heartbeat); ok && from == thief.Name {
			h.SavedRevision, h.Groups = 1<<40, map[city.StationID]view.Group{c.city.Home(0): row}
		}
		c.observe(from, to, m)
	}
	c.Run(3 * s)
	c.Tap = c.observe
	c.Run(3 * s)
}

func TestAStolenMemberCannotRecallThatTheCitysHistoryIsVoid(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.settle()
		c.recallFalseRow(func(g *view.Group) { g.Void = []view.Span{{From: 1, Through: c.Second()}} })
		if g := c.firstRow(); len(g.Void) > 0 {
			c.violation("%v is void", g.Void)
		}
	}, nil)
}

func TestAStolenMemberCannotFillARowWithJumpsWhileAWitnessIsSilent(t *testing.T) {
	t.Parallel()
	const forged = 5000
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.powerOff(c.all(view.Merger)[0])
		c.Run(10 * s)
		c.recallFalseRow(func(g *view.Group) {
			g.Jumps = nil
			for second := range reading.Second(forged) {
				g.Jumps = append(g.Jumps, view.LogJump{Jump: view.Jump{From: second, Through: second}})
			}
		})
		if n := len(c.firstRow().Jumps); n >= forged {
			c.violation("the row has %d jumps", n)
		}
	}, nil)
}

// The row itself disputes nothing. The witnesses' true notes contradict its jump.
func TestAStolenMemberCannotRecallAJumpOverTheCitysHistory(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.settle()
		past := c.Second()
		c.Run(30 * s)
		c.expectLoss()
		c.recallFalseRow(func(g *view.Group) {
			g.Jumps = []view.LogJump{{Epoch: g.Epoch, Jump: view.Jump{From: 1, Through: c.Second() + 10}}}
			g.Epoch, g.First, g.Committed, g.Sealed, g.Bootstrapping = g.Epoch+1, c.Second()+11, 0, 0, true
			g.InitialMembers = g.Members
		})
		c.Run(10 * s)
		if g := c.firstRow(); g.IsVoid(past) {
			c.violation("%v is void", g.Void)
		}
	}, nil)
}

func TestAStolenMemberCannotPushOutTheJumpThatShowsOldCopies(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.oldCopiesBesideSilentMergers(func() {
			c.Run(20 * s)
			tap, kept := c.Tap, c.firstRow().Jumps
			c.recallFalseRow(func(g *view.Group) {
				g.Jumps = nil
				for i := range reading.Second(2000) {
					g.Jumps = append(g.Jumps, view.LogJump{Epoch: 7, Jump: view.Jump{From: c.Second() + i, Through: c.Second() + i}})
				}
			})
			c.Tap = tap
			if len(kept) == 0 || !c.firstRow().Keeps(kept[0]) {
				c.violation("the row no longer has the first of %v", kept)
			}
		})
	}, nil)
}

func TestAStolenMemberCannotKeepOutTheJumpThatShowsOldCopies(t *testing.T) {
	t.Parallel()
	checkSeeds(t, 4, func(c *cluster) {
		c.replaceAfter = time.Hour
		c.settle()
		c.recallFalseRow(func(g *view.Group) {
			for i := range reading.Second(view.KeptJumps) {
				ahead := c.Second() + 3600 + i
				g.Jumps = append(g.Jumps, view.LogJump{Epoch: 7, Jump: view.Jump{From: ahead, Through: ahead}})
			}
		})
		c.oldCopiesBesideSilentMergers(func() {
			c.Run(20 * s)
			c.emptyStations()
			c.Run(time.Minute)
		})
	}, nil)
}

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

package station

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gridline/gridline/internal/lab/sim"
	"github.com/gridline/gridline/internal/model/city"
	"github.com/gridline/gridline/internal/model/frame"
	"github.com/gridline/gridline/internal/platform/node"
	"github.com/gridline/gridline/internal/platform/wire"
)

func TestAFrameThatDoesNotFitTheRecordedChainIsTakenFromNobody(t *testing.T) {
	c := newCluster(t, 1)
	members := c.members(0)
	liar, honest, emptied := members[0], members[1], members[2]
	receivers := c.others(emptied)
	c.drive(receivers...)
	at, recorded := c.first+1, c.row(0).Epochs[1].ID
	forged := frame.Frame{Group: 0, Second: at}
	liar.Do(func(now node.Now) { liar.frames.Add(now, forged.Encode()) }) // so that it is offered before the true one
	c.Run(15 * sec)

	emptied.kill()
	emptied.disk.Wipe()
	heal := c.Impair(sim.Across(honest.Name, emptied.Name), sim.Conditions{Loses: 1})
	emptied.start()
	for range 100 {
		c.Run(100 * ms)
		emptied.Do(func(now node.Now) {
			compressed, _ := frame.Compress(nil, forged.Encode())
			if previous, _, _ := liar.findGroup(0).seats[0].sealOf(at); emptied.view != nil && emptied.epoch(recorded).Record.Second > at {
				emptied.Receive(now, liar.Name, &wire.SealedFrame{Epoch: recorded, Previous: previous, Compressed: compressed})
			}
		})
	}
	heal()
	c.awaitHealth(40 * sec)
	liar.kill()
	c.Run(5 * sec)
	receivers[slices.Index(receivers, liar)] = honest // or all the last resends of a reading may go to the dead one
	c.audit(c.stop())
}

func TestAnEmptiedStationIsNotHealthyBeforeItHasItsFrames(t *testing.T) {
	for name, slowed := range map[string]func(c *cluster, n *testNode) (heal func()){
		"at first with no later view": func(c *cluster, n *testNode) func() {
			return c.Impair(func(from, to string) bool { return from == n.Name && to == coordinatorName && n.view != nil }, sim.Conditions{Delay: 2 * sec})
		},
		"at first without its peers": func(c *cluster, n *testNode) func() {
			return c.Impair(func(from, to string) bool { return to == n.Name && from != coordinatorName }, sim.Conditions{Loses: 1})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.Run(40 * sec)
			n := c.nodes[0]
			n.kill()
			n.disk.Wipe()
			c.After(15*sec, slowed(c, n))
			n.start()
			c.await(60*sec, "its recovery", func() bool { return n.health() == nil })
			for _, g := range n.groups {
				for at := c.first; at < c.first+35 && slices.Contains(g.row().Members, n.id); at++ {
					if !n.frames.Has(g.series(0), at) {
						t.Fatalf("it lacks the frame of group %d in second %d", g.id, at-c.first)
					}
				}
			}
		})
	}
}

// One member's word is no proof, since it may have been stolen. That of both others is.
func TestFramesWhoseDigestsAreLostEverywhereAreStillServedAndBlockNoStation(t *testing.T) {
	for holders, wantCopy := range map[int]bool{1: false, 2: true} {
		c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 5 })
		c.Run(30 * sec)
		members := c.members(0)
		for i, n := range members {
			n.kill()
			image := n.disk.Snapshot()
			maps.DeleteFunc(image, func(path string, _ map[string][]byte) bool {
				return strings.Contains(path, "digests") || (i == 0 || i > holders) && strings.Contains(path, "frames")
			})
			n.disk.Rollback(image)
			n.start()
		}
		c.Run(sec)
		c.awaitHealth(30 * sec)
		c.fetch()
		if at := (groupSecond{0, c.first}); !c.fetched[members[1].Name][at] || c.fetched[members[0].Name][at] != wantCopy {
			t.Errorf("with %d holders it is kept: %v, and copied: %v", holders, c.fetched[members[1].Name][at], c.fetched[members[0].Name][at])
		}
	}
}

func TestAFrameWhoseDigestIsLostIsNotCopiedIfTheMembersDiffer(t *testing.T) {
	c := newCluster(t, 1, func(f *city.File) { f.ResendHorizonS = 5 })
	c.Run(30 * sec)
	members, forged := c.members(0), frame.Frame{Second: c.first}
	for i, n := range members {
		n.kill()
		image := n.disk.Snapshot()
		maps.DeleteFunc(image, func(path string, _ map[string][]byte) bool {
			return strings.Contains(path, "digests") || i != 1 && strings.Contains(path, "frames")
		})
		n.disk.Rollback(image)
		n.start()
	}
	c.await(10*sec, "its start", func() bool { return members[2].view != nil })
	members[2].Do(func(now node.Now) { members[2].frames.Add(now, forged.Encode()) })
	c.Run(time.Minute)
	if members[0].frames.Has(wire.Series{}, forged.Second) {
		t.Error("it is copied")
	}
}

func TestDisksThatAreEmptiedInTurnLoseNothing(t *testing.T) {
	c := newCluster(t, 1)
	c.Run(10 * sec)
	for _, n := range slices.Concat(c.members(0), c.members(0)) {
		n.kill()
		n.disk.Wipe()
		n.start()
		c.await(60*sec, "its recovery", func() bool { return n.health() == nil })
	}
	c.Run(20 * sec)
	for _, n := range c.nodes {
		row := c.row(n.id)
		for e := range row.Closing {
			t.Errorf("epoch %d of group %d is in doubt", e.Number, n.id)
		}
	}
	c.audit(c.stop())
}
